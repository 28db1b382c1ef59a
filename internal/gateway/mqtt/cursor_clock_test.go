package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func setGatewayLinks(from *node, brokers []*node, set func(from, to string)) {
	for _, broker := range brokers {
		set(broker.Address, from.Address)
		set(from.Address, broker.Address)
	}
}

// resumeProvisionalCursor saves a provisional cursor with the clocks of brokers 3 and 4, and resumes on the second
// gateway after injectFault. It returns the payloads of the cursor's shard.
func resumeProvisionalCursor(t *testing.T, injectFault func(c *cluster)) string {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 7)
	clientID, topic := findClientID(3, "rider"), findTopic("trip/", 0)
	driver := c.connect(1, findClientID(3, "driver"))
	setGatewayLinks(c.gateways[0], c.brokers[:3], c.world.Block)
	c.run(10 * time.Second)
	driver.publish(topic, "before")
	c.run(2500 * time.Millisecond)
	rider := c.connect(0, clientID, withSession(600))
	rider.subscribe("trip/+")
	driver.publish(topic, "during")
	setGatewayLinks(c.gateways[0], c.brokers[5:6], c.world.Block)
	c.run(1500 * time.Millisecond)
	rider.closeSocket()
	c.run(5 * time.Second)
	injectFault(c)
	rider = c.resume(1, clientID, withSession(600))
	var payloads []string
	for c.run(5 * time.Second); len(rider.received) > 0; {
		payloads = append(payloads, string(expect[*packets.Publish](rider).Payload))
	}
	return fmt.Sprint(payloads)
}

func blockRecordedBrokers(c *cluster) {
	setGatewayLinks(c.gateways[1], c.brokers[3:5], c.world.Block)
	c.run(5 * time.Second)
}

func TestProvisionalCursorWaitsForALinkToARecordedBroker(t *testing.T) {
	checkEqual(t, "payloads", resumeProvisionalCursor(t, func(c *cluster) {
		blockRecordedBrokers(c)
		c.world.Schedule(500*time.Millisecond, func() { setGatewayLinks(c.gateways[1], c.brokers[3:5], c.world.Unblock) })
	}), "[during]")
}

func TestProvisionalCursorKeepsItsStartAfterAPauseOfAllBrokers(t *testing.T) {
	// The durations cover a dial's timeout, so the new links are of any age at their first heartbeat.
	for duration := 4 * time.Second; duration < 8*time.Second; duration += time.Second / 2 {
		checkEqual(t, fmt.Sprint("payloads after a pause of ", duration), resumeProvisionalCursor(t, func(c *cluster) {
			for _, broker := range c.brokers {
				broker.Pause()
				c.world.Schedule(duration, broker.Resume)
			}
			c.run(duration + 20*time.Millisecond)
		}), "[during]")
	}
}

func TestProvisionalCursorKeepsItsStartWithoutALinkToARecordedBroker(t *testing.T) {
	checkEqual(t, "payloads", resumeProvisionalCursor(t, blockRecordedBrokers), "[during]")
}

// Without a clock that both gateways can read, only the earliest start is sure to skip nothing.
func TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock(t *testing.T) {
	payloads := resumeProvisionalCursor(t, func(c *cluster) {
		blockRecordedBrokers(c)
		// The gateway adopts an older epoch, so the record's is as foreign as after a stop of all nodes.
		clock := &c.gateways[1].Clock
		clock.Cluster.Merge(clock.Now, clustertime.Time{Epoch: 1, Elapsed: clock.GetClusterTime().Elapsed})
	})
	if payloads != "[during]" {
		checkEqual(t, "payloads", payloads, "[before during]")
	}
	knownbug.Expect(t, "UNL-25c", payloads != "[during]", "the session got %s", payloads)
}

func TestClientWithAShortTimeoutResumesWithoutALinkToARecordedBroker(t *testing.T) {
	resumeProvisionalCursor(t, func(c *cluster) {
		blockRecordedBrokers(c)
		var attempt *client
		for range 4 {
			attempt = c.dial(1)
			attempt.send(makeConnect(findClientID(3, "rider"), withSession(600)))
			c.run(time.Second)
			attempt.closeSocket()
		}
		checkEqual(t, "the fourth attempt has an answer", len(attempt.received) > 0, true)
	})
}

// After a stop of all nodes, wall clocks that are behind would make the SUBSCRIBE look more recent than it is.
func TestProvisionalCursorSkipsNothingInAnEpochWithSlowWallClocks(t *testing.T) {
	const clockLag = 10 * time.Second
	payloads := resumeProvisionalCursor(t, func(c *cluster) {
		for _, next := range slices.Concat(c.brokers, c.gateways) {
			next.StepWallClock(-clockLag)
			next.Clock.Cluster = clustertime.Clock{} // It begins an epoch, as after a restart.
		}
		blockRecordedBrokers(c)
	})
	if payloads != "[during]" {
		checkEqual(t, "payloads", payloads, "[before during]")
	}
}
