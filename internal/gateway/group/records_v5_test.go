package group

import (
	"reflect"
	"testing"
)

// FuzzRecords checks that a decoded record survives its next write.
func FuzzRecords(f *testing.F) {
	f.Add((&leaseRecord{progress{failure: &failure{count: 3}}, leaseOwnership{holder: 1, isOffered: true}}).encode())
	f.Add((&membershipRecord{isInitialized: true, entries: []memberEntry{{id: 1}, {id: 2, isLeaving: true}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		lease, members := decodeLease(value), decodeMembership(value)
		if rewritten := decodeLease(lease.encode()); !reflect.DeepEqual(rewritten, lease) {
			t.Errorf("the rewritten lease record is %+v, expected %+v", rewritten, lease)
		}
		if rewritten := decodeMembership(members.encode()); !reflect.DeepEqual(rewritten, members) {
			t.Errorf("the rewritten membership record is %+v, expected %+v", rewritten, members)
		}
	})
}
