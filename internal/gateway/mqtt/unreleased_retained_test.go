package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// countNewRetainedDeliveries answers all that the client receives, and omits the repetitions with heldID.
func (c *cluster) countNewRetainedDeliveries(rider *client, heldID uint16) (count int) {
	c.run(time.Second)
	unanswered := rider.received
	rider.received = nil
	rider.deliverAtRelease(map[uint16][]string{})
	answer := rider.handlePacket
	rider.handlePacket = func(received packets.Packet) {
		if message, isPublish := received.(*packets.Publish); isPublish && message.PacketID != heldID && message.Retain {
			count++
		}
		answer(received)
	}
	for _, received := range unanswered {
		rider.handlePacket(received)
	}
	c.run(time.Second)
	return count
}

func TestRepeatedSubscribeAtQoS2SendsOneRetainedMessageAcrossBreaks(t *testing.T) {
	t.Parallel()
	omittedCount := 0
	for _, filter := range []string{"trip/#", "trip/42"} {
		for _, test := range []struct {
			isLive, subscribesLast bool
			receiveMaximum         uint16
			breakCount             int
		}{
			{receiveMaximum: 100}, {receiveMaximum: 1}, {receiveMaximum: 1, breakCount: 1},
			{isLive: true, receiveMaximum: 1, breakCount: 1}, {isLive: true, receiveMaximum: 1, breakCount: 2},
			{isLive: true, receiveMaximum: 100, breakCount: 1},
			{isLive: true, subscribesLast: true, receiveMaximum: 100, breakCount: 1},
		} {
			t.Run(fmt.Sprintf("%s/%+v", filter, test), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
				request := packets.SubOptions{Topic: filter, QoS: 2}
				if test.isLive {
					rider.trySubscribe(nil, request)
				}
				driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("state"), QoS: 2, PacketID: 9, Retain: true})
				if c.run(time.Second); !test.isLive {
					rider.trySubscribe(nil, request)
				}
				heldID := expect[*packets.Publish](rider).PacketID
				reconnect := func() {
					rider.closeSocket()
					c.run(time.Second)
					rider = c.dial(1)
					rider.send(makeConnect("rider", withSession(600), withReceiveMaximum(test.receiveMaximum)))
				}
				reconnect()
				rider.send(makeSubscribe(1, request))
				for range test.breakCount {
					c.run(time.Second)
					reconnect()
				}
				expectedCount := 1
				if test.subscribesLast {
					rider.send(makeSubscribe(1, request))
					expectedCount++ // The first is the repeated copy for the earlier SUBSCRIBE.
				}
				if count := c.countNewRetainedDeliveries(rider, heldID); count > expectedCount {
					t.Errorf("%d new retained deliveries, expected at most %d", count, expectedCount)
				} else if count < expectedCount {
					omittedCount++
				}
			})
		}
	}
	knownbug.Expect(t, "MQT9-4", omittedCount > 0, "%d cases omit a retained message", omittedCount)
}
