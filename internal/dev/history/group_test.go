package history

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestGroupChecks(t *testing.T) {
	makeEvent := func(kind Kind, worker uint64) Event {
		return Event{Kind: kind, Topic: "a", Worker: worker, FencingToken: wire.Position{Epoch: 1, Sequence: worker}}
	}
	first, second, left := makeEvent(CallStarted, 1), makeEvent(CallStarted, 2), makeEvent(WorkerLeft, 1)
	for _, test := range []struct {
		name     string
		events   []Event
		expected Check
	}{
		{"a handover", []Event{first, makeEvent(CallEnded, 1), second, left}, ""},
		{"an overlap with a failed worker", []Event{first, second, makeEvent(WorkerLeft, 2)}, ""},
		{"an overlap with a healthy worker", []Event{first, second, left}, CheckOverlap},
		{"an overlap within one worker", []Event{first, first}, CheckOverlap},
		{"a dead letter", []Event{{Kind: DeadLetter, Topic: "a"}}, CheckDeadLetter},
	} {
		checker := NewChecker(Limits{})
		for _, event := range test.events {
			checker.Add(&event)
		}
		var actual Check
		for _, violation := range checker.Finish().Violations {
			actual += violation.Check
		}
		if actual != test.expected {
			t.Errorf("%s: violations = %q, expected %q", test.name, actual, test.expected)
		}
	}
}
