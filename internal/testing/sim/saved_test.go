package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/peer/link"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	savedTopic = "city/1"
	// ruleTopic is unknown to the checker, which would take a retention rule for an early expiry.
	ruleTopic = "location"
	// powerCutLoss is the most that a power cut loses while all disks work, and oneDiskLoss that with one disk.
	powerCutLoss = 5 * time.Second
	oneDiskLoss  = 15 * time.Second
)

func configureSaves(mode broker.SaveMode) func(*Config) {
	return func(config *Config) { config.Broker.Save.Mode, config.BrokerCount = mode, 3 }
}

// propose sends a command to the leader of shard 0, and lets it commit.
func (s *Simulation) propose(command []byte) {
	gateway, leaderID := s.getGateway(0), s.findLeader(0).info.ID
	// After a start, another gateway may have served a publish before this one has its link.
	s.runUntil(time.Second, func() bool { return gateway.engine.Links.GetPeer(leaderID) != nil })
	proposal := &wire.Propose{Generation: s.catalog.state.Shards[0].Generation, Command: command}
	gateway.process.Call(func() { gateway.engine.Links.GetPeer(leaderID).Send(proposal) })
	s.runFor(100 * time.Millisecond)
}

func (s *Simulation) setRetained(name, payload string) {
	s.workload.presenceCount++
	header := wire.PublishHeader{Counter: s.workload.presenceCount, Flags: wire.PublishRetain}
	content := (&wire.Content{Payload: []byte(payload)}).Append(nil)
	s.propose((&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte(name),
		Content: content}).Append(nil))
}

// expectRetained takes "" for no message.
func (s *Simulation) expectRetained(name, expectedPayload string, expectedToBeStale bool) {
	var content wire.Content
	s.findLeader(0).engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
		if message := state.CopyRetained([]byte(name)); message != nil {
			_ = content.Decode(message.Content)
		}
	})
	if string(content.Payload) != expectedPayload || content.IsPossiblyStale != expectedToBeStale {
		s.abortf("topic %q retains %q with IsPossiblyStale=%t, expected %q and %t",
			name, content.Payload, content.IsPossiblyStale, expectedPayload, expectedToBeStale)
	}
}

func (s *Simulation) startAndWait(absent ...*node) {
	s.startAllNodes(time.Second, absent...)
	s.publishUntilAcknowledged(s.clients[0], "probe")
}

func (s *Simulation) shutDown() {
	s.saveCluster(true)
	s.stopAllNodes(true)
}

// expectResume publishes once more on savedTopic. A resume from after must then deliver expectedCount earlier messages,
// and have gaps of exactly the expected reasons.
func (s *Simulation) expectResume(after wire.Position, expectedCount int, expectedGaps ...wire.GapReason) {
	next := s.publishUntilAcknowledged(s.clients[0], savedTopic)
	resumed := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: after})
	s.waitForCursor(resumed, next, 10*time.Second)
	if count := resumed.messageCount - 1; count != expectedCount || !slices.Equal(resumed.gapReasons, expectedGaps) {
		s.abortf("the resume had %d messages and the gaps %v, expected %d and %v", count, resumed.gapReasons, expectedCount,
			expectedGaps)
	}
}

func (s *Simulation) publishSeveral(count, payloadBytes int) (last wire.Position) {
	s.idleTopics = []string{savedTopic} // The oracle permits a loss only on the topics that it knows.
	for range count {
		var err error
		if last, err = s.clients[0].publishAndWait(savedTopic, payloadBytes); err != nil {
			s.abortf("publish on topic %q: %v", savedTopic, err)
		}
	}
	return last
}

func (s *Simulation) hasSaveProblem(n *node) bool {
	isSaveProblem := func(p problem.Problem) bool { return p.Reason == problem.SaveFailed }
	return slices.ContainsFunc(n.engine.Broker.ListProblems(), isSaveProblem)
}

// The writes can fail for a reason other than the disk, such as a shortage of file descriptors.
func TestLateSaveAfterFailedWritesNamesTheirError(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		n := s.listMembers()[0]
		n.disk.isFailing = true
		s.setRetained("config", "unsaved")
		s.runFor(3 * broker.DefaultSaveInterval)
		n.disk.isFailing = false
		s.setRetained("config", "saved")
		hasCaughtUp := s.runUntil(2*broker.DefaultSaveInterval, func() bool {
			for _, p := range n.engine.Broker.ListProblems() {
				if p.Reason == problem.SaveFailed && !strings.Contains(p.Text, errDiskFailed.Error()) {
					s.abortf("the problem is %q, expected it to name %q", p.Text, errDiskFailed)
				}
			}
			return !s.hasSaveProblem(n)
		})
		if !hasCaughtUp {
			s.abortf("the save is still late after %s", 2*broker.DefaultSaveInterval)
		}
	})
}

func TestPowerCutKeepsTheSavedStateUnderANewGeneration(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.runFor(s.world.DrawDuration(broker.DefaultSaveInterval))
		first := s.publishSeveral(1, 100)
		s.setRetained("config", "saved")
		s.propose((&wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("1")}).Append(nil))
		s.runFor(powerCutLoss)
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectRetained("config", "saved", true)
		// A read changes the digest, so every replica gets it.
		read := (&wire.RecordCommand{Operation: wire.RecordGet, Key: []byte("session")}).Append(nil)
		s.runFor(time.Second)
		for _, n := range s.listMembers() {
			n.engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
				if _, version, _ := state.Apply(0, read); !wire.RecordVersion(version).IsInherited() {
					s.failf("the record has the version %v, expected one that may lack writes", version)
				}
			})
		}
		s.expectResume(first, 0, wire.GapLost)
	})
}

func TestPowerCutKeepsTheMessagesWithSaveAll(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(20, 30_000)
		s.runFor(powerCutLoss)
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectResume(first, 20, wire.GapLost)
	})
}

func TestBusyShardCatchesUpAfterAStallOfTheDisks(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.ShardCount, config.Broker.Save.Interval = 16, time.Second
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		stallEnd := s.world.Now() + 5*time.Second
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.busyUntil = stallEnd
		}
		s.publishSeveral(300, 100_000)
		for index := 0; s.world.Now() < stallEnd+2*time.Second; index++ {
			s.mustPublish(s.clients[0], fmt.Sprint("other/", index%64))
			s.runFor(10 * time.Millisecond)
		}
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectResume(first, 300, wire.GapLost)
	})
}

func TestNewestDiskPrevailsOverRolledBackOnes(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.setRetained("config", "old")
		s.runFor(oneDiskLoss)
		brokers := s.selectNodes(wire.RoleBroker)
		newest := chooseOne(s.random, brokers...)
		backups := map[*node]map[string][]byte{}
		for _, n := range brokers {
			backups[n] = maps.Clone(n.disk.files)
		}
		s.setRetained("config", "new")
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		for _, n := range brokers {
			if n != newest {
				n.disk.files = backups[n]
			}
		}
		// The old disks return first, and must not start the shard.
		s.startAllNodes(time.Second, newest)
		s.runFor(time.Minute)
		newest.start()
		s.publishUntilAcknowledged(s.clients[0], "probe")
		s.expectRetained("config", "new", true)
	})
}

func (s *Simulation) purgeCities() { s.purgeFilter("city/#") }

func (s *Simulation) purgeFilter(pattern string) {
	leader := s.findLeader(0)
	leader.process.Call(func() {
		command := &wire.PurgeCommand{Filter: []byte(pattern)}
		leader.engine.Broker.ProposePurge(0, command, func(status wire.Status, result wire.PurgeResult) {
			if status != wire.StatusAcknowledged {
				return
			}
			entry := assignment.PurgeEntry{Generation: result.Generation, Index: result.Index}
			change, _ := s.catalog.state.RecordPurge(pattern, []assignment.PurgeEntry{entry})
			s.catalog.commit(change)
		})
	})
}

func TestDiskThatIsRolledBackToBeforeAPurgeServesNothingPurged(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(3, 100)
		s.shutDown()
		s.startAndWait()
		s.runFor(oneDiskLoss)
		n := s.listMembers()[s.config.Seed%3]
		backup := maps.Clone(n.disk.files)
		s.purgeCities()
		s.runFor(oneDiskLoss)
		if len(s.catalog.state.Purges) > 0 {
			s.abortf("the catalog still records the purge, expected its end")
		}
		n.crash(false)
		n.disk.files = backup
		n.start()
		// The broker discards its file, and copies the archive of another one.
		hasPurgedMessage := func() bool {
			archived, _ := n.engine.Broker.FindArchive(0, wire.GetGeneration(first))
			return archived != nil && len(archived.Read([]byte(savedTopic), wire.Position{}, 1, true, nil).Contents) > 0
		}
		hadPurgedMessage := s.runUntil(time.Second, hasPurgedMessage)
		if s.waitUntilRepaired(); hadPurgedMessage || hasPurgedMessage() || !s.hasSaveProblem(n) {
			s.abortf("%s has a message from before the purge, or reports no problem", n.info.Name)
		}
		s.idleTopics = nil // The checker knows no purges, and would take this one for an early expiry.
	})
}

func TestConfirmedPurgeOutlastsAPowerCutBeforeTheNextSave(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(3, 100)
		s.setRetained("city/secret", "purged")
		s.setRetained("config", "kept")
		s.runFor(oneDiskLoss)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.isFailing = true
		}
		s.purgeCities()
		s.runFor(time.Minute)
		s.stopAllNodes(false)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.isFailing = false
		}
		s.startAndWait()
		s.expectRetained("city/secret", "", false)
		s.expectRetained("config", "kept", true)
		s.expectResume(first, 0, wire.GapLost)
		if !s.pollUntil(time.Minute, func() bool { return len(s.catalog.state.Purges) == 0 }) {
			s.abortf("the catalog keeps the purge although the disks work again")
		}
	})
}

func TestDamagedFilesServeNothingWrong(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(20, 30_000)
		s.setRetained("config", "intact")
		s.shutDown()
		brokers := s.selectNodes(wire.RoleBroker)
		for index, n := range brokers[:2] {
			for name, data := range n.disk.files {
				// One disk has an altered retained message, and the other an altered stored one.
				if index == 0 {
					n.disk.files[name] = []byte(strings.ReplaceAll(string(data), "intact", "broken"))
				} else if strings.HasSuffix(name, ".messages") {
					n.disk.files[name] = flipBit(slices.Clone(data), len(data)/2)
				}
			}
		}
		s.startAndWait()
		s.expectRetained("config", "intact", false)
		s.expectResume(first, 20, wire.GapRestart)
		if !s.hasSaveProblem(brokers[0]) || !s.hasSaveProblem(brokers[1]) || s.hasSaveProblem(brokers[2]) {
			s.abortf("expected a problem on exactly the two brokers with damaged files")
		}
		for _, n := range brokers {
			if hasDamage := n.engine.Broker.GetSaveStatistics().HasDamage; hasDamage != s.hasSaveProblem(n) {
				s.abortf("%s has HasDamage=%t, expected it to agree with the status", n.info.Name, hasDamage)
			}
		}
	})
}

func TestFilesThatAPowerCutHasEmptiedAreReported(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.setRetained("config", "saved")
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		n := s.selectNodes(wire.RoleBroker)[0]
		for name := range n.disk.files {
			n.disk.files[name] = nil
		}
		s.startAndWait()
		s.expectRetained("config", "saved", true)
		if !s.hasSaveProblem(n) {
			s.abortf("%s has no problem, expected one for its empty files", n.info.Name)
		}
	})
}

func TestDeletedFilesAreReportedAndTheStateIsSavedAgain(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.setRetained("config", "saved")
		s.runFor(3 * time.Minute)
		brokers := s.selectNodes(wire.RoleBroker)
		for _, n := range brokers {
			clear(n.disk.files)
		}
		s.runFor(oneDiskLoss)
		for _, n := range brokers {
			if !s.hasSaveProblem(n) {
				s.abortf("%s has no problem, expected one for its deleted files", n.info.Name)
			}
		}
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectRetained("config", "saved", true)
	})
}

func TestShutdownSavesTheMessagesOfDeletedFilesAgain(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(20, 30_000)
		s.runFor(oneDiskLoss)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			clear(n.disk.files)
		}
		s.shutDown()
		s.startAndWait()
		s.expectResume(first, 20, wire.GapRestart)
	})
}

func TestBadDisksDelayNoPublishAndAreReported(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.MaxPause = 100 * time.Millisecond
	}
	testScenario(t, configure, func(s *Simulation) {
		brokers := s.selectNodes(wire.RoleBroker)
		brokers[0].disk.busyUntil, brokers[1].disk.capacityBytes, brokers[2].disk.isFailing = s.world.Now()+time.Minute, 1,
			true
		s.startSteadyWorkload()
		s.runFor(40 * time.Second)
		for _, n := range brokers {
			if age := n.engine.Broker.GetSaveStatistics().Age; !s.hasSaveProblem(n) || age < 35*time.Second {
				s.abortf("%s has a saved age of %s, expected 40 s and a problem", n.info.Name, age)
			}
		}
		brokers[1].disk.capacityBytes, brokers[2].disk.isFailing, s.workload.isRunning = 0, false, false
		if !s.pollUntil(time.Minute, func() bool { return !slices.ContainsFunc(brokers, s.hasSaveProblem) }) {
			s.abortf("a problem remains although the disks work again")
		}
	})
}

func TestSlowDiskIsReportedSoonAfterThePromisedAge(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.runFor(oneDiskLoss)
		n := s.findLeader(0)
		// Each write ends before it would count as stalled.
		for startedAt := s.world.Now(); !s.hasSaveProblem(n); s.runFor(time.Second) {
			s.setRetained("config", fmt.Sprint(s.world.Now()))
			if n.disk.busyUntil < s.world.Now() {
				n.disk.busyUntil = s.world.Now() + 9*time.Second
			}
			age := n.engine.Broker.GetSaveStatistics().Age
			if age > 22*time.Second || s.world.Now()-startedAt > 5*time.Minute {
				s.abortf("the saved age is %s, expected it to reach 20 s and to be reported then", age)
			}
		}
	})
}

func TestFullDiskGivesUpMessagesForTheState(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(20, 30_000)
		s.runFor(2 * oneDiskLoss)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.capacityBytes = n.disk.countBytes()
		}
		s.setRetained("config", "late")
		s.runFor(2 * oneDiskLoss)
		if s.config.Seed%2 == 0 {
			s.stopAllNodes(false)
			s.startAndWait()
			s.expectRetained("config", "late", true)
			return
		}
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.capacityBytes = 0
		}
		s.shutDown()
		s.startAndWait()
		s.expectResume(first, 20, wire.GapRestart)
	})
}

func TestFilesShrinkWithTheWindowAndAnIdleClusterWritesNothing(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.Retention = 20 * time.Second
	}
	testScenario(t, configure, func(s *Simulation) {
		s.publishSeveral(20, 30_000)
		s.runFor(oneDiskLoss)
		s.shutDown()
		s.startAndWait()
		s.runFor(5 * time.Minute)
		n := s.findLeader(0)
		writtenBytes := n.engine.Broker.GetSaveStatistics().WrittenBytes
		s.runFor(time.Minute)
		laterBytes := n.engine.Broker.GetSaveStatistics().WrittenBytes - writtenBytes
		if laterBytes > 0 || n.disk.countBytes() > 10_000 {
			s.abortf("the disk has %d bytes and got %d more in an idle minute, expected one small state and 0",
				n.disk.countBytes(), laterBytes)
		}
	})
}

func TestMessagesThatARuleHasExpiredTakeNoMemoryAfterARestart(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.Broker.MemoryLimitBytes, config.Broker.TopicQuotaBytes, config.Broker.Save.Interval = 16<<20, 16<<20,
			time.Second
	}
	testScenario(t, configure, func(s *Simulation) {
		change, _ := s.catalog.state.SetRetention(wire.RetentionRule{Filter: "location", Retention: wire.MinRuleRetention}, 0)
		s.catalog.commit(change)
		first := s.publishSeveral(1, 100)
		const roundCount = 12
		for range roundCount {
			for range 60 {
				if _, err := s.clients[0].publishAndWait("location", 30_000); err != nil {
					s.abortf("publish a location: %v", err)
				}
			}
			s.publishSeveral(1, 100)
			s.runFor(wire.MinRuleRetention)
		}
		s.shutDown()
		s.startAndWait()
		s.expectResume(first, roundCount, wire.GapRestart)
	})
}

func TestExpiredArchivedMessageStaysExpiredAfterAShutdown(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Retention, config.Broker.Save.Interval = 20*time.Second, 2*time.Minute
	}
	testScenario(t, configure, func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(3, 100)
		s.shutDown()
		s.startAndWait()
		s.runFor(25 * time.Second)
		s.shutDown()
		s.startAndWait()
		s.expectResume(first, 0, wire.GapExpired, wire.GapRestart)
	})
}

// expectFetches reads ruleTopic from target for 10 s, through a broker without a gateway. A client would not do, since
// its gateway prefers the other copies.
func (s *Simulation) expectFetches(sender, target *node, after wire.Position, expectsMessages bool) {
	if s.runFetches(sender, target, after, expectsMessages) == 0 {
		s.abortf("%s has served no fetch", target.info.Name)
	}
}

func (s *Simulation) runFetches(sender, target *node, after wire.Position, expectsMessages bool) (servedCount int) {
	s.runFor(time.Millisecond)
	sender.engine.Links.Handle(wire.TypeFetchResult, func(_ link.Session, body []byte) error {
		var result wire.FetchResult
		if err := result.Decode(body); err != nil || result.Status != wire.FetchServed {
			return err
		}
		if servedCount++; (len(result.Messages) > 0) != expectsMessages {
			s.abortf("answer %d has %d bytes of messages, with expectsMessages=%t", servedCount, len(result.Messages),
				expectsMessages)
		}
		return nil
	})
	for range 1000 {
		sender.process.Call(func() {
			if peer := sender.engine.Links.GetPeer(target.info.ID); peer != nil {
				peer.Send(&wire.Fetch{Topic: []byte(ruleTopic), After: after, MaxBytes: 1 << 10})
			}
		})
		s.runFor(10 * time.Millisecond)
	}
	return servedCount
}

func TestLateBrokerExpiresTheSameMessagesAsTheOthers(t *testing.T) {
	const (
		beforeShutdown = iota
		atStartOfAbsence
		atEndOfAbsence
	)
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.CombinedCount = 0
	}
	for _, test := range []struct {
		name                            string
		ruleStep                        int
		hasMessages, hasAnotherShutdown bool
	}{
		{name: "earlier rule", ruleStep: beforeShutdown},
		{name: "old rule from the absence", ruleStep: atStartOfAbsence},
		{name: "recent rule", ruleStep: atEndOfAbsence, hasMessages: true},
		{name: "absent for a whole generation", ruleStep: beforeShutdown, hasAnotherShutdown: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				setRuleAt := func(step int) {
					if rule := (wire.RetentionRule{Filter: ruleTopic, Retention: 20 * time.Second}); step == test.ruleStep {
						change, _ := s.catalog.state.SetRetention(rule, 0)
						s.catalog.commit(change)
					}
				}
				setRuleAt(beforeShutdown)
				var first topic.Info
				s.setRetained(ruleTopic, "first")
				s.findLeader(0).engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
					first, _ = state.Lookup([]byte(ruleTopic))
				})
				s.setRetained(ruleTopic, "second")
				brokers := s.selectNodes(wire.RoleBroker)
				late := brokers[0]
				s.shutDown()
				s.startAndWait(late)
				setRuleAt(atStartOfAbsence)
				s.runFor(25 * time.Second)
				setRuleAt(atEndOfAbsence)
				if test.hasAnotherShutdown {
					s.shutDown()
					s.startAllNodes(0)
				} else {
					late.start()
				}
				s.expectFetches(brokers[1], late, first.Head, test.hasMessages)
			})
		})
	}
}

func TestTwoShutdownsWithAnAbsentBrokerLoseNothing(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.setRetained("config", "kept")
		absent := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		for range 2 {
			s.publishSeveral(5, 30_000)
			s.shutDown()
			startedAt := s.world.Now()
			if s.startAndWait(absent); s.world.Now()-startedAt > 10*time.Second {
				s.abortf("the first publish was acknowledged after %s, expected at most 10 s", s.world.Now()-startedAt)
			}
		}
		s.expectRetained("config", "kept", false)
		s.expectResume(first, 10, wire.GapRestart, wire.GapRestart)
		absent.start()
	})
}

// The operators' commands add up what the brokers count.
func TestSavedMessagesAreCountedOnceAfterAFurtherRestart(t *testing.T) { testArchiveCount(t, 1) }

func TestSavedMessagesOfTwoShutdownsAreCountedOnce(t *testing.T) { testArchiveCount(t, 2) }

func testArchiveCount(t *testing.T, shutdownCount int) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		for range shutdownCount {
			s.publishSeveral(5, 100)
			s.shutDown()
			s.startAndWait()
		}
		brokers := s.selectNodes(wire.RoleBroker)
		for _, restarted := range brokers {
			s.waitUntilRepaired()
			restarted.crash(false)
			restarted.start()
			s.runFor(3 * time.Second)
			archiveCount := 0
			for _, n := range brokers {
				archiveCount += len(n.engine.Broker.ListCountedArchives(0))
			}
			if archiveCount != shutdownCount {
				s.abortf("the brokers count %d archives after the restart of %s, expected %d",
					archiveCount, restarted.info.Name, shutdownCount)
			}
		}
	})
}

func TestShardWaitsForMostCopiesAndKeepsThatOfALateBroker(t *testing.T) {
	configure := func(config *Config) { config.Broker.Save.Mode, config.BrokerCount = broker.SaveState, 5 }
	testScenario(t, configure, func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		members, stopped := s.listMembers(), s.catalog.state.Shards[0].Generation
		s.shutDown()
		s.startAllNodes(time.Second, members[1:]...)
		if s.runFor(20 * time.Second); s.catalog.state.Shards[0].Generation != stopped {
			s.abortf("the shard has resumed with one of its three copies")
		}
		members[1].start()
		s.publishUntilAcknowledged(s.clients[0], "probe")
		members[2].start()
		s.waitUntilRepaired()
		// The first two brokers lose their disks, one after the other.
		for _, n := range members[:2] {
			s.catalog.oracle.isCrashTolerated(n.info.ID)
			n.crash(false)
			clear(n.disk.files)
			n.start()
			s.runFor(time.Second)
			s.waitUntilRepaired()
		}
		s.expectResume(first, 5, wire.GapRestart)
	})
}

func TestRestoredBackupIsALoss(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(2, 100)
		s.setRetained("config", "backup")
		s.saveCluster(true)
		s.stopAllNodes(false)
		// The first processes end before the catalog has done anything, and their successors lack the flag.
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if err := saved.MarkRestored(n.disk); err != nil {
				s.abortf("mark the files of %s: %v", n.info.Name, err)
			}
			n.start()
			n.crash(true)
		}
		s.startAndWait()
		s.expectRetained("config", "backup", true)
		s.expectResume(first, 2, wire.GapLost)
		s.setRetained("config", "current")
		s.shutDown()
		s.startAndWait()
		s.expectRetained("config", "current", false)
	})
}

func TestGenerationThatWasNeverSavedMakesTheStopBeforeItALoss(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.setRetained("config", "stopped")
		s.shutDown()
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.capacityBytes = 1
		}
		s.startAndWait()
		s.setRetained("config", "unsaved")
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectRetained("config", "stopped", true)
	})
}

func TestFileOfAFormerMemberDoesNotCount(t *testing.T) {
	testScenario(t, func(config *Config) { config.Broker.Save.Mode = broker.SaveState }, func(s *Simulation) {
		s.setRetained("config", "deleted long ago")
		s.runFor(oneDiskLoss)
		former := s.listMembers()[1]
		former.crash(true)
		s.waitUntilRepaired()
		s.setRetained("config", "")
		s.stopAllNodes(false)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if n != former {
				clear(n.disk.files)
			}
		}
		s.startAndWait()
		s.expectRetained("config", "", false)
	})
}

func TestPinnedReadersHaveMissedNothingLongAfterARestart(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Retention = 20 * time.Second
	}
	testScenario(t, configure, func(s *Simulation) {
		f := &filterService{
			sim: s, filter: "city/#", checkpoint: "dispatch", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		f.deployInstances(1, wire.StartEarliest)
		read := s.publishSeveral(1, 100)
		s.runFor(time.Second)
		f.instances[0].saveCheckpoint(f.instances[0].state, f.instances[0].cursor)
		s.runFor(time.Second)
		f.deployInstances(0, wire.StartEarliest)
		s.propose(wire.PinCommand{Filter: []byte(savedTopic), Lifetime: time.Hour}.Append(nil))
		for range 2 {
			s.mustPublish(s.clients[0], "other")
			s.shutDown()
			s.startAndWait()
		}
		s.runFor(5 * time.Minute)
		s.expectResume(read, 0, wire.GapRestart)
		var reasons [2]wire.GapReason
		s.findLeader(0).engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
			for cursor := range f.cursor.ListCursors(nil).All() {
				for index, pattern := range []string{"city/#", "#"} {
					reasons[index] = state.ExplainScanGap(topic.Selector{Filter: []byte(pattern)}, cursor.GetEnd())
				}
			}
		})
		s.findLeader(0).engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
			guessed := wire.ShardCursor{Generation: state.GetGeneration() - 1}
			if reason := state.ExplainScanGap(topic.Selector{Filter: []byte("#")}, guessed); reason != wire.GapRestart {
				s.failf("the start of a generation that the shard never had has the gap %s, expected a restart", reason)
			}
		})
		if expected := [2]wire.GapReason{wire.GapRestart, wire.GapExpired}; reasons != expected {
			s.abortf("the checkpoint's filter and one with an unread message have the gaps %v, expected %v", reasons, expected)
		}
	})
}

func TestRestartedBrokerCopiesItsMessagesFromItsFiles(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		s.publishSeveral(100, 30_000)
		s.runFor(oneDiskLoss)
		n := s.listMembers()[s.config.Seed%3]
		for name, data := range n.disk.files {
			if strings.HasSuffix(name, ".messages") {
				n.disk.files[name] = flipBit(slices.Clone(data), len(data)/2)
			}
		}
		// The network copies whatever the disk has not supplied by the time of the snapshot.
		s.catalog.startOutage()
		n.crash(false)
		n.start()
		s.runFor(time.Second)
		s.catalog.endOutage()
		s.publishUntilAcknowledged(s.clients[0], savedTopic)
		s.waitUntilRepaired()
		// checkLiveness compares the replicas' messages.
		if copiedBytes := n.engine.Broker.GetStatistics().BackfilledBytes; copiedBytes == 0 || copiedBytes > 500_000 {
			s.abortf("the network supplied %d of 3,000,000 bytes, expected only the damaged records", copiedBytes)
		}
	})
}

func TestFilesAreWrittenAroundTheFinalizationButNotWithSaveOff(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.IsUpgrading = true
	}
	testScenario(t, configure, func(s *Simulation) {
		n := s.listMembers()[1]
		expectFiles := func(when string, expected bool) {
			s.publishUntilAcknowledged(s.clients[0], savedTopic)
			if s.runFor(oneDiskLoss); (len(n.disk.files) > 0) != expected {
				s.abortf("the disk has %d files %s; expected any: %t", len(n.disk.files), when, expected)
			}
		}
		expectFiles("before the finalization", true)
		s.scheduleFinalization(0)
		s.waitUntilUpgraded()
		expectFiles("after it", true)
		s.config.Broker.Save.Mode = broker.SaveOff
		n.crash(false)
		n.start()
		expectFiles("with SaveOff", false)
	})
}
