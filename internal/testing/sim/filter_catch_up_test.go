package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// bufferedReader pauses its filter subscription while bufferLimit messages wait, as Subscription.ReceiveMessages does.
type bufferedReader struct {
	*client
	state                                     *clientcore.Subscription
	bufferLimit, bufferedCount, receivedCount int
	isPaused                                  bool
	confirmedCursorCount                      int
	gapShards                                 map[wire.ShardID]bool
}

func (s *Simulation) addBufferedReader(start wire.Start, bufferLimit int) *bufferedReader {
	r := &bufferedReader{client: &client{sim: s, process: s.world.StartProcess("reader")}, bufferLimit: bufferLimit, gapShards: make(map[wire.ShardID]bool)}
	r.sockets.process, r.process.Machine = r.process, r.client
	r.core = clientcore.New(clientcore.Config{
		Driver: &r.sockets, HandleEvent: r.handleReaderEvent, Random: s.random, Servers: listAddresses(s.selectNodes(wire.RoleEgress)...),
	})
	r.process.Call(func() {
		r.state, _ = r.core.SubscribeFilter("trip/#", start, "", cursors.NewFilterCursor(wire.AllShards), r)
	})
	return r
}

func (r *bufferedReader) handleReaderEvent(event clientcore.Event) {
	switch event.Kind {
	case clientcore.EventSubscribed:
		for range wire.Spans(event.Content).All() {
			r.confirmedCursorCount++
		}
	case clientcore.EventMessage:
		r.receivedCount++
		r.bufferedCount++
	case clientcore.EventGap:
		for span := range wire.Spans(event.Content).All() {
			r.gapShards[span.Shard] = true
		}
	}
	if event.Context != nil && r.bufferedCount >= r.bufferLimit && !r.isPaused {
		r.isPaused = true
		r.sim.world.Schedule(0, func() { r.setPaused(true) })
	}
}

func (r *bufferedReader) setPaused(isPaused bool) {
	r.isPaused = isPaused
	r.process.Call(func() { r.core.SetPaused(r.state, isPaused) })
}

func (r *bufferedReader) handleMessages(count int) {
	r.bufferedCount = max(r.bufferedCount-count, 0)
	if r.isPaused && r.bufferedCount <= r.bufferLimit/2 {
		r.setPaused(false)
	}
}

// listTripTopics returns one topic for each shard, in the order of the shards.
func listTripTopics(shardCount int) []string {
	topics := make([]string, shardCount)
	for index, foundCount := 0, 0; foundCount < shardCount; index++ {
		topic := fmt.Sprint("trip/", index)
		if shard := wire.HashToShard([]byte(topic), shardCount); topics[shard] == "" {
			topics[shard] = topic
			foundCount++
		}
	}
	return topics
}

func TestEarliestFilterThatStopsAtItsConfirmationIsToldOfEveryMiss(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 8, 4*time.Second }, func(s *Simulation) {
		topics := listTripTopics(s.config.ShardCount)
		for _, topic := range topics {
			s.mustPublish(s.clients[0], topic)
		}
		reader := s.addBufferedReader(wire.StartEarliest, 0)
		s.runFor(time.Second)
		for _, topic := range topics {
			s.mustPublish(s.clients[0], topic)
		}
		s.runFor(2 * s.config.Retention)
		reader.bufferLimit = 100
		reader.setPaused(false)
		s.runFor(2 * time.Second)
		if len(reader.gapShards) != len(topics) {
			s.abortf("notices named %d shards, expected all %d", len(reader.gapShards), len(topics))
		}
	})
}

// After the pause, only the two lowest shards get messages, so neither their index nor their backlog may give them priority.
func TestFilterThatIsFasterThanItsPublishersMissesNothing(t *testing.T) {
	const stepInterval, pausedStepCount, stepCount, payloadBytes = 50 * time.Millisecond, 200, 600, 8000
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 32, 16*time.Second }, func(s *Simulation) {
		topics, reader := listTripTopics(s.config.ShardCount), s.addBufferedReader(wire.StartNext, 16)
		s.runFor(time.Second)
		reader.setPaused(true)
		publishedCount := 0
		for step := 0; step < stepCount || reader.bufferedCount > 0; step++ {
			if step >= pausedStepCount {
				topics = topics[:2]
				reader.handleMessages(5)
			}
			for index := 0; index < 4 && step < stepCount; index++ {
				s.clients[0].publish(topics[publishedCount%len(topics)], payloadBytes, func(wire.Position, error) {})
				publishedCount++
			}
			s.runFor(stepInterval)
		}
		reader.bufferLimit = publishedCount
		s.runFor(2 * time.Second)
		if reader.receivedCount != publishedCount || len(reader.gapShards) > 0 {
			s.abortf("received %d messages and notices for %d shards, expected %d and none", reader.receivedCount, len(reader.gapShards), publishedCount)
		}
	})
}

func TestGroupThatIsFasterThanItsPublishersMissesNothing(t *testing.T) {
	const publishInterval, pausedCount, messageCount, payloadBytes = 2500 * time.Microsecond, 2400, 6000, 8000
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 64, 12*time.Second }, func(s *Simulation) {
		g := newGroupService(s)
		g.maxHandlingTime, g.handler = time.Microsecond, groupHandler{batchSize: 10, minHandlingTime: 8 * publishInterval}
		for index := range messageCount {
			if index == pausedCount {
				g.startWorker()
			}
			s.clients[0].publish(fmt.Sprint("job/", index%5000), payloadBytes, func(wire.Position, error) {})
			s.runFor(publishInterval)
		}
		s.runFor(8 * time.Second)
		if len(g.gapCounts) > 0 || len(g.finishedAt) != messageCount {
			s.abortf("handled %d messages and got notices for %d shards, expected %d and none", len(g.finishedAt), len(g.gapCounts), messageCount)
		}
	})
}

func TestFilterHasACursorForAShardWithoutARoute(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.BrokerCount = 16, 5 }, func(s *Simulation) {
		topics := listTripTopics(s.config.ShardCount)
		for _, topic := range topics {
			s.mustPublish(s.clients[0], topic)
		}
		s.runFor(time.Second)
		members := s.listMembers()
		for _, member := range members {
			member.process.Pause()
		}
		for _, gateway := range s.selectNodes(wire.RoleEgress) {
			gateway.crash(false)
			gateway.start()
		}
		reader := s.addBufferedReader(wire.StartNext, 100)
		if !s.runUntil(20*time.Second, func() bool { return reader.confirmedCursorCount > 0 }) || reader.confirmedCursorCount != len(topics) {
			s.abortf("the confirmation has %d cursors, expected %d", reader.confirmedCursorCount, len(topics))
		}
		for _, member := range members {
			member.process.Resume()
		}
		s.waitUntilRepaired()
		for _, topic := range topics {
			s.publishUntilAcknowledged(s.clients[0], topic)
		}
		s.runFor(5 * time.Second)
		if reader.receivedCount != len(topics) || len(reader.gapShards) > 0 {
			s.abortf("received %d messages and notices for %d shards, expected %d and none", reader.receivedCount, len(reader.gapShards), len(topics))
		}
	})
}

// catchUpOnSaturatedLink resumes one of two readers of a filter, whose feed takes 51% of their gateway's link.
// It returns the other reader's longest lag, and the growth of the resumed one's backlog, as times of the feed.
func (s *Simulation) catchUpOnSaturatedLink(duration time.Duration) (longestLiveLag, backlogGrowth time.Duration) {
	const stepInterval, messagesPerStep, payloadBytes = 10 * time.Millisecond, 8, 8000
	topics, publishedCount := listTripTopics(s.config.ShardCount), 0
	behind, live := s.addBufferedReader(wire.StartNext, 1<<30), s.addBufferedReader(wire.StartNext, 1<<30)
	s.runFor(time.Second)
	gateway := s.selectNodes(wire.RoleEgress)[0]
	defer s.startBottleneck(gateway, bottleneck{isInput: true, bytesPerSecond: 100 * megabit})()
	measureLag := func(reader *bufferedReader) time.Duration {
		return time.Duration(publishedCount-reader.receivedCount) * stepInterval / messagesPerStep
	}
	publishFor := func(duration time.Duration) {
		for range duration / stepInterval {
			for range messagesPerStep {
				s.clients[0].publish(topics[publishedCount%len(topics)], payloadBytes, func(wire.Position, error) {})
				publishedCount++
			}
			s.runFor(stepInterval)
			longestLiveLag = max(longestLiveLag, measureLag(live))
		}
	}
	behind.setPaused(true)
	publishFor(2 * time.Second)
	initialLag := measureLag(behind)
	behind.setPaused(false)
	publishFor(duration)
	return longestLiveLag, measureLag(behind) - initialLag
}

func configureSaturatedLink(config *Config) {
	config.ShardCount, config.GatewayCount, config.Retention = 64, 1, time.Minute
}

// The scan window must not grow with its own queue.
func TestCatchUpOnASaturatedLinkDelaysLiveMessagesLittle(t *testing.T) {
	const maxLag = 250 * time.Millisecond
	testScenarioSeeds(t, 1, 1, configureSaturatedLink, func(s *Simulation) {
		if lag, _ := s.catchUpOnSaturatedLink(4 * time.Second); lag > maxLag {
			s.abortf("the live reader was %s behind, expected at most %s", lag, maxLag)
		}
	})
}

func TestFilterOfManyShardsCatchesUpOnASaturatedLink(t *testing.T) {
	testScenarioSeeds(t, 1, 1, configureSaturatedLink, func(s *Simulation) {
		if _, growth := s.catchUpOnSaturatedLink(6 * time.Second); growth > -1900*time.Millisecond {
			s.abortf("the backlog of 2 s has grown by %s in 6 s, expected it to be gone", growth)
		}
	})
}

func TestFilterCatchesUpWithAFeedOfHalfItsLink(t *testing.T) {
	var growth time.Duration
	testScenarioSeeds(t, 1, 1, configureSaturatedLink, func(s *Simulation) {
		_, growth = s.catchUpOnSaturatedLink(2 * time.Second)
	})
	// The rest of the link could carry 1.9 s of the backlog.
	knownbug.Expect(t, "CAT-1", growth > -500*time.Millisecond, "the backlog has grown by %s in 2 s", growth)
}

// catchUpAsTheOnlyReader resumes a reader 2 s behind a feed that takes 70% of its gateway's link.
func (s *Simulation) catchUpAsTheOnlyReader(topicCount int) {
	const stepInterval, messagesPerStep, payloadBytes = 10 * time.Millisecond, 11, 8000
	const duration, maxLag = 12 * time.Second, 250 * time.Millisecond
	topics, publishedCount := listTripTopics(s.config.ShardCount)[:topicCount], 0
	reader := s.addBufferedReader(wire.StartNext, 1<<30)
	s.runFor(time.Second)
	gateway := s.selectNodes(wire.RoleEgress)[0]
	defer s.startBottleneck(gateway, bottleneck{isInput: true, bytesPerSecond: 100 * megabit})()
	publishFor := func(duration time.Duration) {
		for range duration / stepInterval {
			for range messagesPerStep {
				s.clients[0].publish(topics[publishedCount%topicCount], payloadBytes, func(wire.Position, error) {})
				publishedCount++
			}
			s.runFor(stepInterval)
		}
	}
	reader.setPaused(true)
	publishFor(2 * time.Second)
	reader.setPaused(false)
	publishFor(duration)
	if lag := time.Duration(publishedCount-reader.receivedCount) * stepInterval / messagesPerStep; lag > maxLag {
		s.abortf("the reader is %s behind after %s, expected at most %s", lag, duration, maxLag)
	}
	// A shard that stayed suspended would hold back its last messages.
	if s.runFor(2 * maxLag); reader.receivedCount != publishedCount || len(reader.gapShards) > 0 {
		s.abortf("the reader has %d messages and gaps in %v, expected %d and none",
			reader.receivedCount, reader.gapShards, publishedCount)
	}
}

func TestOnlyReaderCatchesUpWithAFeedOfMostOfItsLink(t *testing.T) {
	t.Parallel()
	for _, topicCount := range []int{1, 3, 64} {
		t.Run(fmt.Sprint(topicCount, " topics"), func(t *testing.T) {
			testScenarioSeeds(t, *firstScenarioSeed, *firstScenarioSeed, configureSaturatedLink, func(s *Simulation) {
				s.catchUpAsTheOnlyReader(topicCount)
			})
		})
	}
}
