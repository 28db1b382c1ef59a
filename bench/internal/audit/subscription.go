package audit

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

var lastPosition = target.Position{Epoch: math.MaxUint64, Sequence: math.MaxUint64}

// publisherProgress is the latest publish of one publisher that a subscription has received.
type publisherProgress struct {
	subscriptionID int // the entry is unset for any other subscription
	index          int // in auditor.publishes
}

// pauseEvent ends an interval in which a subscription received nothing.
type pauseEvent struct {
	time time.Duration
	// dueTime is the scheduled time of the delivered message if it counts toward the pause, or else Never.
	dueTime time.Duration
	// endsOffline is true if the workload kept the subscriber offline during the interval.
	endsOffline bool
}

// subscriptionCheck is the state of the audit of one subscription.
type subscriptionCheck struct {
	*auditor
	log    *SubscriptionLog
	counts *GroupResult
	// Messages that are scheduled after this time are expected whatever their position.
	expectedAfter time.Duration
	highest       target.Position // of the start, the deliveries and the notices
}

func (a *auditor) checkSubscription(log *SubscriptionLog) {
	a.subscriptionID++
	a.events = a.events[:0]
	c := subscriptionCheck{
		auditor: a, log: log, counts: &a.result.Groups[log.Group],
		expectedAfter: log.ConfirmTime + a.guarantees.ConfirmationDelay, highest: log.Start,
	}
	isOffline := false
	for reader := (logReader{records: log.Records}); len(reader.records) > 0; {
		kind := reader.readKind()
		event := pauseEvent{time: time.Duration(reader.key) * timeUnit, dueTime: workload.Never, endsOffline: isOffline}
		switch kind {
		case kindMessage:
			event.dueTime = c.checkMessage(event.time, reader.readPosition(), reader.readUnsigned(), reader.readUnsigned())
		case kindNotice:
			next := reader.readPosition()
			c.checkNotice(event.time, target.Position{Epoch: reader.readUnsigned(), Sequence: reader.readUnsigned()}, next)
		case kindOffline, kindOnline:
			isOffline = kind == kindOffline
		}
		a.events = append(a.events, event)
	}
	a.events = append(a.events, pauseEvent{time: log.EndTime, dueTime: c.countLost(), endsOffline: isOffline})
	c.measurePause()
}

// checkMessage returns the dueTime of the delivery.
func (c *subscriptionCheck) checkMessage(now time.Duration, position target.Position, publisher, counter uint64) time.Duration {
	if publisher >= uint64(len(c.progress)) || counter >= uint64(c.firstIndexes[publisher+1]-c.firstIndexes[publisher]) {
		c.counts.MismatchCount++
		return workload.Never
	}
	index := c.firstIndexes[publisher] + int(counter)
	p := &c.publishes[index]
	isConsistent := p.kind != kindRefused && p.generation == c.log.Generation && c.checkNumber(p, position)
	if !isConsistent {
		c.counts.MismatchCount++
	}
	if p.receiver == c.subscriptionID {
		if isConsistent {
			c.counts.DuplicateCount++
		}
		return workload.Never
	}
	p.receiver = c.subscriptionID
	c.counts.DeliveredCount++
	if now > c.plan.End+c.plan.Drain {
		c.counts.LateCount++
	}
	c.checkOrder(index, position)
	if !p.isAcknowledged() || p.scheduled <= c.expectedAfter {
		return workload.Never
	}
	return p.scheduled
}

// checkNumber reports whether p has no other position and position has no other publish.
func (c *subscriptionCheck) checkNumber(p *publish, position target.Position) bool {
	if c.guarantees.Numbering == target.Unnumbered {
		return true
	}
	if p.position != (target.Position{}) {
		return p.position == position
	}
	key := numberKey{p.generation, position}
	if _, isTaken := slices.BinarySearchFunc(c.acknowledged, key, compareNumber); isTaken || c.unacknowledgedNumbers[key] {
		return false
	}
	p.position, c.unacknowledgedNumbers[key] = position, true
	return true
}

func (c *subscriptionCheck) checkOrder(index int, position target.Position) {
	progress := &c.progress[c.publishes[index].publisher]
	hasProgress := progress.subscriptionID == c.subscriptionID
	if hasProgress && index < progress.index || c.guarantees.Numbering != target.Unnumbered && position.Compare(c.highest) <= 0 {
		c.counts.ReorderedCount++
	}
	var isGap bool
	switch c.guarantees.Numbering {
	case target.Consecutive:
		isGap = c.highest != target.Position{} && position.Compare(target.Position{Epoch: c.highest.Epoch, Sequence: c.highest.Sequence + 1}) > 0
	case target.Increasing, target.Unnumbered:
		// A jump in the numbers means nothing here, so a gap is a skipped publish of the same publisher.
		if hasProgress && index > progress.index {
			isGap = slices.ContainsFunc(c.publishes[progress.index+1:index], func(p publish) bool {
				return p.receiver != c.subscriptionID && c.isExpected(&p)
			})
		}
	}
	if isGap {
		c.counts.GapCount++
	}
	if !hasProgress || index > progress.index {
		*progress = publisherProgress{c.subscriptionID, index}
	}
	c.advanceHighest(position)
}

func (c *subscriptionCheck) advanceHighest(position target.Position) {
	if position.Compare(c.highest) > 0 {
		c.highest = position
	}
}

func (c *subscriptionCheck) checkNotice(now time.Duration, after, next target.Position) {
	c.counts.ExpiredCount++
	isEarly := false
	for _, p := range c.acknowledged[c.findAfter(c.log.Generation, after):] {
		if compareNumber(p, numberKey{c.log.Generation, next}) >= 0 {
			break
		}
		isEarly = isEarly || p.receiver != c.subscriptionID && now-p.scheduled < c.plan.Retention
		p.receiver = c.subscriptionID
	}
	if isEarly {
		c.counts.EarlyExpiredCount++
	}
	if c.guarantees.Numbering == target.Consecutive && c.highest != (target.Position{}) && after.Compare(c.highest) > 0 {
		c.counts.GapCount++
	}
	c.advanceHighest(target.Position{Epoch: next.Epoch, Sequence: max(next.Sequence, 1) - 1})
}

func (c *subscriptionCheck) isExpected(p *publish) bool {
	return p.isAcknowledged() && (p.scheduled > c.expectedAfter || c.log.Start != target.Position{} && p.position.Compare(c.log.Start) > 0)
}

// countLost returns the earliest scheduled time after the confirmation of a message that never arrived, or Never.
func (c *subscriptionCheck) countLost() time.Duration {
	generation := c.log.Generation
	first, end := c.findAfter(generation-1, lastPosition), c.findAfter(generation, lastPosition)
	offset, _ := slices.BinarySearch(c.latestScheduled[first:end], c.expectedAfter)
	first += offset
	if c.log.Start != (target.Position{}) {
		first = min(first, c.findAfter(generation, c.log.Start))
	}
	earliest := workload.Never
	for _, p := range c.acknowledged[first:end] {
		isOwed := !c.log.EndedEarly || c.isBelowHighest(p)
		if !isOwed && p.scheduled > c.log.EndTime {
			break
		}
		if p.receiver == c.subscriptionID || !c.isExpected(p) {
			continue
		}
		if isOwed {
			c.counts.LostCount++
		}
		if p.scheduled > c.expectedAfter {
			earliest = min(earliest, p.scheduled)
		}
	}
	return earliest
}

// isBelowHighest reports whether the subscription received a message that follows p.
func (c *subscriptionCheck) isBelowHighest(p *publish) bool {
	if c.guarantees.Numbering != target.Unnumbered {
		return p.position.Compare(c.highest) <= 0
	}
	progress := c.progress[p.publisher]
	return progress.subscriptionID == c.subscriptionID && p.scheduled < c.publishes[progress.index].scheduled
}

// measurePause walks backward, so that it knows the earliest message that was undelivered in each interval.
func (c *subscriptionCheck) measurePause() {
	earliestDue := workload.Never
	for i, event := range slices.Backward(c.events) {
		earliestDue = min(earliestDue, event.dueTime)
		start := c.log.ConfirmTime
		if i > 0 {
			start = c.events[i-1].time
		}
		start = max(start, earliestDue)
		if !event.endsOffline && event.time > start {
			c.counts.MaxPause = max(c.counts.MaxPause, event.time-start)
		}
	}
}
