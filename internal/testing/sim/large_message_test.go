package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const largeTopic = "photo"

// publishLargeMessages publishes one message of wire.MaxPayloadBytes per period on largeTopic.
func (s *Simulation) publishLargeMessages(c *client, period time.Duration) (stop func()) {
	isActive := true
	var publishAgain func()
	publishAgain = func() {
		if isActive {
			c.publish(largeTopic, wire.MaxPayloadBytes, nil)
			s.world.Schedule(period, publishAgain)
		}
	}
	publishAgain()
	return func() { isActive = false }
}

// The leader of all shards fails while large entries of one shard fill the links between the others.
func TestLargeAppendsDelayNoElectionOfAnotherShard(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.MaxPause = 3, 6, 12, failover.MaxPause
		config.Network.BytesPerSecond, config.Retention = 100*megabit, 5*time.Second
	}
	testScenario(t, configure, func(s *Simulation) {
		s.startPeriodicPublishes()
		stop := s.publishLargeMessages(s.newClient(s.getGateway(0)), 500*time.Millisecond)
		s.runFor(time.Second + s.world.DrawDuration(500*time.Millisecond))
		leader := s.findLeader(wire.HashToShard([]byte(largeTopic), s.config.ShardCount))
		leader.crash(s.config.Seed%2 == 0)
		s.runFor(failover.MaxPause + time.Second)
		stop()
		leader.start()
	})
}

// The large messages use a sixth of a link, which takes 84 ms for one of them.
func TestLargeMessagesDelayNoSmallTopic(t *testing.T) {
	t.Parallel()
	const maxLatency = 25 * time.Millisecond
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.MaxPause = 3, 6, 12, failover.MaxPause
		config.Network.BytesPerSecond, config.Retention = 100*megabit, 5*time.Second
	}
	var latency time.Duration
	measurePause(t, *firstScenarioSeed, configure, func(s *Simulation) {
		s.startPeriodicPublishes()
		if before := s.checker.GetReport().LatencyP99; before > maxLatency/5 {
			s.abortf("LatencyP99=%s without large messages, expected at most %s", before, maxLatency/5)
		}
		stop := s.publishLargeMessages(s.newClient(s.getGateway(0)), 500*time.Millisecond)
		s.runFor(4 * time.Second)
		stop()
		latency = s.checker.GetReport().LatencyP99
	})
	knownbug.Expect(t, "K54", latency > maxLatency, "the small topics have a p99 of %s, against %s", latency, maxLatency)
}
