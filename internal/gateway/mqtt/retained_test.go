package mqtt_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// recordMessages acknowledges the client's deliveries from now on, and returns them by topic.
func (c *client) recordMessages() map[string][]*packets.Publish {
	messages := make(map[string][]*packets.Publish)
	c.handlePacket = func(received packets.Packet) {
		message, isPublish := received.(*packets.Publish)
		if !isPublish {
			c.received = append(c.received, received)
			return
		}
		messages[message.Topic] = append(messages[message.Topic], message)
		if message.QoS > 0 {
			c.unsent = append(c.unsent, encodePackets(&packets.Puback{PacketID: message.PacketID})...)
			c.flush()
		}
	}
	return messages
}

// formatPayloads marks a delivery with the RETAIN flag by a star.
func formatPayloads(messages []*packets.Publish) string {
	var texts []string
	for _, message := range messages {
		text := strings.TrimSpace(string(message.Payload))
		if message.Retain {
			text += "*"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

// findTopic returns a topic of a shard under prefix.
func findTopic(prefix string, shard wire.ShardID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, index); wire.HashToShard([]byte(name), testShardCount) == shard {
			return name
		}
	}
}

func (c *client) retain(topic, payload string) {
	c.t.Helper()
	checkEqual(c.t, "PUBACK reason", c.tryPublish(packets.Publish{Topic: topic, Payload: []byte(payload), Retain: true}).ReasonCode, 0)
}

func TestRetainedMessagesContinueLiveWithoutGapOrRepetition(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                     string
		topicCount, payloadBytes int
		isExact                  bool
	}{
		{name: "one page", topicCount: 8, payloadBytes: 8},
		{name: "more pages than the window holds", topicCount: 100, payloadBytes: 30_000},
		{name: "more topics than the backlog holds", topicCount: 100, payloadBytes: 30_000, isExact: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			pricing, rider := c.connect(1, "pricing"), c.connect(0, "rider")
			pricing.handlePacket = func(packets.Packet) {}
			counters, filters := make(map[string]int), []packets.SubOptions{{Topic: "price/+", QoS: 1}}
			update := func(index, payloadBytes int) {
				topic := fmt.Sprint("price/", index%test.topicCount)
				counters[topic]++
				pricing.send(&packets.Publish{Topic: topic, Payload: fmt.Appendf(nil, "%*d", payloadBytes, counters[topic]), Retain: true, QoS: 1, PacketID: pricing.takePacketID()})
				c.run(100 * time.Microsecond)
			}
			for index := range test.topicCount {
				update(index, test.payloadBytes)
				if test.isExact {
					filters = append(filters[:index], packets.SubOptions{Topic: fmt.Sprint("price/", index), QoS: 1})
				}
			}
			c.run(time.Second)
			messages := rider.recordMessages()
			for index := range 300 {
				if index == 10 {
					rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: filters})
				}
				update(c.random.IntN(test.topicCount), test.payloadBytes)
			}
			c.run(2 * time.Second)
			for topic, last := range counters {
				checkEqual(t, topic+" has a delivery", len(messages[topic]) > 0, true)
				first, _ := strconv.Atoi(strings.TrimSpace(string(messages[topic][0].Payload)))
				expected := []string{strconv.Itoa(first)}
				// Only a first page is certain to precede every update.
				if messages[topic][0].Retain || test.name == "one page" {
					expected[0] += "*"
				}
				for value := first + 1; value <= last; value++ {
					expected = append(expected, strconv.Itoa(value))
				}
				checkEqual(t, topic, formatPayloads(messages[topic]), strings.Join(expected, " "))
			}
		})
	}
}

func TestUnavailableShardDelaysOnlyItsOwnTopics(t *testing.T) {
	for name, interrupt := range map[string]func(c *cluster, rider *client) *client{
		"stays connected": func(_ *cluster, rider *client) *client { return rider },
		"resumes during the outage": func(c *cluster, rider *client) *client {
			rider.closeSocket()
			return c.resume(1, findClientID(3, "rider"), withSession(60))
		},
	} {
		t.Run(name, func(t *testing.T) { checkUnavailableShard(t, interrupt) })
	}
}

func checkUnavailableShard(t *testing.T, interrupt func(c *cluster, rider *client) *client) {
	// Shard 0 loses all of its replicas, shard 1 its majority, and shard 2 one replica.
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 7)
	driver := c.connect(1, findClientID(3, "driver"))
	var topics []string
	for shard := range wire.ShardID(3) {
		topics = append(topics, findTopic("state/", shard))
		driver.retain(topics[shard], "state")
		driver.publish(topics[shard], "old command")
	}
	c.run(time.Second)
	for _, paused := range c.brokers[:3] {
		paused.Pause()
	}
	c.run(3 * time.Second)
	rider := c.connect(0, findClientID(3, "rider"), withSession(60))
	messages := rider.recordMessages()
	rider.subscribe("state/#")
	driver.publish(topics[2], "during")
	c.run(100 * time.Millisecond)
	checkEqual(t, "available topic", formatPayloads(messages[topics[2]]), "state* during")
	c.run(10 * time.Second)
	messages = interrupt(c, rider).recordMessages()
	c.run(10 * time.Second)
	for _, paused := range c.brokers[:3] {
		paused.Resume()
	}
	for _, topic := range topics[:2] {
		driver.publish(topic, "after")
	}
	c.run(2 * time.Second)
	for _, topic := range topics[:2] {
		checkEqual(t, topic, formatPayloads(messages[topic]), "state* after")
	}
}

// findClientID returns a client ID whose session is on a shard.
func findClientID(shard wire.ShardID, prefix string) string {
	const keyPrefix = "mqtt/session/\x00\x00"
	return strings.TrimPrefix(findTopic(keyPrefix+prefix, shard), keyPrefix)
}

func TestRetainedMessageOfALaggingSubscriptionStaysInOrder(t *testing.T) {
	for _, filter := range []string{"price", "+"} {
		c := newCluster(t, 1, gateway.Config{})
		pricing, rider := c.connect(0, "pricing"), c.connect(0, "rider", withSession(60))
		pricing.retain("price", "1")
		rider.subscribe(filter)
		expect[*packets.Publish](rider)
		rider.closeSocket()
		pricing.retain("price", "2")
		pricing.retain("price", "3")
		rider = c.resume(1, "rider", withSession(60))
		rider.expectPayloads("2", "3")
		rider.subscribe(filter)
		checkEqual(t, "after a repeated SUBSCRIBE", formatPayloads(rider.expectPayloads("3")), "3*")
	}
}

func TestStalledSubscribersBoundTheirPagesAndDelayNoOther(t *testing.T) {
	const topicCount, filterCount = 60, 128
	c := newCluster(t, 1, gateway.Config{})
	pricing := c.connect(1, "pricing")
	for index := range topicCount {
		pricing.retain(fmt.Sprint("a/b/c/d/e/f/g/", index), fmt.Sprintf("%30000d", index))
	}
	// Each of these filters matches every topic.
	request := &packets.Subscribe{PacketID: 1}
	for wildcards := range filterCount {
		levels := strings.Split("a/b/c/d/e/f/g/#", "/")
		for level := range 7 {
			if wildcards>>level&1 == 1 {
				levels[level] = "+"
			}
		}
		request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: strings.Join(levels, "/"), QoS: 1})
	}
	heapBytes := readHeapBytes()
	for index := range 2 {
		c.connect(0, fmt.Sprint("stalled-", index), func(connect *packets.Connect) { connect.Properties.ReceiveMaximum = new(uint16(1)) }).send(request)
		c.run(3 * time.Second)
	}
	if growthMiB := (readHeapBytes() - heapBytes) / (1 << 20); growthMiB > 100 {
		t.Errorf("the heap grew by %.0f MiB, expected at most 100 MiB", growthMiB)
	}
	rider := c.connect(0, "rider", func(connect *packets.Connect) { connect.Properties.ReceiveMaximum = new(uint16(1)) })
	messages := rider.recordMessages()
	rider.subscribe("a/#")
	c.run(time.Second)
	for index := range topicCount {
		checkEqual(t, "deliveries", formatPayloads(messages[fmt.Sprint("a/b/c/d/e/f/g/", index)]), fmt.Sprint(index, "*"))
	}
}

// A replica without a majority still has the later messages of a topic whose retained message cannot be read.
func TestUnreadRetainedMessageDelaysNoOtherTopic(t *testing.T) {
	c := newWillCluster(t)
	available, driver := findTopic("offers/", 0), c.connect(1, findClientID(0, "driver"))
	driver.retain(c.topic, "state")
	rider := c.connect(0, c.clientID, withSession(60))
	rider.subscribe(available)
	rider.subscribe(c.topic)
	rider.closeSocket()
	driver.publish(c.topic, "1", "2")
	c.run(time.Second)
	c.interruptWillShard(20 * time.Second)
	c.run(5 * time.Second)

	rider = c.resume(0, c.clientID, withSession(60))
	messages := rider.recordMessages()
	c.run(5 * time.Second)
	driver.publish(available, "1", "2", "3")
	c.run(100 * time.Millisecond)
	checkEqual(t, "available topic", formatPayloads(messages[available]), "1 2 3")
	checkEqual(t, "unavailable topic", formatPayloads(messages[c.topic]), "")
	c.run(15 * time.Second)
	driver.publish(c.topic, "3")
	c.run(100 * time.Millisecond)
	checkEqual(t, "topic after its outage", formatPayloads(messages[c.topic]), "state* 1 2 3")
}

// The SUBACK of the repeated topic waits for the wildcard, which waits for the unavailable shard.
func TestRepeatedSubscribeInAnOutageDelaysNoOtherTopic(t *testing.T) {
	c := newWillCluster(t)
	repeated, other := findTopic("trip/", 0), findTopic("offers/", 0)
	driver, rider := c.connect(1, findClientID(0, "driver")), c.connect(0, c.clientID, withSession(3600))
	rider.subscribe(repeated)
	rider.subscribe(other)
	messages := rider.recordMessages()
	c.interruptWillShard(20 * time.Second)
	rider.send(&packets.Subscribe{
		PacketID: 9, Subscriptions: []packets.SubOptions{{Topic: repeated, QoS: 1}, {Topic: "city/+", QoS: 1}},
	})
	c.run(20 * time.Millisecond)
	driver.publish(repeated, "1", "2")
	driver.publish(other, "1", "2")
	c.run(20 * time.Millisecond)
	checkEqual(t, "packets besides deliveries", len(rider.received), 0)
	checkEqual(t, "other topic", formatPayloads(messages[other]), "1 2")
	expect[*packets.Suback](rider)
	c.run(100 * time.Millisecond)
	checkEqual(t, "repeated topic", formatPayloads(messages[repeated]), "1 2")
}
