package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *stateClient) publishSuccessors(topic string, count, payloadBytes int) {
	for range count {
		c.publishState(topic, 0, payloadBytes)
		c.sim.runFor(2 * time.Millisecond)
	}
	c.sim.runFor(500 * time.Millisecond)
}

func (c *stateClient) subscribeAcrossRestarts() {
	c.ignoresRestarts = true
	c.subscribeToState()
}

// expectState takes the sequences of every topic that has any, and expects the end marker and no notice.
func (c *stateClient) expectState(expected map[string][]uint64) {
	if fmt.Sprint(c.sequences) != fmt.Sprint(expected) || c.markerCount != 1 {
		c.sim.abortf("received the sequences %v and %d markers, expected %v and one", c.sequences, c.markerCount, expected)
	}
}

func TestSuccessorsAreReadFromTheArchivesOfTwoShutdowns(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		publisher := s.addStateClient(0)
		publisher.publishState("state/1", wire.PublishRetain, 1)
		for range 2 {
			publisher.publishSuccessors("state/1", 30, 10_000)
			s.shutDown()
			s.startAndWait()
			// The previous client backs off, and its publishes could miss this generation.
			publisher = s.addStateClient(0)
		}
		publisher.publishSuccessors("state/1", 3, 1)
		s.runFor(10 * time.Second)
		c := s.addStateClient(20 * time.Millisecond)
		c.subscribeAcrossRestarts()
		s.runFor(5 * time.Second)
		c.expectState(map[string][]uint64{
			"state/1": slices.Concat(listSequences(1, 31), listSequences(1, 30), listSequences(1, 3)),
		})
	})
}

// The retained message is replaced by the topic's last one, so only the reader's key tells that it has successors left.
// Version 6 marks each successor that precedes a shutdown as forgotten.
func TestSuccessorsAreReadAfterTwoShutdownsBeforeTheFinalization(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.IsUpgrading = true
	}
	testScenario(t, configure, func(s *Simulation) {
		s.addStateClient(0).publishState("state/1", wire.PublishRetain, 1)
		s.runFor(time.Second)
		for range 2 {
			s.addStateClient(0).publishSuccessors("state/1", 1, 1)
			s.shutDown()
			s.startAndWait()
		}
		s.scheduleFinalization(0)
		s.waitUntilUpgraded()
		c := s.addStateClient(0)
		c.isPaused = true // The client never pauses.
		c.subscribeAcrossRestarts()
		s.runFor(5 * time.Second)
		if len(c.sequences["state/1"]) != 3 || len(c.sequences[""]) > 0 {
			s.abortf("received the sequences %v, expected three messages and no notice", c.sequences)
		}
	})
}

func TestExpiredSuccessorIsReportedBeforeArchivedOnes(t *testing.T) {
	for _, isUpgrading := range []bool{false, true} {
		configure := func(config *Config) {
			configureSaves(broker.SaveState)(config)
			config.IsUpgrading = isUpgrading
		}
		for _, counts := range [][2]int{{0, 1}, {1, 1}, {0, 2}, {1, 2}} {
			t.Run(fmt.Sprint("shutdowns=", counts, ",isUpgrading=", isUpgrading), func(t *testing.T) {
				testScenario(t, configure, func(s *Simulation) { s.checkExpiredSuccessor(counts[0], counts[1]) })
			})
		}
	}
}

// checkExpiredSuccessor takes the numbers of shutdowns before and after a successor's expiry. A further successor
// precedes each later one.
func (s *Simulation) checkExpiredSuccessor(earlierCount, laterCount int) {
	publisher := s.addStateClient(0)
	publisher.publishState("state/1", wire.PublishRetain, 1)
	publisher.publishSuccessors("state/1", 1, 1)
	// These displace the idle topic's record.
	for index := range 400 {
		publisher.publishState(fmt.Sprint("other/", index), 0, 1)
		s.runFor(2 * time.Millisecond)
	}
	for range earlierCount {
		s.shutDown()
		s.startAndWait()
	}
	s.runFor(3*s.config.Retention + 2*time.Minute)
	for range laterCount {
		s.addStateClient(0).publishSuccessors("state/1", 1, 1)
		s.shutDown()
		s.startAndWait()
	}
	if s.config.IsUpgrading {
		s.scheduleFinalization(0)
		s.waitUntilUpgraded()
	}
	c := s.addStateClient(0)
	c.isPaused = true // The client never pauses.
	c.subscribeAcrossRestarts()
	s.runFor(5 * time.Second)
	if len(c.sequences[""]) != 1 || len(c.sequences["state/1"]) != 1+laterCount {
		s.abortf("received the sequences %v, expected %d messages and a notice", c.sequences, 1+laterCount)
	}
}

func TestReadOfSuccessorsContinuesThroughAShutdown(t *testing.T) {
	const successorCount = 300
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		const pauseDuration = 20 * time.Second
		c := s.addStateClient(pauseDuration)
		c.publishState("state/1", wire.PublishRetain, 1)
		c.publishSuccessors("state/1", successorCount, 30_000)
		c.subscribeAcrossRestarts()
		s.runFor(time.Second)
		if readCount := len(c.sequences["state/1"]); readCount == 0 || readCount > successorCount/2 {
			s.abortf("readCount = %d at the pause, expected a part of the successors", readCount)
		}
		c.publishState("state/1", 0, 1)
		c.publishState("state/1", wire.PublishRetain, 1)
		s.runFor(time.Second)
		s.shutDown()
		s.startAndWait()
		c.pauseDuration = time.Millisecond
		s.runFor(pauseDuration + 10*time.Second)
		c.expectState(map[string][]uint64{"state/1": listSequences(1, successorCount+3)})
	})
}

func TestSuccessorsDoNotWaitForABackfill(t *testing.T) {
	const topicCount = 32
	configure := func(config *Config) { config.BrokerCount, config.ShardCount, config.ClientCount = 3, 8, 1 }
	testScenario(t, configure, func(s *Simulation) {
		c, expected := s.addStateClient(time.Millisecond), make(map[string][]uint64)
		for index := range topicCount {
			topic := fmt.Sprint("state/", index)
			for _, flags := range []wire.PublishFlags{wire.PublishRetain, 0, 0} {
				c.publishState(topic, flags, 1)
			}
			expected[topic] = listSequences(1, 3)
		}
		s.runFor(time.Second)
		var removeCap func()
		restarted := s.restartWithBackfill(40_000_000, func(restarted *node) {
			removeCap = s.startBottleneck(restarted, bottleneck{isInput: true, bytesPerSecond: 2_000_000})
		})
		s.runFor(5 * time.Second)
		c.subscribeToState()
		s.runFor(2 * time.Second)
		if restarted.engine.Broker.GetStatistics().MissingBytes == 0 {
			s.abortf("the backfill has ended, expected it to outlast the read")
		}
		c.expectState(expected)
		removeCap()
	})
}

// Readers start at any time and pause often, so their pages and fetches meet shutdowns, repairs and replacements.
func TestEachReaderOfStateGetsARetainedMessageAndAllLaterOnesUnderFaults(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.BrokerCount, config.ShardCount, config.Retention = 3+int(config.Seed%2), 3, time.Hour
	}
	testScenario(t, configure, func(s *Simulation) {
		// published has the sequences of each topic, and retainedIndexes the index of its last retained one.
		published, retainedIndexes := make(map[string][]uint64), make(map[string]int)
		publishBurst := func(topic string) {
			for index := range 1 + s.random.IntN(20) {
				request := producer.Request{Topic: []byte(topic), Payload: make([]byte, 1+s.random.IntN(40_000))}
				if len(published[topic]) == 0 || (index == 0 && s.random.IntN(3) == 0) {
					request.Flags = wire.PublishRetain
					retainedIndexes[topic] = len(published[topic])
				}
				published[topic] = append(published[topic], s.publishFromNewClient(&request).Sequence)
			}
		}
		var readers []*stateClient
		for range 40 {
			switch step := s.random.IntN(12); {
			case step < 1:
				s.saveCluster(false)
				s.stopAllNodes(true)
				s.startAllNodes(time.Second)
				s.waitUntilRepaired()
			case step < 3:
				n := chooseOne(s.random, s.nodes...)
				s.waitUntilRepaired()
				s.catalog.oracle.isCrashTolerated(n.info.ID)
				n.crash(false)
				n.start()
				// The simulator's shutdown and its test for a repair need the catalog to know the new process.
				s.runFor(200 * time.Millisecond)
			case step < 6:
				readers = append(readers, s.addStateClient(s.world.DrawDuration(2*time.Second)))
				readers[len(readers)-1].subscribeAcrossRestarts()
			default:
				publishBurst(fmt.Sprint("state/", s.random.IntN(5)))
			}
			s.runFor(s.world.DrawDuration(300 * time.Millisecond))
		}
		for _, c := range readers {
			c.pauseDuration = time.Millisecond
		}
		s.runFor(time.Minute)
		for readerIndex, c := range readers {
			if len(c.sequences[""]) > 0 || c.markerCount != 1 {
				s.abortf("reader %d has %d notices and %d markers, expected none and one",
					readerIndex, len(c.sequences[""]), c.markerCount)
			}
			for topic, sequences := range published {
				// A replacement that precedes the topic's turn lets it start at the cursor, which precedes that one.
				received := c.sequences[topic]
				firstIndex, lastRetainedIndex := len(sequences)-len(received), retainedIndexes[topic]
				if firstIndex < 0 || firstIndex > lastRetainedIndex || !slices.Equal(received, sequences[firstIndex:]) {
					s.abortf("reader %d has the sequences %v of %s, expected a suffix of %v from index %d or earlier",
						readerIndex, received, topic, sequences, lastRetainedIndex)
				}
			}
		}
	})
}
