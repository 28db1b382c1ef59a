package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// willCluster has a client ID whose session is on the first three of six brokers, and a will topic on the others.
type willCluster struct {
	*cluster
	clientID, topic string
	// dispatch subscribes to topic.
	dispatch *client
}

func newWillCluster(t *testing.T) *willCluster { return newWillClusterWithRetention(t, testRetention) }

func newWillClusterWithRetention(t *testing.T, retention time.Duration, options ...func(*cluster)) *willCluster {
	c := &willCluster{
		cluster:  newClusterWithRetention(t, 1, gateway.Config{}, 6, retention, options...),
		clientID: findClientID(0, ""), topic: findTopic("status/", 3),
	}
	c.dispatch = c.connect(1, findClientID(0, "dispatch"))
	c.dispatch.subscribe(c.topic)
	return c
}

// interruptWillShard takes its majority for duration from now.
func (c *willCluster) interruptWillShard(duration time.Duration) {
	for _, broker := range c.brokers[4:] {
		broker.Pause()
		c.world.Schedule(duration, broker.Resume)
	}
}

func TestWillAfterAnOutageHasItsFullMessageExpiry(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(c *willCluster, driver *client){
		"outage while connected": func(c *willCluster, driver *client) {
			c.interruptWillShard(20 * time.Second)
			c.run(25 * time.Second)
			driver.closeSocket()
		},
		"outage during the delay": func(c *willCluster, driver *client) {
			driver.closeSocket()
			c.interruptWillShard(20 * time.Second)
			c.run(20 * time.Second)
		},
		"outage as the delay ends": func(c *willCluster, driver *client) {
			driver.closeSocket()
			c.run(2800 * time.Millisecond)
			c.brokers[3].PowerOff()
			c.interruptWillShard(20 * time.Second)
			c.run(20 * time.Second)
		},
		"all brokers pause": func(c *willCluster, driver *client) {
			driver.closeSocket()
			for _, n := range append(c.brokers, c.gateways...) {
				n.Pause()
				c.world.Schedule(20*time.Second, n.Resume)
			}
			c.run(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			driver := c.dial(0)
			// Paho's codec omits a will's Message Expiry Interval. Here it is 10 s, the delay 3 s, and the session expiry 60 s.
			body := fmt.Sprintf("\x00\x04MQTT\x05\x0c\x00\x00\x05\x11\x00\x00\x00\x3c\x00%c%s\x0a\x18\x00\x00\x00\x03\x02\x00\x00\x00\x0a\x00%c%s\x00\x07offline",
				len(c.clientID), c.clientID, len(c.topic), c.topic)
			_, _ = fmt.Fprintf(driver, "\x10%c%s", len(body), body)
			checkEqual(t, "CONNACK reason", expect[*packets.Connack](driver).ReasonCode, 0)
			act(c, driver)
			c.dispatch.expectPayloads("offline")
		})
	}
}

func TestWillPrecedesTheNextSessionAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		outage          time.Duration
		isGatewayKilled bool
		hasNextWill     bool
	}{
		{name: "socket closes", outage: 40 * time.Second},
		{name: "gateway dies", outage: 5 * time.Minute, isGatewayKilled: true, hasNextWill: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWillCluster(t)
			driver := c.connect(0, c.clientID, withWill(c.topic, 0))
			c.interruptWillShard(test.outage)
			if c.run(time.Second); test.isGatewayKilled {
				c.gateways[0].Kill()
			} else {
				driver.closeSocket()
			}
			c.run(test.outage + time.Second)
			var options []connectOption
			if test.hasNextWill {
				options = append(options, withWill(c.topic, 0))
			}
			c.connect(1, c.clientID, options...).publish(c.topic, "online")
			c.run(20 * time.Second)
			c.dispatch.expectPayloads("offline", "online")
		})
	}
}

func TestWillPrecedesAConnectionRightAfterItsSessionsEnd(t *testing.T) {
	for absence := 3 * time.Second; absence < 3100*time.Millisecond; absence += 20 * time.Millisecond {
		c := newWillCluster(t)
		c.connect(0, c.clientID, withSession(3), withWill(c.topic, 3)).process.Kill()
		c.run(absence + 10*time.Millisecond)
		c.connect(1, c.clientID, withSession(3)).publish(c.topic, "online")
		c.dispatch.expectPayloads("offline", "online")
	}
}

func TestDisconnectInALongOutageCancelsTheWill(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withWill(c.topic, 0))
	c.interruptWillShard(5 * time.Minute)
	c.run(5 * time.Second)
	driver.send(new(packets.Disconnect))
	c.run(6 * time.Minute)
	c.dispatch.expectPayloads()
}

// moveNoticesToShard restarts the first gateway until its takeover notices are on shard.
func (c *cluster) moveNoticesToShard(shard wire.ShardID) {
	for wire.HashToShard([]byte(wire.TakeoverTopicPrefix+c.gateways[0].engine.Gateway.Self.ID.String()),
		testShardCount) != shard {
		c.gateways[0].Kill()
		c.gateways[0] = c.startGateway(c.gateways[0].Address)
		c.run(time.Second)
	}
}

func TestDisconnectBehindAWaitingPublishPrecedesATakeoverOnAnotherGateway(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		version     int
		noticeShard wire.ShardID
		// absence is the time from the DISCONNECT to the next CONNECT.
		absence time.Duration
	}{
		{name: "notice shard is available", absence: time.Second},
		{name: "notice shard is unavailable", noticeShard: 3, absence: time.Second},
		{name: "before the subscription", noticeShard: 3},
		{name: "after a second check", noticeShard: 3, absence: 12 * time.Second},
		{name: "before the finalization", version: wire.MinPeerProtocolVersion, noticeShard: 3, absence: time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWillClusterWithRetention(t, testRetention, func(c *cluster) { c.finalizedVersion = test.version })
			c.moveNoticesToShard(test.noticeShard)
			willTopic := findTopic("status/", 0)
			c.dispatch = c.connect(1, findClientID(0, "dispatch"))
			c.dispatch.subscribe(willTopic)
			driver := c.connect(0, c.clientID, withSession(600), withWill(willTopic, 0))
			driver.subscribe(findTopic("offers/", 0))
			c.interruptWillShard(time.Minute)
			c.run(4 * time.Second)
			counter := makeUser("producer_id", "meter", "counter", "1")
			driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1})
			driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 2, Properties: counter})
			driver.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
			c.run(test.absence)
			_, answer := c.tryConnect(1, c.clientID, withSession(600))
			c.run(time.Second)
			checkEqual(t, "Session Present", answer.SessionPresent, false)
			checkEqual(t, "wills", len(c.dispatch.received), 0)

			c.run(15 * time.Second)
			statistics := c.gateways[0].engine.Gateway.Egress.GetStatistics()
			checkEqual(t, "notice subscriptions of the first gateway", statistics.SubscriptionCount, 1)
		})
	}
}

func TestTakeoverClosesAConnectionWhoseNoticeShardIsUnavailable(t *testing.T) {
	// The owner of an idle session saves it every 15 s or more, and checks it every 3 s.
	for outage, timeout := range map[time.Duration]time.Duration{4200 * time.Millisecond: 3 * time.Second, time.Minute: 4 * time.Second} {
		c := newWillCluster(t)
		c.moveNoticesToShard(3)
		c.interruptWillShard(outage)
		c.run(4 * time.Second)
		replaced := c.connect(0, c.clientID)
		c.connect(1, c.clientID)
		c.run(timeout)
		checkEqual(t, fmt.Sprint("closed in an outage of ", outage), replaced.isClosed, true)
	}
}

func TestEndedWillsLeaveNoRecords(t *testing.T) {
	for _, isNormal := range []bool{true, false} {
		n := newSingleNode(gateway.Config{})
		countWillRecords := func() int {
			state, _ := n.engine.Broker.FindLedState(0)
			return len(slices.Collect(state.ListRecords("mqtt/will/")))
		}
		conn := n.open()
		conn.deliver(t, encodePackets(makeConnect("sensor", withWill("offline", 0))))
		checkEqual(t, "records of a connected client's will", countWillRecords(), 1)
		if isNormal {
			conn.deliver(t, encodePackets(new(packets.Disconnect)))
		}
		conn.handler.HandleClose(nil)
		n.run(10 * time.Millisecond)
		checkEqual(t, fmt.Sprint("records after a close with isNormal=", isNormal), countWillRecords(), 0)
	}
}

func TestPublishToAnUnavailableWillTopicDelaysNoOtherTopic(t *testing.T) {
	c := newWillCluster(t)
	rider, driver := c.connect(1, findClientID(0, "rider")), c.connect(0, c.clientID, withWill(c.topic, 0))
	rider.subscribe(findTopic("trip/", 0))
	c.interruptWillShard(time.Minute)
	c.run(5 * time.Second)
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("online"), Properties: makeUser("producer_id", "driver", "counter", "1")})
	driver.tryPublish(packets.Publish{Topic: findTopic("trip/", 0), Payload: []byte("arrived"), Properties: makeUser("counter", "2")})
	rider.expectPayloads("arrived")
}

func TestDisconnectBehindAWaitingPublishCancelsTheWillAtATakeover(t *testing.T) {
	c := newWillCluster(t)
	willTopic := findTopic("status/", 0)
	c.dispatch = c.connect(1, findClientID(0, "dispatch"))
	c.dispatch.subscribe(willTopic)
	driver := c.connect(0, c.clientID, withWill(willTopic, 0))
	c.interruptWillShard(2 * time.Second)
	driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1})
	driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 2, Properties: makeUser("producer_id", "meter", "counter", "1")})
	c.run(10 * time.Millisecond)
	driver.send(new(packets.Disconnect))
	c.connect(0, c.clientID)
	c.run(30 * time.Second)
	c.dispatch.expectPayloads()
}

// interruptSessionShard takes its majority for duration from now.
func (c *willCluster) interruptSessionShard(duration time.Duration) {
	for _, broker := range c.brokers[:2] {
		broker.Pause()
		c.world.Schedule(duration, broker.Resume)
	}
}

func TestDisconnectInAnOutageOfBothShardsIsSavedBeforeAReconnect(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withWill(c.topic, 0))
	c.interruptSessionShard(7 * time.Second)
	c.interruptWillShard(10 * time.Second)
	// The cancellation reaches the will's shard only after the next connection.
	for _, broker := range c.brokers[3:] {
		c.world.Block(c.gateways[0].Address, broker.Address)
		c.world.Schedule(14*time.Second, func() { c.world.Unblock(c.gateways[0].Address, broker.Address) })
	}
	driver.send(new(packets.Disconnect))
	c.run(12 * time.Second)
	c.connect(1, c.clientID)
	c.run(30 * time.Second)
	c.dispatch.expectPayloads()
	c.connect(1, c.clientID).publish(c.topic, "later")
	c.dispatch.expectPayloads("later")
}

func TestDisconnectInAnOutageEndsItsSession(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withSession(3600))
	driver.subscribe("offers")
	c.interruptSessionShard(20 * time.Second)
	driver.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
	c.run(25 * time.Second)
	checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
	c.connect(1, c.clientID, withSession(3600))
}

func TestDisconnectEndsItsSessionWhileItsLastPublishWaits(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withSession(3600))
	driver.subscribe("offers")
	c.interruptWillShard(10 * time.Second)
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last")})
	driver.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
	c.run(100 * time.Millisecond)
	c.gateways[0].Kill()
	c.connect(1, c.clientID, withSession(3600))
}

func TestDisconnectBehindAWaitingPublishTakesEffectAtAnyClose(t *testing.T) {
	for name, endConnection := range map[string]func(c *willCluster){
		"publish timeout": func(c *willCluster) { c.run(35 * time.Second) },
		"drain": func(c *willCluster) {
			c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
			c.run(35 * time.Second)
		},
		"takeover": func(*willCluster) {},
	} {
		for _, hasWill := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/will=", hasWill), func(t *testing.T) {
				c := newWillCluster(t)
				willTopic := findTopic("status/", 0)
				c.dispatch = c.connect(1, findClientID(0, "dispatch"))
				c.dispatch.subscribe(willTopic)
				driver := c.connect(0, c.clientID, withSession(600), withWill(willTopic, 0), func(request *packets.Connect) { request.WillFlag = hasWill })
				driver.subscribe(findTopic("offers/", 0))
				c.interruptWillShard(time.Minute)
				driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1})
				driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 2, Properties: makeUser("producer_id", "meter", "counter", "1")})
				driver.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
				c.run(10 * time.Millisecond)
				endConnection(c)
				c.connect(map[bool]int{true: 1}[name == "drain"], c.clientID, withSession(600)).publish(willTopic, "online")
				c.dispatch.expectPayloads("online")
			})
		}
	}
}

func TestTakeoverDuringAHandshakePublishesNoWill(t *testing.T) {
	for gatewayIndex := range 2 {
		c := newWillCluster(t)
		c.interruptWillShard(400 * time.Millisecond)
		driver := c.dial(0)
		driver.send(makeConnect(c.clientID, withWill(c.topic, 0)))
		driver.send(new(packets.Disconnect))
		c.run(60 * time.Millisecond)
		c.connect(gatewayIndex, c.clientID).publish(c.topic, "online")
		c.run(20 * time.Second)
		c.dispatch.expectPayloads("online")
		checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
	}
}
