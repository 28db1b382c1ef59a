package group_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// reconnectingWorker models an SDK worker whose gateways fail. All its calls succeed. Each payload is the message's
// number in its topic, from 1.
type reconnectingWorker struct {
	*topicWorker
	base   *harness
	random *rand.Rand
	// lossRatio is the probability that a report omits a success, as it does at the limits of the SDK and the gateway.
	lossRatio float64
	topics    []*modelTopic
	// frameCount counts the results and reports of the current join.
	frameCount               uint64
	repeatCount, noticeCount int
}

type modelTopic struct {
	name string
	// startedCount is the highest number in a call, and lastNumber that of the last call.
	publishedCount, startedCount, lastNumber int
	// noticeCount is the worker's at the last call.
	noticeCount int
	// running is nil between calls. isEarlierJoin means that its gateway has failed.
	running       *receivedMessage
	isEarlierJoin bool
	unstored      []modelSuccess
}

type modelSuccess struct {
	receivedMessage
	frameCount uint64
}

func (t *modelTopic) getCall() wire.GroupCall {
	return wire.GroupCall{Key: wire.ComputeTopicKey([]byte(t.name))}
}

func (w *reconnectingWorker) startCall(topic *modelTopic) {
	index := slices.IndexFunc(w.received, func(m receivedMessage) bool {
		return m.Gap != wire.GapNone || string(m.Topic) == topic.name
	})
	if index < 0 || topic.running != nil {
		return
	}
	message := w.received[index]
	if w.received = slices.Delete(w.received, index, index+1); message.Gap != wire.GapNone {
		w.noticeCount++
		w.sendAcknowledgment(message)
		return
	}
	topic.running, topic.isEarlierJoin, topic.noticeCount = &message, false, w.noticeCount
	topic.lastNumber, _ = strconv.Atoi(string(message.content.Payload))
	if topic.lastNumber <= topic.startedCount {
		w.repeatCount++
	} else if topic.startedCount++; topic.lastNumber != topic.startedCount {
		w.Fatalf("topic %s has number %d, expected at most %d", topic.name, topic.lastNumber, topic.startedCount)
	}
}

func (w *reconnectingWorker) sendAcknowledgment(message receivedMessage) {
	w.frameCount++
	w.process.Call(func() { w.sendResults(wire.GroupAcknowledged, message) })
}

func (w *reconnectingWorker) sendReport(message receivedMessage) {
	if w.random.Float64() >= w.lossRatio {
		w.frameCount++
		w.process.Call(func() { w.member.HandleLateAcknowledgment(describeLateBatch([]receivedMessage{message})) })
	}
}

func (w *reconnectingWorker) endCall(topic *modelTopic) {
	w.process.Call(func() { w.member.EndCalls([]wire.GroupCall{topic.getCall()}) })
}

func (w *reconnectingWorker) finishCall(topic *modelTopic) {
	message := topic.running
	switch topic.running = nil; {
	case message == nil:
		return
	case topic.isEarlierJoin:
		w.sendReport(*message)
		w.endCall(topic)
	default:
		w.sendAcknowledgment(*message)
	}
	topic.unstored = append(topic.unstored, modelSuccess{*message, w.frameCount})
}

// replaceGateway follows the rules of docs/protocol.md for the unconfirmed successes.
func (w *reconnectingWorker) replaceGateway() {
	w.process.Kill()
	var calls []wire.GroupCall
	for _, topic := range w.topics {
		var lastToken wire.Position
		if topic.isEarlierJoin = true; topic.running != nil {
			lastToken = topic.running.Token
		} else if len(topic.unstored) > 0 {
			lastToken = topic.unstored[len(topic.unstored)-1].Token
		}
		topic.unstored = slices.DeleteFunc(topic.unstored, func(success modelSuccess) bool {
			return success.frameCount <= w.storedFrameCount || success.Token != lastToken
		})
		if topic.running != nil || len(topic.unstored) > 0 {
			calls = append(calls, topic.getCall())
		}
	}
	w.topicWorker, w.frameCount = w.base.addGateway().joinTopicWorker(1, calls...), 0
	w.grantCredit(8, len(w.topics))
	for _, topic := range w.topics {
		for index := range topic.unstored {
			w.sendReport(topic.unstored[index].receivedMessage)
			topic.unstored[index].frameCount = w.frameCount
		}
		if topic.running == nil {
			w.endCall(topic)
		}
	}
}

// runFailingGateways purges only topics whose messages have all been in a call.
func runFailingGateways(t *testing.T, seed uint64, lossRatio float64, hasPurges bool) *reconnectingWorker {
	h := newHarness(t, 0, 0)
	w := &reconnectingWorker{
		topicWorker: h.addGateway().joinTopicWorker(1), base: h, random: rand.New(rand.NewPCG(seed, 0)),
		lossRatio: lossRatio,
	}
	w.grantCredit(8, 4)
	for _, name := range findTopics(0, 4) {
		w.topics = append(w.topics, &modelTopic{name: name})
	}
	for range 6 {
		for range 40 {
			switch topic, draw := w.topics[w.random.IntN(len(w.topics))], w.random.IntN(21); {
			case draw < 2:
				h.publishTo(topic.name, fmt.Sprint(topic.publishedCount+1), fmt.Sprint(topic.publishedCount+2))
				topic.publishedCount += 2
			case draw < 12:
				w.finishCall(topic)
				w.startCall(topic)
			case draw < 14:
				w.finishCall(topic)
			case draw < 15:
				h.runFor(time.Duration(w.random.Int64N(int64(wire.GroupHeartbeatInterval))))
			case draw < 16:
				for _, purged := range w.topics {
					if hasPurges && purged.startedCount == purged.publishedCount {
						h.purgeTopic(purged.name)
					}
				}
			case draw < 19:
				w.replaceGateway()
			default:
				h.runFor(time.Millisecond)
			}
		}
		w.expectNewestMessages()
	}
	return w
}

// expectNewestMessages handles deliveries until there is none. A notice may replace a topic's last repetitions.
func (w *reconnectingWorker) expectNewestMessages() {
	for isIdle := false; !isIdle; isIdle = len(w.received) == 0 {
		for _, topic := range w.topics {
			w.finishCall(topic)
			w.startCall(topic)
			w.finishCall(topic)
		}
		// A notice waits for the gaps of other shards.
		w.world.RunUntil(time.Second, func() bool { return len(w.received) > 0 })
	}
	for _, topic := range w.topics {
		if topic.lastNumber != topic.publishedCount && topic.noticeCount == w.noticeCount {
			w.Fatalf("topic %s ends with number %d, expected %d", topic.name, topic.lastNumber, topic.publishedCount)
		}
	}
}

const failingGatewaySeedCount = 40

func TestCompleteReportsGiveNoRepetitionAndNoNoticeUnderRepeatedGatewayFailures(t *testing.T) {
	for seed := range uint64(failingGatewaySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := runFailingGateways(t, seed, 0, true)
			if w.noticeCount > 0 || w.repeatCount > 0 {
				t.Errorf("noticeCount=%d and repeatCount=%d, expected 0", w.noticeCount, w.repeatCount)
			}
		})
	}
}

func TestTopicsEndWithTheirNewestMessagesUnderIncompleteReports(t *testing.T) {
	for seed := range uint64(failingGatewaySeedCount) {
		for _, hasPurges := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d,hasPurges=%t", seed, hasPurges), func(t *testing.T) {
				if w := runFailingGateways(t, seed, 0.3, hasPurges); !hasPurges && w.noticeCount > 0 {
					t.Errorf("noticeCount=%d without a purge, expected 0", w.noticeCount)
				}
			})
		}
	}
}

// The worker has the previous release's SDK, and reports its batch after another member has repeated "a".
func TestUnkeyedReportPassesNoMessageAfterARepeatedOne(t *testing.T) {
	for _, test := range []struct {
		name                          string
		isInterrupted, isSecondKilled bool
	}{
		{"killed gateway", false, false},
		{"stopped gateway", true, false},
		{"stopped gateway, and the next is killed", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			first, second := h.addGateway(), h.addGateway()
			late := first.startWorker()
			h.publish(0, "a", "b")
			batch := late.expectBatch("a#1 b#1")
			if late.mayFail = true; test.isInterrupted {
				first.runOnGateway(first.gateway.Groups.InterruptMembers)
			}
			first.process.Kill()
			w := second.joinTopicWorker(1)
			h.world.RunUntil(time.Minute, func() bool { return len(w.received) > 0 })
			repeated := w.takeBatch()[0]
			call := wire.GroupCall{Key: wire.ComputeTopicKey(repeated.Topic)}
			if test.isSecondKilled {
				second.process.Kill()
			} else {
				w.finishBatch(wire.GroupAcknowledged, repeated)
				w.closeMember(group.Moved)
			}

			w = h.joinTopicWorker(1, call)
			late = h.startWorker()
			late.reportLateBatch(batch)
			late.closeMember(group.Left)
			if test.isSecondKilled {
				w.reportLateBatch([]receivedMessage{repeated})
			}
			h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
			h.runFor(time.Second)
			w.expectBatch("b#1")
		})
	}
}

// The first report lacks "a". Its repetition is neither stored nor reported, and "b" is purged before it can follow.
func TestRemovedMessageAfterARepeatedOneGivesANotice(t *testing.T) {
	for _, hasKeys := range []bool{true, false} {
		t.Run(fmt.Sprint("hasKeys=", hasKeys), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			batch := h.startCallsAndKillGateway(findTopic(0), "a", "b")
			call, second := wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)}, h.addGateway()
			w := second.joinTopicWorker(1, call)
			if hasKeys {
				w.reportLateBatch(batch[1:])
			} else {
				w.worker.reportLateBatch(batch[1:])
			}
			second.process.Call(func() { w.member.EndCalls([]wire.GroupCall{call}) })
			h.world.RunUntil(time.Second, func() bool { return len(w.received) > 0 })
			w.expectBatch("a#1 b#1")
			second.process.Kill()
			h.purgeTopic(findTopic(0))
			w = h.joinTopicWorker(1)
			h.runFor(time.Second)
			w.expectBatch("purged[0]")
		})
	}
}
