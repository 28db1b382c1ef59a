package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// loadProfile describes the clients of a loadGenerator. Each publishes on topicsPerClient topics, and subscribes to
// those of the next client.
type loadProfile struct {
	clientCount, topicsPerClient, payloadBytes int
	keepalive                                  time.Duration
	// canMove gives each client the addresses of all gateways instead of one.
	canMove bool
}

// loadGenerator publishes at a given rate, whatever the outcomes. Its clients bypass the history checker, which is too
// slow for this many messages, and check only that each subscription receives consecutive sequence numbers.
type loadGenerator struct {
	sim     *Simulation
	clients []*loadClient
	// Each gateway has one of lightClients, which publishes lightPublishesPerSecond.
	lightClients []*loadClient
	payload      []byte
	// publishesPerSecond may be changed at any time.
	publishesPerSecond int
	// unresolvedCount is the backlog: the publishes without an outcome.
	unresolvedCount int
	// undeliveredCount is the number of acknowledged publishes minus the number of deliveries.
	undeliveredCount int
	sample           loadSample
	// longestDeliveries is indexed by the cursor of a subscription, for which subscribedTopics has the topic.
	longestDeliveries map[*wire.Position]time.Duration
	subscribedTopics  map[*wire.Position][]byte
}

const lightPublishesPerSecond = 2

type loadClient struct {
	*client
	generator *loadGenerator
	topics    [][]byte
	isLight   bool
}

// loadSample has the measurements of one period.
type loadSample struct {
	simnet.Traffic
	refusedCount, unknownCount int
	// latencies has the time to each acknowledgment, except those in lightLatencies.
	latencies, lightLatencies, deliveryLatencies []time.Duration
}

func computeP99(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return time.Hour
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Round(100 * time.Microsecond)
}

func (s loadSample) String() string {
	return fmt.Sprintf("acknowledged=%d refused=%d unknown=%d p99=%s light_p99=%s delivery_p99=%s packets=%d bytes=%d",
		len(s.latencies), s.refusedCount, s.unknownCount, computeP99(s.latencies), computeP99(s.lightLatencies),
		computeP99(s.deliveryLatencies), s.PacketCount, s.ByteCount)
}

// startLoad connects and subscribes the clients of profile. The rate is 0 at first.
func (s *Simulation) startLoad(profile loadProfile) *loadGenerator {
	g := &loadGenerator{sim: s, payload: make([]byte, profile.payloadBytes)}
	g.longestDeliveries, g.subscribedTopics = make(map[*wire.Position]time.Duration), make(map[*wire.Position][]byte)
	for index := range profile.clientCount + len(s.selectNodes(wire.RoleIngress)) {
		g.clients = append(g.clients, g.newClient(index, profile))
	}
	for index, c := range g.clients {
		c.subscribeToTopics(g.clients[(index+1)%len(g.clients)].topics)
	}
	g.clients, g.lightClients = g.clients[:profile.clientCount], g.clients[profile.clientCount:]
	s.runFor(2 * time.Second)
	g.publishEachMillisecond()
	return g
}

func (g *loadGenerator) newClient(index int, profile loadProfile) *loadClient {
	s := g.sim
	gateways := s.selectNodes(wire.RoleIngress)
	c := &loadClient{client: s.newClient(gateways...), generator: g, isLight: index >= profile.clientCount}
	if !profile.canMove {
		gateways = gateways[index%len(gateways):][:1]
	}
	c.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(gateways...), Driver: &c.sockets, HandleEvent: c.handleEvent,
		Keepalive: profile.keepalive, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: s.newLogger(c.process.Address),
	})
	for topicIndex := range profile.topicsPerClient {
		c.topics = append(c.topics, fmt.Appendf(nil, "load/%d/%d", index, topicIndex))
	}
	return c
}

func (g *loadGenerator) publishEachMillisecond() {
	s := g.sim
	s.world.Schedule(time.Millisecond, g.publishEachMillisecond)
	for range (g.publishesPerSecond + s.random.IntN(1000)) / 1000 {
		chooseOne(s.random, g.clients...).publishOnce()
	}
	if g.publishesPerSecond > 0 && s.random.IntN(1000) < lightPublishesPerSecond*len(g.lightClients) {
		chooseOne(s.random, g.lightClients...).publishOnce()
	}
}

// measureFor runs the simulation for duration.
func (g *loadGenerator) measureFor(duration time.Duration) loadSample {
	g.sample = loadSample{}
	before := g.sim.world.GetTraffic()
	g.sim.runFor(duration)
	after := g.sim.world.GetTraffic()
	g.sample.PacketCount = after.PacketCount - before.PacketCount
	g.sample.ByteCount = after.ByteCount - before.ByteCount
	return g.sample
}

// measureUntilDrained is measureFor with the latencies of the publishes that are still in progress after duration.
func (g *loadGenerator) measureUntilDrained(duration time.Duration) loadSample {
	g.measureFor(duration)
	g.stopAndDrain()
	return g.sample
}

// stopAndDrain fails unless each publish gets an outcome, and each acknowledged one is delivered.
func (g *loadGenerator) stopAndDrain() {
	g.publishesPerSecond = 0
	if !g.sim.pollUntil(time.Minute, func() bool { return g.unresolvedCount == 0 && g.undeliveredCount <= 0 }) {
		g.sim.abortf("%d publishes have no outcome and %d are not delivered", g.unresolvedCount, g.undeliveredCount)
	}
}

func (c *loadClient) subscribeToTopics(topics [][]byte) {
	c.process.Call(func() {
		for _, topic := range topics {
			cursor := new(wire.Position)
			c.generator.subscribedTopics[cursor] = topic
			if _, err := c.core.Subscribe(string(topic), wire.StartNext, wire.Position{}, cursor); err != nil {
				c.sim.failf("subscribe to topic %q: %v", topic, err)
			}
		}
	})
}

func (c *loadClient) publishOnce() {
	g, publishedAt := c.generator, c.sim.world.Now()
	c.process.Call(func() {
		// Trunks compress, so the padding is random.
		for payload := wire.AppendUint64(g.payload[:0], uint64(publishedAt)); len(payload) < len(g.payload); {
			payload = wire.AppendUint64(payload, c.sim.random.Uint64())
		}
		request := producer.Request{Topic: chooseOne(c.sim.random, c.topics...), Payload: g.payload, Context: publishedAt}
		if _, err := c.core.Publish(c.process.Clock.Now, &request); err != nil {
			g.sample.refusedCount++
		} else {
			g.unresolvedCount++
		}
	})
}

func (c *loadClient) handleEvent(event clientcore.Event) {
	switch context := event.Context.(type) {
	case time.Duration:
		c.recordOutcome(c.sim.world.Now()-context, event.Err)
	case *wire.Position:
		if event.Kind != clientcore.EventSubscribed {
			c.recordDelivery(context, &event)
		}
		*context = event.Position
	}
}

func (c *loadClient) recordOutcome(latency time.Duration, err error) {
	g := c.generator
	g.unresolvedCount--
	switch {
	case errors.Is(err, clientcore.ErrUnknown):
		g.sample.unknownCount++
	case err != nil:
		g.sample.refusedCount++
	default:
		g.undeliveredCount++
	}
	if c.isLight {
		g.sample.lightLatencies = append(g.sample.lightLatencies, latency)
	} else if err == nil {
		g.sample.latencies = append(g.sample.latencies, latency)
	}
}

func (c *loadClient) recordDelivery(cursor *wire.Position, event *clientcore.Event) {
	var content wire.Content
	if event.Kind != clientcore.EventMessage || event.Position.Sequence != cursor.Sequence+1 || content.Decode(event.Content) != nil {
		c.sim.abortf("event of kind %d at %s with error %v, expected the message after %s", event.Kind, event.Position, event.Err, cursor)
	}
	g := c.generator
	g.undeliveredCount--
	publishedAt := time.Duration(binary.LittleEndian.Uint64(content.Payload))
	g.sample.deliveryLatencies = append(g.sample.deliveryLatencies, c.sim.world.Now()-publishedAt)
	g.longestDeliveries[cursor] = max(g.longestDeliveries[cursor], c.sim.world.Now()-publishedAt)
}

// reactionCounts are the totals of what the cluster and the clients do about a fault or about overload.
type reactionCounts struct {
	linkTimeouts, quarantines, elections, catalogChanges                 uint64
	bypasses, throttles, retryResults, busyResults, fetches, clientDials uint64
}

func (g *loadGenerator) countReactions() reactionCounts {
	counts := reactionCounts{elections: g.sim.countElections(), catalogChanges: g.sim.catalog.state.Version}
	for _, n := range g.sim.nodes {
		if n.isBroker() {
			counts.bypasses += n.engine.Broker.GetStatistics().BypassCount
		}
		counts.linkTimeouts += n.engine.Links.GetStatistics().TimeoutCount
		counts.quarantines += n.engine.Links.GetStatistics().QuarantineCount
	}
	for _, n := range g.sim.selectNodes(wire.RoleIngress) {
		results := n.engine.Ingress.GetStatistics().ResultCounts
		counts.retryResults += results[wire.StatusRetry]
		counts.busyResults += results[wire.StatusBusy]
		counts.throttles += n.engine.Gateway.GetStatistics().ThrottledCount
		counts.fetches += n.engine.Egress.GetStatistics().FetchCount
	}
	for _, c := range g.clients {
		counts.clientDials += uint64(c.sockets.dialCount)
	}
	return counts
}
