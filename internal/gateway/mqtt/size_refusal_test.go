package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

const smallPayloadLimitBytes = 1 << 10

// runWithTwoPayloadLimits gives gateway 0 the limit smallPayloadLimitBytes, which large exceeds.
func runWithTwoPayloadLimits(t *testing.T, test func(t *testing.T, c *cluster, large packets.Publish)) {
	for name, payloadBytes := range map[string]int{"payload": 2 << 10, "packet": 70 << 10} {
		for qos := byte(1); qos <= 2; qos++ {
			t.Run(fmt.Sprint("oversized ", name, "/qos=", qos), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				c.config.MaxPayloadBytes = smallPayloadLimitBytes
				c.gateways[0].Kill()
				c.gateways[0] = c.startGateway(c.gateways[0].Address)
				c.run(time.Second)
				test(t, c, packets.Publish{Topic: "trip", Payload: make([]byte, payloadBytes), QoS: qos, PacketID: 1})
			})
		}
	}
}

// sendWithoutPubrel returns the reason code of the PUBACK or the PUBREC.
func (c *client) sendWithoutPubrel(request packets.Publish) byte {
	c.t.Helper()
	if c.send(&request); request.QoS == 1 {
		return expect[*packets.Puback](c).ReasonCode
	}
	return expect[*packets.Pubrec](c).ReasonCode
}

func TestPublishRefusedForItsSizeIsNotStoredAfterASuccessor(t *testing.T) {
	t.Parallel()
	runWithTwoPayloadLimits(t, func(t *testing.T, c *cluster, large packets.Publish) {
		rider, phone := c.connect(1, "rider"), c.connect(0, "phone", withSession(60))
		rider.subscribe("trip")
		phone.subscribe("offers")
		checkEqual(t, "reason", phone.sendWithoutPubrel(large), packets.PubackImplementationSpecificError)
		successor := packets.Publish{Topic: "trip", Payload: []byte("successor"), QoS: large.QoS, PacketID: 2}
		checkEqual(t, "reason of the successor", phone.sendWithoutPubrel(successor), 0)
		large.Duplicate = true
		for _, gatewayIndex := range []int{0, 1} {
			phone.closeSocket()
			phone = c.resume(gatewayIndex, "phone", withSession(60))
			checkEqual(t, "reason with DUP", phone.sendWithoutPubrel(large), packets.PubackImplementationSpecificError)
		}
		rider.expectPayloads("successor")

		// The first copy of another message with that packet identifier was lost.
		large.Payload = []byte("new")
		checkEqual(t, "reason of another message", phone.sendWithoutPubrel(large), 0)
		rider.expectPayloads("new")
	})
}

func TestStoredPublishGetsNoDefiniteRefusalForItsSize(t *testing.T) {
	t.Parallel()
	runWithTwoPayloadLimits(t, func(t *testing.T, c *cluster, large packets.Publish) {
		phone := c.connect(1, "phone", withSession(60))
		phone.subscribe("offers")
		checkEqual(t, "reason", phone.sendWithoutPubrel(large), 0)
		phone.closeSocket()
		large.Duplicate = true
		expected := byte(packets.PubackUnspecifiedError)
		if large.QoS == 2 && len(large.Payload) <= 2*smallPayloadLimitBytes {
			expected = 0 // Only a buffered packet can be compared with its receipt.
		}
		checkEqual(t, "reason with DUP", c.resume(0, "phone", withSession(60)).sendWithoutPubrel(large), expected)
	})
}
