package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestPublishBeforeADisconnectOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for _, hasWill := range []bool{true, false} {
		c := newWillCluster(t)
		driver := c.connect(0, c.clientID, withWill(c.topic, 0), func(request *packets.Connect) { request.WillFlag = hasWill })
		c.interruptWillShard(10 * time.Second)
		c.run(2 * time.Second)
		driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last"), QoS: 1, PacketID: 1})
		driver.send(new(packets.Disconnect))
		c.run(30 * time.Second)
		c.dispatch.expectPayloads("last")
		checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
		c.connect(1, c.clientID).publish(c.topic, "next")
		c.dispatch.expectPayloads("next")
	}
}

func TestLatePublishDoesNotFollowTheNextConnection(t *testing.T) {
	t.Parallel()
	for _, properties := range []*packets.Properties{nil, makeUser("producer_id", "meter", "counter", "1")} {
		c := newWillCluster(t)
		driver := c.connect(0, c.clientID)
		c.interruptWillShard(10 * time.Second)
		c.run(2 * time.Second)
		driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("offline"), QoS: 1, PacketID: 1, Properties: properties})
		driver.send(new(packets.Disconnect))
		c.run(3 * time.Second)
		checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 1)
		c.gateways[0].Pause()
		// A released session without late publishes has no record by then.
		c.run(20 * time.Second)
		c.connect(1, c.clientID).publish(c.topic, "online")
		c.gateways[0].Resume()
		c.run(20 * time.Second)
		c.dispatch.expectPayloads("online")
	}
}

func TestRepetitionOfALateQoS2PublishIsStoredOnce(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withSession(600))
	c.interruptWillShard(10 * time.Second)
	c.run(5 * time.Second)
	fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 1}
	driver.send(fare)
	driver.send(new(packets.Disconnect))
	c.dispatch.expectPayloads("fare")
	driver, fare.Duplicate = c.resume(1, c.clientID, withSession(600)), true
	driver.send(fare)
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
	c.dispatch.expectPayloads()
}

func TestLatePublishDelaysNeitherTheSessionsEndNorARequestedWill(t *testing.T) {
	c := newWillCluster(t)
	willTopic := findTopic("status/", 0)
	c.dispatch.subscribe(willTopic)
	driver, meter := c.connect(0, c.clientID, withSession(2)), c.connect(0, findClientID(0, "meter"), withWill(willTopic, 0))
	driver.subscribe(findTopic("offers/", 0))
	c.interruptWillShard(time.Minute)
	c.run(5 * time.Second)
	for index, reason := range []byte{packets.DisconnectNormalDisconnection, packets.DisconnectDisconnectWithWillMessage} {
		device := []*client{driver, meter}[index]
		device.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 9})
		device.send(&packets.Disconnect{ReasonCode: reason})
	}
	c.run(3 * time.Second)
	checkEqual(t, "published wills", len(c.dispatch.received), 1)
	c.connect(1, c.clientID, withSession(2))
}

func TestLatePublishesDoNotFillTheGateway(t *testing.T) {
	t.Parallel()
	const memoryLimitBytes = 32 << 20
	c := &willCluster{cluster: newClusterWithBrokers(t, 1, gateway.Config{MemoryLimitBytes: memoryLimitBytes}, 6)}
	bystander, topic := c.connect(0, findClientID(0, "bystander")), findTopic("status/", 3)
	bystander.subscribe(topic)
	publishAndDisconnect := func(name, topic string, payload []byte) {
		device := c.connect(0, findClientID(0, name))
		device.send(&packets.Publish{Topic: topic, Payload: payload, QoS: 1, PacketID: 1})
		device.send(new(packets.Disconnect))
		c.run(50 * time.Millisecond)
	}
	// The second outage needs the memory that the first has freed.
	for range 2 {
		c.interruptWillShard(20 * time.Second)
		c.run(5 * time.Second)
		publishAndDisconnect("first", topic, make([]byte, 300_000))
		for index := range 40 {
			publishAndDisconnect(fmt.Sprint("camera", index), findTopic("image/", 3), make([]byte, 500_000))
		}
		if usedBytes := c.gateways[0].engine.Gateway.GetMemoryBytes(); usedBytes > memoryLimitBytes/16 {
			t.Fatalf("the clients hold %d bytes, expected at most %d", usedBytes, memoryLimitBytes/16)
		}
		publishAndDisconnect("light", topic, []byte("offline"))
		bystander.publish(findTopic("trip/", 0), string(make([]byte, 20_000)))
		c.run(15 * time.Second)
		first, second := expect[*packets.Publish](bystander), expect[*packets.Publish](bystander)
		checkEqual(t, "delivered bytes", len(first.Payload)+len(second.Payload), 300_000+len("offline"))
		c.run(time.Second)
	}
}

func TestQoS2PublishBeforeADisconnectOutlastsAnOutageOfItsSession(t *testing.T) {
	t.Parallel()
	for outage, expectedCount := range map[time.Duration]int{12 * time.Second: 1, 42 * time.Second: 0} {
		c := newWillCluster(t)
		driver := c.connect(0, c.clientID, withSession(600))
		driver.subscribe("offers")
		c.interruptSessionShard(outage)
		c.run(time.Second)
		fare := &packets.Publish{Topic: c.topic, Payload: []byte("fare"), QoS: 2, PacketID: 7}
		driver.send(fare)
		driver.send(new(packets.Disconnect))
		c.run(40 * time.Second)
		checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
		checkEqual(t, "deliveries", len(c.dispatch.received), expectedCount)
		c.run(5 * time.Second)
		driver, fare.Duplicate = c.resume(1, c.clientID, withSession(600)), true
		driver.send(fare)
		checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
		c.dispatch.expectPayloads("fare")
	}
}

// publishAndDisconnectInOutage starts an outage of the topic's shard on a cluster with the default session lease.
func publishAndDisconnectInOutage(t *testing.T, outage time.Duration, last packets.Publish, options ...connectOption) *willCluster {
	c := newWillClusterWithRetention(t, 10*time.Minute)
	driver := c.connect(0, c.clientID, append(options, withWill(c.topic, 0))...)
	c.interruptWillShard(outage)
	c.run(2 * time.Second)
	last.Topic, last.Payload, last.PacketID = c.topic, []byte("last"), 1
	driver.send(&last)
	driver.send(new(packets.Disconnect))
	return c
}

func TestPublishBeforeADisconnectIsRetriedForTwoMinutes(t *testing.T) {
	t.Parallel()
	for _, last := range []packets.Publish{{QoS: 1}, {QoS: 2}, {QoS: 1, Properties: makeUser("producer_id", "meter", "counter", "1")}} {
		c := publishAndDisconnectInOutage(t, 110*time.Second, last)
		c.run(115 * time.Second)
		c.dispatch.expectPayloads("last")
		checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
	}
}

func TestLatePublishDoesNotFollowTheNextConnectionAfterALongOutage(t *testing.T) {
	t.Parallel()
	c := newWillClusterWithRetention(t, 10*time.Minute)
	driver := c.connect(0, c.clientID)
	c.interruptWillShard(100 * time.Second)
	c.run(2 * time.Second)
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("offline"), QoS: 1, PacketID: 1})
	driver.send(new(packets.Disconnect))
	c.run(97 * time.Second)
	checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 1)
	c.gateways[0].Pause()
	c.run(5 * time.Second)
	c.connect(1, c.clientID).publish(c.topic, "online")
	c.gateways[0].Resume()
	c.run(20 * time.Second)
	c.dispatch.expectPayloads("online")
}

func TestLateQoS2PublishOfASessionEndsBeforeItsRepetitionIsALookup(t *testing.T) {
	t.Parallel()
	c := publishAndDisconnectInOutage(t, 116*time.Second, packets.Publish{QoS: 2}, withSession(600))
	c.run(125 * time.Second)
	c.dispatch.expectPayloads("offline") // The will stands in for the publish.
	driver := c.resume(1, c.clientID, withSession(600))
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last"), QoS: 2, PacketID: 1, Duplicate: true})
	checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
	c.dispatch.expectPayloads("last")
}

// The shard has no majority for longer than wire.MaxRetryAge, and the client has left without an acknowledgment.
// Its will then stands in for the publish.
func TestUnacknowledgedPublishIsDroppedAfterTheRetries(t *testing.T) {
	t.Parallel()
	c := publishAndDisconnectInOutage(t, 130*time.Second, packets.Publish{QoS: 1})
	c.run(135 * time.Second)
	checkEqual(t, "closing connections", c.gateways[0].engine.MQTT.GetStatistics().ClosingCount, 0)
	c.connect(1, c.clientID).publish(c.topic, "next")
	c.dispatch.expectPayloads("offline", "next")
}

func TestQoS2PublishOutlastsAnOutageWithAnUnreadDisconnect(t *testing.T) {
	c := newWillCluster(t)
	driver := c.connect(0, c.clientID, withSession(600), withWill(c.topic, 0))
	driver.subscribe("offers")
	c.interruptSessionShard(8 * time.Second)
	c.run(time.Second)
	driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last"), QoS: 2, PacketID: 7})
	c.run(10 * time.Millisecond)
	driver.send(&packets.Publish{Topic: "log"})
	driver.send(new(packets.Disconnect))
	c.run(20 * time.Second)
	c.dispatch.expectPayloads("last")
}
