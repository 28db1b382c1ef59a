package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// transcript is what a reader has received, without epochs and restarts. Only each topic has an order.
type transcript struct {
	// byTopic has the payloads, and the notices of a topic subscription between them.
	byTopic map[string][]string
	// notices are those of a filter, which a gateway may merge across shards.
	notices map[string]bool
}

func newTranscript() transcript {
	return transcript{byTopic: make(map[string][]string), notices: make(map[string]bool)}
}

func (t *transcript) addContent(topic string, encoded []byte) {
	var content wire.Content
	_ = content.Decode(encoded) // The SDK has validated it.
	t.byTopic[topic] = append(t.byTopic[topic], string(content.Payload))
}

// addNotice takes an empty topic for a filter. Adjacent notices of a topic with the same reason are one gap.
func (t *transcript) addNotice(topic, reason string) {
	switch items := t.byTopic[topic]; {
	case reason == wire.GapRestart.String():
	case topic == "":
		t.notices[reason] = true
	case len(items) == 0 || items[len(items)-1] != reason:
		t.byTopic[topic] = append(items, reason)
	}
}

// mergeRemovalNotices keeps only whether a filter was told of a removal. A message that has expired before a purge of
// its topic can have either reason.
func (t *transcript) mergeRemovalNotices() {
	for _, reason := range []wire.GapReason{wire.GapExpired, wire.GapPurged} {
		if t.notices[reason.String()] {
			delete(t.notices, reason.String())
			t.notices["removal"] = true
		}
	}
}

func (t *transcript) String() string {
	return fmt.Sprint(t.byTopic, " with the notices ", slices.Sorted(maps.Keys(t.notices)))
}

// sdkReader is one SDK client with one read.
type sdkReader struct {
	*client
	transcript
	// topic is empty for a filter or a group.
	topic string
	open  func() error
	state *clientcore.Subscription
	// cursor is nil unless the reader has a filter, and history unless it reads one.
	cursor       *cursors.FilterCursor
	history      *cursors.History
	historyQuery *cursors.HistoryQuery
	// publishedAt is the position of its acknowledged publish.
	publishedAt wire.Position
}

// startSDKReader calls open in the reader's process.
func (s *Simulation) startSDKReader(topic string, open func(r *sdkReader) error) *sdkReader {
	process := s.world.StartProcess(fmt.Sprint("reader-", s.random.Uint64()))
	r := &sdkReader{client: &client{sim: s, process: process}, transcript: newTranscript(), topic: topic}
	r.sockets.process, process.Machine = process, r.client
	r.core = clientcore.New(clientcore.Config{
		Driver: &r.sockets, HandleEvent: r.recordEvent, Random: s.random,
		Servers: listAddresses(s.selectNodes(wire.RoleEgress)...),
	})
	r.open = func() error { return open(r) }
	r.call(r.open)
	return r
}

// publishFromNewClient waits for the acknowledgment. A new client does not back off after a shutdown.
func (s *Simulation) publishFromNewClient(request *producer.Request) wire.Position {
	publisher := s.startSDKReader("", func(r *sdkReader) error {
		_, err := r.core.Publish(r.process.Clock.Now, request)
		return err
	})
	if !s.runUntil(livenessTimeout, func() bool { return !publisher.publishedAt.IsZero() }) {
		s.abortf("liveness: a publish to %q has no acknowledgment", request.Topic)
	}
	publisher.process.Kill()
	return publisher.publishedAt
}

// call runs operation after the current event.
func (r *sdkReader) call(operation func() error) {
	r.sim.world.Schedule(0, func() {
		r.process.Call(func() {
			if err := operation(); err != nil {
				r.sim.failf("a reader has failed: %v", err)
			}
		})
	})
}

func (r *sdkReader) subscribeToTopic(start wire.Start, after wire.Position) (err error) {
	r.state, err = r.core.Subscribe(r.topic, start, after, r)
	return err
}

// subscribeToFilter advances cursor, which may be nil.
func (r *sdkReader) subscribeToFilter(
	pattern string, start wire.Start, checkpoint string, cursor *cursors.FilterCursor,
) (err error) {
	if r.cursor = cursor; cursor == nil {
		r.cursor = cursors.NewFilterCursor(wire.AllShards)
	}
	r.state, err = r.core.SubscribeFilter(pattern, start, checkpoint, r.cursor.Clone(), r)
	if err == nil && start == wire.StartRetained {
		r.state.RequestSuccessors()
	}
	return err
}

func (r *sdkReader) storeCheckpoint() error {
	return r.core.SaveCheckpoint(r.state, r.cursor.ListCursors(nil), r)
}

func (r *sdkReader) joinGroup(pattern, name string) (err error) {
	request := wire.JoinGroup{Filter: pattern, Name: name, TimeoutMillis: 5000, MaxAttemptCount: 2}
	if r.state, err = r.core.JoinGroup(request, r); err == nil {
		r.core.GrantCredit(r.state, 1, 1)
	}
	return err
}

func (r *sdkReader) acknowledgeBatches() error {
	now := r.process.Clock.Now
	for batch := new(clientcore.GroupBatch); r.core.TakeBatch(now, r.state, 1, batch); batch = new(clientcore.GroupBatch) {
		for _, message := range batch.Messages {
			if message.Gap != wire.GapNone {
				r.addNotice("", message.Gap.String())
			} else {
				r.addContent(string(message.Topic), message.Content)
			}
		}
		r.core.FinishBatch(now, r.state, batch, wire.GroupAcknowledged, 0)
	}
	r.core.FlushResults(r.state)
	return nil
}

func (r *sdkReader) readHistory(after wire.Position) error {
	r.historyQuery = &cursors.HistoryQuery{After: after}
	_, err := r.core.FindHistory(r.topic, 0, r)
	return err
}

func (r *sdkReader) startHistory(encodedBounds []byte) {
	var bounds wire.HistoryBounds
	if err := bounds.Decode(encodedBounds); err != nil {
		r.sim.failf("decode the bounds of a history: %v", err)
	}
	history, isAfterExpired, err := cursors.NewHistory(*r.historyQuery, bounds)
	if r.history = &history; err != nil {
		r.sim.failf("start a history: %v", err)
	}
	if isAfterExpired {
		r.addNotice(r.topic, wire.GapExpired.String())
	}
	if !history.IsComplete() {
		r.call(func() error { return r.subscribeToTopic(history.GetStart()) })
	}
}

func (r *sdkReader) recordEvent(event clientcore.Event) {
	switch {
	case event.Err != nil && event.Kind == clientcore.EventCheckpointSaved:
		// A connection's first save needs a repetition.
		r.call(r.storeCheckpoint)
	case event.Err != nil && event.Kind == clientcore.EventReadResult:
		// As the SDK, the reader waits for a shard that still inherits.
		r.sim.world.Schedule(10*time.Millisecond, func() { r.call(r.open) })
	case event.Err != nil && event.Context != nil:
		r.sim.failf("a reader has failed: %v", event.Err)
	case r.history == nil || r.advanceHistory(&event):
		r.recordItem(&event)
	}
}

func (r *sdkReader) recordItem(event *clientcore.Event) {
	switch event.Kind {
	case clientcore.EventReadResult:
		if r.historyQuery != nil {
			r.startHistory(event.Content)
		} else if !event.Position.IsZero() {
			r.addContent(r.topic, event.Content)
		}
	case clientcore.EventMessage:
		r.addContent(r.topic+string(event.Topic), event.Content)
	case clientcore.EventGap:
		reason := event.Reason.String()
		if event.IsBeforeSubscribe {
			reason += " before the subscription"
		}
		r.addNotice(r.topic, reason)
	case clientcore.EventPublished:
		r.publishedAt = event.Position
	case clientcore.EventRetainedEnd:
		r.addNotice("", "end of the retained messages")
	case clientcore.EventGroupMessage:
		r.call(r.acknowledgeBatches)
	}
	if event.NeedsAcknowledgment {
		r.call(func() error { r.core.AcknowledgeEvent(r.state); return nil })
	}
	if r.cursor == nil {
		return
	}
	switch event.Kind {
	case clientcore.EventMessage:
		r.cursor.Advance(event.Span)
	case clientcore.EventSubscribed, clientcore.EventGap, clientcore.EventProgress:
		r.cursor.AdvanceAll(event.Content)
	}
}

// advanceHistory reports whether event belongs to the history.
func (r *sdkReader) advanceHistory(event *clientcore.Event) bool {
	switch {
	case r.history.IsComplete():
		return false
	case event.Kind == clientcore.EventSubscribed:
		if reason := r.history.Confirm(event.Position, 0); reason != wire.GapNone {
			r.addNotice(r.topic, reason.String())
		}
	case event.Kind == clientcore.EventGap:
		r.history.MoveCursor(event.Position)
	case event.Kind == clientcore.EventMessage:
		return r.history.AdvanceToMessage(event.Position, wire.ReadTimestamp(event.Content))
	}
	return true
}

// sessionReader is one connection of a persistent MQTT 5 session.
type sessionReader struct {
	transcript
	sim     *Simulation
	conn    stream.Conn
	pattern string
	// disconnect ends the connection.
	disconnect func()
}

func (s *Simulation) startSessionReader(pattern string) *sessionReader {
	process := s.world.StartProcess(fmt.Sprint("session-", s.random.Uint64()))
	r := &sessionReader{transcript: newTranscript(), sim: s, pattern: pattern}
	process.Machine, r.disconnect = r, func() {
		process.Call(func() { r.send(&packets.Disconnect{Properties: &packets.Properties{}}) })
	}
	connect := &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: strings.NewReplacer("/", "", "#", "").Replace(pattern),
		Properties: &packets.Properties{
			SessionExpiryInterval: new(uint32(86400)), User: []packets.User{{Key: "positions", Value: "true"}},
		},
	}
	process.DialMQTT(s.getGateway(0).info.Address, func(conn stream.Conn) stream.Handler {
		r.conn = conn
		s.world.Schedule(0, func() { process.Call(func() { r.send(connect) }) })
		return r
	}, func(err error) { s.failf("dial a gateway: %v", err) })
	return r
}

func (r *sessionReader) send(packet packets.Packet) {
	var encoded bytes.Buffer
	_, _ = packet.WriteTo(&encoded) // A bytes.Buffer never fails.
	r.conn.Commit(append(r.conn.Buffer(encoded.Len()), encoded.Bytes()...), stream.Immediate)
}

// HandleData implements stream.Handler.
func (r *sessionReader) HandleData(data []byte) (consumedBytes int) {
	for rest := bytes.NewReader(data); ; consumedBytes = len(data) - rest.Len() {
		packet, err := packets.ReadPacket(rest)
		if err != nil {
			return consumedBytes
		}
		switch content := packet.Content.(type) {
		case *packets.Connack:
			if !content.SessionPresent {
				r.addNotice("", "no session")
				subscriptions := []packets.SubOptions{{Topic: r.pattern, QoS: 1}}
				r.send(&packets.Subscribe{PacketID: 1, Subscriptions: subscriptions, Properties: &packets.Properties{}})
			}
		case *packets.Publish:
			r.recordPublish(content)
		}
	}
}

func (r *sessionReader) recordPublish(message *packets.Publish) {
	var notice mqttmodel.Notice
	if message.Topic == "$hivelane/gap" && json.Unmarshal(message.Payload, &notice) == nil {
		r.addNotice("", notice.Reason)
	} else {
		r.byTopic[message.Topic] = append(r.byTopic[message.Topic], string(message.Payload))
	}
	if message.QoS > 0 {
		r.send(&packets.Puback{PacketID: message.PacketID, Properties: &packets.Properties{}})
	}
}

// Poll implements stream.Machine.
func (r *sessionReader) Poll() time.Duration { return stream.Never }

// HandleDrain implements stream.Handler.
func (r *sessionReader) HandleDrain() {}

// HandleClose implements stream.Handler.
func (r *sessionReader) HandleClose(error) {}
