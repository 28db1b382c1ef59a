package client

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// A slow application's messages wait in this process, where the gateway cannot see them. So pings report them.

const (
	// minWatchedItemCount is the length from which pings examine a receiveQueue. A ping therefore costs nothing
	// per idle subscription.
	minWatchedItemCount = 8
	// minReportedAge keeps the pings of an application that keeps up empty.
	minReportedAge = time.Second
)

// backlogTracker finds the subscriptions that are behind. Conn.mutex guards it, except for isDispatching.
type backlogTracker struct {
	watched map[*Subscription]struct{}
	// dispatched describes the events whose handlers run while isDispatching is set.
	dispatched    wire.Backlog
	isDispatching atomic.Bool
}

func (t *backlogTracker) watchSubscription(s *Subscription) {
	if t.watched == nil {
		t.watched = make(map[*Subscription]struct{})
	}
	t.watched[s] = struct{}{}
}

// startDispatch reports whether events has a message. The caller must then clear isDispatching after them.
func (t *backlogTracker) startDispatch(events []clientcore.Event) bool {
	for index := range events {
		event := &events[index]
		if s, isSubscription := event.Context.(*Subscription); isSubscription && event.Kind == clientcore.EventMessage {
			t.dispatched = wire.Backlog{Filter: s.topic, MessageCount: 1, OldestUnixMicro: wire.ReadTimestamp(event.Content)}
			t.isDispatching.Store(true)
			return true
		}
	}
	return false
}

// listBacklogs implements clientcore.Config.ListBacklogs.
func (t *backlogTracker) listBacklogs() (backlogs []wire.Backlog, needsAnotherReport bool) {
	maxUnixMicro := time.Now().Add(-minReportedAge).UnixMicro()
	if t.isDispatching.Load() && t.dispatched.OldestUnixMicro <= maxUnixMicro {
		backlogs = append(backlogs, t.dispatched)
	}
	for s := range t.watched {
		backlog, isWatched := s.queue.measureBacklog(maxUnixMicro)
		if !isWatched || s.isClosed.Load() {
			delete(t.watched, s)
		} else if backlog.MessageCount > 0 {
			backlog.Filter = s.topic
			backlogs = append(backlogs, backlog)
		}
	}
	slices.SortFunc(backlogs, func(a, b wire.Backlog) int { return cmp.Compare(a.OldestUnixMicro, b.OldestUnixMicro) })
	return backlogs[:min(len(backlogs), wire.MaxPingBacklogCount)], len(backlogs)+len(t.watched) > 0
}

// measureBacklog counts the messages, unless the first is later than maxUnixMicro. It clears isWatched in a short queue.
func (q *receiveQueue) measureBacklog(maxUnixMicro int64) (backlog wire.Backlog, isWatched bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isWatched = (q.items.Len() >= minWatchedItemCount || q.isFull.Load()) && !q.hasEnded
	for index := range q.items.Len() {
		item := q.items.GetPointer(index)
		if item.isSilent || item.err != nil {
			continue
		}
		if backlog.MessageCount == 0 {
			backlog.OldestUnixMicro = item.message.Timestamp.UnixMicro()
		}
		if backlog.OldestUnixMicro > maxUnixMicro {
			break
		}
		backlog.MessageCount++
	}
	return backlog, q.isWatched
}
