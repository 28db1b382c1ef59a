package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFilesOfALongAbsentBrokerServeNoExpiredMessage(t *testing.T) {
	for name, test := range map[string]struct {
		window, earlierRule, laterRule time.Duration
		expectsMessages                bool
	}{
		"window":                {window: 30 * time.Second},
		"rule":                  {window: 10 * time.Minute, earlierRule: 20 * time.Second},
		"rule from the absence": {window: 10 * time.Minute, laterRule: 20 * time.Second},
		"unexpired":             {window: 10 * time.Minute, earlierRule: 2 * time.Minute, expectsMessages: true},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *Config) {
				configureDedicatedBrokers(config)
				config.Broker.Save.Mode, config.Retention = broker.SaveAll, test.window
			}
			testScenario(t, configure, func(s *Simulation) {
				s.setRule(test.earlierRule)
				first, brokers := s.publishRuleTopic(), s.listMembers()
				s.runFor(oneDiskLoss)
				brokers[2].crash(false)
				s.setRule(max(test.earlierRule, test.laterRule))
				s.runFor(50 * time.Second)
				s.stopAllNodes(false)
				s.startAllNodes(time.Second)
				// An archive without a stop serves a fetch only if it has messages.
				if s.runFetches(brokers[0], brokers[2], first, test.expectsMessages) == 0 && test.expectsMessages {
					s.abortf("%s has served no fetch", brokers[2].info.Name)
				}
			})
		})
	}
}

func TestLateBrokerServesNothingThatAFormerRuleHasExpired(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		first, brokers := s.publishRuleTopic(), s.selectNodes(wire.RoleBroker)
		s.shutDown()
		s.startAndWait(brokers[0])
		s.setRule(10 * time.Second)
		s.runFor(15 * time.Second)
		s.setRule(0)
		brokers[0].start()
		s.runFor(time.Second)
		s.expectFetches(brokers[1], brokers[0], first, false)
	})
}

func listMessageFiles(n *node) []string {
	isOther := func(name string) bool { return !strings.HasSuffix(name, ".messages") }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.disk.files)), isOther)
}

func TestAgeingArchiveRewritesNoStateAndStaysAgedAfterAPowerCut(t *testing.T) {
	configure := func(config *Config) {
		configureDedicatedBrokers(config)
		config.Broker.Save.Mode, config.Retention = broker.SaveAll, 3*time.Minute
	}
	testScenario(t, configure, func(s *Simulation) {
		s.publishLongNames(100)
		first := s.publishSeveral(1, 100)
		for range 12 {
			s.runFor(10 * time.Second)
			s.publishSeveral(1, 100)
		}
		expired := s.publishRuleTopic()
		s.shutDown()
		s.startAndWait()
		s.runFor(2 * oneDiskLoss)
		brokers := s.selectNodes(wire.RoleBroker)
		n := brokers[0]
		writtenBytes, oldestFile := n.engine.Broker.GetSaveStatistics().WrittenBytes, listMessageFiles(n)[0]
		// Only the record can tell the next process of this rule.
		s.setRule(10 * time.Second)
		s.runFor(20 * time.Second)
		s.setRule(0)
		s.runFor(45 * time.Second)
		if laterBytes := n.engine.Broker.GetSaveStatistics().WrittenBytes - writtenBytes; laterBytes > 50_000 {
			s.abortf("the broker has written %d bytes for an archive that only ages, expected under one state", laterBytes)
		}
		if slices.Contains(listMessageFiles(n), oldestFile) {
			s.abortf("the file %s remains, although its messages have expired", oldestFile)
		}
		s.stopAllNodes(false)
		s.startAndWait()
		s.expectFetches(brokers[1], n, expired, false)
		// Of the 12 later messages, 4 are older than the window. The record can lag by 12 s, and an expiry by 9 s.
		archived, _ := n.engine.Broker.FindArchive(0, wire.GetGeneration(first))
		result := archived.Read([]byte(savedTopic), first, 1<<20, false, nil)
		if count := len(result.Contents); count < 8 || count > 10 || archived.CountMissingBytes() > 0 {
			s.abortf("the archive has %d messages and lacks %d bytes, expected 8 to 10 and 0", count,
				archived.CountMissingBytes())
		}
	})
}
