package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxSlotCount is the number of unanswered proposals at which visits wait. Other clients' publishes queue
	// behind that many on a broker, for about a millisecond.
	maxSlotCount = 128
	// All slots are freed once per slotPeriod, so that a shard that does not answer delays no other.
	slotPeriod = 20 * time.Millisecond
	// shardsPerTurn bounds the work of one Poll.
	shardsPerTurn = 16
)

// pacer spreads out the work that takes a proposal on every shard, such as a join. Each unanswered proposal of
// the tier has a slot, and a visit proceeds to its next shard only while a slot is free. Principals take turns,
// and each one's visits run in order, so a principal that joins many groups delays only its own.
type pacer struct {
	// byPrincipal has the queues that are in turns. None is empty.
	byPrincipal map[string]*visitQueue
	turns       fifo.Queue[*visitQueue]
	// slotCount counts the unanswered proposals of the period that ends at periodEnd.
	slotCount int
	periodEnd time.Duration
	period    time.Duration
}

// heldSlots are count slots of the period that ends at periodEnd.
type heldSlots struct {
	count     int
	periodEnd time.Duration
}

type visitQueue struct {
	principal string
	visits    fifo.Queue[*shardVisit]
}

// shardVisit is one pass over the shards from nextShard up to endShard.
type shardVisit struct {
	nextShard, endShard int
	visitShard          func(shard wire.ShardID)
	done                func()
}

// visitShards calls visitShard for each shard in order, at the pace of the answers to the tier's proposals, and
// then done, which may be nil. It calls neither before it returns.
func (t *Groups) visitShards(principal string, visitShard func(shard wire.ShardID), done func()) {
	t.pacer.addVisit(principal, &shardVisit{endShard: t.shardCount, visitShard: visitShard, done: done})
}

func (p *pacer) addVisit(principal string, visit *shardVisit) {
	queue := p.byPrincipal[principal]
	if queue == nil {
		if p.byPrincipal == nil {
			p.byPrincipal = make(map[string]*visitQueue)
		}
		queue = &visitQueue{principal: principal}
		p.byPrincipal[principal] = queue
		p.turns.Push(queue)
	}
	queue.visits.Push(visit)
}

func (p *pacer) acquireSlots(now time.Duration, count int) heldSlots {
	if now >= p.periodEnd {
		p.slotCount = 0
		p.periodEnd = now + p.period
	}
	p.slotCount += count
	return heldSlots{count, p.periodEnd}
}

func (p *pacer) releaseSlots(held heldSlots) {
	if held.periodEnd != p.periodEnd {
		return
	}
	if p.slotCount < held.count {
		invariant.Panicf("%d slots are released, but slotCount=%d", held.count, p.slotCount)
	}
	p.slotCount -= held.count
}

// getDeadline returns the time from which continueVisits has work, unless an answer frees a slot earlier.
func (p *pacer) getDeadline(now time.Duration) time.Duration {
	switch {
	case p.turns.Len() == 0:
		return stream.Never
	case p.slotCount < maxSlotCount:
		return now
	}
	return p.periodEnd
}

// hasFreeTurn reports whether a new visit would not wait.
func (p *pacer) hasFreeTurn(now time.Duration) bool {
	return p.turns.Len() == 0 && (p.slotCount < maxSlotCount || now >= p.periodEnd)
}

// continueVisits gives the next principal a turn.
func (p *pacer) continueVisits(now time.Duration) {
	if p.getDeadline(now) > now {
		return
	}
	queue := p.turns.Pop()
	visit := queue.visits.Get(0)
	for endShard := min(visit.nextShard+shardsPerTurn, visit.endShard); visit.nextShard < endShard; visit.nextShard++ {
		visit.visitShard(wire.ShardID(visit.nextShard))
	}
	if visit.nextShard == visit.endShard {
		queue.visits.Pop()
		if visit.done != nil {
			visit.done()
		}
	}
	if queue.visits.Len() > 0 {
		p.turns.Push(queue)
	} else {
		delete(p.byPrincipal, queue.principal)
	}
}
