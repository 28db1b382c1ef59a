package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A follower learns the log time from entries, so its own lags after time without a leader, after a
// pause and behind a slow link. It must not judge by that clock whether a subscribed topic needs a touch.
func TestFollowerWithALaggingLogTimeCausesNoEarlyExpiry(t *testing.T) {
	for _, kind := range []FaultKind{FaultIsolate, FaultPause} {
		t.Run(string(kind), func(t *testing.T) {
			configure := func(config *Config) {
				config.BrokerCount, config.Retention = 3, 2*time.Minute
				config.Controller.RepairDelay, config.Controller.MassFailureDelay = time.Hour, time.Hour
			}
			testScenario(t, configure, func(s *Simulation) {
				sub := s.clients[0].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
				source := s.findFeedSource()
				// No entry is appended while the source is away, so none corrects its clock when it returns.
				sub.unsubscribe()
				s.runFor(100 * time.Millisecond)
				undo := s.startFault(kind, source, 0)
				s.runFor(s.config.Retention)
				undo()
				s.runFor(10 * time.Second)
				sub = s.clients[0].subscribeAndWait(subscribeRequest{topic: sub.topic})
				if s.findFeedSource() != source {
					s.abortf("the feed is on %s, expected it on %s", s.findFeedSource().info.Name, source.info.Name)
				}
				sub.unsubscribe()
				s.runFor(s.config.Retention - time.Second)
				sub = s.clients[0].subscribeAndWait(subscribeRequest{topic: sub.topic, start: wire.StartAfter, after: sub.cursor})
				if s.waitForCursor(sub, s.mustPublish(s.clients[1], sub.topic), time.Second); sub.gapCount > 0 {
					s.abortf("a resume within the window has %d gap notices, expected none", sub.gapCount)
				}
			})
		})
	}
}

// findFeedSource returns the member of shard 0 that has a feed.
func (s *Simulation) findFeedSource() *node {
	members := s.listMembers()
	return members[slices.IndexFunc(members, func(n *node) bool { return n.engine.Broker.GetStatistics().FeedCount > 0 })]
}
