package clientcore

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// An announcement lasts as long as the calls have outlasted their join, from minAnnouncementDuration to
	// wire.MaxRunningCallsDuration, since the shard of a call that fails waits for its expiry.
	minAnnouncementDuration = time.Second
	renewalsPerAnnouncement = 3
)

// runningCalls are those that were running when a member's join ended. The client announces them, so that other members
// do not get their messages meanwhile.
type runningCalls struct {
	member *Subscription
	shards wire.ShardList
	// The last of the calls exceeds the member's timeout at deadline.
	joinEndedAt, renewAt, deadline time.Duration
}

// addRunningCalls precedes the replacement of the member's join.
func (c *Core) addRunningCalls(s *Subscription) {
	g, ended := s.group, s.group.join
	if g.runningCount == 0 || ended.lastBatch == nil {
		return
	}
	keys := maps.Clone(ended.runningKeys)
	for index := 0; g.credit.Concurrency <= 1 && index < len(ended.lastBatch.Messages); index++ {
		keys[getOrderKey(&ended.lastBatch.Messages[index])] = true
	}
	delete(keys, noticeKey)
	timeout := time.Duration(g.request.TimeoutMillis) * time.Millisecond
	calls := runningCalls{member: s, joinEndedAt: c.now, deadline: ended.lastStartedAt + timeout}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		calls.shards = calls.shards.Add(wire.ShardID(key))
	}
	c.runningCalls = append(c.runningCalls, calls)
}

// announceRunningCalls returns the next deadline.
func (c *Core) announceRunningCalls(now time.Duration) (deadline time.Duration) {
	deadline = stream.Never
	c.runningCalls = slices.DeleteFunc(c.runningCalls, func(calls runningCalls) bool {
		return calls.member.id == 0 || !calls.member.isPaused || now >= calls.deadline
	})
	for index := 0; index < len(c.runningCalls) && c.egress != nil && c.egress.acceptsRunningCalls; index++ {
		calls := &c.runningCalls[index]
		if request := &calls.member.group.request; now >= calls.renewAt {
			duration := min(max(now-calls.joinEndedAt, minAnnouncementDuration), wire.MaxRunningCallsDuration)
			frame := wire.GroupRunningCalls{
				DurationMillis: uint32(duration.Milliseconds()), Slot: request.Slot, Filter: request.Filter, Name: request.Name, Shards: calls.shards,
			}
			c.egress.control, calls.renewAt = frame.Append(c.egress.control), now+duration/renewalsPerAnnouncement
		}
		deadline = min(deadline, calls.renewAt)
	}
	return deadline
}
