package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestInheritedRetainedMessageDoesNotPrecedeOlderSurvivingOnes(t *testing.T) {
	const topicCount, pauseDuration = 40, 10 * time.Second
	testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 3, 2 }, func(s *Simulation) {
		c := s.addStateClient(pauseDuration)
		for index := range topicCount {
			c.publishState(fmt.Sprint("state/", index), wire.PublishRetain, 64<<10)
		}
		s.runFor(time.Second)
		c.subscribeToState()
		s.runFor(time.Second)
		readCount := len(c.sequences)
		for index := 0; index < topicCount; index += 2 {
			for _, flags := range []wire.PublishFlags{wire.PublishRetain, wire.PublishRetain, 0} {
				c.publishState(fmt.Sprint("state/", index), flags, 1)
			}
		}
		s.runFor(time.Second)
		for _, n := range s.listMembers()[:2] {
			n.crash(false)
			n.start()
		}
		c.pauseDuration = time.Millisecond
		s.runFor(2 * pauseDuration)
		if readCount >= topicCount/2 || c.markerCount != 1 {
			s.abortf("readCount=%d and markerCount=%d, expected a pause before half of the topics, and one marker", readCount, c.markerCount)
		}
		for index := range topicCount {
			received, lastSequence := c.sequences[fmt.Sprint("state/", index)], uint64(4-index%2*3)
			// A topic that was not reached before its replacement starts at the subscription's cursor.
			if !slices.Equal(received, listSequences(1, lastSequence)) && (lastSequence == 1 || !slices.Equal(received, listSequences(2, lastSequence))) {
				s.abortf("topic %d has the sequences %v, expected each once, in order, up to %d", index, received, lastSequence)
			}
		}
	})
}
