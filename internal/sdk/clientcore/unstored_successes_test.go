package clientcore

import (
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestUnstoredSuccessesThatTheNextJoinReports(t *testing.T) {
	// Each success has its own frame, and its index as its digest.
	type handled struct {
		key   wire.TopicKey
		token uint64
	}
	overflowing := slices.Repeat([]handled{{1, 5}}, wire.MaxGroupCallCount+1)
	for _, test := range []struct {
		name                      string
		successes                 []handled
		storedCount, oldestTenure uint64
		expected                  []uint64
	}{
		{"unconfirmed", []handled{{1, 5}, {1, 5}, {1, 5}}, 1, 5, []uint64{1, 2}},
		{"later token of the topic", []handled{{1, 5}, {3, 5}, {1, 7}}, 0, 5, []uint64{1, 2}},
		{"removed member", []handled{{1, 5}, {1, 5}, {3, 5}}, 0, 6, []uint64{0, 2}},
		{"member without a shard", []handled{{1, 5}, {1, 5}}, 0, 0, []uint64{0}},
		{"removed after an overflow", overflowing, 0, 6, nil},
		{"overflow is confirmed", overflowing, wire.MaxGroupCallCount, 6, []uint64{wire.MaxGroupCallCount}},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := groupState{join: newGroupJoin()}
			for index, next := range test.successes {
				call, token := wire.GroupCall{Key: next.key}, wire.Position{Sequence: next.token}
				g.join.unstored.add(success{call, token, uint64(index)}, uint64(index+1))
			}
			frame := (&wire.GroupResultsStored{FrameCount: test.storedCount}).Append(nil)
			_, body, _, _ := wire.SplitFrame(frame, wire.MaxClientBodyBytes)
			if err := g.join.unstored.handleConfirmation(body); err != nil {
				t.Fatal(err)
			}
			g.keepUnstoredSuccesses()
			g.late.dropOvertakenSuccesses(wire.Position{Sequence: test.oldestTenure})
			var reported []uint64
			for _, kept := range g.late.unstored {
				reported = append(reported, kept.digest)
			}
			if !slices.Equal(reported, test.expected) {
				t.Errorf("the reported successes are %v, expected %v", reported, test.expected)
			}
		})
	}
}
