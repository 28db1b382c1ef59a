// Command queue_model predicts the latency of backend.toml on three hosts of two nodes from the costs in
// journal/node-time-table.md. It simulates each node's event loop on its own clock. All times are in microseconds.
package main

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

const (
	hostCount, laneCount = 3, 2
	nodeCount            = hostCount * laneCount
	warmupTime, endTime  = 0.3e6, 6e6
	// Each core's speed is drawn anew after speedPeriod.
	speedPeriod = 150e3
	// generatorLag is the time from a write to its receipt.
	generatorLag = 30
)

var (
	publishRate = flag.Float64("rate", 520_000, "publishes per second")
	goFactor    = flag.Float64("go", 1, "factor of the time in Go per message")
	speedSpread = flag.Float64("spread", 0.2, "largest relative deviation of a core's speed")
)

type message struct {
	publishedAt      float64
	lane, leaderHost int
	// subscribers are indexes into the subscribers of all nodes.
	subscribers [2]int
	isCommitted bool
}

// model has the nodes, whose index is host*laneCount + lane.
type model struct {
	random          *rand.Rand
	nodes           []*node
	subscriberCount int // Per node.
	// publishInterval is the mean of one publisher.
	publishInterval float64
	latencies       []float64
}

func newModel() *model {
	// The workload has 500 publishers and 1,160 subscribers per 1,500,000 publishes/s.
	scale := *publishRate / 1.5e6
	publisherCount := int(scale*500/nodeCount + 0.5)
	m := &model{
		random: rand.New(rand.NewPCG(1, 2)), subscriberCount: int(scale*1160/nodeCount + 0.5),
		publishInterval: 1e6 * nodeCount * float64(publisherCount) / *publishRate,
	}
	for index := range nodeCount {
		n := &node{model: m, index: index, subscribers: make([]subscriber, m.subscriberCount), writeWait: 1000}
		for range int(2 * endTime / speedPeriod) {
			n.slowdowns = append(n.slowdowns, 1+*speedSpread*(2*m.random.Float64()-1))
		}
		for range publisherCount {
			n.publishers = append(n.publishers, &publisher{
				nextWriteAt: m.random.Float64() * maxLinger, acknowledgeAt: m.random.Float64() * acknowledgmentInterval,
			})
		}
		m.nodes = append(m.nodes, n)
	}
	return m
}

func (m *model) newMessage(publishedAt float64) *message {
	totalCount := nodeCount * m.subscriberCount
	return &message{
		publishedAt: publishedAt, lane: m.random.IntN(laneCount), leaderHost: m.random.IntN(hostCount),
		subscribers: [2]int{m.random.IntN(totalCount), m.random.IntN(totalCount)},
	}
}

// runNodes always continues the node with the earliest clock, so none sees a frame before it was written.
func (m *model) runNodes() {
	for _, n := range m.nodes {
		n.resume, _ = iter.Pull(n.runLoop) // The loops last as long as the process.
	}
	for {
		earliest := m.nodes[0]
		for _, n := range m.nodes {
			if n.now < earliest.now {
				earliest = n
			}
		}
		if earliest.now > endTime {
			return
		}
		earliest.resume()
	}
}

func main() {
	flag.Parse()
	m := newModel()
	m.runNodes()
	slices.Sort(m.latencies)
	count := len(m.latencies)
	fmt.Printf("p50 %.2f ms, p99 %.2f ms\n", m.latencies[count/2]/1e3, m.latencies[count*99/100]/1e3)
}
