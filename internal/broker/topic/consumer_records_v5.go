package topic

import (
	"bytes"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Before wire.Version6, a consumer group has a lease record on every shard, and a checkpoint a record with its cursor.

// CountLeases returns the number of consumer groups that have a lease record on the shard.
func (s *Shard) CountLeases() int { return s.records.leaseCount }

// countGroupRecord counts record if it is a group's. sign is 1 for an addition and -1 for a removal.
func (s *recordSet) countGroupRecord(record *keyedRecord, sign int) {
	switch {
	case strings.HasPrefix(record.key, wire.GroupLeasePrefix):
		s.leaseCount += sign
		s.ledger.LeaseBytes += int64(sign) * record.getUsage().bytes
	case strings.HasPrefix(record.key, evictedCursorsPrefix):
		s.ledger.LeaseBytes += int64(sign) * record.getUsage().bytes
	case strings.HasPrefix(record.key, wire.GroupMembersPrefix), strings.HasPrefix(record.key, wire.GroupNamePrefix):
		s.ledger.MembershipBytes += int64(sign) * record.getUsage().bytes
	}
}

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

// isConvertedMembership reports whether key names the membership record of a group that now has a coordinator. A
// gateway that has not heard of the finalization must not add a member to it.
func (s *Shard) isConvertedMembership(key []byte) bool {
	groupID, found := bytes.CutPrefix(key, []byte(wire.GroupMembersPrefix))
	return found && s.groups.Contains(string(groupID))
}

// isObsoleteCursorWrite reports whether a gateway that has not heard of the finalization saves a checkpoint's cursor
// where a later load may not look.
func (s *Shard) isObsoleteCursorWrite(command *wire.RecordCommand) bool {
	return s.version >= wire.Version6 && command.Operation == wire.RecordSwap &&
		bytes.HasPrefix(command.Key, []byte(wire.CheckpointPrefix))
}

// findGroupExpiry returns the log time at which a consumer group's lease on this shard expires, or 0 if it has none.
func (s *Shard) findGroupExpiry(groupID string) time.Duration {
	if lease := s.records.byKey[wire.GroupLeasePrefix+groupID]; lease != nil && lease.expiresAt > s.now {
		return lease.expiresAt
	}
	return 0
}
