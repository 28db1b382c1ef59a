package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/hx"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

func TestHX(t *testing.T) {
	hx.Update(1e9)
	var hosts, perHost, rate, packets int
	fmt.Sscan(os.Getenv("SHAPE"), &hosts, &perHost, &rate, &packets)
	config := NewDefaultConfig(max(*replaySeed, 1))
	config.ClientCount, config.HostCount, config.GatewayCount = 0, hosts, 0
	config.BrokerCount, config.CombinedCount, config.ShardCount = hosts*perHost, hosts*perHost, 256
	if hosts > 3 {
		config.TrunkCount = 1
	}
	_, err := runScenario(config, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		s.runFor(3 * time.Second)
		g := s.startLoad(loadProfile{clientCount: 2 * hosts * perHost, topicsPerClient: 60, payloadBytes: 200})
		for index, c := range g.clients {
			c.topics = nil
			for k := range 60 {
				topic := fmt.Appendf(nil, "location/%d/%d", index, k)
				c.topics = append(c.topics, topic)
				for _, i := range s.random.Perm(len(g.clients))[:2] {
					g.clients[i].subscribeToTopics([][]byte{topic})
				}
			}
		}
		s.runFor(time.Second)
		s.setHostBudgets(simnet.Budget{PacketsPerSecond: packets, BytesPerSecond: 1 << 30, MaxReadBytes: 256 << 10})
		g.publishesPerSecond = rate
		s.runFor(6 * time.Second)
		m := g.measureFor(5 * time.Second)
		n := len(m.latencies)
		slices.Sort(m.deliveryLatencies)
		fmt.Printf("RESULT %s HX=%s acked=%d bytes=%d packets=%.2f p50=%.1f p99=%s\n", os.Getenv("SHAPE"), os.Getenv("HX"), n, m.ByteCount/n, float64(m.PacketCount)/float64(n), m.deliveryLatencies[len(m.deliveryLatencies)/2].Seconds()*1e3, computeP99(m.deliveryLatencies))
		g.stopAndDrain()
	})
	if err != nil {
		t.Fatal(err)
	}
}
