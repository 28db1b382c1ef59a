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
		name                         string
		successes                    []handled
		storedCount, membershipStart uint64
		expected                     []uint64
	}{
		{"unconfirmed", []handled{{1, 5}, {1, 5}, {1, 5}}, 1, 5, []uint64{1, 2}},
		{"later token of the topic", []handled{{1, 5}, {3, 5}, {1, 7}}, 0, 5, []uint64{1, 2}},
		{"removed member", []handled{{1, 5}, {1, 5}, {3, 5}}, 0, 6, []uint64{0, 2}},
		{"removed after an overflow", overflowing, 0, 6, nil},
		{"overflow is confirmed", overflowing, wire.MaxGroupCallCount, 6, []uint64{wire.MaxGroupCallCount}},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := groupState{join: newGroupJoin()}
			for index, next := range test.successes {
				call, token := wire.GroupCall{Key: next.key}, wire.Position{Sequence: next.token}
				g.join.unstored.add(success{call: call, token: token, digest: uint64(index)}, uint64(index+1))
			}
			frame := (&wire.GroupResultsStored{FrameCount: test.storedCount}).Append(nil)
			_, body, _, _ := wire.SplitFrame(frame, wire.MaxClientBodyBytes)
			if err := g.join.unstored.handleConfirmation(body); err != nil {
				t.Fatal(err)
			}
			g.keepUnstoredSuccesses()
			g.late.dropOvertakenSuccesses(wire.Position{Sequence: test.membershipStart})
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

// The topic with the key 1 has an unstored success. The running batch has the keys 1, 3 and 3.
func TestRunningCallReportsOnlyFirstSuccessesUnlessItHasHeldItsTopics(t *testing.T) {
	for _, test := range []struct {
		name                      string
		membershipStart           uint64
		hasTimedOut, hasAnnounced bool
		expected                  []wire.TopicKey
	}{
		{"held", 5, false, false, []wire.TopicKey{1, 3, 3}},
		{"removed", 6, false, false, []wire.TopicKey{3}},
		{"timed out", 5, true, false, []wire.TopicKey{3}},
		{"announced", 5, false, true, []wire.TopicKey{3}},
	} {
		t.Run(test.name, func(t *testing.T) {
			g, token := groupState{join: newGroupJoin()}, wire.Position{Sequence: 5}
			g.join.unstored.add(success{call: wire.GroupCall{Key: 1}, token: token}, 1)
			messages := slices.Repeat([]wire.GroupMessage{{Token: token}}, 3)
			g.running = []*GroupBatch{{Messages: messages, keys: []wire.TopicKey{1, 3, 3}, join: g.join}}
			g.keepUnstoredSuccesses()
			g.late.hasAnnounced = test.hasAnnounced
			g.late.addBatch(g.running[0], test.hasTimedOut)
			g.late.dropOvertakenSuccesses(wire.Position{Sequence: test.membershipStart})
			var reported []wire.TopicKey
			for _, kept := range g.late.interrupted {
				reported = append(reported, kept.call.Key)
			}
			if !slices.Equal(reported, test.expected) {
				t.Errorf("the reported keys are %v, expected %v", reported, test.expected)
			}
		})
	}
}
