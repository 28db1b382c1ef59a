package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const idleTopicRetention = 4 * time.Second

func TestExpiredSuccessorOfAnIdleTopicIsAGap(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = idleTopicRetention }, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.publishState("state/1", wire.PublishRetain, 1)
		c.publishState("state/1", 0, 1)
		s.runFor(5 * idleTopicRetention)
		c.subscribeToState()
		s.runFor(time.Second)
		if received := c.sequences["state/1"]; !slices.Equal(received, []uint64{1}) || c.markerCount != 1 {
			s.abortf("received the sequences %v and %d markers, expected 1, and one marker", received, c.markerCount)
		}
		if len(c.sequences[""]) != 1 || c.successorNoticeCount != 1 {
			s.abortf("received %d notices, %d of them for expired successors, expected one such notice", len(c.sequences[""]), c.successorNoticeCount)
		}
	})
}

// countNewEpochs publishes twice to each topic of a filter, several windows apart.
func (s *Simulation) countNewEpochs(topicCount int) (count int) {
	c := s.addStateClient(time.Millisecond)
	c.subscribeToState()
	for _, delay := range []time.Duration{time.Second, 5 * idleTopicRetention} {
		s.runFor(delay)
		for index := range topicCount {
			c.publishState(fmt.Sprint("state/", index), 0, 1)
		}
	}
	s.runFor(time.Second)
	for index := range topicCount {
		received := c.sequences[fmt.Sprint("state/", index)]
		hasNewEpoch := slices.Equal(received, []uint64{1, 1})
		if !hasNewEpoch && !slices.Equal(received, []uint64{1, 2}) || len(c.sequences[""]) > 0 {
			s.abortf("received the sequences %v and %d notices, expected both messages and no notice", received, len(c.sequences[""]))
		}
		if hasNewEpoch {
			count++
		}
	}
	return count
}

// One filter can match every trip that there has ever been, so it keeps no topic's record. It misses no message.
func TestIdleTopicOfAFilterGetsANewEpoch(t *testing.T) {
	const topicCount = 200
	testScenario(t, func(config *Config) { config.Retention = idleTopicRetention }, func(s *Simulation) {
		if count := s.countNewEpochs(topicCount); count != topicCount {
			s.abortf("%d topics have a new epoch, expected %d", count, topicCount)
		}
	})
}
