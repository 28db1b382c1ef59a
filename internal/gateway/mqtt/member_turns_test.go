package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// handleSerially acknowledges the next count deliveries, each after callDuration, and counts them by topic.
func (c *client) handleSerially(count int, callDuration time.Duration) map[string]int {
	counts := map[string]int{}
	for range count {
		message := expect[*packets.Publish](c)
		counts[message.Topic]++
		c.run(callDuration)
		c.send(&packets.Puback{PacketID: message.PacketID})
	}
	return counts
}

func TestMemberSharesTheReceiveMaximumWithOtherSubscriptions(t *testing.T) {
	for _, otherFilter := range []string{"$share/other/b", "b", "b/#"} {
		t.Run(otherFilter, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, driver := c.connect(0, "worker", withReceiveMaximum(1), withUserProperties("group_retries", "off")), c.connect(1, "driver")
			worker.subscribe("$share/g/a")
			worker.subscribe(otherFilter)
			for range 40 {
				driver.publish("a", "x")
				driver.publish("b", "x")
			}
			checkEqual(t, "deliveries", fmt.Sprint(worker.handleSerially(40, 10*time.Millisecond)), "map[a:20 b:20]")
		})
	}
}

func TestTimeoutExcludesTheCallsOfOtherSubscriptions(t *testing.T) {
	for _, receiveMaximum := range []uint16{1, 100} {
		t.Run(fmt.Sprint(receiveMaximum), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, driver := c.connect(0, "worker", withReceiveMaximum(receiveMaximum), withUserProperties("group_timeout", "1s")), c.connect(1, "driver")
			topics := []string{"a", "b", "c", "d"}
			for _, topic := range topics {
				worker.subscribe("$share/g/" + topic)
			}
			for _, topic := range topics {
				driver.publish(topic, "x")
			}
			worker.handleSerially(len(topics), 900*time.Millisecond)
			checkEqual(t, "closed", worker.isClosed, false)
		})
	}
}

func TestHungCallTimesOutWhileLaterDeliveriesAreAcknowledged(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, driver := c.connect(0, "worker", withUserProperties("group_timeout", "1s")), c.connect(1, "driver")
	worker.subscribe("$share/g/a")
	worker.subscribe("b")
	driver.publish("a", "hangs")
	expect[*packets.Publish](worker)
	for range 4 {
		driver.publish("b", "x")
		worker.handleSerially(1, 200*time.Millisecond)
	}
	c.run(300 * time.Millisecond)
	checkEqual(t, "closed", worker.isClosed, true)
}
