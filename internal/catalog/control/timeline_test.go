package control

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// extendTimeline returns the state after changeCount empty changes by the leader timelineID.
func extendTimeline(t *testing.T, state *State, timelineID uint64, changeCount int) *State {
	t.Helper()
	for range changeCount {
		change := state.newChange()
		state.SetTimeline(change, timelineID)
		var err error
		if state, err = state.Apply(change); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

func TestOnlyALostChangeProvesARollback(t *testing.T) {
	first := NewState(wire.Cluster{}, 1)
	snapshot := extendTimeline(t, first, 1, 5)
	lost := extendTimeline(t, snapshot, 1, 1)
	lostElection := extendTimeline(t, snapshot, 2, 3)
	overtaken := extendTimeline(t, snapshot, 3, 10_000)
	rebuilt, err := overtaken.Rebuild(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name            string
		catalog, broker *State
		expected        bool
	}{
		{"no state", snapshot, nil, false},
		{"the same state", snapshot, snapshot, false},
		{"before the first timeline", overtaken, first, false},
		{"an earlier timeline", overtaken, snapshot, false},
		{"a later version", snapshot, lost, true},
		{"a reissued version", overtaken, lost, true},
		{"a lost timeline", overtaken, lostElection, true},
		{"an earlier epoch", rebuilt, lost, false},
	} {
		registration := &Registration{Revision: test.broker.GetRevision()}
		checkEqual(t, test.name, test.catalog.IsRollbackProvedBy(registration), test.expected)
	}
}

func TestTimelinesAreBounded(t *testing.T) {
	state := NewState(wire.Cluster{}, 1)
	oldest := extendTimeline(t, state, 1, 1)
	state = oldest
	for index := range uint64(2 * maxTimelineCount) {
		state = extendTimeline(t, state, 2+index, 2)
	}
	checkEqual(t, "timelines", len(state.Timelines), maxTimelineCount)
	checkEqual(t, "Includes of a dropped timeline", state.Includes(oldest.GetRevision()), true)
}
