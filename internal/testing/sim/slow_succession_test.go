package sim

import (
	"fmt"
	"testing"
	"time"
)

// A broker that was slow has measured long round trips to every host. Its vote is needed to replace the next slow leader.
func TestTwoBrokersAreSlowInQuickSuccession(t *testing.T) {
	for name, next := range map[string]bottleneck{
		"ramp": {delay: 3 * time.Second, isRamp: true},
		"cap":  {isInput: true, bytesPerSecond: megabit},
	} {
		for _, gap := range []time.Duration{100 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(name, "-after-", gap), func(t *testing.T) {
				testScenario(t, configureSlowBroker, func(s *Simulation) {
					s.startEvenLoad()
					undo := s.startBottleneck(s.findLeader(0), bottleneck{delay: 3 * time.Second, isRamp: true})
					s.runFor(16 * time.Second)
					undo()
					// The simulated network delivers the bytes in transit at their delayed time.
					s.runFor(3*time.Second + gap)
					undo = s.startBottleneck(s.findLeader(0), next)
					s.runFor(6 * time.Second)
					undo()
				})
			})
		}
	}
}

// The previous broker's backlog can still be draining when the next one becomes slow.
func TestThreeRandomBottlenecksInARow(t *testing.T) {
	testScenario(t, configureSlowBroker, runThreeRandomBottlenecks)
}

func TestThreeRandomBottlenecksOfASlowSeed(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureSlowBroker(config)
		config.MaxPause *= 3
	}
	measurePause(t, 1260, configure, runThreeRandomBottlenecks)
}

// The first broker's queue still drains when the second becomes slow. Most seeds show the bug.
func TestLeaderIsDelayedWhileItsPredecessorsQueueDrains(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureSlowBroker(config)
		config.ReplicaCount, config.MaxPause = 3, 3*config.MaxPause
	}
	expectKnownPause(t, "PAU-4", measureKnownPause(t, configure, func(s *Simulation) {
		s.startEvenLoad()
		undo := s.startBottleneck(s.findLeader(0), bottleneck{isInput: true, bytesPerSecond: megabit})
		s.runFor(time.Second + s.world.DrawDuration(time.Second))
		undo()
		s.runUntil(livenessTimeout, func() bool { return s.findLeader(0) != nil })
		defer s.startBottleneck(s.findLeader(0), bottleneck{isInput: true, delay: 3 * time.Second})()
		s.runFor(6 * time.Second)
	}))
}

func runThreeRandomBottlenecks(s *Simulation) {
	s.startEvenLoad()
	for range 3 {
		undo := s.startRandomBottleneck(chooseOne(s.random, FaultDelay, FaultCap), s.findLeader(0))
		s.runFor(4*time.Second + s.world.DrawDuration(4*time.Second))
		undo()
		s.runFor(s.world.DrawDuration(2 * time.Second))
	}
}
