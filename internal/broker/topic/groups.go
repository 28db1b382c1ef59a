package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file joins a coordinator.Store to the home shard of its consumer groups.

// ChargeGroup implements coordinator.Ledger.
func (l *Ledger) ChargeGroup(principal fairshare.Principal, byteCount int64) {
	l.GroupBytes += byteCount
	l.ChargeTable(principal, byteCount)
}

// GetGroups returns the consumer groups that have their home on the shard. The caller only reads them.
func (s *Shard) GetGroups() *coordinator.Store { return &s.groups }

func (s *Shard) applyGroup(encoded []byte) (wire.Status, wire.Position, []byte) {
	var command wire.GroupCommand
	if command.Decode(encoded) != nil {
		return wire.StatusInvalid, wire.Position{}, nil
	}
	isCreation := command.Operation == wire.GroupCreate && !s.groups.Contains(command.GroupID)
	if isCreation && s.getRecordVersion(s.findVersion5Membership(command.GroupID)) != command.Version5Membership {
		// A member of the previous mechanism may have moved a cursor since the creation read it.
		s.updateDeadline()
		return wire.StatusConflict, wire.Position{}, nil
	}
	status, position, value := s.groups.Apply(s.now, s.GetVersion(), &command)
	switch {
	case isCreation && status == wire.StatusAcknowledged:
		s.records.remove(s.findVersion5Membership(command.GroupID))
		s.updateDeadline()
	case status == wire.StatusUnknown && wire.GroupAbsence(value[0]) == wire.GroupIsUnknown && s.mayHaveLostGroups():
		value[0] = byte(wire.GroupMayBeLost)
	}
	s.history.add(uint64(status), s.groups.GetRevision())
	return status, position, value
}

// getGroupDeadline is stream.Never while the shard inherits, since the entries may be repeated from the first.
func (s *Shard) getGroupDeadline() time.Duration {
	if s.isInheriting {
		return stream.Never
	}
	return s.groups.GetDeadline()
}

func (s *Shard) expireGroups() {
	if s.now >= s.getGroupDeadline() {
		s.groups.Expire(s.now, s.version >= wire.Version7)
	}
}

// estimateGroupDemand counts only a creation, since a limit must not stop the members of an existing group.
func (s *Shard) estimateGroupDemand(encoded []byte) Demand {
	var command wire.GroupCommand
	if !wire.IsGroupCreation(encoded) || command.Decode(encoded) != nil || s.groups.Contains(command.GroupID) {
		return Demand{}
	}
	return Demand{
		Principal: fairshare.DecodePrincipal([]byte(command.Principal)), ByteCount: coordinator.EstimateGroupBytes(&command),
	}
}

func (s *Shard) sampleGroup(index int) UsageSample {
	info := s.groups.DescribeGroup(index)
	return UsageSample{UsageRecords, fairshare.DecodePrincipal([]byte(info.Principal)), nil, info.ByteCount}
}

// countInheritedGroupEntries includes the header, unless the shard has never had a group.
func (s *Shard) countInheritedGroupEntries() int {
	if s.groups.CountBytes() == 0 {
		return 0
	}
	return 1 + s.groups.CountGroups()
}

func (s *Shard) appendInheritedGroupEntry(buffer []byte, index int) []byte {
	if index == 0 {
		return s.groups.AppendHeader(append(buffer, inheritedGroupHeader))
	}
	return s.groups.AppendEntry(append(buffer, inheritedGroup), index-1, s.now)
}

func (s *Shard) inheritGroupEntry(r *wire.Reader, kind byte) (isValid bool) {
	if kind == inheritedGroup {
		return s.groups.ReadEntry(r, s.now) == nil
	}
	_, err := s.groups.ReadHeader(r)
	return err == nil
}

var groupSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return s.groups.AppendHeader(buffer) },
	readHeader:   func(s *Shard, r *wire.Reader) (uint64, error) { return s.groups.ReadHeader(r) },
	findEntry:    func(s *Shard, index int) int { return findBelow(index, s.groups.CountGroups()) },
	appendEntry:  func(s *Shard, buffer []byte, index int) []byte { return s.groups.AppendEntry(buffer, index, 0) },
	readEntry:    func(s *Shard, r *wire.Reader) error { return s.groups.ReadEntry(r, 0) },
}
