package egress

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

const (
	// Work is counted in units of about 50 ns: a message, or bytesPerCost bytes of one.
	bytesPerCost = 512
	costPerVisit = 2
	costPerPoll  = 2048
	// costPerTurn is the most that one subscription receives before the next one's turn.
	costPerTurn = 128
	// visitsPerSlice is the turn of one hot topic, or of catch-up.
	visitsPerSlice = 4

	// maxPendingWriteCount stops bulk work while that many connections wait for a write. A write takes
	// about 15 µs, so a small topic's message waits for about 0.2 ms behind bulk work. A limit of 32
	// triples that and gains no throughput (journal/hot-topics.md).
	maxPendingWriteCount = 8
	// If small topics alone exceed the limit for starvationTimeout, bulk work adds starvedWriteCount writes.
	starvationTimeout = 250 * time.Microsecond
	starvedWriteCount = 16
)

// sweep is one pass over a hot topic's subscriptions, from the last to the first.
type sweep struct {
	topic     *topic
	startedAt time.Duration
}

// bulkScheduler shares the write capacity that small topics leave between hot topics and catch-up.
type bulkScheduler struct {
	// sweeps has the topics whose subscriptions are being visited.
	sweeps fifo.Queue[sweep]
	// subscribers may have a runnable subscription.
	subscribers fifo.Queue[*Subscriber]
	// finishedFetches have waiters to wake.
	finishedFetches fifo.Queue[*fetch]

	spentCost    int
	lastTurnAt   time.Duration
	isSweepsTurn bool
}

func (b *bulkScheduler) hasWork() bool {
	return b.sweeps.Len() > 0 || b.hasCatchUpWork()
}

func (b *bulkScheduler) hasCatchUpWork() bool {
	return b.subscribers.Len() > 0 || b.finishedFetches.Len() > 0
}

func (b *bulkScheduler) scheduleSubscriber(subscriber *Subscriber) {
	if !subscriber.isScheduled && !subscriber.isBlocked && subscriber.runnable.first != nil {
		subscriber.isScheduled = true
		b.subscribers.Push(subscriber)
	}
}

// scheduleSweep makes sure that every subscription is visited from now on. A sweep in progress
// continues and delivers all new messages in one write, so a topic that falls behind gets cheaper.
func (b *bulkScheduler) scheduleSweep(t *topic, now time.Duration) {
	if t.isSweeping {
		t.needsAnotherSweep = t.needsAnotherSweep || int(t.sweepCount) < len(t.subscriptions)
		return
	}
	t.isSweeping, t.sweepCount = true, int32(len(t.subscriptions))
	t.referenceCount++
	b.sweeps.Push(sweep{topic: t, startedAt: now})
}

// visitTopic lets each subscription react to a change of the feed.
func (e *Egress) visitTopic(t *topic) {
	if t.isHot() {
		e.bulk.scheduleSweep(t, e.clock.Now)
		return
	}
	for _, s := range t.subscriptions {
		e.visitSubscription(s)
	}
}

func (e *Egress) visitSubscription(s *Subscription) {
	switch {
	case s.subscriber.isRemoved:
	case s.lag == nil:
		if e.advanceCursor(s) != progressCaughtUp {
			e.beginLag(s)
		}
	case s.lag.fetch != nil && s.topic.isOpen && !s.cursor.Before(s.topic.head) && s.isConfirmed:
		// The feed has made its fetch unnecessary.
		e.leaveFetch(s.lag)
	}
}

func (e *Egress) runBulkWork() {
	b := &e.bulk
	b.spentCost = 0
	if !b.hasWork() {
		return
	}
	writeLimit := maxPendingWriteCount
	if e.clock.Now-b.lastTurnAt >= starvationTimeout {
		writeLimit = e.network.PendingWriteCount() + starvedWriteCount
	}
	for b.hasWork() && b.spentCost < costPerPoll && e.network.PendingWriteCount() < writeLimit {
		b.lastTurnAt, b.isSweepsTurn = e.clock.Now, !b.isSweepsTurn
		if b.sweeps.Len() > 0 && (b.isSweepsTurn || !b.hasCatchUpWork()) {
			e.sweepSlice(b.sweeps.Pop())
		} else {
			e.catchUpSlice()
		}
	}
}

func (e *Egress) sweepSlice(current sweep) {
	b, t := &e.bulk, current.topic
	t.sweepCount = min(t.sweepCount, int32(len(t.subscriptions)))
	for visitCount := 0; visitCount < visitsPerSlice && t.sweepCount > 0 && b.spentCost < costPerPoll; visitCount++ {
		t.sweepCount--
		b.spentCost += costPerVisit
		e.visitSubscription(t.subscriptions[t.sweepCount])
	}
	if t.sweepCount > 0 {
		b.sweeps.Push(current)
		return
	}
	e.statistics.FanOutDuration.Observe(e.clock.Now - current.startedAt)
	t.isSweeping = false
	if t.needsAnotherSweep {
		t.needsAnotherSweep = false
		b.scheduleSweep(t, e.clock.Now)
	}
	e.topics.releaseReference(t)
}

func (e *Egress) catchUpSlice() {
	b := &e.bulk
	for visitCount := 0; visitCount < visitsPerSlice && b.spentCost < costPerPoll && b.hasCatchUpWork(); visitCount++ {
		b.spentCost += 2 * costPerVisit
		if b.finishedFetches.Len() > 0 {
			if f := b.finishedFetches.Get(0); f.waiters.first != nil {
				e.finishWaiter(f)
			} else {
				b.finishedFetches.Pop()
			}
		}
		if b.subscribers.Len() > 0 {
			e.runSubscriber(b.subscribers.Pop())
		}
	}
}
