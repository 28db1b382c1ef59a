package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/wire"
)

// The only holder of messages dies after the re-creation, so the archive clock stands for a window. The restarted
// brokers have loaded files from before the first message, whose age stays unknown for as long.
func TestArchiveWithoutMessagesDelaysNoReaderOfADeadSurvivor(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.BrokerCount, config.CombinedCount, config.Retention = 4, 0, 10*time.Minute
	}
	testScenario(t, configure, func(s *Simulation) {
		s.runFor(oneDiskLoss)
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		members := s.listMembers()
		for _, n := range members[1:] {
			n.crash(false)
		}
		for _, n := range members[1:] {
			n.start()
		}
		isRecreated := func() bool { return s.catalog.state.Shards[0].Generation != wire.GetGeneration(first) }
		if !s.runUntil(time.Minute, isRecreated) {
			s.abortf("the shard was not re-created: %s", s.catalog.describe())
		}
		members[0].crash(false)
		s.runFor(10 * time.Second)
		s.catalog.declareLost()

		next := s.publishUntilAcknowledged(s.clients[0], savedTopic)
		resumed := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: first})
		s.waitForCursor(resumed, next, reader.UnreachableTimeout+10*time.Second)
		if resumed.messageCount != 1 || !slices.Equal(resumed.gapReasons, []wire.GapReason{wire.GapLost}) {
			s.abortf("the resume had %d messages and the gaps %v, expected 1 and lost", resumed.messageCount,
				resumed.gapReasons)
		}
	})
}
