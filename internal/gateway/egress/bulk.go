package egress

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// sweep is one pass over a hot topic's subscriptions, from the last to the first.
type sweep struct {
	topic     *topic
	startedAt time.Duration
}

// bulkWork holds the work that the driver runs in steps, between the deliveries of small topics.
type bulkWork struct {
	sweepJob, catchUpJob stream.Job
	// sweeps has the topics whose subscriptions are being visited.
	sweeps fifo.Queue[sweep]
	// subscribers may have a runnable subscription.
	subscribers alternatingQueue[*Subscriber]
	// finishedFetches have waiters to wake.
	finishedFetches fifo.Queue[*fetch]
}

func (e *Egress) scheduleSubscriber(subscriber *Subscriber) {
	p := selectPriority(subscriber.urgentCount > 0)
	if subscriber.scheduledMask&(1<<p) == 0 && !subscriber.isBlocked && subscriber.findNextRunnable() != nil {
		subscriber.scheduledMask |= 1 << p
		e.bulk.subscribers.pushElement(subscriber, p)
		e.network.Schedule(&e.bulk.catchUpJob)
	}
}

// scheduleSweep makes sure that every subscription is visited from now on. A sweep in progress
// continues and delivers all new messages in one write, so a topic that falls behind gets cheaper.
func (e *Egress) scheduleSweep(t *topic) {
	if t.isSweeping {
		t.needsAnotherSweep = t.needsAnotherSweep || t.sweepCount < t.subscriptionCount
		return
	}
	t.isSweeping, t.sweepCount = true, t.subscriptionCount
	t.referenceCount++
	e.bulk.sweeps.Push(sweep{topic: t, startedAt: e.clock.Now})
	e.network.Schedule(&e.bulk.sweepJob)
}

// visitTopic lets each subscription react to a change of the feed.
func (e *Egress) visitTopic(t *topic) {
	if t.isHot() {
		e.scheduleSweep(t)
		return
	}
	for _, index := range e.topics.listSubscriptions(t) {
		e.visitSubscription(e.getSubscription(index))
	}
}

func (e *Egress) visitSubscription(s *Subscription) {
	switch t, lag := e.getTopic(s), e.lags.load(s.lag); {
	case e.getSubscriber(s).isRemoved:
	case lag == nil:
		if e.advanceCursor(s) != progressCaughtUp {
			e.beginLag(s)
		}
	case lag.fetch != nil && t.isOpen && !s.cursor.Before(t.head) && s.isConfirmed:
		// The feed has made its fetch unnecessary.
		e.leaveFetch(lag)
	}
}

// runSweepStep visits one subscription. Hot topics take turns.
func (e *Egress) runSweepStep() (hasMoreWork bool) {
	current := e.bulk.sweeps.Pop()
	t := current.topic
	t.sweepCount = min(t.sweepCount, t.subscriptionCount)
	if t.sweepCount > 0 {
		t.sweepCount--
		e.prefetchSweep(t)
		e.visitSubscription(e.getTopicSubscription(t, t.sweepCount))
	}
	if t.sweepCount > 0 {
		e.bulk.sweeps.Push(current)
		return true
	}
	e.statistics.FanOutDuration.Observe(e.clock.Now - current.startedAt)
	t.isSweeping = false
	if t.needsAnotherSweep {
		t.needsAnotherSweep = false
		e.scheduleSweep(t)
	}
	e.topics.releaseReference(t)
	return e.bulk.sweeps.Len() > 0
}

// runCatchUpStep wakes one waiter of a finished fetch, and gives one Subscriber its turn.
func (e *Egress) runCatchUpStep() (hasMoreWork bool) {
	b := &e.bulk
	if b.finishedFetches.Len() > 0 {
		if f := b.finishedFetches.Get(0); f.waiters.first != nil {
			e.finishWaiter(f)
		} else {
			b.finishedFetches.Pop()
		}
	}
	if b.subscribers.countElements() > 0 {
		subscriber, p := b.subscribers.popElement()
		subscriber.scheduledMask &^= 1 << p
		e.runSubscriber(subscriber)
	}
	return b.subscribers.countElements()+b.finishedFetches.Len() > 0
}
