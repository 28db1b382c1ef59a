package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

// expectArchivedCount adds up the brokers' archived messages of savedTopic, as the operators' commands do.
func (s *Simulation) expectArchivedCount(event string, expectedCount uint64) {
	s.runFor(3 * time.Second)
	var messageCount uint64
	for _, n := range s.selectNodes(wire.RoleBroker) {
		for _, description := range n.engine.Broker.DescribeArchivedTopic([]byte(savedTopic), 0) {
			messageCount += description.MessageCount
		}
	}
	if messageCount != expectedCount {
		s.abortf("the brokers count %d archived messages after %s, expected %d", messageCount, event, expectedCount)
	}
}

func (s *Simulation) expectArchivedCountAfterEachRestart(expectedCount uint64) {
	for _, restarted := range s.selectNodes(wire.RoleBroker) {
		s.waitUntilRepaired()
		restarted.crash(false)
		restarted.start()
		s.expectArchivedCount("the restart of "+restarted.info.Name, expectedCount)
	}
}

func TestSavedMessagesAreCountedOnceAfterALossBeyondF(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.publishSeveral(5, 100)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		s.runFor(3 * broker.DefaultSaveInterval)
		survivor := chooseOne(s.random, s.listMembers()...)
		for _, n := range s.listMembers() {
			if n != survivor {
				n.crash(false)
				n.start()
			}
		}
		s.publishUntilAcknowledged(s.clients[0], "probe")
		s.expectArchivedCount("the loss", 5)
		s.expectArchivedCountAfterEachRestart(5)
	})
}

func TestSavedMessagesOfALateBrokerAreCountedOnce(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.publishSeveral(5, 100)
		late := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		s.shutDown()
		s.startAndWait(late)
		late.start()
		s.expectArchivedCount("the late start", 5)
		s.expectArchivedCountAfterEachRestart(5)
	})
}

// The broker without a disk survives the second generation, but has no archive of the first.
func TestSavedMessagesAreCountedIfASurvivorLacksTheirGeneration(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.publishSeveral(5, 100)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		emptied := chooseOne(s.random, s.listMembers()...)
		emptied.crash(false)
		clear(emptied.disk.files)
		emptied.start()
		s.expectArchivedCount("the loss of a disk", 5)
		s.waitUntilRepaired()
		s.shutDown()
		s.startAndWait()
		s.expectArchivedCount("the second shutdown", 5)
		s.expectArchivedCountAfterEachRestart(5)
	})
}
