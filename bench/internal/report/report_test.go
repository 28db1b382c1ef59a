package report

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/audit"
)

func TestSetVerdicts(t *testing.T) {
	for _, test := range []struct {
		name           string
		change         func(class *Class, group *Group)
		invalidReasons []string
		expected       string // the start of the verdict
	}{
		{"at the limits", func(_ *Class, g *Group) { g.SteadyLatency.P99, g.MaxPauseMilliseconds = 4.99, 2000 }, nil, "passed"},
		{"allowed anomalies", func(c *Class, g *Group) {
			c.DuplicateCount, c.ExpiredCount, c.RefusedCount, g.Latency.P99 = 1, 1, 1, 900
		}, nil, "passed"},
		{"read limit", func(_ *Class, g *Group) {
			g.P99LimitMilliseconds, g.SteadyLatency.P99, g.MaxPauseMilliseconds = 0, 9000, 9000
		}, nil, "passed"},
		{"raised limit", func(_ *Class, g *Group) { g.P99LimitMilliseconds, g.SteadyLatency.P99 = 50, 49 }, nil, "passed"},
		{"latency", func(_ *Class, g *Group) { g.SteadyLatency.P99 = 5 }, nil, "correct, but did not pass: group g: steady p99"},
		{"pause", func(_ *Class, g *Group) { g.MaxPauseMilliseconds = 2001 }, nil, "correct, but did not pass: group g: pause"},
		{"subscribe", func(_ *Class, g *Group) { g.SubscribeFailureCount = 1 }, nil, "correct, but did not pass: group g: 1 subscribes"},
		{"publish", func(c *Class, _ *Group) { c.SteadyFailureCount = 1 }, nil, "correct, but did not pass: class c: 1 publishes"},
		{"lost", func(c *Class, _ *Group) { c.LostCount = 1 }, nil, "INCORRECT"},
		{"gap", func(c *Class, _ *Group) { c.GapCount = 1 }, nil, "INCORRECT"},
		{"reordered", func(c *Class, _ *Group) { c.ReorderedCount = 1 }, nil, "INCORRECT"},
		{"mismatch", func(c *Class, _ *Group) { c.MismatchCount = 1 }, nil, "INCORRECT"},
		{"expired early", func(c *Class, _ *Group) { c.EarlyExpiredCount = 1 }, nil, "INCORRECT"},
		{"invalid", func(*Class, *Group) {}, []string{"no such node"}, "INVALID: no such node"},
	} {
		class, group := Class{}, Group{P99LimitMilliseconds: DefaultP99LimitMilliseconds}
		test.change(&class, &group)
		result := Report{TopicClasses: map[string]Class{"c": class}, SubscriberGroups: map[string]Group{"g": group}}
		result.SetVerdicts(test.invalidReasons)
		if actual := result.FormatVerdict(); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%s: verdict = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestVerdictsOfRealPhones(t *testing.T) {
	for phones, expected := range map[Phones]string{
		{BrokenConnectionCount: 1, Wills: audit.WillResult{ReceivedCount: 2, RequiredCount: 1}}: "passed",

		{Wills: audit.WillResult{InvoluntaryCount: 1}}: "correct, but did not pass",
		{DisconnectedCount: 1}:                         "correct, but did not pass",
		{Wills: audit.WillResult{MissingCount: 1}}:     "INCORRECT",
		{Wills: audit.WillResult{FalseCount: 1}}:       "INCORRECT",
		{Wills: audit.WillResult{DuplicateCount: 1}}:   "INCORRECT",
		{LostSessionCount: 1}:                          "INCORRECT",
		{StrayMessageCount: 1}:                         "INCORRECT",
		{WillReaderFailureCount: 1}:                    "INCORRECT",
	} {
		report := Report{RealPhones: &phones}
		report.SetVerdicts(nil)
		if verdict := report.FormatVerdict(); !strings.HasPrefix(verdict, expected) {
			t.Errorf("verdict for %+v = %q, expected %q", phones, verdict, expected)
		}
	}
}
