package mqttmodel

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// stepTimeout is the time in which a cluster without faults completes a few writes, such as a session's save.
	stepTimeout = 200 * time.Millisecond
	// timerTimeout is how late such a cluster may act on a timer, such as a keepalive, an expiry or a will's delay.
	timerTimeout = 2 * time.Second
	// clockTolerance covers the network delay by which two nodes' readings of the cluster's clock differ.
	clockTolerance = 10 * time.Millisecond
)

// Rule names a promise.
type Rule string

// Violation is a broken promise.
type Violation struct {
	Rule   Rule
	Time   time.Duration
	Detail string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s (at %s)", v.Rule, v.Detail, v.Time) }

// checker is the state of one call of Check.
type checker struct {
	*History
	now        time.Duration
	topics     []*topic
	violations []Violation
}

// Check returns the violations in order of time. It takes now for the end of the run, and so reports whatever is still
// outstanding then: the caller ends the faults, and calls it again until it returns nothing or a timeout has passed.
func Check(history *History, now time.Duration) []Violation {
	k := &checker{History: history, now: now}
	clients := make([][]*connection, len(history.Clients))
	for index, client := range history.Clients {
		clients[index] = k.describeConnections(client)
	}
	k.indexTopics(slices.Concat(clients...))
	for _, connections := range clients {
		k.checkPublishes(connections)
	}
	for _, connections := range clients {
		for _, c := range connections {
			k.checkProtocol(c)
			k.checkWill(c)
		}
		k.checkSession(connections)
	}
	slices.SortStableFunc(k.violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	return k.violations
}

func (k *checker) report(rule Rule, c *connection, at time.Duration, format string, arguments ...any) {
	detail := fmt.Sprintf(format, arguments...)
	if c != nil {
		detail = c.name + ": " + detail
	}
	k.violations = append(k.violations, Violation{Rule: rule, Time: at, Detail: detail})
}

// getStepTimeout is stepTimeout plus the network's part.
func (k *checker) getStepTimeout() time.Duration { return stepTimeout + 20*k.MaxDelay }
