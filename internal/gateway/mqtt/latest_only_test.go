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

const locationRetention = 5 * time.Second

func newClusterWithLocationRule(t *testing.T) *cluster {
	return newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) {
		rule := wire.RetentionRule{Filter: "trip/+/location", Retention: locationRetention, IsMQTTLatestOnly: true}
		c.table.RetentionPolicy = wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{rule}}
	})
}

// subscribeWithDelivery returns the SUBACK's reason and its explanation.
func (c *client) subscribeWithDelivery(filter string, qos byte, modes ...string) (reason byte, detail string) {
	var texts []string
	for _, mode := range modes {
		texts = append(texts, "delivery", mode)
	}
	answer := c.trySubscribe(makeUser(texts...), packets.SubOptions{Topic: filter, QoS: qos})
	return answer.Reasons[0], answer.Properties.ReasonString
}

// receiveWithoutPuback returns the deliveries of the next second, and their payloads.
func (c *client) receiveWithoutPuback() (messages []*packets.Publish, payloads string) {
	c.run(time.Second)
	var texts []string
	for len(c.received) > 0 {
		message := expect[*packets.Publish](c)
		messages, texts = append(messages, message), append(texts, string(message.Payload))
	}
	return messages, strings.Join(texts, " ")
}

func (c *client) acknowledgeAll(messages []*packets.Publish) {
	for _, message := range messages {
		c.send(&packets.Puback{PacketID: message.PacketID})
	}
}

func TestLatestOnlySendsTheNewestMessageAfterEachPuback(t *testing.T) {
	for _, filter := range []string{"price/1", "price/+"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, pricing := c.connect(0, "rider", withSession(600), withPositions), c.connect(1, "pricing")
		rider.subscribeWithDelivery(filter, 1, "latest")
		pricing.publish("price/1", "1")
		c.run(time.Second)
		pricing.publish("price/1", "2", "3")
		messages, payloads := rider.receiveWithoutPuback()
		checkEqual(t, "payloads before the PUBACK", payloads, "1")
		rider.acknowledgeAll(messages)
		_, payloads = rider.receiveWithoutPuback()
		checkEqual(t, "payloads after the PUBACK", payloads, "3")

		// The session keeps the mode, and a message that waited at the close.
		pricing.publish("price/1", "4", "5")
		c.run(time.Second)
		rider.closeSocket()
		rider = c.resume(1, "rider", withSession(600), withPositions)
		rider.expectPayloads("5")

		// A repeated SUBSCRIBE replaces the mode, and loses no newest message.
		pricing.publish("price/1", "6")
		c.run(time.Second)
		pricing.publish("price/1", "7", "8")
		rider.receiveWithoutPuback()
		rider.subscribeWithDelivery(filter, 1, "all")
		pricing.publish("price/1", "9", "10")
		_, payloads = rider.receiveWithoutPuback()
		checkEqual(t, "last payloads with delivery=all", strings.TrimPrefix(payloads, "7 "), "8 9 10")
		rider.subscribeWithDelivery(filter, 1, "latest")
		pricing.publish("price/1", "11")
		c.run(time.Second)
		pricing.publish("price/1", "12")
		_, payloads = rider.receiveWithoutPuback()
		checkEqual(t, "payloads with delivery=latest again", payloads, "11")
		checkEqual(t, "skipped messages", c.gateways[0].engine.Gateway.GetStatistics().SkippedMessageCount, 1)
	}
}

func TestLatestOnlyAfterEarliestStartsWithTheNewestMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.connect(1, "driver").publish("location", "1", "2", "3")
	rider := c.connect(0, "rider", withPositions)
	rider.trySubscribe(makeUser("delivery", "latest", "after", "earliest"), packets.SubOptions{Topic: "location", QoS: 1})
	rider.expectPayloads("3")
}

func TestResumeHasAHeldMessageThatPrecedesThoseInFlight(t *testing.T) {
	keys, _ := wire.ParseShardKeys("trip/+")
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.shardKeys = keys })
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.subscribeWithDelivery("trip/1/#", 1, "latest")
	// Each of these fills the window of the wildcard.
	route, location := strings.Repeat("r", 2000), strings.Repeat("l", 8000)
	driver.publish("trip/1/route", route)
	first, _ := rider.receiveWithoutPuback()
	driver.publish("trip/1/location", "replaced")
	driver.publish("trip/1/price", "held")
	driver.publish("trip/1/location", location)
	c.run(time.Second)
	rider.acknowledgeAll(first)
	_, payloads := rider.receiveWithoutPuback()
	checkEqual(t, "payloads after the PUBACK", payloads, location)
	rider.closeSocket()
	c.resume(1, "rider", withSession(600)).expectPayloads("held", location)
}

func TestRuleSkipsLocationsButNoEvent(t *testing.T) {
	c := newClusterWithLocationRule(t)
	rider, driver := c.connect(0, "rider"), c.connect(1, "driver")
	rider.subscribe("trip/1/#")
	for _, number := range []string{"1", "2", "3"} {
		driver.publish("trip/1/location", "L"+number)
		c.run(10 * time.Millisecond)
		driver.publish("trip/1/event", "E"+number)
		c.run(10 * time.Millisecond)
	}
	messages, payloads := rider.receiveWithoutPuback()
	checkEqual(t, "payloads before a PUBACK", payloads, "L1 E1 E2 E3")
	rider.acknowledgeAll(messages)
	rider.expectPayloads("L3")
}

func TestRuleSparesQoS2AndSharedSubscriptions(t *testing.T) {
	for filter, qos := range map[string]byte{"trip/1/location": 2, "trip/#": 2, "$share/audit/trip/+/location": 1} {
		c := newClusterWithLocationRule(t)
		auditor := c.connect(0, "auditor")
		auditor.subscribeWithDelivery(filter, qos)
		c.run(time.Second)
		c.connect(1, "driver").publish("trip/1/location", "1", "2", "3")
		auditor.expectPayloads("1", "2", "3")
	}
}

func TestOnlyAnExpiredEventEndsASessionUnderTheRule(t *testing.T) {
	for _, filters := range [][]string{{"trip/1/location", "trip/1/event"}, {"trip/1/#"}, {"trip/+/+"}} {
		c := newClusterWithLocationRule(t)
		rider, driver := c.connect(0, "rider", withSession(3600)), c.connect(1, "driver")
		for _, filter := range filters {
			rider.subscribe(filter)
		}
		rider.closeSocket()
		driver.publish("trip/1/location", "expired")
		driver.publish("trip/1/event", "accepted")
		c.run(2 * locationRetention)
		rider = c.resume(1, "rider", withSession(3600))
		rider.expectPayloads("accepted")
		c.run(locationRetention)
		checkEqual(t, "isClosed after an expired location", rider.isClosed, false)

		rider.closeSocket()
		driver.publish("trip/1/event", "expired")
		c.run(testRetention + testRetention/5)
		rider = c.resume(0, "rider", withSession(3600))
		c.waitUntil("the end of the session", func() bool { return rider.isClosed })
	}
}

func TestForgottenLocationEndsNoSession(t *testing.T) {
	for _, filter := range []string{"trip/1/#", "trip/+/+"} {
		c := newClusterWithLocationRule(t)
		rider := c.connect(0, "rider", withSession(3600))
		rider.subscribe(filter)
		rider.closeSocket()
		c.connect(1, "driver").publish("trip/1/location", "expired")
		c.run(testRetention + 6*time.Minute)
		rider = c.resume(1, "rider", withSession(3600))
		c.run(locationRetention)
		checkEqual(t, "isClosed after a forgotten location", rider.isClosed, false)
		c.connect(1, "dispatcher").publish("trip/1/event", "accepted")
		rider.expectPayloads("accepted")
	}
}

func TestLatestOnlySubscriptionsShareOneBudget(t *testing.T) {
	const carCount, maxInFlightCount = 40, 8
	for _, format := range []string{"trip/%d/location", "trip/%d/#"} {
		c := newClusterWithLocationRule(t)
		rider, driver := c.connect(0, "rider"), c.connect(1, "driver")
		rider.subscribe("event")
		for car := range carCount {
			rider.subscribe(fmt.Sprintf(format, car))
		}
		for car := range carCount {
			driver.publish(fmt.Sprintf("trip/%d/location", car), strings.Repeat("l", 200))
		}
		driver.publish("event", "arrived")
		messages, payloads := rider.receiveWithoutPuback()
		if len(messages) > maxInFlightCount || !strings.Contains(payloads, "arrived") {
			t.Fatalf("%s: %d messages are in flight, expected the event among at most %d",
				format, len(messages), maxInFlightCount)
		}

		// The others follow, also if the subscriptions that fill the budget end without a PUBACK.
		topics, unsubscribe := map[string]bool{}, &packets.Unsubscribe{PacketID: 1000}
		for _, message := range messages {
			var car int
			if _, err := fmt.Sscanf(message.Topic, "trip/%d/location", &car); err == nil {
				unsubscribe.Topics = append(unsubscribe.Topics, fmt.Sprintf(format, car))
			}
			topics[message.Topic] = true
		}
		rider.send(unsubscribe)
		expect[*packets.Unsuback](rider)
		for len(topics) <= carCount {
			message := expect[*packets.Publish](rider)
			topics[message.Topic] = true
			rider.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
}

func TestLatestOnlyTopicAndEventsShareOneSlot(t *testing.T) {
	for _, filters := range [][2]string{{"location", "event"}, {"location/#", "event"}, {"location", "event/#"}} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withReceiveMaximum(1)), c.connect(1, "driver")
		rider.subscribeWithDelivery(filters[0], 1, "latest")
		rider.subscribe(filters[1])
		counts := map[string]int{}
		for number := range 30 {
			driver.publish("location", strconv.Itoa(number), strconv.Itoa(number))
			driver.publish("event", strconv.Itoa(number))
			c.run(20 * time.Millisecond)
			message := expect[*packets.Publish](rider)
			counts[message.Topic]++
			rider.send(&packets.Puback{PacketID: message.PacketID})
		}
		if min(counts["location"], counts["event"]) < 10 {
			t.Errorf("the filters %v got the deliveries %v, expected at least 10 of each topic", filters, counts)
		}
	}
}

func TestLatestOnlyGivesNoNoticeOfAMessageThatExpiredWhileItWaited(t *testing.T) {
	for _, filter := range []string{"price/1", "price/+"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, pricing := c.connect(0, "rider", withPositions), c.connect(1, "pricing")
		rider.subscribeWithDelivery(filter, 1, "latest")
		pricing.publish("price/1", "1")
		c.run(time.Second)
		expiring := &packets.Properties{MessageExpiry: new(uint32(1))}
		pricing.tryPublish(packets.Publish{Topic: "price/1", Payload: []byte("2"), Properties: expiring})
		c.run(2 * time.Second)
		messages, _ := rider.receiveWithoutPuback()
		rider.acknowledgeAll(messages)
		c.run(time.Second)
		pricing.publish("price/1", "3")
		rider.expectPayloads("3")
	}
}

func TestInvalidDeliveryPropertyIsRefusedWithItsReason(t *testing.T) {
	for _, test := range []struct {
		filter         string
		qos            byte
		modes          []string
		expectedDetail string
	}{
		{"a", 1, []string{"newest"}, `is "newest", expected all or latest`},
		{"a", 1, []string{"latest", "all"}, "one for each of the 1 filters"},
		{"a", 2, []string{"latest"}, "never skips"},
		{"$share/group/a", 1, []string{"latest"}, "never skips"},
	} {
		c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention)
		reason, detail := c.connect(0, "rider").subscribeWithDelivery(test.filter, test.qos, test.modes...)
		checkEqual(t, fmt.Sprint("reason for ", test), reason, packets.SubackImplementationspecificerror)
		checkEqual(t, "explanation "+detail, strings.Contains(detail, test.expectedDetail), true)
	}
}

// The session resumes before a location that has not arrived, and so before an event that the client has acknowledged.
func TestOnlyAnUnacknowledgedEventEndsASessionThatLacksALocation(t *testing.T) {
	keys, _ := wire.ParseShardKeys("trip/+")
	locationRule := wire.RetentionRule{Filter: "trip/+/location", Retention: locationRetention, IsMQTTLatestOnly: true}
	eventRule := wire.RetentionRule{Filter: "trip/+/event", Retention: locationRetention}
	for name, test := range map[string]struct {
		rules   []wire.RetentionRule
		absence time.Duration
	}{
		"rule":            {[]wire.RetentionRule{locationRule, eventRule}, 3 * locationRetention},
		"window":          {[]wire.RetentionRule{locationRule}, testRetention + testRetention/5},
		"forgotten topic": {[]wire.RetentionRule{locationRule}, testRetention + 6*time.Minute},
	} {
		for _, lostEvent := range []string{"none", "in flight", "published later"} {
			t.Run(name+"/"+lostEvent, func(t *testing.T) {
				c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) {
					c.shardKeys, c.table.RetentionPolicy = keys, wire.RetentionPolicy{Version: 1, Rules: test.rules}
				})
				rider, driver := c.connect(0, "rider", withSession(3600)), c.connect(1, "driver")
				rider.subscribe("trip/1/#")
				for _, payload := range []string{"location 1", "location 2", "event 1", "event 2"} {
					kind, _, _ := strings.Cut(payload, " ")
					driver.publish("trip/1/"+kind, payload)
					c.run(10 * time.Millisecond)
				}
				messages, payloads := rider.receiveWithoutPuback()
				checkEqual(t, "payloads before a PUBACK", payloads, "location 1 event 1 event 2")
				if lostEvent == "in flight" {
					messages = messages[:2]
				}
				rider.acknowledgeAll(messages)
				_, payloads = rider.receiveWithoutPuback()
				checkEqual(t, "payloads after the PUBACKs", payloads, "location 2")
				rider.closeSocket()
				// A short connection in between acknowledges nothing.
				rider = c.resume(1, "rider", withSession(3600))
				rider.receiveWithoutPuback()
				if rider.closeSocket(); lostEvent == "published later" {
					driver.publish("trip/1/event", "event 3")
				}
				c.run(test.absence)
				rider = c.resume(0, "rider", withSession(3600))
				c.run(locationRetention)
				checkEqual(t, "isClosed", rider.isClosed, lostEvent != "none")
			})
		}
	}
}
