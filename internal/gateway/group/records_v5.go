package group

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxOwnedRecordCount limits the groups that one principal creates. Each has a record on every shard.
	maxOwnedRecordCount = 1024
	// maxMemberCount bounds the membership record to 15 KB.
	maxMemberCount = wire.MaxGroupMemberCount
)

// groupKeys names the records of the group with the ID id.
type groupKeys struct {
	id string
	// key names the membership record and nameKey the name record, on shard. leaseKey names a record on every shard.
	key, nameKey, leaseKey []byte
	shard                  wire.ShardID
}

func (t *Groups) makeGroupKeys(id string) groupKeys {
	key := []byte(wire.GroupMembersPrefix + id)
	return groupKeys{
		id: id, key: key, nameKey: []byte(wire.GroupNamePrefix + id), leaseKey: []byte(wire.GroupLeasePrefix + id),
		shard: wire.HashToShard(key, t.shardCount),
	}
}

// setOwner charges a write to principal. Only lease records count toward maxOwnedRecordCount.
func setOwner(command *wire.RecordCommand, principal string) {
	if bytes.HasPrefix(command.Key, []byte(wire.GroupLeasePrefix)) {
		command.Owner = []byte(wire.GroupOwnerPrefix + principal)
		command.MaxOwnedCount = maxOwnedRecordCount
	} else {
		command.Owner = []byte("membership/" + principal)
	}
}

// buildSwap returns the command that replaces the record at key if its version is expected.
func (t *Groups) buildSwap(key []byte, principal string, expected wire.RecordVersion, value []byte) []byte {
	return t.makeSwapCommand(key, principal, expected, value).Append(nil)
}

func (t *Groups) makeSwapCommand(key []byte, principal string, expected wire.RecordVersion, value []byte) *wire.RecordCommand {
	command := &wire.RecordCommand{
		Operation: wire.RecordSwap, Request: t.drawID(), Expected: expected, TimeToLiveMillis: uint64(wire.GroupRecordLifetime.Milliseconds()),
		Key: key, Value: value,
	}
	setOwner(command, principal)
	return command
}

func buildRead(operation wire.RecordOperation, key []byte) []byte {
	return (&wire.RecordCommand{Operation: operation, Key: key}).Append(nil)
}

// convertToRevision returns a form of a record's version that increases with each write, in any generation.
func convertToRevision(version wire.RecordVersion) wire.Position {
	return wire.Position{Epoch: uint64(version.GetGeneration()), Sequence: version.Sequence &^ wire.InheritedVersionFlag}
}

// memberEntry is one member in a membershipRecord.
type memberEntry struct {
	// id is new for each join. client stays the same across a worker's connections.
	id, client uint64
	node       wire.NodeID
	// writeCount changes with each write of the membership record by the member's gateway.
	writeCount uint32
	// isLeaving means that the member is assigned no shard, and still releases its leases.
	isLeaving bool
}

type membershipRecord struct {
	// startsAtEnd is the choice of the group's first member. isInitialized is set once every shard has a lease record.
	startsAtEnd, isInitialized bool
	entries                    []memberEntry
}

func (r *membershipRecord) encode() []byte {
	buffer := wire.AppendBool(wire.AppendBool(nil, r.startsAtEnd), r.isInitialized)
	for _, entry := range r.entries {
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, entry.id), entry.client), uint64(entry.node))
		buffer = wire.AppendBool(wire.AppendUint32(buffer, entry.writeCount), entry.isLeaving)
	}
	return buffer
}

// decodeMembership returns the zero record for an empty value.
func decodeMembership(value []byte) membershipRecord {
	r := wire.NewReader(value)
	record := membershipRecord{startsAtEnd: r.ReadBool(), isInitialized: r.ReadBool()}
	for r.HasMore() {
		record.entries = append(record.entries, memberEntry{
			id: r.ReadUint64(), client: r.ReadUint64(), node: wire.NodeID(r.ReadUint64()), writeCount: r.ReadUint32(), isLeaving: r.ReadBool(),
		})
	}
	return record
}

func (r *membershipRecord) hasMember(id uint64) bool {
	return slices.ContainsFunc(r.entries, func(entry memberEntry) bool { return entry.id == id })
}

func (r *membershipRecord) removeGateway(node wire.NodeID) {
	r.entries = slices.DeleteFunc(r.entries, func(entry memberEntry) bool { return entry.node == node })
}

// hasSameMembers ignores the write counts.
func (r *membershipRecord) hasSameMembers(other *membershipRecord) bool {
	return r.isInitialized == other.isInitialized &&
		slices.EqualFunc(r.entries, other.entries, func(a, b memberEntry) bool { return a.id == b.id && a.isLeaving == b.isLeaving })
}

// assignShards returns the member ID for each shard, or nil without a member. It is rendezvous hashing with
// bounded loads: the shares differ by one shard at most, and a change of members moves few other shards.
func (r *membershipRecord) assignShards(shardCount int) []uint64 {
	candidates := slices.DeleteFunc(slices.Clone(r.entries), func(entry memberEntry) bool { return entry.isLeaving })
	if len(candidates) == 0 || !r.isInitialized {
		return nil
	}
	assignment, quotient := make([]uint64, shardCount), shardCount/len(candidates)
	// The shards of the remainder go to different members, once each has the quotient.
	remainderStart := quotient * len(candidates)
	assignShardRange(assignment[:remainderStart], 0, candidates, quotient)
	assignShardRange(assignment, remainderStart, candidates, 1)
	return assignment
}

// assignShardRange sets assignment from firstShard on, and gives each of entries up to limit of those shards.
func assignShardRange(assignment []uint64, firstShard int, entries []memberEntry, limit int) {
	// Each gateway of a group runs this at every change of its members, so full members leave the inner loop.
	candidates, counts := slices.Clone(entries), make([]int, len(entries))
	for shard := firstShard; shard < len(assignment); shard++ {
		bestIndex, bestScore := 0, uint64(0)
		for index := range candidates {
			if score := computeScore(candidates[index].client, shard); score >= bestScore {
				bestIndex, bestScore = index, score
			}
		}
		assignment[shard] = candidates[bestIndex].id
		counts[bestIndex]++
		if counts[bestIndex] == limit {
			candidates, counts = slices.Delete(candidates, bestIndex, bestIndex+1), slices.Delete(counts, bestIndex, bestIndex+1)
		}
	}
}

// computeScore must not change: gateways of different releases derive one assignment from it.
func computeScore(client uint64, shard int) uint64 {
	score := rendezvous.MixBits(client + uint64(shard))
	return (score ^ score>>29) * rendezvous.Multiplier
}
