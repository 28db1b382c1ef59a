package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestNewSessionIsPresentOnlyOnceItsClientHasSentAPacket(t *testing.T) {
	for name, sendPacket := range map[string]func(rider *client){
		"none":       nil,
		"PINGREQ":    func(rider *client) { rider.send(new(packets.Pingreq)) },
		"PUBLISH":    func(rider *client) { rider.publish("trip", "a") },
		"SUBSCRIBE":  func(rider *client) { rider.subscribe("trip") },
		"DISCONNECT": func(rider *client) { rider.send(new(packets.Disconnect)) },
	} {
		for ending, end := range map[string]func(c *cluster, rider *client){
			"takeover":      func(*cluster, *client) {},
			"socket closes": func(_ *cluster, rider *client) { rider.closeSocket() },
			"gateway dies": func(c *cluster, _ *client) {
				c.run(20 * time.Millisecond)
				c.gateways[0].Kill()
			},
		} {
			t.Run(name+"/"+ending, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider := c.connect(0, "rider", withSession(60))
				if sendPacket != nil {
					sendPacket(rider)
				}
				end(c, rider)
				c.connectExpecting(sendPacket != nil, 1, "rider", withSession(60))
			})
		}
	}
}
