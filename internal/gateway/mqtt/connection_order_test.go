package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLateConnectReplacesNoLaterConnection(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		// The client gives up after timeout, and its close arrives if isCloseSent.
		timeout     time.Duration
		isCloseSent bool
		// absence, if not 0, is the time from the end of the later connection to the end of the pause.
		absence   time.Duration
		clockStep time.Duration
	}{
		{name: "close arrives", timeout: time.Second, isCloseSent: true},
		{name: "close arrives at once", timeout: time.Millisecond, isCloseSent: true},
		{name: "close is lost", timeout: 200 * time.Millisecond},
		{name: "wall clock steps", timeout: 200 * time.Millisecond, clockStep: time.Hour},
		{name: "later connection has ended", timeout: time.Millisecond, isCloseSent: true, absence: 100 * time.Millisecond},
		{name: "later session has expired", timeout: 200 * time.Millisecond, absence: 5 * time.Second},
		{name: "later record has expired", timeout: 200 * time.Millisecond, absence: 20 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := newCluster(t, seed, gateway.Config{})
				rider := c.connect(1, "rider")
				rider.subscribe("trip")
				c.gateways[0].Pause()
				c.gateways[0].StepWallClock(test.clockStep)
				abandoned := c.dial(0)
				abandoned.send(makeConnect("driver", withSession(1), withWill("trip", 0)))
				abandoned.send(&packets.Publish{Topic: "trip", Payload: []byte("accepted"), QoS: 1, PacketID: 1})
				if c.run(test.timeout); test.isCloseSent {
					abandoned.process.Call(abandoned.conn.Close)
				}
				driver := c.connect(1, "driver", withSession(1))
				driver.publish("trip", "accepted", "completed")
				if c.run(100 * time.Millisecond); test.absence > 0 {
					driver.closeSocket()
				}
				c.run(test.absence)
				c.gateways[0].Resume()
				c.run(20 * time.Second)
				rider.expectPayloads("accepted", "completed")
				checkEqual(t, "later connection is closed", driver.isClosed, test.absence > 0)
				abandoned.expectPlainClose()
			}
		})
	}
}

func TestLateCleanStartLeavesNoSessionToResume(t *testing.T) {
	// The CONNECT becomes too old before its claim is sent, or before that is answered.
	for name, test := range map[string]struct{ isClaimSent, isGatewayKilled bool }{
		"before the claim": {},
		"during the claim": {isClaimSent: true},
		"without release":  {isClaimSent: true, isGatewayKilled: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			abandoned, request := c.dial(0), makeConnect("rider", withSession(60))
			request.CleanStart = true
			if test.isClaimSent {
				c.run(time.Second)
				abandoned.send(request)
				c.run(600 * time.Microsecond)
			} else {
				abandoned.send(request)
			}
			c.gateways[0].Pause()
			if c.run(13 * time.Second); test.isGatewayKilled {
				c.gateways[0].Kill()
			} else {
				c.gateways[0].Resume()
				c.run(5 * time.Second)
				abandoned.expectPlainClose()
			}
			next := c.dial(1)
			next.send(makeConnect("rider", withSession(60)))
			c.run(20 * time.Millisecond)
			checkEqual(t, "the CONNACK waits for the owner of a stored claim", len(next.received) == 0, test.isClaimSent)
			checkEqual(t, "Session Present", expect[*packets.Connack](next).SessionPresent, false)
		})
	}
}

func TestAcceptedCleanStartIsResumableAfterAGatewayKill(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.connect(0, "rider", withSession(60), func(request *packets.Connect) { request.CleanStart = true })
	c.gateways[0].Kill()
	c.resume(1, "rider", withSession(60))
}

func TestDelayedConnectReplacesAnEarlierConnection(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	earlier := c.connect(1, "driver")
	c.run(100 * time.Millisecond)
	c.gateways[0].Pause()
	c.world.Schedule(200*time.Millisecond, c.gateways[0].Resume)
	c.connect(0, "driver")
	earlier.expectDisconnect(packets.DisconnectSessionTakenOver)
}

func TestPublishOfAPausedGatewayDoesNotFollowTheWill(t *testing.T) {
	t.Parallel()
	for name, publishWill := range map[string]func(c *cluster){
		"lease ends":                      func(c *cluster) { c.run(17 * time.Second) },
		"client reconnects and publishes": func(c *cluster) { c.connect(1, "driver").publish("location", "1") },
		"client reconnects and waits": func(c *cluster) {
			c.connect(1, "driver")
			c.run(verdictTimeout + 100*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				c := newCluster(t, seed, gateway.Config{})
				dispatch, driver := c.connect(1, "dispatch"), c.connect(0, "driver", withWill("status", 0))
				dispatch.subscribe("status")
				online := &packets.Publish{Topic: "status", Payload: []byte("online"), QoS: 1, PacketID: 1}
				if seed >= 5 {
					online.Properties = makeUser("producer_id", "driver", "counter", "1")
					driver.send(online)
					dispatch.expectPayloads("online")
					online.Properties = makeUser("counter", "2")
				}
				c.gateways[0].Pause()
				driver.send(online)
				driver.closeSocket()
				publishWill(c)
				c.gateways[0].Resume()
				c.run(20 * time.Second)
				dispatch.expectPayloads("offline")
			}
		})
	}
}

func TestPublishOfAPausedGatewayDoesNotFollowAReturnAfterAnAbsence(t *testing.T) {
	for _, expirySeconds := range []uint32{0, 5} {
		for _, visitCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("expiry=%d,visits=%d", expirySeconds, visitCount), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(expirySeconds))
				rider.subscribe("trip")
				driver.publish("trip", "1")
				c.gateways[0].Pause()
				driver.send(&packets.Publish{Topic: "trip", Payload: []byte("2"), QoS: 1, PacketID: 2})
				for range visitCount {
					visitor, _ := c.tryConnect(1, "driver", withSession(expirySeconds))
					visitor.subscribe("offers")
					visitor.closeSocket()
				}
				c.run(20 * time.Second)
				// The record has outlived the session.
				c.connect(1, "driver", withSession(expirySeconds)).publish("trip", "3")
				c.gateways[0].Resume()
				c.run(10 * time.Second)
				rider.expectPayloads("1", "3")
			})
		}
	}
}

func TestPublishOfAPausedGatewayDoesNotFollowOneOfAnotherProducer(t *testing.T) {
	makePublish := func(producerID, counter string) packets.Publish {
		request := packets.Publish{Topic: "trip", Payload: []byte(counter), QoS: 1, PacketID: 9}
		if producerID != "" {
			request.Properties = makeUser("producer_id", producerID, "counter", counter)
		}
		return request
	}
	for _, producerIDs := range [][2]string{{"", "b"}, {"a", ""}, {"a", "b"}} {
		t.Run(fmt.Sprintf("%q", producerIDs), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(1, "rider"), c.connect(0, "driver")
			rider.subscribe("trip")
			driver.tryPublish(makePublish(producerIDs[0], "1"))
			c.gateways[0].Pause()
			driver.send(new(makePublish(producerIDs[0], "2")))
			// The gateway reads that publish before its takeover notice.
			for _, broker := range c.brokers {
				c.world.Block(broker.Address, c.gateways[0].Address)
				c.world.Schedule(100*time.Millisecond, func() { c.world.Unblock(broker.Address, c.gateways[0].Address) })
			}
			c.connect(1, "driver").tryPublish(makePublish(producerIDs[1], "3"))
			c.gateways[0].Resume()
			c.run(10 * time.Second)
			rider.expectPayloads("1", "3")
		})
	}
}

func TestResumeInAFailoverWaitsForTheRelease(t *testing.T) {
	for brokerIndex := range 3 {
		for shard := range wire.ShardID(testShardCount) {
			c := newCluster(t, 1, gateway.Config{})
			clientID := findClientID(shard, "")
			rider, driver := c.connect(0, clientID, withSession(30)), c.connect(1, "driver")
			rider.trySubscribe(nil, packets.SubOptions{Topic: "trip"})
			driver.publish("trip", "received")
			rider.expectPayloads("received")
			rider.process.PowerOff()
			driver.publish("trip", "missed")
			c.run(100 * time.Millisecond)
			c.brokers[brokerIndex].Pause()
			c.resume(1, clientID, withSession(30)).expectPayloads("missed")
		}
	}
}

func TestClientThatClosesBeforeItsConnackPublishes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(1, "rider")
	rider.subscribe("trip")
	c.connect(0, "sensor")
	c.gateways[0].Kill()
	c.run(3 * time.Second)
	var expected []string
	for index := range 10 {
		expected = append(expected, fmt.Sprint(index))
		sensor := c.dial(1)
		sensor.send(makeConnect("sensor"))
		sensor.send(&packets.Publish{Topic: "trip", Payload: []byte(expected[index])})
		sensor.send(new(packets.Disconnect))
		c.waitUntil("dial", func() bool { return sensor.conn != nil })
		sensor.process.Call(sensor.conn.Close)
		c.run(10 * time.Millisecond)
	}
	rider.expectPayloads(expected...)
}

func TestRefusedLateConnectAdmitsNoSecondOne(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.gateways = append(c.gateways, c.startGateway("gateway-2"))
	c.run(time.Second)
	rider := c.connect(2, "rider")
	rider.subscribe("trip")
	for index := range 2 {
		c.gateways[index].Pause()
		abandoned := c.dial(index)
		abandoned.send(makeConnect("driver"))
		abandoned.send(&packets.Publish{Topic: "trip", Payload: []byte("accepted"), QoS: 1, PacketID: 1})
		c.run(time.Second)
	}
	driver := c.connect(2, "driver")
	driver.publish("trip", "accepted", "completed")
	driver.closeSocket()
	c.run(17 * time.Second)
	for _, paused := range c.gateways[:2] {
		paused.Resume()
		c.run(3 * time.Second)
	}
	rider.expectPayloads("accepted", "completed")
}

// cookieConn comes from a SYN cookie without TCP timestamps.
type cookieConn struct {
	*memoryConn
	hasPeerClosed bool
}

func (*cookieConn) GetRequestAge() time.Duration { return 0 }
func (*cookieConn) IsHandshakeAgeUnknown() bool  { return true }
func (c *cookieConn) HasPeerClosed() bool        { return c.hasPeerClosed }

func TestAbandonedConnectOfUnknownAgeReplacesNoConnection(t *testing.T) {
	for _, isAbandoned := range []bool{true, false} {
		n := newSingleNode(gateway.Config{})
		current, late := n.open(), &cookieConn{memoryConn: &memoryConn{node: n}}
		current.deliver(t, encodePackets(makeConnect("phone", withSession(60))))
		n.run(3 * time.Second)
		late.handler = n.engine.MQTT.Accept(late)
		late.handler.HandleData(encodePackets(makeConnect("phone", withSession(60))))
		// The FIN follows a round trip later.
		n.run(300 * time.Millisecond)
		late.hasPeerClosed = isAbandoned
		n.run(time.Second)
		checkEqual(t, "the late connection is closed", late.isClosed, isAbandoned)
		checkEqual(t, "the current connection is closed", current.isClosed, !isAbandoned)
	}
}

// Such a CONNECT may precede the session's last connection, and MQTT-3.1.4-6 forbids processing what follows it.
func TestClosedConnectOfUnknownAgeIsRejected(t *testing.T) {
	n := newSingleNode(gateway.Config{})
	dispatch := n.open()
	dispatch.deliver(t, encodePackets(makeConnect("dispatch"), &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "meter"}}}))
	publishAndClose := func() (isStored bool) {
		meter := &cookieConn{memoryConn: &memoryConn{node: n}, hasPeerClosed: true}
		meter.handler = n.engine.MQTT.Accept(meter)
		meter.deliver(t, encodePackets(makeConnect("meter"), &packets.Publish{Topic: "meter"}))
		meter.handler.HandleClose(nil)
		deliveries, _ := dispatch.takeDeliveries(t)
		return len(deliveries) == 1
	}
	checkEqual(t, "the first publish is stored", publishAndClose(), true)
	n.run(5 * time.Second)
	checkEqual(t, "the publish after a recent connection is stored", publishAndClose(), false)
}

func TestReconnectInAFailoverIsNotTakenForALateConnect(t *testing.T) {
	t.Parallel()
	for brokerIndex := range 3 {
		for shard := range wire.ShardID(testShardCount) {
			c := newCluster(t, 1, gateway.Config{})
			clientID := findClientID(shard, "")
			c.run(time.Second)
			meter := c.connect(0, clientID)
			c.brokers[brokerIndex].Pause()
			meter.send(new(packets.Disconnect))
			c.run(20 * time.Millisecond)
			c.connect(int(shard)%2, clientID)
		}
	}
}
