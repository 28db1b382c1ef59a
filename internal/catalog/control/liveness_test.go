package control

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestBrokerWithSessionsToMostMachinesStaysUpLonger(t *testing.T) {
	longDelay := NewDefaultOptions().MassFailureDelay
	for _, test := range []struct {
		name     string
		isSilent bool
		// unlinkedCounts is the number of the 6 other brokers that lack a session to broker 0, by second, repeated.
		unlinkedCounts []int
		expectedDelay  time.Duration
	}{
		{"no reports and all sessions", true, []int{0}, longDelay},
		{"no reports and half of the sessions", true, []int{3}, DefaultRepairDelay},
		{"no reports and sessions that reopen", true, []int{6, 0}, longDelay},
		{"most sessions", false, []int{2}, longDelay},
		{"half of the sessions", false, []int{3}, DefaultRepairDelay / 2},
		{"most sessions reopen", false, []int{6, 2}, longDelay},
		{"the last sessions close later", true, slices.Concat(make([]int, 8), []int{6, 6, 6}), 10 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 7, 3)
			faulty, startedAt := c.brokers[0], c.now
			faulty.isPaused = test.isSilent
			c.editReport = func(reporter *testBroker, report *assignment.Report) {
				second := int((c.now - startedAt) / time.Second)
				unlinked := c.brokers[1:][:test.unlinkedCounts[second%len(test.unlinkedCounts)]]
				for _, peer := range c.brokers {
					switch {
					case reporter == faulty && slices.Contains(unlinked, peer), peer == faulty && slices.Contains(unlinked, reporter):
						report.UnlinkedBrokers = append(report.UnlinkedBrokers, peer.Info.ID)
					case peer != reporter:
						report.HeardBrokers = append(report.HeardBrokers, peer.Info.ID)
					}
				}
			}
			c.run(test.expectedDelay - 2*testStep)
			checkEqual(t, "down before the delay", c.state.Brokers[0].Down, false)
			c.run(4 * testStep)
			checkEqual(t, "down after the delay", c.state.Brokers[0].Down, true)
		})
	}
}

func TestOneBrokenLinkIsRepairedEarlyOnlyWhileTheOthersAreFast(t *testing.T) {
	longDelay := NewDefaultOptions().MassFailureDelay
	for _, test := range []struct {
		name string
		// The broker at slowIndex has slow links in every other second, and that at congestedIndex reports congestion.
		slowIndex, congestedIndex int
		expectedDelay             time.Duration
	}{
		{"fast links", -1, -1, DefaultRepairDelay / 2},
		{"slow links at another broker", 2, -1, DefaultRepairDelay / 2},
		{"slow links at the first end", 0, -1, longDelay},
		{"slow links at the second end", 1, -1, longDelay},
		{"congestion", -1, 2, longDelay},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 5, 3)
			c.editReport = func(reporter *testBroker, report *assignment.Report) {
				index := slices.Index(c.brokers, reporter)
				report.HasFastLinks = index != test.slowIndex || c.now/time.Second%2 == 0
				report.IsNetworkCongested = index == test.congestedIndex
			}
			c.run(DefaultRepairDelay)
			describeNetwork := c.editReport
			c.editReport = func(reporter *testBroker, report *assignment.Report) {
				describeNetwork(reporter, report)
				for _, peer := range c.brokers {
					switch {
					case peer == reporter:
					case slices.Contains(c.brokers[:2], peer) && slices.Contains(c.brokers[:2], reporter):
						report.UnlinkedBrokers = append(report.UnlinkedBrokers, peer.Info.ID)
					default:
						report.HeardBrokers = append(report.HeardBrokers, peer.Info.ID)
					}
				}
			}
			c.run(test.expectedDelay - 2*testStep)
			checkEqual(t, "down before the delay", c.state.Brokers[0].Down || c.state.Brokers[1].Down, false)
			c.run(4 * testStep)
			checkEqual(t, "down after the delay", c.state.Brokers[0].Down != c.state.Brokers[1].Down, true)
		})
	}
}

func TestLinkThatOnlyOneEndReopensStaysBroken(t *testing.T) {
	for _, doBothEndsReopen := range []bool{false, true} {
		c := newTestCluster(t, 5, 3)
		dialer, acceptor := c.brokers[1], c.brokers[0]
		c.editReport = func(reporter *testBroker, report *assignment.Report) {
			switch isOpen := c.now/time.Second%2 == 0; {
			case reporter == acceptor && !isOpen:
				report.UnlinkedBrokers = append(report.UnlinkedBrokers, dialer.Info.ID)
			case reporter == dialer && (!isOpen || !doBothEndsReopen):
				report.UnlinkedBrokers = append(report.UnlinkedBrokers, acceptor.Info.ID)
			}
		}
		c.run(NewDefaultOptions().MassFailureDelay + 2*time.Second)
		for range 100 {
			c.step()
			checkEqual(t, "one end is down", c.state.Brokers[0].Down || c.state.Brokers[1].Down, !doBothEndsReopen)
		}
	}
}

// Every member stays in sync, as it does if the third broker leads all shards.
func TestBrokenLinkBetweenFollowersCountsAsOneFailure(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		c := newTestCluster(t, replicaCount, replicaCount)
		c.editReport = func(reporter *testBroker, report *assignment.Report) {
			if index := slices.Index(c.brokers[:2], reporter); index >= 0 {
				report.UnlinkedBrokers = append(report.UnlinkedBrokers, c.brokers[1-index].Info.ID)
			}
		}
		for _, duration := range []time.Duration{testStep, time.Minute} {
			c.run(duration)
			checkEqual(t, "one further broker is safe to stop", c.getView().CheckStop([]string{"broker-2"}).Safe, replicaCount == 5)
			for _, name := range []string{"broker-0", "broker-1"} {
				checkEqual(t, name+" is safe to stop", c.getView().CheckStop([]string{name}).Safe, true)
			}
		}
		checkEqual(t, "under-replicated shards", c.getStatus().UnderReplicatedShardCount, testShardCount)
		checkEqual(t, "the view is inconclusive", c.getView().IsInconclusive(), false)
		c.editReport = nil
		c.settle()
	}
}

func TestTwoBrokenLinksOfOneBrokerCountAsOneFailure(t *testing.T) {
	c := newTestCluster(t, 5, 5)
	c.editReport = func(reporter *testBroker, report *assignment.Report) {
		if reporter == c.brokers[1] {
			report.UnlinkedBrokers = append(report.UnlinkedBrokers, c.brokers[2].Info.ID, c.brokers[3].Info.ID)
		}
	}
	c.step()
	checkEqual(t, "one further broker is safe to stop", c.getView().CheckStop([]string{"broker-0"}).Safe, true)
	checkEqual(t, "two are safe to stop", c.getView().CheckStop([]string{"broker-0", "broker-4"}).Safe, false)
}

func TestReturningBrokerIsPartitionedOnlyIfItsLinksStayBroken(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	paused := c.brokers[2]
	c.setPaused(true, paused)
	c.run(20 * time.Second)
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		if broker == paused {
			report.UnlinkedBrokers = []wire.NodeID{c.brokers[0].Info.ID}
		}
	}
	c.setPaused(false, paused)
	c.run(2 * ReportInterval)
	checkEqual(t, "state while it dials", c.getNodeStatus(paused).State, NodeDown)
	c.run(SilenceTimeout)
	checkEqual(t, "later state", c.getNodeStatus(paused).State, NodePartitioned)
}
