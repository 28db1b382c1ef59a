package group

import (
	"reflect"
	"testing"
)

// FuzzRecords checks that a decoded record survives its next write, and that any members get an assignment.
func FuzzRecords(f *testing.F) {
	f.Add((&leaseRecord{holder: 1, isOffered: true, failure: &failure{count: 3}}).encode())
	f.Add((&membershipRecord{isInitialized: true, entries: []memberEntry{{id: 1}, {id: 2, isLeaving: true}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		lease, members := decodeLease(value), decodeMembership(value)
		if rewritten := decodeLease(lease.encode()); !reflect.DeepEqual(rewritten, lease) {
			t.Errorf("the rewritten lease record is %+v, expected %+v", rewritten, lease)
		}
		if rewritten := decodeMembership(members.encode()); !reflect.DeepEqual(rewritten, members) {
			t.Errorf("the rewritten membership record is %+v, expected %+v", rewritten, members)
		}
		for shard, id := range members.assignShards(7) {
			if !members.hasMember(id) {
				t.Errorf("shard %d is assigned to %d, expected one of %+v", shard, id, members.entries)
			}
		}
	})
}
