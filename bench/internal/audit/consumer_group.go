package audit

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// memberCursor is the next delivery in the log of one member of a consumer group.
type memberCursor struct {
	reader             logReader
	time               time.Duration
	position           target.Position
	publisher, counter uint32
}

// advance returns false at the end of the log. A member's log has only deliveries.
func (c *memberCursor) advance() bool {
	if len(c.reader.records) == 0 {
		return false
	}
	c.reader.readKind()
	c.time, c.position = time.Duration(c.reader.key)*timeUnit, c.reader.readPosition()
	c.publisher, c.counter = uint32(c.reader.readUnsigned()), uint32(c.reader.readUnsigned())
	return true
}

// mergeMemberLogs returns what a consumer group as a whole has received of a topic, as one subscription that expects
// every message. The deliveries are in the order of their times. Where those of different members are within
// clockError of each other, the lowest position is first.
func mergeMemberLogs(
	plan *workload.Plan, group int, logs []*SubscriptionLog, clockError time.Duration,
) *SubscriptionLog {
	merged := &SubscriptionLog{Group: group, ConfirmTime: plan.Begin - 1, EndTime: plan.End}
	var cursors []*memberCursor
	for _, log := range logs {
		if cursor := (&memberCursor{reader: logReader{records: log.Records}}); log.Group == group && cursor.advance() {
			cursors, merged.EndTime = append(cursors, cursor), max(merged.EndTime, log.EndTime)
		}
	}
	for len(cursors) > 0 {
		next := slices.MinFunc(cursors, func(first, second *memberCursor) int { return int(first.time - second.time) })
		earliestTime := next.time
		for _, cursor := range cursors {
			if cursor.time <= earliestTime+clockError+timeUnit && cursor.position.Compare(next.position) < 0 {
				next = cursor
			}
		}
		merged.AppendMessage(next.time, next.position, next.publisher, next.counter)
		if !next.advance() {
			cursors = slices.DeleteFunc(cursors, func(cursor *memberCursor) bool { return cursor == next })
		}
	}
	return merged
}
