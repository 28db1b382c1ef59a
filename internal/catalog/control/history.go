package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// MaxEventCount limits History.Events. On overflow the oldest is dropped; the leader's log keeps it.
	MaxEventCount = 300
	// maxClientEventCount is the part of those that clients can cause, so that they displace no failure of a node.
	maxClientEventCount = MaxEventCount / 3
	// lossReportDuration is how long re-created shards are a problem. It outlasts an outage of the monitoring.
	lossReportDuration = time.Hour
	// downGatewayLifetime is how long a gateway that has died stays listed, unless its name returns.
	downGatewayLifetime = time.Hour
)

// Event is a change of the cluster's status.
type Event struct {
	Time time.Time `json:"time"`
	// Severity is empty unless something became worse.
	Severity problem.Severity `json:"severity,omitempty"`
	Text     string           `json:"text"`
	// Reason is set if the event is the start or the end of a problem.
	Reason problem.Reason `json:"reason,omitempty"`
}

// NodeReport is what only a node itself knows.
type NodeReport struct {
	Version   string
	StartedAt time.Time
	Problems  []problem.Problem
	// IsStopping tells a shutdown from a crash.
	IsStopping bool
	// StoppedGateways has the gateways that have announced their shutdown to this broker.
	StoppedGateways []wire.NodeID
	// LostGateways has the gateways whose link to this broker has ended lately, in ascending order.
	LostGateways []wire.NodeID
	// RestartError is the reason why the node's next process could not start, or empty.
	RestartError string
}

// GatewayRecord is a node without the broker role that has had a session with the catalog.
type GatewayRecord struct {
	Info wire.NodeInfo
	// DownSince is zero while the gateway is running.
	DownSince time.Time
}

// History is what a status needs to know of the past. It decides nothing, so it is not in the Raft log: the
// leader sends copies to the brokers that could succeed it. The zero History is empty.
type History struct {
	// Version increases with each change.
	Version uint64
	// Events has the oldest first.
	Events []Event
	// Gateways is sorted by name, and SeenRoles has the roles of every gateway that it has ever had.
	Gateways  []GatewayRecord
	SeenRoles wire.Roles
	// HasAllGateways is set once every running gateway has had the time to be recorded.
	HasAllGateways bool

	// The remaining fields are as the Events last reported them. NodeStates omits NodeUp.
	OpenProblems []problem.Problem
	NodeStates   map[string]string
	LeaderCounts map[string]int
	Health       string
}

// Clone returns a copy that later changes do not affect.
func (h *History) Clone() *History {
	clone := *h
	clone.Events, clone.Gateways = slices.Clone(h.Events), slices.Clone(h.Gateways)
	clone.OpenProblems, clone.NodeStates = slices.Clone(h.OpenProblems), maps.Clone(h.NodeStates)
	return &clone
}

// Prepend makes h the continuation of earlier, which it takes over. It reports false and changes nothing unless
// earlier began before h, which a copy of h itself did not.
func (h *History) Prepend(earlier *History) bool {
	if len(earlier.Events) == 0 || len(h.Events) > 0 && !earlier.Events[0].Time.Before(h.Events[0].Time) {
		return false
	}
	for _, event := range h.Events {
		earlier.appendEvent(event)
	}
	for _, record := range h.Gateways {
		earlier.SetGateway(record)
	}
	earlier.Version += h.Version
	*h = *earlier
	return true
}

// AddEvent appends an event with a formatted text.
func (h *History) AddEvent(now time.Time, severity problem.Severity, format string, arguments ...any) {
	h.appendEvent(Event{Time: now, Severity: severity, Text: fmt.Sprintf(format, arguments...)})
}

func (h *History) appendEvent(event Event) {
	event.Time = event.Time.UTC().Truncate(time.Millisecond)
	concernsClients := func(listed Event) bool { return listed.Reason.ConcernsClients() }
	if concernsClients(event) && countMatches(h.Events, concernsClients) == maxClientEventCount {
		index := slices.IndexFunc(h.Events, concernsClients)
		h.Events = slices.Delete(h.Events, index, index+1)
	}
	h.Events = append(h.Events[max(len(h.Events)+1-MaxEventCount, 0):], event)
	h.Version++
}

func (h *History) findGateway(name string) (index int, found bool) {
	return slices.BinarySearchFunc(h.Gateways, name, func(record GatewayRecord, name string) int {
		return strings.Compare(record.Info.Name, name)
	})
}

// SetGateway adds record, or replaces the one with its name.
func (h *History) SetGateway(record GatewayRecord) {
	index, found := h.findGateway(record.Info.Name)
	switch {
	case !found:
		h.Gateways = slices.Insert(h.Gateways, index, record)
	case h.Gateways[index] == record:
		return
	default:
		h.Gateways[index] = record
	}
	h.SeenRoles |= record.Info.Roles
	h.Version++
}

// RemoveGateway reports whether a gateway had the name.
func (h *History) RemoveGateway(name string) bool {
	index, found := h.findGateway(name)
	if found {
		h.Gateways = slices.Delete(h.Gateways, index, index+1)
		h.Version++
	}
	return found
}

// UpdateGateways marks the gateways without a session as down, and forgets them after downGatewayLifetime.
// The caller has waited until every running gateway could open its session.
func (h *History) UpdateGateways(now time.Time, hasSession func(wire.NodeID) bool) {
	h.HasAllGateways = true
	for _, record := range slices.Clone(h.Gateways) {
		switch {
		case hasSession(record.Info.ID):
		case record.DownSince.IsZero():
			h.SetGateway(GatewayRecord{Info: record.Info, DownSince: now})
		case now.Sub(record.DownSince) >= downGatewayLifetime:
			h.RemoveGateway(record.Info.Name)
		}
	}
}

// CompleteStatus adds the gateways, the nodes' reports and the past to the result of View.BuildStatus.
// reports is indexed by name.
func (h *History) CompleteStatus(now time.Time, status *Status, reports map[string]NodeReport) {
	isLost, hasStopped := findLostGateways(status.Nodes, reports)
	for _, record := range h.Gateways {
		node := NewNodeStatus(record.Info)
		switch id := record.Info.ID; {
		case isLost[id] && (hasStopped[id] || reports[node.Name].IsStopping):
			continue
		case isLost[id] || !record.DownSince.IsZero():
			node.State, node.Reachable = NodeDown, false
		}
		status.Nodes = append(status.Nodes, node)
	}
	problemsByNode := map[string][]problem.Problem{}
	for index := range status.Nodes {
		node := &status.Nodes[index]
		report := reports[node.Name]
		node.Version, node.StartedAt, problemsByNode[node.Name] = report.Version, report.StartedAt, report.Problems
	}
	status.Add(h.describeMissingRoles(status.Nodes)...)
	if lostCount, lostAt := findRecentLoss(now, status.recreationTimes); lostCount > 0 {
		lost := problem.New(problem.MessagesLost, "%d shards lost too many replicas and were re-created at %s, so their messages "+
			"may be lost; subscribers that missed some got a gap notice", lostCount, lostAt.UTC().Format(time.RFC3339))
		status.Add(lost.WithMagnitude("", lostCount))
	}
	status.Add(describeDownNodes(status)...)
	status.Add(problem.Merge(problemsByNode)...)
	status.Events = slices.Clone(h.Events)
}

// findLostGateways returns the gateways to which most reporting brokers have lost their link, and those that have
// announced a shutdown. The catalog's own sessions show a hang only after seconds, and a new leader waits even longer.
func findLostGateways(brokers []NodeStatus, reports map[string]NodeReport) (isLost, hasStopped map[wire.NodeID]bool) {
	isLost, hasStopped = map[wire.NodeID]bool{}, map[wire.NodeID]bool{}
	lossCounts, brokerCount := map[wire.NodeID]int{}, 0
	for _, broker := range brokers {
		report, hasReport := reports[broker.Name]
		if !hasReport || !broker.Reachable {
			continue
		}
		brokerCount++
		for _, id := range report.LostGateways {
			lossCounts[id]++
		}
		for _, id := range report.StoppedGateways {
			hasStopped[id] = true
		}
	}
	for id, count := range lossCounts {
		isLost[id] = isMajority(count, brokerCount)
	}
	return isLost, hasStopped
}

// findRecentLoss returns the number of shards that were re-created within lossReportDuration, and the last time.
func findRecentLoss(now time.Time, recreationTimes []int64) (shardCount int, lastAt time.Time) {
	var lastSeconds int64
	for _, seconds := range recreationTimes {
		if now.Sub(time.Unix(seconds, 0)) < lossReportDuration {
			shardCount, lastSeconds = shardCount+1, max(lastSeconds, seconds)
		}
	}
	return shardCount, time.Unix(lastSeconds, 0)
}

// describeMissingRoles names the roles for clients that no running node has.
func (h *History) describeMissingRoles(nodes []NodeStatus) []problem.Problem {
	var roleNames, actions []string
	reason := problem.AwaitingGateway
	for _, tier := range []struct {
		role   wire.Roles
		action string
	}{{wire.RoleIngress, "publish"}, {wire.RoleEgress, "subscribe"}} {
		if slices.ContainsFunc(nodes, func(node NodeStatus) bool { return node.Reachable && node.HasRole(tier.role) }) {
			continue
		}
		roleNames, actions = append(roleNames, tier.role.ListNames()...), append(actions, tier.action)
		if h.SeenRoles.Has(tier.role) || slices.ContainsFunc(nodes, func(node NodeStatus) bool { return node.HasRole(tier.role) }) {
			reason = problem.NoGateway
		}
	}
	if len(roleNames) == 0 || reason == problem.AwaitingGateway && !h.HasAllGateways {
		return nil
	}
	return []problem.Problem{problem.New(reason, "no running node has the %s role, so no client can %s; start a gateway",
		strings.Join(roleNames, " or "), strings.Join(actions, " or "))}
}

func describeDownNodes(status *Status) (problems []problem.Problem) {
	brokersByState := map[string][]string{}
	for _, node := range status.Nodes {
		if node.HasFailed() && node.HasRole(wire.RoleBroker) {
			brokersByState[node.State] = append(brokersByState[node.State], node.Name)
		}
	}
	repair := "repair finished"
	if status.UnderReplicatedShardCount > 0 {
		repair = "repair not finished"
	}
	for _, state := range slices.Sorted(maps.Keys(brokersByState)) {
		problems = append(problems, problem.New(problem.BrokerDown, "%s; %s", describeState(brokersByState[state], state), repair))
	}
	return append(problems, describeFailedGateways(status.Nodes)...)
}

func describeFailedGateways(nodes []NodeStatus) (problems []problem.Problem) {
	namesByState := map[string][]string{}
	for _, node := range nodes {
		if node.HasFailed() && !node.HasRole(wire.RoleBroker) {
			namesByState[node.State] = append(namesByState[node.State], node.Name)
		}
	}
	if names := namesByState[NodeDown]; len(names) > 0 {
		problems = append(problems,
			problem.New(problem.GatewayDown, "%s without a shutdown", describeState(names, NodeDown)))
	}
	if names := namesByState[NodePartitioned]; len(names) > 0 {
		problems = append(problems, problem.New(problem.GatewayDown, "%s, but not linked to the catalog or to most "+
			"brokers; if this lasts, check the network there", describeState(names, "running")))
	}
	return problems
}

// WithRunningGateways returns a copy of s in which the named gateways, which have just answered, are partitioned
// instead of down.
func (s *Status) WithRunningGateways(names []string) *Status {
	next := *s
	next.Nodes = slices.Clone(s.Nodes)
	for index := range next.Nodes {
		if node := &next.Nodes[index]; slices.Contains(names, node.Name) {
			node.State, node.Reachable = NodePartitioned, true
		}
	}
	isReplaced := func(listed problem.Problem) bool { return listed.Reason == problem.GatewayDown }
	next.Summary = problem.NewSummary(slices.DeleteFunc(slices.Clone(s.ProblemDetails), isReplaced)...)
	next.Add(describeFailedGateways(next.Nodes)...)
	return &next
}

func describeState(names []string, state string) string {
	if len(names) == 1 {
		return names[0] + " is " + state
	}
	return problem.FormatNames(names) + " are " + state
}
