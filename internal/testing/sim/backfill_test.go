package sim

import (
	"testing"
	"time"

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
