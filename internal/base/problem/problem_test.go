package problem

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestHealthIsTheHighestSeverity(t *testing.T) {
	for _, test := range []struct {
		reasons  []Reason
		expected string
	}{
		{nil, Healthy},
		{[]Reason{BrokerDown}, Healthy},
		{[]Reason{ShardsUnderReplicated, BrokerDown}, "degraded"},
		{[]Reason{PublishesRefused, NoGateway, ShardsUnderReplicated}, "critical"},
	} {
		summary := NewSummary()
		for _, reason := range test.reasons {
			summary.Add(New(reason, "text"))
		}
		if summary.Health != test.expected || summary.Healthy != (test.expected == Healthy) {
			t.Errorf("the summary of %q is %+v, expected %s", test.reasons, summary, test.expected)
		}
	}
}

func TestMergeIsBoundedInALargeCluster(t *testing.T) {
	problemsByNode := map[string][]Problem{}
	for index := range 1000 {
		problemsByNode[fmt.Sprintf("n%03d", index)] = []Problem{New(Credentials, "expires"), New(ClientLimited, "client %d", index)}
	}
	merged := NewSummary(Merge(problemsByNode)...).Problems
	expected := []string{"992 further reports have the reason client_limited", "n000, n001, n002, n003 and 996 more: expires"}
	if !slices.Equal(merged[maxCountPerReason:], expected) {
		t.Errorf("Merge() = %q, expected it to end with %q", merged, expected)
	}
}

func TestRunbookHasEveryReason(t *testing.T) {
	runbook, err := os.ReadFile("../../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, reason := range ListReasons() {
		if !strings.Contains(string(runbook), fmt.Sprintf("`%s`", reason)) {
			t.Errorf("docs/runbook.md does not explain %s", reason)
		}
	}
}
