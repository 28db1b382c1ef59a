package group_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	shardCount      = 8
	topicQuotaBytes = 4 << 20
	// settleDuration is the simulated time that each step gets for its effects.
	settleDuration = 20 * time.Millisecond
)

// harness is one broker and one gateway on a simulated network. Its workers are sinks that the test controls.
type harness struct {
	*testing.T
	world         *simnet.World
	process       *simnet.Process
	gateway       *engine.Engine
	broker        *broker.Broker
	brokerProcess *simnet.Process
	table         assignment.Table
	// config is that of gateway.
	config engine.Config
	// lastID names the next producer or worker.
	lastID            uint64
	addedGatewayCount uint64
}

// newHarness takes 0 for the default retention and for wire.PeerProtocolVersion.
func newHarness(t *testing.T, retention time.Duration, finalizedVersion int) *harness {
	return newHarnessWithMemoryLimit(t, retention, finalizedVersion, 0)
}

func newHarnessWithMemoryLimit(t *testing.T, retention time.Duration, finalizedVersion int, limitBytes int64) *harness {
	t.Parallel()
	h := &harness{T: t, world: simnet.NewWorld(rand.New(rand.NewPCG(1, 1)))}
	brokerInfo := wire.NodeInfo{ID: 1, Name: "broker", Address: "broker", Roles: wire.RoleBroker}
	table := assignment.Table{Version: 1, Directory: wire.Directory{Version: 1, Brokers: []wire.NodeInfo{brokerInfo}}}
	for shard := range shardCount {
		members := []wire.Member{{ID: wire.MemberID(shard + 1), Node: brokerInfo.ID}}
		table.Shards = append(table.Shards, assignment.Shard{Generation: 1, Founders: members, Members: members, Target: members})
	}
	for _, info := range []wire.NodeInfo{brokerInfo, {ID: 2, Name: "gateway", Address: "gateway", Roles: wire.RoleIngress | wire.RoleEgress}} {
		h.config = engine.Config{
			Self: info, Directory: table.Directory, Logger: slog.New(slog.DiscardHandler),
			FinalizedVersion: finalizedVersion,
			Cluster: wire.Cluster{
				ID: 1, ShardCount: shardCount, ReplicaCount: 1, Retention: cmp.Or(retention, 10*time.Minute),
			},
			Broker: broker.Config{OnHeap: true, TopicQuotaBytes: topicQuotaBytes, MemoryLimitBytes: limitBytes},
		}
		h.startNode()
		if info.ID == brokerInfo.ID {
			h.broker, h.brokerProcess, h.table = h.gateway.Broker, h.process, table
			h.process.Call(func() { h.broker.ApplyTable(&table) })
		}
	}
	h.runFor(time.Second)
	return h
}

// startNode sets process and gateway to a new node with config.
func (h *harness) startNode() {
	h.process = h.world.StartProcess(h.config.Self.Address)
	h.config.Clock, h.config.Network, h.config.Random = &h.process.Clock, h.process, rand.New(rand.NewPCG(uint64(h.config.Self.ID), 0))
	h.gateway = engine.New(h.config)
	h.process.Machine, h.process.AcceptPeer = h.gateway, h.gateway.AcceptPeer
}

// addGateway returns a harness for a further gateway of the same cluster.
func (h *harness) addGateway() *harness {
	h.addedGatewayCount++
	other, name := *h, fmt.Sprint("other-", h.addedGatewayCount)
	other.config.Self.ID += wire.NodeID(h.addedGatewayCount)
	other.config.Self.Name, other.config.Self.Address = name, name
	other.lastID += h.addedGatewayCount << 16
	other.startNode()
	h.runFor(time.Second)
	return &other
}

func (h *harness) runFor(duration time.Duration) {
	h.world.RunUntil(duration, func() bool { return false })
}

func (h *harness) runOnGateway(action func()) {
	h.process.Call(action)
	h.runFor(settleDuration)
}

func (h *harness) checkEqual(name string, actual, expected any) {
	h.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		h.Fatalf("%s = %.500s, expected %v", name, fmt.Sprint(actual), expected)
	}
}

// findTopics returns count topics of shard that the filter job/+ matches.
func findTopics(shard, count int) (topics []string) {
	for number := 0; len(topics) < count; number++ {
		if topic := fmt.Sprint("job/", number); wire.HashToShard([]byte(topic), shardCount) == wire.ShardID(shard) {
			topics = append(topics, topic)
		}
	}
	return topics
}

func findTopic(shard int) string { return findTopics(shard, 1)[0] }

func (*harness) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}
func (*harness) ResumeProposals()                                             {}

func (h *harness) publishContents(topic string, contents ...wire.Content) {
	h.runOnGateway(func() {
		for _, content := range contents {
			h.proposePublish(topic, content)
		}
	})
}

// proposePublish must run on the gateway.
func (h *harness) proposePublish(topic string, content wire.Content) {
	h.lastID++
	command := wire.PublishCommand{
		Producer: h.lastID, PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1}, Topic: []byte(topic),
		Content: content.Append(nil),
	}
	shard := wire.HashToShard(command.Topic, shardCount)
	if !h.gateway.Ingress.Propose(h, ingress.Tag{}, shard, command.Append(nil)) {
		h.Fatalf("ingress refused a publish to %q", topic)
	}
}

func (h *harness) publish(shard int, payloads ...string) {
	var contents []wire.Content
	for _, payload := range payloads {
		contents = append(contents, wire.Content{Payload: []byte(payload)})
	}
	h.publishContents(findTopic(shard), contents...)
}

// receivedMessage is a copy of a delivery.
type receivedMessage struct {
	wire.GroupMessage
	content wire.Content
}

// String returns the payload and the attempt, or the reason and the shards of a gap.
func (m receivedMessage) String() string {
	if m.Gap != wire.GapNone {
		return fmt.Sprint(m.Gap.String(), slices.Collect(m.GetGapShards().All))
	}
	return fmt.Sprintf("%s#%d", m.content.Payload, m.Attempt)
}

// worker is a group.Sink.
type worker struct {
	*harness
	member *group.Member
	// received has the deliveries that the test has not taken.
	received       []receivedMessage
	recalledShards []wire.ShardID
	// isValid, if set, answers each delivery at once: with an acknowledgment if it is true, and otherwise with a failure.
	isValid func(payload string) bool
	// mayFail permits HandleGroupFailure.
	mayFail bool
	// maxPayloadBytes, unless 0, makes larger messages group.TooLarge.
	maxPayloadBytes int
	// dropsMessages makes each message group.Expired.
	dropsMessages bool
}

func (h *harness) joinGroup(pattern, name string) *worker {
	w := &worker{harness: h}
	h.lastID++
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: pattern, Name: name, Principal: "service", Client: h.lastID << 32,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	h.runFor(300 * time.Millisecond)
	return w
}

func (h *harness) startWorker() *worker { return h.joinGroup("job/+", "work") }

// startFailingWorker returns a worker that fails on each payload but "valid".
func (h *harness) startFailingWorker() *worker {
	w := h.startWorker()
	w.isValid = func(payload string) bool { return payload == "valid" }
	return w
}

func (h *harness) startDeadLetterReader() *worker { return h.joinGroup("dead-letter/work/#", "audit") }

func (*worker) ConfirmJoin()                                {}
func (*worker) UpdateUsage()                                {}
func (*worker) ReportOversizeMessage(string, wire.Position) {}

func (w *worker) HandleGroupFailure(status wire.Status, detail string) {
	if !w.mayFail {
		w.Errorf("a member ended with %v: %s", status, detail)
	}
}

func (w *worker) RecallShards(shards wire.ShardList) {
	w.recalledShards = slices.AppendSeq(w.recalledShards, shards.All)
}

func (w *worker) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	copied := receivedMessage{GroupMessage: *message}
	copied.Topic, copied.Content = slices.Clone(message.Topic), slices.Clone(message.Content)
	_ = copied.content.Decode(copied.Content) // A gap has no content.
	if w.maxPayloadBytes > 0 && len(copied.content.Payload) > w.maxPayloadBytes {
		return group.TooLarge
	}
	if w.dropsMessages {
		return group.Expired
	}
	w.received = append(w.received, copied)
	if w.isValid != nil {
		outcome := wire.GroupFailed
		if w.isValid(string(copied.content.Payload)) {
			outcome = wire.GroupAcknowledged
		}
		w.world.Schedule(time.Millisecond, func() { w.process.Call(func() { w.sendResults(outcome, copied) }) })
	}
	return group.Sent
}

func (w *worker) sendResults(outcome wire.GroupOutcome, batch ...receivedMessage) {
	for _, message := range batch {
		w.member.HandleResult(&wire.GroupResult{
			Outcome: outcome, FirstSequence: message.Sequence, LastSequence: message.Sequence,
			StartedSequence: batch[len(batch)-1].Sequence, IsSingle: len(batch) == 1,
		})
	}
	w.member.Resume()
}

func (w *worker) finishBatch(outcome wire.GroupOutcome, batch ...receivedMessage) {
	w.runOnGateway(func() { w.sendResults(outcome, batch...) })
}

func (w *worker) takeBatch() []receivedMessage {
	batch := w.received
	w.received = nil
	return batch
}

// expectBatch takes the deliveries, which must print as expected.
func (w *worker) expectBatch(expected string) []receivedMessage {
	w.Helper()
	w.checkEqual("deliveries", w.received, "["+expected+"]")
	return w.takeBatch()
}

// acknowledgeBatches acknowledges whatever has arrived after each handlingTime, and returns the sizes.
func (w *worker) acknowledgeBatches(handlingTime time.Duration) (batchSizes []int) {
	for len(w.received) > 0 {
		batch := w.takeBatch()
		batchSizes = append(batchSizes, len(batch))
		w.runFor(handlingTime)
		w.finishBatch(wire.GroupAcknowledged, batch...)
	}
	return batchSizes
}

func (w *worker) grantCredit(batchSize, concurrency int) {
	w.runOnGateway(func() { w.member.GrantCredit(batchSize, concurrency) })
}

func (w *worker) closeMember(reason group.CloseReason) {
	w.runOnGateway(func() { w.member.Close(reason, nil) })
}
