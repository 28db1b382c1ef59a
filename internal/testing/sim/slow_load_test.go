package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// shutDownForSlowLoad saves messages on savedTopic, which each disk then needs loadDuration to read.
func (s *Simulation) shutDownForSlowLoad(loadDuration time.Duration) (first, last wire.Position) {
	const messageCount, payloadBytes = 400, 40_000
	first, last = s.publishSeveral(1, 100), s.publishSeveral(messageCount, payloadBytes)
	s.shutDown()
	s.limitDiskRates(messageCount * payloadBytes / int(loadDuration/time.Second))
	return first, last
}

func (s *Simulation) countArchiveHolders(generation wire.Generation) (count int) {
	for _, n := range s.listRunningNodes(wire.RoleBroker) {
		if archived, _ := n.engine.Broker.FindArchive(0, generation); archived != nil {
			count++
		}
	}
	return count
}

func TestMessagesDoNotAgeWhileTheyLoad(t *testing.T) {
	const window, loadDuration = 10 * time.Second, 100 * time.Second
	for _, test := range []struct {
		name                 string
		hasRule, isAfterLoad bool
		start                wire.Start
	}{
		{name: "resume", start: wire.StartAfter},
		{name: "resume under a rule", hasRule: true, start: wire.StartAfter},
		// No feed has kept the topic's head meanwhile.
		{name: "oldest message after the load", isAfterLoad: true, start: wire.StartEarliest},
	} {
		t.Run(test.name, func(t *testing.T) {
			configure := func(config *Config) {
				if configureSaves(broker.SaveState)(config); !test.hasRule {
					config.Retention = window
				}
			}
			testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
				if test.hasRule {
					rule := wire.RetentionRule{Filter: savedTopic, Retention: window}
					change, _ := s.catalog.state.SetRetention(rule, 0)
					s.catalog.commit(change)
				}
				first, last := s.shutDownForSlowLoad(loadDuration)
				s.startAllNodes(time.Second)
				s.expectPublishWithin(5 * time.Second)
				s.expectLoadingProblem(s.listMembers()[0])
				if test.isAfterLoad {
					s.waitUntilRepaired()
				}
				request, expectedCount := subscribeRequest{topic: savedTopic, start: test.start}, int(last.Sequence)
				if test.start == wire.StartAfter {
					request.after, expectedCount = first, expectedCount-1
				}
				reader := s.clients[1].subscribe(request)
				if s.waitForCursor(reader, last, 2*loadDuration); reader.messageCount != expectedCount {
					s.abortf("the reader had %d messages and the gaps %v, expected %d messages",
						reader.messageCount, reader.gapReasons, expectedCount)
				}
				if s.limitDiskRates(0); test.hasRule {
					return // The checker knows no rules, and would take this one for an early expiry.
				}
				// From then on they age as usual.
				s.runFor(2 * window)
				late := s.clients[2].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: first})
				s.waitForCursor(late, last, time.Second)
				if late.messageCount > 0 || late.gapReasons[0] != wire.GapExpired {
					s.abortf("a late reader had %d messages and the gaps %v, expected an expiry",
						late.messageCount, late.gapReasons)
				}
			})
		})
	}
}

// By the wall clock alone, the catalog would take its files for expired.
func TestLateBrokerKeepsItsFilesDuringASlowLoad(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Retention = 10 * time.Second
	}
	testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
		first, last := s.shutDownForSlowLoad(110 * time.Second)
		late := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		s.startAndWait(late)
		s.runFor(85 * time.Second)
		late.disk.bytesPerSecond = 0
		late.start()
		s.expectSavedMessages(first, last, 5*time.Second)
		s.limitDiskRates(0)
	})
}

func TestArchivesOnFrozenDisksExpire(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Retention = 10 * time.Second
	}
	testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
		first := s.publishSeveral(5, 100)
		s.shutDown()
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.busyUntil = s.world.Now() + time.Hour
		}
		s.startAndWait()
		if s.runFor(3 * time.Minute); s.countArchiveHolders(wire.GetGeneration(first)) > 0 {
			s.abortf("a broker still has the archive, expected its expiry")
		}
	})
}

// A consumer may return at once, or only when the cluster has settled.
func TestShardThatLoadsFirstIsReadableAndAgesWithTheLast(t *testing.T) {
	configure := func(config *Config) {
		configureSmallBrokers(broker.SaveState)(config)
		config.ShardCount, config.Retention = 16, 10*time.Second
	}
	testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
		s.fillBrokers(60, 20_000, 0)
		var firsts, lasts []wire.Position
		for index := range 32 {
			s.idleTopics = append(s.idleTopics, fmt.Sprint("inbox/", index))
			firsts = append(firsts, s.mustPublish(s.clients[0], s.idleTopics[index]))
			lasts = append(lasts, s.mustPublish(s.clients[0], s.idleTopics[index]))
		}
		countReadableTopics := func() (count int) {
			var readers []*subscription
			for index, name := range s.idleTopics {
				request := subscribeRequest{topic: name, start: wire.StartAfter, after: firsts[index]}
				readers = append(readers, s.clients[1].subscribe(request))
			}
			s.runFor(2 * time.Second)
			for _, reader := range readers {
				count += reader.messageCount
				reader.unsubscribe()
			}
			return count
		}
		s.shutDown()
		s.limitDiskRates(300 << 10)
		s.startAndWait()
		s.runFor(30 * time.Second)
		if count := countReadableTopics(); count == 0 || count == len(lasts) {
			s.abortf("%d of %d topics are readable halfway through the load, expected some", count, len(lasts))
		}
		s.waitUntilRepaired()
		if count := countReadableTopics(); count != len(lasts) {
			s.abortf("%d of %d topics are readable after the load, expected all", count, len(lasts))
		}
	})
}

// With SaveAll, the old files are small, and each new one is large while the disk is behind.
func TestSavesDoNotStarveTheLoad(t *testing.T) {
	const messageCount, payloadBytes, bytesPerSecond = 200, 50_000, 1 << 20
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.Broker.Save.Interval = 500 * time.Millisecond
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		first, last := s.publishSeveral(1, 100), wire.Position{}
		for range messageCount {
			last = s.publishSeveral(1, payloadBytes)
			s.runFor(s.config.Broker.Save.Interval)
		}
		s.shutDown()
		s.limitDiskRates(bytesPerSecond)
		s.startAndWait()
		s.fillBrokers(10, 100_000, 0)
		s.expectSavedMessages(first, last, 3*messageCount*payloadBytes/bytesPerSecond*time.Second)
		s.limitDiskRates(0)
	})
}

// readDuringSlowLoad resumes a reader at the start of a load that takes three times savedTopic's retention, publishes
// one message, and calls duringLoad. It returns the reader after that message, and whether it has got a new one.
func (s *Simulation) readDuringSlowLoad(retention time.Duration, duringLoad func()) (*subscription, bool) {
	first, last := s.shutDownForSlowLoad(3 * retention)
	s.startAndWait()
	reader := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: first})
	published := s.publishSeveral(1, 100)
	duringLoad()
	s.waitForCursor(reader, published, 6*retention)
	s.limitDiskRates(0)
	savedCount := int(last.Sequence - first.Sequence)
	if reader.messageCount < savedCount {
		s.abortf("the reader had %d messages, expected the %d saved ones", reader.messageCount, savedCount)
	}
	return reader, reader.messageCount > savedCount
}

func TestReaderThatWaitsForTheLoadGetsTheNewMessages(t *testing.T) {
	const retention = 10 * time.Second
	for _, hasRule := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRule=", hasRule), func(t *testing.T) {
			configure := func(config *Config) {
				if configureSaves(broker.SaveState)(config); !hasRule {
					config.Retention = retention
				}
			}
			testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
				if hasRule {
					rule := wire.RetentionRule{Filter: savedTopic, Retention: retention}
					change, _ := s.catalog.state.SetRetention(rule, 0)
					s.catalog.commit(change)
				}
				if reader, hasNewMessage := s.readDuringSlowLoad(retention, func() {}); !hasNewMessage {
					s.abortf("the reader had the gaps %v, expected the new message", reader.gapReasons)
				}
			})
		})
	}
}

func TestMessagesThatALoadKeepsGiveWayToPublishes(t *testing.T) {
	const retention, payloadBytes = 10 * time.Second, 40_000
	configure := func(config *Config) {
		configureSmallBrokers(broker.SaveState)(config)
		config.Retention = retention
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		reader, _ := s.readDuringSlowLoad(retention, func() {
			// One retention of these fits beside the saved messages, and two do not.
			for range 200 {
				s.publishSeveral(1, payloadBytes)
				s.publishSeveral(1, payloadBytes/2)
				s.runFor(retention / 80)
			}
		})
		hasExpired := slices.Contains(reader.gapReasons, wire.GapExpired)
		knownbug.Expect(t, "LIM-3c", hasExpired, "the gaps are %v", reader.gapReasons)
	})
}
