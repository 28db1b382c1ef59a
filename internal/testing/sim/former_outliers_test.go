package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// startShortPauses keeps n without a CPU for most of the time. No pause is long enough to end a session.
func (s *Simulation) startShortPauses(n *node) (undo func()) {
	const pausedTime, runningTime = 400 * time.Millisecond, 20 * time.Millisecond
	isActive := true
	var pause func()
	pause = func() {
		if isActive {
			n.process.Pause()
			s.world.Schedule(pausedTime, n.process.Resume)
			s.world.Schedule(pausedTime+runningTime, pause)
		}
	}
	pause()
	return func() { isActive = false }
}

// Under these faults, the leader's own reports can show fast round trips.
func TestFormerOutliersReplaceASlowLeader(t *testing.T) {
	faults := map[string]func(s *Simulation, n *node) (undo func()){
		"pauses": (*Simulation).startShortPauses,
		"delay": func(s *Simulation, n *node) func() {
			return s.startBottleneck(n, bottleneck{delay: 300 * time.Millisecond})
		},
		"fair-cap": func(s *Simulation, n *node) func() {
			return s.startBottleneck(n, bottleneck{isFair: true, bytesPerSecond: 2 * megabit})
		},
	}
	for name, startFault := range faults {
		for _, brokerCount := range []int{3, 5, 9} {
			t.Run(fmt.Sprintf("%s-%d-brokers", name, brokerCount), func(t *testing.T) {
				configure := func(config *Config) {
					config.BrokerCount, config.ReplicaCount, config.ShardCount, config.TopicCount = brokerCount, 3, 1, 28
				}
				testScenario(t, configure, func(s *Simulation) {
					s.startEvenLoad()
					leader := s.findLeader(0)
					s.makeFollowersOutliersInTurn(leader)
					undo := startFault(s, leader)
					if !s.pollUntil(failover.MaxPause, func() bool { return s.findLeader(0) != leader }) {
						s.abortf("%s still leads %s after it became slow", leader.info.Name, failover.MaxPause)
					}
					undo()
				})
			})
		}
	}
}

// makeFollowersOutliersInTurn returns once shard 0's followers are fast again.
func (s *Simulation) makeFollowersOutliersInTurn(leader *node) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		isNode := func(m wire.Member) bool { return m.Node == n.info.ID }
		if n == leader || !slices.ContainsFunc(s.catalog.state.Shards[0].Target, isNode) {
			continue
		}
		undo := s.startBottleneck(n, bottleneck{delay: 300 * time.Millisecond})
		if !s.pollUntil(5*time.Second, n.engine.Links.IsOutlier) {
			s.abortf("%s is no outlier after 5 s of delay", n.info.Name)
		}
		undo()
		s.runFor(5 * time.Second)
	}
	if s.findLeader(0) != leader {
		s.abortf("%s lost the leadership while only its followers were slow", leader.info.Name)
	}
}
