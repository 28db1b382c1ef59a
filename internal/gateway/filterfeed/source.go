package filterfeed

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

// A failover changes the routes of hundreds of shards, one at a time. So a route change only queues the feeds that
// have the shard, and only if they must move. A job then visits each queued feed once for all changes so far.

// A failover changes the best source of most shards, often twice, and moving many feeds each time would compete with
// the resumes of its clients. So from minKeepingCursorCount on, whose move takes about 10 ms, a node's feeds stay on
// a source that works for up to rebalanceInterval.
const (
	minKeepingCursorCount = 1 << 16
	rebalanceInterval     = 5 * time.Second
)

// sourceID names a session with a broker in a feedShard, without a pointer.
type sourceID uint32

const noSource sourceID = 0

// source is an open session with a broker.
type source struct {
	peer link.Session
	// update collects the changes of the feed that is being reconciled.
	update wire.UpdateFilterFeed
}

type sourceTable struct {
	byID   map[sourceID]*source
	ids    map[link.Session]sourceID
	lastID sourceID
	// updated are the sources whose update is not empty.
	updated []*source
}

// findID returns noSource if peer is nil or closed.
func (t *sourceTable) findID(peer link.Session) sourceID {
	if peer == nil || peer.IsClosed() {
		return noSource
	}
	if t.ids[peer] == noSource {
		t.lastID++
		t.ids[peer], t.byID[t.lastID] = t.lastID, &source{peer: peer}
	}
	return t.ids[peer]
}

func (t *sourceTable) remove(peer link.Session) {
	delete(t.byID, t.ids[peer])
	delete(t.ids, peer)
}

// prepareUpdate returns nil if id is not an open session. Otherwise the caller adds a span to the result.
func (t *sourceTable) prepareUpdate(id sourceID) *wire.UpdateFilterFeed {
	if id == noSource {
		return nil
	}
	found := t.byID[id]
	if found == nil {
		return nil
	}
	if len(found.update.Added)+len(found.update.Removed) == 0 {
		t.updated = append(t.updated, found)
	}
	return &found.update
}

// sendUpdates sends the prepared updates as those of f, and reports whether there was one.
func (t *sourceTable) sendUpdates(f *feed) (hasSent bool) {
	for _, updated := range t.updated {
		update := &updated.update
		update.ID, update.Filter = f.id, append(update.Filter[:0], f.filter...)
		f.sendUpdate(updated.peer, update)
		update.Added, update.Removed = update.Added[:0], update.Removed[:0]
	}
	hasSent = len(t.updated) > 0
	clear(t.updated)
	t.updated = t.updated[:0]
	return hasSent
}

// shardState is what the feeds of one shard have in common.
type shardState struct {
	// source is the one on which a feed opens the shard.
	source sourceID
	// keptSources are earlier ones that still deliver. A feed stays on them until rebalanceFeeds.
	keptSources []sourceID
	// changedAt is the time of the last change of source.
	changedAt time.Duration
	// hasClosure means that a feed may be closed, or on another source, until the next refreshSource.
	hasClosure bool
	// retryAt is the end of the backoff after the last closure.
	retryAt time.Duration
	// settleAt is the time for reader.Settle, or 0 if no timer is set for it.
	settleAt time.Duration
	// mayLackRetained is the wire.RetainedList.MayLackMessages of the last page of a wildcard. That is the same for
	// all of them.
	mayLackRetained bool
	// narrowFeeds are those that have only this shard.
	narrowFeeds []*feed
}

// HandleRouteChange implements route.Observer.
func (feeds *Feeds) HandleRouteChange(change route.Change) {
	feeds.refreshSource(change.Shard)
	if change.IsInterruption {
		feeds.interruptedShards[change.Shard] = true
	}
}

// refreshSource follows the reader's choice. It moves the feeds whose source has failed or is bypassed, and ends the
// backoff of the closed ones.
func (feeds *Feeds) refreshSource(id wire.ShardID) {
	state, chosen := &feeds.shards[id], feeds.sources.findID(feeds.reader.GetSource(id))
	if chosen != state.source {
		state.keptSources = slices.DeleteFunc(state.keptSources, func(kept sourceID) bool { return kept == chosen })
		state.keptSources = append(state.keptSources, state.source)
		state.source, state.changedAt = chosen, feeds.clock.Now
	}
	keptCount, isMoveCheap := len(state.keptSources), feeds.cursorCount < minKeepingCursorCount
	state.keptSources = slices.DeleteFunc(state.keptSources, func(keptID sourceID) bool {
		kept := feeds.sources.byID[keptID]
		return isMoveCheap || kept == nil || kept.peer.IsClosed() || feeds.reader.IsBypassed(id, kept.peer)
	})
	if len(state.keptSources) < keptCount || state.hasClosure {
		state.hasClosure, state.retryAt = false, 0
		feeds.markShardChanged(state)
	}
	if len(state.keptSources) > 0 {
		feeds.scheduleRebalance()
	}
}

func (feeds *Feeds) markShardChanged(state *shardState) {
	feeds.mustReconcileWideFeeds = true
	for _, f := range state.narrowFeeds {
		f.markChanged()
	}
}

func (feeds *Feeds) scheduleRebalance() {
	if !feeds.isRebalanceScheduled {
		feeds.isRebalanceScheduled = true
		feeds.schedule(rebalanceInterval, feeds.rebalanceFeeds)
	}
}

// rebalanceFeeds releases the kept sources of all settled shards at once, so that a feed moves them in one frame.
func (feeds *Feeds) rebalanceFeeds() {
	feeds.isRebalanceScheduled = false
	settledBefore := feeds.clock.Now - feeds.reader.GetSettleDelay()
	for index := range feeds.shards {
		switch state := &feeds.shards[index]; {
		case len(state.keptSources) == 0:
		case state.changedAt > settledBefore:
			feeds.scheduleRebalance()
		default:
			feeds.releaseKeptSources(state)
		}
	}
}

func (feeds *Feeds) releaseKeptSources(state *shardState) {
	if len(state.keptSources) > 0 {
		state.keptSources = nil
		feeds.markShardChanged(state)
	}
}

// recordClosure notes that peer has closed one feed of a shard, and returns the time at which to open it again.
// The shard's other feeds stay where they are.
func (feeds *Feeds) recordClosure(id wire.ShardID, peer link.Session) (retryAt time.Duration) {
	state, now := &feeds.shards[id], feeds.clock.Now
	delay := feeds.reader.NoteRefusal(id, peer, feeds.routes.GetLeader(id) == nil)
	state.source, state.hasClosure = feeds.sources.findID(feeds.reader.GetSource(id)), true
	state.retryAt = max(state.retryAt, now+delay)
	hasTimer := state.settleAt != 0
	state.settleAt = state.retryAt + reader.SettleDelay
	if !hasTimer {
		feeds.timers.Add(state.settleAt, func() { feeds.settleShard(id) })
	}
	return state.retryAt
}

// settleShard returns a shard's feeds to its best broker, unless another closure has postponed that.
func (feeds *Feeds) settleShard(id wire.ShardID) {
	state := &feeds.shards[id]
	if state.settleAt > feeds.clock.Now {
		feeds.timers.Add(state.settleAt, func() { feeds.settleShard(id) })
		return
	}
	state.settleAt = 0
	if feeds.routes.GetLeader(id) != nil {
		feeds.reader.Settle(id)
		feeds.refreshSource(id)
		feeds.releaseKeptSources(state)
	}
}
