package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLastCopyOfAnArchiveBlocksAStopAndADrain(t *testing.T) {
	own := assignment.ArchiveReport{Generation: 7, EndOffset: 100}
	for _, test := range []struct {
		name          string
		other         assignment.ArchiveReport
		expectedState string
	}{
		{"equal copy", own, NodeDrained},
		{"shorter copy", assignment.ArchiveReport{Generation: 7, EndOffset: 99}, NodeDraining},
		{"incomplete copy", assignment.ArchiveReport{Generation: 7, EndOffset: 100, IsIncomplete: true}, NodeDraining},
		{"other generation", assignment.ArchiveReport{Generation: 8, EndOffset: 100}, NodeDraining},
		{"other shard", assignment.ArchiveReport{Shard: 1, Generation: 7, EndOffset: 100}, NodeDraining},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newInheritingCluster(t)
			c.editReport = func(broker *testBroker, report *assignment.Report) {
				if index := slices.Index(c.brokers[:2], broker); index >= 0 {
					report.Archives = []assignment.ArchiveReport{own, test.other}[index : index+1]
				}
			}
			c.settle()
			c.run(time.Second)
			c.state.Shards[0].Survivors = []wire.NodeID{c.brokers[0].Info.ID, c.brokers[1].Info.ID}
			checkEqual(t, "Safe", c.getView().CheckStop([]string{c.brokers[0].Info.Name}).Safe, test.expectedState == NodeDrained)
			checkEqual(t, "State", c.getNodeStatus(c.brokers[0]).State, test.expectedState)
		})
	}
}

func TestSurvivorThatANewLeaderHasNotHeardIsNotSafeToStop(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	survivor := c.brokers[0]
	c.restartTogether(c.brokers[1:]...)
	c.settle()
	c.setPaused(true, survivor)
	c.replaceController()
	c.run(30 * time.Second)
	checkEqual(t, "Safe", c.getView().CheckStop([]string{survivor.Info.Name}).Safe, false)
	c.run(c.state.Cluster.Retention + time.Minute)
	checkEqual(t, "Safe after the retention window", c.getView().CheckStop([]string{survivor.Info.Name}).Safe, true)
}

func TestSurvivorWithoutAReportIsNotSafeToStop(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.restartTogether(c.brokers[1:]...)
	c.settle()
	for _, listsArchives := range []bool{true, false} {
		c.editReport = func(_ *testBroker, report *assignment.Report) { report.ListsArchives = listsArchives }
		c.run(time.Second)
		checkEqual(t, "Safe", c.getView().CheckStop([]string{c.brokers[0].Info.Name}).Safe, listsArchives)
	}
}

func TestRemoveAcceptsAnUnheardSurvivorOnlyIfItsFilesHadNoMessages(t *testing.T) {
	for _, hasMessages := range []bool{false, true} {
		t.Run(fmt.Sprint("hasMessages=", hasMessages), func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			c.state.Cluster.Retention = time.Hour
			c.restartFromFiles(3, false)
			addFiles := c.editReport
			c.editReport = func(broker *testBroker, report *assignment.Report) {
				addFiles(broker, report)
				for index := range report.SavedShards {
					report.SavedShards[index].HasMessages = hasMessages
				}
			}
			c.run(time.Minute)
			c.kill(c.brokers[0])
			c.replaceController()
			c.addBroker()
			c.run(2 * time.Minute)
			change, err := c.controller.RemoveBrokers(c.now, c.state, []string{"broker-0"})
			if hasMessages {
				checkContains(t, "the error of RemoveBrokers", err, "would lose the last copy")
			} else {
				c.commit(change, err)
			}
		})
	}
}
