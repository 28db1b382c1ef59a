package filter

import (
	"slices"
	"strings"
	"testing"
)

// listNames returns every name of up to three of levels.
func listNames(levels ...string) (names []string) {
	for _, first := range levels {
		names = append(names, first)
		for _, second := range levels {
			names = append(names, first+"/"+second)
			for _, third := range levels {
				names = append(names, first+"/"+second+"/"+third)
			}
		}
	}
	return names
}

func TestNextCandidateSkipsNoMatch(t *testing.T) {
	// "-" precedes the separator, and "0" follows it.
	topics := listNames("", "a", "a-", "a0", "b")
	slices.Sort(topics)
	for _, pattern := range listNames("", "a", "a-", "a0", "+", "#") {
		if strings.Contains(pattern, "#/") {
			continue
		}
		var skippingTopic, candidate string
		for _, topic := range topics {
			if topic < candidate && Match([]byte(pattern), []byte(topic)) {
				t.Fatalf("filter %q skips from %q to %q, past its match %q", pattern, skippingTopic, candidate, topic)
			}
			if next := string(AppendNextCandidate(nil, []byte(pattern), []byte(topic))); next > candidate {
				skippingTopic, candidate = topic, next
			}
		}
	}
}

func TestAppendNextCandidate(t *testing.T) {
	for _, test := range []struct{ filter, topic, expected string }{
		{"city/+/surge", "city/7/driver/1", "city/7/surge"},
		{"city/+/surge", "city/7/trip/1", "city/70"},
		{"driver/1/#", "driver/1-a", "driver/1/"},
		{"driver/1/#", "driver/10/status", "driver0"},
		{"driver/+", "driver/1/status", "driver/10"},
		{"driver/#", "trip/1", "\xff"},
		{"driver/+/status", "driver/1", ""},
	} {
		candidate := string(AppendNextCandidate(nil, []byte(test.filter), []byte(test.topic)))
		if candidate != test.expected {
			t.Errorf("AppendNextCandidate(%q, %q) = %q, expected %q", test.filter, test.topic, candidate, test.expected)
		}
	}
}

func BenchmarkMatch(b *testing.B) {
	pattern, topic := []byte("city/+/driver/+/status"), []byte("city/17/driver/123456/location")
	for b.Loop() {
		Match(pattern, topic)
	}
}
