// Package health derives a node's one health state from its links and routes. Accepting, readiness and the moves of
// clients all follow that state, and none of them measures anything itself.
//
// Every condition compares this node with the other machines, so a delay or a shortage that affects the whole cluster
// leaves all nodes healthy. The package is sans-I/O and runs on the driver's goroutine.
package health

import (
	"context"
	"log/slog"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
)

// State says how well a node can serve clients. A higher one takes precedence.
type State uint8

const (
	// Healthy is the state in which nothing reacts.
	Healthy State = iota
	// Degraded means that other machines would serve the clients far better. The node stays ready.
	Degraded
	// Isolated means that the node cannot reach leaders that other machines may reach.
	Isolated
	// Draining means that the node shuts down. It is final.
	Draining
	// StateCount is the number of states.
	StateCount
)

// String returns the state's name in logs, metrics and the status.
func (s State) String() string {
	return [StateCount]string{"healthy", "degraded", "isolated", "draining"}[s]
}

// Reason is the condition that causes a state.
type Reason uint8

// The reasons. Their String method describes them.
const (
	ReasonNone Reason = iota
	ReasonPreempted
	ReasonOutlier
	ReasonStarved
	ReasonMissingLeaders
	ReasonCutOff
	ReasonShutdown
	reasonCount
)

// String returns a clause in which "it" is the node.
func (r Reason) String() string {
	return [reasonCount]string{
		ReasonPreempted:      "it often loses its CPU for milliseconds, and other machines do not",
		ReasonOutlier:        "most other machines find it far slower than the rest",
		ReasonStarved:        "it had no CPU for most of the last second",
		ReasonMissingLeaders: "it cannot reach leaders that other machines can",
		ReasonCutOff:         "it cannot reach most brokers",
		ReasonShutdown:       "it is shutting down",
	}[r]
}

// Status is a state with its reason.
type Status struct {
	State  State
	Reason Reason
}

// String returns the state, followed by the reason if there is one.
func (s Status) String() string {
	if s.Reason == ReasonNone {
		return s.State.String()
	}
	return s.State.String() + ": " + s.Reason.String()
}

// Config holds a Monitor's dependencies.
type Config struct {
	Clock *stream.Clock
	Links *link.Manager
	// Routes is nil on a node that serves no clients.
	Routes *route.Table
	Logger *slog.Logger
}

// Monitor owns a node's Status.
type Monitor struct {
	config    Config
	status    Status
	observers []func(Status)
	// isolatedAt is the time from which the current lack of leaders counts as isolation, or stream.Never.
	isolatedAt time.Duration
	// overloadExcusedUntil is the latest deadline of ExcuseOverload.
	overloadExcusedUntil time.Duration
}

// New returns the Monitor of a healthy node.
func New(config Config) *Monitor { return &Monitor{config: config, isolatedAt: stream.Never} }

// GetStatus returns the current state and its reason.
func (m *Monitor) GetStatus() Status { return m.status }

// MayServeAsMuchAsOthers reports whether this node reaches some leaders, and knows of no node that reaches more brokers.
// That holds for an isolated node if most machines are down.
func (m *Monitor) MayServeAsMuchAsOthers() bool {
	return m.config.Routes != nil && m.config.Routes.HasReachableLeader() && !m.config.Links.IsMissingBrokers()
}

// Observe registers a function that is called after each change of the status.
func (m *Monitor) Observe(observer func(Status)) { m.observers = append(m.observers, observer) }

// StartDraining makes the state Draining.
func (m *Monitor) StartDraining() { m.setStatus(Status{Draining, ReasonShutdown}) }

// ExcuseOverload keeps a loop that is full of its own work from degrading the node before deadline. The move of one
// client meanwhile may make those of all others needless.
func (m *Monitor) ExcuseOverload(deadline time.Duration) {
	m.overloadExcusedUntil = max(m.overloadExcusedUntil, deadline)
}

// RecordAdmission is link.Manager.RecordAdmission.
func (m *Monitor) RecordAdmission(counts link.AdmissionCounts) {
	m.config.Links.RecordAdmission(counts)
}

// Poll updates the status and returns the next deadline. It runs after the links' Poll.
func (m *Monitor) Poll() time.Duration {
	if m.status.State == Draining {
		return stream.Never
	}
	status, now := m.findIsolation(), m.config.Clock.Now
	switch {
	case status.State != Isolated:
		m.isolatedAt = stream.Never
	case m.isolatedAt != stream.Never:
	case m.config.Routes.HasLastSessionTimedOut():
		m.isolatedAt = now + failover.TimedOutIsolationDelay
	default:
		m.isolatedAt = now + failover.IsolationDelay
	}
	if now >= m.isolatedAt {
		m.setStatus(status)
		return stream.Never
	}
	// Each change of the state moves the clients, so an outlier stays isolated until its new sessions prove to be fast.
	if m.status.State != Isolated || !m.config.Links.IsOutlier() {
		m.setStatus(m.findDegradation())
	}
	return m.isolatedAt
}

func (m *Monitor) findIsolation() Status {
	switch routes := m.config.Routes; {
	case routes == nil:
	case routes.IsIsolated():
		return Status{Isolated, ReasonCutOff}
	case m.config.Links.IsMissingBrokers() && !m.config.Links.MayBeDialingMissingBrokers() && routes.HasUnreachableShard():
		return Status{Isolated, ReasonMissingLeaders}
	}
	return Status{}
}

func (m *Monitor) findDegradation() Status {
	switch links := m.config.Links; {
	case m.config.Routes != nil && links.MayShareOverload():
		// The clients' own load makes this gateway slow, and their reconnects would add to that of the others.
	case m.config.Clock.Now < m.overloadExcusedUntil && links.IsFullOfWork():
	case links.IsStarved():
		return Status{Degraded, ReasonStarved}
	case links.IsOutlier():
		return Status{Degraded, ReasonOutlier}
	case links.IsPreempted():
		return Status{Degraded, ReasonPreempted}
	}
	return Status{}
}

func (m *Monitor) setStatus(status Status) {
	// Within a state, only the end or the start of ReasonPreempted changes what the observers do.
	if status.State == m.status.State && (status.Reason == ReasonPreempted) == (m.status.Reason == ReasonPreempted) {
		m.status = status
		return
	}
	if m.status.State == Draining {
		invariant.Panicf("health state changes from %s to %s", m.status.State, status.State)
	}
	m.status = status
	level := slog.LevelInfo
	if status.State == Degraded || status.State == Isolated {
		level = slog.LevelWarn
	}
	m.config.Logger.Log(context.Background(), level, "health changed", "state", status.State, "reason", status.Reason)
	for _, observer := range m.observers {
		observer(status)
	}
}
