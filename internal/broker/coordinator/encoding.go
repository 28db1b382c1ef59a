package coordinator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A Store is encoded as a header and one entry per group, for a snapshot and for a later generation.

// hasForgottenEvictionsFlag is set in the number of tombstones if a forgottenEvictions follows them.
const hasForgottenEvictionsFlag = 1 << 15

// hasRedeliveryStartFlag is set in the number of a group's members if its redeliveryStart precedes them.
const hasRedeliveryStartFlag = 1 << 15

// AppendHeader appends what ReadHeader reads.
func (s *Store) AppendHeader(buffer []byte) []byte {
	flaggedCount := uint16(len(s.tombstones))
	if s.forgotten != nil {
		flaggedCount |= hasForgottenEvictionsFlag
	}
	buffer = wire.AppendUint16(wire.AppendUint64(buffer, s.revision), flaggedCount)
	for _, t := range s.tombstones {
		buffer = append(wire.AppendUint64(wire.AppendUint64(buffer, t.idHash), t.revision), byte(t.cause))
	}
	return wire.AppendUint32(append(buffer, s.forgotten...), uint32(len(s.groups)))
}

// ReadHeader takes an empty Store, and returns the number of entries that follow. After an error, the Store is
// unchanged.
func (s *Store) ReadHeader(r *wire.Reader) (entryCount uint64, err error) {
	revision, flaggedCount := r.ReadUint64(), r.ReadUint16()
	tombstoneCount := flaggedCount &^ hasForgottenEvictionsFlag
	if tombstoneCount > maxTombstoneCount {
		return 0, fmt.Errorf("%w groups: %d tombstones, expected at most %d",
			wire.ErrMalformed, tombstoneCount, maxTombstoneCount)
	}
	tombstones := make([]tombstone, tombstoneCount)
	for index := range tombstones {
		tombstones[index] = tombstone{r.ReadUint64(), r.ReadUint64(), wire.GroupAbsence(r.ReadUint8())}
	}
	var forgotten forgottenEvictions
	if flaggedCount&hasForgottenEvictionsFlag != 0 {
		forgotten = slices.Clone(r.ReadBytes(forgottenEvictionBytes))
	}
	entryCount = uint64(r.ReadUint32())
	if err = r.Finish("header of groups"); err == nil {
		s.revision, s.tombstones, s.forgotten = revision, tombstones, forgotten
	}
	return entryCount, err
}

func appendDuration(buffer []byte, value time.Duration) []byte {
	return wire.AppendUint64(buffer, uint64(value))
}

func readDuration(r *wire.Reader) time.Duration { return time.Duration(r.ReadUint64()) }

// AppendEntry appends the group at index, with its log times relative to now.
func (s *Store) AppendEntry(buffer []byte, index int, now time.Duration) []byte {
	g := s.groups[index]
	// The size comes first, so that a reader of a snapshot's parts parses only complete entries.
	body := wire.AppendUint32(buffer, 0)
	start := len(body)
	body = wire.AppendBytes16(wire.AppendBytes16(wire.AppendBytes16(body, g.id), g.name), g.filter)
	body = appendDuration(wire.AppendBool(wire.AppendBytes16(body, g.principal), g.hasDeadLetters), g.clock)
	body = appendDuration(appendDuration(appendDuration(body, g.commandAt-now), g.usedAt-now), g.renewalAt-now)
	body = wire.AppendUint16(wire.AppendUint64(body, g.startRevision), uint16(g.firstShard))
	if g.redeliveryStart == 0 {
		body = wire.AppendUint16(body, uint16(len(g.members)))
	} else {
		body = wire.AppendUint16(body, uint16(len(g.members))|hasRedeliveryStartFlag)
		body = wire.AppendUint64(body, uint64(g.redeliveryStart))
	}
	for _, m := range g.members {
		if body = wire.AppendBool(body, m != nil); m != nil {
			body = m.append(body)
		}
	}
	for index := range g.shards {
		body = g.shards[index].append(body)
	}
	binary.LittleEndian.PutUint32(body[len(buffer):], uint32(len(body)-start))
	return body
}

func (m *member) append(buffer []byte) []byte {
	buffer = wire.AppendUint64(append(wire.AppendUint64(buffer, m.worker), byte(m.state)), m.attachment)
	buffer = wire.AppendUint64(appendDuration(wire.AppendUint64(buffer, m.sequence), m.deadline), m.revision)
	return wire.AppendGroupCalls(wire.AppendUint64(buffer, m.startRevision), m.calls)
}

func readMember(r *wire.Reader, slot memberSlot) *member {
	return &member{
		slot: slot, worker: r.ReadUint64(), state: memberState(r.ReadUint8()), attachment: r.ReadUint64(),
		sequence: r.ReadUint64(), deadline: readDuration(r), revision: r.ReadUint64(), startRevision: r.ReadUint64(),
		calls: r.ReadGroupCalls(),
	}
}

func (s *shard) append(buffer []byte) []byte {
	buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, s.token), s.tenure), s.revision)
	buffer = wire.AppendBool(wire.AppendUint16(wire.AppendUint16(buffer, uint16(s.owner)), uint16(s.target)), s.isBorrowed)
	results := s.getResults()
	buffer = wire.AppendUint32(new(s.getProgress()).Append(buffer), uint32(len(results)))
	for index := range results {
		buffer = results[index].Append(buffer)
	}
	return buffer
}

// readShard appends a shard, and reports whether it is valid.
func (g *group) readShard(r *wire.Reader) bool {
	s := shard{
		token: r.ReadUint64(), tenure: r.ReadUint64(), revision: r.ReadUint64(),
		owner: memberSlot(r.ReadUint16()), target: memberSlot(r.ReadUint16()), isBorrowed: r.ReadBool(),
	}
	progress, resultCount := r.ReadShardProgress(), int(r.ReadUint32())
	var results []wire.RevisedResult
	for len(results) < resultCount && r.HasMore() {
		result := r.ReadRevisedResult()
		results = append(results, wire.RevisedResult{Revision: result.Revision, CallResult: cloneResult(result.CallResult)})
	}
	isValid := g.storeProgress(&s, &progress, results) && g.isValidSlot(s.owner) && g.isValidSlot(s.target)
	g.shards = append(g.shards, s)
	return isValid
}

func (g *group) isValidSlot(slot memberSlot) bool {
	return slot == noMember || (int(slot) <= len(g.members) && g.getMember(slot) != nil)
}

// ReadEntry adds the group of an AppendEntry. After an error, the Store is unchanged.
func (s *Store) ReadEntry(reader *wire.Reader, now time.Duration) error {
	r := wire.NewReader(reader.ReadBytes32())
	g := &group{
		id: r.ReadString(), name: r.ReadString(), filter: r.ReadString(), principal: r.ReadString(),
		hasDeadLetters: r.ReadBool(), clock: readDuration(&r), commandAt: now + readDuration(&r),
		usedAt: now + readDuration(&r), renewalAt: now + readDuration(&r), startRevision: r.ReadUint64(),
		firstShard: wire.ShardID(r.ReadUint16()),
	}
	flaggedCount := r.ReadUint16()
	if flaggedCount&hasRedeliveryStartFlag != 0 {
		g.redeliveryStart = int64(r.ReadUint64())
	}
	memberCount := int(flaggedCount &^ hasRedeliveryStartFlag)
	isValid := memberCount <= wire.MaxGroupMemberCount && len(g.id) == wire.GroupIDBytes && !s.Contains(g.id)
	for isValid && len(g.members) < memberCount {
		if g.members = append(g.members, nil); r.ReadBool() {
			g.members[len(g.members)-1] = readMember(&r, memberSlot(len(g.members)))
		}
	}
	for isValid && r.HasMore() {
		isValid = g.readShard(&r)
	}
	if r.Finish("group") != nil || !isValid {
		return fmt.Errorf("%w group %.64q: it is truncated, invalid or a duplicate", wire.ErrMalformed, g.id)
	}
	g.shards = slices.Clone(g.shards)
	s.insertGroup(g)
	return nil
}

// DetachMembers follows the inheritance of the Store, which may lack the last commands. Each member keeps its shards
// until it has joined again or has timed out. Its tokens are then higher, since they include the generation.
func (s *Store) DetachMembers() {
	for _, g := range s.groups {
		// The pins of a re-created shard are not inherited.
		g.renewalAt = 0
		for m := range g.listMembers {
			m.attachment = 0
		}
	}
}
