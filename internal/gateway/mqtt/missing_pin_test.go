package mqtt_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	pinnedSessionSeconds = 600
	// pinAge has used up the margin of a pin, which lasts for the session's expiry and 6 more minutes.
	pinAge = pinnedSessionSeconds * time.Second * 9 / 10
)

// checkSessionContinues resumes after a second long absence without a message.
func checkSessionContinues(c *cluster, clientID string) {
	c.t.Helper()
	c.run(pinAge)
	rider := c.resume(1, clientID, withSession(pinnedSessionSeconds))
	c.run(time.Minute)
	checkEqual(c.t, "the connection is closed", rider.isClosed, false)
}

func TestSessionIsPinnedAfterAnOutageAtItsDisconnect(t *testing.T) {
	t.Parallel()
	// The session's shard is on the first three brokers, and the topic's on the others.
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	clientID, topic := findClientID(0, ""), findTopic("trip/", 3)
	setTopicLinks := func(set func(from, to string)) {
		for _, from := range c.brokers[3:] {
			for _, to := range c.brokers[3:] {
				set(from.Address, to.Address)
			}
		}
	}
	rider := c.connect(0, clientID, withSession(pinnedSessionSeconds))
	rider.subscribe(topic)
	rider.closeSocket()
	c.run(pinAge)
	setTopicLinks(c.world.Block)
	c.run(2 * time.Second)
	c.resume(0, clientID, withSession(pinnedSessionSeconds)).closeSocket()
	c.run(20 * time.Second)
	setTopicLinks(c.world.Unblock)
	checkSessionContinues(c, clientID)
}

func TestSessionIsPinnedIfItsGatewayDiesJustAfterTheResume(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withSession(pinnedSessionSeconds))
	rider.subscribe("trip")
	rider.closeSocket()
	c.run(pinAge)
	c.resume(0, "rider", withSession(pinnedSessionSeconds))
	c.run(100 * time.Millisecond)
	c.gateways[0].Kill()
	checkSessionContinues(c, "rider")
}

// resumeAmongManyPins reports whether a session that has missed nothing is ended, after topicCount other topics of
// one shard have expired.
func resumeAmongManyPins(t *testing.T, topicCount int) (isEnded bool) {
	const ownerCount, filterCount = 12, 128
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention)
	for owner := range ownerCount {
		filler := c.connect(0, fmt.Sprint("filler-", owner), withSession(pinnedSessionSeconds))
		for index := range filterCount {
			filler.subscribe(fmt.Sprintf("filler/%d/%d/+", owner, index))
		}
	}
	rider := c.connect(0, "rider", withSession(pinnedSessionSeconds))
	rider.subscribe(strings.Repeat("trip/", 40) + "+")
	rider.closeSocket()
	driver := c.connect(1, "driver")
	for index := range topicCount {
		driver.send(&packets.Publish{Topic: findTopic(fmt.Sprint("other/", index, "/"), 0)})
	}
	c.run(4 * testRetention)
	rider = c.resume(1, "rider", withSession(pinnedSessionSeconds))
	c.run(time.Minute)
	if isEnded = rider.isClosed; !isEnded {
		// A message that it does miss must end the session.
		rider.closeSocket()
		driver.publish(strings.Repeat("trip/", 40)+"42", "missed")
		c.run(4 * testRetention)
		c.resume(1, "rider", withSession(pinnedSessionSeconds)).expectPlainClose()
	}
	c.connect(1, "rider", withSession(pinnedSessionSeconds))
	return isEnded
}

func TestSessionAmongManyPinsHasNoFalseGap(t *testing.T) {
	t.Parallel()
	checkEqual(t, "the session is ended", resumeAmongManyPins(t, 5000), false)
}

// The session cannot be offline for longer than the window, but it is idle for longer than its first pin lasts.
func TestIdleWildcardOfAShortSessionIsPinned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withSession(uint32(testRetention.Seconds())))
	rider.subscribe("trip/+")
	driver := c.connect(1, "driver")
	driver.publish("other", "unrelated")
	c.run(20 * testRetention)

	shard, hasGap := wire.HashToShard([]byte("other"), testShardCount), false
	cursor := wire.MakeEmptySpan(shard, wire.ShardCursor{Generation: 1})
	c.gateways[1].Call(func() {
		request := &wire.SubscribeFilter{
			Start: wire.StartEarliest, Filter: []byte("trip/+"), Cursors: wire.Spans(nil).Add(cursor),
			Partition: wire.Partition{Index: uint32(shard), Count: testShardCount},
		}
		if _, err := c.gateways[1].engine.Filters.Subscribe(gapSink{&hasGap}, "", request); err != nil {
			t.Error(err)
		}
	})
	c.run(5 * time.Second)
	checkEqual(t, "a cursor from the SUBSCRIBE has a gap", hasGap, false)
}

// gapSink records whether a filter has a gap or fails.
type gapSink struct{ hasGap *bool }

func (gapSink) HandleFilterMessage(wire.FilterMessage) bool { return true }

func (s gapSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	*s.hasGap = *s.hasGap || progress.Kind == wire.ProgressGap
	return true
}

func (s gapSink) HandleFilterFailure(*filterfeed.RequestError) { *s.hasGap = true }

func TestSessionIsPinnedIfTwoGatewaysDieInTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	c.gateways = append(c.gateways, c.startGateway("third"))
	c.run(time.Second)
	c.connect(2, "rider", withSession(pinnedSessionSeconds)).subscribe("trip")
	c.gateways[2].Kill()
	c.run(pinAge)
	c.resume(0, "rider", withSession(pinnedSessionSeconds))
	c.run(100 * time.Millisecond)
	c.gateways[0].Kill()
	checkSessionContinues(c, "rider")
}

func TestSessionIsPinnedAfterALongPartitionAtItsDisconnect(t *testing.T) {
	t.Parallel()
	checkPinsAfterPartition(t, 1, 3*time.Minute)
}

func checkPinsAfterPartition(t *testing.T, otherTopicCount int, duration time.Duration) {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 7)
	clientID := findClientID(3, "rider")
	rider := c.connect(0, clientID, withSession(pinnedSessionSeconds))
	rider.subscribe(findTopic("trip/", 0))
	rider.closeSocket()
	otherID := findClientID(3, "other")
	other := c.connect(0, otherID, withSession(pinnedSessionSeconds))
	for index := range otherTopicCount {
		other.subscribe(findTopic(fmt.Sprint("other/", index, "/"), 0))
	}
	other.closeSocket()
	c.run(pinAge)
	setGatewayLinks(c.gateways[0], c.brokers[:3], c.world.Block)
	c.run(10 * time.Second)
	c.resume(0, otherID, withSession(pinnedSessionSeconds)).closeSocket()
	c.run(10 * time.Second)
	c.resume(0, clientID, withSession(pinnedSessionSeconds)).closeSocket()
	c.world.Schedule(duration, func() { setGatewayLinks(c.gateways[0], c.brokers[:3], c.world.Unblock) })
	checkSessionContinues(c, clientID)
}

func TestSessionIsPinnedBesideTheRetriesOfOneWithManyTopics(t *testing.T) {
	t.Parallel()
	checkPinsAfterPartition(t, 200, 20*time.Second)
}

func TestSessionIsPinnedOnceAFullBrokerHasMemory(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.brokerMemoryBytes = 64 << 20 })
	rider := c.connect(0, "rider", withSession(1))
	rider.subscribe("trip/+")
	for index, payloadBytes := 0, 512<<10; payloadBytes > 0; index++ {
		if rider.tryPublish(packets.Publish{Topic: fmt.Sprint("filler/", index), Payload: make([]byte, payloadBytes)}).ReasonCode != 0 {
			payloadBytes /= 16
		}
	}
	// The longer expiry needs the session's first pin.
	rider.send(&packets.Disconnect{Properties: &packets.Properties{SessionExpiryInterval: new(uint32(pinnedSessionSeconds))}})
	c.run(2 * testRetention)
	driver := c.connect(1, "driver")
	for shard := range wire.ShardID(testShardCount) {
		driver.publish(findTopic("other/", shard), "unrelated")
	}
	c.run(4 * testRetention)
	rider = c.resume(1, "rider", withSession(pinnedSessionSeconds))
	c.run(time.Minute)
	checkEqual(t, "the connection is closed", rider.isClosed, false)
}

func TestWildcardIsPinnedIfItsGatewayDiesAtTheSuback(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", withSession(pinnedSessionSeconds))
	var filters []packets.SubOptions
	for index := range 16 {
		filters = append(filters, packets.SubOptions{Topic: fmt.Sprint("trip/", index, "/+"), QoS: 1})
	}
	rider.trySubscribe(nil, filters...)
	c.gateways[0].Kill()
	driver := c.connect(1, "driver")
	for shard := range wire.ShardID(testShardCount) {
		driver.publish(findTopic("other/", shard), "unrelated")
	}
	checkSessionContinues(c, "rider")
}

func TestPipelinedSubscribesShareOneWaitForTheirPins(t *testing.T) {
	t.Parallel()
	measureDuration := func(expirySeconds uint32) time.Duration {
		const filterCount = 100
		c := newCluster(t, 1, gateway.Config{})
		c.world.Conditions.Latency = 10 * time.Millisecond
		rider := c.connect(0, "rider", withSession(expirySeconds))
		startedAt := c.world.Now()
		for index := range filterCount {
			rider.send(&packets.Subscribe{PacketID: rider.takePacketID(), Subscriptions: []packets.SubOptions{{Topic: fmt.Sprint("trip/", index, "/+"), QoS: 1}}})
		}
		for range filterCount {
			checkEqual(t, "SUBACK reason", expect[*packets.Suback](rider).Reasons[0], 1)
		}
		return c.world.Now() - startedAt
	}
	if withPins, withoutPins := measureDuration(pinnedSessionSeconds), measureDuration(1); withPins > withoutPins+500*time.Millisecond {
		t.Errorf("the SUBACKs took %s with pins and %s without, expected at most 500 ms more", withPins, withoutPins)
	}
}

// followTrips subscribes to tripCount wildcards, one at a time.
func (c *cluster) followTrips(riderIndex, tripCount int, expirySeconds uint32) *client {
	rider := c.connect(0, fmt.Sprint("rider-", riderIndex), withSession(expirySeconds))
	for trip := range tripCount {
		pattern := fmt.Sprintf("trip/%d/%d/#", riderIndex, trip)
		rider.subscribe(pattern)
		rider.send(&packets.Unsubscribe{PacketID: rider.takePacketID(), Topics: []string{pattern}})
		expect[*packets.Unsuback](rider)
	}
	return rider
}

func TestPinsOfUnsubscribedWildcardsDoNotFillTheBrokers(t *testing.T) {
	t.Parallel()
	isRefused := func(expirySeconds uint32) bool {
		c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.brokerMemoryBytes = testShardCount << 20 })
		for index := range 4 {
			if reason := c.followTrips(index, 700, expirySeconds).tryPublish(packets.Publish{Topic: "other"}).ReasonCode; reason != 0 {
				checkEqual(t, "PUBACK reason", reason, packets.PubackQuotaExceeded)
				return true
			}
		}
		return false
	}
	checkEqual(t, "a publish is refused without pins", isRefused(1), false)
	checkEqual(t, "a publish is refused with pins", isRefused(pinnedSessionSeconds), false)
}

func TestWildcardsBelowTheLimitOfPinsKeepNoExpiredTopics(t *testing.T) {
	t.Parallel()
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.brokerMemoryBytes = testShardCount << 21 })
	for index := range 4 {
		c.followTrips(index, 220, 7200)
	}
	driver := c.connect(1, "driver")
	for index := range 4000 {
		driver.publish(fmt.Sprintf("%900d", index), "")
		c.run(500 * time.Millisecond)
	}
}
