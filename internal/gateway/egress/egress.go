// Package egress delivers the messages of topics to the subscribers on one node.
//
// Each subscribed topic has one feed of live messages, from a broker or from a relay, and each
// subscription is only a cursor. A cursor moves to the next sequence number or over a reported gap,
// and in no other way, unless its Subscriber has a SkipMode. Whatever a subscription misses, because it
// resumed, because its sink was full or because the feed broke, it reads from a bounded cache or fetches from a
// replica. No message is therefore queued per subscriber, and losing any state here costs only time.
//
// Topics with few subscribers are delivered as their messages arrive. Hot topics and catch-up are
// jobs of the driver. The package is sans-I/O and runs on the driver's goroutine.
package egress

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

// Config holds the dependencies of an Egress.
type Config struct {
	Clock   *stream.Clock
	Links   *link.Manager
	Routes  *route.Table
	Network stream.Network
	Random  *rand.Rand
	Logger  *slog.Logger
}

// Statistics are the counters of an Egress.
type Statistics struct {
	TopicCount        int
	HotTopicCount     int
	SubscriptionCount int
	// LaggingCount is the number of subscriptions that are catching up.
	LaggingCount int
	// RelayedTopicCount is the number of topics that this node relays or receives from a relay.
	RelayedTopicCount int
	DeliveredCount    uint64
	GapCount          uint64
	FetchCount        uint64
	// DeliveryLatency has one in latencySampleInterval of the live messages' times from ingress to egress, by their
	// wall clocks.
	DeliveryLatency telemetry.Histogram
	// FanOutDuration has the times that it took to queue a hot topic's messages for all its subscribers.
	FanOutDuration telemetry.Histogram
}

// Egress is a node's subscribing tier.
type Egress struct {
	clock   *stream.Clock
	links   *link.Manager
	routes  *route.Table
	reader  *reader.Reader
	network stream.Network
	random  *rand.Rand
	logger  *slog.Logger

	topics topicTable
	// subscriptions has those that are not embedded in their topics.
	subscriptions slab[Subscription]
	// subscribers has those with a subscription.
	subscribers slab[*Subscriber]
	lags        slab[*lagState]

	// liveCache has the messages of feeds, and pageCache those of fetches.
	liveCache, pageCache cache

	sources sourceTable
	fetches fetchTable
	relays  relayTable
	bulk    bulkWork
	// removing has the closed subscribers that still have subscriptions.
	removing fifo.Queue[*Subscriber]

	principalBuffer []byte
	receivedCount   uint64
	// upcoming is the scratch space of prefetchTopics.
	upcoming []*topic
	// lastTurn is the highest lagState.turn.
	lastTurn uint64

	statistics Statistics
}

// New returns an Egress and registers its frame handlers.
func New(config Config) *Egress {
	cluster := config.Routes.GetCluster()
	e := &Egress{
		clock: config.Clock, links: config.Links, routes: config.Routes, reader: reader.New(config.Clock, config.Links, config.Routes),
		network: config.Network, random: config.Random, logger: config.Logger,
		topics: newTopicTable(), liveCache: newCache(cluster.Retention), pageCache: newCache(cluster.Retention),
		sources: newSourceTable(cluster.ShardCount), fetches: newFetchTable(),
	}
	e.liveCache.sibling, e.pageCache.sibling = &e.pageCache, &e.liveCache
	e.bulk.sweepJob = stream.Job{Class: stream.FanOut, RunStep: e.runSweepStep}
	e.bulk.catchUpJob = stream.Job{Class: stream.CatchUp, RunStep: e.runCatchUpStep}
	e.links.Handle(wire.TypeFeedOpened, e.handleFeedOpened)
	e.links.Handle(wire.TypeFeedMessage, e.handleFeedMessage)
	e.links.Handle(wire.TypeFeedClosed, e.handleFeedClosed)
	e.links.Handle(wire.TypeFetchResult, e.handleFetchResult)
	e.links.Handle(wire.TypeOpenRelayFeed, e.handleOpenFeed)
	e.links.Handle(wire.TypeCloseRelayFeed, e.handleCloseFeed)
	e.links.Observe(e)
	e.links.ObserveQuarantine(func() { e.relays.checkAt = e.clock.Now })
	e.links.AddPrefetcher(e.prefetchTopics)
	e.routes.Observe(e)
	return e
}

// CountMessages returns the number of messages that feeds have brought so far.
func (e *Egress) CountMessages() uint64 { return e.receivedCount }

// HasTopics reports whether this node reads any topic.
func (e *Egress) HasTopics() bool { return e.topics.openCount > 0 }

// GetStatistics returns the current counters.
func (e *Egress) GetStatistics() Statistics {
	statistics := e.statistics
	statistics.TopicCount, statistics.RelayedTopicCount = e.topics.openCount, len(e.relays.topics)
	statistics.LaggingCount = e.lags.count
	return statistics
}

// HandlePeerUp implements link.Observer.
func (e *Egress) HandlePeerUp(link.Session) { e.relays.checkAt = e.clock.Now }

// HandlePeerDown implements link.Observer. The loss of a broker also arrives as route changes.
func (e *Egress) HandlePeerDown(peer link.Session) {
	e.abandonFetches(func(f *fetch) bool { return f.round.Peer == peer })
	e.relays.checkAt = e.clock.Now
}

// Poll maintains the feeds, sends the fetches and returns the next deadline.
func (e *Egress) Poll() time.Duration {
	e.removeSubscriptions()
	e.checkRelays()
	e.maintainFeeds()
	if e.reader.IsStallCheckDue() {
		e.restartStalledFetches()
	}
	e.sendFetches()
	e.liveCache.expire(e.clock.Now)
	e.pageCache.expire(e.clock.Now)
	if e.removing.Len() > 0 || e.fetches.canSend() {
		return e.clock.Now
	}
	cacheDeadline := min(e.liveCache.getDeadline(), e.pageCache.getDeadline())
	return min(e.sources.getDeadline(), e.relays.getDeadline(), e.fetches.deferred.GetDeadline(), cacheDeadline)
}
