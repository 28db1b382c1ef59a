package coordinator

import (
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxClockStep is the most that the time between two commands adds to a group's clock. It exceeds the interval of
	// heartbeats, so the clock runs at full speed while one member is heard.
	maxClockStep = 500 * time.Millisecond
	// renewalRetryDelay is the time after which another member is asked for a renewal that has not been confirmed.
	renewalRetryDelay = 30 * time.Second
	// groupOverheadBytes and memberOverheadBytes estimate the memory besides strings and lists.
	groupOverheadBytes  = 256
	memberOverheadBytes = 128
	callBytes           = int64(unsafe.Sizeof(wire.GroupCall{}))
)

type memberState uint8

const (
	memberActive memberState = iota
	memberLeaving
	memberAnnouncing
)

// memberSlot is 1 plus a member's index in group.members.
type memberSlot uint16

const noMember memberSlot = 0

type member struct {
	worker uint64
	slot   memberSlot
	state  memberState
	// attachment is 0 while the member has none. sequence is that of its last applied command.
	attachment, sequence uint64
	// deadline is a time of the group's clock.
	deadline time.Duration
	// revision is at least the highest of the member's shards.
	revision uint64
	// startRevision precedes each token of this membership, and is at least those of the worker's earlier ones.
	startRevision uint64
	// calls is sorted.
	calls []wire.GroupCall
	// isChanged is set during a command that raises revision.
	isChanged bool
}

type group struct {
	// revision points to that of the Store during a command.
	revision                    *uint64
	id, name, filter, principal string
	// shards has consecutive data shards from firstShard on: all, or the one of a confined filter.
	firstShard wire.ShardID
	shards     []shard
	// members has nil for a free slot, but not at its end.
	members []*member
	// clock has advanced until the log time commandAt. usedAt is the log time of the last command of a member.
	clock, commandAt, usedAt time.Duration
	// renewalAt is the log time from which a member is asked to renew the pins.
	renewalAt time.Duration
	// startRevision precedes every token since the creation or the last seek.
	startRevision  uint64
	hasDeadLetters bool
	// redeliveryStart is that of a wire.GroupUpdate.
	redeliveryStart int64
	// detailBytes is the sum over shards.
	detailBytes, chargedBytes int64
}

func (g *group) getExpiry() time.Duration { return g.usedAt + wire.GroupRecordLifetime }

// EstimateGroupBytes returns the memory of the group that a wire.GroupCreate adds.
func EstimateGroupBytes(command *wire.GroupCommand) int64 {
	return countFixedBytes(len(command.Name)+len(command.Filter)+len(command.Principal), len(command.Shards))
}

func countFixedBytes(stringBytes, shardCount int) int64 {
	return int64(groupOverheadBytes + stringBytes + shardCount*int(unsafe.Sizeof(shard{})))
}

func (g *group) countBytes() int64 {
	byteCount := countFixedBytes(len(g.name)+len(g.filter)+len(g.principal), len(g.shards)) + g.detailBytes
	for m := range g.listMembers {
		byteCount += memberOverheadBytes + int64(len(m.calls))*callBytes
	}
	return byteCount
}

// listMembers is an iterator, during which a member may be removed.
func (g *group) listMembers(yield func(*member) bool) {
	for index := 0; index < len(g.members); index++ {
		if m := g.members[index]; m != nil && !yield(m) {
			return
		}
	}
}

func (g *group) getMember(slot memberSlot) *member { return g.members[slot-1] }

func (g *group) findMember(worker uint64) *member {
	for m := range g.listMembers {
		if m.worker == worker {
			return m
		}
	}
	return nil
}

// addMember returns nil if the group is full.
func (g *group) addMember(worker uint64) *member {
	index := slices.Index(g.members, nil)
	if index < 0 {
		if len(g.members) == wire.MaxGroupMemberCount {
			return nil
		}
		index, g.members = len(g.members), append(g.members, nil)
	}
	g.members[index] = &member{
		worker: worker, slot: memberSlot(index + 1), state: memberAnnouncing, startRevision: *g.revision,
	}
	return g.members[index]
}

// removeMember frees the member's shards. The caller then calls balanceShards.
func (g *group) removeMember(m *member) {
	g.replaceCalls(m, nil)
	g.freeShards(m)
	g.members[m.slot-1] = nil
	for len(g.members) > 0 && g.members[len(g.members)-1] == nil {
		g.members = g.members[:len(g.members)-1]
	}
}

func (g *group) advanceClock(now time.Duration) {
	g.clock += min(now-g.commandAt, maxClockStep)
	g.commandAt = now
}

// removeOverdueMembers follows a command, whose sender has thereby shown that it is alive.
func (g *group) removeOverdueMembers() {
	hasRemoved := false
	for m := range g.listMembers {
		if m.deadline <= g.clock {
			g.removeMember(m)
			hasRemoved = true
		}
	}
	if hasRemoved {
		g.balanceShards()
	}
}

// applyCommand takes whether wire.GroupIsPlaceholder applies.
func (g *group) applyCommand(
	now time.Duration, command *wire.GroupCommand, isPlaceholder bool, update *wire.GroupUpdate,
) wire.Status {
	if command.Operation == wire.GroupCreate {
		return wire.StatusAcknowledged
	}
	if command.Operation >= wire.GroupInspect {
		g.removeOverdueMembers()
		isActive := func(m *member) bool { return m != nil && m.state == memberActive }
		if isPlaceholder && command.Operation == wire.GroupInspect && !slices.ContainsFunc(g.members, isActive) {
			return wire.StatusAcknowledged
		}
		return g.applyOperation(now, command, update)
	}
	if !isPlaceholder {
		g.usedAt = now
	}
	status := g.applyMemberCommand(command)
	g.removeOverdueMembers()
	if status != wire.StatusAcknowledged || command.Operation > wire.GroupHeartbeat {
		return status
	}
	m := g.findMember(command.Worker)
	if m == nil {
		return wire.StatusConflict
	}
	g.buildUpdate(m, command.KnownRevision, update)
	switch {
	case command.Flags&wire.GroupHasRenewed != 0:
		g.renewalAt = now + wire.GroupRenewalInterval
	case now >= g.renewalAt:
		g.renewalAt, update.IsRenewalDue = now+renewalRetryDelay, true
	}
	return status
}

// applyOperation takes the commands that are not a member's. The Store removes the group if it is to be removed.
func (g *group) applyOperation(now time.Duration, command *wire.GroupCommand, update *wire.GroupUpdate) wire.Status {
	switch operation := command.Operation; {
	case operation == wire.GroupEvict && now-g.usedAt >= command.Timeout:
		// Its members have died with their gateways.
	case operation == wire.GroupEvict || len(g.members) > 0:
		for range g.listMembers {
			update.OtherMemberCount++
		}
		return wire.StatusConflict
	case operation == wire.GroupSeek:
		isForeign := func(start wire.ShardReport) bool { return g.findShard(start.Shard) == nil }
		if !g.replaceProgress(slices.DeleteFunc(slices.Clone(command.Shards), isForeign)) {
			return wire.StatusInvalid
		}
		g.startRevision = *g.revision
	}
	return wire.StatusAcknowledged
}

func (g *group) applyMemberCommand(command *wire.GroupCommand) wire.Status {
	m, operation := g.findMember(command.Worker), command.Operation
	if m == nil && (operation == wire.GroupJoin || operation == wire.GroupAnnounce) {
		if m = g.addMember(command.Worker); m == nil {
			return wire.StatusRateLimit
		}
	}
	switch {
	case m == nil:
		return wire.StatusConflict
	case operation == wire.GroupKeepAlive:
		m.deadline = max(m.deadline, g.clock+command.Timeout)
	case operation == wire.GroupAnnounce:
		m.attachment, m.deadline = 0, g.clock+command.Timeout
		g.replaceCalls(m, command.Calls)
		g.setMemberState(m, memberAnnouncing)
	case command.Attachment == 0 || (operation != wire.GroupJoin && command.Attachment != m.attachment):
		return wire.StatusConflict
	default:
		if command.Attachment != m.attachment {
			g.attachMember(m, command)
		}
		if command.Sequence > m.sequence {
			g.applyHeartbeat(m, command)
		}
	}
	return wire.StatusAcknowledged
}

// attachMember makes the new attachment learn of all the member's shards. Until it lists the worker's calls, any of
// those shards may have one.
func (g *group) attachMember(m *member, command *wire.GroupCommand) {
	m.attachment, m.sequence, m.deadline = command.Attachment, 0, 0
	calls, listsCalls := slices.Clone(m.calls), command.Flags&wire.GroupHasCalls != 0
	for index := range g.shards {
		s := &g.shards[index]
		if s.owner != m.slot {
			continue
		}
		g.reviseShard(s)
		s.token = s.revision
		if !listsCalls {
			calls = append(calls, wire.GroupCall{Shard: g.getShardID(index), Key: wire.WholeShardKey})
		}
	}
	if !listsCalls {
		g.replaceCalls(m, calls)
	}
}

func (g *group) applyHeartbeat(m *member, command *wire.GroupCommand) {
	m.sequence, m.deadline = command.Sequence, max(m.deadline, g.clock+command.Timeout)
	g.hasDeadLetters = g.hasDeadLetters || command.Flags&wire.GroupHasDeadLetters != 0
	// The state comes first, so that a member that is leaving does not get a released shard back.
	if command.Flags&wire.GroupIsLeaving != 0 || command.Operation == wire.GroupLeave {
		g.setMemberState(m, memberLeaving)
	} else {
		g.setMemberState(m, memberActive)
	}
	for index := range command.Shards {
		g.applyReport(m, &command.Shards[index])
	}
	for index := range command.Results {
		g.addResult(m, &command.Results[index])
	}
	if command.Flags&wire.GroupHasCalls != 0 {
		g.replaceCalls(m, command.Calls)
	}
	switch command.Operation {
	case wire.GroupDetach:
		m.attachment, m.deadline = 0, g.clock+command.Timeout
		if m.state == memberLeaving {
			g.setMemberState(m, memberAnnouncing)
		}
	case wire.GroupLeave:
		g.removeMember(m)
		g.balanceShards()
	default:
	}
}

func (g *group) setMemberState(m *member, next memberState) {
	if m.state == next {
		return
	}
	m.state = next
	if next == memberAnnouncing {
		g.freeShards(m)
	}
	g.balanceShards()
}

// replaceCalls revises the shards on which the member's calls differ.
func (g *group) replaceCalls(m *member, calls []wire.GroupCall) {
	previous := m.calls
	m.calls = slices.Compact(slices.SortedFunc(slices.Values(calls), wire.GroupCall.Compare))
	for _, lists := range [][2][]wire.GroupCall{{previous, m.calls}, {m.calls, previous}} {
		for _, call := range lists[0] {
			_, isCommon := slices.BinarySearchFunc(lists[1], call, wire.GroupCall.Compare)
			if s := g.findShard(call.Shard); !isCommon && s != nil {
				g.reviseShard(s)
			}
		}
	}
}

// collectChangedWorkers ends a command of sender.
func (g *group) collectChangedWorkers(sender uint64, update *wire.GroupUpdate) {
	for m := range g.listMembers {
		if m.isChanged && m.worker != sender {
			update.ChangedWorkers = append(update.ChangedWorkers, m.worker)
		}
		m.isChanged = false
	}
}
