package egress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/failover"
	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/link"
	"github.com/hivelane/hivelane/internal/route"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// repairsPerPoll bounds one slice of reopening to about 100 µs.
	repairsPerPoll = 512
	// Feeds that work move to a better source only after settleDelay without a change, so that a
	// flapping follower does not move them each time, and then at 32,000 feeds/s.
	settleDelay       = time.Second
	rebalanceInterval = time.Millisecond
	rebalanceBatch    = 32

	minFeedBackoff = time.Millisecond
	maxFeedBackoff = 250 * time.Millisecond
	// maxLeaderlessBackoff is longer because the next leader announces itself.
	maxLeaderlessBackoff = 4 * time.Second
)

// sourceRank orders the brokers that can serve a shard's feeds.
type sourceRank uint8

const (
	rankUnlisted sourceRank = iota
	// A mere replica learns of commits late, or is the silent follower that the leader has bypassed.
	rankReplica
	rankLeader
	rankCommitPoint
)

func rankSource(shardRoute *wire.Route, id wire.NodeID) sourceRank {
	switch {
	case slices.Contains(shardRoute.CommitPoints, id):
		return rankCommitPoint
	case id == shardRoute.Leader:
		return rankLeader
	case slices.Contains(shardRoute.Replicas, id):
		return rankReplica
	}
	return rankUnlisted
}

// shardFeeds is one shard's topics and the broker on which they open their feeds.
type shardFeeds struct {
	topics []*topic
	source *link.Peer
	// refusers have closed a feed since the last route change, and are tried last.
	refusers     []wire.NodeID
	failureCount int
	changeCount  uint64
	isOrphaned   bool
	// Each time is stream.Never unless it is scheduled. timerAt is the valid entry in sourceTable.timers.
	repairAt, settleAt, orphanAt, timerAt time.Duration
}

// shardScanner visits the topics of the scheduled shards over many Polls.
type shardScanner struct {
	queue fifo.Queue[wire.ShardID]
	// remainingCounts has, for each queued shard, one more than its number of unvisited topics.
	remainingCounts []int
}

func (s *shardScanner) schedule(shard wire.ShardID, topicCount int) {
	if topicCount == 0 {
		return
	}
	if s.remainingCounts[shard] == 0 {
		s.queue.Push(shard)
	}
	s.remainingCounts[shard] = topicCount + 1
}

// takeTopic returns nil when no topic remains.
func (s *shardScanner) takeTopic(shards []shardFeeds) *topic {
	for s.queue.Len() > 0 {
		shard := s.queue.Get(0)
		topics := shards[shard].topics
		s.remainingCounts[shard] = min(s.remainingCounts[shard]-1, len(topics))
		if count := s.remainingCounts[shard]; count > 0 {
			return topics[count-1]
		}
		s.queue.Pop()
	}
	return nil
}

type sourceTable struct {
	shards              []shardFeeds
	timers              timer.Queue[wire.ShardID]
	repairs, rebalances shardScanner
	rebalanceAt         time.Duration
}

func newSourceTable(shardCount int) sourceTable {
	idle := shardFeeds{repairAt: stream.Never, settleAt: stream.Never, orphanAt: stream.Never, timerAt: stream.Never}
	return sourceTable{
		shards:     slices.Repeat([]shardFeeds{idle}, shardCount),
		repairs:    shardScanner{remainingCounts: make([]int, shardCount)},
		rebalances: shardScanner{remainingCounts: make([]int, shardCount)},
	}
}

func (table *sourceTable) getDeadline() time.Duration {
	switch {
	case table.repairs.queue.Len() > 0:
		return 0
	case table.rebalances.queue.Len() > 0:
		return min(table.rebalanceAt, table.timers.GetDeadline())
	}
	return table.timers.GetDeadline()
}

func (table *sourceTable) armTimer(shard wire.ShardID) {
	state := &table.shards[shard]
	if deadline := min(state.repairAt, state.settleAt, state.orphanAt); deadline < state.timerAt {
		state.timerAt = deadline
		table.timers.Add(deadline, shard)
	}
}

// chooseSource returns the best reachable broker, or nil. That is the first commit point that is not quarantined, which
// lets the others take their entries in batches. Among equals it prefers this node, and then a hash of
// the shard and the broker, which every egress node computes alike, so that one broker sends all copies.
func (e *Egress) chooseSource(shard wire.ShardID) (best *link.Peer) {
	shardRoute, bestScore := e.routes.GetRoute(shard), uint64(0)
	for _, ids := range [...][]wire.NodeID{shardRoute.CommitPoints, {shardRoute.Leader}, shardRoute.Replicas} {
		for _, id := range ids {
			peer := e.links.GetPeer(id)
			if peer == nil {
				continue
			}
			score := uint64(rankSource(shardRoute, id))<<33 | hashSource(shard, id)
			if id == e.links.Self().ID {
				score |= 1 << 32
			}
			if slices.Index(shardRoute.CommitPoints, id) == 0 {
				score |= 1 << 39
			}
			if !peer.IsQuarantined() {
				score |= 1 << 40
			}
			if !slices.Contains(e.sources.shards[shard].refusers, id) {
				score |= 1 << 41
			}
			if score > bestScore {
				best, bestScore = peer, score
			}
		}
	}
	return best
}

// hashSource returns 32 bits.
func hashSource(shard wire.ShardID, id wire.NodeID) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (uint64(id) ^ uint64(shard)*multiplier) * multiplier
	return (hash ^ hash>>32) * multiplier >> 32
}

// HandleRouteChange implements route.Observer.
func (e *Egress) HandleRouteChange(change route.Change) {
	state, now := &e.sources.shards[change.Shard], e.clock.Now
	state.changeCount++
	state.refusers, state.failureCount = state.refusers[:0], 0
	state.source = e.chooseSource(change.Shard)
	state.repairAt, state.settleAt = now, now+settleDelay
	if e.routes.GetLeader(change.Shard) != nil {
		state.isOrphaned, state.orphanAt = false, stream.Never
	} else if !state.isOrphaned {
		state.orphanAt = min(state.orphanAt, now+failover.LeaderlessDelay)
	}
	e.sources.armTimer(change.Shard)
	if change.IsInterruption {
		e.abandonFetches(func(f *fetch) bool { return f.topic.shard == change.Shard && e.isBypassed(change.Shard, f.peer) })
	}
}

// isBypassed reports whether a broker may be silent or slow, and the shard's source is not.
func (e *Egress) isBypassed(shard wire.ShardID, peer *link.Peer) bool {
	shardRoute, source := e.routes.GetRoute(shard), e.sources.shards[shard].source
	if source == nil {
		return false
	}
	if peer.IsQuarantined() != source.IsQuarantined() {
		return peer.IsQuarantined()
	}
	return rankSource(shardRoute, peer.Info.ID) < rankLeader && rankSource(shardRoute, source.Info.ID) >= rankLeader
}

// noteRefusal schedules the reopening of a shard's closed feeds. A broker closes them all at once, so
// only the first refusal counts as a failure.
func (e *Egress) noteRefusal(shard wire.ShardID, refuser *link.Peer) {
	state, now := &e.sources.shards[shard], e.clock.Now
	if state.repairAt != stream.Never {
		return
	}
	state.repairAt = now
	if refuser == state.source {
		if slices.Contains(state.refusers, refuser.Info.ID) {
			state.refusers = state.refusers[:0]
		}
		state.refusers = append(state.refusers, refuser.Info.ID)
		state.source = e.chooseSource(shard)
		maxBackoff := maxFeedBackoff
		if state.isOrphaned {
			maxBackoff = maxLeaderlessBackoff
		}
		state.repairAt += timer.ComputeBackoff(minFeedBackoff, maxBackoff, state.failureCount, e.random.Uint64())
		state.settleAt = state.repairAt + settleDelay
		state.failureCount++
	}
	e.sources.armTimer(shard)
}

func (e *Egress) maintainFeeds() {
	table, now := &e.sources, e.clock.Now
	for range repairsPerPoll {
		shard, found := table.timers.TakeExpired(now)
		if !found {
			break
		}
		e.runShardTimers(shard)
	}
	for range repairsPerPoll {
		t := table.repairs.takeTopic(table.shards)
		if t == nil {
			break
		}
		e.repairFeed(t)
	}
	if table.rebalances.queue.Len() > 0 && now >= table.rebalanceAt {
		table.rebalanceAt = now + rebalanceInterval
		e.rebalanceFeeds()
	}
}

func (e *Egress) runShardTimers(shard wire.ShardID) {
	table, now := &e.sources, e.clock.Now
	state := &table.shards[shard]
	if now < state.timerAt {
		return
	}
	if now >= state.orphanAt {
		state.isOrphaned, state.orphanAt, state.repairAt = true, stream.Never, now
	}
	if now >= state.settleAt {
		state.refusers, state.failureCount, state.settleAt = state.refusers[:0], 0, stream.Never
		state.source = e.chooseSource(shard)
		table.rebalances.schedule(shard, len(state.topics))
	}
	if now >= state.repairAt {
		state.repairAt = stream.Never
		table.repairs.schedule(shard, len(state.topics))
	}
	state.timerAt = stream.Never
	table.armTimer(shard)
}

func (e *Egress) repairFeed(t *topic) {
	if t.hasParent() {
		return
	}
	if t.source == nil || t.source.IsClosed() || e.isBypassed(t.shard, t.source) {
		e.closeFeed(t)
		e.openFeedAtBroker(t, t.head)
	}
	if isOrphaned := e.sources.shards[t.shard].isOrphaned && !t.isOpen; isOrphaned != t.isOrphaned {
		t.isOrphaned = isOrphaned
		e.visitTopic(t)
	}
}

func (e *Egress) rebalanceFeeds() {
	table := &e.sources
	for visitCount, moveCount := 0, 0; visitCount < repairsPerPoll && moveCount < rebalanceBatch; visitCount++ {
		t := table.rebalances.takeTopic(table.shards)
		if t == nil {
			return
		}
		state := &table.shards[t.shard]
		isSettled := state.settleAt == stream.Never && state.source != nil && e.routes.GetLeader(t.shard) != nil
		if isSettled && t.source != state.source && !t.hasParent() {
			e.openFeed(t, state.source, t.head)
			moveCount++
		}
	}
}
