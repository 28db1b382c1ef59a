package mqtt_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// The client stays backlogCount messages behind on one subscription, which is within the window.
func TestBacklogOfOneSubscriptionStarvesNoOther(t *testing.T) {
	t.Parallel()
	// The gateway queues at most 256 KiB of one wildcard, which is 128 of these messages.
	const payloadBytes, maxDeliveryCount = 2 << 10, 150
	for _, backlogCount := range []int{2, 50, 400} {
		for _, filters := range [][2]string{{"bulk/+", "alarm/1"}, {"bulk/+", "alarm/+"}, {"bulk/1", "alarm/+"}, {"bulk/1", "alarm/1"}} {
			t.Run(fmt.Sprint(backlogCount, filters), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				monitor, sensor := c.connect(0, "monitor", withSession(600), withReceiveMaximum(1)), c.connect(1, "sensor")
				monitor.subscribe(filters[0])
				monitor.subscribe(filters[1])
				payload := string(make([]byte, payloadBytes))
				for range backlogCount {
					sensor.publish("bulk/1", payload)
				}
				sensor.publish("alarm/1", "1", "2", "3")
				var alarms []string
				for range maxDeliveryCount {
					message := expect[*packets.Publish](monitor)
					if message.Topic == "alarm/1" {
						alarms = append(alarms, string(message.Payload))
					}
					monitor.send(&packets.Puback{PacketID: message.PacketID})
					sensor.publish("bulk/1", payload)
					c.run(50 * time.Millisecond)
				}
				checkEqual(t, "alarms", fmt.Sprint(alarms), "[1 2 3]")
			})
		}
	}
}

func TestQuietTopicPassesTheBacklogsOfOtherTopics(t *testing.T) {
	t.Parallel()
	const topicCount, backlogCount, maxDeliveryCount = 30, 20, 12
	for _, isResumed := range []bool{false, true} {
		c := newCluster(t, 1, gateway.Config{})
		monitor, sensor := c.connect(0, "monitor", withSession(600), withReceiveMaximum(1)), c.connect(1, "sensor")
		for index := range topicCount {
			monitor.subscribe(fmt.Sprint("bulk/", index))
		}
		monitor.subscribe("alarm")
		for index := range topicCount * backlogCount {
			sensor.publish(fmt.Sprint("bulk/", index%topicCount), "reading")
		}
		if isResumed {
			monitor.closeSocket()
			monitor = c.resume(1, "monitor", withSession(600), withReceiveMaximum(1))
		}
		c.run(time.Second)
		sensor.publish("alarm", "1", "2", "3")
		var alarms []string
		for range maxDeliveryCount {
			message := expect[*packets.Publish](monitor)
			if message.Topic == "alarm" {
				alarms = append(alarms, string(message.Payload))
			}
			monitor.send(&packets.Puback{PacketID: message.PacketID})
		}
		checkEqual(t, fmt.Sprint("alarms with isResumed=", isResumed), fmt.Sprint(alarms), "[1 2 3]")
	}
}

func TestTopicThatStaysNearItsHeadStarvesNoBacklog(t *testing.T) {
	const backlogCount = 20
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk")
	monitor.subscribe("live")
	sensor.publish("live", "1", "2", "3")
	sensor.publish("bulk", make([]string, backlogCount)...)
	bulkCount := 0
	for range 3 * backlogCount {
		message := expect[*packets.Publish](monitor)
		if message.Topic == "bulk" {
			bulkCount++
		} else {
			sensor.publish("live", "next")
		}
		c.run(10 * time.Millisecond)
		monitor.send(&packets.Puback{PacketID: message.PacketID})
	}
	checkEqual(t, "deliveries of the backlog", bulkCount, backlogCount)
}

func TestTopicMessagesBehindAWildcardsBacklogFollowAResume(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withSession(600), withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	monitor.subscribe("alarm")
	sensor.publish("bulk/1", "a", "b", "c")
	c.run(time.Second)
	sensor.publish("alarm", "1", "2")
	c.run(time.Second)
	monitor.closeSocket()
	monitor = c.resume(1, "monitor", withSession(600), withReceiveMaximum(1))
	checkEqual(t, "deliveries", fmt.Sprint(monitor.handleSerially(5, time.Millisecond)), "map[alarm:2 bulk/1:3]")
	monitor.expectPayloads()
}

func TestRepeatedSubscribeAnnouncesAPositionBeforeItsQueuedMessages(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withPositions, withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	start := getUser(monitor.subscribe("alarm").Properties, "position")
	sensor.publish("bulk/1", "a", "b")
	expect[*packets.Publish](monitor)
	c.run(time.Second)
	sensor.publish("alarm", "1")
	c.run(time.Second)
	checkEqual(t, "position", getUser(monitor.subscribe("alarm").Properties, "position"), start)
}

func TestBacklogOfManyWildcardsStarvesNoRetainedMessage(t *testing.T) {
	// Each wildcard stays within its share, and together they exceed 256 KiB.
	const filterCount, backlogCount = 12, 72
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	sensor.tryPublish(packets.Publish{Topic: "alarm", Payload: []byte("1"), Retain: true})
	for index := range filterCount {
		monitor.subscribe(fmt.Sprint("bulk/", index, "/#"))
	}
	payload := string(make([]byte, 4<<10))
	for index := range backlogCount {
		sensor.publish(fmt.Sprint("bulk/", index%filterCount), payload)
	}
	message := expect[*packets.Publish](monitor)
	monitor.subscribe("alarm")
	for deliveryCount := 0; message.Topic != "alarm"; deliveryCount++ {
		checkEqual(t, "the earlier messages have all been delivered", deliveryCount > 2*backlogCount, false)
		monitor.send(&packets.Puback{PacketID: message.PacketID})
		sensor.publish(message.Topic, payload)
		c.run(50 * time.Millisecond)
		message = expect[*packets.Publish](monitor)
	}
}

func TestRepeatedSubscribeOmitsARetainedMessageThatIsQueued(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	monitor.subscribe("alarm")
	sensor.publish("bulk/1", "a", "b")
	first := expect[*packets.Publish](monitor)
	c.run(time.Second)
	sensor.tryPublish(packets.Publish{Topic: "alarm", Payload: []byte("1"), Retain: true})
	sensor.publish("alarm", "2")
	c.run(time.Second)
	monitor.subscribe("alarm")
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	monitor.expectPayloads("b", "1", "2")
}

func TestLargeTopicMessageBehindWildcardsEvictsAndStarvesNobody(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	sensor := c.connect(1, "sensor")
	var monitors []*client
	for index := range 60 {
		monitor := c.connect(0, fmt.Sprint("monitor-", index), withReceiveMaximum(1))
		monitor.subscribe("bulk/+")
		monitor.subscribe("map")
		monitors = append(monitors, monitor)
	}
	sensor.publish("bulk/1", "1", "2", "3", "4")
	sensor.publish("map", string(make([]byte, 1_000_000)))
	mapCount := 0
	for range 20 {
		c.run(time.Second)
		for _, monitor := range monitors {
			mapCount += monitor.handleSerially(1, 10*time.Millisecond)["map"]
		}
		sensor.publish("bulk/1", "next")
	}
	checkEqual(t, "clients with the large message", mapCount, len(monitors))
	checkEqual(t, "evicted clients", c.gateways[0].engine.Gateway.GetStatistics().EvictedCount, 0)
}

func TestRepeatedSubscribeSendsTheRetainedMessageBeforeLaterQueuedOnes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("bulk/+")
	monitor.subscribe("alarm")
	sensor.tryPublish(packets.Publish{Topic: "alarm", Payload: []byte("1"), Retain: true})
	monitor.expectPayloads("1")
	sensor.publish("bulk/1", "a", "b")
	first := expect[*packets.Publish](monitor)
	c.run(time.Second)
	sensor.publish("alarm", "2", "3")
	c.run(time.Second)
	monitor.subscribe("alarm")
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	monitor.expectPayloads("b", "1", "2", "3")
}

func TestLargeTopicMessageLeavesMemoryForTheWildcards(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	sensor := c.connect(1, "sensor")
	for index := range 150 {
		monitor := c.connect(0, fmt.Sprint("monitor-", index), withReceiveMaximum(1))
		monitor.subscribe("bulk/+")
		monitor.subscribe("map")
	}
	sensor.publish("bulk/1", "1", "2")
	c.run(time.Second)
	sensor.publish("map", string(make([]byte, 100_000)))
	c.run(time.Second)
	for range 26 {
		sensor.publish("bulk/1", string(make([]byte, 10_000)))
	}
	c.run(time.Second)
	checkEqual(t, "evicted clients", c.gateways[0].engine.Gateway.GetStatistics().EvictedCount, 0)
}

// connectWithoutSpareMemory returns a client that is behind on "bulk/+" and also subscribes to "map". Stalled clients
// hold over an eighth of its gateway's buffers.
func connectWithoutSpareMemory(t *testing.T) (monitor, sensor *client) {
	c := newCluster(t, 1, gateway.Config{MemoryLimitBytes: 1})
	monitor, sensor = c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	for index := range 4 {
		c.connect(0, fmt.Sprint("stalled-", index), withReceiveMaximum(1)).subscribe(fmt.Sprint("stalled/", index, "/#"))
		sensor.publish(fmt.Sprint("stalled/", index), "unacknowledged", string(make([]byte, 1_000_000)))
	}
	monitor.subscribe("bulk/+")
	monitor.subscribe("map")
	sensor.publish("bulk/1", "1", "2", "3")
	c.run(100 * time.Millisecond)
	return monitor, sensor
}

func TestLargeTopicMessageDoesNotStarveWithoutSpareMemory(t *testing.T) {
	const messageCount = 4
	monitor, sensor := connectWithoutSpareMemory(t)
	for range messageCount {
		sensor.publish("map", string(make([]byte, 500_000)))
	}
	mapCount := 0
	for index := range 45 {
		// Each call outlasts wire.CacheLease, so egress must fetch the message again.
		mapCount += monitor.handleSerially(1, 1100*time.Millisecond)["map"]
		sensor.publish(fmt.Sprint("bulk/", index), "next")
	}
	checkEqual(t, "large messages", mapCount, messageCount)
}

func TestWildcardContinuesIfTheAwaitedTopicSendsNothing(t *testing.T) {
	monitor, sensor := connectWithoutSpareMemory(t)
	first := expect[*packets.Publish](monitor)
	sensor.publish("map", string(make([]byte, 500_000)))
	monitor.run(100 * time.Millisecond)
	sensor.publish("bulk/1", "4")
	monitor.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{"map"}})
	expect[*packets.Unsuback](monitor)
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	monitor.expectPayloads("2", "3", "4")
}

func TestQuietTopicWaitsOneTurnOfEachBusyTopic(t *testing.T) {
	t.Parallel()
	// In each round, every wildcard and one topic can queue 32 KiB, which is two of these messages, besides the first 256 KiB.
	const busyCount, payloadBytes = 12, 16 << 10
	const maxDeliveryCount = (busyCount + 1) * (2*(busyCount+1) + 16)
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("alarm")
	for index := range 2 * busyCount {
		monitor.subscribe(fmt.Sprint("bulk/", index, []string{"", "/#"}[index%2]))
	}
	payload := string(make([]byte, payloadBytes))
	for index := range 40 * busyCount {
		sensor.publish(fmt.Sprint("bulk/", index%(2*busyCount)), payload)
	}
	for range 3 {
		sensor.publish("alarm", "1")
		for deliveryCount := 0; ; deliveryCount++ {
			message := expect[*packets.Publish](monitor)
			monitor.send(&packets.Puback{PacketID: message.PacketID})
			if message.Topic == "alarm" {
				break
			}
			checkEqual(t, "the alarm is late", deliveryCount > maxDeliveryCount, false)
			sensor.publish(message.Topic, payload)
			c.run(4 * time.Millisecond)
		}
	}
}

// The client acknowledges all that it has received once per round trip.
func TestSubscriptionsThatAreBehindShareTheWholeWindow(t *testing.T) {
	t.Parallel()
	const receiveMaximum, roundTripCount, roundTrip = 20, 30, 20 * time.Millisecond
	for _, filters := range [][]string{{"a/1", "b/+"}, {"a/+", "b/+"}, {"a/1", "b/+", "$share/g/c/1"}} {
		t.Run(fmt.Sprint(filters), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			monitor := c.connect(0, "monitor", withReceiveMaximum(receiveMaximum), withUserProperties("group_retries", "off"))
			sensor, topics := c.connect(1, "sensor"), []string{"a/1", "b/1", "c/1"}[:len(filters)]
			for _, filter := range filters {
				monitor.subscribe(filter)
			}
			for range receiveMaximum * roundTripCount {
				for _, topic := range topics {
					sensor.send(&packets.Publish{Topic: topic, Payload: make([]byte, 200), QoS: 1, PacketID: sensor.takePacketID()})
				}
			}
			c.run(time.Second)
			counts, totalCount := map[string]int{}, 0
			for range roundTripCount {
				for len(monitor.received) > 0 {
					message := expect[*packets.Publish](monitor)
					counts[message.Topic]++
					totalCount++
					monitor.unsent = append(monitor.unsent, encodePackets(&packets.Puback{PacketID: message.PacketID})...)
				}
				monitor.process.Call(monitor.flush)
				c.run(roundTrip)
			}
			checkEqual(t, "deliveries", totalCount, receiveMaximum*roundTripCount)
			for _, topic := range topics {
				if evenCount := totalCount / len(topics); counts[topic] < evenCount*4/5 {
					t.Errorf("deliveries = %v, expected about %d for each topic", counts, evenCount)
				}
			}
		})
	}
}

func TestQoS0MessagesPassSubscriptionsThatWaitForTheWindow(t *testing.T) {
	t.Parallel()
	for _, filters := range [][2]string{{"$share/g/job", "alarm/1"}, {"$share/g/job", "alarm/+"}, {"job", "alarm/+"}} {
		t.Run(fmt.Sprint(filters), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker := c.connect(0, "worker", withReceiveMaximum(1), withUserProperties("group_retries", "off"))
			worker.subscribe(filters[0])
			worker.trySubscribe(nil, packets.SubOptions{Topic: filters[1]})
			sensor := c.connect(1, "sensor")
			sensor.publish("job", "running", "waiting")
			expect[*packets.Publish](worker)
			c.run(time.Second)
			sensor.publish("alarm/1", "1")
			worker.expectPayloads("1")
			if filters[1] == "alarm/+" {
				// A burst exceeds the send queue of a paused client, so the wildcard has to queue a part of it.
				const burstCount = 200
				publish := encodePackets(&packets.Publish{Topic: "alarm/1", Payload: make([]byte, 20<<10)})
				sensor.unsent = bytes.Repeat(publish, burstCount)
				worker.process.Pause()
				sensor.process.Call(sensor.flush)
				c.run(time.Second)
				worker.process.Resume()
				c.run(time.Second)
				checkEqual(t, "messages of the burst", len(worker.received), burstCount)
			}
		})
	}
}

func TestUnsubscribeOfAWaitingTopicDelaysNoWildcard(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	monitor, sensor := c.connect(0, "monitor", withReceiveMaximum(1)), c.connect(1, "sensor")
	monitor.subscribe("alarm")
	monitor.subscribe("bulk/+")
	sensor.publish("alarm", "1", "2")
	first := expect[*packets.Publish](monitor)
	sensor.publish("bulk/1", "a")
	monitor.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{"alarm"}})
	expect[*packets.Unsuback](monitor)
	monitor.send(&packets.Puback{PacketID: first.PacketID})
	c.run(20 * time.Millisecond)
	checkEqual(t, "deliveries", len(monitor.received), 1)
}
