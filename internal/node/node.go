// Package node assembles one process of a cluster: its ports, its catalog agent, the engine on the
// event loop, and the admin interface.
//
// A node binds every port first, so that a conflict is reported before it joins. It then learns the
// cluster from the catalog, builds the engine and accepts clients. Only the loop
// touches the engine; everything else here reaches it through callEngine.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/node/savedir"
	"github.com/hivelane/hivelane/internal/wire"
)

var errNotJoined = errors.New(admin.NotJoinedText)

type node struct {
	config Config
	logger *slog.Logger
	self   wire.NodeInfo
	// credentials is the zero value on a node without TLS and authentication.
	credentials auth.Credentials
	dialer      eventloop.PeerDialer

	loop            *eventloop.Loop
	peerPort        *eventloop.PeerPort
	clientListeners []clientListener
	adminListener   net.Listener
	agent           *catalog.Agent
	consumers       *admin.Consumers
	// cluster, and settingsError, the result of catalog.CheckSettings, are set before engine.
	cluster       wire.Cluster
	settingsError error
	// engine is nil until the node has joined.
	engine    atomic.Pointer[engine.Engine]
	rollbacks rollbackObserver
	// saveDirectory is set before engine, on a broker.
	saveDirectory *savedir.Directory
	shutdown      clusterShutdown

	startedAt time.Time
	// reportMutex orders the reports, and guards gaps and gateways.
	reportMutex sync.Mutex
	gaps        gapMonitor
	gateways    gatewayMonitor
	// subscriberLag and consumerList are the latest measurements, or nil. Nobody modifies them.
	subscriberLag atomic.Pointer[subscriberLag]
	consumerList  atomic.Pointer[admin.ConsumerList]

	hasInitialRoutes, isStopping atomic.Bool
	goroutines                   sync.WaitGroup
	// isStopSuspended is set while a drained broker waits for a new admission of its stop.
	isStopSuspended atomic.Bool
	// cleanups run in reverse order when Run returns.
	cleanups []func()
}

// Run runs a node with a resolved config until it fails or ctx ends. In the latter case it hands its
// work to the other nodes first, and returns nil.
func Run(ctx context.Context, config Config) error {
	n := &node{config: config, logger: config.Logger, startedAt: time.Now().UTC().Truncate(time.Millisecond)}
	// The node keeps working during its shutdown, so its parts outlive ctx.
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		endLifetime()
		n.goroutines.Wait()
		for _, cleanup := range slices.Backward(n.cleanups) {
			cleanup()
		}
	}()

	if err := n.loadCredentials(lifetime); err != nil {
		return err
	}
	if err := n.bindPorts(); err != nil {
		return err
	}
	if config.Auth.Directory != "" {
		n.goroutines.Go(func() { n.watchCredentials(lifetime) })
	}
	if err := n.startAgent(); err != nil {
		return err
	}
	n.startHTTPServers(lifetime)
	n.logger.Info("node started", "version", config.Version, "node_id", n.self.ID, "machine", n.self.Machine,
		"peer_address", n.self.Address, "admin_address", n.self.AdminAddress)

	stopRefusals := n.startRefusals()
	defer stopRefusals()
	joinContext, cancelJoin := context.WithCancel(ctx)
	defer cancelJoin()
	context.AfterFunc(n.shutdown.exitContext, cancelJoin)
	cluster, directory, err := n.agent.WaitForCluster(joinContext)
	if err == nil && config.isBroker() {
		err = n.waitForReadableFiles(joinContext)
	}
	switch {
	case n.shutdown.exitContext.Err() != nil:
		n.finishShutdown(lifetime)
		return nil
	case err != nil && ctx.Err() != nil:
		return nil // A node that has not joined has nothing to drain.
	case err != nil:
		return err
	case !n.announceJoin():
		return nil
	}
	n.cluster = cluster
	// Exiting would let one edited file keep every broker down after a power failure.
	n.settingsError = catalog.CheckSettings(config.ExplicitSettings, cluster)
	if n.settingsError != nil {
		n.logger.Error("running with the cluster's settings instead of this node's", "error", n.settingsError)
	}
	n.startEngine(lifetime, cluster, directory, stopRefusals)
	n.goroutines.Go(func() { n.announceReadiness(lifetime) })
	n.goroutines.Go(func() { n.reportProblems(lifetime) })
	if config.servesClients() {
		n.goroutines.Go(func() { n.measureSubscriberLag(lifetime) })
	}
	if config.isBroker() {
		n.goroutines.Go(func() { n.measureConsumerLag(lifetime) })
		n.goroutines.Go(func() { n.watchShutdown(lifetime) })
	}
	if config.Supervision != nil && config.isBroker() {
		n.goroutines.Go(func() { n.answerStopRequest(lifetime) })
		n.goroutines.Go(func() { n.answerKillRequests(lifetime) })
	}

	select {
	case err := <-n.agent.Failed():
		return err
	case err := <-n.rollbacks:
		return err
	case <-n.shutdown.exitContext.Done():
		n.finishShutdown(lifetime)
		return nil
	case <-ctx.Done():
		return n.stopSafely(lifetime)
	}
}

func (n *node) addCleanup(cleanup func()) {
	n.cleanups = append(n.cleanups, cleanup)
}

func (n *node) loadCredentials(ctx context.Context) error {
	if n.config.Auth.Directory != "" {
		n.config.Auth.Logger = n.logger
		credentials, err := auth.Load(ctx, n.config.Auth)
		if err != nil {
			return fmt.Errorf("--credentials: %w", err)
		}
		n.credentials = *credentials
	}
	n.dialer = eventloop.PeerDialer{TLS: n.credentials.PeerTLS, SourceIP: n.config.PeerSource}
	return nil
}

func (n *node) newServiceDialer(service eventloop.Service) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return n.dialer.DialService(ctx, address, service)
	}
}

func newNodeID() wire.NodeID { return wire.NodeID(1 + rand.Uint64N(math.MaxUint64)) }

func (n *node) startAgent() (err error) {
	config := &n.config
	n.self = wire.NodeInfo{
		ID: newNodeID(), Name: config.Name, Roles: config.Roles, Machine: config.Machine, Zone: config.Zone,
		Address: fillBoundAddress(config.Advertise, n.peerPort.GetAddress()),
	}
	n.listenForRings()
	if n.adminListener != nil {
		n.self.AdminAddress = getAdvertisedAddress(fillBoundAddress(config.AdminListen, n.adminListener.Addr().String()), n.self.Address)
	}
	agentConfig := catalog.Config{
		Self: n.self, Bootstrap: config.Bootstrap, Join: config.Join, Cluster: config.Cluster, RepairDelay: config.RepairDelay,
		DialRPC: n.newServiceDialer(eventloop.ServiceCatalogRPC), DialRaft: n.newServiceDialer(eventloop.ServiceCatalogRaft),
		ExplicitSettings: config.ExplicitSettings, HostServesClients: n.hostServesClients(), IsStopping: n.isAboutToExit, Logger: n.logger,
	}
	if config.isBroker() {
		agentConfig.DataDirectory, agentConfig.Restore = config.DataDirectory, config.describeRestore()
		agentConfig.IsSaveOff = config.Broker.Save.Mode == broker.SaveOff
		agentConfig.RPCListener = n.peerPort.GetListener(eventloop.ServiceCatalogRPC)
		agentConfig.RaftListener = n.peerPort.GetListener(eventloop.ServiceCatalogRaft)
	}
	if n.agent, err = catalog.Start(agentConfig); err != nil {
		return err
	}
	n.addCleanup(n.agent.Close)
	return nil
}

func (n *node) startEngine(ctx context.Context, cluster wire.Cluster, directory wire.Directory, stopRefusals func()) {
	n.config.Gateway.Verifier = n.credentials.Verifier
	trunkCount := n.config.TrunkCount
	if n.config.Loop.Rings == nil {
		trunkCount = 0 // A node reaches the owner of a trunk through a ring.
	}
	if n.config.isBroker() {
		n.startSaveDirectory(ctx)
	}
	e := engine.New(engine.Config{
		Self: n.self, Cluster: cluster, Directory: directory, FinalizedVersion: n.agent.GetFinalizedVersion(),
		Seeds: slices.Concat(n.config.Bootstrap, n.config.Join),
		Clock: n.loop.GetClock(), Network: n.loop, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: n.logger,
		TrunkCount: trunkCount, Broker: n.config.Broker, Gateway: n.config.Gateway,
		ExpectsSiblings:  n.config.Supervision != nil && n.config.Supervision.Table.NodeCount.Load() > 1,
		MaxDrainDuration: n.config.computeMaxDrainDuration(), ListRetentionRules: n.agent.ListRetentionRules,
	})
	// A broker of that catalog exits anyway, and any other must keep its replicas.
	if e.Broker == nil {
		n.rollbacks = make(rollbackObserver, 1)
		e.Routes.Observe(n.rollbacks)
	}
	stopRefusals()
	n.engine.Store(e)
	n.peerPort.ServeLinks(n.loop, e.AcceptPeer)
	n.goroutines.Go(func() {
		// Run fails only on a loop that was closed before.
		_ = n.loop.Run(ctx, e)
	})
	if e.Broker != nil {
		n.freezeTimeDuringShutdown(ctx, e.Broker)
		n.agent.AttachUpgradeReporter(func(ctx context.Context) (report assignment.UpgradeReport, err error) {
			err = n.loop.Call(ctx, func() { report = e.Broker.BuildUpgradeReport() })
			return report, err
		})
		n.agent.AttachLinkReporter(n.listUnlinkedBrokers)
		n.agent.AttachGatewayLister(n.listLinkedGateways)
		n.agent.AttachBroker(
			func(ctx context.Context) (report assignment.Report, err error) {
				for isComplete := false; !isComplete && err == nil; {
					err = n.loop.Call(ctx, func() { isComplete = e.Broker.ContinueReport(&report) })
				}
				return report, err
			},
			func(table *assignment.Table) { n.loop.Post(func() { e.Broker.ApplyTable(table) }) },
		)
	}
	// The loop runs this task before those that start the listeners.
	n.agent.AttachBanListener(func(subjects []string, confirm func()) {
		n.loop.Post(func() {
			e.SetBannedSubjects(subjects)
			confirm()
		})
	})
	if e.Gateway != nil {
		n.loop.SetStandby(true)
		n.goroutines.Go(func() { n.waitForRoutes(ctx) })
	}
	n.goroutines.Go(func() { n.serveClients(ctx, e) })
	n.logger.Info("cluster joined", "cluster_id", fmt.Sprintf("%016x", cluster.ID), "shard_count", cluster.ShardCount,
		"shard_keys", cluster.ShardKeys,
		"replica_count", cluster.ReplicaCount, "retention", cluster.Retention)
}

// serveClients admits no client during a shutdown of the cluster, whose stop would lose its latest acknowledgments.
func (n *node) serveClients(ctx context.Context, e *engine.Engine) {
	if len(n.clientListeners) == 0 || n.agent.WaitWhileShuttingDown(ctx) != nil {
		return
	}
	for _, listener := range n.clientListeners {
		listener.Serve(listener.getAcceptor(e))
		n.logger.Info("serving clients", "protocol", listener.protocol, "address", listener.GetAddress())
	}
}

func (n *node) listUnlinkedBrokers(ctx context.Context) ([]wire.NodeInfo, error) {
	var directory wire.Directory
	var ids []wire.NodeID
	// Both are immutable, so the loop does no work per broker.
	if err := n.callEngine(ctx, func(e *engine.Engine) {
		directory, ids = e.Links.GetDirectory(), e.Links.ListUnlinkedBrokers()
	}); err != nil {
		return nil, err
	}
	var unlinked []wire.NodeInfo
	for index := 0; len(ids) > 0; index++ {
		if broker := &directory.Brokers[index]; broker.ID == ids[0] {
			ids = ids[1:]
			if broker.Name != n.self.Name {
				unlinked = append(unlinked, *broker)
			}
		}
	}
	return unlinked, nil
}

// callEngine runs task on the event loop and waits for it.
func (n *node) callEngine(ctx context.Context, task func(e *engine.Engine)) error {
	return n.callEngineWith(ctx, n.loop.Call, task)
}

// callEngineInBackground is callEngine for one step of a scan, which yields to the messages.
func (n *node) callEngineInBackground(ctx context.Context, task func(e *engine.Engine)) error {
	return n.callEngineWith(ctx, n.loop.CallInBackground, task)
}

func (n *node) callEngineWith(
	ctx context.Context, call func(context.Context, func()) error, task func(e *engine.Engine),
) error {
	e := n.engine.Load()
	if e == nil {
		return errNotJoined
	}
	if err := call(ctx, func() { task(e) }); err != nil {
		return fmt.Errorf("call the event loop: %w", err)
	}
	return nil
}
