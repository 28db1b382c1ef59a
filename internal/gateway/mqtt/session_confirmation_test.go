package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

// resumeAfterGap returns a client whose session has just ended for a gap on "offers". It also subscribes to "payments" at QoS 2.
func (c *cluster) resumeAfterGap(prepare func(driver *client)) *client {
	driver := c.connect(0, "driver", withSession(600))
	driver.trySubscribe(nil, packets.SubOptions{Topic: "offers", QoS: 1}, packets.SubOptions{Topic: "payments", QoS: 2})
	prepare(driver)
	driver.closeSocket()
	c.connect(1, "dispatch").publish("offers", "missed")
	c.run(2 * testRetention)
	driver = c.resume(0, "driver", withSession(600))
	c.run(500 * time.Millisecond)
	return driver
}

// connectPipelined sends request behind the CONNECT, and loses the connection without handling any answer.
func (c *cluster) connectPipelined(request packets.Packet) {
	unanswered := c.dial(0)
	unanswered.send(makeConnect("driver", withSession(600)))
	unanswered.send(request)
	c.run(500 * time.Millisecond)
	unanswered.closeSocket()
}

func TestGapIsReportedUntilTheClientSubscribes(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(c *cluster){
		"no connection for a minute": func(c *cluster) { c.run(time.Minute) },
		"pipelined PUBLISH":          func(c *cluster) { c.connectPipelined(&packets.Publish{Topic: "location"}) },
		"pipelined SUBSCRIBE": func(c *cluster) {
			c.connectPipelined(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 1}}})
		},
		"queued publishes": func(c *cluster) {
			driver := c.connect(0, "driver", withSession(600))
			driver.publish("location", "1")
			driver.send(&packets.Publish{Topic: "location", QoS: 2, PacketID: 9})
			expect[*packets.Pubrec](driver)
			driver.send(new(packets.Pingreq))
			driver.closeSocket()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			c.resumeAfterGap(func(*client) {}).expectPlainClose()
			interrupt(c)
			driver := c.connect(1, "driver", withSession(600))
			driver.publish("location", "2")
			driver.closeSocket()
			c.connect(0, "driver", withSession(600)).subscribe("offers")
			c.resume(1, "driver", withSession(600))
		})
	}
}

func TestClientThatNoLongerSubscribesGetsItsSessionBack(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(c *cluster, driver *client){
		"DISCONNECT": func(_ *cluster, driver *client) { driver.send(new(packets.Disconnect)) },
		"idle": func(_ *cluster, driver *client) {
			for range 2 {
				driver.send(new(packets.Pingreq))
				expect[*packets.Pingresp](driver)
			}
		},
		"long connection": func(c *cluster, driver *client) {
			c.run(16 * time.Minute)
			driver.publish("location", "2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			c.resumeAfterGap(func(*client) {}).expectPlainClose()
			driver := c.connect(0, "driver", withSession(600))
			driver.publish("location", "1")
			act(c, driver)
			driver.closeSocket()
			c.resume(1, "driver", withSession(600))
		})
	}
}

// The gateway cannot distinguish this DISCONNECT from one that the client sent with the CONNACK in transit or unread.
func TestDisconnectAloneHidesNoGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	c.resumeAfterGap(func(*client) {}).expectPlainClose()
	driver := c.connect(0, "driver", withSession(600))
	driver.send(new(packets.Disconnect))
	driver.closeSocket()

	// connect requires Session Present = 0, and resume requires 1.
	c.connect(1, "driver", withSession(600)).subscribe("fares")
	c.resume(0, "driver", withSession(600))
}

// The gateway receives the same packets as from the last client of TestGapIsReportedUntilTheClientSubscribes.
func TestSubscribeWithAnUnreadConnackHidesNoGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	c.resumeAfterGap(func(*client) {}).expectPlainClose()
	unread := c.dial(0)
	unread.send(makeConnect("driver", withSession(600)))
	c.run(500 * time.Millisecond)
	unread.send(makeSubscribe(1, packets.SubOptions{Topic: "offers", QoS: 1}))
	c.run(100 * time.Millisecond)
	unread.closeSocket()

	driver := c.dial(1)
	driver.send(makeConnect("driver", withSession(600)))
	isPresent := expect[*packets.Connack](driver).SessionPresent
	knownbug.Expect(t, "K1b", isPresent, "Session Present = %t", isPresent)
}

// A client that has read its CONNACK and SUBACK sends the same packets, and must keep its subscription.
func TestPipelinedSubscribeAndALaterPublishConfirmASession(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	ended := c.connect(0, "driver", withSession(600))
	ended.subscribe("fares")
	ended.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32)}})
	ended.expectPlainClose()

	unread := c.dial(0)
	unread.send(makeConnect("driver", withSession(600)))
	unread.send(makeSubscribe(1, packets.SubOptions{Topic: "offers", QoS: 1}))
	c.run(500 * time.Millisecond)
	unread.send(&packets.Publish{Topic: "location"})
	c.run(100 * time.Millisecond)
	unread.closeSocket()

	dispatch := c.connect(1, "dispatch")
	dispatch.publish("fares", "of the ended session")
	dispatch.publish("offers", "of the new session")
	c.resume(1, "driver", withSession(600)).expectPayloads("of the new session")
}

func TestPipelinedPacketConfirmsNoSession(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe("fares")
	fare := &packets.Publish{Topic: "fares", Payload: []byte("12"), QoS: 2, PacketID: 1}
	c.connectPipelined(fare)
	dispatch.expectPayloads("12")

	// The repeated notice keeps the receipt.
	driver := c.connect(1, "driver", withSession(600))
	fare.Duplicate = true
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	dispatch.expectPayloads()
	c.resume(0, "driver", withSession(600))
}

func makeSubscribe(packetID uint16, filter packets.SubOptions) *packets.Subscribe {
	return &packets.Subscribe{PacketID: packetID, Subscriptions: []packets.SubOptions{filter}}
}

func TestPipelinedSubscribeConfirmsANewSession(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"offers", "offers/#"} {
		// The program subscribes again at once, late, or never.
		for _, delay := range []time.Duration{0, 2 * time.Second, -1} {
			t.Run(fmt.Sprint(filter, " delay=", delay), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				options := packets.SubOptions{Topic: filter, QoS: 1, RetainHandling: packets.RetainSendOnSubscribeIfNew}
				dispatch := c.connect(1, "dispatch")
				dispatch.retain("offers", "1")
				c.connectPipelined(makeSubscribe(1, options))
				dispatch.publish("offers", "2")
				// This connection ends before it has acknowledged anything.
				c.resume(1, "driver", withSession(600)).closeSocket()
				driver := c.resume(0, "driver", withSession(600))
				messages := driver.recordMessages()
				if delay >= 0 {
					c.run(delay)
					driver.send(makeSubscribe(1, options))
				}
				c.run(3 * time.Second)
				checkEqual(t, "deliveries", formatPayloads(messages["offers"]), "1* 2")
			})
		}
	}
}

func TestPipelinedSubscribeHidesNoSessionThatItsClientHasEnded(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *cluster, driver *client){
		"DISCONNECT": func(_ *cluster, driver *client) {
			driver.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(0))}})
		},
		"CONNECT": func(c *cluster, _ *client) { c.resume(1, "driver", withSession(0)).closeSocket() },
	} {
		// The record of the ended session stays for less than a minute, and its mark follows.
		for _, absence := range []time.Duration{time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", absence), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				driver := c.connect(0, "driver", withSession(600))
				driver.subscribe("offers")
				end(c, driver)
				c.run(absence)
				c.connectPipelined(makeSubscribe(1, packets.SubOptions{Topic: "offers"}))
				c.connect(1, "driver", withSession(600))
			})
		}
	}
}

func TestRepeatedAbsenceIsAnEmptySession(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"state", "state/#"} {
		c := newCluster(t, 1, gateway.Config{})
		c.resumeAfterGap(func(*client) {}).expectPlainClose()
		dispatch := c.connect(1, "dispatch")
		dispatch.retain("state", "1")
		options := packets.SubOptions{Topic: filter, QoS: 1, RetainHandling: packets.RetainSendOnSubscribeIfNew}
		c.connectPipelined(makeSubscribe(1, options))
		dispatch.publish("state", "2")

		driver := c.connect(0, "driver", withSession(600))
		c.run(5 * time.Second)
		driver.expectPayloads()
		driver.trySubscribe(nil, options)
		checkEqual(t, "RETAIN", driver.expectPayloads("1")[0].Retain, true)
		driver.trySubscribe(nil, options)
		driver.expectPayloads()
	}
}

func TestPacketsBehindAnUnansweredPublishHideNoGap(t *testing.T) {
	t.Parallel()
	for name, requests := range map[string][]packets.Packet{"PINGREQs": {new(packets.Pingreq), new(packets.Pingreq)}, "DISCONNECT": {new(packets.Disconnect)}} {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			driver := c.connect(0, c.clientID, withSession(60))
			driver.subscribe("offers")
			driver.closeSocket()
			c.run(2 * time.Minute)
			c.interruptWillShard(10 * time.Second)
			driver = c.connect(0, c.clientID, withSession(60))
			driver.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1})
			for _, request := range requests {
				c.run(time.Second)
				driver.send(request)
			}
			c.run(15 * time.Second)
			c.connect(1, c.clientID, withSession(60))
		})
	}
}

func TestEndedSessionDoesNotReturnAfterAGatewaysDeath(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	fare := &packets.Publish{Topic: "fares", Payload: []byte("12"), QoS: 2, PacketID: 1}
	driver := c.resumeAfterGap(func(driver *client) {
		driver.send(fare)
		expect[*packets.Pubrec](driver)
	})
	driver.send(&packets.Pubrel{PacketID: 1})
	expect[*packets.Pubcomp](driver)
	c.gateways[0].Kill()

	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe("fares")
	c.resume(1, "driver", withSession(600)).expectPlainClose()
	driver = c.connect(1, "driver", withSession(600))
	// The identifier is free since its PUBCOMP, so this is a new message, whose first copy was lost.
	fare.Duplicate = true
	driver.send(fare)
	expect[*packets.Pubrec](driver)
	dispatch.expectPayloads("12")
}

// reconnectAfterPipelinedQoS2 breaks a connection whose SUBSCRIBE preceded its CONNACK, with one QoS 2 delivery arrived
// and one lost. It checks that both are repeated, and returns Session Present, without which the first is a duplicate.
func (c *cluster) reconnectAfterPipelinedQoS2() (isSessionPresent bool) {
	dispatch, driver := c.connect(1, "dispatch"), c.dial(0)
	driver.send(makeConnect("driver", withSession(600)))
	driver.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 2}}})
	c.run(time.Second)
	dispatch.publishAtQoS2("offers", "arrived")
	c.run(time.Second)
	checkEqual(c.t, "packets", len(driver.received), 3)
	driver.process.PowerOff()
	dispatch.publishAtQoS2("offers", "lost")
	c.run(time.Second)
	driver, answer := c.tryConnect(1, "driver", withSession(600))
	driver.expectPayloads("arrived", "lost")
	return answer.SessionPresent
}

func TestQoS2DeliveryConfirmsANewSession(t *testing.T) {
	checkEqual(t, "session present", newCluster(t, 1, gateway.Config{}).reconnectAfterPipelinedQoS2(), true)
}

// subscribePipelinedAfterGap returns a client that has not read its CONNACK yet, and whose subscription has a QoS 2 message.
func (c *cluster) subscribePipelinedAfterGap() *client {
	c.resumeAfterGap(func(*client) {}).expectPlainClose()
	driver := c.dial(0)
	driver.send(makeConnect("driver", withSession(600)))
	driver.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "offers", QoS: 2}}})
	c.run(time.Second)
	c.connect(1, "dispatch").publishAtQoS2("offers", "once")
	c.run(time.Second)
	checkEqual(c.t, "session present", expect[*packets.Connack](driver).SessionPresent, false)
	expect[*packets.Suback](driver)
	return driver
}

// countQoS2Deliveries breaks the connection of driver before any PUBREC, and reconnects. It returns how often a client
// that discards its packet identifiers at Session Present = 0 passes the message "once" to its program.
func (c *cluster) countQoS2Deliveries(driver *client, clientID string) (count int, isSessionPresent bool) {
	c.run(100 * time.Millisecond)
	driver.process.PowerOff()
	resumed, answer := c.tryConnect(1, clientID, withSession(600))
	count, packetID := 1, resumed.expectPayloads("once")[0].PacketID
	for _, received := range driver.received {
		if message, isMessage := received.(*packets.Publish); isMessage && (!answer.SessionPresent || message.PacketID != packetID) {
			count++
		}
	}
	return count, answer.SessionPresent
}

func TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated(t *testing.T) {
	t.Parallel()
	t.Run("the client has sent a packet", func(t *testing.T) {
		c := newCluster(t, 1, gateway.Config{})
		driver := c.subscribePipelinedAfterGap()
		driver.send(new(packets.Pingreq))
		count, isSessionPresent := c.countQoS2Deliveries(driver, "driver")
		checkEqual(t, "deliveries to the program", count, 1)
		checkEqual(t, "session present", isSessionPresent, true)
	})
	t.Run("the client has sent nothing", func(t *testing.T) {
		c := newCluster(t, 1, gateway.Config{})
		driver := c.subscribePipelinedAfterGap()
		checkEqual(t, "payload", string(expect[*packets.Publish](driver).Payload), "once")
		c.run(10 * time.Second)
		driver.process.PowerOff()
		driver = c.connect(1, "driver", withSession(600))
		driver.trySubscribe(nil, packets.SubOptions{Topic: "offers", QoS: 2})
		c.run(5 * time.Second)
		driver.expectPayloads()
	})
}

func TestSubscribeAfterTheConnackConfirmsASessionWithAPipelinedPublish(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	earlier := c.connect(0, "phone", withSession(1))
	earlier.subscribe("trip/41")
	earlier.closeSocket()
	c.run(testRetention)
	phone := c.dial(0)
	_, _ = phone.Write(encodePackets(makeConnect("phone", withSession(600)), &packets.Publish{Topic: "presence"}))
	checkEqual(t, "session present", expect[*packets.Connack](phone).SessionPresent, false)
	phone.subscribe("trip/42")
	phone.closeSocket()
	c.connect(1, "driver").publish("trip/42", "arrived")
	c.resume(1, "phone", withSession(600)).expectPayloads("arrived")
}
