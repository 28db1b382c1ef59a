package mqtt_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// A subscription that nothing resumes, or that waits for a timeout, shows as a pause with an empty window.
func TestRandomSubscriptionsKeepTheWindowBusy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runRandomSubscriptions(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func runRandomSubscriptions(t *testing.T, random *rand.Rand) {
	c := newCluster(t, 1, gateway.Config{})
	monitor := c.connect(0, "monitor", withSession(uint32(random.IntN(2))*60),
		withReceiveMaximum(uint16(1+random.IntN(4))), withUserProperties("group_retries", "off"))
	sensor, filters := c.connect(1, "sensor"), make([]packets.SubOptions, 6)
	for index := range filters {
		format := []string{"%d/a", "%d/+", "$share/g/%d/a"}[random.IntN(3)]
		filters[index] = packets.SubOptions{Topic: fmt.Sprintf(format, index), QoS: byte(random.IntN(2)), RetainHandling: 2}
		monitor.trySubscribe(nil, filters[index])
	}
	c.run(time.Second)
	// The client also leaves and joins the first filter, whose messages are not compared.
	published, delivered := map[string][]string{}, map[string][]string{}
	acknowledge := func(maxCount int) (count int) {
		for ; count < maxCount && len(monitor.received) > 0; count++ {
			if message, isPublish := monitor.received[0].(*packets.Publish); isPublish {
				delivered[message.Topic] = append(delivered[message.Topic], strings.TrimSpace(string(message.Payload)))
				if message.QoS > 0 {
					monitor.send(&packets.Puback{PacketID: message.PacketID})
				}
			}
			monitor.received = monitor.received[1:]
		}
		return count
	}
	for step := range 200 {
		switch index, choice := random.IntN(len(filters)), random.IntN(20); {
		case choice == 0:
			monitor.send(&packets.Unsubscribe{PacketID: monitor.takePacketID(), Topics: []string{filters[0].Topic}})
		case choice < 3:
			monitor.send(&packets.Subscribe{PacketID: monitor.takePacketID(), Subscriptions: filters[index : index+1]})
		case choice < 8:
			acknowledge(random.IntN(4))
		default:
			topic, payloadBytes := fmt.Sprint(index, "/a"), []int{1, 1, 1, 100 << 10}[random.IntN(4)]
			published[topic] = append(published[topic], fmt.Sprint(step))
			sensor.publish(topic, fmt.Sprintf("%*d", payloadBytes, step))
		}
	}
	for c.run(50 * time.Millisecond); acknowledge(1000) > 0; {
		c.run(50 * time.Millisecond)
	}
	delete(published, "0/a")
	delete(delivered, "0/a")
	checkEqual(t, "deliveries", fmt.Sprint(delivered), fmt.Sprint(published))
}
