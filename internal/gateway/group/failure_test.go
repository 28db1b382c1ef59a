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

func TestRetriesAreWholeBatchesOnceAndThenSerial(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	h.publish(0, "a", "b")
	w.closeMember(group.Failed)
	w = h.startWorker()
	w.expectBatch("a#2 b#2")
	w.closeMember(group.Failed)
	w = h.startWorker()
	h.publish(1, "other")
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("a#3 other#1")...)
	w.expectBatch("b#3")
}

func TestBatchesOfRetriesGrowWithTheirSuccesses(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	w.grantCredit(1000, 1)
	h.publish(0, repeatPayload(500)...)
	for range 2 {
		w.finishBatch(wire.GroupFailed, w.takeBatch()...)
		h.runFor(time.Second)
	}
	h.checkEqual("batch sizes", w.acknowledgeBatches(0), []int{1, 2, 4, 8, 16, 32, 64, 128, 245})
}

func TestSuccessAfterAFailedSerialRetryEndsTheSerialRetries(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	h.publish(0, "a", "b", "c")
	for range 3 {
		w.finishBatch(wire.GroupFailed, w.takeBatch()...)
		h.runFor(time.Second)
	}
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("a#4")...)
	w.expectBatch("b#2 c#2")
}

func TestFailureDelaysOnlyItsShardWithABackoff(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startFailingWorker()
	h.publish(0, "poison")
	h.runFor(500 * time.Millisecond)
	h.publish(1, "valid")
	h.publish(0, "valid")
	w.expectBatch("poison#1 poison#2 poison#3 valid#1")
}

func TestDeadLetterWithEvidence(t *testing.T) {
	longTopic := "job/" + strings.Repeat("x", wire.MaxTopicBytes-len("job/"))
	for _, test := range []struct {
		name, topic string
		expected    string
	}{
		{"short topic", "job/1", "dead-letter/work/job/1"},
		{"long topic", longTopic, "dead-letter/work/" + longTopic},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			reader, _ := h.startDeadLetterReader(), h.startFailingWorker()
			h.publishContents(test.topic, wire.Content{
				Publisher: []byte("phone"), Headers: wire.Headers(nil).Add("dead-letter-topic", "forged").Add("trace", "7"), Payload: []byte("poison"),
			})
			h.publish((int(wire.HashToShard([]byte(test.topic), shardCount))+1)%shardCount, "valid")
			h.runFor(2 * time.Second)
			deadLetter := reader.expectBatch("poison#1")[0]
			h.checkEqual("topic", string(deadLetter.Topic), test.expected)
			h.checkEqual("publisher, whom brokers charge", string(deadLetter.content.Publisher), "service")
			var headers []string
			for name, value := range deadLetter.content.Headers.All() {
				if string(name) != "dead-letter-position" && string(name) != wire.DeadLetterStoredHeader {
					headers = append(headers, fmt.Sprintf("%s=%s", name, value))
				}
			}
			h.checkEqual("headers", headers, []string{
				"dead-letter-topic=" + test.topic, "dead-letter-reason=failed", "dead-letter-publisher=phone",
				"dead-letter-group=" + workGroupID, "dead-letter-attempts=5", "trace=7",
			})
		})
	}
}

func TestOutageGivesOneDeadLetterPerTwoMinutes(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, workers := h.startDeadLetterReader(), []*worker{h.startFailingWorker(), h.startFailingWorker()}
	for shard := range shardCount {
		h.publish(shard, "valid")
	}
	for shard := range shardCount {
		h.publish(shard, "needs the database")
	}
	h.runFor(119 * time.Second)
	h.checkEqual("dead letters after 119 s", len(reader.received), 0)
	h.runFor(181 * time.Second)
	h.checkEqual("dead letters after 300 s", len(reader.received), 2)
	handledCount := 0
	for _, w := range workers {
		w.isValid = func(string) bool {
			handledCount++
			return true
		}
	}
	h.runFor(3 * time.Second)
	h.checkEqual("handled messages and dead letters after the outage", []int{handledCount, len(reader.received)}, []int{shardCount - 2, 2})
}

func TestShortRecoveriesDuringAnOutageGiveNoDeadLetter(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	w.grantCredit(1000, 1)
	successCount := 0
	w.isValid = func(string) bool {
		successCount--
		return successCount >= 0
	}
	for shard := range shardCount {
		h.publish(shard, repeatPayload(5)...)
	}
	for range 4 {
		h.runFor(10 * time.Second)
		successCount = 1
	}
	reader.expectBatch("")
}

func TestMessageThatCrashesASlowlyRestartingWorkerStopsNoOtherShard(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader := h.startDeadLetterReader()
	h.publish(0, "poison")
	h.publish(1, "valid")
	var calls []receivedMessage
	for range wire.DefaultMaxAttemptCount + 1 {
		w := h.startWorker()
		// The worst order: the handler starts with the poison whenever it has it.
		slices.SortFunc(w.received, func(a, b receivedMessage) int { return int(a.Shard) - int(b.Shard) })
		for index := 0; index < len(w.received); index++ {
			calls = append(calls, w.received[index])
			if w.received[index].Shard == 0 {
				break
			}
			w.finishBatch(wire.GroupAcknowledged, w.received[index])
		}
		w.closeMember(group.Failed)
		h.runFor(10 * time.Second)
	}
	h.checkEqual("calls", calls, "[poison#1 poison#2 poison#3 valid#3 poison#4 poison#5]")
	reader.expectBatch("poison#1")
}

func TestBrokenWorkerLendsItsShards(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, healthy, broken := h.startDeadLetterReader(), h.startFailingWorker(), h.startWorker()
	broken.isValid = func(string) bool { return false }
	for shard := range shardCount {
		h.publish(shard, "valid")
	}
	h.runFor(time.Second)
	h.checkEqual("messages of the healthy worker", len(healthy.received), shardCount)
	reader.expectBatch("")
}

func TestRefusedDeadLetterDelaysOnlyItsShard(t *testing.T) {
	const retention = 20 * time.Second
	h := newHarness(t, retention, 0)
	w := h.startFailingWorker()
	for payloadBytes := topicQuotaBytes / 8; payloadBytes > 0; payloadBytes /= 8 {
		for range 9 {
			h.publishContents("dead-letter/work/"+findTopic(0), wire.Content{Payload: make([]byte, payloadBytes)})
		}
	}
	h.runFor(retention / 2)
	h.publish(0, "poison")
	h.publish(1, "valid")
	h.runFor(3 * time.Second)
	w.takeBatch()
	h.publish(0, "valid")
	h.publish(2, "valid")
	h.checkEqual("shard that continues at once", w.expectBatch("valid#1")[0].Shard, 2)
	h.runFor(retention / 2)
	h.checkEqual("shard that continues once the quota has room", w.expectBatch("valid#1")[0].Shard, 0)
}

func TestDisconnectDelaysTheShardOfTheOldestDeliveryAndCountsNoAttempt(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publish(0, "oldest")
	for range 3 {
		w := h.startWorker()
		h.runFor(time.Second)
		w.expectBatch("oldest#1")
		w.closeMember(group.Disconnected)
	}
	h.publish(1, "other")
	w := h.startWorker()
	w.expectBatch("other#1")
	h.runFor(100 * time.Millisecond)
	w.expectBatch("oldest#1")
}

func TestSuccessBeforeAnOutageIsNoEvidenceAgainstTheMessagesOfKilledWorkers(t *testing.T) {
	for name, succeedingShard := range map[string]int{"predecessor": 0, "other shard": 1} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			reader := h.startDeadLetterReader()
			h.publish(succeedingShard, "valid")
			h.publish(0, "needs the database")
			for range 2 {
				h.startWorker().closeMember(group.Failed)
			}
			w := h.startWorker()
			for hasSucceeded := false; !hasSucceeded; h.runFor(settleDuration) {
				for _, message := range w.takeBatch() {
					if string(message.content.Payload) != "valid" {
						w.finishBatch(wire.GroupReturned, message)
						continue
					}
					w.isValid = func(string) bool { return false }
					w.finishBatch(wire.GroupAcknowledged, message)
					hasSucceeded = true
				}
			}
			h.runFor(time.Minute)
			if len(w.received) <= wire.DefaultMaxAttemptCount {
				t.Errorf("the outage has %d attempts, expected more than %d", len(w.received), wire.DefaultMaxAttemptCount)
			}
			reader.expectBatch("")
		})
	}
}

func TestKillAfterAnOutageGivesNoDeadLetter(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startFailingWorker()
	h.publish(0, "needs the database")
	h.runFor(10 * time.Second)
	h.publish(1, "valid")
	w.isValid = nil
	w.takeBatch()
	h.runFor(3 * time.Second)
	h.checkEqual("deliveries in flight at the kill", len(w.received), 1)
	w.closeMember(group.Failed)
	successor := h.startWorker()
	h.runFor(3 * time.Second)
	reader.expectBatch("")
	h.checkEqual("deliveries of the successor", len(successor.received), 1)
}

// killAtNextAttempt acknowledges the other shards' messages, and kills the worker once it has one of shard 0.
func (w *worker) killAtNextAttempt() {
	for range 500 {
		w.publish(1, "valid")
		batch := w.takeBatch()
		others := slices.DeleteFunc(slices.Clone(batch), func(message receivedMessage) bool { return message.Shard == 0 })
		w.finishBatch(wire.GroupAcknowledged, others...)
		if len(others) < len(batch) {
			break
		}
	}
	w.closeMember(group.Failed)
}

func TestKillsDoNotAddToTheFailuresOfAnOutage(t *testing.T) {
	for name, failInOutage := range map[string]func(h *harness){
		"retries": func(h *harness) {
			w := h.startFailingWorker()
			h.publish(0, "needs the database")
			h.runFor(10 * time.Second)
			w.closeMember(group.Left)
		},
		"failed batches": func(h *harness) {
			h.publish(0, "valid", "needs the database")
			w := h.startWorker()
			for range 2 {
				w.finishBatch(wire.GroupFailed, w.takeBatch()...)
				h.runFor(time.Second)
			}
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("valid#3")...)
			w.closeMember(group.Left)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			reader := h.startDeadLetterReader()
			failInOutage(h)
			for range wire.DefaultMaxAttemptCount {
				reader.expectBatch("")
				h.startWorker().killAtNextAttempt()
				// The next holder publishes a dead letter.
				h.startWorker().closeMember(group.Left)
			}
			reader.expectBatch("needs the database#1")
		})
	}
}

func TestDeadLetterNeedsAFailureOfASecondMember(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, failing, other := h.startDeadLetterReader(), h.startFailingWorker(), h.startWorker()
	for shard := range shardCount {
		h.publish(shard, "valid")
	}
	other.acknowledgeBatches(0)
	own := failing.takeBatch()
	h.publish(int(own[0].Shard), "needs a newer worker")
	h.publish(int(own[1].Shard), "valid")
	// A borrower returns the message if its gateway drains.
	for _, outcome := range []wire.GroupOutcome{wire.GroupReturned, wire.GroupFailed} {
		reader.expectBatch("")
		for range 20 {
			h.runFor(time.Second)
			other.finishBatch(outcome, other.takeBatch()...)
		}
	}
	reader.expectBatch("needs a newer worker#1")
}
