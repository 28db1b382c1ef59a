package mqtt_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func (c *client) publishAtQoS2(topic, payload string) {
	c.t.Helper()
	packetID := c.takePacketID()
	c.send(&packets.Publish{Topic: topic, Payload: []byte(payload), QoS: 2, PacketID: packetID})
	checkEqual(c.t, "PUBREC reason", expect[*packets.Pubrec](c).ReasonCode, 0)
	c.send(&packets.Pubrel{PacketID: packetID})
	expect[*packets.Pubcomp](c)
}

// runAtQoS2 is runWithEachInterruption with a subscription at QoS 2.
func runAtQoS2(t *testing.T, test func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption)) {
	for _, filter := range []string{"trip/42", "trip/#"} {
		for name, interrupt := range interruptions {
			t.Run(filter+"/"+name, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
				checkEqual(t, "granted QoS", rider.trySubscribe(nil, packets.SubOptions{Topic: filter, QoS: 2}).Reasons[0], 2)
				test(t, c, rider, driver, interrupt)
			})
		}
	}
}

func TestQoS2DeliveryResumesAtItsStage(t *testing.T) {
	runAtQoS2(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		driver.publishAtQoS2("trip/42", "released")
		released := expect[*packets.Publish](rider)
		rider.send(&packets.Pubrec{PacketID: released.PacketID})
		expect[*packets.Pubrel](rider)
		driver.publishAtQoS2("trip/42", "sent")
		sent := expect[*packets.Publish](rider)
		interrupt(c, rider)

		rider = c.resume(1, "rider", withSession(300))
		checkEqual(t, "identifier of the repeated PUBREL", expect[*packets.Pubrel](rider).PacketID, released.PacketID)
		sent.Duplicate = true
		checkEqual(t, "repeated PUBLISH", expect[*packets.Publish](rider).String(), sent.String())
		rider.send(&packets.Pubcomp{PacketID: released.PacketID})
		rider.send(&packets.Pubrec{PacketID: sent.PacketID})
		// Each of the two PUBLISH packets has its PUBREL.
		for range 2 {
			checkEqual(t, "identifier of the PUBREL", expect[*packets.Pubrel](rider).PacketID, sent.PacketID)
			rider.send(&packets.Pubcomp{PacketID: sent.PacketID})
		}
		rider.expectPayloads()
		c.resume(1, "rider", withSession(300)).expectPayloads()
	})
}

func TestQoS2ReleaseWaitsForEarlierQoS1Deliveries(t *testing.T) {
	runAtQoS2(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		driver.publish("trip/42", "at least once")
		driver.publishAtQoS2("trip/42", "exactly once")
		expect[*packets.Publish](rider)
		packetID := expect[*packets.Publish](rider).PacketID
		rider.send(&packets.Pubrec{PacketID: packetID})
		rider.expectPayloads()
		interrupt(c, rider)

		rider = c.resume(1, "rider", withSession(300))
		first := expect[*packets.Publish](rider)
		checkEqual(t, "identifier of the repetition", expect[*packets.Publish](rider).PacketID, packetID)
		rider.send(&packets.Pubrec{PacketID: packetID})
		rider.send(&packets.Puback{PacketID: first.PacketID})
		checkEqual(t, "identifier of the PUBREL", expect[*packets.Pubrel](rider).PacketID, packetID)
	})
}

func TestQoS2IdentifierOfAnExpiredMessageIsReleased(t *testing.T) {
	t.Parallel()
	runAtQoS2(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		driver.send(&packets.Publish{Topic: "trip/42", QoS: 2, PacketID: 1, Properties: &packets.Properties{MessageExpiry: new(uint32(1))}})
		packetID := expect[*packets.Publish](rider).PacketID
		interrupt(c, rider)
		c.run(2 * time.Second)
		rider = c.resume(1, "rider", withSession(300))
		c.run(time.Minute)
		checkEqual(t, "identifier of the PUBREL", expect[*packets.Pubrel](rider).PacketID, packetID)
	})
}

func TestRefusedQoS2DeliveryFreesTheWindow(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", func(request *packets.Connect) { request.Properties.ReceiveMaximum = new(uint16(1)) })
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	driver := c.connect(1, "driver")
	driver.publishAtQoS2("trip", "refused")
	driver.publishAtQoS2("trip", "next")
	rider.send(&packets.Pubrec{PacketID: expect[*packets.Publish](rider).PacketID, ReasonCode: packets.PubrecQuotaExceeded})
	checkEqual(t, "payload", string(expect[*packets.Publish](rider).Payload), "next")
}

func TestDrainWaitsForThePubcompOfADelivery(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/42", QoS: 2})
	driver.publishAtQoS2("trip/42", "started")
	packetID := expect[*packets.Publish](rider).PacketID
	c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
	driver.publishAtQoS2("trip/42", "later")
	rider.send(&packets.Pubrec{PacketID: packetID})
	expect[*packets.Pubrel](rider)
	c.run(100 * time.Millisecond)
	checkEqual(t, "closed before the PUBCOMP", rider.isClosed, false)
	rider.send(&packets.Pubcomp{PacketID: packetID})
	c.run(100 * time.Millisecond)
	checkEqual(t, "closed after the PUBCOMP", rider.isClosed, true)
	checkEqual(t, "packets after the PUBREL", len(rider.received), 0)
	checkEqual(t, "next payload", string(expect[*packets.Publish](c.resume(1, "rider", withSession(300))).Payload), "later")
}

// A PUBACK after the close would get a reset, at which libmosquitto exits if it uses TLS.
func TestDrainWaitsForThePubackOfADelivery(t *testing.T) {
	for _, sendsPuback := range []bool{true, false} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
		rider.subscribe("trip/42")
		driver.publish("trip/42", "started")
		packetID := expect[*packets.Publish](rider).PacketID
		c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		driver.publish("trip/42", "later")
		rider.expectPayloads()
		checkEqual(t, "closed before the PUBACK", rider.isClosed, false)
		expected := []string{"started", "later"}
		if sendsPuback {
			rider.send(&packets.Puback{PacketID: packetID})
			c.run(100 * time.Millisecond)
			expected = expected[1:]
		} else {
			c.run(time.Second)
		}
		checkEqual(t, "closed", rider.isClosed, true)
		c.resume(1, "rider", withSession(300)).expectPayloads(expected...)
	}
}

func TestDrainWithAShortTimeoutSavesTheSession(t *testing.T) {
	const shutdownTimeout = 200 * time.Millisecond
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
	rider.subscribe("trip/42")
	driver.publish("trip/42", "acknowledged")
	rider.expectPayloads("acknowledged")
	driver.publish("trip/42", "in flight")
	expect[*packets.Publish](rider)
	c.gateways[0].Call(func() {
		c.gateways[0].engine.Gateway.StartShutdownTimeout(shutdownTimeout)
		c.gateways[0].engine.Gateway.Drain(0)
	})
	c.run(shutdownTimeout)
	c.gateways[0].Kill()
	c.resume(1, "rider", withSession(300)).expectPayloads("in flight")
}

func TestDrainAnswersAPubrelThatItHasRead(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver", withSession(300))
	driver.send(&packets.Publish{Topic: "trip/42", QoS: 2, PacketID: 1})
	expect[*packets.Pubrec](driver)
	c.setBrokerLinks(c.world.Block)
	driver.send(&packets.Pubrel{PacketID: 1})
	c.run(10 * time.Millisecond)
	c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
	c.run(10 * time.Millisecond)
	c.setBrokerLinks(c.world.Unblock)
	expect[*packets.Pubcomp](driver)
	driver.expectPlainClose()
}

func TestRepeatedPubrelSucceeds(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.connect(0, "driver", withSession(300)).publishAtQoS2("trip/42", "stored")
	driver := c.resume(1, "driver", withSession(300))
	driver.send(&packets.Pubrel{PacketID: driver.takePacketID()})
	checkEqual(t, "PUBCOMP reason", expect[*packets.Pubcomp](driver).ReasonCode, 0)
}

// Paho Java delivers a message at each PUBREL until it has sent the PUBCOMP, and libmosquitto one copy per PUBREL.
func TestEachFurtherPubrelFollowsAPubcompAndPrecedesLaterReleases(t *testing.T) {
	runAtQoS2(t, func(t *testing.T, c *cluster, rider, driver *client, interrupt interruption) {
		for _, payload := range []string{"1", "2"} {
			driver.publishAtQoS2("trip/42", payload)
			expect[*packets.Publish](rider)
		}
		interrupt(c, rider)
		rider = c.resume(1, "rider", withSession(300))
		driver.publishAtQoS2("trip/42", "3")
		var packetIDs [3]uint16
		for index := range packetIDs {
			packetIDs[index] = expect[*packets.Publish](rider).PacketID
		}
		for _, packetID := range packetIDs {
			rider.send(&packets.Pubrec{PacketID: packetID})
		}
		expectPubrels := func(indexes ...int) {
			t.Helper()
			for _, index := range indexes {
				checkEqual(t, "identifier of the PUBREL", expect[*packets.Pubrel](rider).PacketID, packetIDs[index])
			}
			rider.expectPayloads()
			for _, index := range indexes {
				rider.send(&packets.Pubcomp{PacketID: packetIDs[index]})
			}
		}
		expectPubrels(0)
		expectPubrels(0, 1)
		expectPubrels(1, 2)
		expectPubrels()
		c.resume(1, "rider", withSession(300)).expectPayloads()
	})
}

// interruptQoS2Backlog leaves a session with messageCount QoS 2 messages, after connectionCount connections that have
// answered none. stored has the copies that libmosquitto holds by then.
func (c *cluster) interruptQoS2Backlog(
	messageCount, connectionCount int, options ...connectOption,
) (stored map[uint16][]string) {
	rider, driver := c.connect(0, "rider", options...), c.connect(1, "driver")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 2})
	rider.closeSocket()
	for index := range messageCount {
		driver.publishAtQoS2("trip", fmt.Sprint(index))
	}
	stored = map[uint16][]string{}
	for range connectionCount {
		rider = c.resume(0, "rider", options...)
		c.run(time.Second)
		for len(rider.received) > 0 {
			message := expect[*packets.Publish](rider)
			stored[message.PacketID] = append(stored[message.PacketID], string(message.Payload))
		}
		rider.closeSocket()
	}
	return stored
}

// answerInRoundTrips is libmosquitto on a link with a round trip of 100 ms. It returns the payloads that its program
// gets, and the largest number of copies in stored.
func (c *client) answerInRoundTrips(stored map[uint16][]string) (delivered []string, peakCount, roundTripCount int) {
	const roundTrip = 100 * time.Millisecond
	for c.run(roundTrip); len(c.received) > 0; c.run(roundTrip) {
		roundTripCount++
		received, isReleased := c.received, map[uint16]bool{}
		c.received = nil
		for _, next := range received {
			switch next := next.(type) {
			case *packets.Publish:
				stored[next.PacketID] = append(stored[next.PacketID], string(next.Payload))
				peakCount = max(peakCount, len(slices.Concat(slices.Collect(maps.Values(stored))...)))
				_, _ = c.Write(encodePackets(&packets.Pubrec{PacketID: next.PacketID}))
			case *packets.Pubrel:
				// Paho Java would deliver its copy again.
				checkEqual(c.t, "a PUBREL precedes the PUBCOMP of the previous one", isReleased[next.PacketID], false)
				isReleased[next.PacketID] = true
				if copies := stored[next.PacketID]; len(copies) > 0 {
					delivered, stored[next.PacketID] = append(delivered, copies[0]), copies[1:]
				}
				_, _ = c.Write(encodePackets(&packets.Pubcomp{PacketID: next.PacketID}))
			}
		}
	}
	return delivered, peakCount, roundTripCount
}

// libmosquitto counts each copy against its Receive Maximum, and exits if that is exceeded.
func TestDeliveriesThatAwaitFurtherPubrelsKeepTheirWindow(t *testing.T) {
	const messageCount, receiveMaximum = 50, 20
	c := newCluster(t, 1, gateway.Config{})
	options := []connectOption{withSession(300), withReceiveMaximum(receiveMaximum)}
	stored := c.interruptQoS2Backlog(messageCount, 3, options...)
	delivered, peakCount, _ := c.resume(1, "rider", options...).answerInRoundTrips(stored)
	checkEqual(t, "most copies at once", peakCount, receiveMaximum)
	checkEqual(t, "distinct deliveries", len(slices.Compact(delivered)), messageCount)
}

// The client has the first copies of arrivedCount deliveries, which the gateway cannot know.
func TestRepeatedQoS2DeliveriesAreReleasedWithinAFewRoundTrips(t *testing.T) {
	t.Parallel()
	// The releases of the first second take one round trip each.
	const messageCount, maxRoundTripCount = 200, 20
	for _, topicCount := range []int{1, 7, messageCount / 2, messageCount} {
		for _, arrivedCount := range []int{0, 37, messageCount - 1} {
			t.Run(fmt.Sprintf("topics=%d/arrived=%d", topicCount, arrivedCount), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				rider, driver := c.connect(0, "rider", withSession(300)), c.connect(1, "driver")
				rider.trySubscribe(nil, packets.SubOptions{Topic: "trip/+", QoS: 2})
				stored, topics, newest := map[uint16][]string{}, map[string]string{}, map[string]string{}
				for index := range messageCount {
					topic, payload := fmt.Sprint("trip/", index*topicCount/messageCount), fmt.Sprintf("%03d", index)
					driver.publishAtQoS2(topic, payload)
					topics[payload], newest[topic] = topic, payload
					if packetID := expect[*packets.Publish](rider).PacketID; index < arrivedCount {
						stored[packetID] = []string{payload}
					}
				}
				rider.closeSocket()

				delivered, _, roundTripCount := c.resume(1, "rider", withSession(300)).answerInRoundTrips(stored)
				checkEqual(t, "deliveries", len(delivered), messageCount+arrivedCount)
				last, highest := map[string]string{}, map[string]string{}
				for index, payload := range delivered {
					topic, isFirstCopy := topics[payload], !slices.Contains(delivered[:index], payload)
					checkEqual(t, "a first copy follows a later message", isFirstCopy && payload < highest[topic], false)
					last[topic], highest[topic] = payload, max(highest[topic], payload)
				}
				checkEqual(t, "last message of each topic", fmt.Sprint(last), fmt.Sprint(newest))
				if roundTripCount > maxRoundTripCount {
					t.Errorf("the releases take %d round trips, expected at most %d", roundTripCount, maxRoundTripCount)
				}
			})
		}
	}
}

// Nine of the releases fit into the first second, and the last five are always serial.
func TestCopiesOfAShortBacklogDirectlyFollowTheirOriginals(t *testing.T) {
	const messageCount = 14
	c := newCluster(t, 1, gateway.Config{})
	stored := c.interruptQoS2Backlog(messageCount, 1, withSession(300))
	delivered, _, _ := c.resume(1, "rider", withSession(300)).answerInRoundTrips(stored)
	checkEqual(t, "deliveries", len(delivered), 2*messageCount)
	checkEqual(t, "runs of equal deliveries", len(slices.Compact(delivered)), messageCount)
}
