package history

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// pruneInterval is the time between two passes that check and forget old messages.
	pruneInterval = 10 * time.Second
	// maxLatency is the upper bound of the latency histogram.
	maxLatency = time.Minute
)

// Checker checks events as they arrive.
type Checker struct {
	limits Limits
	now    time.Duration
	// horizon is the age beyond which no message is stored or sent again.
	horizon       time.Duration
	nextPruneTime time.Duration
	lossPermitted bool
	topicsByName  map[string]*topic
	// topics is in order of first use, so that a report does not depend on map iteration order.
	topics        []*topic
	publishers    map[uint32]*publisher
	subscriptions map[uint64]*subscription
	groupCalls    groupCalls
	registers     map[string]*register
	// dueWills has, by publisher, the WillDue events whose will no subscriber has received.
	dueWills      map[uint32]Event
	latencyMicros *hdrhistogram.Histogram
	report        Report
}

// NewChecker returns a Checker for an empty record.
func NewChecker(limits Limits) *Checker {
	return &Checker{
		limits:        limits,
		horizon:       limits.Retention + limits.Retention/10 + wire.MaxRetryAge + wire.MaxTransitAge + wire.MaxLinkAge + limits.MaxOutage,
		topicsByName:  map[string]*topic{},
		publishers:    map[uint32]*publisher{},
		subscriptions: map[uint64]*subscription{},
		groupCalls:    groupCalls{running: map[string]Event{}, overlaps: map[uint64]string{}},
		registers:     map[string]*register{},
		dueWills:      map[uint32]Event{},
		latencyMicros: hdrhistogram.New(1, maxLatency.Microseconds(), 2),
	}
}

// Add checks the next event. Times must not decrease.
func (c *Checker) Add(event *Event) {
	c.now = event.Time
	switch event.Kind {
	case Published:
		c.startPublish(event)
	case Acknowledged, Refused, Unknown:
		c.endPublish(event)
	case WillSent:
		c.startWill(event)
	case WillDue:
		c.expectWill(event)
	case Subscribed:
		c.startSubscription(event)
	case Confirmed, Delivered, Gap, Unsubscribed, Failed:
		c.updateSubscription(event)
	case CallStarted, CallEnded, WorkerLeft, DeadLetter:
		c.updateGroup(event)
	case RegisterReadStarted, RegisterRead, RegisterWriteStarted, RegisterWritten, RegisterConflict, RegisterUnknown,
		RegisterFailed:
		c.updateRegister(*event)
	case Fault:
		c.report.Faults = append(c.report.Faults, FaultReport{Time: c.now, Detail: event.Detail})
	case LossPermitted:
		if event.Topic == "" {
			c.lossPermitted = true
		} else {
			c.getTopic(event.Topic).lossPermitted = true
		}
	case MajorityLost:
		topic := c.getTopic(event.Topic)
		topic.lossPermitted, topic.lostGeneration, topic.majorityLostAt = true, event.Generation, c.now
	case Settled:
		c.visitIncomplete(c.addViolation)
	default:
		c.addViolation(CheckRecord, "event kind is %q", event.Kind)
	}
	if c.now >= c.nextPruneTime {
		c.nextPruneTime = c.now + pruneInterval
		c.prune(c.now - c.horizon)
	}
}

// IsComplete reports whether every publish has an outcome and every open subscription is up to date.
func (c *Checker) IsComplete() bool {
	isComplete := true
	c.visitIncomplete(func(Check, string, ...any) { isComplete = false })
	return isComplete
}

// GetReport returns the results so far. The order checks cover recent messages only after Finish.
func (c *Checker) GetReport() Report {
	c.report.LatencyP50 = time.Duration(c.latencyMicros.ValueAtPercentile(50)) * time.Microsecond
	c.report.LatencyP99 = time.Duration(c.latencyMicros.ValueAtPercentile(99)) * time.Microsecond
	report := c.report
	report.Faults = append([]FaultReport{}, report.Faults...)
	report.Violations = append([]Violation{}, report.Violations...)
	return report
}

// HasViolation reports whether a check has failed so far.
func (c *Checker) HasViolation() bool { return c.report.ViolationCount > 0 }

// Finish runs the remaining checks and returns the final results. No event may follow.
func (c *Checker) Finish() Report {
	c.prune(never)
	return c.GetReport()
}

// violationFunc has the signature of Checker.addViolation.
type violationFunc func(check Check, format string, arguments ...any)

func (c *Checker) addViolation(check Check, format string, arguments ...any) {
	c.report.ViolationCount++
	if len(c.report.Violations) < maxListedViolations {
		c.report.Violations = append(c.report.Violations, Violation{Time: c.now, Check: check, Detail: fmt.Sprintf(format, arguments...)})
	}
}

func (c *Checker) visitIncomplete(visit violationFunc) {
	c.visitUnresolvedPublishes(visit)
	c.visitLaggingSubscriptions(visit)
	c.visitDueWills(visit)
}

// addPause records that topic made no progress from since until now.
func (c *Checker) addPause(topic *topic, since time.Duration, cause string) {
	pause := c.now - since
	c.report.MaxPause = max(c.report.MaxPause, pause)
	if count := len(c.report.Faults); count > 0 {
		c.report.Faults[count-1].MaxPause = max(c.report.Faults[count-1].MaxPause, pause)
	}
	if c.limits.MaxPause > 0 && pause > c.limits.MaxPause && !c.isLossPermitted(topic) {
		c.addViolation(CheckPause, "topic %q: %s for %s, above the limit of %s", topic.name, cause, pause, c.limits.MaxPause)
	}
}

func (c *Checker) isLossPermitted(topic *topic) bool { return c.lossPermitted || topic.lossPermitted }

// prune checks and forgets what was first seen before the given time.
func (c *Checker) prune(before time.Duration) {
	for _, topic := range c.topics {
		c.pruneTopic(topic, before)
	}
	for _, publisher := range c.publishers {
		publisher.prune(before)
	}
	c.pruneRegisters(before)
}
