package group

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// Under peer protocol 5, a group had no coordinator: it had a lease record on every shard, and a membership record and
// a name record on one. Such a group is converted at its first join, which can follow any number of upgrades, so the
// files *_v5.go of this package read those records for as long as a cluster or a backup can have them.

const (
	// maxOwnedRecordCount limits the groups that one principal creates. Each has a record on every shard.
	maxOwnedRecordCount = 1024
	// A gateway with members had a heartbeat record on heartbeatsPerGroup of the first heartbeatShardCount shards.
	heartbeatShardCount = 16
	heartbeatsPerGroup  = 2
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

func (r *membershipRecord) removeGateway(node wire.NodeID) {
	r.entries = slices.DeleteFunc(r.entries, func(entry memberEntry) bool { return entry.node == node })
}

func makeHeartbeatKey(node wire.NodeID) []byte {
	return wire.AppendUint64([]byte(wire.GroupHeartbeatPrefix), uint64(node))
}

// listHeartbeatShards repeats the shard of a cluster that has only one.
func (t *Groups) listHeartbeatShards(keys *groupKeys) (shards [heartbeatsPerGroup]wire.ShardID) {
	for index := range shards {
		shards[index] = wire.ShardID((int(keys.shard) + index) % min(heartbeatShardCount, t.shardCount))
	}
	return shards
}
