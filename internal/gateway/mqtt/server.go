// Package mqtt serves MQTT 3.1.1 and 5 clients on a gateway. It translates to the same producer,
// ingress, egress and filter code as the native protocol; docs/mqtt.md describes the behavior.
//
// A gateway keeps nothing that must survive it. A session is a record on the shard of its client ID,
// which one connection at a time owns, and a will is a record on the shard of its topic. The gateway
// holds both while their connection is open (holds.go). All connections of a session publish as one producer, each with
// higher counters than the one before, so a shard refuses the late publishes of a replaced connection.
//
// A connection consists of parts with one job each. connection.go lists them, and is the place to start reading.
//
// The package is sans-I/O and runs on the driver's goroutine.
package mqtt

import (
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxTimersPerPoll keeps a mass expiry from delaying deliveries.
const maxTimersPerPoll = 64

// Statistics are a Server's counters.
type Statistics struct {
	// ConnectionCount and PersistentSessionCount cover the connections that have been accepted with a CONNACK.
	ConnectionCount        int
	PersistentSessionCount int
	// ClosingCount is the number of closed connections that still publish or save their session.
	ClosingCount int
	// TakeoverCount counts the connections that another one with the same client ID replaced.
	TakeoverCount uint64
	// LostSessionCount counts the sessions that were ended to tell their client of a gap.
	LostSessionCount uint64
	// DroppedPublishCount counts the QoS 0 publishes that the cluster did not acknowledge.
	DroppedPublishCount uint64
	// ExpiredDeliveryCount counts the deliveries that were dropped because their Message Expiry Interval had passed.
	ExpiredDeliveryCount uint64
	// DroppedForbiddenCount counts the publishes that gateway.ForbiddenPublishDrop has discarded.
	DroppedForbiddenCount uint64
}

// Server owns a node's MQTT connections.
type Server struct {
	gateway *gateway.Gateway
	clock   *stream.Clock
	random  *rand.Rand
	// maxPacketBytes limits a client's packet after its CONNECT.
	maxPacketBytes int

	timers timer.Queue[func()]
	// searches has at most one task for each throttled connection and each expired token. A search can take
	// milliseconds, and those of many connections fall due together, so they have a lower class than the other tasks.
	tasks, searches taskQueue
	// connections is indexed by token, from the CONNECT until the session has been released and no publish is unresolved.
	connections map[uint64]*connection
	notices     noticeSink
	holds       holdTable
	batches     batcher
	storm       stormDetector
	// lateSaves has the closed connections whose final save waits for a leader of their shard.
	lateSaves map[wire.ShardID][]*connection
	// clockDeadlines has, by a session's key, the end of its handshakes' recent wait in awaitsClockReading.
	clockDeadlines map[string]time.Duration
	// reconnectLoops is indexed by a session's key.
	reconnectLoops map[string]*reconnectLoop
	// lateBytes is the memory of the closed connections with late publishes.
	lateBytes int64

	// pinRetryingCount closed connections wait to repeat their pins.
	pinRetryingCount int
	// ownWillCount closed connections have an ownWillWait.
	ownWillCount int
	answers      answerBudget

	copies copyTable

	// Scratch space, so that the message path does not allocate.
	name         []byte
	text         []byte
	sessionValue []byte
	headers      wire.Headers
	properties   packet.Properties
	spareAcks    []*pendingAck
	spareMaps    spareMaps

	recordScratch  recordScratch
	commandScratch []byte

	statistics Statistics
}

// New returns a Server on a gateway that has both ingress and egress.
func New(host *gateway.Gateway, random *rand.Rand) *Server {
	s := &Server{
		gateway: host, clock: host.Clock, random: random, connections: make(map[uint64]*connection),
		maxPacketBytes: host.GetMaxRequestBytes(), lateSaves: make(map[wire.ShardID][]*connection),
		clockDeadlines: make(map[string]time.Duration), batches: batcher{open: make(map[wire.ShardID]*recordBatch)},
		reconnectLoops: make(map[string]*reconnectLoop),
	}
	s.notices.initialize(s)
	s.tasks.job = stream.Job{Class: stream.Handshake, RunStep: s.tasks.runNext}
	s.searches.job = stream.Job{Class: stream.CatchUp, RunStep: s.searches.runNext}
	return s
}

// GetStatistics returns the current counters.
func (s *Server) GetStatistics() Statistics { return s.statistics }

// Accept is the stream.Acceptor for MQTT connections.
func (s *Server) Accept(conn stream.Conn) stream.Handler { return newConnection(s, conn) }

// Poll runs the timers and returns the next deadline. They call the tiers that were polled before this
// one, so it asks for another Poll after running any.
func (s *Server) Poll() time.Duration {
	deadline := s.timers.GetDeadline()
	for range maxTimersPerPoll {
		task, isDue := s.timers.TakeExpired(s.clock.Now)
		if !isDue {
			break
		}
		task()
	}
	return deadline
}

// taskQueue runs functions as the steps of a job.
type taskQueue struct {
	job     stream.Job
	waiting fifo.Queue[func()]
}

func (q *taskQueue) runNext() (hasMoreWork bool) {
	q.waiting.Pop()()
	return q.waiting.Len() > 0
}

func (s *Server) addTask(q *taskQueue, task func()) {
	q.waiting.Push(task)
	s.gateway.Network.Schedule(&q.job)
}

func (s *Server) scheduleSearch(search func()) { s.addTask(&s.searches, search) }

// schedule runs task after delay, and never inside the call of another tier.
func (s *Server) schedule(delay time.Duration, task func()) {
	if delay <= 0 {
		s.addTask(&s.tasks, task)
	} else {
		s.timers.Add(s.clock.Now+delay, task)
	}
}

// schedulePeriodic is schedule with a random part, so that clients that connected together drift apart,
// and with a coarse time, so that timers share wake-ups.
func (s *Server) schedulePeriodic(interval time.Duration, task func()) {
	const granularity = 20 * time.Millisecond
	s.timers.Add((s.clock.Now + interval - time.Duration(s.random.Int64N(int64(interval/4)))).Truncate(granularity), task)
}

// drawID returns a random value that is not zero.
func (s *Server) drawID() uint64 { return s.random.Uint64() | 1 }
