package egress

import "github.com/hivelane/hivelane/internal/wire"

// maxSubscriberFetchBytes bounds the estimate of what is fetched ahead of a sink that may then be full. On overflow,
// the Subscriber's other lagging subscriptions wait.
const maxSubscriberFetchBytes = 4 << 20

// A Subscriber's lagging subscriptions take turns in two queues. A turn can last for a page, so a quiet topic would
// wait for many of those in a single queue. The queues alternate, so that neither starves the other.
type lagQueue uint8

const (
	// queueNearHead has the subscriptions that lack at most maxNearHeadCount messages.
	queueNearHead lagQueue = iota
	queueBacklog
	queueCount

	maxNearHeadCount = 4
)

// lagState is the state of a subscription that has left the feed. It is in the waiters of its fetch
// if it has one, and otherwise in its Subscriber's runnable list of its queue.
type lagState struct {
	subscription   *Subscription
	subscriber     *Subscriber
	previous, next *lagState
	fetch          *fetch
	page           *page
	// oldestUnixMicro is the timestamp of the last message that the sink refused, or else the start of the lag.
	oldestUnixMicro int64
	// failureCount is the number of consecutive fetches that no replica could answer.
	failureCount int
	// costBytes is the fetch's share of maxSubscriberFetchBytes. A retry has none, so that an
	// unavailable shard delays only its own topics.
	costBytes int32
	queue     lagQueue
	// isOvertaken is set in queueBacklog from the progress of a subscription in queueNearHead until its own.
	isOvertaken bool
	// isUrgent follows from the progress of the cursor and of the topic's head since their initial values (priority.go).
	isUrgent                   bool
	initialCursor, initialHead wire.Position
	plan                       pagePlan
	// turn orders the runnable list, and lasts through a fetch. cursorAtTurn is the cursor when it was drawn.
	turn         uint64
	cursorAtTurn wire.Position
}

func (l *lagState) getRunnableList() *lagList { return &l.subscriber.runnable[l.queue] }

// findNextRunnable returns nil if no subscription is runnable.
func (s *Subscriber) findNextRunnable() *lagState {
	nearHead, backlog := s.runnable[queueNearHead].first, s.runnable[queueBacklog].first
	if nearHead == nil || (backlog != nil && backlog.isOvertaken) {
		return backlog
	}
	return nearHead
}

// recordProgress lets the other queue go next.
func (l *lagState) recordProgress() {
	l.isOvertaken = false
	if backlog := l.subscriber.runnable[queueBacklog].first; backlog != nil && l.queue == queueNearHead {
		backlog.isOvertaken = true
	}
}

type lagList struct{ first, last *lagState }

func (l *lagList) pushBack(lag *lagState) { l.insert(lag, l.last, nil) }

// insertByTurn passes only subscriptions that have fetched too, whose number maxSubscriberFetchBytes limits.
func (l *lagList) insertByTurn(lag *lagState) {
	var previous *lagState
	next := l.first
	for next != nil && next.turn < lag.turn {
		previous, next = next, next.next
	}
	l.insert(lag, previous, next)
}

func (l *lagList) insert(lag, previous, next *lagState) {
	lag.previous, lag.next = previous, next
	l.link(previous, lag)
	l.link(lag, next)
}

func (l *lagList) remove(lag *lagState) {
	l.link(lag.previous, lag.next)
	lag.previous, lag.next = nil, nil
}

func (l *lagList) link(previous, next *lagState) {
	if previous == nil {
		l.first = next
	} else {
		previous.next = next
	}
	if next == nil {
		l.last = previous
	} else {
		next.previous = previous
	}
}

func (e *Egress) beginLag(s *Subscription) {
	lag := &lagState{
		subscription: s, subscriber: e.getSubscriber(s), oldestUnixMicro: e.clock.UnixMicro, plan: firstPagePlan,
	}
	s.lag = e.lags.allocate(lag)
	e.getTopic(s).laggingCount++
	e.queueTurn(lag)
	e.scheduleSubscriber(lag.subscriber)
}

func (e *Egress) selectQueue(s *Subscription) lagQueue {
	if count, _ := e.MeasureLag(s); count <= maxNearHeadCount && s.isConfirmed && e.getTopic(s).isOpen {
		return queueNearHead
	}
	return queueBacklog
}

// passTurn takes a runnable subscription.
func (e *Egress) passTurn(lag *lagState) {
	lag.getRunnableList().remove(lag)
	e.queueTurn(lag)
}

// queueTurn puts a subscription behind all others of its Subscriber in the queue for its lag.
func (e *Egress) queueTurn(lag *lagState) {
	e.lastTurn++
	lag.turn, lag.cursorAtTurn, lag.queue = e.lastTurn, lag.subscription.cursor, e.selectQueue(lag.subscription)
	e.updatePriority(lag)
	lag.getRunnableList().pushBack(lag)
}

func (e *Egress) endLag(s *Subscription) {
	lag := e.lags.load(s.lag)
	if lag.fetch != nil {
		e.leaveFetch(lag)
	}
	lag.getRunnableList().remove(lag)
	lag.setUrgent(false)
	e.lags.release(&s.lag)
	t := e.getTopic(s)
	t.laggingCount--
	if t.laggingCount == 0 && !t.isHot() && !t.isSweeping {
		e.topics.histories.release(&t.history)
	}
}

// leaveFetch makes a waiter runnable. It keeps its turn, so that its page is read before it is evicted.
func (e *Egress) leaveFetch(lag *lagState) {
	subscriber := lag.subscriber
	subscriber.fetchingBytes -= lag.costBytes
	lag.fetch.waiters.remove(lag)
	lag.fetch, lag.costBytes = nil, 0
	lag.getRunnableList().insertByTurn(lag)
	e.updatePriority(lag)
	e.scheduleSubscriber(subscriber)
}

// runSubscriber gives one turn to a Subscriber's next runnable subscription.
func (e *Egress) runSubscriber(subscriber *Subscriber) {
	lag := subscriber.findNextRunnable()
	if lag == nil || subscriber.isBlocked {
		return
	}
	if lag.queue == queueNearHead && e.selectQueue(lag.subscription) == queueBacklog {
		// Its topic has advanced while it waited.
		e.passTurn(lag)
		e.scheduleSubscriber(subscriber)
		return
	}
	previousCursor := lag.subscription.cursor
	result := e.advanceCursor(lag.subscription)
	if lag.subscription.cursor != previousCursor {
		lag.recordProgress()
	}
	switch result {
	case progressCaughtUp:
		e.endLag(lag.subscription)
	case progressInterrupted:
		if lag.page == nil {
			e.passTurn(lag)
		}
	case progressNeedsFetch:
		if lag.subscription.cursor != lag.cursorAtTurn {
			// A turn has one page at most, or topics that never catch up would starve the others.
			e.passTurn(lag)
			break
		}
		if lag.failureCount == 0 && subscriber.fetchingBytes >= maxSubscriberFetchBytes {
			return
		}
		lag.getRunnableList().remove(lag)
		e.joinFetch(lag)
	}
	e.scheduleSubscriber(subscriber)
}

// finishWaiter hands the outcome of a finished fetch to its first waiter.
func (e *Egress) finishWaiter(f *fetch) {
	lag := f.waiters.first
	e.leaveFetch(lag)
	if f.page == nil {
		lag.failureCount++
		return
	}
	lag.failureCount = 0
	if f.plan.floorBytes >= lag.plan.floorBytes {
		lag.plan = f.plan
	}
	if !lag.subscriber.isRemoved && e.applyPage(lag.subscription, f.page) {
		lag.page = f.page
	}
}
