// Package filterfeed is the egress tier of filter subscriptions and their checkpoints.
//
// A node has one feed per filter and partition, which takes each shard's live matches from one
// broker and is shared by all subscriptions. A subscription is a cursor per shard. Whatever a broker
// sends is a wire.Span: if it contains the cursor it is delivered, and if it starts later, the
// subscription scans that shard until it has caught up. A resume, a slow consumer and a failover are
// all that one case. Scans deliver the oldest messages first, and no shard waits for an unavailable one.
//
// Scans, and the live messages of a feed with many subscriptions, are delivered by jobs of the driver.
//
// The package is sans-I/O and runs on the driver's goroutine.
package filterfeed

import (
	"time"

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
	// maxCursorCount bounds the memory of a node's subscriptions and feeds to 48 bytes times this:
	// 16,384 subscriptions with 1,024 shards. Further ones are refused.
	maxCursorCount = 1 << 24
	// tasksPerPoll bounds one Poll; a task visits the shards of one feed or subscription.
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

	feeds           []*feed
	feedsByKey      map[feedKey]*feed
	feedsByID       map[uint32]*feed
	lastFeedID      uint32
	lastSelectionID uint64
	cursorCount     int
	// saveConflictCount counts the checkpoint saves that had a conflict.
	saveConflictCount uint64
	// lowestGeneration is 0 until estimateGeneration has needed it.
	lowestGeneration wire.Generation
	// pageBytes is the size of the pages of retained messages that wait for their sinks.
	pageBytes int
	// gapBatchBytes is the size of the messages that wait for gap notices.
	gapBatchBytes int
	// changedFeeds await reconciliation; hasRouteChanged adds all feeds at the next Poll.
	changedFeeds    fifo.Queue[*feed]
	hasRouteChanged bool
	scanQueues      map[link.Session]*scanQueue
	// catchUpJob serves runnable, whose subscriptions may start a scan, and answered, which has a queue
	// once for each of its undelivered results.
	catchUpJob stream.Job
	runnable   fifo.Queue[*Subscription]
	answered   fifo.Queue[*scanQueue]
	// interruptedShards may have scans on a silent broker. They move once every feed has its new source.
	interruptedShards map[wire.ShardID]bool
	// settleAt has the time for reader.Settle of each shard whose source has closed a feed.
	settleAt map[wire.ShardID]time.Duration
	timers   timer.Queue[func()]

	// These are scratch space; a value on the stack would escape through the Sink interface.
	message wire.FilterMessage
	spans   wire.Spans
	command []byte

	statistics Statistics
}

// New returns a Feeds and registers its frame handlers.
func New(config Config) *Feeds {
	t := &Feeds{
		clock: config.Clock, links: config.Links, routes: config.Routes, network: config.Network, ingress: config.Ingress,
		reader:     reader.New(config.Clock, config.Links, config.Routes),
		shardCount: config.Routes.GetCluster().ShardCount,
		feedsByKey: make(map[feedKey]*feed), feedsByID: make(map[uint32]*feed), scanQueues: make(map[link.Session]*scanQueue),
		interruptedShards: make(map[wire.ShardID]bool), settleAt: make(map[wire.ShardID]time.Duration),
	}
	t.catchUpJob = stream.Job{Class: stream.CatchUp, RunStep: t.runCatchUpStep}
	config.Links.Handle(wire.TypeFilterMessage, t.handleMessage)
	config.Links.Handle(wire.TypeFilterProgress, t.handleProgress)
	config.Links.Handle(wire.TypeFilterRefusal, t.handleRefusal)
	config.Links.Handle(wire.TypeScanResult, t.handleScanResult)
	config.Links.Observe(t)
	config.Routes.Observe(t)
	return t
}

// GetStatistics returns the current counters.
func (feeds *Feeds) GetStatistics() Statistics { return feeds.statistics }

// HandleRouteChange implements route.Observer.
func (feeds *Feeds) HandleRouteChange(change route.Change) {
	feeds.hasRouteChanged = true
	if change.IsInterruption {
		feeds.interruptedShards[change.Shard] = true
	}
}

// HandlePeerUp implements link.Observer.
func (feeds *Feeds) HandlePeerUp(link.Session) {}

// HandlePeerDown implements link.Observer.
func (feeds *Feeds) HandlePeerDown(peer link.Session) {
	feeds.hasRouteChanged = feeds.hasRouteChanged || peer.GetInfo().Roles.Has(wire.RoleBroker)
	feeds.abortScans(peer)
}

// Poll opens and moves feeds, runs the timers, and returns the next deadline. The engine calls it
// after the tiers that call Subscribe.
func (feeds *Feeds) Poll() time.Duration {
	if feeds.hasRouteChanged {
		feeds.hasRouteChanged = false
		for _, f := range feeds.feeds {
			f.markChanged()
		}
	}
	if feeds.reader.IsStallCheckDue() {
		feeds.restartStalledScans()
	}
	for range tasksPerPoll {
		task, isDue := feeds.timers.TakeExpired(feeds.clock.Now)
		if isDue {
			task()
		}
		switch {
		case feeds.changedFeeds.Len() > 0:
			feeds.changedFeeds.Pop().reconcile()
		case len(feeds.interruptedShards) > 0:
			feeds.moveInterruptedScans()
		case !isDue:
			if feeds.hasRouteChanged {
				return feeds.clock.Now
			}
			return feeds.timers.GetDeadline()
		}
	}
	return feeds.clock.Now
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
