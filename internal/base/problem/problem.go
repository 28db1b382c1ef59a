// Package problem defines the health of a cluster. `hivelane status`, the dashboard and the metrics all show
// one Summary, and nothing else judges health.
//
// Each Reason has a fixed Severity, and the health is the highest Severity among the current problems.
package problem

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Severity is the effect of a problem on the cluster's health.
type Severity string

const (
	// Warning needs attention, and leaves the cluster healthy.
	Warning Severity = "warning"
	// Degraded means that the cluster tolerates fewer failures than configured, or refuses some clients.
	Degraded Severity = "degraded"
	// Critical means that any client's publishes or subscriptions can fail.
	Critical Severity = "critical"
)

// Compare orders severities from the lowest. The empty Severity is below all others.
func (s Severity) Compare(other Severity) int {
	order := []Severity{Warning, Degraded, Critical}
	return cmp.Compare(slices.Index(order, s), slices.Index(order, other))
}

// Reason is the kind of a problem. It is a metric label, and docs/runbook.md has a row for each.
type Reason string

// The values of Reason.
const (
	ShardsUnavailable     Reason = "shards_unavailable"
	ShuttingDown          Reason = "shutting_down"
	NoGateway             Reason = "no_gateway"
	BrokerMemoryFull      Reason = "broker_memory_full"
	SecondCluster         Reason = "second_cluster"
	CatalogRolledBack     Reason = "catalog_rolled_back"
	CatalogUnavailable    Reason = "catalog_unavailable"
	ShardsUnderReplicated Reason = "shards_under_replicated"
	PublishesRefused      Reason = "publishes_refused"
	NodeIsolated          Reason = "node_isolated"
	NoTokenKeys           Reason = "no_token_keys"
	MessagesLost          Reason = "messages_lost"
	BrokerDown            Reason = "broker_down"
	GatewayDown           Reason = "gateway_down"
	AwaitingGateway       Reason = "awaiting_gateway"
	NodeDegraded          Reason = "node_degraded"
	CrashLoop             Reason = "crash_loop"
	BrokerUnreported      Reason = "broker_unreported"
	ClockSkew             Reason = "clock_skew"
	DiskFailed            Reason = "disk_failed"
	DiskSlow              Reason = "disk_slow"
	Loading               Reason = "loading"
	SaveFailed            Reason = "save_failed"
	TooFewMachines        Reason = "too_few_machines"
	NoRoom                Reason = "no_room"
	MemoryHigh            Reason = "memory_high"
	HotShard              Reason = "hot_shard"
	ClientLimited         Reason = "client_limited"
	SubscriberLagging     Reason = "subscriber_lagging"
	ConsumerLagging       Reason = "consumer_lagging"
	GapNotices            Reason = "gap_notices"
	Credentials           Reason = "credentials"
	Configuration         Reason = "configuration"
)

var severities = map[Reason]Severity{
	ShardsUnavailable: Critical, NoGateway: Critical, BrokerMemoryFull: Critical, SecondCluster: Critical,
	CatalogRolledBack: Critical, ShuttingDown: Critical,

	CatalogUnavailable: Degraded, ShardsUnderReplicated: Degraded, PublishesRefused: Degraded, NodeIsolated: Degraded,
	NoTokenKeys: Degraded,

	MessagesLost: Warning, BrokerDown: Warning, GatewayDown: Warning, AwaitingGateway: Warning, NodeDegraded: Warning,
	CrashLoop: Warning, BrokerUnreported: Warning, DiskFailed: Warning, TooFewMachines: Warning, NoRoom: Warning,
	DiskSlow: Warning, SaveFailed: Warning, Loading: Warning,
	MemoryHigh: Warning, HotShard: Warning, ClientLimited: Warning, SubscriberLagging: Warning, ClockSkew: Warning,
	ConsumerLagging: Warning, GapNotices: Warning, Credentials: Warning, Configuration: Warning,
}

// ListReasons returns every Reason, in alphabetical order.
func ListReasons() []Reason { return slices.Sorted(maps.Keys(severities)) }

// GetSeverity returns the Severity of every problem with this reason.
func (r Reason) GetSeverity() Severity { return severities[r] }

// ConcernsClients reports whether any client can cause a problem with this reason.
func (r Reason) ConcernsClients() bool {
	return slices.Contains([]Reason{ClientLimited, SubscriberLagging, ConsumerLagging, GapNotices, PublishesRefused, Configuration}, r)
}

// Problem is one thing that is wrong.
type Problem struct {
	Reason   Reason   `json:"reason"`
	Severity Severity `json:"severity"`
	// Text says what is wrong and what to do. Whatever a client chose is quoted in it.
	Text string `json:"text"`
	// Nodes have reported the problem. The list is empty if the catalog found it.
	Nodes []string `json:"nodes,omitempty"`
	// Magnitude is above 0 if Text has a figure that changes while the problem lasts. Reason and Subject then
	// identify the problem, and otherwise Reason and Text do.
	Magnitude int    `json:"-"`
	Subject   string `json:"-"`
}

// New returns a problem with a formatted Text.
func New(reason Reason, format string, arguments ...any) Problem {
	return Problem{Reason: reason, Severity: reason.GetSeverity(), Text: fmt.Sprintf(format, arguments...)}
}

// NewList returns a problem for each of texts.
func NewList(reason Reason, texts []string) (problems []Problem) {
	for _, text := range texts {
		problems = append(problems, New(reason, "%s", text))
	}
	return problems
}

// WithMagnitude returns p with the fields Subject and Magnitude.
func (p Problem) WithMagnitude(subject string, magnitude int) Problem {
	p.Subject, p.Magnitude = subject, magnitude
	return p
}

// IsSame reports whether other is p at another time or from another node.
func (p Problem) IsSame(other Problem) bool {
	hasFigures := p.Magnitude > 0 && other.Magnitude > 0
	return p.Reason == other.Reason && p.Subject == other.Subject && (hasFigures || p.Text == other.Text)
}

// String returns Text after the names of Nodes.
func (p Problem) String() string {
	if len(p.Nodes) == 0 {
		return p.Text
	}
	return FormatNames(p.Nodes) + ": " + p.Text
}

// maxNameCount keeps a sentence about a large fleet readable.
const maxNameCount = 4

// FormatNames joins the first few of names, and counts the others.
func FormatNames(names []string) string {
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}
