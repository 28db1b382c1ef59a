package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// The packet order is that of Paho Python, whose backlog arrives before the PUBACK of its repeated publish.
func TestDrainOfAnIdleMemberAfterAReplayMakesNoDeadLetter(t *testing.T) {
	t.Parallel()
	drainIdleMember := func(repeatsPublish bool) (deadLetters string) {
		c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
		getDeadLetters := c.recordDeadLetters()
		worker, calls := c.resumeMember(1)
		if repeatsPublish {
			worker.publishResult("result", true)
		}
		worker.send(&packets.Puback{PacketID: calls[0].PacketID})
		c.run(10 * time.Second)
		checkEqual(t, "dead letters before the drain", getDeadLetters(), "[]")
		c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		c.run(time.Second)
		return getDeadLetters()
	}
	checkEqual(t, "dead letters without a repeated publish", drainIdleMember(false), "[]")
	deadLetters := drainIdleMember(true)
	knownbug.Expect(t, "LAS9-2", deadLetters == "[0:unconfirmed]", "the dead letters are %s, expected []", deadLetters)
}
