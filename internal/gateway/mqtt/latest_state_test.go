package mqtt_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// describeMessages acknowledges the deliveries until none follows for a second, and returns them as sorted
// TOPIC=PAYLOAD.
func (c *client) describeMessages() string {
	var texts []string
	for messages, _ := c.receiveWithoutPuback(); len(messages) > 0; messages, _ = c.receiveWithoutPuback() {
		for _, message := range messages {
			texts = append(texts, message.Topic+"="+string(message.Payload))
		}
		c.acknowledgeAll(messages)
	}
	slices.Sort(texts)
	return strings.Join(texts, " ")
}

func (c *client) retainAtQoS1(topic, payload string) {
	answer := c.tryPublish(packets.Publish{Topic: topic, Payload: []byte(payload), Retain: true, QoS: 1})
	checkEqual(c.t, "PUBACK reason", answer.ReasonCode, 0)
}

func TestLatestOnlyResumeHasTheRetainedStateAfterAnyAbsence(t *testing.T) {
	topics := []string{"trip/1/location", "trip/2/location", "trip/3/location", "trip/4/location"}
	for _, absence := range []time.Duration{3 * locationRetention, 2 * testRetention, testRetention + 11*time.Minute} {
		for _, filters := range [][]string{topics, {"trip/+/location"}, {"trip/#"}} {
			t.Run(fmt.Sprint(absence, filters[0]), func(t *testing.T) {
				c := newClusterWithLocationRule(t)
				rider, driver := c.connect(0, "rider", withSession(7200)), c.connect(1, "driver")
				for _, filter := range filters {
					rider.subscribe(filter)
				}
				for _, topic := range topics {
					driver.retainAtQoS1(topic, "old")
				}
				checkEqual(t, "messages before the absence", strings.Count(rider.describeMessages(), "=old"), len(topics))
				rider.closeSocket()
				c.run(time.Second)
				driver.retainAtQoS1(topics[0], "replaced")
				driver.retainAtQoS1(topics[0], "new")
				driver.retainAtQoS1(topics[1], "")
				// The retained message is older than this one, and so is not the newest.
				driver.publish(topics[2], "expired")
				c.run(absence)
				rider = c.resume(1, "rider", withSession(7200))
				// A wildcard cannot tell whether the client has had the message of a forgotten topic.
				received := strings.TrimSuffix(rider.describeMessages(), " trip/4/location=old")
				checkEqual(t, "messages after the absence", received, "trip/1/location=new trip/2/location=")
				rider.closeSocket()
				rider = c.resume(0, "rider", withSession(7200))
				checkEqual(t, "messages after the next resume", rider.describeMessages(), "")
				checkEqual(t, "isClosed", rider.isClosed, false)
			})
		}
	}
}

func TestUnacknowledgedExpiredStateIsRepeated(t *testing.T) {
	const topicCount = 200
	c := newClusterWithLocationRule(t)
	rider, driver := c.connect(0, "rider", withSession(7200)), c.connect(1, "driver")
	rider.subscribe("trip/+/location")
	rider.closeSocket()
	for index := range topicCount {
		driver.retainAtQoS1(fmt.Sprintf("trip/%d/location", index), strings.Repeat("l", 1000))
	}
	c.run(3 * locationRetention)
	rider = c.resume(1, "rider", withSession(7200))
	rider.receiveWithoutPuback()
	rider.closeSocket()
	checkEqual(t, "messages", strings.Count(c.resume(0, "rider", withSession(7200)).describeMessages(), "="), topicCount)
}

func TestForgottenRemovalIsAGapForLatestOnly(t *testing.T) {
	// The topic's record ends after the absence, after its tombstone, or before it.
	const shortWait, longWait = 3 * locationRetention, 3 * testRetention
	for _, waits := range [][2]time.Duration{{0, shortWait}, {0, longWait}, {longWait, 0}} {
		for _, filter := range []string{"trip/1/location", "trip/+/location", "trip/1/#"} {
			c := newClusterWithLocationRule(t)
			rider, driver := c.connect(0, "rider", withSession(7200), withPositions), c.connect(1, "driver")
			rider.subscribe(filter)
			driver.retainAtQoS1("trip/1/location", "old")
			rider.describeMessages()
			rider.closeSocket()
			driver.retainAtQoS1("trip/1/location", "")
			c.run(waits[0])
			driver = c.connect(1, "other driver")
			for index := range 100 * testShardCount {
				driver.retainAtQoS1(fmt.Sprint("other/", index, strings.Repeat("x", 600)), "")
			}
			c.run(waits[1])
			received := c.resume(1, "rider", withSession(7200), withPositions).describeMessages()
			if !strings.Contains(received, `"reason":"expired"`) {
				t.Errorf("%q got %q after waits of %v, expected a gap notice", filter, received, waits)
			}
		}
	}
}

// resumeAfterRemovals returns the deliveries of a session that has missed a location without the retain flag, while the
// shards have forgotten removals of topics that end with suffix.
func resumeAfterRemovals(t *testing.T, filter, suffix string, absence time.Duration) string {
	c := newClusterWithLocationRule(t)
	rider, driver := c.connect(0, "rider", withSession(7200), withPositions), c.connect(1, "driver")
	rider.subscribe(filter)
	driver.publish("trip/1/location", "first")
	rider.describeMessages()
	rider.closeSocket()
	driver.publish("trip/1/location", "second")
	for index := range 300 * testShardCount {
		driver.retainAtQoS1(fmt.Sprint("trip/", index, strings.Repeat("x", 600), suffix), "")
	}
	c.run(absence)
	return c.resume(1, "rider", withSession(7200), withPositions).describeMessages()
}

func TestForgottenRemovalsOfOtherTopicsAreNoGapForLatestOnly(t *testing.T) {
	for _, filter := range []string{"trip/1/location", "trip/+/location", "trip/1/#"} {
		checkEqual(t, "deliveries to "+filter, resumeAfterRemovals(t, filter, "/status", 3*locationRetention), "")
	}
}

func TestForgottenRemovalsOfSimilarTopicsAreNoGapForLatestOnly(t *testing.T) {
	for _, filter := range []string{"trip/1/location", "trip/1/#"} {
		for _, absence := range []time.Duration{3 * locationRetention, 3 * testRetention} {
			received := resumeAfterRemovals(t, filter, "/location", absence)
			checkEqual(t, fmt.Sprint("deliveries to ", filter, " after ", absence), received, "")
		}
	}
}

func TestChangeOfTheDeliveryModeKeepsATopicInOrder(t *testing.T) {
	c := newClusterWithLocationRule(t)
	withOneInFlight := func(request *packets.Connect) { request.Properties.ReceiveMaximum = new(uint16(1)) }
	rider, driver := c.connect(0, "rider", withOneInFlight), c.connect(1, "driver")
	rider.subscribeWithDelivery("price/+", 1, "latest")
	rider.subscribe("inbox")
	driver.publish("inbox", "hello")
	unacknowledged, _ := rider.receiveWithoutPuback()
	driver.publish("price/1", "1", "2", "3")
	c.run(time.Second)
	rider.subscribeWithDelivery("price/+", 1, "all")
	rider.acknowledgeAll(unacknowledged)
	rider.expectPayloads("1", "3")
}

func TestRepeatedSubscribeSendsExpiredStateOnce(t *testing.T) {
	c := newClusterWithLocationRule(t)
	rider, driver := c.connect(0, "rider", withSession(7200)), c.connect(1, "driver")
	rider.subscribe("trip/+/location")
	rider.closeSocket()
	driver.retainAtQoS1("trip/1/location", "new")
	c.run(2 * testRetention)
	rider = c.dial(0)
	rider.send(makeConnect("rider", withSession(7200)))
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip/+/location", QoS: 1}}})
	expect[*packets.Connack](rider)
	expect[*packets.Suback](rider)
	checkEqual(t, "messages", rider.describeMessages(), "trip/1/location=new")
}

// The client stops reading, so the window holds "held" and the subscription falls behind "new", which then expires.
func TestRepeatedSubscribeSendsNoHeldMessageAfterExpiredState(t *testing.T) {
	const topic = "trip/1/location"
	c := newClusterWithLocationRule(t)
	rider, driver := c.connect(0, "rider", withSession(7200), withReceiveMaximum(2)), c.connect(1, "driver")
	rider.subscribe("trip/#")
	driver.retainAtQoS1(topic, "in flight")
	driver.retainAtQoS1(topic, "held")
	for range 300 {
		driver.publish("trip/1/chat", strings.Repeat("x", 4096))
	}
	driver.retainAtQoS1(topic, "new")
	c.run(3 * locationRetention)
	unacknowledged, _ := rider.receiveWithoutPuback()
	rider.subscribe("trip/#")
	// The first location stays in flight until the page has arrived.
	first, payloads := unacknowledged[0], []string(nil)
	for messages := unacknowledged[1:]; len(messages) > 0 || first != nil; {
		if len(messages) == 0 {
			messages, first = []*packets.Publish{first}, nil
		}
		rider.acknowledgeAll(messages)
		messages, _ = rider.receiveWithoutPuback()
		for _, message := range messages {
			if message.Topic == topic {
				payloads = append(payloads, string(message.Payload))
			}
		}
	}
	checkEqual(t, "later locations", fmt.Sprint(payloads), "[new]")
}
