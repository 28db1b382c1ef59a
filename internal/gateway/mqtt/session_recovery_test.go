package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLostSessionRecordIsNoTakeover(t *testing.T) {
	for name, loseRecord := range map[string]func(c *cluster, connect func()){
		"no survivor": func(c *cluster, connect func()) {
			connect()
			c.recreateEmptyShard(0)
		},
		"stale survivor": func(c *cluster, connect func()) {
			connect()
			c.run(time.Second)
			c.changeShards(c.brokers[:1], fenceShard, 0)
			connect()
			c.recreateShards(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			var rider *client
			loseRecord(c, func() { rider, _ = c.tryConnect(0, findClientID(0, ""), withSession(60)) })
			c.run(30 * time.Second)
			rider.expectPlainClose()
		})
	}
}

// storeWithoutAnswer kills the first gateway once its client's publish is stored, before the result reaches it.
func (c *willCluster) storeWithoutAnswer(request *packets.Publish, expirySeconds uint32) {
	driver := c.connect(0, c.clientID, withSession(expirySeconds))
	driver.subscribe("offers")
	for _, broker := range c.brokers[3:] {
		c.world.Block(broker.Address, c.gateways[0].Address)
	}
	driver.send(request)
	c.waitUntil("store the publish", func() bool { return len(c.dispatch.received) > 0 })
	c.gateways[0].Kill()
	c.dispatch.expectPayloads(string(request.Payload))
	checkEqual(c.t, "answers", len(driver.received), 0)
}

// repeatAndCountCopies returns how many more copies of request the subscriber receives.
func (c *willCluster) repeatAndCountCopies(request *packets.Publish) int {
	return c.repeatOnConnection(c.resume(1, c.clientID, withSession(3600)), request)
}

func (c *willCluster) repeatOnConnection(driver *client, request *packets.Publish) (copyCount int) {
	c.dispatch = c.connect(1, "monitor")
	c.dispatch.subscribe(request.Topic)
	request.Duplicate = true
	driver.send(request)
	c.waitUntil("acknowledge the repetition", func() bool { return len(driver.received) > 0 })
	c.run(time.Second)
	return len(c.dispatch.received)
}

func TestQoS2RepetitionIsRecognizedWithinTheRetentionWindow(t *testing.T) {
	t.Parallel()
	c := newWillClusterWithRetention(t, 10*time.Minute)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare, 3600)
	c.run(9 * time.Minute)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestAnsweredQoS2PublishIsRecognizedAfterTheRetentionWindow(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	driver := c.connect(0, c.clientID, withSession(3600))
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	c.run(500 * time.Millisecond)
	c.gateways[0].Kill()
	c.run(10 * time.Minute)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestQoS2RepetitionIsRecognizedAfterConnectionsHaveExtendedTheSession(t *testing.T) {
	t.Parallel()
	for _, connectionDuration := range []time.Duration{0, 6 * time.Minute} {
		c := newWillCluster(t)
		fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
		c.storeWithoutAnswer(fare, 100)
		for elapsed := time.Duration(0); elapsed < 6*time.Minute; elapsed += connectionDuration + 90*time.Second {
			driver := c.resume(1, c.clientID, withSession(100))
			c.run(connectionDuration)
			driver.closeSocket()
			c.run(90 * time.Second)
		}
		checkEqual(t, fmt.Sprint("second copies after connections of ", connectionDuration), c.repeatAndCountCopies(fare), 0)
	}
}

func TestQoS2RepetitionIsRecognizedUntilTheSessionExpires(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare, 3600)
	c.run(10 * time.Minute)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestSavedQoS2OutcomesFreeTheirProducerRecords(t *testing.T) {
	t.Parallel()
	countRemainingBytes := func(expirySeconds uint32) int64 {
		n := newSingleNode(gateway.Config{})
		conn := n.open()
		conn.deliver(t, encodePackets(makeConnect("driver", withSession(expirySeconds))))
		for index := range 1000 {
			conn.deliver(t, encodePackets(&packets.Publish{Topic: fmt.Sprint("fare/", index), QoS: 2, PacketID: 1}))
			conn.deliver(t, encodePackets(&packets.Pubrel{PacketID: 1}))
		}
		conn.deliver(t, encodePackets(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}}))
		conn.handler.HandleClose(nil)
		n.run(10 * time.Minute)
		return n.engine.Broker.GetStatistics().MemoryBytes
	}
	checkEqual(t, "MemoryBytes with a long session", countRemainingBytes(3600), countRemainingBytes(1))
}

// MQTT-4.3.2-5 makes a repetition at QoS 1 a new message. At QoS 2, the shard has forgotten the first copy.
func TestUnrecognizableRepetitionIsANewMessage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		qos       byte
		interrupt func(c *willCluster)
	}{
		{"QoS 1", 1, func(*willCluster) {}},
		{"QoS 2 after an outage has extended the session", 2, func(c *willCluster) {
			for _, broker := range c.brokers[:2] {
				broker.Pause()
				c.world.Schedule(10*time.Minute, broker.Resume)
			}
			c.run(10*time.Minute + 5*time.Second)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newWillCluster(t)
			fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: test.qos, PacketID: 1}
			c.storeWithoutAnswer(fare, 100)
			test.interrupt(c)
			copyCount := c.repeatAndCountCopies(fare)
			checkEqual(t, "further copies", copyCount, 1)
		})
	}
}

func TestQoS0MessagesFollowAResumeAfterTheGatewayDies(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
		rider.trySubscribe(nil, packets.SubOptions{Topic: filter})
		driver.publish("trip/42", "saved")
		rider.expectPayloads("saved")
		c.run(testRetention / 10)
		c.gateways[0].Kill()
		driver.publish("trip/42", "offline")
		rider = c.resume(1, "rider", withSession(30))
		driver.publish("trip/42", "live")
		rider.expectPayloads("offline", "live")
	}
}

// QoS 0 is at most once (MQTT 5, 4.3.1), and the client's TCP has acknowledged the message.
func TestArrivedQoS0MessageIsNotRepeated(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip"})
	rider.process.Pause()
	driver.publish("trip", "unread")
	c.run(time.Second)
	rider.process.Kill()
	rider = c.resume(1, "rider", withSession(30))
	c.run(time.Second)
	driver.publish("trip", "later")
	payload := string(expect[*packets.Publish](rider).Payload)
	checkEqual(t, "first payload of the resumed session", payload, "later")
}

// reconnectAfterExpiry lets a session with a subscription expire, and then otherCount others of its shard. It returns
// Session Present after a connection that breaks in its offline queue, before the program has got the CONNACK.
func reconnectAfterExpiry(t *testing.T, otherCount int) (isSessionPresent bool) {
	n := newSingleNode(gateway.Config{})
	visit := func(clientID string, request packets.Packet) (isSessionPresent bool) {
		conn := n.open()
		conn.deliver(t, encodePackets(makeConnect(clientID, withSession(60))))
		conn.deliver(t, encodePackets(request))
		conn.handler.HandleClose(nil)
		n.run(time.Millisecond)
		return conn.written[2] == 1
	}
	subscribe := &packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 1}}}
	publish := &packets.Publish{Topic: "location", QoS: 1, PacketID: 1}
	visit("driver", subscribe)
	visit("sensor", publish)
	for index := range otherCount {
		visit(fmt.Sprint(index), subscribe)
	}
	for range 2 {
		n.run(time.Hour)
		checkEqual(t, "Session Present after the expiry", visit("driver", publish), false)
	}
	checkEqual(t, "Session Present of a client that only publishes", fmt.Sprint(visit("sensor", publish), visit("sensor", publish)), "false true")
	return visit("driver", publish)
}

func TestExpiredSessionIsReportedAfterQueuedPublishes(t *testing.T) {
	t.Parallel()
	checkEqual(t, "Session Present", reconnectAfterExpiry(t, 10), false)
}

// Later expiries have replaced the session's mark, so the client counts as a new one (MQTT-3.2.2-3).
func TestPublishConfirmsASessionWithoutAMark(t *testing.T) {
	t.Parallel()
	isSessionPresent := reconnectAfterExpiry(t, 2048)
	checkEqual(t, "Session Present", isSessionPresent, true)
}

// clockFaults are the faults of resumeWildcardWithLaggingClock.
type clockFaults struct {
	// sessionOutage stops the log time of the session's shard.
	sessionOutage time.Duration
	// writerStep moves the first gateway's wall clock between the SUBSCRIBE and the last save.
	writerStep time.Duration
	// replacesBrokers moves the session's shard to other brokers, and kills the previous ones.
	replacesBrokers bool
}

// resumeWildcardWithLaggingClock subscribes while no replica of shard 0 answers the first gateway, and resumes on one
// whose wall clock is behind. It returns the payloads of that shard, which include "during" if none is lost.
func resumeWildcardWithLaggingClock(t *testing.T, faults clockFaults) (payloads []string) {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 7)
	clientID, topic := findClientID(3, "rider"), findTopic("trip/", 0)
	c.gateways[1].StepWallClock(-20 * time.Second)
	driver := c.connect(1, findClientID(3, "driver"))
	driver.publish(topic, "before")
	for _, broker := range c.brokers[:3] {
		c.world.Block(broker.Address, c.gateways[0].Address)
		c.world.Block(c.gateways[0].Address, broker.Address)
	}
	c.run(10 * time.Second)
	rider := c.connect(0, clientID, withSession(600))
	rider.subscribe("trip/+")
	driver.publish(topic, "during")
	c.gateways[0].StepWallClock(faults.writerStep)
	rider.closeSocket()
	for _, broker := range c.brokers[4:6] {
		if faults.sessionOutage > 0 {
			broker.Pause()
			c.world.Schedule(faults.sessionOutage, broker.Resume)
		}
	}
	if faults.replacesBrokers {
		members := []wire.Member{{ID: 101, Node: 1}, {ID: 102, Node: 2}, {ID: 103, Node: 7}}
		c.changeShards(c.brokers, fenceShard, 3)
		c.changeShards(c.brokers, func(shard *assignment.Shard) {
			*shard = assignment.Shard{Generation: 2, Founders: members, Members: members, Target: members, Recreated: true, Inherits: true, Survivors: []wire.NodeID{4}}
		}, 3)
		for _, broker := range c.brokers[3:6] {
			broker.Kill()
		}
	}
	c.run(30 * time.Second)
	rider, driver = c.resume(1, clientID, withSession(600)), c.connect(1, findClientID(3, "driver"))
	driver.publish(topic, "after")
	for c.run(2 * time.Second); len(rider.received) > 0; {
		payloads = append(payloads, string(expect[*packets.Publish](rider).Payload))
	}
	checkEqual(t, "the last message has arrived", slices.Contains(payloads, "after"), true)
	return payloads
}

func TestWildcardResumesAtItsSubscribeOnAGatewayWithALaggingClock(t *testing.T) {
	checkEqual(t, "payloads", fmt.Sprint(resumeWildcardWithLaggingClock(t, clockFaults{})), "[during after]")
}

func TestWildcardResumesAtItsSubscribeWithALaggingClockAndAnOutage(t *testing.T) {
	checkEqual(t, "payloads", fmt.Sprint(resumeWildcardWithLaggingClock(t, clockFaults{sessionOutage: 20 * time.Second})), "[during after]")
}

func TestWildcardResumesAtItsSubscribeAfterAStepOfItsGatewaysClock(t *testing.T) {
	checkEqual(t, "payloads", fmt.Sprint(resumeWildcardWithLaggingClock(t, clockFaults{writerStep: -20 * time.Second})), "[during after]")
}

func TestWildcardResumesAtItsSubscribeWithoutTheBrokersOfItsSave(t *testing.T) {
	payloads := resumeWildcardWithLaggingClock(t, clockFaults{replacesBrokers: true})
	checkEqual(t, "payloads", fmt.Sprint(payloads), "[during after]")
}

func TestTopicResumesOnAGatewayWithALaggingClock(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.gateways[1].StepWallClock(-20 * time.Second)
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(0, "driver")
	rider.subscribe("trip")
	driver.publish("trip", "received")
	rider.expectPayloads("received")
	rider.closeSocket()
	driver.publish("trip", "offline")
	c.resume(1, "rider", withSession(600)).expectPayloads("offline")
	c.resume(0, "rider", withSession(600))
}
