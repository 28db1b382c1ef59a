package wire

import "time"

// A consumer is a consumer group or a checkpoint. The key of each of its records is one of these prefixes and
// the consumer's ID, which is a hash of its name and filter.
const (
	// GroupLeasePrefix and CheckpointPrefix name the record with the consumer's cursor, on every shard, before Version6.
	GroupLeasePrefix = "group/lease/"
	CheckpointPrefix = "checkpoint/"
	// GroupMembersPrefix names a group's membership record, on one shard.
	GroupMembersPrefix = "group/members/"
	// GroupHeartbeatPrefix is followed by a node ID instead, and names a gateway's heartbeat, on a few shards.
	GroupHeartbeatPrefix = "group/heartbeat/"
	// GroupRunningPrefix names the announcement of a call whose join has ended, on the shards of its messages.
	GroupRunningPrefix = "group/running/"
	// GroupRedeliveryPrefix names the cursor, as a Position, before which a shard's dead letters are redelivered.
	GroupRedeliveryPrefix = "group/redelivered/"
	// GroupNamePrefix and CheckpointNamePrefix name a ConsumerName, on one shard.
	GroupNamePrefix      = "group/name/"
	CheckpointNamePrefix = "checkpoint-name/"
)

// GroupOwnerPrefix starts the RecordCommand.Owner of a group's lease records.
const GroupOwnerPrefix = "group/"

// ConsumerName is what a consumer's ID is the hash of. It is stored only for operators.
type ConsumerName struct {
	Name, Filter string
	// Subject is empty for a group, and in a cluster without tokens.
	Subject string
}

// Append appends the record's value.
func (n *ConsumerName) Append(buffer []byte) []byte {
	return AppendBytes16(AppendBytes16(AppendBytes16(buffer, n.Name), n.Filter), n.Subject)
}

// Decode parses the record's value.
func (n *ConsumerName) Decode(value []byte) error {
	r := NewReader(value)
	n.Name, n.Filter, n.Subject = r.ReadString(), r.ReadString(), r.ReadString()
	return r.Finish("consumer name")
}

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
	holder, cursor, rest := NewReader(value), NewReader(value[min(len(value), cursorOffset):]), NewReader(value[min(len(value), heldDurationOffset):])
	return LeaseUsage{
		HasHolder: holder.ReadUint64() != 0, Cursor: ConvertToShardCursor(cursor.ReadPosition()),
		HeldDuration: time.Duration(rest.ReadUint64()), IsUnused: rest.ReadBool(),
	}
}
