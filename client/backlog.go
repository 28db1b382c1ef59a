package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A slow application's messages wait in this process, where the gateway cannot see them. So pings report them.

const (
	// minUrgentItemCount is the length from which a receiveQueue causes a ping of its own. A client with a long
	// keepalive therefore sends none for occasional messages.
	minUrgentItemCount = 8
	// minReportedAge keeps the pings of an application that keeps up empty.
	minReportedAge = time.Second
	lagResolution  = 10 * time.Millisecond
)

// backlogTracker finds the subscriptions that are behind. It is safe for concurrent use.
type backlogTracker struct {
	// handling is the subscription whose handler is running, or nil, and handledUnixMicro its message's timestamp.
	handling         atomic.Pointer[Subscription]
	handledUnixMicro atomic.Int64

	// mutex guards the remaining fields. It is acquired after receiveQueue.mutex.
	mutex sync.Mutex
	// busyQueues has the queues with an unhandled item, so that a ping costs nothing per idle subscription.
	busyQueues map[*receiveQueue]struct{}
	// batches has the unfinished calls of Subscription.ReportBatch.
	batches []*wire.Backlog
}

// ReportBatch counts messageCount messages toward the lag that operators see, until finish is called. It is for an
// application that handles messages after its loop or handler has passed them. oldest is their earliest Timestamp.
// It does not affect delivery or cursors.
func (s *Subscription) ReportBatch(oldest time.Time, messageCount int) (finish func()) {
	t := &s.conn.backlogs
	batch := &wire.Backlog{Filter: s.topic, MessageCount: uint32(max(messageCount, 0)), OldestUnixMicro: oldest.UnixMicro()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.batches = append(t.batches, batch)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.batches = slices.DeleteFunc(t.batches, func(other *wire.Backlog) bool { return other == batch })
	}
}

// listBatches returns the batches with a message of maxUnixMicro or earlier.
func (t *backlogTracker) listBatches(maxUnixMicro int64) (backlogs []wire.Backlog) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, batch := range t.batches {
		if batch.MessageCount > 0 && batch.OldestUnixMicro <= maxUnixMicro {
			backlogs = append(backlogs, *batch)
		}
	}
	return backlogs
}

func (t *backlogTracker) addQueue(q *receiveQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.busyQueues == nil {
		t.busyQueues = make(map[*receiveQueue]struct{})
	}
	t.busyQueues[q] = struct{}{}
}

func (t *backlogTracker) removeQueue(q *receiveQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.busyQueues, q)
}

func (t *backlogTracker) listQueues() []*receiveQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.busyQueues))
}

// selectLagTimestamp returns the time since which message has waited for s. A retained message can be of any age
// without the subscriber being behind.
func (s *Subscription) selectLagTimestamp(message *Message) (unixMicro int64) {
	if message.IsRetained || s.isLatestOnly {
		return max(message.Timestamp.UnixMicro(), s.openedUnixMicro)
	}
	return message.Timestamp.UnixMicro()
}

// startHandler records the message that the handler of s gets next. A store costs more than the rest of this function,
// so it skips those that would change the reported lag by less than lagResolution.
func (t *backlogTracker) startHandler(s *Subscription, unixMicro int64) {
	if difference := time.Duration(unixMicro-t.handledUnixMicro.Load()) * time.Microsecond; difference.Abs() >= lagResolution {
		t.handledUnixMicro.Store(unixMicro)
	}
	if t.handling.Load() != s {
		t.handling.Store(s)
	}
}

// listBacklogs implements clientcore.Config.ListBacklogs, and so runs under mutex.
func (c *Conn) listBacklogs() (backlogs []wire.Backlog, needsAnotherReport bool) {
	t := &c.backlogs
	maxUnixMicro := time.Now().Add(-minReportedAge).UnixMicro()
	backlogs = append(t.listBatches(maxUnixMicro), c.calls.listBacklogs(maxUnixMicro)...)
	if s, unixMicro := t.handling.Load(), t.handledUnixMicro.Load(); s != nil && unixMicro <= maxUnixMicro {
		backlogs = append(backlogs, wire.Backlog{Filter: s.topic, MessageCount: 1, OldestUnixMicro: unixMicro})
	}
	queues := t.listQueues()
	for _, q := range queues {
		if backlog := q.measureBacklog(maxUnixMicro); backlog.MessageCount > 0 {
			backlogs = append(backlogs, backlog)
		}
	}
	slices.SortFunc(backlogs, func(a, b wire.Backlog) int { return cmp.Compare(a.OldestUnixMicro, b.OldestUnixMicro) })
	return backlogs[:min(len(backlogs), wire.MaxPingBacklogCount)], len(backlogs)+len(queues) > 0
}

// backlogState says how a receiveQueue is reported.
type backlogState uint8

const (
	// backlogIdle: the queue is not in backlogTracker.busyQueues. In the other states it is.
	backlogIdle backlogState = iota
	backlogBusy
	// backlogUrgent: the queue has had minUrgentItemCount items since it was last idle.
	backlogUrgent
)

// markBusy follows a push, and reports whether the queue has become urgent. It runs under q.mutex.
func (q *receiveQueue) markBusy() bool {
	switch {
	case q.backlogState == backlogIdle && !q.hasEnded:
		q.backlogState = backlogBusy
		q.backlogs.addQueue(q)
	case q.backlogState == backlogBusy && q.items.Len() >= minUrgentItemCount:
		q.backlogState = backlogUrgent
		return true
	}
	return false
}

// markIdle runs under q.mutex, once the application has handled every item or the queue has ended.
func (q *receiveQueue) markIdle() {
	q.takenUnixMicro = 0
	if q.backlogState != backlogIdle {
		q.backlogState = backlogIdle
		q.backlogs.removeQueue(q)
	}
}

// finishTaken records that the loop has ended, so that nothing handles the item that it took last.
func (q *receiveQueue) finishTaken() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenUnixMicro = 0
	if q.items.Len() == 0 {
		q.markIdle()
	}
}

// measureBacklog counts the unhandled messages, unless the first is later than maxUnixMicro.
func (q *receiveQueue) measureBacklog(maxUnixMicro int64) wire.Backlog {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := wire.Backlog{Filter: q.topic}
	addMessage := func(unixMicro int64) {
		backlog.OldestUnixMicro = cmp.Or(backlog.OldestUnixMicro, unixMicro)
		if unixMicro != 0 && backlog.OldestUnixMicro <= maxUnixMicro {
			// A filter's shards catch up in turns, so the first message need not be the oldest.
			backlog.OldestUnixMicro = min(backlog.OldestUnixMicro, unixMicro)
			backlog.MessageCount++
		}
	}
	addMessage(q.takenUnixMicro)
	for index := 0; index < q.items.Len() && backlog.OldestUnixMicro <= maxUnixMicro; index++ {
		addMessage(q.items.GetPointer(index).unixMicro)
	}
	return backlog
}
