package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) putExpiringSession() {
	s.propose((&wire.RecordCommand{
		Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("1"),
		TimeToLiveMillis: uint64(s.config.Retention.Milliseconds()),
	}).Append(nil))
}

func (s *Simulation) expectSessionCount(expected int) {
	if count := s.countRecords("session"); count != expected {
		s.abortf("the shard has %d sessions under %s, expected %d", count, s.findLeader(0).info.Name, expected)
	}
}

func (s *Simulation) waitUntilLeader(n *node) {
	if !s.runUntil(2*time.Minute, func() bool { return s.findLeader(0) == n }) {
		s.abortf("%s does not lead the shard, expected it to be the preferred leader", n.info.Name)
	}
}

// expectAgingOnlyAfterALateGateway starts the gateways. It expects two messages after first, and one session.
func (s *Simulation) expectAgingOnlyAfterALateGateway(first wire.Position, expectedGap wire.GapReason) {
	s.runFor(3*s.config.Retention + 2*time.Minute)
	for _, gateway := range s.selectNodes(wire.RoleIngress | wire.RoleEgress) {
		gateway.start()
	}
	s.expectResume(first, 2, expectedGap)
	s.expectSessionCount(1)
	s.runFor(2 * s.config.Retention)
	s.expectSessionCount(0)
}

func configureLateRepair(config *Config) {
	configureSaves(broker.SaveState)(config)
	config.Controller.RepairDelay = time.Hour
}

func TestNothingAgesBeforeTheFirstGatewayOnABrokerWithoutTheFilesOfTheShutdown(t *testing.T) {
	cases := []struct {
		name     string
		shutDown func(s *Simulation, leader *node)
	}{
		{"empty disk", func(s *Simulation, leader *node) {
			s.shutDown()
			leader.disk = s.newDisk()
		}},
		{"crashed before", func(s *Simulation, leader *node) {
			leader.crash(false)
			s.publishUntilAcknowledged(s.clients[0], "probe")
			s.shutDown()
		}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			testScenario(t, configureLateRepair, func(s *Simulation) {
				first, leader := s.publishSeveral(1, 100), s.findLeader(0)
				s.publishSeveral(2, 100)
				s.putExpiringSession()
				c.shutDown(s, leader)
				s.startAllNodes(time.Second, s.selectNodes(wire.RoleIngress|wire.RoleEgress)...)
				s.waitUntilLeader(leader)
				s.expectAgingOnlyAfterALateGateway(first, wire.GapRestart)
			})
		})
	}
}

// The follower starts with the files of the shutdown, and so awaits a gateway.
func TestLateBrokerFreezesNoPeerAfterTheFirstGatewayHasRun(t *testing.T) {
	testScenario(t, configureLateRepair, func(s *Simulation) {
		s.publishSeveral(1, 100)
		leader, follower := s.findLeader(0), s.listMembers()[1]
		s.shutDown()
		s.startAndWait(follower)
		s.waitUntilLeader(leader)
		s.putExpiringSession()
		s.expectSessionCount(1)
		for _, gateway := range s.selectNodes(wire.RoleIngress | wire.RoleEgress) {
			gateway.crash(false)
		}
		s.runFor(time.Second)
		follower.start()
		s.runFor(2 * s.config.Retention)
		s.expectSessionCount(0)
		for _, gateway := range s.selectNodes(wire.RoleIngress | wire.RoleEgress) {
			gateway.start()
		}
	})
}

func TestNothingAgesBeforeTheFirstGatewayAfterARestore(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(2, 100)
		s.putExpiringSession()
		s.saveCluster(true)
		s.stopAllNodes(false)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if err := saved.MarkRestored(n.disk); err != nil {
				s.abortf("mark the files of %s: %v", n.info.Name, err)
			}
		}
		s.startAllNodes(time.Second, s.selectNodes(wire.RoleIngress|wire.RoleEgress)...)
		s.expectAgingOnlyAfterALateGateway(first, wire.GapLost)
	})
}
