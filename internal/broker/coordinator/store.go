package coordinator

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// MaxGroupCount limits the groups of one home shard, and maxPrincipalGroupCount those of one principal there.
	MaxGroupCount          = 4096
	maxPrincipalGroupCount = 1024
	// maxTombstoneCount limits a shard's tombstones, for which nobody is charged. On overflow the oldest is dropped.
	maxTombstoneCount = 1024
	tombstoneBytes    = 24
)

// Ledger receives the changes of a Store's memory.
type Ledger interface {
	// ChargeGroup takes a negative byteCount for a release.
	ChargeGroup(principal fairshare.Principal, byteCount int64)
}

// tombstone records that a group was removed at revision.
type tombstone struct {
	idHash, revision uint64
	cause            wire.GroupAbsence
}

// Store has the groups of one home shard.
type Store struct {
	generation wire.Generation
	ledger     Ledger
	// groups is sorted by ID, and tombstones by revision.
	groups     []*group
	tombstones []tombstone
	forgotten  forgottenEvictions
	// revision is the last one issued. It is also the source of tokens, which thereby rise across a group's deletion.
	revision  uint64
	byteCount int64
	// deadline is never later than the first expiry of a group. It is local, since a snapshot makes it exact.
	deadline time.Duration
}

// NewStore returns an empty Store of a shard's generation.
func NewStore(generation wire.Generation, ledger Ledger) Store {
	return Store{generation: generation, ledger: ledger, deadline: stream.Never}
}

func (s *Store) findIndex(id string) (index int, found bool) {
	return slices.BinarySearchFunc(s.groups, id, func(g *group, id string) int { return strings.Compare(g.id, id) })
}

func (s *Store) findGroup(id string) *group {
	if index, found := s.findIndex(id); found {
		return s.groups[index]
	}
	return nil
}

// Contains reports whether the group with the ID id exists.
func (s *Store) Contains(id string) bool { return s.findGroup(id) != nil }

// CountGroups returns the number of groups.
func (s *Store) CountGroups() int { return len(s.groups) }

// CountBytes returns the memory of the groups and the tombstones.
func (s *Store) CountBytes() int64 {
	return s.byteCount + int64(len(s.tombstones)*tombstoneBytes+len(s.forgotten))
}

// CountChargedBytes returns the memory of the groups.
func (s *Store) CountChargedBytes() int64 { return s.byteCount }

// GetRevision returns a number that rises with each change of an assignment.
func (s *Store) GetRevision() uint64 { return s.revision }

// Apply executes a command at the log time now, and at the version of the shard.
func (s *Store) Apply(now time.Duration, version int, command *wire.GroupCommand) (wire.Status, wire.Position, []byte) {
	g, position := s.findGroup(command.GroupID), wire.Position{Epoch: uint64(s.generation), Sequence: s.revision}
	switch {
	case command.Operation > wire.GroupEvict || len(command.Calls) > wire.MaxGroupCallCount:
		return wire.StatusInvalid, position, nil
	case g == nil && command.Operation == wire.GroupCreate:
		return s.createGroup(now, version, command), position, nil
	case g == nil:
		cause := s.findTombstone(command.GroupID).cause
		if command.Operation == wire.GroupDelete {
			s.addTombstone(command.GroupID, wire.GroupWasDeleted, version)
		}
		return wire.StatusUnknown, position, []byte{byte(cause)}
	}
	update := wire.GroupUpdate{RedeliveryStart: g.redeliveryStart}
	update.EncodedGrants.IsPacked = version >= wire.Version7
	g.revision = &s.revision
	if g.advanceClock(now); version >= wire.Version7 {
		command = g.dropOutdatedFailures(g.adjustTimeouts(command))
	}
	isPlaceholder := command.Flags&wire.GroupIsPlaceholder != 0 && version >= wire.Version7
	status := g.applyCommand(now, command, isPlaceholder, &update)
	g.collectChangedWorkers(command.Worker, &update)
	s.updateCharge(g)
	switch {
	case status != wire.StatusAcknowledged:
	case command.Operation == wire.GroupDelete:
		s.removeGroup(g)
		s.addTombstone(g.id, wire.GroupWasDeleted, version)
	case command.Operation == wire.GroupEvict:
		s.removeGroup(g)
		s.addTombstone(g.id, wire.GroupWasEvicted, version)
	}
	return status, position, update.Append(nil)
}

func (s *Store) createGroup(now time.Duration, version int, command *wire.GroupCommand) wire.Status {
	g := &group{
		id: command.GroupID, name: command.Name, filter: command.Filter, principal: command.Principal,
		shards: make([]shard, len(command.Shards)), usedAt: now, commandAt: now, startRevision: s.revision,
		hasDeadLetters: command.Flags&wire.GroupHasDeadLetters != 0,
	}
	if version >= wire.Version7 {
		g.redeliveryStart = command.RedeliveryStart
	}
	if len(command.Shards) > 0 {
		g.firstShard = command.Shards[0].Shard
	}
	switch fence := command.Fence; {
	case fence.Epoch != uint64(s.generation) || fence.Sequence < s.findTombstone(g.id).revision:
		return wire.StatusConflict
	case s.CountOwnedGroups(g.principal) >= maxPrincipalGroupCount:
		return wire.StatusSubjectQuota
	case len(s.groups) >= MaxGroupCount:
		return wire.StatusMemoryLimit
	case !g.replaceProgress(command.Shards):
		return wire.StatusInvalid
	}
	s.removeTombstone(g.id)
	s.insertGroup(g)
	return wire.StatusAcknowledged
}

// CountOwnedGroups returns the number of groups that an encoded principal has created.
func (s *Store) CountOwnedGroups(principal string) (count int) {
	for _, g := range s.groups {
		if g.principal == principal {
			count++
		}
	}
	return count
}

func (s *Store) insertGroup(g *group) {
	index, _ := s.findIndex(g.id)
	s.groups = slices.Insert(s.groups, index, g)
	s.deadline = min(s.deadline, g.getExpiry())
	s.updateCharge(g)
}

func (s *Store) removeGroup(g *group) {
	index, _ := s.findIndex(g.id)
	s.groups = slices.Delete(s.groups, index, index+1)
	s.setCharge(g, 0)
}

func (s *Store) updateCharge(g *group) { s.setCharge(g, g.countBytes()) }

func (s *Store) setCharge(g *group, byteCount int64) {
	if change := byteCount - g.chargedBytes; change != 0 {
		s.byteCount += change
		g.chargedBytes = byteCount
		s.ledger.ChargeGroup(fairshare.DecodePrincipal([]byte(g.principal)), change)
	}
}

// findTombstone returns the zero tombstone if there is none.
func (s *Store) findTombstone(id string) tombstone {
	idHash := xxhash.Sum64String(id)
	if index := slices.IndexFunc(s.tombstones, func(t tombstone) bool { return t.idHash == idHash }); index >= 0 {
		return s.tombstones[index]
	}
	if s.forgotten.mayContain(idHash) {
		return tombstone{cause: wire.GroupWasEvicted}
	}
	return tombstone{}
}

func (s *Store) removeTombstone(id string) {
	idHash := xxhash.Sum64String(id)
	s.tombstones = slices.DeleteFunc(s.tombstones, func(t tombstone) bool { return t.idHash == idHash })
}

func (s *Store) addTombstone(id string, cause wire.GroupAbsence, version int) {
	s.removeTombstone(id)
	if len(s.tombstones) == maxTombstoneCount {
		if oldest := s.tombstones[0]; oldest.cause == wire.GroupWasEvicted && version >= wire.Version7 {
			s.forgotten.add(oldest.idHash)
		}
		s.tombstones = slices.Delete(s.tombstones, 0, 1)
	}
	s.revision++
	s.tombstones = append(s.tombstones, tombstone{xxhash.Sum64String(id), s.revision, cause})
}

// GetDeadline returns a log time before which Expire has no effect.
func (s *Store) GetDeadline() time.Duration { return s.deadline }

// Expire removes the groups that no member has used for wire.GroupRecordLifetime. With leavesTombstones, each
// then counts as evicted, so that it does not return as a new group.
func (s *Store) Expire(now time.Duration, leavesTombstones bool) {
	if now < s.deadline {
		return
	}
	s.deadline = stream.Never
	for _, g := range slices.Clone(s.groups) {
		if g.getExpiry() > now {
			s.deadline = min(s.deadline, g.getExpiry())
			continue
		}
		if s.removeGroup(g); leavesTombstones {
			s.addTombstone(g.id, wire.GroupWasEvicted, wire.Version7)
		}
	}
}

// Clear removes all groups and tombstones.
func (s *Store) Clear() {
	for _, g := range s.groups {
		s.setCharge(g, 0)
	}
	s.groups, s.tombstones, s.forgotten, s.deadline = nil, nil, nil, stream.Never
}

// GroupInfo describes one group.
type GroupInfo struct {
	ID, Name, Filter string
	// Principal is the encoded fairshare.Principal that is charged ByteCount.
	Principal string
	ByteCount int64
	// UsedAt is the log time of the last command of a member.
	UsedAt time.Duration
}

// DescribeGroup takes an index below CountGroups.
func (s *Store) DescribeGroup(index int) GroupInfo {
	g := s.groups[index]
	return GroupInfo{g.id, g.name, g.filter, g.principal, g.chargedBytes, g.usedAt}
}

// CollectResults returns the results that wait for the owners of a group's shards. The caller must not modify them.
func (s *Store) CollectResults(id string) map[wire.ShardID][]wire.RevisedResult {
	g, resultsByShard := s.findGroup(id), make(map[wire.ShardID][]wire.RevisedResult)
	for index := 0; g != nil && index < len(g.shards); index++ {
		if results := g.shards[index].getResults(); len(results) > 0 {
			resultsByShard[g.getShardID(index)] = results
		}
	}
	return resultsByShard
}

// ListProgress iterates over the shards of the group with the ID id. The caller must not modify the byte slices.
func (s *Store) ListProgress(id string) iter.Seq2[wire.ShardID, wire.ShardProgress] {
	return func(yield func(wire.ShardID, wire.ShardProgress) bool) {
		g := s.findGroup(id)
		for index := 0; g != nil && index < len(g.shards); index++ {
			if !yield(g.getShardID(index), g.shards[index].getProgress()) {
				return
			}
		}
	}
}
