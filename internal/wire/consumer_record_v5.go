package wire

import "time"

// Under peer protocol 5, the key of each record of a consumer is one of these prefixes and
// the consumer's ID, which is a hash of its name and filter.
const (
	// GroupLeasePrefix and CheckpointPrefix name the record with the consumer's cursor, on every shard.
	GroupLeasePrefix = "group/lease/"
	CheckpointPrefix = "checkpoint/"
	// GroupMembersPrefix names a group's membership record, on one shard.
	GroupMembersPrefix = "group/members/"
	// GroupHeartbeatPrefix is followed by a node ID instead, and names a gateway's heartbeat, on a few shards.
	GroupHeartbeatPrefix = "group/heartbeat/"
	// GroupRedeliveryPrefix names the cursor, as a Position, before which a shard's dead letters are redelivered.
	GroupRedeliveryPrefix = "group/redelivered/"
	// GroupNamePrefix and CheckpointNamePrefix name a ConsumerName, on one shard.
	GroupNamePrefix      = "group/name/"
	CheckpointNamePrefix = "checkpoint-name/"
)

// GroupOwnerPrefix starts the RecordCommand.Owner of a group's lease records.
const GroupOwnerPrefix = "group/"

// LeaseUsage is the part of a lease record that brokers need for its eviction.
type LeaseUsage struct {
	HasHolder bool
	// HeldDuration is the time for which the record has had a holder, up to its last write.
	HeldDuration time.Duration
	Cursor       ShardCursor
	// IsUnused means that the group has acknowledged nothing on the shard, so any cursor repeats nothing.
	IsUnused bool
}

// DecodeLeaseUsage parses the value of a lease record, which package group encodes. An absent field is zero.
func DecodeLeaseUsage(value []byte) LeaseUsage {
	const cursorOffset, heldDurationOffset = 24, 59
	readFrom := func(offset int) Reader { return NewReader(value[min(len(value), offset):]) }
	holder, cursor, rest := readFrom(0), readFrom(cursorOffset), readFrom(heldDurationOffset)
	return LeaseUsage{
		HasHolder: holder.ReadUint64() != 0, Cursor: ConvertToShardCursor(cursor.ReadPosition()),
		HeldDuration: time.Duration(rest.ReadUint64()), IsUnused: rest.ReadBool(),
	}
}
