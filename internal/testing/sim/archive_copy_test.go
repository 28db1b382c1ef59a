package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// savedRun describes the messages from before a shutdown: first and savedMessageCount more on savedTopic, and between
// those as many with rulePayload on ruleTopic.
type savedRun struct {
	first wire.Position
	// holders are the members at the shutdown.
	holders []*node
}

const savedMessageCount = 20

var rulePayload = strings.Repeat("x", 50_000)

func (s *Simulation) publishAndShutDown() savedRun {
	run := savedRun{first: s.publishSeveral(1, 100), holders: s.listMembers()}
	for range savedMessageCount {
		s.setRetained(ruleTopic, rulePayload)
		s.publishSeveral(1, 30_000)
	}
	s.shutDown()
	return run
}

// publishLongNames adds about 1,000 bytes per topic to the shard's snapshot.
func (s *Simulation) publishLongNames(topicCount int) {
	for index := range topicCount {
		s.mustPublish(s.clients[0], fmt.Sprintf("%0950d", index))
	}
}

func (s *Simulation) publishAndRestart() savedRun {
	run := s.publishAndShutDown()
	s.startAndWait()
	s.waitUntilRepaired()
	return run
}

// startMove drains the old brokers to three new ones.
func (s *Simulation) startMove(old []*node) (added []*node) {
	for range 3 {
		added = append(added, s.addNode("broker", wire.RoleBroker))
	}
	for _, n := range added {
		n.start()
	}
	s.runFor(300 * time.Millisecond)
	for _, n := range old {
		s.catalog.setDraining(n, true)
	}
	return added
}

func (s *Simulation) waitUntilDrained(old []*node) {
	isNamed := func(n *node) bool {
		shard := &s.catalog.state.Shards[0]
		return hasMemberOn(shard.Members, n.info.ID) || slices.Contains(shard.ListArchiveHolders(), n.info.ID)
	}
	if !s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(old, isNamed) }) {
		s.abortf("the record still names a drained broker: %s", s.catalog.describe())
	}
}

// replaceDisk restarts a broker without its files.
func (s *Simulation) replaceDisk(n *node) {
	s.catalog.oracle.isCrashTolerated(n.info.ID)
	n.crash(false)
	clear(n.disk.files)
	n.start()
}

func (s *Simulation) hasLostMessages() bool {
	status := s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state)
	isLoss := func(p problem.Problem) bool { return p.Reason == problem.MessagesLost }
	return slices.ContainsFunc(status.ProblemDetails, isLoss)
}

// makeWindowRequester returns a function that asks for the history of savedTopic through a broker without a gateway,
// and returns the start of its window, or 0 for a refusal.
func (s *Simulation) makeWindowRequester() func() (unixMicro int64) {
	members := s.listMembers()
	sender := members[1]
	var bounds wire.HistoryBounds
	isAnswered := false
	sender.engine.Links.Handle(wire.TypeResult, func(_ link.Session, body []byte) error {
		var result wire.Result
		if isAnswered = true; result.Decode(body) != nil || bounds.Decode(result.Value) != nil {
			bounds = wire.HistoryBounds{}
		}
		return nil
	})
	command := wire.FindHistoryCommand{Topic: []byte(savedTopic)}.Append(nil)
	proposal := &wire.Propose{Generation: s.catalog.state.Shards[0].Generation, Cookie: 1 << 20, Command: command}
	return func() int64 {
		isAnswered = false
		sender.process.Call(func() { sender.engine.Links.GetPeer(members[0].info.ID).Send(proposal) })
		if !s.runUntil(time.Second, func() bool { return isAnswered }) {
			s.abortf("the request for a history has no result")
		}
		return bounds.WindowStartUnixMicro
	}
}

func (s *Simulation) findWindowStart() (unixMicro int64) {
	if unixMicro = s.makeWindowRequester()(); unixMicro == 0 {
		s.abortf("the request for a history is refused")
	}
	return unixMicro
}

// expectSavedRun takes the gaps after those messages.
func (s *Simulation) expectSavedRun(run savedRun, expectedGaps ...wire.GapReason) {
	if s.hasLostMessages() {
		s.abortf("the status reports lost messages")
	}
	s.expectResume(run.first, savedMessageCount, expectedGaps...)
}

func TestSavedMessagesSurviveTheLossOfEachDiskInTurn(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		publishedAt := s.world.GetUnixMicro()
		run := s.publishAndRestart()
		for _, n := range run.holders {
			s.replaceDisk(n)
			s.runFor(time.Second)
			s.waitUntilRepaired()
		}
		s.expectSavedRun(run, wire.GapRestart)
		if windowStart := s.findWindowStart(); windowStart > publishedAt {
			s.abortf("the window starts at %d, expected it to include the messages of %d", windowStart, publishedAt)
		}
	})
}

func TestSavedMessagesMoveToNewHostsAndOutlastTheirShutdown(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndRestart()
		s.startMove(run.holders)
		s.waitUntilDrained(run.holders)
		s.runFor(10 * time.Second)
		for _, n := range run.holders {
			if len(n.engine.Broker.ListArchivedShards()) > 0 || len(n.disk.files) > 0 {
				s.abortf("%s is drained, and keeps an archive or %d files", n.info.Name, len(n.disk.files))
			}
		}
		countedCount := 0
		for _, n := range s.selectNodes(wire.RoleBroker) {
			countedCount += len(n.engine.Broker.ListCountedArchives(0))
		}
		if countedCount != 1 {
			s.abortf("the brokers count %d archives, expected 1", countedCount)
		}
		s.shutDown()
		s.startAndWait(run.holders...)
		s.expectSavedRun(run, wire.GapRestart)
	})
}

func TestCrashOfAHolderAfterAMoveDelaysNoReader(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndRestart()
		s.startMove(run.holders)
		isMember := func(n *node) bool { return hasMemberOn(s.catalog.state.Shards[0].Members, n.info.ID) }
		s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(run.holders, isMember) })
		crashed := chooseOne(s.random, slices.Concat(run.holders, s.listMembers())...)
		crashed.crash(true)
		next := s.publishUntilAcknowledged(s.clients[0], savedTopic)
		earliest := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartEarliest})
		if s.waitForCursor(earliest, next, 3*time.Second); earliest.messageCount < savedMessageCount+2 {
			s.abortf("the reader has %d messages, expected %d", earliest.messageCount, savedMessageCount+2)
		}
		crashed.start()
	})
}

func TestPowerCutAfterAMoveKeepsTheSavedState(t *testing.T) {
	for _, mode := range []broker.SaveMode{broker.SaveState, broker.SaveAll} {
		t.Run(string(mode), func(t *testing.T) {
			testScenario(t, configureSaves(mode), func(s *Simulation) {
				first, old := s.publishSeveral(1, 100), s.listMembers()
				s.publishSeveral(savedMessageCount, 30_000)
				s.setRetained("config", "saved")
				s.runFor(oneDiskLoss)
				s.startMove(old)
				s.waitUntilDrained(old)
				s.stopAllNodes(false)
				s.startAndWait()
				if s.expectRetained("config", "saved", true); mode == broker.SaveAll {
					s.expectResume(first, savedMessageCount, wire.GapLost)
				}
			})
		})
	}
}

func TestFailingDiskDoesNotBlockAMove(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndRestart()
		added := s.startMove(run.holders)
		added[0].disk.isFailing, added[1].disk.busyUntil = true, s.world.Now()+time.Hour
		s.waitUntilDrained(run.holders)
		s.expectSavedRun(run, wire.GapRestart)
	})
}

// startSlowCopy returns once a new member has a part of the saved messages, of which the rest takes about a second.
func (s *Simulation) startSlowCopy(run savedRun) (added []*node, removeCaps func()) {
	added = s.startMove(run.holders)
	var removals []func()
	for _, n := range added {
		removals = append(removals, s.startBottleneck(n, bottleneck{isInput: true, bytesPerSecond: 1 << 20}))
	}
	isCopying := func(n *node) bool { return len(n.replicas) > 0 && len(n.replicas[0].Voters) > 0 }
	if !s.runUntil(time.Minute, func() bool { return slices.ContainsFunc(added, isCopying) }) {
		s.abortf("no new member has a state: %s", s.catalog.describe())
	}
	return added, func() {
		for _, remove := range removals {
			remove()
		}
	}
}

// checkArchives requires that each archive serves only intact messages of ruleTopic, and that a member with a complete
// report has the whole archive. It returns the highest number of those messages.
func (s *Simulation) checkArchives(run savedRun) (maxCount int) {
	expected := (&wire.Content{Payload: []byte(rulePayload)}).Append(nil)
	for _, n := range s.listRunningNodes(wire.RoleBroker) {
		archived, _ := n.engine.Broker.FindArchive(0, wire.GetGeneration(run.first))
		isReportedComplete := len(n.replicas) > 0 && n.replicas[0].HasAllArchives
		if isReportedComplete && (archived == nil || archived.CountMissingBytes() > 0) {
			s.abortf("%s reports all archives, and lacks messages", n.info.Name)
		}
		if archived == nil {
			continue
		}
		result := archived.Read([]byte(ruleTopic), wire.Position{}, 1<<30, true, nil)
		for _, content := range result.Contents {
			if !bytes.Equal(content, expected) {
				s.abortf("%s serves %d bytes with %d zeros", n.info.Name, len(content), bytes.Count(content, []byte{0}))
			}
		}
		if result.Status == topic.ReadServed && result.Gap == wire.GapLost && archived.CountMissingBytes() == 0 {
			s.abortf("%s has a complete archive that lacks messages which no rule has removed", n.info.Name)
		}
		maxCount = max(maxCount, len(result.Contents))
	}
	return maxCount
}

func (s *Simulation) checkArchivesFor(run savedRun, duration time.Duration) {
	for endAt := s.world.Now() + duration; s.world.Now() < endAt; s.runFor(50 * time.Millisecond) {
		s.checkArchives(run)
	}
}

// purgeUntilRecorded repeats a purge of ruleTopic that meets a change of the leader, as the command does.
func (s *Simulation) purgeUntilRecorded() {
	for state := s.catalog.state; len(state.Purges)+len(state.EndedPurges) == 0; state = s.catalog.state {
		if s.findLeader(0) != nil {
			s.purgeFilter(ruleTopic)
		}
		s.runFor(100 * time.Millisecond)
	}
}

func TestEventsDuringTheCopyOfAnArchive(t *testing.T) {
	restart := func(s *Simulation, n *node) {
		n.crash(false)
		n.start()
	}
	for _, test := range []struct {
		name string
		// ruleRetention is set before the shutdown, unless it is 0.
		ruleRetention time.Duration
		runEvent      func(s *Simulation, run savedRun, added []*node)
		removesRule   bool
		expectedGap   wire.GapReason
	}{
		{name: "purge", removesRule: true, runEvent: func(s *Simulation, _ savedRun, _ []*node) { s.purgeUntilRecorded() }},
		{name: "purge reaches the sources first", removesRule: true, runEvent: func(s *Simulation, run savedRun, _ []*node) {
			generation := s.catalog.state.Shards[0].Generation
			for _, n := range run.holders {
				n.process.Call(func() { n.engine.Broker.PurgeArchives(0, generation, []byte(ruleTopic)) })
			}
			s.checkArchivesFor(run, 4*time.Second)
			s.purgeUntilRecorded()
		}},
		{name: "rule", ruleRetention: 10 * time.Second, removesRule: true},
		{name: "source crashes", runEvent: func(s *Simulation, run savedRun, _ []*node) {
			restart(s, chooseOne(s.random, run.holders...))
		}},
		{name: "source loses its disk", runEvent: func(s *Simulation, run savedRun, _ []*node) {
			s.replaceDisk(chooseOne(s.random, run.holders...))
		}},
		{name: "member crashes", runEvent: func(s *Simulation, _ savedRun, added []*node) {
			restart(s, chooseOne(s.random, added...))
		}},
		{name: "shutdown", runEvent: func(s *Simulation, _ savedRun, _ []*node) {
			s.shutDown()
			s.startAndWait()
		}},
		{name: "power cut", expectedGap: wire.GapLost, runEvent: func(s *Simulation, _ savedRun, _ []*node) {
			s.stopAllNodes(false)
			s.startAndWait()
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
				s.publishLongNames(300)
				s.setRule(test.ruleRetention)
				run := s.publishAndRestart()
				if test.ruleRetention > 0 {
					// The rule goes on advancing while the copy runs.
					s.pollUntil(test.ruleRetention, func() bool { return s.checkArchives(run) < savedMessageCount })
				}
				added, removeCaps := s.startSlowCopy(run)
				// The product of two draws often ends within the transfer of the snapshot.
				s.checkArchivesFor(run, s.world.DrawDuration(s.world.DrawDuration(3*time.Second)))
				if test.runEvent != nil {
					test.runEvent(s, run, added)
				}
				s.checkArchivesFor(run, 4*time.Second)
				removeCaps()
				s.waitUntilRepaired()
				if test.expectedGap == wire.GapLost {
					s.expectResume(run.first, savedMessageCount, wire.GapLost)
					return
				}
				s.waitUntilDrained(run.holders)
				// The new members' files must have the same.
				s.shutDown()
				s.startAndWait(run.holders...)
				s.waitUntilRepaired()
				if count := s.checkArchives(run); (count == 0) != test.removesRule {
					s.abortf("an archive has %d messages of %q, with removesRule=%t", count, ruleTopic, test.removesRule)
				}
				s.expectSavedRun(run, wire.GapRestart)
			})
		})
	}
}

func TestArchiveThatExpiresDuringItsCopyIsNoLoss(t *testing.T) {
	configure := func(config *Config) {
		configureDedicatedBrokers(config)
		config.Retention = 10 * time.Second
	}
	testScenario(t, configure, func(s *Simulation) {
		s.publishLongNames(300)
		run := s.publishAndRestart()
		s.runFor(3*time.Second + s.world.DrawDuration(7*time.Second))
		_, removeCaps := s.startSlowCopy(run)
		for range 200 {
			if s.runFor(50 * time.Millisecond); s.hasLostMessages() {
				s.abortf("the status reports lost messages")
			}
		}
		removeCaps()
		s.waitUntilRepaired()
		s.expectResume(run.first, 0, wire.GapExpired, wire.GapRestart)
	})
}

func TestRolledBackDiskSuppliesNoPurgedMessageToACopy(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndRestart()
		n := chooseOne(s.random, run.holders...)
		backup := maps.Clone(n.disk.files)
		s.purgeFilter(ruleTopic)
		// The catalog may still record the purge, or have ended it.
		s.runFor(chooseOne(s.random, 100*time.Millisecond, oneDiskLoss))
		n.crash(false)
		n.disk.files = backup
		n.start()
		s.startMove(run.holders)
		for range 200 {
			if s.runFor(20 * time.Millisecond); s.checkArchives(run) > 0 {
				s.abortf("an archive has a purged message")
			}
		}
		s.waitUntilDrained(run.holders)
		s.expectSavedRun(run, wire.GapRestart)
	})
}

// damageMessages damages the disk's largest file, which has messages, at percent of its size.
func damageMessages(n *node, percent int, damage func(data []byte, offset int) []byte) {
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(n.disk.files)), func(a, b string) int {
		return len(n.disk.files[a]) - len(n.disk.files[b])
	})
	data := n.disk.files[largest]
	n.disk.files[largest] = damage(slices.Clone(data), len(data)*percent/100)
}

func TestArchivesWithDifferentDamageCompleteEachOther(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndShutDown()
		for index, n := range run.holders {
			damageMessages(n, 20+30*index, flipBit)
		}
		s.startAndWait()
		s.waitUntilRepaired()
		// One disk then has all messages.
		s.shutDown()
		for _, n := range run.holders[1:] {
			maps.DeleteFunc(n.disk.files, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".messages") })
		}
		s.startAndWait()
		s.waitUntilRepaired()
		s.expectSavedRun(run, wire.GapRestart)
	})
}

func TestLossOfSavedMessagesIsReported(t *testing.T) {
	for name, loseMessages := range map[string]func(s *Simulation, run savedRun){
		"truncated files on all disks": func(s *Simulation, run savedRun) {
			for _, n := range run.holders {
				damageMessages(n, 50, truncateFile)
			}
			s.startAndWait()
		},
		"all holders die during the copy": func(s *Simulation, run savedRun) {
			s.startAndWait()
			s.waitUntilRepaired()
			added, removeCaps := s.startSlowCopy(run)
			s.runUntil(time.Minute, func() bool {
				leader := s.findLeader(0)
				return slices.Contains(added, leader) && leader.replicas[0].Converged
			})
			for _, n := range run.holders {
				if n.crash(false); s.random.IntN(2) == 0 {
					clear(n.disk.files)
					n.start()
				}
			}
			removeCaps()
		},
	} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
				run := s.publishAndShutDown()
				publishedBy := s.world.GetUnixMicro()
				loseMessages(s, run)
				s.waitUntilRepaired()
				if s.runFor(time.Second); !s.hasLostMessages() {
					s.abortf("the status reports no lost messages")
				}
				if windowStart := s.findWindowStart(); windowStart < publishedBy {
					s.abortf("the window starts at %d, expected it to follow the lost messages of %d", windowStart, publishedBy)
				}
				if s.runFor(s.config.Retention); s.hasLostMessages() {
					s.abortf("the status reports lost messages after they would have expired")
				}
				s.idleTopics = nil
			})
		})
	}
}

// Crashes, empty disks and drains follow the shutdowns, and with at most f failures no saved message may be lost.
func TestSeedsWithFaultsAfterShutdowns(t *testing.T) {
	runSeeds(t, *seedCount/8, func(seed uint64) Config {
		config := addShutdowns(DrawConfig(seed))
		config.FaultKinds = append(config.FaultKinds, FaultKill, FaultPowerOff, FaultDrain, FaultScaleOut, FaultGracefulStop)
		config.FaultInterval, config.MaxFaultDuration = max(config.FaultInterval, 100*time.Millisecond), 2*time.Second
		return config
	})
}
