package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var utilization = flag.Float64("utilization", 0, "share of the bandwidth that the busiest broker uses before the crash; 0 is no limit")

// TestCrashLoad crashes one of 60 brokers on 20 machines, for the comparison in journal/placement.md. Every shard
// has one topic with 5 messages/s of 2 KB, and two subscribers on different gateways. Repair is off.
func TestCrashLoad(t *testing.T) {
	const window, period = 2 * time.Second, 200 * time.Millisecond
	c := NewDefaultConfig(*replaySeed)
	c.BrokerCount, c.MachineCount, c.GatewayCount, c.ShardCount, c.TopicCount, c.ClientCount = 60, 20, 24, 1024, 0, 0
	c.Controller.RepairDelay = time.Hour
	_, _ = runScenario(c, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		brokers, gateways := s.nodes[:c.BrokerCount], s.nodes[c.BrokerCount:]
		for _, gateway := range gateways {
			s.addClient(gateway)
		}
		topics := make([]string, c.ShardCount)
		for number := 0; slices.Contains(topics, ""); number++ {
			topic := fmt.Sprint("trip/", number)
			topics[wire.FindShard([]byte(topic), c.ShardCount)] = topic
		}
		for _, topic := range topics {
			order := s.random.Perm(len(s.clients))
			s.clients[order[0]].subscribe(subscribeRequest{topic: topic})
			s.clients[order[1]].subscribe(subscribeRequest{topic: topic})
			var publishAgain func()
			publishAgain = func() {
				s.clients[order[2]].publish(topic, 2000, nil)
				s.world.Schedule(period, publishAgain)
			}
			s.world.Schedule(time.Second+s.world.DrawDuration(period), publishAgain)
		}
		measureRates := func() (rates []float64) {
			for _, n := range brokers {
				n.process.SentBytes = 0
			}
			s.runFor(window)
			for _, n := range brokers {
				rates = append(rates, float64(n.process.SentBytes)/window.Seconds())
			}
			return rates
		}
		s.runFor(4 * time.Second)
		before := measureRates()
		if testing.Verbose() {
			fmt.Printf("%.0f\n", before)
		}
		limit := slices.Max(before) / *utilization
		if *utilization > 0 {
			for _, n := range brokers {
				n.process.BytesPerSecond = int(limit)
			}
		}
		victim := s.random.IntN(len(brokers))
		brokers[victim].crash(false)
		s.runFor(time.Second)
		after, maxIncrease, saturated := measureRates(), 0.0, map[int]bool{}
		for index := range after {
			maxIncrease = max(maxIncrease, after[index]/before[index]-1)
		}
		for round, rates := 0, after; *utilization > 0 && round < 8; round, rates = round+1, measureRates() {
			for index, rate := range rates {
				if rate > 0.99*limit {
					saturated[index] = true
				}
			}
		}
		bypassCount := uint64(0)
		for _, n := range brokers {
			if !n.isDead() {
				bypassCount += n.engine.Broker.GetStatistics().BypassCount
			}
		}
		report := s.checker.GetReport()
		fmt.Printf("increase=%.1f%% saturated=%d bypasses=%d p99=%dms pause=%dms\n", 100*maxIncrease, len(saturated), bypassCount, report.LatencyP99.Milliseconds(), report.MaxPause.Milliseconds())
	})
}
