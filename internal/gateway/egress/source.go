package egress

import (
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// repairsPerPoll bounds one slice of reopening to about 100 µs.
	repairsPerPoll = 512
	// Feeds that work move to a better source at 32,000 feeds/s, from reader.SettleDelay after the last change.
	rebalanceInterval = time.Millisecond
	rebalanceBatch    = 32
	// scanPrefetchDistance is the number of topics whose visits take as long as a cache miss.
	scanPrefetchDistance = 8
)

// shardFeeds is one shard's topics, and when their feeds are reopened.
type shardFeeds struct {
	topics       []slot[topic]
	isLeaderless bool
	// Each time is stream.Never unless it is scheduled. timerAt is the valid entry in sourceTable.timers.
	repairAt, settleAt, leaderlessAt, timerAt time.Duration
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
func (s *shardScanner) takeTopic(shards []shardFeeds, table *topicTable) *topic {
	for s.queue.Len() > 0 {
		shard := s.queue.Get(0)
		topics := shards[shard].topics
		s.remainingCounts[shard] = min(s.remainingCounts[shard]-1, len(topics))
		if count := s.remainingCounts[shard]; count > 0 {
			if count > scanPrefetchDistance {
				ahead := table.get(topics[count-1-scanPrefetchDistance])
				prefetch.Prefix(ahead, unsafe.Offsetof(ahead.inlineName))
			}
			return table.get(topics[count-1])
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
	idle := shardFeeds{repairAt: stream.Never, settleAt: stream.Never, leaderlessAt: stream.Never, timerAt: stream.Never}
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
	if deadline := min(state.repairAt, state.settleAt, state.leaderlessAt); deadline < state.timerAt {
		state.timerAt = deadline
		table.timers.Add(deadline, shard)
	}
}

// HandleRouteChange implements route.Observer.
func (e *Egress) HandleRouteChange(change route.Change) {
	state, now := &e.sources.shards[change.Shard], e.clock.Now
	state.repairAt, state.settleAt = now, now+e.reader.GetSettleDelay()
	if e.routes.GetLeader(change.Shard) != nil {
		state.isLeaderless, state.leaderlessAt = false, stream.Never
	} else if !state.isLeaderless {
		state.leaderlessAt = min(state.leaderlessAt, now+failover.LeaderlessDelay)
	}
	e.sources.armTimer(change.Shard)
	if change.IsInterruption {
		e.abandonFetches(func(f *fetch) bool {
			return f.topic.shard == change.Shard && e.reader.IsBypassed(change.Shard, f.round.Peer)
		})
	}
}

// noteRefusal schedules the reopening of a shard's closed feeds. A broker closes them all at once, so
// only the first refusal counts as a failure.
func (e *Egress) noteRefusal(shard wire.ShardID, replica link.Session) {
	state, now := &e.sources.shards[shard], e.clock.Now
	if state.repairAt != stream.Never {
		return
	}
	state.repairAt = now + e.reader.NoteRefusal(shard, replica, state.isLeaderless)
	state.settleAt = state.repairAt + reader.SettleDelay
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
		t := table.repairs.takeTopic(table.shards, &e.topics)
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
	if now >= state.leaderlessAt {
		state.isLeaderless, state.leaderlessAt, state.repairAt = true, stream.Never, now
	}
	if now >= state.settleAt {
		state.settleAt = stream.Never
		e.reader.Settle(shard)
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
	if e.hasParent(t) {
		return
	}
	if source := e.topics.getSource(t); source == nil || source.IsClosed() || e.reader.IsBypassed(t.shard, source) {
		e.closeFeed(t)
		e.openFeedAtBroker(t, t.head)
	}
	if isLeaderless := e.sources.shards[t.shard].isLeaderless && !t.isOpen; isLeaderless != t.isLeaderless {
		t.isLeaderless = isLeaderless
		e.visitTopic(t)
	}
}

func (e *Egress) rebalanceFeeds() {
	table := &e.sources
	for visitCount, moveCount := 0, 0; visitCount < repairsPerPoll && moveCount < rebalanceBatch; visitCount++ {
		t := table.rebalances.takeTopic(table.shards, &e.topics)
		if t == nil {
			return
		}
		source := e.reader.GetSource(t.shard)
		isSettled := table.shards[t.shard].settleAt == stream.Never && source != nil && e.routes.GetLeader(t.shard) != nil
		if isSettled && e.topics.getSource(t) != source && !e.hasParent(t) {
			e.openFeed(t, source, t.head)
			moveCount++
		}
	}
}
