package mqtt_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestUnresolvedQoS2RepetitionWaitsForBrokerMemory(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 6, 20*time.Second, func(c *cluster) { c.brokerMemoryBytes = 64 << 20 })
	clientID, filler := findClientID(0, ""), c.connect(1, findClientID(0, "filler"))
	driver := c.connect(0, clientID, withSession(600))
	driver.subscribe("offers")
	for _, broker := range c.brokers[3:] {
		c.world.Block(c.gateways[0].Address, broker.Address)
	}
	fare := &packets.Publish{Topic: findTopic("fare/", 3), Payload: make([]byte, 512<<10), QoS: 2, PacketID: 1}
	driver.send(fare)
	c.run(50 * time.Millisecond)
	c.gateways[0].PowerOff()
	for index, reason := 0, byte(0); reason == 0; index++ {
		if filler.tryPublish(packets.Publish{Topic: findTopic(fmt.Sprint(index, "/"), 3), Payload: fare.Payload}).ReasonCode != 0 {
			// Each connection has its own share of the memory.
			filler = c.connect(1, findClientID(0, fmt.Sprint("filler", index)))
			reason = filler.tryPublish(packets.Publish{Topic: findTopic(fmt.Sprint(index, "/"), 3), Payload: fare.Payload}).ReasonCode
		}
	}
	driver, fare.Duplicate = c.resume(1, clientID, withSession(600)), true
	driver.send(fare)
	c.run(20 * time.Second)
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
}

func TestRepetitionOfARefusedPublishIsRefusedAgain(t *testing.T) {
	t.Parallel()
	const largeBytes = testTopicQuotaBytes / 16
	for _, test := range []struct {
		qos        byte
		hasCounter bool
	}{{1, true}, {2, false}} {
		t.Run(fmt.Sprint("qos=", test.qos), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			filler := c.connect(1, "filler")
			for range 15 {
				filler.publish("trip", string(make([]byte, largeBytes)))
			}
			rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(600))
			rider.subscribe("trip")
			send := func(number int, payload []byte, isDuplicate bool) {
				request := &packets.Publish{Topic: "trip", Payload: payload, QoS: test.qos, PacketID: uint16(number), Duplicate: isDuplicate}
				if test.hasCounter {
					request.Properties = makeUser("producer_id", "driver", "counter", fmt.Sprint(number))
				}
				driver.send(request)
			}
			large := bytes.Repeat([]byte("1"), largeBytes)
			send(1, large, false)
			send(2, []byte("2"), false)
			c.waitUntil("store the second publish", func() bool { return len(rider.received) > 0 })
			c.gateways[0].Kill()
			// The quota is free again after the window.
			c.run(testRetention * 3 / 2)

			driver = c.resume(1, "driver", withSession(600))
			send(1, large, true)
			send(2, []byte("2"), true)
			send(3, []byte("3"), false)
			for _, expected := range []byte{packets.PubackQuotaExceeded, 0, 0} {
				if test.qos == 1 {
					checkEqual(t, "PUBACK reason", expect[*packets.Puback](driver).ReasonCode, expected)
				} else {
					checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, expected)
				}
			}
			rider.expectPayloads("2", "3")
			if !test.hasCounter {
				// A client that has read the refusal may publish the same message again.
				send(1, large, false)
				checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
				c.run(time.Second)
				rider.expectPayloads(string(large))
			}
		})
	}
}

func TestRefusedQoS1PublishIsNotStoredAfterASuccessor(t *testing.T) {
	t.Parallel()
	const largeBytes = testTopicQuotaBytes / 16
	for name, test := range map[string]struct {
		successor packets.Publish
		delay     time.Duration
	}{
		"pipelined at QoS 0": {packets.Publish{}, 0},
		"later at QoS 0":     {packets.Publish{}, time.Second},
		"pipelined at QoS 1": {packets.Publish{QoS: 1}, 0},
		"later at QoS 1":     {packets.Publish{QoS: 1}, time.Second},
		"pipelined at QoS 2": {packets.Publish{QoS: 2}, 0},
		"later at QoS 2":     {packets.Publish{QoS: 2}, time.Second},
		"with a counter":     {packets.Publish{QoS: 1, Properties: makeUser("producer_id", "driver", "counter", "1")}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			filler := c.connect(1, "filler")
			for range 15 {
				filler.publish("trip", string(make([]byte, largeBytes)))
			}
			rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(600))
			rider.subscribe("trip")
			refused, successor := packets.Publish{Topic: "trip", Payload: bytes.Repeat([]byte("1"), largeBytes), QoS: 1, PacketID: 1}, test.successor
			successor.Topic, successor.Payload, successor.PacketID = "trip", []byte("2"), 2
			driver.send(&refused)
			c.run(test.delay)
			driver.send(&successor)
			c.waitUntil("store the successor", func() bool { return len(rider.received) > 0 })
			c.gateways[0].Kill()
			c.run(testRetention * 3 / 2)

			driver, refused.Duplicate = c.resume(1, "driver", withSession(600)), true
			driver.send(&refused)
			checkEqual(t, "PUBACK reason", expect[*packets.Puback](driver).ReasonCode, packets.PubackQuotaExceeded)
			rider.expectPayloads("2")
			// Without the DUP flag it is a new publish, and so is the repetition of that.
			for _, refused.Duplicate = range []bool{false, true} {
				driver.send(&refused)
				checkEqual(t, "PUBACK reason of a new publish", expect[*packets.Puback](driver).ReasonCode, 0)
			}
		})
	}
}

// A reason code answers only its own packet, so a repetition gets the one that says nothing about the first copy.
func TestRefusedRepetitionGetsUnspecifiedError(t *testing.T) {
	c := newClusterWithTokens(t)
	phone := c.connect(0, "phone", withToken("ann"), withSession(60))
	fare := packets.Publish{Topic: "ann/fares", Payload: make([]byte, testTopicQuotaBytes/16)}
	checkEqual(t, "reason of the first copy", phone.tryPublish(fare).ReasonCode, 0)
	for phone.tryPublish(fare).ReasonCode != packets.PubackQuotaExceeded {
		checkEqual(t, "the quota is exceeded", phone.lastPacketID > 17, false)
	}
	fare.Duplicate = true
	for _, token := range []string{"ann", narrowToken} {
		phone = c.resume(1, "phone", withToken(token), withSession(60))
		reason := phone.tryPublish(fare).ReasonCode
		checkEqual(t, "reason of the repetition", reason, packets.PubackUnspecifiedError)
		phone.publish("ann/trip", "later")
	}
}

func TestRefusedPublishWithACounterIsNotStoredAfterAPlainSuccessor(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	refused := packets.Publish{Topic: "trip", Payload: make([]byte, testTopicQuotaBytes/16), Properties: makeUser("producer_id", "driver", "counter", "1")}
	filler, driver := c.connect(1, "filler"), c.connect(0, "driver", withSession(600))
	for range 15 {
		filler.publish("trip", string(refused.Payload))
	}
	checkEqual(t, "first reason", driver.tryPublish(refused).ReasonCode, packets.PubackQuotaExceeded)
	driver.publishAtQoS2("trip", "successor")
	c.gateways[0].Kill()
	// The quota is free again after the window.
	c.run(testRetention * 3 / 2)
	refused.Duplicate = true
	checkEqual(t, "reason of the repetition", c.resume(1, "driver", withSession(600)).tryPublish(refused).ReasonCode, packets.PubackQuotaExceeded)
}

func TestForbiddenPublishIsNotStoredAfterItsSuccessor(t *testing.T) {
	for qos := byte(1); qos <= 2; qos++ {
		c := newClusterWithTokens(t)
		rider, phone := c.connect(1, "rider", withToken("ann")), c.connect(0, "phone", withToken(narrowToken), withSession(600))
		rider.subscribe("ann/fares")
		sendFare := func(isDuplicate bool) (reason byte) {
			if phone.send(&packets.Publish{Topic: "ann/fares", Payload: []byte("fare"), QoS: qos, PacketID: 77, Duplicate: isDuplicate}); qos == 1 {
				return expect[*packets.Puback](phone).ReasonCode
			}
			return expect[*packets.Pubrec](phone).ReasonCode
		}
		checkEqual(t, "first reason", sendFare(false), packets.PubackNotAuthorized)
		phone.publish("$hivelane/token", "ann")
		phone.publishAtQoS2("ann/fares", "successor")
		c.gateways[0].Kill()
		phone = c.resume(1, "phone", withToken("ann"), withSession(600))
		checkEqual(t, "reason of the repetition", sendFare(true), packets.PubackNotAuthorized)
		rider.expectPayloads("successor")
		checkEqual(t, "reason of a new publish", sendFare(false), 0)
		rider.expectPayloads("fare")
	}
}

func TestSavedRefusalDoesNotAnswerTheRepetitionOfAStoredRetry(t *testing.T) {
	c := newClusterWithTokens(t)
	fare := &packets.Publish{Topic: "ann/fares", QoS: 2, PacketID: 1, Properties: makeUser("producer_id", "phone", "counter", "1")}
	sendFare := func(phone *client) (reason byte) {
		phone.send(fare)
		return expect[*packets.Pubrec](phone).ReasonCode
	}
	phone := c.connect(0, "phone", withToken(narrowToken), withSession(600))
	checkEqual(t, "first reason", sendFare(phone), packets.PubrecNotAuthorized)
	// A refresh saves that refusal.
	phone.publish("$hivelane/token", narrowToken)
	checkEqual(t, "reason of the retry", sendFare(c.resume(0, "phone", withToken("ann"), withSession(600))), 0)
	c.gateways[0].Kill()
	fare.Duplicate = true
	checkEqual(t, "reason of its repetition", sendFare(c.resume(1, "phone", withToken("ann"), withSession(600))), 0)
}

func TestForbiddenPublishIsSavedOnlyAtARefresh(t *testing.T) {
	c := newClusterWithTokens(t)
	phone := c.connect(0, "phone", withToken(narrowToken), withSession(600))
	phone.publish("ann/trip", "first")
	c.run(100 * time.Millisecond)
	countWrites := c.gateways[0].engine.Gateway.Ingress.CountAcknowledgments
	writeCount, fare := countWrites(), &packets.Publish{Topic: "ann/fares", QoS: 2, PacketID: 77}
	phone.send(fare)
	checkEqual(t, "first reason", expect[*packets.Pubrec](phone).ReasonCode, packets.PubrecNotAuthorized)
	c.run(100 * time.Millisecond)
	checkEqual(t, "writes after the refusal", countWrites(), writeCount)
	phone.publish("$hivelane/token", "ann")
	phone.publish("ann/fares", "successor")
	c.gateways[0].Kill()
	phone, fare.Duplicate = c.resume(1, "phone", withToken("ann"), withSession(600)), true
	phone.send(fare)
	checkEqual(t, "reason of the repetition", expect[*packets.Pubrec](phone).ReasonCode, packets.PubrecNotAuthorized)
}

func TestRefusedQoS1PublishIsSavedOnlyBeforeASuccessorOfItsTopic(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, large := c.connect(0, "driver", withSession(600)), make([]byte, testTopicQuotaBytes/16)
	for driver.tryPublish(packets.Publish{Topic: "photo", Payload: large}).ReasonCode == 0 {
	}
	countWrites := c.gateways[0].engine.Gateway.Ingress.CountAcknowledgments
	writeCount := countWrites()
	driver.publish("trip", "1", "2")
	checkEqual(t, "writes for another topic", countWrites()-writeCount, 2)
	driver.publish("photo", "1", "2")
	checkEqual(t, "writes for both topics", countWrites()-writeCount, 5)
}

func TestRepetitionOfACounterBelowAStoredOneIsRefusedWithoutAClose(t *testing.T) {
	driver := newCluster(t, 1, gateway.Config{}).connect(0, "driver")
	for _, step := range []struct {
		counter  string
		expected byte
	}{{"2", 0}, {"1", packets.PubackUnspecifiedError}, {"3", 0}} {
		properties := makeUser("producer_id", "driver", "counter", step.counter)
		answer := driver.tryPublish(packets.Publish{Topic: "trip", Duplicate: true, Properties: properties})
		checkEqual(t, "reason for counter "+step.counter, answer.ReasonCode, step.expected)
	}
}
