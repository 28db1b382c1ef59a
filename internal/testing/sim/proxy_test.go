package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
)

// useOnlyGateway replaces the clients with ones that cannot move to another gateway.
func (s *Simulation) useOnlyGateway(gateway *node) {
	s.clients = nil
	for range s.config.ClientCount {
		s.addClient(gateway)
	}
}

func TestGatewayWithoutALinkToTheLeaderServesThroughAFollower(t *testing.T) {
	for name, disturb := range map[string]func(s *Simulation, gateway *node, members []*node){
		"lasting": func(*Simulation, *node, []*node) {},
		"followers crash in turn": func(s *Simulation, _ *node, members []*node) {
			for _, n := range members[1:] {
				s.catalog.oracle.isCrashTolerated(n.info.ID)
				n.crash(false)
				s.runFor(3 * time.Second)
				n.start()
				s.waitUntilRepaired()
				s.runFor(3 * time.Second)
			}
		},
		"followers are replaced": func(s *Simulation, _ *node, members []*node) {
			for _, n := range members[1:3] {
				s.catalog.setDraining(n, true)
				s.waitUntilRepaired()
			}
		},
		"one link remains": func(s *Simulation, gateway *node, members []*node) {
			for _, kept := range members[1:3] {
				others := slices.DeleteFunc(slices.Clone(members[1:]), func(n *node) bool { return n == kept })
				heal := s.blockTraffic(listAddresses(gateway), listAddresses(others...), false)
				s.runFor(5 * time.Second)
				heal()
				s.runFor(5 * time.Second)
			}
		},
		"leader crashes": func(_ *Simulation, _ *node, members []*node) { members[0].crash(true) },
	} {
		for _, replicaCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "-", replicaCount), func(t *testing.T) {
				configure := func(config *Config) {
					config.ReplicaCount, config.BrokerCount = replicaCount, 2*replicaCount+1
					config.MaxPause, config.ActionInterval = 2*time.Second, 50*time.Millisecond
				}
				testScenario(t, configure, func(s *Simulation) {
					gateway, members := s.getGateway(0), s.listMembers()
					s.useOnlyGateway(gateway)
					s.startSteadyWorkload()
					// The link stays blocked through the final checks.
					s.blockTraffic(listAddresses(gateway), listAddresses(members[0]), s.config.Seed%2 == 0)
					s.runFor(4 * time.Second)
					disturb(s, gateway, members)
					s.runFor(4 * time.Second)
					if report := s.checker.GetReport(); report.RefusedCount > 0 || report.UnknownCount > 0 {
						s.abortf("%d publishes were refused and %d are unknown, expected none", report.RefusedCount, report.UnknownCount)
					}
				})
			})
		}
	}
}

func TestGatewayThatNeverReachedTheLeaderServesAndLearnsOfALostMajority(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		gateway, members := s.getGateway(0), s.listMembers()
		heal := s.blockTraffic(listAddresses(gateway), listAddresses(members[0]), false)
		gateway.crash(false)
		gateway.start()
		s.runFor(3 * time.Second)
		c := s.addClient(gateway)
		sub := c.subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		s.waitForCursor(sub, s.mustPublish(c, sub.topic), 10*time.Millisecond)

		members[0].process.Pause()
		members[1].process.Pause()
		s.runFor(2 * time.Second)
		if _, err := c.publishAndWait(sub.topic, 100); !errors.Is(err, clientcore.ErrRefused) {
			s.abortf("a publish without a majority ended with %v, expected a refusal", err)
		}
		members[0].process.Resume()
		members[1].process.Resume()
		heal()
	})
}

// The gateway gets the follower's offer while it lists the leader as slow. The follower loses the leader at offsets around
// the end of the gateway's own session, after which the gateway briefly lists the leader as neither slow nor unlinked.
func TestProxyWithdrawsItsOfferWhateverTheGatewayLists(t *testing.T) {
	for offset := 900 * time.Millisecond; offset <= 1300*time.Millisecond; offset += 50 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			testScenario(t, nil, func(s *Simulation) {
				members, gateway := s.listMembers(), s.getGateway(0)
				healGateway := s.blockTraffic(listAddresses(members[0]), listAddresses(gateway), false)
				s.runFor(offset)
				// No election can replace the route.
				members[2].process.Pause()
				members[0].crash(false)
				s.runFor(failover.MaxPause)
				if session := gateway.engine.Routes.GetLeader(0); session != nil {
					s.abortf("%s proposes to %s, which has no leader", gateway.info.Name, session.GetInfo().Name)
				}
				healGateway()
				members[2].process.Resume()
			})
		})
	}
}
