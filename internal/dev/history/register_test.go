package history

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestRegisterOperationsMustBeLinearizable(t *testing.T) {
	// Operation N writes the value N. Sequence 0 stands for no retained message.
	makeID := func(number uint64) MessageID { return MessageID{Publisher: uint32(min(number, 1)), Counter: number} }
	makeEvent := func(kind Kind, operation, sequence, value uint64) []Event {
		position := wire.Position{Epoch: min(sequence, 1), Sequence: sequence}
		return []Event{{Kind: kind, Topic: "driver", Message: makeID(operation), Position: position, Value: makeID(value)}}
	}
	start := func(operation, expected uint64) []Event {
		return makeEvent(RegisterWriteStarted, operation, expected, operation)
	}
	end := func(kind Kind, operation, sequence uint64) []Event { return makeEvent(kind, operation, sequence, 0) }
	write := func(operation, expected uint64, kind Kind, sequence uint64) []Event {
		return append(start(operation, expected), end(kind, operation, sequence)...)
	}
	read := func(sequence, value uint64) []Event {
		return append(makeEvent(RegisterReadStarted, 99, 0, 0), makeEvent(RegisterRead, 99, sequence, value)...)
	}
	first, unknown := write(1, 0, RegisterWritten, 1), write(2, 1, RegisterUnknown, 0)
	removal := append(makeEvent(RegisterWriteStarted, 5, 1, 0), end(RegisterWritten, 5, 2)...)
	for _, test := range []struct {
		name         string
		events       [][]Event
		isConsistent bool
	}{
		{"one winner", [][]Event{start(2, 0), first, end(RegisterConflict, 2, 1), read(1, 1)}, true},
		{"two winners", [][]Event{start(2, 0), first, end(RegisterWritten, 2, 2)}, false},
		{"a read during a write", [][]Event{start(1, 0), read(0, 0), read(1, 1), end(RegisterWritten, 1, 1)}, true},
		{"a read that goes back", [][]Event{start(1, 0), read(1, 1), read(0, 0), end(RegisterWritten, 1, 1)}, false},
		{"a stale read", [][]Event{first, write(2, 1, RegisterWritten, 2), read(1, 1)}, false},
		{"a wrong payload", [][]Event{first, read(1, 7)}, false},
		{"a conflict with itself", [][]Event{first, write(2, 1, RegisterConflict, 2)}, false},
		{"a needless conflict", [][]Event{first, write(2, 1, RegisterConflict, 1)}, false},
		{"a refused write that is read", [][]Event{first, write(2, 1, RegisterFailed, 0), read(2, 2)}, false},
		{"a position that goes back", [][]Event{write(1, 0, RegisterWritten, 2), write(2, 2, RegisterWritten, 1)}, false},
		{"a removal", [][]Event{first, removal, read(0, 0), write(2, 0, RegisterWritten, 3)}, true},
		{"an unknown write without effect", [][]Event{first, unknown, write(3, 1, RegisterWritten, 2)}, true},
		{"a late unknown write", [][]Event{first, unknown, read(1, 1), write(3, 1, RegisterConflict, 2), read(2, 2)}, true},
		{"an unknown write that loses", [][]Event{first, unknown, write(3, 1, RegisterWritten, 2), read(3, 2)}, false},
		{"an unfinished write", [][]Event{first, start(2, 1), read(2, 2)}, true},
		{"a permitted loss", [][]Event{first, {{Kind: LossPermitted}}, read(0, 0)}, true},
	} {
		checker := NewChecker(Limits{Retention: time.Minute})
		for _, event := range slices.Concat(test.events...) {
			checker.Add(&event)
		}
		report := checker.Finish()
		isIllegal := report.ViolationCount == 1 && report.Violations[0].Check == CheckLinearizability
		if (report.Err() == nil) != test.isConsistent || isIllegal == test.isConsistent {
			t.Errorf("%s: the error is %v, expected isConsistent=%t", test.name, report.Err(), test.isConsistent)
		}
	}
}
