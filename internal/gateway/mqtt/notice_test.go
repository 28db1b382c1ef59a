package mqtt_test

import (
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestOversizeGapNoticeEndsTheSession(t *testing.T) {
	t.Parallel()
	topic := "trip/" + strings.Repeat("x", 60)
	for _, filter := range []string{topic, topic + "/#", "$share/g/" + topic} {
		for name, missed := range map[string]string{"behind the window": "missed", "too large": strings.Repeat("x", 200)} {
			isShared := strings.HasPrefix(filter, "$")
			if isShared && name == "too large" {
				continue // That notice is no larger than a member's deliveries.
			}
			t.Run(filter[:4]+filter[len(filter)-1:]+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				// A member's deliveries have more properties.
				limitBytes := map[bool]uint32{false: 128, true: 170}[isShared]
				options := []connectOption{withSession(300), withPositions, withMaximumPacketSize(limitBytes)}
				rider, driver := c.connect(0, "rider", options...), c.connect(1, "driver")
				rider.subscribe(filter)
				rider.closeSocket()
				driver.publish(topic, missed)
				if name == "behind the window" {
					c.run(2 * testRetention)
				}
				driver.publish(topic, "new")
				rider = c.resume(0, "rider", options...)
				rider.expectPayloads("new")
				rider.expectPlainClose()
				c.connect(0, "rider", options...)
			})
		}
	}
}

func TestOversizeRetainedMessageHasANotice(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.connect(1, "pricing").tryPublish(packets.Publish{Topic: "price", Payload: make([]byte, 500), Retain: true})
	rider := c.connect(0, "rider", withPositions, withMaximumPacketSize(400))
	rider.subscribe("price")
	rider.expectPayloads(`{"type":"gap","topic":"price","reason":"too_large"}`)
}

// resubscribeWhileBlocked resumes a session, and repeats its SUBSCRIBE before its cursor for price can advance.
func (c *cluster) resubscribeWhileBlocked(filter string, options ...connectOption) *client {
	rider := c.dial(1)
	rider.send(makeConnect("rider", append(options, withSession(300), withReceiveMaximum(1))...))
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: filter, QoS: 1}}})
	checkEqual(c.t, "session present", expect[*packets.Connack](rider).SessionPresent, true)
	c.run(time.Second)
	return rider
}

// collectRetained acknowledges all deliveries, and returns the payloads of those with the RETAIN flag.
func (c *client) collectRetained() (payloads string) {
	for c.run(time.Second); len(c.received) > 0; c.run(time.Second) {
		if message, isMessage := c.received[0].(*packets.Publish); isMessage {
			if message.Retain {
				payloads += string(message.Payload)
			}
			if message.QoS > 0 {
				c.send(&packets.Puback{PacketID: message.PacketID})
			}
		}
		c.received = c.received[1:]
	}
	return payloads
}

func TestRetainedMessageIsSentIfItsLiveCopyHasExpired(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]bool{"same connection": false, "next connection": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, pricing := c.connect(0, "rider", withSession(300), withPositions), c.connect(1, "pricing")
			rider.subscribe("price")
			rider.closeSocket()
			pricing.publish("price", "1", "2")
			pricing.tryPublish(packets.Publish{Topic: "price", Payload: []byte("12"), Retain: true})
			rider = c.resubscribeWhileBlocked("price", withPositions)
			if isInterrupted {
				rider.closeSocket()
			}
			c.run(3 * testRetention)
			if isInterrupted {
				rider = c.resume(0, "rider", withSession(300), withPositions)
			}
			checkEqual(t, "retained messages", rider.collectRetained(), "12")
		})
	}
}

func TestRetainedMessageIsSentIfItsLiveCopyIsSkippedAtQoS0(t *testing.T) {
	for _, filter := range []string{"price", "price/#"} {
		t.Run(filter, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, pricing := c.connect(0, "rider", withSession(300)), c.connect(1, "pricing")
			rider.subscribe(filter)
			// These exceed the backlog, and the rider acknowledges none.
			for range 5 {
				pricing.publish("price", string(make([]byte, 200<<10)))
			}
			pricing.send(&packets.Publish{Topic: "price", Payload: []byte("12"), Retain: true})
			c.run(time.Second)
			rider.closeSocket()
			checkEqual(t, "retained messages", c.resubscribeWhileBlocked(filter).collectRetained(), "12")
		})
	}
}

// The session's shard is unavailable from before the gap until the gateway's death, and the group's shards are not.
func TestGroupKeepsItsGapUntilTheMembersSessionHasEnded(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	const filter = "$share/g/trip"
	isOwnShard := func(clientID string) bool {
		shard := wire.HashToShard([]byte(mqtt.SessionKeyPrefix+"\x00\x00"+clientID), testShardCount)
		return shard != wire.HashToShard([]byte("trip"), testShardCount) &&
			shard != wire.HashToShard([]byte(wire.GroupMembersPrefix+group.ComputeID("trip", "g")), testShardCount)
	}
	clientID := "worker"
	for !isOwnShard(clientID) {
		clientID += "-"
	}
	sessionShard := wire.HashToShard([]byte(mqtt.SessionKeyPrefix+"\x00\x00"+clientID), testShardCount)
	worker := c.connect(0, clientID, withSession(600))
	worker.subscribe(filter)
	worker.closeSocket()
	c.connect(1, "driver").publish("trip", "missed")
	c.run(2 * testRetention)
	c.resume(0, clientID, withSession(600))
	c.changeShards(c.brokers, fenceShard, sessionShard)
	c.run(4 * time.Second)
	c.gateways[0].Kill()
	c.recreateShards(sessionShard)
	// The first session can still be resumed, so the gap must reach some member again.
	other := c.connect(1, "other", withPositions)
	other.subscribe(filter)
	var notices string
	other.handlePacket = func(received packets.Packet) {
		if notice, isMessage := received.(*packets.Publish); isMessage {
			notices += string(notice.Payload)
			other.send(&packets.Puback{PacketID: notice.PacketID})
		}
	}
	c.waitUntil("receive a notice of the expiry", func() bool { return strings.Contains(notices, "expired") })
}

func TestAcknowledgedNoticeIsNotRepeatedWhileAnotherIsPending(t *testing.T) {
	for _, filter := range []string{"trip", "trip/#"} {
		t.Run(filter, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			options := []connectOption{withSession(600), withPositions}
			rider, driver := c.connect(0, "rider", options...), c.connect(1, "driver")
			rider.subscribe(filter)
			rider.closeSocket()
			driver.publish("trip", "missed")
			c.run(2 * testRetention)
			driver.publish("trip", "between")
			rider = c.resume(0, "rider", options...)
			first, between := expect[*packets.Publish](rider), expect[*packets.Publish](rider)
			rider.send(&packets.Puback{PacketID: between.PacketID})
			c.recreateShards(wire.HashToShard([]byte("trip"), testShardCount))
			second := expect[*packets.Publish](rider)
			rider.send(&packets.Puback{PacketID: first.PacketID})
			rider.closeSocket()
			c.resume(1, "rider", options...).expectPayloads(string(second.Payload))
		})
	}
}

func TestReadsAndConditionsAgreeOnAnExpiryAfterAnOutage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for topic, seconds := range map[string]string{"surge/expired": "15", "surge/current": "60"} {
		c.storeMessage(topic, wire.Content{Flags: wire.PublishRetain, Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, seconds), Payload: []byte("x")})
	}
	c.brokers[0].Pause()
	c.brokers[1].Pause()
	c.run(20 * time.Second)
	c.brokers[0].Resume()
	c.brokers[1].Resume()
	c.run(5 * time.Second)
	// The outage does not count, so the interval of 15 s has 10 s left.
	for _, isPresent := range []bool{true, false} {
		native := c.connectNatively()
		request := wire.SubscribeFilter{Start: wire.StartRetained, Partition: wire.AllShards, Filter: []byte("surge/#")}
		_, _ = native.Write(request.Append(nil))
		c.run(time.Second)
		checkEqual(t, "current message is read", strings.Contains(string(native.rawReceived), "surge/current"), true)
		checkEqual(t, "older message is read", strings.Contains(string(native.rawReceived), "surge/expired"), isPresent)
		for _, filter := range []string{"surge/expired", "+/expired"} {
			checkEqual(t, "MQTT gets it for "+filter, len(c.describeRetained(filter)) == 1, isPresent)
		}
		answer := c.connect(0, "writer").tryPublish(packets.Publish{
			Topic: "surge/expired", Payload: []byte("y"), Retain: true, QoS: 1,
			Properties: makeUser("expected_retained", "none"),
		})
		checkEqual(t, "the condition conflicts", answer.ReasonCode != 0, isPresent)
		c.run(10 * time.Second)
	}
}

func TestThrottledLeaderProlongsNoLease(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	headers := wire.Headers(nil).Add(wire.MessageExpiryHeader, "10")
	c.storeMessage("lease", wire.Content{Flags: wire.PublishRetain, Headers: headers, Payload: []byte("x")})
	for range 60 {
		for _, broker := range c.brokers {
			broker.Pause()
		}
		c.run(150 * time.Millisecond)
		for _, broker := range c.brokers {
			broker.Resume()
		}
		c.run(50 * time.Millisecond)
	}
	answer := c.connect(0, "writer").tryPublish(packets.Publish{
		Topic: "lease", Payload: []byte("y"), Retain: true, QoS: 1, Properties: makeUser("expected_retained", "none"),
	})
	checkEqual(t, "PUBACK reason 12 s after a lease of 10 s", answer.ReasonCode, 0)
}
