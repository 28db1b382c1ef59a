package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/sdk/producer"
)

func TestSessionResumesOnAnotherGateway(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		for name, interrupt := range map[string]func(c *cluster, rider *client){
			"socket closes":    func(_ *cluster, rider *client) { rider.closeSocket() },
			"client is silent": func(_ *cluster, rider *client) { rider.process.PowerOff() },
			"gateway dies": func(c *cluster, _ *client) {
				c.run(testRetention / 10)
				c.gateways[0].Kill()
			},
			"gateway drains": func(c *cluster, rider *client) {
				c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
				rider.expectPlainClose()
			},
		} {
			t.Run(filter+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(30)), c.connect(1, "driver")
				driver.publish("trip/42", "before the subscription")
				rider.subscribe(filter)
				driver.publish("trip/42", "acknowledged")
				rider.expectPayloads("acknowledged")
				driver.publish("trip/42", "unacknowledged")
				expect[*packets.Publish](rider)
				interrupt(c, rider)
				driver.publish("trip/42", "offline")
				rider = c.resume(1, "rider", withSession(30))
				driver.publish("trip/42", "live")
				rider.expectPayloads("unacknowledged", "offline", "live")
			})
		}
	}
}

func TestSessionEnds(t *testing.T) {
	t.Parallel()
	const limit = 3 * testRetention
	c := newCluster(t, 1, gateway.Config{MaxSessionExpiry: limit})
	rider, answer := c.tryConnect(0, "rider", withSession(3600))
	checkEqual(t, "capped session expiry", *answer.Properties.SessionExpiryInterval, uint32(limit/time.Second))
	rider.send(new(packets.Pingreq))
	c.run(10 * testRetention)
	rider.closeSocket()
	c.run(limit - time.Second)
	c.resume(1, "rider", withSession(5)).closeSocket()
	c.run(5 * time.Second)
	rider = c.connect(0, "rider", withSession(5))
	rider.send(new(packets.Pingreq))
	rider.closeSocket()
	c.connect(1, "rider").closeSocket()
	rider = c.connect(0, "rider", withSession(5))
	rider.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
	c.run(time.Second)
	c.connect(0, "rider", withSession(5)).closeSocket()
	for _, host := range c.gateways {
		checkEqual(t, "statistics", host.engine.MQTT.GetStatistics(), mqtt.Statistics{})
	}
}

func TestNewConnectionReplacesTheOldOne(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	previous := c.connect(0, "phone")
	for _, gatewayIndex := range []int{0, 1, 0} {
		next := c.connect(gatewayIndex, "phone")
		c.run(100 * time.Millisecond)
		checkEqual(t, "previous connection is closed", previous.isClosed, true)
		previous.expectDisconnect(packets.DisconnectSessionTakenOver)
		previous = next
	}
}

func TestGapEndsTheSessionOrRepeatsItsNotice(t *testing.T) {
	for _, filter := range []string{"trip", "+"} {
		c := newCluster(t, 1, gateway.Config{})
		driver := c.connect(1, "driver", withPositions)
		c.connect(0, "stock", withSession(60)).subscribe(filter)
		c.connect(0, "tracking", withSession(60), withPositions).subscribe(filter)
		// The sessions of a dead gateway outlive the window by their lease.
		c.gateways[0].Kill()
		missed := getUser(driver.tryPublish(packets.Publish{Topic: "trip", Payload: []byte("missed")}).Properties, "position")
		c.run(testRetention * 11 / 10)
		driver.publish("trip", "retained")

		stock := c.resume(1, "stock", withSession(60))
		stock.expectPayloads("retained")
		stock.expectPlainClose()
		c.connect(1, "stock", withSession(60)).expectPayloads()

		notice := map[string]string{
			"trip": `{"type":"gap","topic":"trip","reason":"expired","position":"` + missed + `"}`,
			"+":    `{"type":"gap","topic":"+","reason":"expired"}`,
		}[filter]
		tracking := c.resume(1, "tracking", withSession(60), withPositions)
		checkEqual(t, "unacknowledged notice", string(expect[*packets.Publish](tracking).Payload), notice)
		c.resume(1, "tracking", withSession(60), withPositions).expectPayloads(notice, "retained")
		c.resume(1, "tracking", withSession(60), withPositions).expectPayloads()
	}
}

func TestWill(t *testing.T) {
	t.Parallel()
	reconnect := func(c *cluster) { c.tryConnect(1, "driver", withSession(60)) }
	for _, test := range []struct {
		name         string
		delaySeconds uint32
		act          func(c *cluster, driver *client)
		// expectedAfter is the time from the end of act to the will, or negative for no will.
		expectedAfter, tolerance time.Duration
	}{
		{"socket closes", 0, func(_ *cluster, driver *client) { driver.closeSocket() }, 0, 0},
		{"normal disconnect", 0, func(_ *cluster, driver *client) { driver.send(&packets.Disconnect{}) }, -1, 0},
		{"disconnect with will", 0, func(_ *cluster, driver *client) {
			driver.send(&packets.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage})
		}, 0, time.Second},
		{"stays connected through a failover", 0, func(c *cluster, _ *client) { c.brokers[0].PowerOff() }, -1, 0},
		{"delay", 20, func(_ *cluster, driver *client) { driver.closeSocket() }, 19 * time.Second, 2 * time.Second},
		{"session ends before the delay", 600, func(_ *cluster, driver *client) { driver.closeSocket() }, 59 * time.Second, 2 * time.Second},
		{"reconnect within the delay", 20, func(c *cluster, driver *client) { driver.closeSocket(); reconnect(c) }, -1, 0},
		{"clean start within the delay", 20, func(c *cluster, driver *client) { driver.closeSocket(); c.connect(1, "driver") }, 0, time.Second},
		{"gateway dies", 0, func(c *cluster, _ *client) { c.gateways[0].Kill() }, 0, 16 * time.Second},
		{"gateway dies and client reconnects", 0, func(c *cluster, _ *client) {
			c.gateways[0].Kill()
			reconnect(c)
		}, 0, time.Millisecond},
		{"gateway loses power and client reconnects", 0, func(c *cluster, _ *client) {
			c.gateways[0].PowerOff()
			reconnect(c)
		}, verdictTimeout - 10*time.Millisecond, 20 * time.Millisecond},
		{"gateway dies and client reconnects within the delay", 20, func(c *cluster, _ *client) { c.gateways[0].Kill(); reconnect(c) }, -1, 0},
		{"gateway dies and client starts clean", 20, func(c *cluster, _ *client) {
			c.gateways[0].Kill()
			c.connect(1, "driver")
		}, 0, time.Millisecond},
		{"gateway loses power and client starts clean", 20, func(c *cluster, _ *client) {
			c.gateways[0].PowerOff()
			c.connect(1, "driver")
		}, verdictTimeout - 10*time.Millisecond, 20 * time.Millisecond},
		{"takeover", 0, func(c *cluster, _ *client) { c.connect(1, "driver") }, 0, time.Millisecond},
		{"takeover on the same gateway", 0, func(c *cluster, _ *client) { c.connect(0, "driver") }, 0, time.Millisecond},
		{"takeover within the delay", 20, func(c *cluster, _ *client) { reconnect(c) }, -1, 0},
		{"takeover with a clean start", 20, func(c *cluster, _ *client) { c.connect(1, "driver") }, 0, time.Millisecond},
		{"gateway drains", 0, func(c *cluster, _ *client) {
			c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		}, 0, time.Second},
		{"normal disconnect that the gateway reads after the next CONNECT", 0, func(c *cluster, driver *client) {
			c.gateways[0].Pause()
			driver.send(&packets.Disconnect{})
			c.world.Schedule(100*time.Millisecond, c.gateways[0].Resume)
			c.connect(1, "driver")
		}, -1, 0},
		{"paused gateway sees the close after the reconnect", 0, func(c *cluster, driver *client) {
			c.gateways[0].Pause()
			driver.closeSocket()
			reconnect(c)
			c.gateways[0].Resume()
		}, 0, 100 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			dispatch := c.connect(1, "dispatch")
			dispatch.subscribe("status")
			driver := c.connect(0, "driver", withSession(60), withWill("status", test.delaySeconds))
			c.run(time.Minute)
			test.act(c, driver)
			if test.expectedAfter > 0 {
				c.run(test.expectedAfter)
				checkEqual(t, "early messages", len(dispatch.received), 0)
			}
			if c.run(test.tolerance); test.expectedAfter >= 0 {
				checkEqual(t, "messages", len(dispatch.received), 1)
				dispatch.expectPayloads("offline")
			}
			c.run(3 * time.Minute)
			dispatch.expectPayloads()
		})
	}
}

func TestLatePublishOfAReplacedConnectionIsDropped(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(1, "rider"), c.connect(0, "driver")
	rider.subscribe("trip")
	c.gateways[0].Pause()
	driver.send(&packets.Publish{Topic: "trip", Payload: []byte("1"), QoS: 1, PacketID: 1})
	c.connect(1, "driver").publish("trip", "1", "2")
	c.gateways[0].Resume()
	c.run(5 * time.Second)
	rider.expectPayloads("1", "2")
}

func TestPublishWithoutAMajorityIsNeverAcknowledged(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	first, second := c.connect(0, "first"), c.connect(1, "second")
	c.setBrokerLinks(c.world.Block)
	// A leader that has yet to notice takes some of these into its log, so their outcome is unknown.
	for index := range 10 {
		first.send(&packets.Publish{Topic: fmt.Sprint(index), QoS: 1, PacketID: 1})
	}
	c.run(5 * time.Second)
	// No attempt of this one has an effect.
	second.send(&packets.Publish{Topic: "a", QoS: 1, PacketID: 1})
	c.run(producer.DefaultTimeout)
	first.expectPlainClose()
	second.expectPlainClose()
	third := c.dial(0)
	third.send(makeConnect("third"))
	third.expectPlainClose()
}

func TestIsolatedGatewaySendsItsClientsAwayWithoutAnAcknowledgment(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver")
	c.brokers[1].PowerOff()
	c.brokers[2].PowerOff()
	for index := range 10 {
		driver.send(&packets.Publish{Topic: fmt.Sprint(index), QoS: 1, PacketID: 1})
	}
	driver.expectPlainClose()
	driver = c.dial(0)
	driver.send(makeConnect("driver"))
	driver.expectPlainClose()
}

func TestUnacknowledgedRetainedMessageIsRepeated(t *testing.T) {
	for _, filter := range []string{"price", "+"} {
		c := newCluster(t, 1, gateway.Config{})
		c.connect(0, "pricing").tryPublish(packets.Publish{Topic: "price", Payload: []byte("12"), Retain: true})
		rider := c.connect(0, "rider", withSession(60))
		rider.subscribe(filter)
		expect[*packets.Publish](rider)
		c.resume(1, "rider", withSession(60)).expectPayloads("12")
		c.resume(0, "rider", withSession(60)).expectPayloads()
	}
}

func TestPublishThatIsAlreadyOnALinkCannotFollowTheNextConnection(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(1, "rider"), c.connect(0, "driver")
	rider.subscribe("trip")
	for _, host := range c.brokers {
		c.world.Block(c.gateways[0].Address, host.Address)
	}
	driver.send(&packets.Publish{Topic: "trip", Payload: []byte("1"), QoS: 1, PacketID: 1})
	c.run(10 * time.Millisecond)
	c.connect(1, "driver").publish("trip", "1", "2")
	for _, host := range c.brokers {
		c.world.Unblock(c.gateways[0].Address, host.Address)
	}
	c.run(5 * time.Second)
	rider.expectPayloads("1", "2")
}

func TestQoS2RepetitionIsRecognizedAfterLaterPublishes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(1, "rider"), c.connect(0, "driver", withSession(60))
	rider.subscribe("trip")
	once := &packets.Publish{Topic: "trip", Payload: []byte("once"), QoS: 2, PacketID: 100}
	driver.send(once)
	expect[*packets.Pubrec](driver)
	driver.publish("trip", "later")
	c.gateways[0].Kill()
	// The client repeats the publish as if the PUBREC had been lost.
	driver = c.resume(1, "driver", withSession(60))
	driver.send(once)
	expect[*packets.Pubrec](driver)
	rider.expectPayloads("once", "later")
}

func TestOneSubjectCannotUseUpAShardsRecords(t *testing.T) {
	t.Parallel()
	verifier := &subjectVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	connect := func(subject string, index int) byte {
		_, answer := c.tryConnect(0, fmt.Sprint(index), withToken(subject), withWill(subject+"/status", 0), func(request *packets.Connect) {
			request.WillMessage = make([]byte, 65_000)
		})
		return answer.ReasonCode
	}
	// Half of a shard's 64 MiB holds fewer than 520 of these wills.
	var reason byte
	for index := 0; index < 520 && reason == 0; index++ {
		reason = connect("ann", index)
	}
	checkEqual(t, "CONNACK reason at the quota", reason, packets.ConnackQuotaExceeded)
	for index := range 16 {
		checkEqual(t, "CONNACK reason of another subject", connect(fmt.Sprint("subject-", index), 0), 0)
	}
}
