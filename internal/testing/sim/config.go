package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// Config describes a cluster, its load and its faults.
type Config struct {
	Seed uint64

	ReplicaCount, ShardCount int
	// ShardKeys excludes IsUpgrading.
	ShardKeys wire.ShardKeys
	// CombinedCount of the brokers also have the ingress and egress roles.
	BrokerCount, CombinedCount int
	GatewayCount, EgressCount  int
	// HostCount, if not 0, spreads the nodes over that many hosts in turn. Otherwise each has its own.
	HostCount int
	// TrunkCount is the number of trunks between two hosts.
	TrunkCount int
	// ZoneCount, if not 0, spreads the hosts over that many zones in turn.
	ZoneCount  int
	Retention  time.Duration
	Broker     broker.Config
	Controller control.Options
	// CatalogDelay bounds the usual delay of a report or a table.
	CatalogDelay time.Duration
	// ReportStallProbability is the chance that a report with a leaderless replica stays the broker's
	// latest for as long as it counts as evidence.
	ReportStallProbability float64
	Network                simnet.Conditions

	ClientCount, TopicCount int
	// CrowdSize more subscriptions make the first topic hot, through a client on each egress node.
	CrowdSize int
	// IdleTopicCount topics with the longest names get one message each, so that a snapshot has several chunks.
	IdleTopicCount int
	// ActionInterval is the mean time between two client actions, such as a burst of publishes.
	ActionInterval  time.Duration
	MaxPayloadBytes int
	// HasPresenceTraffic adds wills, retained messages with an expiry, and filter pins.
	HasPresenceTraffic bool
	// ConditionalWriterCount clients race to read and replace retained messages.
	ConditionalWriterCount int
	// PublishTimeout and Keepalive default to the SDK's.
	PublishTimeout, Keepalive time.Duration
	MQTT                      MQTTConfig

	// Faults are drawn from FaultKinds for FaultPhase, FaultInterval apart on average.
	FaultKinds                      []FaultKind
	FaultPhase                      time.Duration
	FaultInterval, MaxFaultDuration time.Duration
	// TriggerProbability is the chance that a change of a replica's state starts a fault on its broker.
	// This aims faults at the milliseconds in which a group changes its leader or its members.
	TriggerProbability float64
	// FaultsDuringStart begins the faults before the first placement.
	FaultsDuringStart bool
	// IsUpgrading starts the cluster with the previous release's formats, and finalizes it during FaultPhase.
	IsUpgrading bool
	// RunawayKind selects the behavior of FaultRunaway. If it is set, no other client may be refused for memory.
	RunawayKind RunawayKind
	// DiskFaultInterval, if not 0, is the mean time between two faults of the disks, which need Broker.Save.Mode.
	DiskFaultInterval time.Duration
	// ShutdownCount shutdowns of the cluster precede the faults.
	ShutdownCount int
	// MaxLoadDuration, if not 0, bounds the random time that each disk needs for its files after those.
	MaxLoadDuration time.Duration
	// PermitLoss lets more than f replicas of a group crash.
	PermitLoss bool
	// MaxPause, if not 0, is enforced. Each fault then waits for the repair of the one before.
	MaxPause time.Duration
}

// NewDefaultConfig returns a small cluster on a good network, without faults.
func NewDefaultConfig(seed uint64) Config {
	return Config{
		Seed: seed, ReplicaCount: 3, ShardCount: 2, BrokerCount: 4, GatewayCount: 2, Retention: 10 * time.Minute,
		Broker: broker.Config{OnHeap: true}, Controller: control.NewDefaultOptions(), CatalogDelay: time.Millisecond,
		Network:     simnet.NewFastConditions(),
		ClientCount: 3, TopicCount: 4, ActionInterval: 20 * time.Millisecond, MaxPayloadBytes: 200,
	}
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// DrawConfig returns the Config of a seed. Each seed enables only some of the faults, because a run
// with all of them rarely gets far enough with any one.
func DrawConfig(seed uint64) Config {
	c := drawShape(seed)
	if seed%5 == 0 {
		drawHosts(&c)
	}
	return c
}

func drawShape(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 0))
	c := NewDefaultConfig(seed)
	c.ReplicaCount, c.ShardCount = chooseOne(random, 3, 3, 5), chooseOne(random, 1, 1, 2, 3, 6)
	c.BrokerCount, c.CombinedCount = c.ReplicaCount+random.IntN(3), chooseOne(random, 0, 0, 0, 2)
	c.GatewayCount, c.EgressCount = 2+random.IntN(2), chooseOne(random, 0, 0, 3)
	c.Broker.RelayFanOut = chooseOne(random, 0, 1, 2)
	c.Retention = chooseOne(random, time.Second, 4*time.Second, 10*time.Minute, 10*time.Minute)
	c.ClientCount, c.TopicCount = 2+random.IntN(5), 1+random.IntN(8)
	c.MaxPayloadBytes = chooseOne(random, 32, 200, 200, 3000, 40_000)
	c.Network.SplitProbability = chooseOne(random, 0, 0.05, 0.4)
	c.FaultPhase = chooseOne(random, 2*time.Second, 5*time.Second, 10*time.Second)
	c.FaultInterval = chooseOne(random, 100*time.Millisecond, 400*time.Millisecond, 1500*time.Millisecond)
	c.MaxFaultDuration = chooseOne(random, 600*time.Millisecond, 2*time.Second, 6*time.Second)

	c.IsUpgrading = seed%3 == 0

	switch seed % 16 {
	case 0:
		drawStaleReportConfig(random, &c)
		return c
	case 1:
		drawTransferConfig(random, &c)
		return c
	case 15:
		drawRunawayConfig(random, &c)
		return c
	}
	if random.IntN(6) == 0 {
		c.MaxPause, c.MaxFaultDuration, c.CombinedCount = 2*time.Second, 5*time.Second, 0
		c.FaultKinds = []FaultKind{FaultKill, FaultPowerOff, FaultPause, FaultIsolate, FaultIsolateOneWay, FaultClockStep, FaultDrain, FaultDelay, FaultCap}
		c.MaxPayloadBytes = min(c.MaxPayloadBytes, 3000)
		return c
	}
	if random.IntN(6) == 0 {
		drawMembershipConfig(random, &c)
		return c
	}
	if random.IntN(3) == 0 {
		drawElectionConfig(random, &c)
		return c
	}
	drawHostileConfig(random, &c)
	c.ActionInterval = c.FaultPhase / time.Duration(chooseOne(random, 30, 150, 400))
	return c
}

// drawMembershipConfig concentrates on the catalog: many shards that move for a long time, and reports
// of different ages.
func drawMembershipConfig(random *rand.Rand, c *Config) {
	c.ShardCount, c.GatewayCount, c.EgressCount, c.ClientCount, c.TopicCount = 6, 2, 0, 2, 8
	c.MaxPayloadBytes, c.ActionInterval, c.PermitLoss = 200, 200*time.Millisecond, random.IntN(3) == 0
	c.FaultKinds = []FaultKind{FaultKill, FaultKill, FaultDrain, FaultPause, chooseOne(random, FaultPause, FaultIsolate, FaultScaleOut, FaultCatalogOutage)}
	c.FaultPhase, c.FaultInterval = 20*time.Second, chooseOne(random, 300*time.Millisecond, time.Second)
	c.MaxFaultDuration, c.TriggerProbability = chooseOne(random, 3*time.Second, 10*time.Second), chooseOne(random, 0, 0.005)
	c.CatalogDelay = chooseOne(random, time.Millisecond, 100*time.Millisecond, 500*time.Millisecond)
}

// drawStaleReportConfig concentrates on the catalog's evidence: a group is repaired and fails again while
// the latest reports of some members are from the election before.
func drawStaleReportConfig(random *rand.Rand, c *Config) {
	c.ReplicaCount, c.BrokerCount, c.ShardCount = 3, chooseOne(random, 3, 3, 4, 5), chooseOne(random, 1, 3)
	c.CombinedCount, c.EgressCount, c.Retention, c.MaxPayloadBytes, c.ActionInterval = 0, 0, 10*time.Minute, 200, 100*time.Millisecond
	c.FaultKinds = []FaultKind{FaultKill, FaultKill, chooseOne(random, FaultKill, FaultDrain, FaultResetAndIsolate)}
	c.FaultPhase, c.FaultInterval, c.MaxFaultDuration = 20*time.Second, 150*time.Millisecond, chooseOne(random, 20*time.Millisecond, 500*time.Millisecond)
	c.ReportStallProbability, c.Network.DialTimeout = chooseOne(random, 0.3, 0.7), 20*time.Millisecond
	c.Controller.RebalanceDelay = 100 * time.Millisecond
}

// drawTransferConfig concentrates on snapshots and backfills: each has several parts and takes long enough
// for the next fault to strike during it.
func drawTransferConfig(random *rand.Rand, c *Config) {
	drawElectionConfig(random, c)
	c.IdleTopicCount, c.MaxPayloadBytes, c.PermitLoss = chooseOne(random, 0, 600), 3000, false
	c.Network.BytesPerSecond, c.ActionInterval = chooseOne(random, 0, 8<<20), 10*time.Millisecond
	c.FaultKinds = append(c.FaultKinds, FaultKill, FaultKill, FaultDrain, FaultResetAndIsolate)
	c.ReportStallProbability = chooseOne(random, 0, 0.05)
}

// drawElectionConfig concentrates on the group protocol: one shard that changes its leader and its
// members many times a second, on a network that leaves its logs different.
func drawElectionConfig(random *rand.Rand, c *Config) {
	c.ShardCount, c.GatewayCount, c.EgressCount, c.ClientCount, c.TopicCount = 1, 2, 0, 3, 1+random.IntN(2)
	c.BrokerCount, c.Retention = c.ReplicaCount+chooseOne(random, 0, 1, 2, 3), 10*time.Minute
	c.MaxPayloadBytes, c.ActionInterval = chooseOne(random, 32, 32, 32, 32, 32, 200_000), 30*time.Millisecond
	c.FaultKinds = []FaultKind{FaultResetConnections, FaultResetAndIsolate, FaultCutLink}
	for _, kind := range []FaultKind{FaultResetAndIsolate, FaultCutLink, FaultSplit, FaultPause, FaultDrain, FaultDrain, FaultKill, FaultCatalogDelay, FaultDelay} {
		c.FaultKinds = append(c.FaultKinds, slices.Repeat([]FaultKind{kind}, random.IntN(3))...)
	}
	c.FaultPhase, c.FaultInterval = 4*time.Second, chooseOne(random, 40*time.Millisecond, 100*time.Millisecond, 250*time.Millisecond)
	c.MaxFaultDuration, c.TriggerProbability = chooseOne(random, 200*time.Millisecond, 600*time.Millisecond), chooseOne(random, 0.02, 0.1, 0.3)
	c.Network.Jitter, c.Network.DialTimeout = chooseOne(random, time.Millisecond, 8*time.Millisecond), 20*time.Millisecond
	c.Network.StallProbability, c.Network.MaxStall = chooseOne(random, 0, 0.02, 0.1), 100*time.Millisecond
	c.PermitLoss = random.IntN(4) == 0
	c.Controller = control.Options{RepairDelay: 100 * time.Millisecond, MassFailureDelay: time.Second}
}

func drawHostileConfig(random *rand.Rand, c *Config) {
	for len(c.FaultKinds) == 0 {
		for _, kind := range allFaultKinds {
			for range chooseOne(random, 0, 0, 0, 1, 1, 3) {
				c.FaultKinds = append(c.FaultKinds, kind)
			}
		}
	}
	c.TriggerProbability = chooseOne(random, 0, 0.01, 0.05, 0.2)
	c.FaultsDuringStart, c.PermitLoss = random.IntN(10) == 0, random.IntN(5) == 0
	c.PublishTimeout = chooseOne(random, 0, 0, 300*time.Millisecond, 2*time.Second, 2*time.Minute)
	c.Network.Jitter = chooseOne(random, 100*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)
	c.Network.StallProbability, c.Network.MaxStall = chooseOne(random, 0, 0.002, 0.02), 200*time.Millisecond
	c.Network.WindowBytes = chooseOne(random, 2<<10, 32<<10, 256<<10)
	if c.Seed%5 == 0 {
		c.Network.WriteCost = 300 * time.Microsecond // Exceeds every quantum, so bytes stay queued across iterations.
	}
	if random.IntN(4) > 0 {
		delay := chooseOne(random, 200*time.Millisecond, time.Second)
		c.Controller = control.Options{RepairDelay: delay, MassFailureDelay: 3 * delay, RebalanceDelay: delay / 2, MaxRebalanceDelay: 2 * delay}
	}
	switch random.IntN(30) {
	case 0:
		// Faults that outlast every record of a producer.
		c.FaultPhase, c.FaultInterval, c.MaxFaultDuration = 40*time.Second, 5*time.Second, 6*time.Minute
	case 4, 5:
		c.CrowdSize, c.MaxPayloadBytes, c.FaultPhase = 300, min(c.MaxPayloadBytes, 200), 2*time.Second
	case 6:
		// Enough egress nodes for a relay to redirect to its own children.
		c.CrowdSize, c.EgressCount, c.Broker.RelayFanOut, c.FaultPhase = 24, 22, 1, 2*time.Second
	case 7:
		c.IdleTopicCount, c.ShardCount = 300, 1
	case 1, 2, 3:
		c.Retention, c.MaxPayloadBytes = 4*time.Second, 40_000
		c.Broker.MemoryLimitBytes, c.Broker.TopicQuotaBytes = chooseOne[int64](random, 2<<20, 8<<20), chooseOne[int64](random, 0, 200<<10)
	}
}
