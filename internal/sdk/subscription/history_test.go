package subscription

import (
	"testing"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The topic stores sequences 1 to 45 when the bounds are read, and 1 to 21 expire before the confirmation.
func TestHistoryReportsMessagesThatExpireBeforeItsConfirmation(t *testing.T) {
	const headSequence, lastExpiredSequence = 45, 21
	epoch := wire.MakeEpoch(1, 1)
	history, _, err := NewHistory(HistoryQuery{}, wire.HistoryBounds{
		Head: wire.Position{Epoch: epoch, Sequence: headSequence}, WindowStartUnixMicro: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	// With StartAfter, the broker would report the gap.
	start, _ := history.GetStart()
	reason := history.Confirm(wire.Position{Epoch: epoch, Sequence: lastExpiredSequence})
	for sequence := uint64(lastExpiredSequence + 1); sequence <= headSequence; sequence++ {
		if !history.AdvanceToMessage(wire.Position{Epoch: epoch, Sequence: sequence}, int64(sequence)) {
			t.Fatalf("sequence %d is not selected", sequence)
		}
	}
	if !history.IsComplete() {
		t.Fatalf("the history is incomplete at %s", history.GetCursor())
	}
	knownbug.Expect(t, "PAC9-1", start == wire.StartEarliest && reason == wire.GapNone,
		"start=%v and gap reason=%v after %d messages expired", start, reason, lastExpiredSequence)
}
