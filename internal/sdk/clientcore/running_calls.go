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
	// maxReportWait limits how long the shards of a successful call wait for the other calls, after which it is reported.
	// It is then repeated, since their later messages could otherwise expire.
	maxReportWait = 3 * time.Second
)

// runningCalls are those that were running when a member's join ended, if it waits for them. The client announces
// them, so that other members do not get their messages meanwhile.
type runningCalls struct {
	member *Subscription
	// endTimes has the time until which each shard is announced.
	endTimes map[wire.ShardID]time.Duration
	// callCounts counts the elements of listShards over the running batches.
	callCounts           map[wire.ShardID]int
	joinEndedAt, renewAt time.Duration
}

func (c *Core) findRunningCalls(s *Subscription) (index int) {
	return slices.IndexFunc(c.runningCalls, func(calls runningCalls) bool { return calls.member == s })
}

// addRunningCalls follows the pause of a member.
func (c *Core) addRunningCalls(s *Subscription) {
	if c.findRunningCalls(s) >= 0 {
		return
	}
	calls := runningCalls{member: s, joinEndedAt: c.now, endTimes: make(map[wire.ShardID]time.Duration)}
	calls.callCounts = make(map[wire.ShardID]int)
	for _, batch := range s.group.running {
		// An announcement would keep the shards for another second.
		if s.group.hasTimedOut(c.now, batch.startedAt) {
			continue
		}
		for _, shard := range batch.listShards() {
			calls.endTimes[shard] = max(calls.endTimes[shard], batch.startedAt+s.group.getTimeout())
			calls.callCounts[shard]++
		}
	}
	c.runningCalls = append(c.runningCalls, calls)
}

// finishRunningCall takes a batch of a join that has ended.
func (c *Core) finishRunningCall(now time.Duration, s *Subscription, batch *GroupBatch, outcome wire.GroupOutcome) {
	index := c.findRunningCalls(s)
	if index < 0 {
		return
	}
	calls, endTime := &c.runningCalls[index], now
	if outcome == wire.GroupAcknowledged {
		endTime += maxReportWait
	}
	for _, shard := range batch.listShards() {
		if calls.callCounts[shard]--; calls.callCounts[shard] == 0 && calls.endTimes[shard] > endTime {
			calls.endTimes[shard] = endTime
		}
	}
}

// listShards returns those of the batch's calls, with repetitions.
func (b *GroupBatch) listShards() (shards []wire.ShardID) {
	for _, call := range b.appendCalls(nil) {
		shards = append(shards, call.Shard)
	}
	return shards
}

// announceRunningCalls returns the next deadline.
func (c *Core) announceRunningCalls(now time.Duration) (deadline time.Duration) {
	deadline = stream.Never
	c.runningCalls = slices.DeleteFunc(c.runningCalls, func(calls runningCalls) bool {
		if hasEnded := calls.member.id == 0 || !calls.member.isPaused; hasEnded || now < calls.renewAt {
			return hasEnded
		}
		maps.DeleteFunc(calls.endTimes, func(_ wire.ShardID, endTime time.Duration) bool { return now >= endTime })
		return len(calls.endTimes) == 0
	})
	for index := 0; index < len(c.runningCalls) && c.egress != nil && c.egress.acceptsRunningCalls; index++ {
		calls := &c.runningCalls[index]
		if now >= calls.renewAt {
			c.egress.control = calls.appendAnnouncements(now, c.egress.control)
		}
		deadline = min(deadline, calls.renewAt)
	}
	return deadline
}

// appendAnnouncements sets renewAt. The shards that end soon have a shorter announcement of their own, since that of the
// others must outlast a failover.
func (calls *runningCalls) appendAnnouncements(now time.Duration, buffer []byte) []byte {
	fullDuration := min(max(now-calls.joinEndedAt, minAnnouncementDuration), wire.MaxRunningCallsDuration)
	var continuing, ending wire.ShardList
	for _, key := range slices.Sorted(maps.Keys(calls.endTimes)) {
		if calls.endTimes[key] < now+fullDuration {
			ending = ending.Add(key)
		} else {
			continuing = continuing.Add(key)
		}
	}
	appendFrame := func(duration time.Duration, shards wire.ShardList) {
		if request := &calls.member.group.request; len(shards) > 0 {
			frame := wire.GroupRunningCalls{
				DurationMillis: uint32(duration.Milliseconds()), Slot: request.Slot, Filter: request.Filter, Name: request.Name, Shards: shards,
			}
			buffer, calls.renewAt = frame.Append(buffer), now+duration/renewalsPerAnnouncement
		}
	}
	appendFrame(fullDuration, continuing)
	appendFrame(minAnnouncementDuration, ending)
	return buffer
}
