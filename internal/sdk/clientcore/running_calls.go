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

// runningCalls are those that were running when a member's join ended. The client announces them, so that other members
// do not get their messages meanwhile.
type runningCalls struct {
	member *Subscription
	join   *groupJoin
	// endTimes has the time until which each shard is announced.
	endTimes             map[int32]time.Duration
	joinEndedAt, renewAt time.Duration
}

// addRunningCalls precedes the replacement of the member's join.
func (c *Core) addRunningCalls(s *Subscription) {
	g, ended := s.group, s.group.join
	if g.runningCount == 0 || ended.lastBatch == nil {
		return
	}
	batches := map[*GroupBatch]bool{ended.lastBatch: g.credit.Concurrency <= 1}
	for _, batch := range ended.runningKeys {
		batches[batch] = true
	}
	timeout := time.Duration(g.request.TimeoutMillis) * time.Millisecond
	calls := runningCalls{member: s, join: ended, joinEndedAt: c.now, endTimes: make(map[int32]time.Duration)}
	for batch, isRunning := range batches {
		if !isRunning {
			continue
		}
		for _, key := range batch.listShards() {
			calls.endTimes[key] = batch.startedAt + timeout
		}
	}
	c.runningCalls = append(c.runningCalls, calls)
}

// listShards returns those of the batch's messages or gap notice, with repetitions.
func (b *GroupBatch) listShards() (shards []int32) {
	for _, message := range b.Messages {
		if message.Gap == wire.GapNone {
			shards = append(shards, int32(message.Shard))
			continue
		}
		for shard := range message.GetGapShards().All {
			shards = append(shards, int32(shard))
		}
	}
	return shards
}

// finishRunningCall takes a batch of a join that has ended.
func (c *Core) finishRunningCall(now time.Duration, batch *GroupBatch, outcome wire.GroupOutcome) {
	index := slices.IndexFunc(c.runningCalls, func(calls runningCalls) bool { return calls.join == batch.join })
	if index < 0 {
		return
	}
	endTimes, endTime := c.runningCalls[index].endTimes, now
	if outcome == wire.GroupAcknowledged {
		endTime += maxReportWait
	}
	for _, key := range batch.listShards() {
		if endTimes[key] > endTime {
			endTimes[key] = endTime
		}
	}
}

// announceRunningCalls returns the next deadline.
func (c *Core) announceRunningCalls(now time.Duration) (deadline time.Duration) {
	deadline = stream.Never
	c.runningCalls = slices.DeleteFunc(c.runningCalls, func(calls runningCalls) bool {
		if hasEnded := calls.member.id == 0 || !calls.member.isPaused; hasEnded || now < calls.renewAt {
			return hasEnded
		}
		maps.DeleteFunc(calls.endTimes, func(_ int32, endTime time.Duration) bool { return now >= endTime })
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
			ending = ending.Add(wire.ShardID(key))
		} else {
			continuing = continuing.Add(wire.ShardID(key))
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
