package mqtt_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

const carsGroupFilter = "$share/g/cars/+"

// joinAfterExpiry returns a member with positions, whose group's only message has passed its own expiry.
func (c *cluster) joinAfterExpiry(driver *client, topic string, options ...connectOption) (*client, string) {
	worker := c.connect(0, "worker")
	worker.subscribe(carsGroupFilter)
	worker.closeSocket()
	notice := formatExpiryNotice(topic, driver.publishExpiring(topic))
	c.run(2 * time.Second)
	worker = c.connect(0, "worker", append(options, withPositions)...)
	worker.subscribe(carsGroupFilter)
	return worker, notice
}

func TestExpiryNoticeOfAGroupPrecedesLaterMessagesAcrossAHandover(t *testing.T) {
	c, topic := newCluster(t, 1, gateway.Config{}), findTopic("cars/", 0)
	driver := c.connect(1, "driver", withPositions)
	worker, notice := c.joinAfterExpiry(driver, topic)
	c.run(10 * time.Millisecond)
	next := c.connect(0, "next", withPositions)
	next.subscribe(carsGroupFilter)
	driver.publish(topic, "event")
	c.run(time.Second)
	checkEqual(t, "deliveries to the next member before the notice's PUBACK", len(next.received), 0)
	worker.expectPayloads(notice)
	next.expectPayloads("event")
}

func TestUnacknowledgedExpiryNoticeOfAGroupIsRepeated(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(1, "driver", withPositions)
	worker, notice := c.joinAfterExpiry(driver, "cars/1")
	checkEqual(t, "notice", string(expect[*packets.Publish](worker).Payload), notice)
	worker.closeSocket()
	next := c.connect(1, "next", withPositions)
	next.subscribe(carsGroupFilter)
	driver.publish("cars/1", "event")
	next.expectPayloads(notice, "event")
}

// expectNextMemberPayloads joins a member with positions, and waits for any backoff.
func (c *cluster) expectNextMemberPayloads(expected ...string) {
	c.t.Helper()
	next := c.connect(1, "next", withPositions)
	next.subscribe(carsGroupFilter)
	c.run(5 * time.Second)
	next.expectPayloads(expected...)
}

func TestExpiryNoticeOfAGroupAtQoS0IsRepeatedUntilItsSuccessorIsAcknowledged(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		c := newCluster(t, 1, gateway.Config{})
		driver := c.connect(1, "driver", withPositions)
		worker, notice := c.joinAfterExpiry(driver, "cars/1", withReceiveMaximum(1))
		driver.publish("cars/1", "event")
		checkEqual(t, "QoS of the notice", expect[*packets.Publish](worker).QoS, 0)
		event, expected := expect[*packets.Publish](worker), []string{notice, "event"}
		if isAcknowledged {
			worker.send(&packets.Puback{PacketID: event.PacketID})
			expected = nil
		}
		c.run(10 * time.Millisecond)
		worker.closeSocket()
		c.expectNextMemberPayloads(expected...)
	}
}

func TestPubackOfAnExpiryNoticeFinishesOnlyItsOwnRun(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, driver := c.connect(0, "worker"), c.connect(1, "driver", withPositions)
	worker.subscribe(carsGroupFilter)
	worker.closeSocket()
	first := formatExpiryNotice("cars/1", driver.publishExpiring("cars/1"))
	driver.publish("cars/1", "event")
	second := formatExpiryNotice("cars/1", driver.publishExpiring("cars/1"))
	c.run(2 * time.Second)
	worker = c.connect(0, "worker", withPositions, func(request *packets.Connect) {
		request.Properties.User = append(request.Properties.User, packets.User{Key: "group_retries", Value: "off"})
	})
	worker.subscribe(carsGroupFilter)
	c.run(time.Second)
	checkEqual(t, "deliveries in flight", len(worker.received), 3)
	for _, expected := range []string{first, "event"} {
		message := expect[*packets.Publish](worker)
		checkEqual(t, "payload", string(message.Payload), expected)
		worker.send(&packets.Puback{PacketID: message.PacketID})
	}
	c.run(10 * time.Millisecond)
	worker.closeSocket()
	c.expectNextMemberPayloads(second)
}

func TestExpiryNoticeOfAGroupMovesAfterAnUnsubscribe(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, notice := c.joinAfterExpiry(c.connect(1, "driver", withPositions), "cars/1")
	c.run(30 * time.Millisecond)
	worker.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{carsGroupFilter}})
	expect[*packets.Unsuback](worker)
	c.expectNextMemberPayloads(notice)
}

func TestRunOfExpiredTopicsOfAGroupHasOneNotice(t *testing.T) {
	for qos := range byte(2) {
		c := newCluster(t, 1, gateway.Config{})
		worker, driver := c.connect(0, "worker"), c.connect(1, "driver")
		worker.subscribe(carsGroupFilter)
		worker.closeSocket()
		for index := range 1000 {
			driver.publishExpiring(fmt.Sprint("cars/", index%200))
		}
		c.run(2 * time.Second)
		worker = c.connect(0, "worker", withPositions)
		worker.trySubscribe(nil, packets.SubOptions{Topic: carsGroupFilter, QoS: qos})
		worker.expectPayloads(formatExpiryNotice(carsGroupFilter, ""))
		worker.closeSocket()
		c.expectNextMemberPayloads()
	}
}

// Each message that follows a run is about to expire, and would if it waited for the notice's PUBACK.
func TestExpiryNoticesStarveNoSlowMember(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, driver := c.connect(0, "worker", withPositions, withReceiveMaximum(1)), c.connect(1, "driver")
	worker.subscribe(carsGroupFilter)
	countsByTopic := map[string]int{}
	for range 20 {
		for range 10 {
			driver.publishExpiring("cars/1")
			c.run(50 * time.Millisecond)
		}
		for len(worker.received) > 0 {
			message := expect[*packets.Publish](worker)
			if countsByTopic[message.Topic]++; message.QoS > 0 {
				worker.send(&packets.Puback{PacketID: message.PacketID})
			}
		}
	}
	checkEqual(t, "messages", countsByTopic["cars/1"], 20)
	checkEqual(t, "most messages follow a notice", countsByTopic["$hivelane/gap"] > 15, true)
}

// Members stall, crash and join at random. The first unfinished message of a topic must be acknowledged, or be covered
// by a notice that a member has received, before any member acknowledges a later one.
func TestEachExpiredMessageOfAGroupHasANoticeUnderCrashes(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runExpiryScenario(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runExpiryScenario(t *testing.T, random *rand.Rand) {
	c := newCluster(t, 1, gateway.Config{})
	driver, topics := c.connect(1, "driver", withPositions), []string{"cars/0", "cars/1", "cars/2"}
	joinCount := 0
	joinGroup := func() *client {
		joinCount++
		receiveMaximum := withReceiveMaximum([]uint16{1, 2, 100}[random.IntN(3)])
		worker := c.connect(random.IntN(2), fmt.Sprint("worker", joinCount), withPositions, receiveMaximum)
		worker.subscribe(carsGroupFilter)
		return worker
	}
	// unfinished has each topic's positions in order. A notice for the filter has none, so it covers earlier publishes.
	unfinished, coveredCounts := map[string][]string{}, map[string]int{}
	acknowledgeDeliveries := func(worker *client) {
		for len(worker.received) > 0 {
			message := expect[*packets.Publish](worker)
			finished := struct{ Topic, Position string }{message.Topic, getUser(message.Properties, "position")}
			isNotice := message.Topic == "$hivelane/gap"
			if isNotice {
				checkEqual(t, "error of the notice", json.Unmarshal(message.Payload, &finished), nil)
			}
			if finished.Topic == carsGroupFilter {
				for _, topic := range topics {
					coveredCounts[topic] = len(unfinished[topic])
				}
			} else if index := slices.Index(unfinished[finished.Topic], finished.Position); index >= 0 {
				if !isNotice && index > coveredCounts[finished.Topic] {
					t.Fatalf("%v follows %v without a notice", finished, unfinished[finished.Topic][:index])
				}
				unfinished[finished.Topic] = unfinished[finished.Topic][index+1:]
				coveredCounts[finished.Topic] = max(coveredCounts[finished.Topic]-index-1, 0)
			}
			if message.QoS > 0 {
				worker.send(&packets.Puback{PacketID: message.PacketID})
			}
		}
	}
	workers := []*client{joinGroup(), joinGroup()}
	for range 150 {
		switch index, action := random.IntN(2), random.IntN(20); {
		case action < 8:
			topic := topics[random.IntN(len(topics))]
			unfinished[topic] = append(unfinished[topic], driver.publishExpiring(topic))
		case action < 10:
			topic := topics[random.IntN(len(topics))]
			answer := driver.tryPublish(packets.Publish{Topic: topic})
			unfinished[topic] = append(unfinished[topic], getUser(answer.Properties, "position"))
		case action < 16:
			acknowledgeDeliveries(workers[index])
		case action < 17:
			workers[index].closeSocket()
			workers[index] = joinGroup()
		default:
			c.run(time.Duration(random.IntN(900)) * time.Millisecond)
		}
	}
	for range 600 {
		c.run(100 * time.Millisecond)
		acknowledgeDeliveries(workers[0])
		acknowledgeDeliveries(workers[1])
	}
	for _, topic := range topics {
		checkEqual(t, "messages without a delivery or notice on "+topic, len(unfinished[topic])-coveredCounts[topic], 0)
	}
}

// Every call fails, as when a database is down, so no message may become a dead letter for two minutes.
func TestExpiredRetryIsNoSuccessInAnOutage(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	getDeadLetters := c.recordDeadLetters()
	driver, worker := c.connect(1, "driver", withPositions), c.connect(0, "worker", withPositions)
	worker.subscribe("$share/pricing/cars/+")
	noticeCount := 0
	worker.handlePacket = func(received packets.Packet) {
		message, isMessage := received.(*packets.Publish)
		switch {
		case !isMessage:
		case strings.HasPrefix(message.Topic, "cars/"):
			worker.requestRetry(message, "")
		case message.QoS > 0:
			noticeCount++
			worker.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
	driver.publish("cars/order", "order")
	for index := range 200 {
		driver.publishExpiring(fmt.Sprint("cars/", index))
		c.run(200 * time.Millisecond)
	}
	checkEqual(t, "the member has acknowledged a notice", noticeCount > 0, true)
	checkEqual(t, "dead letters", getDeadLetters(), "[]")
}

// An expired retry takes the member's only call until its notice is acknowledged.
func TestExpiredRetriesDelayNoSerialMember(t *testing.T) {
	t.Parallel()
	const topicCount = 200
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	driver := c.connect(1, "driver", withPositions)
	worker := c.connect(0, "worker", withPositions, withUserProperties("group_concurrency", "1"))
	worker.subscribe(carsGroupFilter)
	handledCount := 0
	worker.handlePacket = func(received packets.Packet) {
		message, isMessage := received.(*packets.Publish)
		switch {
		case !isMessage || message.QoS == 0:
		case len(message.Payload) == 0:
			worker.requestRetry(message, " 2s")
		default:
			if string(message.Payload) == "valid" {
				handledCount++
			}
			worker.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
	for index := range topicCount {
		driver.publishExpiring(fmt.Sprint("cars/", index))
		driver.publish(fmt.Sprint("cars/", index), "valid")
	}
	c.run(5 * time.Second)
	checkEqual(t, "valid messages", handledCount, topicCount)
}

func TestExpiredInterruptedCallsDelayNoSerialMember(t *testing.T) {
	t.Parallel()
	const topicCount = 200
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	driver := c.connect(1, "driver", withPositions)
	first := c.connect(0, "first", withUserProperties("group_concurrency", fmt.Sprint(topicCount)))
	first.subscribe(carsGroupFilter)
	for index := range topicCount {
		driver.publishExpiring(fmt.Sprint("cars/", index))
		driver.publish(fmt.Sprint("cars/", index), "valid")
	}
	c.run(2 * time.Second)
	c.gateways[0].Call(c.gateways[0].engine.Groups.InterruptMembers)
	c.run(time.Minute)
	next := c.connect(1, "next", withPositions, withUserProperties("group_concurrency", "1"))
	next.subscribe(carsGroupFilter)
	handledCount := 0
	acknowledge := func(received packets.Packet) {
		if message, isMessage := received.(*packets.Publish); isMessage && message.QoS > 0 {
			if string(message.Payload) == "valid" {
				handledCount++
			}
			next.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
	next.handlePacket = acknowledge
	for _, received := range next.received {
		acknowledge(received)
	}
	c.run(5 * time.Second)
	knownbug.Expect(t, "LAS10-3", handledCount < topicCount, "%d of %d valid messages arrive in 5 s",
		handledCount, topicCount)
	c.run(30 * time.Second)
	checkEqual(t, "valid messages", handledCount, topicCount)
}
