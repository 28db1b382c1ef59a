package runner

import "testing"

func TestLogEntriesCountOncePerShardAndAcrossRestarts(t *testing.T) {
	a, b, c := brokerProcess{node: "a"}, brokerProcess{node: "b"}, brokerProcess{node: "c"}
	first := map[brokerProcess]brokerCounters{a: {100, 6, 2}, b: {100, 6, 2}, c: {100, 6, 2}}
	latest := map[brokerProcess]brokerCounters{
		a: {1100, 6, 3}, b: {1100, 6, 3}, c: {500, 6, 2}, {node: "c", startTime: 9}: {600, 6, 0},
	}
	if count := countLogEntries(first, latest); count != 1000 {
		t.Errorf("countLogEntries() = %v, expected 1000", count)
	}
}
