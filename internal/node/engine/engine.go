// Package engine assembles the tiers of one node into the state machine that a driver runs. The
// socket event loop and the simulator run the same Engine.
package engine

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/quota"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/peer/trunk"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxLocalRoundCount lets a message pass through all of a node's own tiers in one loop iteration,
// and still returns to the sockets if the tiers keep each other busy.
const maxLocalRoundCount = 4

// Config holds a node's identity, dependencies and settings.
type Config struct {
	Self      wire.NodeInfo
	Cluster   wire.Cluster
	Directory wire.Directory
	// FinalizedVersion is the cluster's finalized version at the start. 0 stands for wire.PeerProtocolVersion.
	FinalizedVersion int
	// Seeds are broker addresses, dialed while no broker of the directory is reachable.
	Seeds   []string
	Clock   *stream.Clock
	Network stream.Network
	Random  *rand.Rand
	Logger  *slog.Logger
	// TrunkCount and ExpectsSiblings are those of trunk.Config.
	TrunkCount      int
	ExpectsSiblings bool
	Broker          broker.Config
	Gateway         gateway.Config
	// MaxDrainDuration is that of group.Config.
	MaxDrainDuration time.Duration
	// ListRetentionRules is that of gateway.Dependencies.
	ListRetentionRules func() []wire.RetentionRule
}

// Engine is one node. A tier is nil if the node lacks its role. Only the driver's goroutine may use it.
type Engine struct {
	Links   *link.Manager
	Trunks  *trunk.Trunks
	Routes  *route.Table
	Health  *health.Monitor
	Broker  *broker.Broker
	Ingress *ingress.Ingress
	Egress  *egress.Egress
	Filters *filterfeed.Feeds
	Groups  *group.Groups
	Gateway *gateway.Gateway
	// MQTT needs both the ingress and the egress role.
	MQTT *mqtt.Server

	clock *stream.Clock
	tiers []stream.Machine
	// proposer is Ingress, but is also set on a node with only the egress role.
	proposer *ingress.Ingress
	// memorySharedAt is the time of the last shareMemory.
	memorySharedAt time.Duration
	// memoryLimitBytes is 0 if the broker has its default.
	memoryLimitBytes int64
}

// New builds the tiers for config.Self.Roles.
func New(config Config) *Engine {
	clock, roles, logger := config.Clock, config.Self.Roles, config.Logger
	e := &Engine{clock: clock, memoryLimitBytes: config.Broker.MemoryLimitBytes, Links: link.New(link.Config{
		Self: config.Self, ClusterID: config.Cluster.ID, Directory: config.Directory, FinalizedVersion: config.FinalizedVersion, Seeds: config.Seeds,
		Clock: clock, Network: config.Network, Random: config.Random, Logger: logger,
		ReplicaCount: config.Cluster.ReplicaCount,
	})}
	e.Trunks = trunk.New(trunk.Config{
		Cluster: config.Cluster, Links: e.Links, Clock: clock, Network: config.Network, Random: config.Random, Logger: logger, TrunkCount: config.TrunkCount,
		ExpectsSiblings: config.ExpectsSiblings,
	})
	if roles.Has(wire.RoleBroker) {
		e.Broker = broker.New(broker.Dependencies{
			Cluster: config.Cluster, Clock: clock, Network: config.Network, Links: e.Links, Random: config.Random, Logger: logger,
		}, config.Broker)
		e.tiers = append(e.tiers, e.Broker, quota.NewLedger(clock, e.Links))
	}
	if roles.Has(wire.RoleIngress | wire.RoleEgress) {
		e.Routes = route.New(e.Links, config.Cluster)
	}
	e.Health = health.New(health.Config{Clock: clock, Links: e.Links, Routes: e.Routes, Logger: logger})
	if e.Broker != nil {
		e.Health.Observe(e.Broker.HandleHealthChange)
	}
	if e.Routes == nil {
		return e
	}
	// A node without the ingress role still proposes its subscribers' checkpoints.
	proposer := ingress.New(ingress.Config{Clock: clock, Links: e.Links, Routes: e.Routes, Logger: logger})
	e.tiers, e.proposer = append(e.tiers, proposer), proposer
	if roles.Has(wire.RoleIngress) {
		e.Ingress = proposer
	}
	if roles.Has(wire.RoleEgress) {
		e.Egress = egress.New(egress.Config{
			Clock: clock, Links: e.Links, Routes: e.Routes, Network: config.Network, Random: config.Random, Logger: logger,
		})
		e.Filters = filterfeed.New(filterfeed.Config{Clock: clock, Links: e.Links, Routes: e.Routes, Network: config.Network, Ingress: proposer})
		e.Groups = group.New(group.Config{
			Self: config.Self.ID, Clock: clock, Random: config.Random, Logger: logger, Routes: e.Routes, Ingress: proposer, Egress: e.Egress, Filters: e.Filters,
			MaxDrainDuration: config.MaxDrainDuration, ListRetentionRules: config.ListRetentionRules,
		})
		e.Links.Handle(wire.TypeIdleGroup, e.Groups.HandleIdleGroup)
		e.Links.Handle(wire.TypePurged, func(peer link.Session, body []byte) error {
			return cmp.Or(e.Filters.HandlePurged(body), e.Groups.HandlePurged(peer, body))
		})
		e.tiers = append(e.tiers, e.Egress, e.Filters, e.Groups)
	}
	e.Gateway = gateway.New(gateway.Dependencies{
		Clock: clock, Network: config.Network, Self: config.Self, Cluster: config.Cluster, Logger: logger,
		Links: e.Links, Health: e.Health, Routes: e.Routes, Quotas: quota.NewTable(clock, e.Links),
		Ingress: e.Ingress, Egress: e.Egress, Filters: e.Filters, Groups: e.Groups,
		ListRetentionRules: config.ListRetentionRules,
	}, config.Gateway)
	// The gateway hands work to the other tiers, so it runs first.
	e.tiers = slices.Insert(e.tiers, 0, stream.Machine(e.Gateway))
	if e.Ingress != nil && e.Egress != nil {
		e.MQTT = mqtt.New(e.Gateway, config.Random)
		e.tiers = append(e.tiers, e.MQTT)
	}
	return e
}

// AcceptPeer is the stream.Acceptor for link connections.
func (e *Engine) AcceptPeer(conn stream.Conn) stream.Handler { return e.Trunks.Accept(conn) }

// AcceptClient is the stream.Acceptor for native clients of a node with the ingress or egress role.
func (e *Engine) AcceptClient(conn stream.Conn) stream.Handler { return native.Accept(e.Gateway, conn) }

// CountMessages returns the sum of the messages that each tier has handled.
func (e *Engine) CountMessages() (count uint64) {
	if e.Broker != nil {
		count += e.Broker.CountMessages()
	}
	if e.Ingress != nil {
		count += e.Ingress.CountMessages()
	}
	if e.Egress != nil {
		count += e.Egress.CountMessages()
	}
	return count
}

// Poll implements stream.Machine.
func (e *Engine) Poll() time.Duration {
	e.shareMemory()
	e.Links.SetServing(e.isServing())
	linkDeadline := e.Links.Poll()
	e.Trunks.Poll()
	if e.Routes != nil {
		e.Routes.Poll(e.clock.Now)
	}
	linkDeadline = min(linkDeadline, e.Health.Poll())
	for range maxLocalRoundCount {
		e.Links.DeliverLocalFrames()
		deadline := linkDeadline
		for _, tier := range e.tiers {
			deadline = min(deadline, tier.Poll())
		}
		if !e.Links.HasLocalFrames() {
			return min(deadline, e.flushFrames())
		}
	}
	e.flushFrames()
	return e.clock.Now
}

// isServing reports whether a client, or a request that has none, depends on this node's links.
func (e *Engine) isServing() bool {
	if e.Gateway == nil {
		return false
	}
	hasFeeds := e.Egress != nil && (e.Egress.HasTopics() || e.Filters.HasFeeds())
	return e.Gateway.HasClients() || e.proposer.HasPendingProposals() || hasFeeds
}

// flushFrames passes the frames that tunnels and paced links hold to the driver, and returns the next deadline.
func (e *Engine) flushFrames() time.Duration {
	e.Trunks.Flush()
	return e.Links.FlushDueFrames()
}
