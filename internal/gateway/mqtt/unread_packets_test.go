package mqtt_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestDrainStoresThePublishesBeforeADisconnect(t *testing.T) {
	for name, startDrain := range map[string]func(c *willCluster, driver *client){
		"unanswered publish": func(c *willCluster, driver *client) {
			c.interruptWillShard(200 * time.Millisecond)
			driver.send(&packets.Publish{Topic: findTopic("trip/", 3), QoS: 1, PacketID: 1})
			c.run(10 * time.Millisecond)
			c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
			c.run(10 * time.Millisecond)
		},
		"unread socket": func(c *willCluster, _ *client) {
			c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			driver := c.connect(0, c.clientID, withWill(c.topic, 0))
			startDrain(c, driver)
			driver.send(&packets.Publish{Topic: c.topic, Payload: []byte("last"), QoS: 1, PacketID: 2})
			c.run(time.Millisecond)
			driver.send(new(packets.Disconnect))
			c.run(20 * time.Second)
			c.dispatch.expectPayloads("last")
		})
	}
}

func TestWillStandsIfACloseDropsAPublishToItsTopic(t *testing.T) {
	c := newWillCluster(t)
	willTopic, alias := findTopic("status/", 0), &packets.Properties{TopicAlias: new(uint16(1))}
	c.dispatch.subscribe(willTopic)
	driver := c.connect(0, c.clientID, withWill(willTopic, 0))
	driver.tryPublish(packets.Publish{Topic: willTopic, Payload: []byte("online"), Properties: alias})
	c.interruptWillShard(time.Minute)
	// The second publish waits for the first, whose timeout closes the connection.
	driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1})
	driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 2, Properties: makeUser("producer_id", "meter", "counter", "1")})
	driver.send(&packets.Publish{Payload: []byte("last"), Properties: alias})
	driver.send(new(packets.Disconnect))
	c.run(35 * time.Second)
	c.dispatch.expectPayloads("online", "offline")
}

// delayedConn belongs to a busy driver, which has not reached its input since the last pause.
type delayedConn struct {
	memoryConn
	unread []byte
}

func (c *delayedConn) ReadAhead(int) []byte {
	if !c.isPaused {
		return nil
	}
	return c.unread
}

func TestCloseFindsADisconnectThatTheDriverHasNotOffered(t *testing.T) {
	for name, hasDisconnect := range map[string]bool{"DISCONNECT": true, "no DISCONNECT": false} {
		t.Run(name, func(t *testing.T) {
			n := newSingleNode(gateway.Config{MaxPublishRate: 1})
			monitor, driver := n.open(), &delayedConn{memoryConn: memoryConn{node: n}}
			monitor.deliver(t, encodePackets(makeConnect("monitor"),
				&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "status"}}}))
			driver.handler = n.engine.MQTT.Accept(driver)
			driver.deliver(t, encodePackets(makeConnect("driver", withWill("status", 0))))
			n.run(time.Second)
			backlog := bytes.Repeat(encodePackets(&packets.Publish{Topic: "trip"}), 100)
			driver.unread = backlog[driver.handler.HandleData(backlog):]
			checkEqual(t, "reads are paused", driver.isPaused, true)
			if hasDisconnect {
				driver.unread = append(driver.unread, encodePackets(&packets.Disconnect{})...)
			}

			n.open().deliver(t, encodePackets(makeConnect("driver")))
			n.run(100 * time.Millisecond)
			checkEqual(t, "the connection is closed", driver.isClosed, true)
			driver.handler.HandleClose(nil)
			n.run(time.Second)
			checkEqual(t, "the will is published", bytes.Contains(monitor.written, []byte("offline")), !hasDisconnect)
		})
	}
}
