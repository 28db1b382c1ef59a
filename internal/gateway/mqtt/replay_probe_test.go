package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestProbeFollowsTheDeliveryThatHadItsIdentifier(t *testing.T) {
	t.Parallel()
	// The probes after a connection's first answer have these identifiers, which belong to its first topic's range.
	for _, probeID := range []uint16{1<<15 + 2, 1<<15 + 3} {
		t.Run(fmt.Sprint(probeID), func(t *testing.T) {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
			getDeadLetters := c.recordDeadLetters()
			worker, calls := c.resumeMember(1)
			worker.subscribe("settings")
			publisher := c.connect(1, "publisher")
			for {
				publisher.publish("settings", "value")
				packetID := expect[*packets.Publish](worker).PacketID
				if packetID == probeID {
					break
				}
				worker.send(&packets.Puback{PacketID: packetID})
			}
			var answers []*packets.Pubcomp
			worker.handleProbes(func(answer *packets.Pubcomp) { answers = append(answers, answer) })
			answerProbes := func() {
				for range 3 {
					for c.run(time.Second); len(answers) > 0; answers = answers[1:] {
						worker.send(answers[0])
					}
				}
			}
			worker.publishResult("result", true)
			worker.send(&packets.Puback{PacketID: calls[0].PacketID})
			answerProbes()
			worker.send(&packets.Puback{PacketID: probeID})
			answerProbes()
			worker.closeSocket()
			checkEqual(t, "dead letters", getDeadLetters(), "[]")
		})
	}
}
