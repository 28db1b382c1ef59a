// Package filterfeed is the egress tier of filter subscriptions and their checkpoints.
//
// A node has one feed per filter and partition, which takes each shard's live matches from one
// broker and is shared by all subscriptions. A subscription is a cursor per shard. Whatever a broker
// sends is a wire.Span: if it contains the cursor it is delivered, and if it starts later, the
// subscription scans that shard until it has caught up. A resume, a slow consumer and a failover are
// all that one case. Scans deliver the oldest messages first, and no shard waits for an unavailable one.
//
// Jobs of the driver open and move feeds, and deliver scans and the live messages of a feed with many subscriptions.
// A step of those visits the shards of a few feeds or one subscription, so no iteration costs filters times shards.
//
// The package is sans-I/O and runs on the driver's goroutine.
package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxCursorCount bounds the memory of a node's subscriptions and feeds to 48 bytes times this. It leaves room to
	// resume the subscriptions of four other nodes that are at wideCursorCapacity.
	maxCursorCount = 1 << 24
	// tasksPerPoll bounds one Poll; a task visits the shards of one subscription.
	tasksPerPoll          = 16
	latencySampleInterval = 16
)

// Config holds the dependencies of a Feeds.
type Config struct {
	Clock   *stream.Clock
	Links   *link.Manager
	Routes  *route.Table
	Network stream.Network
	// Ingress reads and writes checkpoints.
	Ingress *ingress.Ingress
}

// Statistics are the counters of a Feeds.
type Statistics struct {
	SubscriptionCount                  int
	DeliveryCount, ScanCount, GapCount uint64
	// DeliveryLatency has one in latencySampleInterval of the live messages' times from ingress to this node.
	DeliveryLatency telemetry.Histogram
}

// Feeds is a node's filter tier.
type Feeds struct {
	clock      *stream.Clock
	links      *link.Manager
	routes     *route.Table
	network    stream.Network
	reader     *reader.Reader
	ingress    *ingress.Ingress
	shardCount int

	shards  []shardState
	sources sourceTable
	// wideFeeds are those with more than one shard.
	wideFeeds       []*feed
	feedsByKey      map[feedKey]*feed
	feedsByID       map[uint32]*feed
	lastFeedID      uint32
	lastSelectionID uint64
	cursorCount     int
	// lowestGeneration is 0 until estimateGeneration has needed it.
	lowestGeneration wire.Generation
	// pageBytes is the size of the pages of retained messages that wait for their sinks.
	pageBytes int
	// wideReaderCount and readLatency describe the reads of startups; see startup.go.
	wideReaderCount int
	readLatency     time.Duration
	// listedCount is the number of messages in the listedStates of all subscriptions.
	listedCount int
	// gapBatchBytes is the size of the messages that wait for gap notices.
	gapBatchBytes int
	// reconcileJob serves changedFeeds, to which mustReconcileWideFeeds adds wideFeeds at the next Poll.
	reconcileJob           stream.Job
	changedFeeds           fifo.Queue[*feed]
	mustReconcileWideFeeds bool
	isRebalanceScheduled   bool
	scanQueues             map[link.Session]*scanQueue
	unsentScanCount        int
	successorFetches       successorFetchTable
	// catchUpJob serves runnable, whose subscriptions may start a scan, and answered, which has a queue
	// once for each of its undelivered results.
	catchUpJob stream.Job
	runnable   fifo.Queue[*Subscription]
	answered   fifo.Queue[*scanQueue]
	// interruptedShards may have scans on a silent broker. They move once every feed has its new source.
	interruptedShards map[wire.ShardID]bool
	limit             wideLimit
	pins              pinQueue
	timers            timer.Queue[func()]
	// sharedReads has an element for each topic with an unanswered ReadRetained. readJob serves answeredReads.
	sharedReads   map[string]*sharedRead
	answeredReads fifo.Queue[*sharedRead]
	readJob       stream.Job
	// purges wait for applyPurges, by filter.
	purges map[string]*Purge

	// These are scratch space; a value on the stack would escape through the Sink interface.
	message              wire.FilterMessage
	spans, unpackedSpans wire.Spans
	command              []byte

	statistics Statistics
	// upcoming is the scratch space of prefetchMessages.
	upcoming []upcomingMessage
}

// New returns a Feeds and registers its frame handlers.
func New(config Config) *Feeds {
	t := &Feeds{
		clock: config.Clock, links: config.Links, routes: config.Routes, network: config.Network, ingress: config.Ingress,
		reader:     reader.New(config.Clock, config.Links, config.Routes),
		shardCount: config.Routes.GetCluster().ShardCount,
		feedsByKey: make(map[feedKey]*feed), feedsByID: make(map[uint32]*feed), scanQueues: make(map[link.Session]*scanQueue),
		interruptedShards: make(map[wire.ShardID]bool),
		sources:           sourceTable{byID: make(map[sourceID]*source), ids: make(map[link.Session]sourceID)},
	}
	t.limit = wideLimit{
		cursors:    fairshare.Pool{Capacity: wideCursorCapacity},
		heldCounts: make(map[string]int64), brokers: make(map[link.Session]wire.WideFilterLimit),
	}
	t.shards = make([]shardState, t.shardCount)
	t.pins.confined = make(map[wire.Partition]*pinBatch)
	t.reconcileJob = stream.Job{Class: stream.Handshake, RunStep: t.runReconcileStep}
	t.catchUpJob = stream.Job{Class: stream.CatchUp, RunStep: t.runCatchUpStep}
	t.sharedReads = make(map[string]*sharedRead)
	t.readJob = stream.Job{Class: stream.FanOut, RunStep: t.runReadStep}
	config.Links.AddPrefetcher(t.prefetchMessages)
	config.Links.Handle(wire.TypeFilterMessage, t.handleMessage)
	config.Links.Handle(wire.TypeFilterProgress, t.handleProgress)
	config.Links.Handle(wire.TypeFilterRefusal, t.handleRefusal)
	config.Links.Handle(wire.TypeWideFilterLimit, t.handleWideFilterLimit)
	config.Links.Handle(wire.TypeScanResult, t.handleScanResult)
	config.Links.Handle(wire.TypeSuccessorResult, t.handleSuccessorResult)
	config.Links.Observe(t)
	config.Routes.Observe(t)
	return t
}

// HasFeeds reports whether this node reads any filter.
func (feeds *Feeds) HasFeeds() bool { return len(feeds.feedsByID) > 0 }

// GetStatistics returns the current counters.
func (feeds *Feeds) GetStatistics() Statistics { return feeds.statistics }

// HandlePeerUp implements link.Observer.
func (feeds *Feeds) HandlePeerUp(link.Session) {}

// HandlePeerDown implements link.Observer.
func (feeds *Feeds) HandlePeerDown(peer link.Session) {
	feeds.sources.remove(peer)
	delete(feeds.limit.brokers, peer)
	feeds.abortScans(peer)
	feeds.abandonSuccessorFetches(func(f *successorFetch) bool { return f.round.Peer == peer })
}

// Poll runs the timers, queues the feeds that must move, and returns the next deadline. The engine calls it
// after the tiers that call Subscribe.
func (feeds *Feeds) Poll() time.Duration {
	if feeds.reader.IsStallCheckDue() {
		feeds.restartStalledScans()
		feeds.abandonSuccessorFetches(func(f *successorFetch) bool { return f.round.CheckStall() })
	}
	for range tasksPerPoll {
		task, isDue := feeds.timers.TakeExpired(feeds.clock.Now)
		if !isDue {
			break
		}
		task()
	}
	if feeds.mustReconcileWideFeeds {
		feeds.mustReconcileWideFeeds = false
		for _, f := range feeds.wideFeeds {
			f.markChanged()
		}
	}
	if feeds.changedFeeds.Len() == 0 && len(feeds.interruptedShards) > 0 {
		feeds.moveInterruptedScans()
	}
	pinDeadline := feeds.continuePins()
	return min(pinDeadline, feeds.timers.GetDeadline())
}

func (feeds *Feeds) schedule(delay time.Duration, task func()) {
	feeds.timers.Add(feeds.clock.Now+delay, task)
}

// RequestError is the refusal of a subscription or a checkpoint.
type RequestError struct {
	Status wire.Status
	Detail string
}

func (e *RequestError) Error() string { return e.Detail }

func newInvalidError(err error) *RequestError {
	return &RequestError{Status: wire.StatusInvalid, Detail: err.Error()}
}
