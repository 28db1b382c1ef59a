package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// handleProbes passes the answer to each PUBREL to handleAnswer, and keeps the other packets in received.
func (c *client) handleProbes(handleAnswer func(*packets.Pubcomp)) {
	c.handlePacket = func(received packets.Packet) {
		if probe, isProbe := received.(*packets.Pubrel); isProbe {
			handleAnswer(&packets.Pubcomp{PacketID: probe.PacketID})
		} else {
			c.received = append(c.received, received)
		}
	}
}

// The packet order is that of Paho Python, whose backlog arrives before the PUBACK of its repeated publish.
func TestDrainOfAnIdleMemberAfterAReplayMakesNoDeadLetter(t *testing.T) {
	t.Parallel()
	for _, qos := range []byte{1, 2} {
		for _, awaitsAnswer := range []bool{false, true} {
			t.Run(fmt.Sprint("qos=", qos, "/awaitsAnswer=", awaitsAnswer), func(t *testing.T) {
				c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
				getDeadLetters := c.recordDeadLetters()
				worker, calls := c.resumeMember(1)
				var answers []*packets.Pubcomp
				worker.handleProbes(func(answer *packets.Pubcomp) { answers = append(answers, answer) })
				worker.send(&packets.Publish{Topic: "result", QoS: qos, PacketID: 1, Duplicate: true})
				if awaitsAnswer {
					c.run(time.Second)
				}
				worker.send(&packets.Puback{PacketID: calls[0].PacketID})
				if qos == 2 {
					expect[*packets.Pubrec](worker)
					worker.send(&packets.Pubrel{PacketID: 1})
				}
				for range 10 {
					for c.run(time.Second); len(answers) > 0; answers = answers[1:] {
						worker.send(answers[0])
					}
				}
				checkEqual(t, "dead letters before the drain", getDeadLetters(), "[]")
				c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
				c.run(time.Second)
				worker.closeSocket()
				checkEqual(t, "dead letters", getDeadLetters(), "[]")
			})
		}
	}
}

func TestDrainOfAnIdleMemberWithoutAReplayMakesNoDeadLetter(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	getDeadLetters := c.recordDeadLetters()
	worker, calls := c.resumeMember(1)
	worker.handleProbes(func(*packets.Pubcomp) { t.Error("the member has received a probe") })
	worker.send(&packets.Puback{PacketID: calls[0].PacketID})
	c.run(10 * time.Second)
	checkEqual(t, "dead letters before the drain", getDeadLetters(), "[]")
	c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
	c.run(time.Second)
	checkEqual(t, "dead letters", getDeadLetters(), "[]")
}

func TestOnlyTwoAnsweredProbesAfterTheLastAnswerConfirmAReplay(t *testing.T) {
	t.Parallel()
	// A step repeats a publish (p), or answers the oldest probe (a).
	for steps, expected := range map[string]string{
		"paa": "[]", "paapaa": "[]", "ppaaa": "[]",
		"p": "[0:unconfirmed]", "pa": "[0:unconfirmed]", "papa": "[0:unconfirmed]", "papaa": "[0:unconfirmed]",
		"ppaa": "[0:unconfirmed]", "paap": "[0:unconfirmed]",
	} {
		t.Run(steps, func(t *testing.T) {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
			getDeadLetters := c.recordDeadLetters()
			worker, calls := c.resumeMember(1)
			var answers []*packets.Pubcomp
			worker.handleProbes(func(answer *packets.Pubcomp) { answers = append(answers, answer) })
			for index, step := range steps {
				if step == 'p' {
					worker.publishResult("result", true)
				} else {
					worker.waitUntil("receive a probe", func() bool { return len(answers) > 0 })
					worker.send(answers[0])
					answers = answers[1:]
				}
				if index == 0 {
					worker.send(&packets.Puback{PacketID: calls[0].PacketID})
				}
				c.run(time.Second)
			}
			worker.closeSocket()
			checkEqual(t, "dead letters", getDeadLetters(), expected)
		})
	}
}

// The packets are those of rumqttc, which repeats a publish without the DUP flag and closes its connection at a probe.
func TestIdleMemberWhoseEarlierRequestLacksTheDuplicateFlagGetsNoDeadLetter(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	getDeadLetters := c.recordDeadLetters()
	worker, calls := c.resumeMember(1)
	worker.handleProbes(func(*packets.Pubcomp) { t.Error("the member has received a probe") })
	worker.send(&packets.Publish{Topic: "$hivelane/retry", Payload: []byte("40000"), QoS: 1, PacketID: 1})
	worker.send(&packets.Puback{PacketID: calls[0].PacketID})
	c.run(10 * time.Second)
	worker.closeSocket()
	deadLetters := getDeadLetters()
	knownbug.Expect(t, "LAS9-2b", deadLetters == "[0:unconfirmed]", "the dead letters are %s, expected []", deadLetters)
}

// The packets are those of Paho Python 2 with manual_ack, which answers no PUBREL of an unused identifier.
func TestIdleMemberThatIgnoresProbesGetsNoDeadLetter(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	getDeadLetters := c.recordDeadLetters()
	worker, calls := c.resumeMember(1)
	worker.handleProbes(func(*packets.Pubcomp) {})
	worker.publishResult("result", true)
	worker.send(&packets.Puback{PacketID: calls[0].PacketID})
	c.run(10 * time.Second)
	worker.closeSocket()
	deadLetters := getDeadLetters()
	knownbug.Expect(t, "CLI10-1", deadLetters == "[0:unconfirmed]", "the dead letters are %s, expected []", deadLetters)
}
