package mqtt_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// connectVersion311 returns a raw MQTT 3.1.1 connection that has received its CONNACK.
func (c *cluster) connectVersion311() *client {
	request, err := hex.DecodeString("100d00044d51545404020000000161")
	checkEqual(c.t, "hexadecimal error", err, nil)
	raw := c.dial(0)
	raw.isRaw = true
	_, _ = raw.Write(request)
	c.waitUntil("receive the CONNACK", func() bool { return len(raw.rawReceived) > 0 })
	return raw
}

// An MQTT 3.1.1 client repeats a refused publish after the reconnect, so no later one may be stored first.
func TestNoPublishOvertakesOneThatVersion311Repeats(t *testing.T) {
	const maxPayloadBytes = testTopicQuotaBytes / 16
	for name, refusedBytes := range map[string]int{
		"gateway refuses": maxPayloadBytes + 1, "gateway skips": 2 * maxPayloadBytes, "shard refuses": maxPayloadBytes,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{MaxPayloadBytes: maxPayloadBytes})
			filler := c.connect(1, "filler")
			for range 15 {
				filler.publish("trip", string(make([]byte, maxPayloadBytes)))
			}
			rider, driver := c.connect(1, "rider"), c.connectVersion311()
			rider.subscribe("trip")
			// The round trip to the brokers is long enough for the gateway to read all three publishes.
			c.brokers[0].Pause()
			c.brokers[1].Pause()
			c.world.Schedule(100*time.Millisecond, func() { c.brokers[0].Resume(); c.brokers[1].Resume() })
			for _, payload := range [][]byte{[]byte("first"), bytes.Repeat([]byte("x"), refusedBytes), []byte("third")} {
				request := packet.Publish{QoS: 1, PacketID: driver.takePacketID(), Topic: []byte("trip"), Payload: payload}
				_, _ = driver.Write(request.Append(nil, packet.Version311))
			}
			c.waitUntil("close", func() bool { return driver.isClosed })
			c.run(time.Second)
			rider.expectPayloads("first")
		})
	}
}

func TestRepeatedDeliveryHasTheDuplicateFlag(t *testing.T) {
	runWithEachInterruption(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		driver.publish("trip/42", "unacknowledged")
		checkEqual(t, "DUP of the first attempt", expect[*packets.Publish](rider).Duplicate, false)
		interrupt(c, rider)
		rider = c.resume(1, "rider", withSession(30))
		checkEqual(t, "DUP of the second attempt", expect[*packets.Publish](rider).Duplicate, true)
		rider.closeSocket()
		c.run(2 * time.Second)
		driver.publish("trip/42", "offline")
		messages := c.resume(1, "rider", withSession(30)).expectPayloads("unacknowledged", "offline")
		checkEqual(t, "DUP of the third attempt", messages[0].Duplicate, true)
		checkEqual(t, "DUP of a message that was never sent", messages[1].Duplicate, false)
	})
}

// interruption ends the connection of rider, which is on gateway 0.
type interruption func(c *cluster, rider *client)

var interruptions = map[string]interruption{
	"socket closes":    func(_ *cluster, rider *client) { rider.closeSocket() },
	"client is silent": func(_ *cluster, rider *client) { rider.process.PowerOff() },
	"gateway dies":     func(c *cluster, _ *client) { c.gateways[0].Kill() },
}

// runWithEachInterruption runs test with a persistent session that subscribes to trip/42, by name and by a wildcard.
func runWithEachInterruption(t *testing.T, test func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption)) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		for name, interrupt := range interruptions {
			t.Run(filter+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
				rider.subscribe(filter)
				test(t, c, rider, driver, interrupt)
			})
		}
	}
}

// receivePacketIDs returns the packet identifiers of the next messages by payload, and acknowledges none.
func (c *client) receivePacketIDs(count int) map[string]uint16 {
	c.t.Helper()
	packetIDs := map[string]uint16{}
	for range count {
		message := expect[*packets.Publish](c)
		packetIDs[string(message.Payload)] = message.PacketID
	}
	checkEqual(c.t, "distinct packet identifiers", len(slices.Compact(slices.Sorted(maps.Values(packetIDs)))), count)
	return packetIDs
}

func TestRepeatedDeliveryKeepsItsPacketID(t *testing.T) {
	topics := []string{"trip/0", "trip/1", "trip/2", "trip/3", "trip/4", "trip/5"}
	for _, test := range []struct {
		name    string
		filters []string
		// unsavedTopicCount is the number of topics that keep their identifiers even without a save.
		unsavedTopicCount int
	}{{"topics", topics, 4}, {"wildcard", []string{"trip/+"}, 0}} {
		for name, interrupt := range interruptions {
			t.Run(test.name+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
				for _, filter := range test.filters {
					rider.subscribe(filter)
				}
				for _, round := range []string{"saved ", "unsaved "} {
					c.run(testRetention / 10)
					for _, topic := range slices.Backward(topics) {
						driver.publish(topic, round+topic)
					}
				}
				original := rider.receivePacketIDs(2 * len(topics))
				interrupt(c, rider)
				rider = c.resume(1, "rider", withSession(30))
				repeated := rider.receivePacketIDs(len(original))
				for index, topic := range topics {
					checkEqual(t, "identifier of saved "+topic, repeated["saved "+topic], original["saved "+topic])
					if packetID := repeated["unsaved "+topic]; name != "gateway dies" || index < test.unsavedTopicCount {
						checkEqual(t, "identifier of unsaved "+topic, packetID, original["unsaved "+topic])
					} else {
						checkEqual(t, "a new identifier was in use", slices.Contains(slices.Collect(maps.Values(original)), packetID), false)
					}
				}
				third := c.resume(1, "rider", withSession(30)).receivePacketIDs(len(original))
				checkEqual(t, "identifiers of the third attempt are equal", maps.Equal(third, repeated), true)
			})
		}
	}
}

// MQTT.js and others send the PUBACKs that they owed the previous connection after the reconnect.
func TestLatePubackAcknowledgesNoOtherMessage(t *testing.T) {
	runWithEachInterruption(t, func(_ *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		driver.publish("trip/42", "old")
		late := expect[*packets.Publish](rider)
		interrupt(c, rider)
		rider = c.resume(1, "rider", withSession(30))
		rider.expectPayloads("old")
		driver.publish("trip/42", "new")
		expect[*packets.Publish](rider)
		rider.send(&packets.Puback{PacketID: late.PacketID})
		rider.closeSocket()
		c.resume(1, "rider", withSession(30)).expectPayloads("new")
	})
}

func TestRetainedMessageIsRepeatedAfterTheGatewayDies(t *testing.T) {
	for _, filter := range []string{"price", "+"} {
		c := newCluster(t, 1, gateway.Config{})
		c.connect(1, "pricing").tryPublish(packets.Publish{Topic: "price", Payload: []byte("12"), Retain: true})
		c.connect(0, "rider", withSession(60)).subscribe(filter)
		c.gateways[0].Kill()
		c.resume(1, "rider", withSession(60)).expectPayloads("12")
	}
}

func TestQoS0DeliveriesThatDidNotArriveFollowTheResume(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"trip/42", "trip/#"} {
		// The larger count exceeds what a connection keeps in transit.
		for _, count := range []int{3, 9000} {
			t.Run(fmt.Sprint(filter, "/", count), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
				rider.trySubscribe(nil, packets.SubOptions{Topic: filter})
				driver.publish("trip/42", "received")
				rider.expectPayloads("received")
				rider.process.PowerOff()
				var missed []string
				for number := range count {
					missed = append(missed, fmt.Sprint(number))
					driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte(missed[number])})
				}
				c.run(testRetention / 10)
				rider = c.resume(1, "rider", withSession(30))
				rider.expectPayloads(missed...)
				rider.closeSocket()
				c.resume(0, "rider", withSession(30)).expectPayloads()
			})
		}
	}
}

// No gateway knows whether a dead one has sent a message, so skipping it could lose it.
func TestQoS0IsRepeatedOnceAfterTheGatewayDies(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, tracking := c.connect(0, "rider", withSession(30)), c.connect(0, "tracking", withSession(30), withPositions)
		rider.subscribe(filter)
		tracking.subscribe(filter)
		driver := c.connect(1, "driver")
		driver.publish("trip/42", "unacknowledged")
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("at most once")})
		expect[*packets.Publish](rider)
		checkEqual(t, "QoS", expect[*packets.Publish](rider).QoS, 0)
		c.gateways[0].Kill()

		// The unacknowledged message takes the cursor back a second time.
		rider = c.resume(1, "rider", withSession(30))
		expect[*packets.Publish](rider)
		rider.expectPayloads("at most once")
		rider = c.resume(1, "rider", withSession(30))
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("live")})
		rider.expectPayloads("unacknowledged", "live")
		c.resume(1, "tracking", withSession(30), withPositions).expectPayloads("unacknowledged", "at most once", "live")
	}
}

func TestQoS0IsNotRepeatedWithAnEarlierUnacknowledgedDelivery(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
		rider.subscribe(filter)
		driver.publish("trip/42", "unacknowledged")
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("arrived")})
		expect[*packets.Publish](rider)
		rider.expectPayloads("arrived")
		rider.process.PowerOff()
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("in transit")})
		c.run(time.Second)

		rider = c.resume(1, "rider", withSession(30))
		expect[*packets.Publish](rider)
		rider.expectPayloads("in transit")
		rider.closeSocket()
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("offline")})
		c.resume(0, "rider", withSession(30)).expectPayloads("unacknowledged", "offline")
	}
}
