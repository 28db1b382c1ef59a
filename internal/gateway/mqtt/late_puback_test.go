package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// MQTT.js sends the PUBACK of a call that outlasts its connection on the next one, even after a clean start.
func TestLatePubackOfACleanSessionAcknowledgesNoOtherMessage(t *testing.T) {
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, driver := c.connect(0, "worker"), c.connect(1, "driver")
			worker.subscribe("$share/g/trip")
			driver.publish("trip", "first")
			late := expect[*packets.Publish](worker)
			interrupt(c, worker)
			worker = c.connect(1, "worker")
			worker.subscribe("$share/g/trip")
			repeated := expect[*packets.Publish](worker)
			worker.send(&packets.Puback{PacketID: late.PacketID})
			worker.requestRetry(repeated, "")
			worker.expectPayloads("first")
		})
	}
}

func TestNextConnectionsNeverUseAnUnacknowledgedPacketID(t *testing.T) {
	t.Parallel()
	const messageCount = 35_000
	for _, test := range []struct {
		name    string
		options []connectOption
		absence time.Duration
		// connectionCount connections come between the two. Those of a clean session have no delivery, and do not count.
		connectionCount int
	}{
		{"clean session", nil, 0, 7},
		{"call outlasts an outage", []connectOption{withUserProperties("group_timeout", "5m", "positions", "true")}, 4 * time.Minute, 0},
		{"persistent session", []connectOption{withSession(300)}, 0, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			options := append([]connectOption{withUserProperties("group_retries", "off")}, test.options...)
			worker := c.connect(0, "worker", options...)
			worker.subscribe("$share/g/trip")
			c.storeMessage("trip", wire.Content{})
			lateID := expect[*packets.Publish](worker).PacketID
			if test.absence > 0 {
				worker.closeSocket()
				c.run(test.absence)
			} else {
				c.gateways[0].Kill()
			}
			for range test.connectionCount {
				between, _ := c.tryConnect(1, "worker", options...)
				between.closeSocket()
			}
			worker, _ = c.tryConnect(1, "worker", options...)
			receivedCount := 0
			worker.handlePacket = func(received packets.Packet) {
				if message, isMessage := received.(*packets.Publish); isMessage {
					if len(message.Payload) > 0 && message.Topic == "trip" {
						receivedCount++
						checkEqual(t, fmt.Sprintf("message %d has identifier %d", receivedCount, lateID), message.PacketID == lateID, false)
					}
					worker.send(&packets.Puback{PacketID: message.PacketID})
				}
			}
			worker.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "$share/g/trip", QoS: 1}}})
			c.run(5 * time.Second)
			driver := c.connect(1, "driver")
			driver.handlePacket = func(packets.Packet) {}
			for range messageCount {
				driver.send(&packets.Publish{Topic: "trip", Payload: []byte("new"), QoS: 1, PacketID: driver.takePacketID()})
			}
			c.waitUntil("receive all messages", func() bool { return receivedCount == messageCount })
		})
	}
}
