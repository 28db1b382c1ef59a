package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// willPostponement is what a gateway's loss and a storm add to a Will Delay Interval.
const willPostponement = 30 * time.Second

// countEntriesDuring returns the log entries of all shards. Each of the three brokers has every shard.
func (c *cluster) countEntriesDuring(run func()) int {
	countEntries := func() int { return int(c.brokers[0].engine.Broker.GetStatistics().CommittedEntryCount) }
	initialCount := countEntries()
	run()
	return countEntries() - initialCount
}

// connectPhones gives each phone a session and a will on "status/INDEX".
func (c *cluster) connectPhones(phoneCount int, willDelaySeconds uint32) (phones []*client) {
	for index := range phoneCount {
		will := withWill(fmt.Sprint("status/", index), willDelaySeconds)
		phones = append(phones, c.connect(0, fmt.Sprint("phone-", index), withSession(600), will))
	}
	return phones
}

func (c *cluster) subscribeToWills() *client {
	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe("status/+")
	return dispatch
}

func (c *client) acknowledgeAutomatically() {
	c.handlePacket = func(received packets.Packet) {
		if message, isPublish := received.(*packets.Publish); isPublish {
			c.unsent = append(c.unsent, encodePackets(&packets.Puback{PacketID: message.PacketID})...)
			c.flush()
		}
	}
}

func TestSessionsShareTheirLogEntries(t *testing.T) {
	t.Parallel()
	const phoneCount, intervalCount, saveInterval = 100, 12, 10 * time.Second
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
	pricing, phones := c.connect(1, "pricing"), c.connectPhones(phoneCount, 30)
	for _, phone := range phones {
		phone.subscribe("surge")
		phone.acknowledgeAutomatically()
	}
	c.run(saveInterval)
	// The shards append a few entries of their own, such as their clocks.
	const backgroundCount = 5 * testShardCount
	if count := c.countEntriesDuring(func() { c.run(intervalCount * saveInterval) }); count > backgroundCount {
		t.Errorf("%d idle sessions cause %d entries, expected at most %d", phoneCount, count, backgroundCount)
	}
	count := c.countEntriesDuring(func() {
		for range intervalCount {
			pricing.publish("surge", "price")
			c.run(saveInterval)
		}
	})
	// Each interval has the publish, and on each shard one batch and two comparisons of the replicas.
	if limit := intervalCount*(1+3*testShardCount) + backgroundCount; count > limit {
		t.Errorf("%d busy sessions cause %d entries, expected at most %d", phoneCount, count, limit)
	}

	c.gateways[0].Kill()
	pricing.publish("surge", "last")
	for index := range phones {
		c.resume(1, fmt.Sprint("phone-", index), withSession(600)).expectPayloads("last")
	}
}

func TestPinRenewalsShareTheirLogEntries(t *testing.T) {
	t.Parallel()
	const phoneCount, intervalCount, renewalInterval = 100, 3, 3 * testRetention
	keys, err := wire.ParseShardKeys("phone/+")
	checkEqual(t, "error of ParseShardKeys", err, nil)
	c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.shardKeys = keys })
	for index := range phoneCount {
		phone := c.connect(0, fmt.Sprint("phone-", index), withSession(uint32(4*renewalInterval.Seconds())))
		for _, filter := range []string{fmt.Sprintf("phone/%d/#", index), fmt.Sprint("trip/", index), "surge"} {
			phone.subscribe(filter)
		}
		c.run(renewalInterval / phoneCount)
	}
	c.run(renewalInterval)
	count := c.countEntriesDuring(func() { c.run(intervalCount * renewalInterval) })
	// Each shard has three batches per interval. Its clocks and its comparisons of the replicas are most of the entries.
	if limit := intervalCount * testShardCount * 30; count > limit {
		t.Errorf("%d idle pins cause %d entries, expected at most %d", 3*phoneCount, count, limit)
	}
}

func TestIdleSessionsAreRewrittenAfterARecreation(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	pricing := c.connect(1, "pricing")
	var phones []*client
	for _, prefix := range []string{"a", "b", "c"} {
		phones = append(phones, c.connect(0, findClientID(0, prefix), withSession(600)))
		phones[len(phones)-1].subscribe("surge")
	}
	// Each version of the shard's next generation conflicts with those that the gateway knows.
	c.recreateShards(0)
	c.run(10 * time.Second)
	c.gateways[0].Kill()
	pricing.publish("other", "unrelated")
	for _, prefix := range []string{"a", "b", "c"} {
		phone := c.resume(1, findClientID(0, prefix), withSession(600))
		c.run(5 * time.Second)
		checkEqual(t, "whether the resumed session has ended as inherited", phone.isClosed, false)
	}
}

func TestWillsAndSessionsEndAfterTheirGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	dispatch := c.subscribeToWills()
	c.connect(0, "immediate", withWill("status/immediate", 0))
	c.connect(0, "delayed", withSession(100), withWill("status/delayed", 5)).subscribe("surge")
	c.run(10 * time.Minute)
	c.gateways[0].Kill()

	c.run(wire.MaxHolderSilence - wire.HolderKeepaliveInterval)
	dispatch.expectPayloads()
	c.run(wire.HolderKeepaliveInterval + time.Second)
	checkEqual(t, "wills after the timeout", len(dispatch.received), 1)
	c.run(willPostponement)
	checkEqual(t, "wills before the delay's end", len(dispatch.received), 1)
	c.run(5 * time.Second)
	dispatch.expectPayloads("offline", "offline")
	c.run(200 * time.Second)
	c.connect(1, "delayed", withSession(100))
}

func TestKeepalivesTakeAProxy(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch, phones := c.subscribeToWills(), c.connectPhones(16, 0)
	c.world.Block(c.gateways[0].Address, c.brokers[0].Address)
	c.world.Block(c.brokers[0].Address, c.gateways[0].Address)
	c.run(2 * time.Minute)
	dispatch.expectPayloads()
	for _, phone := range phones {
		phone.publish("surge", "still connected")
	}
}

func TestInterruptionBelowTheHolderTimeoutPublishesNoWill(t *testing.T) {
	t.Parallel()
	// The margin is for the new links, and for one delay between repetitions.
	const duration = wire.HolderTimeout - wire.HolderKeepaliveInterval - 300*time.Millisecond
	pauseGateway := func(c *cluster) {
		c.gateways[0].Pause()
		c.run(duration)
		c.gateways[0].Resume()
	}
	for _, test := range []struct {
		name      string
		interrupt func(c *cluster)
	}{
		{"pause", pauseGateway},
		{"pause that ends without a link to one leader", func(c *cluster) {
			c.gateways[0].Pause()
			c.run(duration - time.Second)
			c.world.Block(c.gateways[0].Address, c.brokers[0].Address)
			c.world.Block(c.brokers[0].Address, c.gateways[0].Address)
			c.gateways[0].Resume()
		}},
		{"repeated pauses", func(c *cluster) {
			// More or closer pauses degrade the gateway, which then closes connections, whose wills are due.
			for range 2 {
				c.gateways[0].Pause()
				c.run(6 * time.Second)
				c.gateways[0].Resume()
				c.run(1200 * time.Millisecond)
			}
		}},
		{"pause after a change of leader", func(c *cluster) {
			c.brokers[0].Kill()
			pauseGateway(c)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for phase := time.Duration(0); phase < wire.HolderKeepaliveInterval; phase += 110 * time.Millisecond {
				c := newCluster(t, 1, gateway.Config{})
				dispatch, phones := c.subscribeToWills(), c.connectPhones(16, 0)
				c.run(wire.HolderTimeout + phase)
				test.interrupt(c)
				c.run(wire.HolderTimeout)
				movedCount := c.gateways[0].engine.Gateway.GetStatistics().MovedCount
				checkEqual(t, fmt.Sprint("clients moved by a degraded gateway at phase ", phase), movedCount, 0)
				checkEqual(t, fmt.Sprint("wills at phase ", phase), len(dispatch.received), 0)
				for _, phone := range phones {
					phone.publish("surge", "still connected")
				}
			}
		})
	}
}

func TestPausedGatewayReclaimsWhatIsNotDue(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch, phones := c.subscribeToWills(), c.connectPhones(8, 5)
	immediate := c.connect(0, "immediate", withWill("status/immediate", 0))
	c.gateways[0].Pause()
	c.run(2 * wire.HolderTimeout)
	c.gateways[0].Resume()
	c.run(3 * time.Minute)

	checkEqual(t, "topic of the will", dispatch.expectPayloads("offline")[0].Topic, "status/immediate")
	checkEqual(t, "whether the connection of that will is closed", immediate.isClosed, true)
	for _, phone := range phones {
		phone.publish("surge", "still connected")
	}
}

func TestRecordsEndAlthoughTheirReleaseHasFailed(t *testing.T) {
	c := newWillCluster(t)
	// Its holds keep the gateway's keepalives to the will's shard going.
	c.connect(0, findClientID(0, "other"), withWill(findTopic("other/", 3), 0))
	driver := c.connect(0, c.clientID, withWill(c.topic, 0))
	c.interruptWillShard(20 * time.Second)
	driver.closeSocket()
	c.run(20*time.Second + 3*wire.HolderKeepaliveInterval)
	checkEqual(t, "wills", len(c.dispatch.received), 1)
}

func TestStormPostponesDelayedWills(t *testing.T) {
	t.Parallel()
	const phoneCount, willDelay = 150, 5 * time.Second
	for _, test := range []struct {
		name          string
		connectionAge time.Duration
		lossCount     int
		lossInterval  time.Duration
		expectedDelay time.Duration
	}{
		{"storm", time.Second, 120, 5 * time.Millisecond, willDelay + willPostponement},
		{"few losses", time.Second, 20, 5 * time.Millisecond, willDelay},
		{"slow losses", time.Second, 120, 15 * time.Millisecond, willDelay},
		{"short connections", 0, 120, 0, willDelay},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			dispatch, phones := c.subscribeToWills(), c.connectPhones(phoneCount, uint32(willDelay/time.Second))
			immediate := c.connect(0, "immediate", withWill("status/immediate", 0))
			c.run(test.connectionAge)
			start := c.world.Now()
			for _, phone := range append(phones[:test.lossCount:test.lossCount], immediate) {
				phone.process.Call(phone.conn.Close)
				c.run(test.lossInterval)
			}
			c.tryConnect(1, "phone-0", withSession(600))
			c.run(start + test.expectedDelay - c.world.Now())
			checkEqual(t, "wills before the delay's end", len(dispatch.received), 1)
			c.run(3 * time.Second)
			checkEqual(t, "wills after it", len(dispatch.received), test.lossCount)
		})
	}
}

func TestHandshakeBacklogPostponesTheWillsThatBecomeDue(t *testing.T) {
	t.Parallel()
	const willDelay = 5 * time.Second
	c := newCluster(t, 1, gateway.Config{})
	dispatch, phones := c.subscribeToWills(), c.connectPhones(3, uint32(willDelay/time.Second))
	closePhone := func(index int) { phones[index].process.Call(phones[index].conn.Close) }
	closePhone(0)
	closePhone(1)
	c.run(willDelay - 1500*time.Millisecond)
	c.gateways[0].Call(func() { c.gateways[0].Clock.HandshakeBacklogAt = c.gateways[0].Clock.Now })
	closePhone(2)
	c.run(2 * willDelay)
	checkEqual(t, "wills after the delay, of which one became due after the backlog", len(dispatch.received), 1)
	c.tryConnect(1, "phone-0", withSession(600))
	c.run(willPostponement)
	checkEqual(t, "wills after the postponement", len(dispatch.received), 2)
}

// The phone has closed its connection to gateway 0, and its next handshake would wait in the backlog of gateway 1.
func TestHandshakeBacklogOfAnotherGatewayPostponesAWill(t *testing.T) {
	t.Parallel()
	const willDelay, stepDuration = 5 * time.Second, 500 * time.Millisecond
	for _, isKilled := range []bool{false, true} {
		c := newCluster(t, 1, gateway.Config{})
		dispatch, phone := c.subscribeToWills(), c.connectPhones(1, uint32(willDelay/time.Second))[0]
		phone.process.Call(phone.conn.Close)
		c.run(stepDuration)
		if isKilled {
			c.gateways[0].Kill()
		}
		runWithBacklog := func(duration time.Duration) {
			for range duration / stepDuration {
				c.gateways[1].Call(func() { c.gateways[1].Clock.HandshakeBacklogAt = c.gateways[1].Clock.Now })
				c.run(stepDuration)
			}
		}
		runWithBacklog(willDelay - 2*stepDuration)
		checkEqual(t, "wills before the delay's end", len(dispatch.received), 0)
		runWithBacklog(willDelay)
		willCount := len(dispatch.received)
		knownbug.Expect(t, "PHO-14", willCount > 0, "willCount=%d during the backlog, isKilled=%t", willCount, isKilled)
		c.run(willPostponement)
		checkEqual(t, "wills after the postponement", len(dispatch.received), 1)
	}
}

func TestInheritedHoldsOfADeadGatewayEnd(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	const phoneCount = 8
	c.connectPhones(phoneCount, 0)
	c.run(time.Second) // The survivor gets the entries.
	c.gateways[0].Kill()
	c.recreateShards(0, 1, 2, 3)
	dispatch := c.subscribeToWills()
	c.run(wire.HolderTimeout + 2*time.Second)
	checkEqual(t, "wills", len(dispatch.received), phoneCount)
}

func TestNoPublishFollowsAWillWhoseFenceIsForgotten(t *testing.T) {
	t.Parallel()
	// The gateway still reaches a replica of the will's shard, which has no leader, so it keeps its clients.
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	dispatch, topic := c.subscribeToWills(), findTopic("status/", 3)
	driver := c.connect(0, findClientID(0, ""), withWill(topic, 0))
	setLinks := func(set func(from, to string)) {
		for _, near := range []*node{c.gateways[0], c.brokers[3]} {
			for _, far := range c.brokers[4:6] {
				set(near.Address, far.Address)
				set(far.Address, near.Address)
			}
		}
	}
	setLinks(c.world.Block)
	c.run(5 * time.Minute)
	checkEqual(t, "whether the connection is closed", driver.isClosed, false)
	setLinks(c.world.Unblock)
	c.waitUntil("a leader", func() bool { return c.gateways[0].engine.Gateway.Routes.GetLeader(3) != nil })
	driver.send(&packets.Publish{Topic: topic, Payload: []byte("online"), Properties: &packets.Properties{}})
	c.run(10 * time.Second)
	dispatch.expectPayloads("offline")
}
