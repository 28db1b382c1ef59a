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

// topicWorker is a worker as today's SDK is.
type topicWorker struct {
	*worker
	client           uint64
	recalledKeys     []wire.TopicKey
	tenures          map[wire.ShardID]wire.Position
	storedFrameCount uint64
	silence          time.Duration
}

func (w *topicWorker) RecallTopics(keys []wire.TopicKey) {
	w.recalledKeys = append(w.recalledKeys, keys...)
}
func (w *topicWorker) ConfirmResults(frameCount uint64) { w.storedFrameCount = frameCount }
func (w *topicWorker) MeasureSilence() time.Duration    { return w.silence }

func (w *topicWorker) ChangeAssignment(change *wire.GroupAssignment) {
	for _, changed := range change.Shards {
		if w.tenures[changed.Shard] = changed.Tenure; changed.Tenure.IsZero() {
			delete(w.tenures, changed.Shard)
		}
	}
}

func (w *topicWorker) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	if w.tenures[message.Shard].IsZero() {
		w.Errorf("shard %d has a delivery without an assignment", message.Shard)
	}
	return w.worker.DeliverGroupMessage(message)
}

func (h *harness) joinTopicWorker(client uint64, runningCalls ...wire.GroupCall) *topicWorker {
	w := &topicWorker{worker: &worker{harness: h}, client: client, tenures: make(map[wire.ShardID]wire.Position)}
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: client, TopicWorker: w, RunningCalls: runningCalls,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
		w.member.GrantCredit(1, 4)
	})
	return w
}

func (h *harness) publishTo(topic string, payloads ...string) {
	var contents []wire.Content
	for _, payload := range payloads {
		contents = append(contents, wire.Content{Payload: []byte(payload)})
	}
	h.publishContents(topic, contents...)
}

func (w *worker) requestRetry(failed receivedMessage, delay time.Duration) {
	w.runOnGateway(func() {
		w.member.HandleResult(&wire.GroupResult{
			Outcome: wire.GroupFailed, FirstSequence: failed.Sequence, LastSequence: failed.Sequence,
			DelayMillis: uint32(delay.Milliseconds()), StartedSequence: failed.Sequence, IsSingle: true,
		})
	})
}

// acknowledgeAll returns the payloads of the deliveries that arrive until there is none.
func (w *worker) acknowledgeAll() (payloads []string) {
	for len(w.received) > 0 {
		batch := w.takeBatch()
		for _, message := range batch {
			payloads = append(payloads, string(message.content.Payload))
		}
		w.finishBatch(wire.GroupAcknowledged, batch...)
	}
	return payloads
}

func listNumbers(count, paddingBytes int) (numbers []string) {
	for number := range count {
		numbers = append(numbers, fmt.Sprint(number, strings.Repeat(" ", paddingBytes)))
	}
	return numbers
}

func TestBlockedTopicDelaysNoOtherOfItsShard(t *testing.T) {
	for name, isRetry := range map[string]bool{"slow call": false, "retry": true} {
		t.Run(name, func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(0, 2)
			w, backlog := h.joinTopicWorker(1), listNumbers(1500, 1000)
			h.publishTo(topics[0], backlog[0])
			blocked := w.takeBatch()
			if isRetry {
				w.requestRetry(blocked[0], 15*time.Second)
				blocked = nil
			}
			for part := range slices.Chunk(backlog[1:], 100) {
				h.publishTo(topics[0], part...)
			}
			blocked = append(blocked, w.takeBatch()...)
			h.publishTo(topics[1], "other")
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("other#1")...)
			h.checkEqual("the backlog is not buffered", w.member.CountBufferedBytes() < 64<<10, true)

			h.runFor(15 * time.Second)
			w.received = append(blocked, w.received...)
			h.checkEqual("the backlog arrives in order", slices.Equal(w.acknowledgeAll(), backlog), true)
		})
	}
}

func TestNextOwnerRepeatsOnlyTheBlockedTopics(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 3)
	w := h.joinTopicWorker(1)
	for index, payload := range []string{"delayed", "unfinished", "finished"} {
		h.publishTo(topics[index], payload)
	}
	batch := w.takeBatch()
	w.requestRetry(batch[0], 10*time.Second)
	w.finishBatch(wire.GroupAcknowledged, batch[2])
	w.closeMember(group.Left)
	w = h.addGateway().joinTopicWorker(2)
	h.publishTo(topics[0], "later")
	w.expectBatch("unfinished#1")
	h.runFor(8 * time.Second)
	w.expectBatch("")
	h.runFor(2 * time.Second)
	w.expectBatch("delayed#2 later#1")
}

func TestHandoverWaitsOnlyForRunningTopics(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 3)
	leaving, successor := h.joinTopicWorker(1), h.addGateway()
	h.publishTo(topics[0], "succeeds", "queued")
	h.publishTo(topics[1], "fails")
	batch := leaving.takeBatch()
	h.runOnGateway(func() { leaving.member.Drain(nil) })
	h.checkEqual("recalled topics and assigned shards", []int{len(leaving.recalledKeys), len(leaving.tenures)}, "[2 0]")
	leaving.finishBatch(wire.GroupReturned, batch[1])
	w := successor.joinTopicWorker(2)
	h.publishTo(topics[2], "other")
	h.runFor(time.Minute)
	w.expectBatch("other#1")

	leaving.finishBatch(wire.GroupAcknowledged, batch[0])
	h.checkEqual("the token rises", batch[0].Token.Before(w.expectBatch("queued#1")[0].Token), true)
	leaving.requestRetry(batch[2], 5*time.Second)
	h.runFor(4 * time.Second)
	w.expectBatch("")
	h.runFor(time.Second)
	w.expectBatch("fails#2")
	h.checkEqual("the first gateway has a group", h.gateway.Groups.HasGroups(), false)
}

func TestWorkerKeepsItsShardsAndCallsThroughAnotherGateway(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	dead := h.addGateway()
	before := dead.joinTopicWorker(1)
	h.publishTo(topics[0], "running")
	running, call := before.takeBatch(), wire.GroupCall{Key: wire.ComputeTopicKey([]byte(topics[0]))}
	dead.process.Kill()
	w := h.joinTopicWorker(1, call)
	h.checkEqual("tenures", w.tenures, before.tenures)
	h.publishTo(topics[0], "next")
	h.publishTo(topics[1], "other")
	h.runFor(time.Minute)
	w.expectBatch("other#1")
	w.reportLateBatch(running)
	h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	w.expectBatch("next#1")
}

// Such a worker returns the deliveries of all topics of a shard after a failure, until it gets the recall.
func TestWorkerWithOneCallPerShardGetsEachTopicInOrder(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	w := h.startWorker()
	h.publishTo(topics[0], "fails")
	h.publishTo(topics[1], "a")
	batch := w.takeBatch()
	w.requestRetry(batch[0], time.Minute)
	h.publishTo(topics[1], "b")
	w.expectBatch("")
	w.finishBatch(wire.GroupReturned, batch[1])
	w.expectBatch("a#1 b#1")
}

func TestManyTopicsOfOneShardLeaveCreditForTheCallsOfOtherShards(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	w.grantCredit(1, 4)
	for _, topic := range findTopics(0, 20) {
		h.publishTo(topic, "x")
	}
	h.publish(1, "other")
	w.received = w.expectBatch("x#1 x#1 other#1")
	h.checkEqual("deliveries", len(w.acknowledgeAll()), 21)
}

func TestNoticeFollowsTheMessagesBeforeItsGap(t *testing.T) {
	const retention = 10 * time.Second
	h, topics := newHarness(t, retention, 0), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	h.publishTo(topics[0], "expires")
	w.requestRetry(w.takeBatch()[0], 3*retention)
	h.runFor(2*retention + retention/2)
	h.publishTo(topics[0], "stored")
	h.publishTo(topics[1], "other")
	running := w.expectBatch("other#1")
	h.runFor(retention/2 + time.Second)
	w.expectBatch("")
	w.finishBatch(wire.GroupAcknowledged, running...)
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("expired[0]")...)
	w.requestRetry(w.expectBatch("stored#1")[0], time.Millisecond)
	w.expectBatch("stored#2")
}

func TestDeliveriesBeforeTheCreditLeaveNoCallIdle(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinTopicWorker(1)
	w.grantCredit(1, 1)
	h.publish(0, repeatPayload(8)...)
	w.takeBatch()
	w.grantCredit(1, 2)
	h.publish(0, "waits")
	h.publish(1, "other")
	w.expectBatch("other#1")
}
