// Package gateway holds what every client protocol needs: identity, limits, keepalive, flow control and
// shutdown. Its subpackages native and mqtt are the protocols, and ingress, egress and filterfeed the tiers below them.
//
// What a client holds or publishes is charged to its principal (account.go). When memory (memory.go) or the
// cluster's capacity (overload.go) runs short, the heaviest principals are refused or slowed first.
// The package is sans-I/O and runs on the driver's goroutine.
package gateway

import (
	"log/slog"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/quota"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

// clientsPerPoll bounds each kind of timer work in one Poll; a close costs a system call.
const clientsPerPoll = 32

// Dependencies are the parts of the node that a Gateway uses.
type Dependencies struct {
	Clock   *stream.Clock
	Network stream.Network
	Self    wire.NodeInfo
	Cluster wire.Cluster
	Links   *link.Manager
	Routes  *route.Table
	Health  *health.Monitor
	Quotas  *quota.Table
	// Ingress and Egress are nil on a node without that role.
	Ingress *ingress.Ingress
	Egress  *egress.Egress
	// Filters and Groups are set together with Egress.
	Filters *filterfeed.Feeds
	Groups  *group.Groups
	Logger  *slog.Logger
	// ListRetentionRules returns the cluster's current rules. It is nil on a node without a catalog.
	ListRetentionRules func() []wire.RetentionRule
}

// Statistics are a Gateway's counters, over all protocols.
type Statistics struct {
	ConnectionCount int
	AcceptedCount   uint64
	// RejectedCount counts the connections that were closed for a protocol error or their token.
	RejectedCount uint64
	// TimeoutCount counts the connections that were closed for silence.
	TimeoutCount uint64
	// EvictedCount counts those that were closed for the memory limit.
	EvictedCount uint64
	// MovedCount counts the clients that were asked to move to another gateway.
	MovedCount uint64
	// ThrottledCount counts the waits of heavy publishers during overload.
	ThrottledCount uint64
	// WriteInterval is 0 unless the writes of phones are paced.
	WriteInterval time.Duration
	// MemoryBytes is what the clients hold of ClientLimitBytes, their part of the memory limit.
	MemoryBytes, ClientLimitBytes int64
	// RefusalCounts has the publishes and subscribes that a limit or a permission refused, by wire.Status.
	RefusalCounts [256]uint64
	// ExpiredTokenCount and InvalidTokenCount count the failed authentications.
	ExpiredTokenCount, InvalidTokenCount uint64
	// SubscriptionCount counts the clients' topics, filters and group memberships.
	SubscriptionCount int
	// PublishCount includes RefusedPublishCount. PublishedBytes counts payloads, and DeliveredBytes encoded contents.
	PublishCount, RefusedPublishCount, PublishedBytes, DeliveryCount, DeliveredBytes uint64
	// RetainedReadCount, HistoryReadCount and EventStreamCount count those requests, including refused ones.
	RetainedReadCount, HistoryReadCount, EventStreamCount uint64
	// SkippedMessageCount counts the messages that latest-only subscriptions have replaced by a newer one.
	SkippedMessageCount uint64
	// ResultCounts has the answers of ingress to the clients' publish attempts, by wire.Status.
	ResultCounts [256]uint64
}

// Gateway owns a node's client connections.
type Gateway struct {
	Dependencies
	Samplers Samplers

	config          Config
	publishInterval time.Duration
	// clients has every open connection.
	clients deadlineHeap
	yielded fifo.Queue[*Client]
	// windowPolls has the clients that wait for their send window.
	windowPolls timer.Queue[*Client]
	// tokenRetries repeats the verifications that wait for a key.
	tokenRetries     timer.Queue[func()]
	pendingRefreshes map[*Client]*pendingRefresh

	// accounts has the connected subjects, and bannedSubjects is sorted.
	accounts        map[string]*account
	bannedSubjects  []string
	memory          memoryBudget
	overload        fairQueue
	refusals        fairshare.Refusals
	outdatedReaders []outdatedReader
	// deliveryHeader is the scratch space of BeginDelivery.
	deliveryHeader []byte
	// subscriptionList is that of listSubscriptions.
	subscriptionList []SubscriptionInfo
	disconnections   disconnectionLog
	// announcedStart is the agreed wall clock at the start of the process, as the clients know it.
	announcedStart time.Duration

	pacer      clientPacer
	linger     lingerMeter
	mover      mover
	shedder    shedder
	statistics Statistics
}

// New returns a Gateway. config must be valid.
func New(dependencies Dependencies, config Config) *Gateway {
	config = config.applyDefaults()
	g := &Gateway{
		Dependencies: dependencies, config: config, publishInterval: time.Second / time.Duration(config.MaxPublishRate),
		accounts: make(map[string]*account), pendingRefreshes: make(map[*Client]*pendingRefresh),
	}
	g.Health.Observe(g.handleHealthChange)
	g.memory.cursors.Capacity = maxCursorCount
	g.SetMemoryLimit(config.MemoryLimitBytes)
	return g
}

// GetConfig returns the limits, with their defaults applied.
func (g *Gateway) GetConfig() Config { return g.config }

// GetMaxRequestBytes returns the size limit of an authenticated MQTT client's packet.
func (g *Gateway) GetMaxRequestBytes() int {
	return g.config.MaxPayloadBytes + wire.MaxClientBodyBytes - wire.MaxPayloadBytes
}

// HasClients reports whether any connection is open.
func (g *Gateway) HasClients() bool { return len(g.clients) > 0 }

// GetStatistics returns the current counters.
func (g *Gateway) GetStatistics() Statistics {
	statistics := g.statistics
	statistics.ConnectionCount, statistics.WriteInterval = len(g.clients), g.pacer.interval
	statistics.MemoryBytes, statistics.ClientLimitBytes = g.GetMemoryBytes(), g.memory.clientBytes
	return statistics
}

// Poll runs the clients' timers and returns the next deadline.
func (g *Gateway) Poll() time.Duration {
	for range g.yielded.Len() {
		g.yielded.Pop().resumeReads(pausedToYield)
	}
	g.linger.recordWait(g.Clock.Now, g.Clock.ClientReads.Wait+g.Clock.DeliveryWrites.Wait)
	g.shedder.recordIteration(g.Clock.Now)
	pacingDeadline, moveDeadline := g.paceClients(), g.moveClients()
	g.checkDeadlines()
	g.announceWallClock()
	g.evictClients()
	deadline := min(pacingDeadline, moveDeadline, g.pollSendWindows())
	return min(deadline, g.controlOverload(), g.Quotas.Poll(), g.retryTokens(), g.clients.getDeadline())
}
