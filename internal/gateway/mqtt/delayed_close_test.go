package mqtt_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// queuedPublisher is a stock MQTT 3.1.1 client, which repeats its unanswered publishes in order on each connection.
type queuedPublisher struct {
	*cluster
	qos   uint8
	queue []packet.Publish
	// lastPacketID names the latest publish.
	lastPacketID uint16
}

func (p *queuedPublisher) add(topic, payload string) {
	p.lastPacketID++
	p.queue = append(p.queue, packet.Publish{
		QoS: p.qos, PacketID: p.lastPacketID, Topic: []byte(topic), Payload: []byte(payload),
	})
}

// runConnection sends one publish every 100 ms. It returns the identifiers that are unanswered 2 s later.
func (p *queuedPublisher) runConnection(token string, expectsClose bool) string {
	p.t.Helper()
	phone := p.dialLegacy(0, "MQTT", 4, token)
	for index := range p.queue {
		_, _ = phone.Write(p.queue[index].Append(nil, packet.Version311))
		p.queue[index].Duplicate = true
		p.run(100 * time.Millisecond)
	}
	p.run(2 * time.Second)
	checkEqual(p.t, "closed", phone.isClosed, expectsClose)
	for answer := range slices.Chunk(phone.rawReceived[4:], 4) {
		p.queue = slices.DeleteFunc(p.queue, func(next packet.Publish) bool { return next.PacketID == uint16(answer[3]) })
	}
	var unanswered []uint16
	for _, next := range p.queue {
		unanswered = append(unanswered, next.PacketID)
	}
	return fmt.Sprint(unanswered)
}

func newClusterWithAction(t *testing.T, forbiddenPublishAction string) *cluster {
	verifier := &narrowingVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier, ForbiddenPublishAction: forbiddenPublishAction})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	return c
}

// runWithEachRefusal queues a publish that the gateway refuses with narrowToken, and two that it permits.
func runWithEachRefusal(t *testing.T, action string, test func(t *testing.T, phone *queuedPublisher, rider *client)) {
	for name, refused := range map[string]struct {
		topic        string
		payloadBytes int
	}{
		"forbidden": {"ann/fares", 1}, "invalid topic": {"ann/+", 1}, "reserved topic": {"$SYS/state", 1},
		"oversized payload": {"ann/trip", wire.MaxPayloadBytes + 1}, "oversized packet": {"ann/trip", 3 << 20},
	} {
		for qos := uint8(1); qos <= 2; qos++ {
			t.Run(fmt.Sprint(name, "/qos=", qos), func(t *testing.T) {
				c := newClusterWithAction(t, action)
				phone, rider := &queuedPublisher{cluster: c, qos: qos}, c.connect(1, "rider", withToken("ann"))
				rider.subscribe("ann/trip")
				rider.subscribe("ann/fares")
				// Each 2 bytes are also a DISCONNECT, which the gateway must not find.
				phone.add(refused.topic, strings.Repeat("\xe0\x00", refused.payloadBytes/2+1))
				phone.add("ann/trip", "2")
				phone.add("ann/trip", "3")
				test(t, phone, rider)
			})
		}
	}
}

func TestRefusedPublishInVersion311BlocksNoOtherAndIsReported(t *testing.T) {
	runWithEachRefusal(t, gateway.ForbiddenPublishClose, func(t *testing.T, phone *queuedPublisher, rider *client) {
		checkEqual(t, "unanswered publishes", phone.runConnection(narrowToken, true), "[1]")
		phone.add("ann/trip", "4")
		checkEqual(t, "unanswered publishes of the next connection", phone.runConnection(narrowToken, true), "[1]")
		rider.expectPayloads("2", "3", "4")
		problems := fmt.Sprint(phone.gateways[0].engine.Gateway.ListProblems())
		for _, expected := range []string{`"ann" reconnects in a loop`, string(phone.queue[0].Topic)} {
			checkEqual(t, problems+" has "+expected, strings.Contains(problems, expected), true)
		}
	})
}

func TestForbiddenPublishIsAcknowledgedAndCountedIfDropIsConfigured(t *testing.T) {
	runWithEachRefusal(t, gateway.ForbiddenPublishDrop, func(t *testing.T, phone *queuedPublisher, rider *client) {
		checkEqual(t, "unanswered publishes", phone.runConnection(narrowToken, false), "[]")
		rider.expectPayloads("2", "3")
		checkEqual(t, "dropped publishes", phone.gateways[0].engine.MQTT.GetStatistics().DroppedForbiddenCount, 1)
	})
}

func TestDropKeepsTheReasonCodesOfVersion5(t *testing.T) {
	c := newClusterWithAction(t, gateway.ForbiddenPublishDrop)
	phone, forbidden := c.connect(0, "phone", withToken(narrowToken)), packets.Publish{Topic: "ann/fares"}
	phone.send(&forbidden)
	checkEqual(t, "PUBACK reason", phone.tryPublish(forbidden).ReasonCode, packets.PubackNotAuthorized)
	checkEqual(t, "dropped publishes", c.gateways[0].engine.MQTT.GetStatistics().DroppedForbiddenCount, 1)
}

func TestRefreshLetsNoPublishOvertakeAForbiddenOne(t *testing.T) {
	for action, expected := range map[string][]string{
		gateway.ForbiddenPublishClose: {"1", "3"}, gateway.ForbiddenPublishDrop: {"3"},
	} {
		c := newClusterWithAction(t, action)
		phone, rider := &queuedPublisher{cluster: c, qos: 1}, c.connect(1, "rider", withToken("ann"))
		rider.subscribe("ann/fares")
		phone.add("ann/fares", "1")
		phone.add("$hivelane/token", "ann")
		phone.add("ann/fares", "3")
		forbidden := phone.queue[0]
		phone.runConnection(narrowToken, action == gateway.ForbiddenPublishClose)
		if forbidden.Duplicate = true; action == gateway.ForbiddenPublishDrop {
			phone.queue = []packet.Publish{forbidden} // Its PUBACK was lost.
		}
		checkEqual(t, "unanswered publishes", phone.runConnection("ann", false), "[]")
		rider.expectPayloads(expected...)
	}
}

func TestQuotaInVersion311WithholdsOnlyItsTopic(t *testing.T) {
	t.Parallel()
	for qos := uint8(1); qos <= 2; qos++ {
		c := newCluster(t, 1, gateway.Config{})
		filler, large := c.connect(1, "filler"), string(make([]byte, testTopicQuotaBytes/16))
		for range 15 {
			filler.publish("photo", large)
		}
		phone, rider := &queuedPublisher{cluster: c, qos: qos}, c.connect(1, "rider")
		rider.subscribe("photo")
		rider.subscribe("trip")
		phone.add("photo", large)
		phone.add("photo", "2")
		phone.add("trip", "3")
		phone.add("photo", "4")
		// The refusal arrives after the second publish has been accepted, and before the fourth.
		c.setBrokerLinks(c.world.Block)
		c.world.Schedule(150*time.Millisecond, func() { c.setBrokerLinks(c.world.Unblock) })
		for range 2 {
			checkEqual(t, "unanswered publishes", phone.runConnection("", true), "[1 2 4]")
		}
		rider.expectPayloads("3")
		c.run(testRetention * 3 / 2)
		checkEqual(t, "unanswered publishes after the window", phone.runConnection("", false), "[]")
		rider.expectPayloads(large, "2", "4")
	}
}

func TestDelayedCloseWaitsForASlowUpload(t *testing.T) {
	c := newClusterWithTokens(t)
	phone := c.dialLegacy(0, "MQTT", 4, narrowToken)
	_, _ = phone.Write(encodeLegacyPacket(0x32, "ann/fares", uint16(1)))
	for piece := range slices.Chunk(encodeLegacyPacket(0x32, "ann/trip", uint16(2)), 1) {
		_, _ = phone.Write(piece)
		c.run(300 * time.Millisecond)
	}
	c.waitUntil("close", func() bool { return phone.isClosed })
	checkEqual(t, "answers", hex.EncodeToString(phone.rawReceived), "20020000"+"40020002")
}

func TestPublishThatIsAProtocolErrorIsAnsweredBeforeTheClose(t *testing.T) {
	for name, test := range map[string]struct {
		request packets.Publish
		reason  byte
	}{
		"alias of an earlier connection": {
			packets.Publish{Properties: &packets.Properties{TopicAlias: new(uint16(1))}}, packets.DisconnectProtocolError,
		},
		"wildcard in the response topic": {
			packets.Publish{Topic: "trip", Properties: &packets.Properties{ResponseTopic: "#"}},
			packets.DisconnectProtocolError,
		},
		"invalid string": {
			packets.Publish{Topic: "trip", Properties: makeUser("a", "\x00")}, packets.DisconnectMalformedPacket,
		},
		"oversized packet": {
			packets.Publish{Topic: "trip", Payload: make([]byte, 3<<20)}, packets.DisconnectPacketTooLarge,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, phone := c.connect(1, "rider"), c.connect(0, "phone", withSession(60))
			rider.subscribe("trip")
			checkEqual(t, "reason", phone.tryPublish(test.request).ReasonCode, packets.PubackImplementationSpecificError)
			// The first copy of a repetition may have been valid.
			test.request.Duplicate = true
			checkEqual(t, "reason with DUP", phone.tryPublish(test.request).ReasonCode, packets.PubackUnspecifiedError)
			phone.publish("trip", "later")
			phone.expectDisconnect(test.reason)
			rider.expectPayloads("later")
		})
	}
}

func TestRepeatedInvalidRetryRequestIsAnsweredBeforeTheClose(t *testing.T) {
	worker := newCluster(t, 1, gateway.Config{}).connect(0, "worker")
	answer := worker.tryPublish(packets.Publish{Topic: "$hivelane/retry", Payload: []byte("soon"), Duplicate: true})
	checkEqual(t, "PUBACK reason", answer.ReasonCode, packets.PubackImplementationSpecificError)
	worker.expectDisconnect(packets.DisconnectImplementationSpecificError)
}

func TestReconnectLoopEndsWithARefusingConnack(t *testing.T) {
	for _, isTokenRenewed := range []bool{false, true} {
		c := newClusterWithAction(t, gateway.ForbiddenPublishClose)
		var returnCodes []int
		for index := range 6 {
			token := narrowToken
			if isTokenRenewed && index >= 3 {
				token = "bob"
			}
			phone := c.dialLegacy(0, "MQTT", 4, token)
			forbidden := packet.Publish{QoS: 1, PacketID: 1, Topic: []byte("ann/fares"), Duplicate: index > 0}
			_, _ = phone.Write(forbidden.Append(nil, packet.Version311))
			c.waitUntil("close", func() bool { return phone.isClosed })
			returnCodes = append(returnCodes, int(phone.rawReceived[3]))
		}
		expected := map[bool]string{false: "[0 0 0 0 5 0]", true: "[0 0 0 0 0 0]"}[isTokenRenewed]
		checkEqual(t, "return codes", fmt.Sprint(returnCodes), expected)
	}
}
