package group

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// FuzzRecords checks that a decoded record survives its next write, and that any members get an assignment.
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
		for shard, id := range members.assignShards(7) {
			if !members.hasMember(id) {
				t.Errorf("shard %d is assigned to %d, expected one of %+v", shard, id, members.entries)
			}
		}
	})
}

func buildMembershipRecord(memberCount int) *membershipRecord {
	record := &membershipRecord{isInitialized: true}
	for index := range uint64(memberCount) {
		// Equal clients have equal scores.
		record.entries = append(record.entries, memberEntry{id: index + 1, client: index % 500 << 32})
	}
	return record
}

func TestAssignmentEqualsThatOfThePreviousRelease(t *testing.T) {
	const expected = 0x6599b3736d41116e
	var encoded []byte
	for _, memberCount := range []int{1, 2, 3, 7, 64, 100, maxMemberCount} {
		for _, shardCount := range []int{1, 64, 1024} {
			encoded = fmt.Append(encoded, buildMembershipRecord(memberCount).assignShards(shardCount))
		}
	}
	if digest := xxhash.Sum64(encoded); digest != expected {
		t.Errorf("the assignments have the digest %#x, expected %#x", digest, uint64(expected))
	}
}

func BenchmarkAssignShards(b *testing.B) {
	record := buildMembershipRecord(maxMemberCount)
	for b.Loop() {
		record.assignShards(1024)
	}
}
