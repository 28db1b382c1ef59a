package control

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// RecordEvents adds an event for each change that the complete status current shows, and returns those events.
// previous is the status of the last call, or nil in a leader's first.
func (h *History) RecordEvents(now time.Time, previous, current *Status) []Event {
	initialVersion := h.Version
	nodes := omitReplacedBrokers(current.Nodes)
	h.recordNodeStates(now, nodes)
	if previous != nil {
		h.recordNodeChanges(now, omitReplacedBrokers(previous.Nodes), nodes)
	}
	leaderCounts := h.recordLeaderships(now, current.Nodes)
	h.recordProblems(now, slices.DeleteFunc(slices.Clone(current.ProblemDetails), func(found problem.Problem) bool {
		// For up to a ReportInterval after any crash, the other brokers' reports still list their links to it.
		return found.Reason == problem.BrokerUnreported && previous != nil && !slices.ContainsFunc(previous.ProblemDetails, found.IsSame)
	}))
	if current.Health != cmp.Or(h.Health, problem.Healthy) {
		var severity problem.Severity
		if !current.Healthy {
			severity = problem.Severity(current.Health)
		}
		h.Health = current.Health
		h.AddEvent(now, severity, "the cluster is %s", current.Health)
	}
	events := slices.Clone(h.Events[max(len(h.Events)-int(h.Version-initialVersion), 0):])
	if !maps.Equal(h.LeaderCounts, leaderCounts) {
		h.LeaderCounts = leaderCounts
		h.Version++
	}
	return events
}

// omitReplacedBrokers leaves one node per name. A gateway can have that of a broker that has yet to be removed.
func omitReplacedBrokers(nodes []NodeStatus) []NodeStatus {
	counts := make(map[string]int, len(nodes))
	for _, node := range nodes {
		counts[node.Name]++
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node NodeStatus) bool { return counts[node.Name] > 1 && node.HasRole(wire.RoleBroker) })
}

// recordNodeStates compares with the History, so that a new leader reports the failure of the previous one.
func (h *History) recordNodeStates(now time.Time, nodes []NodeStatus) {
	states, namesByState, severities := map[string]string{}, map[string][]string{}, map[string]problem.Severity{}
	for _, node := range nodes {
		if node.State != NodeUp {
			states[node.Name] = node.State
		}
		if node.HasFailed() {
			severities[node.State] = problem.Warning
		}
		if node.State != cmp.Or(h.NodeStates[node.Name], NodeUp) {
			namesByState[node.State] = append(namesByState[node.State], node.Name)
		}
	}
	h.NodeStates = states
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		h.AddEvent(now, severities[state], "%s", describeState(namesByState[state], state))
	}
}

func (h *History) recordNodeChanges(now time.Time, previous, current []NodeStatus) {
	unmatched := make(map[string]NodeStatus, len(previous))
	for _, node := range previous {
		unmatched[node.Name] = node
	}
	var joined, restarted []string
	for _, node := range current {
		earlier, wasListed := unmatched[node.Name]
		delete(unmatched, node.Name)
		if !wasListed {
			joined = append(joined, node.Name)
		} else if !earlier.StartedAt.IsZero() && node.StartedAt.After(earlier.StartedAt) {
			restarted = append(restarted, node.Name)
		}
	}
	for _, change := range []struct {
		names []string
		verb  string
	}{{slices.Sorted(maps.Keys(unmatched)), "left the cluster"}, {joined, "joined"}, {restarted, "restarted"}} {
		if len(change.names) > 0 {
			h.AddEvent(now, "", "%s %s", problem.FormatNames(change.names), change.verb)
		}
	}
}

// recordLeaderships returns the next History.LeaderCounts, which is never modified.
func (h *History) recordLeaderships(now time.Time, nodes []NodeStatus) (leaderCounts map[string]int) {
	var successors []string
	leaderCounts, movedShardCount := map[string]int{}, 0
	for _, node := range nodes {
		if node.LeaderCount > 0 {
			leaderCounts[node.Name] = node.LeaderCount
		}
		if gainedCount := node.LeaderCount - h.LeaderCounts[node.Name]; len(h.LeaderCounts) > 0 && gainedCount > 0 {
			successors = append(successors, node.Name)
			movedShardCount += gainedCount
		}
	}
	if movedShardCount == 1 {
		h.AddEvent(now, "", "leadership of 1 shard moved to %s", successors[0])
	} else if movedShardCount > 1 {
		h.AddEvent(now, "", "leadership of %d shards moved to %s", movedShardCount, problem.FormatNames(successors))
	}
	return leaderCounts
}

// recordProblems reports a problem when it starts, whenever its magnitude reaches a new maximum, and when it ends.
func (h *History) recordProblems(now time.Time, current []problem.Problem) {
	var open []problem.Problem
	for _, reported := range h.OpenProblems {
		if slices.ContainsFunc(current, reported.IsSame) {
			open = append(open, reported)
		} else if reported.Reason != problem.MessagesLost {
			// The advice after the semicolon no longer applies.
			description, _, _ := strings.Cut(reported.String(), "; ")
			h.appendEvent(Event{Time: now, Text: "resolved: " + description, Reason: reported.Reason})
		}
	}
	for _, found := range current {
		switch index := slices.IndexFunc(open, found.IsSame); {
		case found.Reason == problem.BrokerDown || found.Reason == problem.GatewayDown:
			continue // recordNodeStates has reported it.
		case index < 0:
			open = append(open, found)
		case found.Magnitude > open[index].Magnitude:
			open[index] = found
		default:
			continue
		}
		h.appendEvent(Event{Time: now, Severity: found.Severity, Text: found.String(), Reason: found.Reason})
	}
	h.OpenProblems = open
}
