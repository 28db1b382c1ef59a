package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func useSevenBrokers(config *Config) {
	config.BrokerCount, config.ShardCount, config.TopicCount = 7, 32, 64
}

func (s *Simulation) getStatus() *control.Status {
	return s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state)
}

func (s *Simulation) publishOnEveryTopic() {
	for _, topic := range s.topics {
		s.mustPublish(s.clients[0], topic)
	}
}

func (s *Simulation) expectRecoveryRefusal(n *node) {
	if _, err := s.catalog.controller.DeclareLost(s.world.Now(), s.catalog.state, []string{n.info.Name}); err == nil {
		s.abortf("recover accepted the running %s", n.info.Name)
	}
}

func TestCrashesAreRepairedWhileLinksToTheCatalogLeaderAreBroken(t *testing.T) {
	for _, test := range []struct {
		name            string
		brokenLinkCount int
		isOneWay        bool
	}{
		{"one link", 1, false},
		{"one direction", 1, true},
		{"most links", 4, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			testScenario(t, useSevenBrokers, func(s *Simulation) {
				brokers := s.selectNodes(wire.RoleBroker)
				s.publishOnEveryTopic()
				for _, n := range brokers[1 : 1+test.brokenLinkCount] {
					defer s.cutCatalogLink(n, brokers[0], test.isOneWay)()
				}
				s.runFor(6 * time.Second)
				s.expectPartitionedCount(1)
				s.expectRecoveryRefusal(brokers[1])
				for _, n := range []*node{brokers[6], brokers[2]} {
					if status := s.getStatus(); !status.Healthy {
						s.abortf("before the crash of %s, the problems are %q", n.info.Name, status.Problems)
					}
					n.crash(false)
					s.publishOnEveryTopic()
					s.runFor(10 * time.Second)
				}
			})
		})
	}
}

func TestLeaderWithoutACatalogRouteCountsAsServingAndIsReplaced(t *testing.T) {
	testScenario(t, useSevenBrokers, func(s *Simulation) {
		leader := s.findLeader(0)
		defer s.cutCatalogRoutes(leader)()
		timeout := s.config.Controller.MassFailureDelay + 6*time.Second
		for range timeout / (500 * time.Millisecond) {
			s.runFor(500 * time.Millisecond)
			status := s.getStatus()
			if status.UnavailableShardCount > 0 || slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "recover") }) {
				s.abortf("%d shards count as unavailable, and the problems are %q", status.UnavailableShardCount, status.Problems)
			}
			s.expectRecoveryRefusal(leader)
		}
		if status := s.getStatus(); !status.Healthy {
			s.abortf("%s after %s lost its route, the problems are %q", timeout, leader.info.Name, status.Problems)
		}
		s.publishOnEveryTopic()
	})
}

func TestRecoverRefusesABrokerThatOnlyAGatewayHears(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		leader := s.findLeader(0)
		defer s.isolateFromBrokers(leader)()
		s.runFor(10 * time.Second)
		s.expectRecoveryRefusal(leader)
		leader.crash(true)
		s.runFor(3 * time.Second)
		if _, err := s.catalog.controller.DeclareLost(s.world.Now(), s.catalog.state, []string{leader.info.Name}); err != nil {
			s.abortf("recover refused the stopped %s: %v", leader.info.Name, err)
		}
	})
}
