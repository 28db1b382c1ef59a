package mqtt_test

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/mqtt/packet"
)

// connectVersion311 returns a raw MQTT 3.1.1 connection that has received its CONNACK.
func (c *cluster) connectVersion311() *client {
	request, err := hex.DecodeString("100d00044d51545404020000000161")
	checkEqual(c.t, "hexadecimal error", err, nil)
	raw := c.dial(0)
	raw.isRaw = true
	_, _ = raw.Write(request)
	c.waitUntil("receive the CONNACK", func() bool { return len(raw.rawReceived) > 0 })
	return raw
}

// An MQTT 3.1.1 client repeats a refused publish after the reconnect, so no later one may be stored first.
func TestNoPublishOvertakesOneThatVersion311Repeats(t *testing.T) {
	const maxPayloadBytes = testTopicQuotaBytes / 16
	for name, refusedBytes := range map[string]int{"gateway refuses": maxPayloadBytes + 1, "shard refuses": maxPayloadBytes} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{MaxPayloadBytes: maxPayloadBytes})
			filler := c.connect(1, "filler")
			for range 15 {
				filler.publish("trip", string(make([]byte, maxPayloadBytes)))
			}
			rider, driver := c.connect(1, "rider"), c.connectVersion311()
			rider.subscribe("trip")
			// The round trip to the brokers is long enough for the gateway to read all three publishes.
			c.brokers[0].Pause()
			c.brokers[1].Pause()
			c.world.Schedule(100*time.Millisecond, func() { c.brokers[0].Resume(); c.brokers[1].Resume() })
			for _, payload := range [][]byte{[]byte("first"), bytes.Repeat([]byte("x"), refusedBytes), []byte("third")} {
				request := packet.Publish{QoS: 1, PacketID: driver.takePacketID(), Topic: []byte("trip"), Payload: payload}
				_, _ = driver.Write(request.Append(nil, packet.Version311))
			}
			c.waitUntil("close", func() bool { return driver.isClosed })
			c.run(time.Second)
			rider.expectPayloads("first")
		})
	}
}

func TestRepeatedDeliveryHasTheDuplicateFlag(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		for name, interrupt := range map[string]func(c *cluster, rider *client){
			"socket closes": func(_ *cluster, rider *client) { rider.closeSocket() },
			"gateway dies":  func(c *cluster, _ *client) { c.gateways[0].Kill() },
		} {
			t.Run(filter+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
				rider.subscribe(filter)
				driver.publish("trip/42", "unacknowledged")
				checkEqual(t, "DUP of the first attempt", expect[*packets.Publish](rider).Duplicate, false)
				interrupt(c, rider)
				rider = c.resume(1, "rider", withSession(30))
				checkEqual(t, "DUP of the second attempt", expect[*packets.Publish](rider).Duplicate, true)
				rider.closeSocket()
				c.run(2 * time.Second)
				driver.publish("trip/42", "offline")
				messages := c.resume(1, "rider", withSession(30)).expectPayloads("unacknowledged", "offline")
				checkEqual(t, "DUP of the third attempt", messages[0].Duplicate, true)
				checkEqual(t, "DUP of a message that was never sent", messages[1].Duplicate, false)
			})
		}
	}
}
