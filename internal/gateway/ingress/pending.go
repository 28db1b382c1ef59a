package ingress

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A cookie is a serial number above the index of its entry. 45 bits last a year at 1,000,000
	// proposals/s; they then wrap, which only makes one round of timeouts early or late.
	slotBits = 18
	slotMask = 1<<slotBits - 1
	// maxPendingCount limits the forwarded proposals to 16 MiB of entries. On overflow, proposers wait.
	maxPendingCount = slotMask

	// maxTimeoutExtension limits getExpectedLatency.
	maxTimeoutExtension = 4 * time.Second
	// failover.ResultTimeout doubles with each consecutive timeout, up to maxTimeoutDoublings times.
	maxTimeoutDoublings  = 5
	timeoutCheckInterval = 100 * time.Millisecond

	latencySampleInterval = 16
)

// pendingEntry is a forwarded proposal. It fills one cache line.
type pendingEntry struct {
	// cookie is 0 in a free entry.
	cookie         uint64
	sink           Sink
	tag            Tag
	forwardedAt    time.Duration
	previous, next uint32
	cost           uint32
	shard          wire.ShardID
}

// pendingList links one shard's entries in the order of forwarding. Slot 0 ends a list.
type pendingList struct{ first, last uint32 }

// pendingTable reuses the most recently freed entry, which is still in the processor's cache. A ring
// indexed by cookie would touch new memory for each proposal, and one stalled shard would block it.
type pendingTable struct {
	entries    []pendingEntry
	firstFree  uint32
	count      int
	lastCookie uint64
}

func newPendingTable() pendingTable { return pendingTable{entries: make([]pendingEntry, 1, 1024)} }

func (t *pendingTable) add(list *pendingList, shard wire.ShardID, sink Sink, tag Tag, cost int, now time.Duration) (cookie uint64) {
	slot := t.firstFree
	if slot == 0 {
		slot = uint32(len(t.entries))
		t.entries = append(t.entries, pendingEntry{})
	}
	entry := &t.entries[slot]
	t.firstFree = entry.next
	// With many proposals in flight, even the most recently freed entries leave the cache.
	prefetch.Value(&t.entries[t.firstFree])
	t.count++
	entry.cost = uint32(cost)
	t.lastCookie = (t.lastCookie>>slotBits+1)<<slotBits&^wire.CookieAnswerLocally | uint64(slot)
	entry.cookie, entry.sink, entry.tag, entry.forwardedAt = t.lastCookie, sink, tag, now
	entry.previous, entry.next, entry.shard = list.last, 0, shard
	if list.last == 0 {
		list.first = slot
	} else {
		t.entries[list.last].next = slot
	}
	list.last = slot
	return t.lastCookie
}

// find returns nil if the proposal has been answered.
func (t *pendingTable) find(cookie uint64) *pendingEntry {
	if slot := cookie & slotMask; slot != 0 && slot < uint64(len(t.entries)) && t.entries[slot].cookie == cookie {
		return &t.entries[slot]
	}
	return nil
}

// getOldest returns nil if list is empty.
func (t *pendingTable) getOldest(list pendingList) *pendingEntry {
	if list.first == 0 {
		return nil
	}
	return &t.entries[list.first]
}

func (t *pendingTable) remove(list *pendingList, entry *pendingEntry) (Sink, Tag) {
	slot := uint32(entry.cookie & slotMask)
	if slot == 0 || (entry.previous == 0) != (list.first == slot) || (entry.next == 0) != (list.last == slot) {
		invariant.Panicf("proposal with cookie=%d of shard %d is not in the list from slot %d to slot %d", entry.cookie, entry.shard, list.first, list.last)
	}
	if entry.previous == 0 {
		list.first = entry.next
	} else {
		t.entries[entry.previous].next = entry.next
	}
	if entry.next == 0 {
		list.last = entry.previous
	} else {
		t.entries[entry.next].previous = entry.previous
	}
	sink := entry.sink
	entry.next, t.firstFree = t.firstFree, slot
	entry.cookie, entry.sink = 0, nil
	t.count--
	return sink, entry.tag
}

func (i *Ingress) handleResult(_ link.Session, body []byte) error {
	var result wire.Result
	if err := result.Decode(body); err != nil {
		return err
	}
	result.Cookie &^= wire.CookieAnswerLocally
	entry := i.pending.find(result.Cookie)
	if entry == nil {
		return nil
	}
	state := &i.shards[entry.shard]
	// A conflict is committed too, so its latency is that of an acknowledgment.
	if result.Status == wire.StatusAcknowledged || result.Status == wire.StatusConditionFailed {
		state.acknowledgedCookie, state.acknowledgedAt = result.Cookie, i.clock.Now
		if i.clock.Now-entry.forwardedAt < failover.ResultTimeout/2 {
			state.timeoutCount = 0
		}
		if state.window != nil {
			i.windows.recordLatency(i.clock.Now, state.window, i.clock.Now-entry.forwardedAt, int64(entry.cost))
		}
		if result.Cookie>>slotBits%latencySampleInterval == 0 {
			i.statistics.AcknowledgmentLatency.Observe(i.clock.Now - entry.forwardedAt)
		}
	}
	if state.window != nil && !result.Status.IsTransient() && entry.cost > 0 {
		i.windows.recordResult(i.clock.Now, state.window, int64(entry.cost))
	}
	sink, tag := i.removePending(state, entry)
	i.answer(sink, tag, result.Status, result.Position, result.Value)
	return nil
}

func (i *Ingress) removePending(state *shardState, entry *pendingEntry) (Sink, Tag) {
	i.windows.addPendingCost(state, -int64(entry.cost))
	return i.pending.remove(&state.pending, entry)
}

// getExpectedLatency extends a proposal's timeout, because a retry would lengthen the queue that delays its result.
// A node has few proposals per shard, so the leader's other shards give the estimate.
func (s *shardState) getExpectedLatency() time.Duration {
	if s.window == nil {
		return 0
	}
	return min(s.window.latency, maxTimeoutExtension)
}

// checkTimeouts spares a shard that is only slow, since a retry would add to its load. Results
// arrive in log order, so a proposal is still queued while the ones before it are being acknowledged.
func (i *Ingress) checkTimeouts() {
	now := i.clock.Now
	i.timeoutCheckAt = now + timeoutCheckInterval
	i.updateEstimates()
	// A result takes one round trip to the leader, and one from there to a follower. The reports of a congestion take
	// about as long, so this node's own links count before them.
	congestionDelay := max(2*i.links.MeasureCommonQueueing()-failover.ResultTimeout, 0)
	if i.links.IsCongested() {
		congestionDelay = 2 * i.links.GetRoundTripMargin()
	}
	for index := range i.shards {
		shard, state := wire.ShardID(index), &i.shards[index]
		oldest := i.pending.getOldest(state.pending)
		timeout := failover.ResultTimeout<<state.timeoutCount + congestionDelay
		switch {
		case oldest == nil || now-oldest.forwardedAt < timeout || state.isAbandoning:
		case oldest.cookie < state.acknowledgedCookie:
			i.abandonProposals(shard, state.acknowledgedCookie)
		case now-state.acknowledgedAt >= timeout && now-oldest.forwardedAt >= timeout+state.getExpectedLatency():
			i.logger.Debug("proposals timed out", "shard", shard, "timeout", timeout)
			i.windows.noteQueue(now)
			state.timeoutCount = min(state.timeoutCount+1, maxTimeoutDoublings)
			i.abandonProposals(shard, i.pending.lastCookie)
		}
	}
}

func (i *Ingress) abandonProposals(shard wire.ShardID, lastCookie uint64) {
	state := &i.shards[shard]
	state.abandonedCookie = lastCookie
	if !state.isAbandoning && state.pending.first != 0 {
		state.isAbandoning = true
		i.abandoning.Push(shard)
	}
}

func (i *Ingress) answerAbandonedProposals() {
	for budget := proposalsPerPoll; budget > 0 && i.abandoning.Len() > 0; budget-- {
		state := &i.shards[i.abandoning.Get(0)]
		if oldest := i.pending.getOldest(state.pending); oldest != nil && oldest.cookie <= state.abandonedCookie {
			if state.timeoutCount == 0 {
				i.windows.usual.expectRetry(int64(oldest.cost))
			}
			sink, tag := i.removePending(state, oldest)
			i.answer(sink, tag, wire.StatusRetry, wire.Position{}, nil)
		} else {
			state.isAbandoning = false
			i.abandoning.Pop()
		}
	}
}
