package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// publishExpiring returns the position of a message with a Message Expiry Interval of 1 s.
func (c *client) publishExpiring(topic string) string {
	c.t.Helper()
	answer := c.tryPublish(packets.Publish{Topic: topic, Properties: &packets.Properties{MessageExpiry: new(uint32(1))}})
	return getUser(answer.Properties, "position")
}

func formatExpiryNotice(topic, position string) string {
	if position != "" {
		position = fmt.Sprintf(`,"position":%q`, position)
	}
	return fmt.Sprintf(`{"type":"gap","topic":%q,"reason":"expired"%s}`, topic, position)
}

func TestRunOfExpiredMessagesHasOneNotice(t *testing.T) {
	for _, filter := range []string{"cars/1", "cars/+"} {
		for qos := range byte(2) {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(0, "rider", withSession(300), withPositions), c.connect(1, "driver", withPositions)
			rider.trySubscribe(nil, packets.SubOptions{Topic: filter, QoS: qos})
			rider.closeSocket()
			publishRun := func() (notice string) {
				for range 50 {
					notice = formatExpiryNotice("cars/1", driver.publishExpiring("cars/1"))
				}
				return notice
			}
			first := publishRun()
			driver.publish("cars/1", "event")
			second := publishRun()
			c.run(2 * time.Second)
			rider = c.resume(1, "rider", withSession(300), withPositions)
			rider.expectPayloads(first, "event", second)
			rider.closeSocket()
			c.run(time.Second)
			rider = c.resume(0, "rider", withSession(300), withPositions)
			c.run(time.Second)
			rider.expectPayloads()
		}
	}
}

func TestRunOfExpiredMessagesOfAGroupHasOneNotice(t *testing.T) {
	for qos := range byte(2) {
		c := newCluster(t, 1, gateway.Config{})
		worker, driver := c.connect(0, "worker"), c.connect(1, "driver", withPositions)
		worker.subscribe("$share/g/cars/+")
		worker.closeSocket()
		var notice string
		for range 1000 {
			notice = formatExpiryNotice("cars/1", driver.publishExpiring("cars/1"))
		}
		// At QoS 0 no PUBACK follows the event, although one follows its notice.
		driver.send(&packets.Publish{Topic: "cars/1", Payload: []byte("event"), QoS: qos, PacketID: 1})
		c.run(2 * time.Second)
		worker = c.connect(0, "worker", withPositions)
		worker.subscribe("$share/g/cars/+")
		worker.expectPayloads(notice, "event")
		worker.closeSocket()
		next := c.connect(1, "next", withPositions)
		next.subscribe("$share/g/cars/+")
		c.run(5 * time.Second)
		next.expectPayloads()
	}
}

func TestUnacknowledgedExpiryNoticeIsRepeatedForEachShard(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			rider, driver := c.connect(0, "rider", withSession(300), withPositions), c.connect(1, "driver")
			rider.subscribe("cars/+")
			rider.closeSocket()
			for index := range 20 {
				driver.publishExpiring(fmt.Sprint("cars/", index))
			}
			c.run(2 * time.Second)
			rider, notice := c.resume(0, "rider", withSession(300), withPositions), formatExpiryNotice("cars/+", "")
			checkEqual(t, "notice", string(expect[*packets.Publish](rider).Payload), notice)
			c.run(15 * time.Second)
			interrupt(c, rider)
			c.resume(1, "rider", withSession(300), withPositions).expectPayloads(notice)
			checkEqual(t, "expired deliveries", c.gateways[1].engine.MQTT.GetStatistics().ExpiredDeliveryCount, 20)
		})
	}
}

// Each message that follows a run is about to expire, and would if it waited for the notice's PUBACK.
func TestExpiryNoticesStarveNoSlowClient(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withPositions, withReceiveMaximum(1)), c.connect(1, "driver")
	rider.subscribe("cars")
	countsByTopic := map[string]int{}
	for range 20 {
		for range 10 {
			driver.publishExpiring("cars")
			c.run(50 * time.Millisecond)
		}
		for len(rider.received) > 0 {
			message := expect[*packets.Publish](rider)
			if countsByTopic[message.Topic]++; message.QoS > 0 {
				rider.send(&packets.Puback{PacketID: message.PacketID})
			}
		}
	}
	checkEqual(t, "messages", countsByTopic["cars"], 20)
	checkEqual(t, "most messages follow a notice", countsByTopic["$hivelane/gap"] > 15, true)
}

func TestExpiryNoticeAtQoS0IsRepeatedUntilItsSuccessorIsAcknowledged(t *testing.T) {
	for _, qos := range []byte{1, 2} {
		c := newCluster(t, 1, gateway.Config{})
		options := []connectOption{withSession(300), withPositions, withReceiveMaximum(1)}
		rider, driver := c.connect(0, "rider", options...), c.connect(1, "driver", withPositions)
		rider.trySubscribe(nil, packets.SubOptions{Topic: "cars", QoS: qos})
		rider.closeSocket()
		notice := formatExpiryNotice("cars", driver.publishExpiring("cars"))
		driver.publishAtQoS2("cars", "event")
		var event *packets.Publish
		for range 2 {
			c.run(2 * time.Second)
			rider = c.resume(0, "rider", options...)
			checkEqual(t, "notice", string(expect[*packets.Publish](rider).Payload), notice)
			event = expect[*packets.Publish](rider)
		}
		if qos == 1 {
			rider.send(&packets.Puback{PacketID: event.PacketID})
		} else {
			rider.send(&packets.Pubrec{PacketID: event.PacketID})
			for range 2 {
				rider.send(&packets.Pubcomp{PacketID: expect[*packets.Pubrel](rider).PacketID})
			}
		}
		rider.expectPayloads()
		rider = c.resume(0, "rider", options...)
		c.run(time.Second)
		rider.expectPayloads()
	}
}
