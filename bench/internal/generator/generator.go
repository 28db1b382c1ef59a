// Package generator drives one process's share of the clients of a workload, open loop.
//
// One goroutine, the pacer, fires every scheduled event from one queue; no client has a timer or a goroutine
// beyond those of its library. A process is meant to run with GOMAXPROCS=1: its goroutines then hand work
// to each other without waking a thread, and one mutex for all state costs nothing. That mutex is never
// held during a call into a client library. The path of a message allocates nothing outside the library.
package generator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/prefetch"
)

const (
	// The setup of one process has at most this many connects and subscribes in flight.
	maxSetupConnects   = 32
	maxSetupSubscribes = 256
	setupPollInterval  = 10 * time.Millisecond
	// setupOriginOffset puts the origin so far ahead during the setup that its times precede every warm-up.
	setupOriginOffset = 1000 * 24 * time.Hour
)

// Config is everything that a generator process is told.
type Config struct {
	Workload       workload.Parameters
	Layout         Layout
	ProcessIndex   int
	Target         target.Config
	Addresses      target.Addresses
	PhoneKeepalive time.Duration
	WaitMode       host.WaitMode
	PayloadFormat  PayloadFormat
}

// Generator is the state of one process. Call Connect, Start, Finish and Close, in that order.
type Generator struct {
	config     Config
	plan       *workload.Plan
	client     target.Client
	guarantees target.Guarantees
	// weightedIndexes is the cycle of servers to which connections are assigned, or nil for each server once.
	weightedIndexes []int

	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	connectSlots    chan struct{}
	subscribeSlots  chan struct{}
	origin          atomic.Int64 // the host's clock at t = 0
	connectionCount atomic.Int64
	// resolvedAddresses maps a server's address to a netip.AddrPort.
	resolvedAddresses sync.Map

	// These belong to the pacer's goroutine once it runs.
	timer        *host.Timer
	events       *eventQueue
	dueConnects  fifo.Queue[action]
	encoder      *payloadEncoder
	setupActions []func(scheduled time.Duration)

	mutex                  sync.Mutex // Guards the fields below and all client state.
	publishers             []*publisher
	groups                 []*group
	phones                 []*phone
	subscriptionLogs       []*audit.SubscriptionLog
	freePublishes          *pendingPublish
	statistics             *Statistics
	progress               Progress
	connectingCount        int // connections of publishers, and of addServiceConnection
	startedSubscriberCount int
	longestLatency         time.Duration // of the deliveries in LongDelays
	isPacerDone            bool
	isFinished             bool
	batches                []audit.Batch
}

// New builds the clients of one process and connects none.
func New(config Config, client target.Client) (*Generator, error) {
	plan, err := workload.NewPlan(config.Workload)
	if err != nil {
		return nil, err
	}
	addresses := &config.Addresses
	if len(addresses.Publish) == 0 || len(addresses.Subscribe) == 0 || config.Target.PhonesUseMQTT && len(addresses.MQTT) == 0 {
		return nil, fmt.Errorf("a list of server addresses is empty: %+v", *addresses)
	}
	weightedIndexes := listWeightedIndexes(addresses.Weights)
	*addresses = target.Addresses{Publish: slices.Repeat(addresses.Publish, 2), Subscribe: slices.Repeat(addresses.Subscribe, 2), MQTT: slices.Repeat(addresses.MQTT, 2)}
	g := &Generator{
		config: config, plan: plan, weightedIndexes: weightedIndexes, client: client, guarantees: client.GetGuarantees(),
		connectSlots: make(chan struct{}, maxSetupConnects), subscribeSlots: make(chan struct{}, maxSetupSubscribes),
		events: newEventQueue(plan.Begin), encoder: newPayloadEncoder(config.PayloadFormat), statistics: NewStatistics(plan),
	}
	if g.timer, err = host.NewTimer(config.WaitMode); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.origin.Store(int64(host.ReadClock() + setupOriginOffset))
	assigner := connectionAssigner{layout: config.Layout, processIndex: config.ProcessIndex}
	for _, class := range plan.Classes {
		g.addPublishers(class, assigner.assignConnections(class.Clients, false))
	}
	for _, group := range plan.Groups {
		g.addGroup(group, assigner.assignConnections(group.Clients, group.HasHotTopic()))
	}
	if len(g.phones) > 0 {
		g.addWillReader()
	}
	var cpuTimeAtStart time.Duration
	g.scheduleAction(0, func() { cpuTimeAtStart = host.ReadOwnCPUTime() })
	g.scheduleAction(plan.End, func() { g.statistics.CPUTime = host.ReadOwnCPUTime() - cpuTimeAtStart })
	return g, nil
}

func (g *Generator) getOrigin() time.Duration {
	return time.Duration(g.origin.Load())
}

// filterPosition drops the positions that the SDK reports when the phones of the same run get none.
func (g *Generator) filterPosition(position target.Position) target.Position {
	if g.guarantees.Numbering == target.Unnumbered {
		return target.Position{}
	}
	return position
}

// readTime returns the time in the plan.
func (g *Generator) readTime() time.Duration {
	return host.ReadClock() - g.getOrigin()
}

func (g *Generator) scheduleStart(t time.Duration, start func(scheduled time.Duration)) {
	if t == workload.AtSetup {
		g.setupActions = append(g.setupActions, start)
	} else if t < g.plan.End {
		g.scheduleAction(t, func() { start(t) })
	}
}

// acquireSetupSlot limits concurrency during the setup only: afterwards, the workload decides when things happen.
func (g *Generator) acquireSetupSlot(scheduled time.Duration, slots chan struct{}) (release func()) {
	if scheduled != workload.AtSetup {
		return func() {}
	}
	slots <- struct{}{}
	return func() { <-slots }
}

func (g *Generator) recordError(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.statistics.FirstError == "" && !g.isFinished {
		g.statistics.FirstError = err.Error()
	}
}

// allocateLog returns room for somewhat more than the expected records. It touches the pages, so that
// their faults, which are slow in a virtual machine, do not delay a message.
func allocateLog(expectedCount float64, bytesPerRecord int) []byte {
	records := make([]byte, int(expectedCount*1.2+8)*bytesPerRecord)
	host.TouchPages(records)
	return records[:0]
}

// prefetchTail starts to load the end of a log.
func prefetchTail(records []byte) {
	prefetch.Slice(records[max(len(records)-1, 0):])
}

// Connect performs the setup: it returns once the initial clients are connected and subscribed, or at the first failure.
func (g *Generator) Connect() error {
	g.mutex.Lock()
	for _, start := range g.setupActions {
		start(workload.AtSetup)
	}
	g.setupActions = nil
	g.mutex.Unlock()
	for connectionCount := int64(-1); ; {
		if err := host.SleepUntil(g.ctx, host.ReadClock()+setupPollInterval); err != nil {
			return err
		}
		g.mutex.Lock()
		message, waitingCount := g.statistics.FirstError, g.connectingCount+g.countOffline()
		g.statistics.SetupEndTime = host.ReadClock()
		if count := g.connectionCount.Load(); count != connectionCount {
			connectionCount, g.statistics.LastConnectTime = count, g.statistics.SetupEndTime
		}
		g.mutex.Unlock()
		if message != "" {
			return errors.New(message)
		}
		if waitingCount == 0 {
			return nil
		}
	}
}

func (g *Generator) countOffline() int {
	count := g.startedSubscriberCount
	for _, gr := range g.groups {
		count -= gr.onlineCount
	}
	return count
}

// Start begins the traffic. origin is the value of host.ReadClock at t = 0.
func (g *Generator) Start(origin time.Duration) {
	g.origin.Store(int64(origin))
	g.goroutines.Go(g.runPacer)
}

// GetProgress returns the current counts.
func (g *Generator) GetProgress() Progress {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	progress := g.progress
	progress.ConnectionCount, progress.OfflineCount = g.connectionCount.Load(), int64(g.countOffline())
	if !g.isPacerDone {
		progress.PacingCount = 1
	}
	return progress
}

// GetWatermarks takes time in proportion to the number of clients, so it is for the drain only.
func (g *Generator) GetWatermarks() *Watermarks {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	watermarks := NewWatermarks()
	for _, p := range g.publishers {
		watermarks.addHead(TopicKey{p.class.Index, p.getTopic(), p.headGeneration}, p.head)
	}
	for _, gr := range g.groups {
		for _, s := range gr.subscribers {
			if s.subscription != nil {
				watermarks.addCursor(TopicKey{gr.Class.Index, s.topic, s.generation}, s.subscription.highest)
			}
		}
		for _, m := range gr.members {
			m.addWatermarks(watermarks)
		}
	}
	watermarks.PendingWillCount = g.checkWills().MissingCount
	watermarks.DisconnectedPhoneCount = g.countDisconnectedPhones()
	return watermarks
}

// Finish ends the recording and divides the logs into partitionCount batches. Connections stay open until Close.
func (g *Generator) Finish(partitionCount int) *Statistics {
	g.timer.Close()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFinished = true
	now := g.readTime()
	for _, gr := range g.groups {
		for _, s := range gr.subscribers {
			// A subscribe that the drain never confirmed has failed, even if its timeout has not passed.
			if s.isStarted && s.subscription == nil {
				gr.statistics.SubscribeFailureCount++
			}
			s.detach()
			s.endSubscription(now, false)
		}
		for _, m := range gr.members {
			for _, current := range m.subscriptions {
				current.log.EndTime = now
			}
		}
	}
	g.statistics.Phones.Wills.Merge(g.checkWills())
	g.statistics.Phones.DisconnectedCount = g.countDisconnectedPhones()
	g.batches = make([]audit.Batch, partitionCount)
	for _, p := range g.publishers {
		batch := &g.batches[p.getTopic()%partitionCount]
		batch.Publishers = append(batch.Publishers, &p.log)
	}
	for _, log := range g.subscriptionLogs {
		batch := &g.batches[log.Topic%partitionCount]
		batch.Subscriptions = append(batch.Subscriptions, log)
	}
	return g.statistics
}

// GetBatch returns the logs of one partition. It requires Finish.
func (g *Generator) GetBatch(partitionIndex int) audit.Batch {
	return g.batches[partitionIndex]
}

// Close closes every connection and waits for the generator's goroutines.
func (g *Generator) Close() {
	g.timer.Close()
	g.cancel()
	g.goroutines.Wait()
}
