package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func (h *harness) listDeadLetters() (letters []group.DeadLetterInfo, pageCount int) {
	for cursor := new(group.DeadLetterCursor); cursor != nil; pageCount++ {
		h.checkEqual("error of the listing", h.runOperation(func(groups *group.Groups, done func(error)) {
			groups.ListDeadLetters(workGroupID, *cursor, func(page group.DeadLetterPage, err error) {
				letters, cursor = append(letters, page.DeadLetters...), page.Next
				done(err)
			})
		}), nil)
	}
	return letters, pageCount
}

func (h *harness) countStoredDeadLetters() (count int) {
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		count += state.GetDeadLetters().CountLetters()
	}
	return count
}

func TestValidMessageOutlastsALongOutage(t *testing.T) {
	const retention = 10 * time.Minute
	h := newHarness(t, retention, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	reader.isValid, w.isValid = func(string) bool { return true }, func(string) bool { return false }
	h.publish(0, "valid")
	h.runFor(3 * retention)
	reader.expectBatch("valid#1")
	w.takeBatch()
	w.isValid = reader.isValid
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, "[1 <nil>]")
	w.expectBatch("valid#1")
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
}

func TestDiscardAndDeletionRemoveDeadLetters(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startFailingWorker()
	h.causeDeadLetter()
	for _, expected := range []string{"[1 <nil>]", "[0 <nil>]"} {
		count, err := h.discardDeadLetters()
		h.checkEqual("count and error of a discard", []any{count, err}, expected)
	}
	w.takeBatch()
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error of a redelivery", []any{count, err}, "[0 <nil>]")
	w.expectBatch("")

	h.causeDeadLetter()
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
	w.closeMember(group.Left)
	h.checkEqual("error", h.deleteGroup(), nil)
	h.checkEqual("dead letters after the deletion", h.countStoredDeadLetters(), 0)
}

func TestGroupKeepsANotificationOnWhichItFails(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, _ := h.startDeadLetterReader(), h.startFailingWorker()
	reader.isValid = func(string) bool { return false }
	h.causeDeadLetter()
	h.runFor(3 * time.Minute)
	h.checkEqual("dead letters of both groups", h.countStoredDeadLetters(), 2)
}

// fillShardWithDeadLetters publishes count large messages on which w fails, and returns their numbers.
func (w *worker) fillShardWithDeadLetters(count, payloadBytes int) (numbers []string) {
	w.isValid = func(payload string) bool { return payload == "valid" }
	for index := range count {
		numbers = append(numbers, fmt.Sprintf("%03d", index))
		// Each has its own topic, for the topics' quota.
		w.publishContents(findTopics(0, count)[index], wire.Content{
			Payload: []byte(numbers[index] + strings.Repeat("x", payloadBytes-len(numbers[index]))),
		})
		for range 6 {
			w.publish(1, "valid")
			w.runFor(500 * time.Millisecond)
		}
		w.takeBatch()
	}
	return numbers
}

func TestShardWaitsAtTheQuotaOfDeadLetters(t *testing.T) {
	for _, test := range []struct {
		name                        string
		limitBytes                  int64
		payloadBytes, expectedCount int
	}{
		{"quota of the shard", 1 << 30, wire.MaxPayloadBytes, 15},
		{"part of the memory", 50 << 20, wire.MaxPayloadBytes / 2, 10},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarnessWithMemoryLimit(t, 0, 0, test.limitBytes)
			w := h.startWorker()
			numbers := w.fillShardWithDeadLetters(test.expectedCount+2, test.payloadBytes)
			letters, pageCount := h.listDeadLetters()
			h.checkEqual("dead letters", len(letters), test.expectedCount)
			h.checkEqual("has several pages", pageCount > 1, true)
			for index, letter := range letters {
				h.checkEqual("listed payload", (*letter.Payload)[:3], numbers[index])
			}
			problems := fmt.Sprint(h.broker.ListProblems())
			h.checkEqual("is reported in "+problems, strings.Contains(problems, `messages of group "work" wait`), true)

			// The two waiting messages need no operator once their cause has ended.
			var handled []string
			w.isValid = func(payload string) bool {
				handled = append(handled, payload[:3])
				return true
			}
			h.runFor(5 * time.Second)
			// Their topics differ, so they have no order.
			slices.Sort(handled)
			h.checkEqual("handled messages", handled, numbers[test.expectedCount:])
			count, err := h.redeliverDeadLetters()
			h.checkEqual("count and error", []any{count, err}, []any{test.expectedCount, nil})
			h.runFor(time.Second)
			h.checkEqual("handled messages", handled, slices.Concat(numbers[test.expectedCount:], numbers[:count]))
		})
	}
}

func TestDeadLetterStaysUntilItsRedeliveryIsAcknowledged(t *testing.T) {
	const retention = time.Minute
	h := newHarness(t, retention, 0)
	w := h.startFailingWorker()
	h.causeDeadLetter()
	w.closeMember(group.Left)
	expectRedeliveries := func(when string, expected int) {
		h.Helper()
		count, err := h.redeliverDeadLetters()
		h.checkEqual("count and error "+when, []any{count, err}, []any{expected, nil})
	}
	expectRedeliveries("at first", 1)
	expectRedeliveries("while the copy is stored", 0)
	h.runFor(2 * retention)
	letters, _ := h.listDeadLetters()
	h.checkEqual("dead letters after the copy's expiry", len(letters), 1)

	w = h.startWorker()
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("expired[0]")...)
	h.checkEqual("dead letters after the notice", h.countStoredDeadLetters(), 1)
	expectRedeliveries("after the copy's expiry", 1)
	running := w.expectBatch("poison#1")
	h.checkEqual("dead letters during the call", h.countStoredDeadLetters(), 1)
	w.finishBatch(wire.GroupAcknowledged, running...)
	h.checkEqual("dead letters after the acknowledgment", h.countStoredDeadLetters(), 0)
}

func TestLateAcknowledgmentOfARedeliveryRemovesItsDeadLetter(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startFailingWorker()
	h.causeDeadLetter()
	w.takeBatch()
	w.isValid = nil
	_, err := h.redeliverDeadLetters()
	h.checkEqual("error", err, nil)
	running := w.expectBatch("poison#1")
	w.closeMember(group.Moved)
	next := h.startWorker()
	next.reportLateBatch(running)
	h.runFor(5 * time.Second)
	next.expectBatch("")
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
}

// The copies wait behind the failing message of their topic, so they must leave it room.
func TestRedeliveryFreesTheQuotaOfDeadLetters(t *testing.T) {
	const limitCount = 15
	h := newHarnessWithMemoryLimit(t, 0, 0, 1<<30)
	w := h.startWorker()
	w.fillShardWithDeadLetters(limitCount, wire.MaxPayloadBytes)
	w.closeMember(group.Left)
	_, err := h.redeliverDeadLetters()
	h.checkEqual("error", err, nil)
	h.checkEqual("error of a seek", h.seekGroup(0), nil)
	h.startFailingWorker()
	h.publishContents(findTopics(0, limitCount+1)[limitCount], wire.Content{Payload: make([]byte, wire.MaxPayloadBytes)})
	h.publish(1, "valid")
	h.runFor(3 * time.Second)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), limitCount+1)
}
