package sim

import (
	"testing"
	"time"
)

// The followers acknowledge a publish while their answers do not reach the leader.
func TestReadBarrierWaitsForEntriesThatFollowersHaveAcknowledged(t *testing.T) {
	testScenario(t, func(config *Config) { config.CombinedCount = 0 }, func(s *Simulation) {
		g, leader := newGroupService(s), s.findLeader(0)
		var others []string
		for _, n := range s.nodes {
			if n != leader && n.engine.Broker != nil {
				others = append(others, n.info.Address)
			}
		}
		isVisible := func() bool {
			state, _ := leader.engine.Broker.FindLedState(0)
			_, found := state.Lookup([]byte("job/new"))
			return found
		}
		g.publish("job/first")
		s.runFor(time.Second)
		heal := s.blockTraffic(others, []string{leader.info.Address}, true)
		g.publish("job/new")
		if !s.runUntil(100*time.Millisecond, func() bool { return len(g.acknowledged) == 2 }) || isVisible() {
			s.abortf("%d publishes are acknowledged and isVisible=%t, expected 2 and false", len(g.acknowledged), isVisible())
		}
		isPassed := leader.engine.Broker.CreateReadBarrier()
		heal()
		if !s.runUntil(time.Second, isPassed) || !isVisible() {
			s.abortf("isPassed=%t and isVisible=%t, expected both", isPassed(), isVisible())
		}
	})
}
