package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/peer/health"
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

func TestQoS2RepetitionIsRecognizedAfterALongOutage(t *testing.T) {
	t.Parallel()
	const expirySeconds = 3600
	for _, test := range []struct{ outage, absence time.Duration }{
		{outage: 150 * time.Second}, {absence: 170 * time.Second}, {outage: 10 * time.Minute, absence: 170 * time.Second},
	} {
		t.Run(fmt.Sprintf("outage=%s,absence=%s", test.outage, test.absence), func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			driver := c.connect(0, "driver", withSession(expirySeconds), withPositions)
			stored := &packets.Publish{Topic: "trip", Payload: []byte("stored"), QoS: 2, PacketID: 100}
			driver.send(stored)
			position := getUser(expect[*packets.Pubrec](driver).Properties, "position")
			c.gateways[0].Kill()
			c.setBrokerLinks(c.world.Block)
			c.run(test.outage)
			c.setBrokerLinks(c.world.Unblock)
			c.run(test.absence + 2*time.Second)

			rider := c.connect(1, "rider")
			rider.subscribe("trip")
			// The client repeats the publish as if the PUBREC had been lost.
			driver = c.resume(1, "driver", withSession(expirySeconds), withPositions)
			driver.send(stored)
			checkEqual(t, "position", getUser(expect[*packets.Pubrec](driver).Properties, "position"), position)
			driver.publish("trip", "later")
			rider.expectPayloads("later")
		})
	}
}

func TestLateRepetitionsOfUnstoredQoS2PublishesAreStoredInOrder(t *testing.T) {
	const expirySeconds = 3600
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver", withSession(expirySeconds))
	var unanswered []*packets.Publish
	for index, payload := range []string{"first", "second", "third"} {
		unanswered = append(unanswered, &packets.Publish{Topic: "trip", Payload: []byte(payload), QoS: 2, PacketID: uint16(index + 1)})
		driver.send(unanswered[index])
	}
	// The save of the receipts has left the gateway, whose publishes wait for its result.
	for _, broker := range c.brokers {
		c.world.Block(broker.Address, c.gateways[0].Address)
	}
	c.run(100 * time.Millisecond)
	c.gateways[0].Kill()
	c.run(150 * time.Second)

	rider := c.connect(1, "rider")
	rider.subscribe("trip")
	connectionCount := 0
	for ; len(unanswered) > 0 && connectionCount < 5; connectionCount++ {
		driver = c.resume(1, "driver", withSession(expirySeconds))
		for _, request := range unanswered {
			driver.send(request)
		}
		c.run(time.Second)
		for len(driver.received) > 0 {
			checkEqual(t, "PUBREC reason", expect[*packets.Pubrec](driver).ReasonCode, 0)
			unanswered = unanswered[1:]
		}
	}
	checkEqual(t, "connections", connectionCount, 1)
	driver.publish("trip", "later")
	rider.expectPayloads("first", "second", "third", "later")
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

// An unanswered publish delays a move, but an isolated gateway may never get its answer. One that still hears the
// brokers is degraded first, so its clients are moving already.
func TestPublisherLeavesAnIsolatedGatewayWithinThePauseLimit(t *testing.T) {
	for _, test := range []struct {
		qos      byte
		isOneWay bool
	}{{1, false}, {2, false}, {1, true}, {2, true}} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(600))
		rider.subscribe("trip")
		for _, host := range c.brokers {
			if c.world.Block(c.gateways[0].Address, host.Address); !test.isOneWay {
				c.world.Block(host.Address, c.gateways[0].Address)
			}
		}
		publish := packets.Publish{Topic: "trip", Payload: []byte("arrived"), QoS: test.qos, PacketID: 1}
		driver.send(&publish)
		if !c.world.RunUntil(failover.MaxPause*3/4, func() bool { return driver.isClosed }) {
			t.Fatalf("%+v: the connection is still open after %s", test, failover.MaxPause*3/4)
		}
		driver.expectPlainClose()
		publish.Duplicate = true
		c.connect(1, "driver").send(&publish)
		rider.expectPayloads("arrived")
	}
}

func TestIsolatedGatewayClosesANewConnectionAtOnce(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for _, host := range c.brokers {
		c.world.Block(c.gateways[0].Address, host.Address)
		c.world.Block(host.Address, c.gateways[0].Address)
	}
	c.waitUntil("isolation", c.gateways[0].engine.Gateway.IsIsolated)
	c.run(failover.MoveTimeout) // The last link may be younger than the others.
	rider := c.dial(0)
	rider.send(makeConnect("rider"))
	if !c.world.RunUntil(failover.MoveTimeout, func() bool { return rider.isClosed }) {
		t.Fatalf("the connection is still open after %s", failover.MoveTimeout)
	}
	rider.expectPlainClose()
}

// The links of one cut time out at different times, since each has its own last frame. The publish shifts that of one
// link, and publishDelay covers the phases of the others' heartbeats.
func TestConnectBeforeTheLastLinkOfAnIsolatedGatewayTimesOut(t *testing.T) {
	var longestWait time.Duration
	for publishDelay := time.Duration(0); publishDelay < 300*time.Millisecond; publishDelay += 30 * time.Millisecond {
		c := newCluster(t, 1, gateway.Config{})
		g, driver := c.gateways[0].engine.Gateway, c.connect(0, "driver")
		c.run(publishDelay)
		driver.publish("trip", "arrived")
		for _, host := range c.brokers {
			c.world.Block(host.Address, c.gateways[0].Address)
		}
		c.waitUntil("isolation", func() bool { return g.Health.GetStatus().State == health.Isolated })
		rider, dialedAt := c.dial(0), g.Clock.Now
		rider.send(makeConnect("rider"))
		rider.expectPlainClose()
		longestWait = max(longestWait, g.Clock.Now-dialedAt)
	}
	if longestWait > failover.MaxPause {
		t.Errorf("longestWait=%s until the close, expected at most %s", longestWait, failover.MaxPause)
	}
}
