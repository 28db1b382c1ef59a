package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// raiseQoS leaves a session of "rider" with two unanswered deliveries of one retained message: the live one at QoS 1,
// and that for a later SUBSCRIBE at QoS 2.
func (c *cluster) raiseQoS(filter string) (live, retained *packets.Publish) {
	rider, driver := c.connect(0, "rider", withSession(600)), c.connect(1, "driver")
	rider.subscribe(filter)
	driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("state"), QoS: 2, PacketID: 9, Retain: true})
	live = expect[*packets.Publish](rider)
	rider.trySubscribe(nil, packets.SubOptions{Topic: filter, QoS: 2})
	retained = expect[*packets.Publish](rider)
	rider.closeSocket()
	c.run(time.Second)
	return live, retained
}

func TestRepetitionKeepsQoS1AfterASubscribeAtQoS2(t *testing.T) {
	for _, filter := range []string{"trip/#", "trip/42"} {
		c := newCluster(t, 1, gateway.Config{})
		live, _ := c.raiseQoS(filter)
		repeated := expect[*packets.Publish](c.resume(1, "rider", withSession(600)))
		checkEqual(t, "packet identifier for "+filter, repeated.PacketID, live.PacketID)
		checkEqual(t, "QoS for "+filter, repeated.QoS, 1)
	}
}

// The client discards the repetition of its QoS 2 delivery, so that cannot answer the last SUBSCRIBE.
func TestSubscribeAfterARaisedQoSGetsTheRetainedMessage(t *testing.T) {
	for _, filter := range []string{"trip/#", "trip/42"} {
		for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 250 * time.Microsecond {
			c := newCluster(t, 1, gateway.Config{})
			_, held := c.raiseQoS(filter)
			rider, newCount := c.dial(1), 0
			rider.send(makeConnect("rider", withSession(600)))
			c.run(delay)
			rider.send(makeSubscribe(1, packets.SubOptions{Topic: filter, QoS: 2}))
			c.run(time.Second)
			for _, received := range rider.received {
				switch received := received.(type) {
				case *packets.Suback:
					newCount = 0
				case *packets.Publish:
					if received.PacketID != held.PacketID {
						newCount++
					}
				}
			}
			checkEqual(t, fmt.Sprintf("deliveries for %q after a SUBSCRIBE at %v", filter, delay), newCount, 1)
		}
	}
}
