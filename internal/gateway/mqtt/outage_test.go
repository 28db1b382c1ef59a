package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
)

// expectPlainClose checks that the connection ends without a further packet.
func (c *client) expectPlainClose() {
	c.t.Helper()
	c.waitUntil("close", func() bool { return c.isClosed })
	if len(c.received) > 0 {
		c.t.Fatalf("received %v before the close, expected nothing", c.received)
	}
}

// setBrokerLinks blocks or unblocks all traffic between brokers. The gateways still reach them.
func (c *cluster) setBrokerLinks(set func(from, to string)) {
	for _, from := range c.brokers {
		for _, to := range c.brokers {
			set(from.Address, to.Address)
		}
	}
}

func TestPublishesWaitOutAnOutageInOrder(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(1, "rider"), c.connect(0, "driver")
	rider.subscribe("trip")
	c.setBrokerLinks(c.world.Block)
	var payloads []string
	for index := range 20 {
		payloads = append(payloads, fmt.Sprint(index))
		driver.send(&packets.Publish{Topic: "trip", Payload: []byte(payloads[index]), QoS: 1, PacketID: driver.takePacketID()})
		c.run(time.Second)
	}
	checkEqual(t, "answers during the outage", len(driver.received), 0)
	c.setBrokerLinks(c.world.Unblock)
	for range payloads {
		checkEqual(t, "PUBACK reason", expect[*packets.Puback](driver).ReasonCode, 0)
	}
	rider.expectPayloads(payloads...)
}

func TestSubscribeWaitsOutAnOutage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider")
	c.setBrokerLinks(c.world.Block)
	rider.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip", QoS: 1}}})
	c.run(40 * time.Second)
	checkEqual(t, "answers during the outage", len(rider.received), 0)
	c.setBrokerLinks(c.world.Unblock)
	checkEqual(t, "SUBACK reason", expect[*packets.Suback](rider).Reasons[0], 1)
}

func TestDisconnectBehindAWaitingSubscribeDiscardsTheWill(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch, driver := c.connect(1, "dispatch"), c.connect(0, "driver", withWill("status", 0))
	dispatch.subscribe("status")
	c.setBrokerLinks(c.world.Block)
	driver.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "trip"}}})
	driver.send(&packets.Disconnect{})
	c.run(100 * time.Millisecond)
	c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
	driver.expectPlainClose()
	c.setBrokerLinks(c.world.Unblock)
	c.run(time.Minute)
	dispatch.expectPayloads()
}

func TestWillIsDiscardedWhenARefreshedTokenDoesNotPermitIt(t *testing.T) {
	verifier := &narrowingVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	dispatch := c.connect(1, "dispatch", withToken("ann"))
	dispatch.subscribe("ann/status")
	phone := c.connect(0, "phone", withToken("ann"), withWill("ann/status", 0))
	phone.publish("$hivelane/token", "ann")
	phone.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte(narrowToken)})
	phone.expectDisconnect(packets.DisconnectNotAuthorized)
	c.run(time.Minute)
	dispatch.expectPayloads()
}

// narrowToken is for the subject "ann", and permits only the topic ann/trip.
const narrowToken = "narrow"

type narrowingVerifier struct{ subjectVerifier }

func (v *narrowingVerifier) VerifyToken(token string) (*auth.Identity, error) {
	if token != narrowToken {
		return v.subjectVerifier.VerifyToken(token)
	}
	return auth.NewIdentity("ann", v.getTime().Add(time.Hour), auth.Permissions{Publish: []string{"ann/trip"}})
}
