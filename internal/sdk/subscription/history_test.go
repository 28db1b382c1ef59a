package subscription

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The topic stores sequences 4 to 45 when the bounds are read, and 4 to 21 expire before the confirmation.
func TestHistoryAccountsForMessagesThatExpireBeforeItsConfirmation(t *testing.T) {
	const delay, positionBytes = 3 * time.Second, 16
	epoch, windowStart := wire.MakeEpoch(1, 1), time.UnixMicro(1)
	stored := wire.Position{Epoch: epoch, Sequence: 3}
	encoded := (&wire.HistoryBounds{
		Head: wire.Position{Epoch: epoch, Sequence: 45}, Start: stored, WindowStartUnixMicro: windowStart.UnixMicro(),
	}).Append(nil)
	for _, test := range []struct {
		name                     string
		encodedBounds            []byte
		confirmed, expectedAfter wire.Position
		expectedStart            wire.Start
		expectedWindowStart      time.Time
	}{
		// The broker reports the gap of a wire.StartAfter.
		{"with a start", encoded, stored, stored, wire.StartAfter, windowStart},
		{
			"from the previous release", encoded[:len(encoded)-positionBytes], wire.Position{Epoch: epoch, Sequence: 21},
			wire.Position{}, wire.StartEarliest, windowStart.Add(delay),
		},
	} {
		var bounds wire.HistoryBounds
		if err := bounds.Decode(test.encodedBounds); err != nil {
			t.Fatal(err)
		}
		history, _, err := NewHistory(HistoryQuery{}, bounds)
		if err != nil {
			t.Fatal(err)
		}
		if start, after := history.GetStart(); start != test.expectedStart || after != test.expectedAfter {
			t.Errorf("%s: GetStart() = %v, %s, expected %v, %s", test.name, start, after, test.expectedStart,
				test.expectedAfter)
		}
		history.Confirm(test.confirmed, delay)
		if actual := history.GetWindowStart(); !actual.Equal(test.expectedWindowStart) {
			t.Errorf("%s: GetWindowStart() = %v, expected %v", test.name, actual, test.expectedWindowStart)
		}
	}
}
