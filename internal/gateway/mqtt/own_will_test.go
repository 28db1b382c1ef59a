package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

const ownWillTopic = "driver/7/status"

var ownWillFilters = []string{"driver/7/#", ownWillTopic}

func (c *cluster) subscribeToOwnWill(filter string, delaySeconds uint32) *client {
	phone := c.connect(0, "phone", withSession(3600), withWill(ownWillTopic, delaySeconds))
	phone.trySubscribe(nil, packets.SubOptions{Topic: filter, QoS: 1, NoLocal: true})
	return phone
}

// hasGapAfterAbsence reports whether the session of "phone" ends at a resume beyond the window.
func (c *cluster) hasGapAfterAbsence() bool {
	c.run(2*testRetention + time.Minute)
	phone := c.resume(1, "phone", withSession(3600))
	c.run(10 * time.Second)
	return phone.isClosed
}

func TestExpiredOwnWillEndsNoSessionWithNoLocal(t *testing.T) {
	t.Parallel()
	for _, filter := range ownWillFilters {
		for _, delaySeconds := range []uint32{0, 5, 45} {
			c := newCluster(t, 1, gateway.Config{})
			c.subscribeToOwnWill(filter, delaySeconds).closeSocket()
			checkEqual(t, fmt.Sprintf("gap of %q with a delay of %d s", filter, delaySeconds), c.hasGapAfterAbsence(), false)
		}
	}
}

func TestExpiredLastPublishToTheWillTopicEndsNoSessionWithNoLocal(t *testing.T) {
	t.Parallel()
	for _, filter := range ownWillFilters {
		c := newCluster(t, 1, gateway.Config{})
		phone := c.subscribeToOwnWill(filter, 5)
		_, _ = phone.Write(encodePackets(&packets.Publish{Topic: ownWillTopic}, &packets.Disconnect{}))
		checkEqual(t, fmt.Sprintf("gap of %q", filter), c.hasGapAfterAbsence(), false)
	}
}

func TestOwnWillHidesNoMessageOfAnotherClient(t *testing.T) {
	t.Parallel()
	for _, filter := range ownWillFilters {
		// The message precedes the will, arrives during the read, or follows the save.
		for _, publishDelay := range []time.Duration{time.Second, 6 * time.Second, 10 * time.Second} {
			for _, isExpired := range []bool{false, true} {
				c := newCluster(t, 1, gateway.Config{})
				c.subscribeToOwnWill(filter, 5).closeSocket()
				c.run(publishDelay)
				c.connect(1, "dispatch").publish(ownWillTopic, "suspended")
				if isExpired {
					checkEqual(t, fmt.Sprintf("gap of %q after %s", filter, publishDelay), c.hasGapAfterAbsence(), true)
				} else {
					c.run(12*time.Second - publishDelay)
					c.resume(1, "phone", withSession(3600)).expectPayloads("suspended")
				}
			}
		}
	}
}

func TestSaveAfterOwnWillKeepsTheEndOfTheSession(t *testing.T) {
	t.Parallel()
	for absence, expected := range map[time.Duration]bool{3598 * time.Second: true, 3602 * time.Second: false} {
		c := newCluster(t, 1, gateway.Config{})
		c.subscribeToOwnWill(ownWillTopic, 45).closeSocket()
		c.run(absence)
		c.connectExpecting(expected, 1, "phone", withSession(3600))
	}
}

func TestSaveAfterOwnWillLeavesAReturnedClientItsSession(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	c.subscribeToOwnWill("driver/7/#", 0).closeSocket()
	c.run(1500 * time.Millisecond) // The read has begun.
	phone := c.resume(1, "phone", withSession(3600))
	phone.subscribe("offer/7")
	c.run(5 * time.Second)
	c.gateways[1].Kill()
	phone = c.resume(0, "phone", withSession(3600))
	c.connect(0, "dispatch").publish("offer/7", "trip")
	phone.expectPayloads("trip")
}

func TestExpiredOwnWillOfADeadGatewayEndsNoSessionWithNoLocal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	c.subscribeToOwnWill("driver/7/#", 0)
	c.gateways[0].Kill()
	hasGap := c.hasGapAfterAbsence()
	knownbug.Expect(t, "MOB-6b", hasGap, "hasGap=%t", hasGap)
}
