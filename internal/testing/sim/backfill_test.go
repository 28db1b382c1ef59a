package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// restartWithBackfill stores byteCount on each of three brokers, and restarts one. It returns when that has begun to copy.
func (s *Simulation) restartWithBackfill(byteCount int, configure func(restarted *node)) *node {
	const payloadBytes = 200_000
	for index := range byteCount / payloadBytes {
		if _, err := s.clients[0].publishAndWait(s.topics[index%len(s.topics)], payloadBytes); err != nil {
			s.abortf("publish: %v", err)
		}
	}
	restarted := s.selectNodes(wire.RoleBroker)[2]
	s.catalog.oracle.isCrashTolerated(restarted.info.ID)
	restarted.crash(false)
	restarted.start()
	configure(restarted)
	if !s.runUntil(10*time.Second, func() bool { return restarted.engine.Broker.GetStatistics().BackfilledBytes > 0 }) {
		s.abortf("%s has copied nothing after 10 s", restarted.info.Name)
	}
	return restarted
}

func TestBackfillUsesTheFreeCapacityWithAShortQueue(t *testing.T) {
	const capacityBytesPerSecond, byteCount, maxQueueDelay = 16_000_000, 64_000_000, 60 * time.Millisecond
	for _, test := range []struct {
		name            string
		shardCount      int
		latency, jitter time.Duration
	}{
		{"fast network", 8, 100 * time.Microsecond, 100 * time.Microsecond},
		{"jitter", 8, time.Millisecond, 5 * time.Millisecond},
		{"one shard at a round trip of 20 to 40 ms", 1, 10 * time.Millisecond, 10 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			configure := func(config *Config) {
				config.BrokerCount, config.ShardCount, config.TopicCount, config.ClientCount = 3, test.shardCount, 32, 1
				config.Network.WindowBytes = 4 << 20
			}
			scenario := func(s *Simulation) {
				var removeCap func()
				restarted := s.restartWithBackfill(byteCount, func(restarted *node) {
					s.world.Conditions.Latency, s.world.Conditions.Jitter = test.latency, test.jitter
					removeCap = s.startBottleneck(restarted, bottleneck{isInput: true, bytesPerSecond: capacityBytesPerSecond})
				})
				startedAt, queueDelay := s.world.Now(), time.Duration(0)
				s.runUntil(time.Minute, func() bool {
					queueDelay = max(queueDelay, restarted.process.Input.GetQueueDelay(s.world.Now()))
					statistics := restarted.engine.Broker.GetStatistics()
					return statistics.RetainedBytes-statistics.MissingBytes >= byteCount
				})
				utilization := byteCount / (s.world.Now() - startedAt).Seconds() / capacityBytesPerSecond
				t.Logf("utilization = %.2f, longest queue = %s", utilization, queueDelay)
				if utilization < 0.7 || queueDelay > maxQueueDelay {
					s.abortf("utilization = %.2f with a queue of %s, expected at least 0.7 with at most %s", utilization, queueDelay, maxQueueDelay)
				}
				removeCap()
				s.world.Conditions = s.config.Network
			}
			testScenario(t, configure, scenario)
			// At this seed, jitter makes the best recent rate exceed the link's.
			t.Run("seed 49", func(t *testing.T) { testScenarioSeeds(t, 49, 49, configure, scenario) })
		})
	}
}

// With five brokers and a latency of 2 ms, the cluster has a median distance far below the delay.
func TestBackfillOfADelayedBrokerGrowsItsWindow(t *testing.T) {
	// A window that stays at its least size needs over 10 minutes.
	const byteCount, timeout = 32_000_000, 40 * time.Second
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.ClientCount = 5, 8, 32, 1
		config.Network = simnet.NewFastConditions()
		config.Network.Latency = 2 * time.Millisecond
		config.Network.WindowBytes = 4 << 20
	}
	testScenario(t, configure, func(s *Simulation) {
		restarted := s.restartWithBackfill(byteCount, func(restarted *node) {
			restarted.process.Input.Delay = 150 * time.Millisecond
		})
		s.runFor(timeout)
		if statistics := restarted.engine.Broker.GetStatistics(); statistics.MissingBytes > 0 {
			s.abortf("%s lacks %d bytes after %s, expected 0", restarted.info.Name, statistics.MissingBytes, timeout)
		}
		restarted.process.Input.Delay = 0
	})
}
