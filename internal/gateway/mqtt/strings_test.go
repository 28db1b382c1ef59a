package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// rejectedCharacters has the ends of each range that libmosquitto rejects, and the one that Paho Python rejects in a property.
var rejectedCharacters = []string{"\x01", "\t", "\n", "\x1f", "\x7f", "\u0080", "\u009f", "\ufdd0", "\ufdef", "\ufffe", "\uffff", "\U0001fffe", "\U0010ffff", "\ufeff"}

type statusSink struct{ statuses []wire.Status }

func (s *statusSink) HandleResult(_ ingress.Tag, status wire.Status, _ wire.Position, _ []byte) {
	s.statuses = append(s.statuses, status)
}
func (*statusSink) ResumeProposals() {}

// storeMessage bypasses the checks of a client's publish, as a consumer group or an earlier release does.
func (c *cluster) storeMessage(topic string, content wire.Content) {
	c.t.Helper()
	content.UnixMicro = c.world.GetUnixMicro()
	command := wire.PublishCommand{
		Producer: c.random.Uint64(), PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1, Flags: content.Flags},
		Topic: []byte(topic), Content: content.Append(nil),
	}
	var sink statusSink
	c.gateways[1].Call(func() {
		shard := wire.HashToShard(command.Topic, testShardCount)
		c.gateways[1].engine.Ingress.Propose(&sink, ingress.Tag{}, shard, command.Append(nil))
	})
	c.waitUntil("store a message", func() bool { return len(sink.statuses) > 0 })
	checkEqual(c.t, "status", sink.statuses[0], wire.StatusAcknowledged)
}

// connectNatively returns a connection of the native protocol to gateway 1, after its Welcome.
func (c *cluster) connectNatively() *client {
	target := c.gateways[1]
	target.AcceptClient = target.engine.AcceptClient
	defer func() { target.AcceptClient = target.engine.MQTT.Accept }()
	native := c.dial(1)
	native.isRaw = true
	_, _ = native.Write((&wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 60_000, Producer: c.random.Uint64()}).Append(nil))
	c.run(100 * time.Millisecond)
	native.rawReceived = nil
	return native
}

func (c *cluster) publishNatively(topic, payload string, headers wire.Headers) wire.Status {
	c.t.Helper()
	native := c.connectNatively()
	publish := wire.Publish{
		PublishHeader: wire.PublishHeader{Counter: 1}, SentAtMillis: uint32(c.gateways[1].Clock.Now.Milliseconds()),
		Topic: []byte(topic), Headers: headers, Payload: []byte(payload),
	}
	_, _ = native.Write(publish.Append(nil))
	c.run(100 * time.Millisecond)
	var result wire.PublishResult
	checkEqual(c.t, "error of the result", result.Decode(native.rawReceived[wire.HeaderBytes:]), nil)
	return result.Status
}

func TestRejectedCharactersAreOmittedFromProperties(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withPositions)
	rider.subscribe("trip")
	for _, character := range rejectedCharacters {
		text := "a" + character
		headers := wire.Headers(nil).Add(text, "1").Add("note", text).Add("$content_type", text).Add("$response_topic", text).
			Add("$correlation_data", text).Add("kept", "é\u00a0\ufffd\U0001f697")
		c.storeMessage("trip", wire.Content{Publisher: []byte(text), Headers: headers})
		actual := rider.expectPayloads("")[0].Properties
		expected := makeUser("position", getUser(actual, "position"), "kept", "é\u00a0\ufffd\U0001f697")
		expected.CorrelationData = []byte(text)
		checkEqual(t, fmt.Sprintf("properties with %+q", character), actual.String(), expected.String())
	}
}

func TestPayloadFormatIsOmittedUnlessThePayloadIsUTF8(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider")
	rider.subscribe("trip")
	c.storeMessage("trip", wire.Content{Headers: wire.Headers(nil).Add("$payload_format", "1"), Payload: []byte("\xff")})
	checkEqual(t, "Payload Format Indicator", rider.expectPayloads("\xff")[0].Properties.PayloadFormat, nil)
}

func TestTopicWithARejectedCharacterIsRefused(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver")
	for _, character := range rejectedCharacters[:len(rejectedCharacters)-1] {
		topic := "trip/" + character
		checkEqual(t, fmt.Sprintf("PUBACK reason of %+q", topic), driver.tryPublish(packets.Publish{Topic: topic}).ReasonCode, packets.PubackTopicNameInvalid)
		checkEqual(t, fmt.Sprintf("status of %+q", topic), c.publishNatively(topic, "", nil), wire.StatusInvalid)
		_, answer := c.tryConnect(0, "phone", withWill(topic, 0))
		checkEqual(t, fmt.Sprintf("CONNACK reason of %+q", topic), answer.ReasonCode, packets.ConnackTopicNameInvalid)
	}
	driver.publish("trip/é\u00a0\ufeff\ufffd\U0001f697", "valid")
}

func TestRemovalPassesForANameThatIsNoLongerValid(t *testing.T) {
	const topic, escapedTopic = "state/\u0085", "state/%C2%85"
	c := newCluster(t, 1, gateway.Config{})
	c.storeMessage(topic, wire.Content{Flags: wire.PublishRetain, Payload: []byte("stored")})
	driver, rider := c.connect(0, "driver"), c.connect(0, "rider")
	rider.subscribe("state/#")
	rider.expectPayloads("stored")

	for _, refused := range []packets.Publish{{Topic: topic, Retain: true, Payload: []byte("new")}, {Topic: "dead-letter/g/trip", Retain: true}} {
		checkEqual(t, fmt.Sprintf("PUBACK reason of %+q", refused.Topic), driver.tryPublish(refused).ReasonCode, packets.PubackTopicNameInvalid)
	}
	checkEqual(t, "PUBACK reason of the removal", driver.tryPublish(packets.Publish{Topic: topic, Retain: true}).ReasonCode, 0)
	checkEqual(t, "topic of the removal", rider.expectPayloads("")[0].Topic, escapedTopic)

	rider.subscribe("state/#")
	driver.publish("state/valid", "live")
	rider.expectPayloads("live")
}

func TestStoredTopicWithARejectedCharacterIsEscaped(t *testing.T) {
	const topic = "trip/é\u0085\uffff"
	for filter, expected := range map[string]string{"trip/#": "trip/é%C2%85%EF%BF%BF", "$share/g/trip/+": "trip/é%C2%85%EF%BF%BF", topic: topic} {
		c := newCluster(t, 1, gateway.Config{})
		rider := c.connect(0, "rider")
		rider.subscribe(filter)
		c.storeMessage(topic, wire.Content{Flags: wire.PublishRetain, Payload: []byte("stored")})
		checkEqual(t, "topic of the live message", rider.expectPayloads("stored")[0].Topic, expected)
		if !strings.HasPrefix(filter, "$share/") {
			rider.subscribe(filter)
			checkEqual(t, "topic of the retained message", rider.expectPayloads("stored")[0].Topic, expected)
		}
	}
}
