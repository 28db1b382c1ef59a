package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

const carsGroupFilter = "$share/g/cars/+"

// joinAfterExpiry returns a member with positions, whose group's only message has passed its own expiry.
func (c *cluster) joinAfterExpiry(driver *client, topic string) (worker *client, notice string) {
	worker = c.connect(0, "worker")
	worker.subscribe(carsGroupFilter)
	worker.closeSocket()
	notice = formatExpiryNotice(topic, driver.publishExpiring(topic))
	c.run(2 * time.Second)
	worker = c.connect(0, "worker", withPositions)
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
	checkEqual(t, "delivery to the next member", string(expect[*packets.Publish](next).Payload), "event")
	isLate := len(worker.received) == 0
	worker.expectPayloads(notice)
	knownbug.Expect(t, "LED10-3", isLate, "the notice %s follows the next message of its topic", notice)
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
	first := string(expect[*packets.Publish](next).Payload)
	knownbug.Expect(t, "LED10-3", first == "event", "the next member's first delivery is %q, expected %s", first, notice)
}
