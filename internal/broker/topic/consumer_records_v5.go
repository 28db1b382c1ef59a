package topic

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Under peer protocol 5, a consumer group had a lease record on every shard, and a checkpoint a record with its cursor.
// Those records stay until they expire, so what Apply does with them must not change.

// findLease returns nil unless the group has a lease record with a filter.
func (s *Shard) findLease(groupID []byte) *keyedRecord {
	if lease := s.records.byKey[wire.GroupLeasePrefix+string(groupID)]; lease != nil && lease.filter != nil {
		return lease
	}
	return nil
}

func (s *Shard) findVersion5Membership(groupID string) *keyedRecord {
	return s.findRecord([]byte(wire.GroupMembersPrefix + groupID))
}

// isConvertedMembership reports whether key names the membership record of a group that now has a coordinator. No
// write may add a member to it.
func (s *Shard) isConvertedMembership(key []byte) bool {
	groupID, found := bytes.CutPrefix(key, []byte(wire.GroupMembersPrefix))
	return found && s.groups.Contains(string(groupID))
}

// isObsoleteCursorWrite reports whether command saves a checkpoint's cursor where a later load may not look.
func (s *Shard) isObsoleteCursorWrite(command *wire.RecordCommand) bool {
	return command.Operation == wire.RecordSwap && bytes.HasPrefix(command.Key, []byte(wire.CheckpointPrefix))
}

// findGroupExpiry returns the log time at which a consumer group's lease on this shard expires, or 0 if it has none.
func (s *Shard) findGroupExpiry(groupID string) time.Duration {
	if lease := s.records.byKey[wire.GroupLeasePrefix+groupID]; lease != nil && lease.expiresAt > s.now {
		return lease.expiresAt
	}
	return 0
}
