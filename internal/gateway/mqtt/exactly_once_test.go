package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestReusedPacketIDOfAnotherMessageIsStored(t *testing.T) {
	for name, next := range map[string]packets.Publish{
		"topic":    {Topic: "trip/43", Payload: []byte("fare")},
		"payload":  {Topic: "trip/42", Payload: []byte("tip")},
		"property": {Topic: "trip/42", Payload: []byte("fare"), Properties: makeUser("request", "2")},
	} {
		for _, isGatewayKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isGatewayKilled=%t", name, isGatewayKilled), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(60))
				rider.subscribe("trip/+")
				driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("fare"), QoS: 2, PacketID: 1})
				expect[*packets.Pubrec](driver)
				rider.expectPayloads("fare")
				if isGatewayKilled {
					c.gateways[0].Kill()
				}
				driver = c.resume(1, "driver", withSession(60))
				next.QoS, next.PacketID = 2, 1
				driver.send(&next)
				expect[*packets.Pubrec](driver)
				rider.expectPayloads(string(next.Payload))
			})
		}
	}
}

func TestRepeatedPubrecHasThePosition(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver", withSession(60), withPositions)
	fare := &packets.Publish{Topic: "trip", Payload: []byte("fare"), QoS: 2, PacketID: 1}
	driver.send(fare)
	expected := getUser(expect[*packets.Pubrec](driver).Properties, "position")
	driver = c.resume(1, "driver", withSession(60), withPositions)
	fare.Duplicate = true
	driver.send(fare)
	checkEqual(t, "position", getUser(expect[*packets.Pubrec](driver).Properties, "position"), expected)
}

// repeatPublishes sends the unanswered publishes on new connections until each is acknowledged.
func (c *cluster) repeatPublishes(clientID string, unanswered []*packets.Publish) {
	for connectionCount := 0; len(unanswered) > 0; connectionCount++ {
		if connectionCount == 5 {
			c.t.Fatalf("%d publishes are unanswered after %d connections", len(unanswered), connectionCount)
		}
		driver := c.resume(1, clientID, withSession(60))
		for _, request := range unanswered {
			request.Duplicate = true
			driver.send(request)
		}
		c.run(time.Second)
		unanswered = unanswered[len(driver.received):]
	}
}

func TestRepeatedPublishesOfBothQoSKeepTheirOrder(t *testing.T) {
	for _, levels := range [][]byte{{1, 2, 1}, {1, 2, 2}, {2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1}} {
		t.Run(fmt.Sprintf("%d", levels), func(t *testing.T) {
			c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
			// The session is on the first three brokers, and the topic on the others.
			clientID, topic := findClientID(0, ""), findTopic("trip/", 3)
			rider, driver := c.connect(1, "rider"), c.connect(0, clientID, withSession(60))
			rider.subscribe(topic)
			driver.subscribe("offers")
			for _, broker := range c.brokers[3:] {
				c.world.Block(c.gateways[0].Address, broker.Address)
			}
			var unanswered []*packets.Publish
			var expected []string
			for index, qos := range levels {
				expected = append(expected, fmt.Sprint(index))
				unanswered = append(unanswered, &packets.Publish{Topic: topic, Payload: []byte(expected[index]), QoS: qos, PacketID: uint16(index + 1)})
				driver.send(unanswered[index])
			}
			c.run(100 * time.Millisecond)
			c.gateways[0].Kill()
			c.repeatPublishes(clientID, unanswered)
			rider.expectPayloads(expected...)
		})
	}
}

// The first publish is too old for its counter and gets a new one, while the second may keep its own.
func TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter(t *testing.T) {
	t.Parallel()
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	clientID, topic := findClientID(0, ""), findTopic("trip/", 3)
	driver := c.connect(0, clientID, withSession(600))
	for _, broker := range c.brokers[3:] {
		broker.Pause()
	}
	c.run(5 * time.Second)
	var unanswered []*packets.Publish
	for index, payload := range []string{"first", "second"} {
		unanswered = append(unanswered, &packets.Publish{Topic: topic, Payload: []byte(payload), QoS: 2, PacketID: uint16(index + 1)})
		driver.send(unanswered[index])
		c.run(12 * time.Second)
	}
	c.gateways[0].Kill()
	for _, broker := range c.brokers[3:] {
		broker.Resume()
	}
	c.run(92 * time.Second)
	rider := c.connect(1, "rider")
	rider.subscribe(topic)
	c.repeatPublishes(clientID, unanswered)
	rider.expectPayloads("first", "second")
}

func TestQoS2RepetitionIsRecognizedWithAnInheritedSession(t *testing.T) {
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare, 3600)
	c.recreateShards(0)
	checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
}

func TestInheritedReceiptOutlastsABrokenConnection(t *testing.T) {
	c := newWillCluster(t)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	c.storeWithoutAnswer(fare, 3600)
	c.recreateShards(0)
	c.resume(1, c.clientID, withSession(3600)).closeSocket()
	c.resume(1, c.clientID, withSession(3600)).expectPlainClose()
	// The inherited session has ended, and Paho repeats its publishes all the same.
	checkEqual(t, "second copies", c.repeatOnConnection(c.connect(1, c.clientID, withSession(3600)), fare), 0)
}

func TestQoS2RepetitionWithAShortExpiryOrACounterIsRecognizedWithinTheWindow(t *testing.T) {
	t.Parallel()
	for expirySeconds, properties := range map[uint32]*packets.Properties{120: nil, 3600: makeUser("producer_id", "meter", "counter", "1")} {
		t.Run(fmt.Sprint(expirySeconds), func(t *testing.T) {
			c := newWillClusterWithRetention(t, 10*time.Minute)
			fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1, Properties: properties}
			c.storeWithoutAnswer(fare, expirySeconds)
			c.run(215 * time.Second)
			checkEqual(t, "second copies", c.repeatAndCountCopies(fare), 0)
		})
	}
}

func TestPublishesWithAndWithoutACounterKeepTheirOrder(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID)
	c.brokers[3].Pause()
	var expected []string
	for index := range 20 {
		expected = append(expected, fmt.Sprint(index))
		request := &packets.Publish{Topic: c.topic, Payload: []byte(expected[index]), QoS: 1, PacketID: driver.takePacketID()}
		if index%2 == 0 {
			request.Properties = makeUser("producer_id", "meter", "counter", fmt.Sprint(index+1))
		}
		driver.send(request)
	}
	c.run(100 * time.Millisecond)
	c.brokers[3].Kill()
	c.dispatch.expectPayloads(expected...)
}

func TestRepeatedQoS2PublishKeepsItsExpiry(t *testing.T) {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	// The session is on the first three brokers, and the topic on the others.
	clientID, topic := findClientID(0, ""), findTopic("offer/", 3)
	driver, dispatch := c.connect(1, "driver"), c.connect(0, clientID, withSession(60))
	driver.subscribe(topic)
	for _, broker := range c.brokers[3:] {
		c.world.Block(c.gateways[0].Address, broker.Address)
	}
	expirySeconds := uint32(1)
	offer := &packets.Publish{
		Topic: topic, Payload: []byte("offer"), QoS: 2, PacketID: 1,
		Properties: &packets.Properties{MessageExpiry: &expirySeconds},
	}
	dispatch.send(offer)
	c.run(100 * time.Millisecond)
	c.gateways[0].Kill()
	offer.Duplicate = true
	c.resume(1, clientID, withSession(60)).send(offer)
	driver.expectPayloads("offer")
}
