package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

func TestFilterKeepsTheEpochOfAnIdleTopic(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = idleTopicRetention }, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.subscribeToState()
		s.runFor(time.Second)
		c.publishState("state/1", 0, 1)
		s.runFor(5 * idleTopicRetention)
		c.publishState("state/1", 0, 1)
		s.runFor(time.Second)
		received := c.sequences["state/1"]
		hasNewEpoch := slices.Equal(received, []uint64{1, 1})
		if !hasNewEpoch && !slices.Equal(received, []uint64{1, 2}) || len(c.sequences[""]) > 0 {
			s.abortf("received the sequences %v and %d notices, expected both messages and no notice", received, len(c.sequences[""]))
		}
		knownbug.Expect(t, "CORE-8", hasNewEpoch, "the sequences are %v", received)
	})
}
