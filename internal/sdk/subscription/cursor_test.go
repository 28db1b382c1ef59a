package subscription

import (
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestCursorAcceptsOnlyTheNextMessage(t *testing.T) {
	cursor := NewCursor(wire.StartLatest, wire.Position{})
	expectVerdict := func(sequence uint64, expected Verdict) {
		t.Helper()
		if _, verdict := cursor.AdvanceToMessage(sequence); verdict != expected {
			t.Errorf("AdvanceToMessage(%d) = %d, expected %d", sequence, verdict, expected)
		}
	}
	expectVerdict(1, Jump)
	cursor.Confirm(wire.Position{Epoch: 3, Sequence: 7})
	expectVerdict(7, Duplicate)
	expectVerdict(9, Jump)
	expectVerdict(8, Accepted)
	if verdict := cursor.Confirm(wire.Position{Epoch: 3, Sequence: 20}); verdict != Jump {
		t.Errorf("a confirmation at another position has verdict %d, expected Jump", verdict)
	}
	if _, verdict := cursor.AdvanceOverGap(wire.Position{Epoch: 3, Sequence: 8}); verdict != Duplicate {
		t.Errorf("a gap up to the cursor has verdict %d, expected Duplicate", verdict)
	}
	if previous, verdict := cursor.AdvanceOverGap(wire.Position{Epoch: 4}); verdict != Accepted || previous.Sequence != 8 {
		t.Errorf("AdvanceOverGap = %v, %d, expected 3:8 and Accepted", previous, verdict)
	}
	expectVerdict(1, Accepted)
	if start, after := cursor.GetStart(); start != wire.StartAfter || after != (wire.Position{Epoch: 4, Sequence: 1}) {
		t.Errorf("GetStart() = %d, %v, expected StartAfter 4:1", start, after)
	}
}

func TestFilterCursorClassifiesSpans(t *testing.T) {
	cursor := NewFilterCursor(wire.Partition{Index: 1, Count: 2})
	cursor.Advance(wire.Span{Shard: 3, Generation: 5, EndOffset: 100})
	for _, test := range []struct {
		name     string
		span     wire.Span
		isGap    bool
		expected Verdict
	}{
		{"adjacent", wire.Span{Shard: 3, Generation: 5, StartOffset: 100, EndOffset: 120}, false, Accepted},
		{"repeated", wire.Span{Shard: 3, Generation: 5, StartOffset: 80, EndOffset: 100}, false, Duplicate},
		{"later", wire.Span{Shard: 3, Generation: 5, StartOffset: 101, EndOffset: 120}, false, Jump},
		{"next generation", wire.Span{Shard: 3, Generation: 6, EndOffset: 120}, false, Jump},
		{"gap", wire.Span{Shard: 3, Generation: 6}, true, Accepted},
		{"first of a shard", wire.Span{Shard: 9, Generation: 5, StartOffset: 40, EndOffset: 50}, false, Accepted},
		{"other partition", wire.Span{Shard: 2, Generation: 5, EndOffset: 500}, true, Jump},
	} {
		if verdict := cursor.Check(test.span, test.isGap); verdict != test.expected {
			t.Errorf("%s: verdict = %d, expected %d", test.name, verdict, test.expected)
		}
	}
	baseline, changed := cursor.Clone(), wire.Span{Shard: 7, Generation: 5, StartOffset: 9, EndOffset: 9}
	cursor.Advance(changed)
	if spans := slices.Collect(cursor.ListCursors(baseline).All()); !slices.Equal(spans, []wire.Span{changed}) {
		t.Errorf("changed cursors = %v, expected only %v", spans, changed)
	}
}
