package problem

import (
	"maps"
	"slices"
)

// Healthy is the Summary.Health of a cluster whose problems are at most warnings.
const Healthy = "healthy"

// maxCountPerReason limits a merged list, since clients decide how many of them lag or are refused.
const maxCountPerReason = 8

// Summary is a cluster's health with its reasons. Only NewSummary and Add set its fields.
type Summary struct {
	Healthy bool `json:"healthy"`
	// Health is Healthy, or else the Severity Degraded or Critical.
	Health string `json:"health"`
	// Problems has the String of each of ProblemDetails.
	Problems       []string  `json:"problems"`
	ProblemDetails []Problem `json:"problem_details"`
}

// NewSummary returns the summary of problems.
func NewSummary(problems ...Problem) Summary {
	summary := Summary{Healthy: true, Health: Healthy, Problems: []string{}, ProblemDetails: []Problem{}}
	summary.Add(problems...)
	return summary
}

// Add appends problems and updates the health.
func (s *Summary) Add(problems ...Problem) {
	for _, added := range problems {
		s.Problems = append(s.Problems, added.String())
		s.ProblemDetails = append(s.ProblemDetails, added)
		if added.Severity != Warning && added.Severity.Compare(Severity(s.Health)) > 0 {
			s.Healthy, s.Health = false, string(added.Severity)
		}
	}
}

// ListBySeverity returns the problems with the most severe first.
func (s *Summary) ListBySeverity() []Problem {
	return slices.SortedStableFunc(slices.Values(s.ProblemDetails), func(a, b Problem) int { return b.Severity.Compare(a.Severity) })
}

// Merge lists each distinct problem once, with the nodes that have it. Of each Reason it lists
// maxCountPerReason, and then one problem that counts the remaining reports.
func Merge(problemsByNode map[string][]Problem) (merged []Problem) {
	byReason, omittedCounts := map[Reason][]Problem{}, map[Reason]int{}
	for _, name := range slices.Sorted(maps.Keys(problemsByNode)) {
		for _, reported := range problemsByNode[name] {
			listed := byReason[reported.Reason]
			switch index := slices.IndexFunc(listed, reported.IsSame); {
			case index >= 0:
				listed[index].Nodes = slices.Compact(append(listed[index].Nodes, name))
			case len(listed) < maxCountPerReason:
				reported.Nodes = []string{name}
				byReason[reported.Reason] = append(listed, reported)
			default:
				omittedCounts[reported.Reason]++
			}
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		merged = append(merged, byReason[reason]...)
		if count := omittedCounts[reason]; count > 0 {
			merged = append(merged, New(reason, "%d further reports have the reason %s", count, reason).WithMagnitude("omitted", 1))
		}
	}
	return merged
}
