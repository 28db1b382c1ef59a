package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *stateClient) publishSuccessors(topic string, count, payloadBytes int) {
	for range count {
		c.publishState(topic, 0, payloadBytes)
		c.sim.runFor(2 * time.Millisecond)
	}
	c.sim.runFor(500 * time.Millisecond)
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
		c.subscribeToState()
		s.runFor(5 * time.Second)
		c.expectState(map[string][]uint64{
			"state/1": slices.Concat(listSequences(1, 31), listSequences(1, 30), listSequences(1, 3)),
		})
	})
}

// The retained message is replaced by the topic's last one, so only the reader's key tells that it has successors left.
func TestReadOfSuccessorsContinuesThroughAShutdown(t *testing.T) {
	const successorCount = 300
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		const pauseDuration = 20 * time.Second
		c := s.addStateClient(pauseDuration)
		c.publishState("state/1", wire.PublishRetain, 1)
		c.publishSuccessors("state/1", successorCount, 30_000)
		c.subscribeToState()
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
