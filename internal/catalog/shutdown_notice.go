package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/wire"
)

// A node serves clients before the catalog lists it, so a shutdown cannot take the nodes to drain from the catalog
// alone. But each node starts by asking some broker. If the shutdown has drained that broker, the node admits no
// client. Otherwise the broker names the node when it is drained.

const (
	// startRecordLifetime is the time within which a started node opens its session with the catalog's leader.
	startRecordLifetime = time.Minute
	// shutdownProbeInterval spaces the requests of a node that has started during a shutdown.
	shutdownProbeInterval = 200 * time.Millisecond
)

type startRecord struct {
	node      wire.NodeInfo
	expiresAt time.Time
}

// shutdownNotice is guarded by Agent.mutex.
type shutdownNotice struct {
	// isAnnounced is set once a shutdown has drained this node. isReported is set while other brokers say that of
	// themselves to this starting node.
	isAnnounced, isReported bool
	// starts is indexed by name.
	starts map[string]startRecord
}

func (n *shutdownNotice) removeExpiredStarts() {
	maps.DeleteFunc(n.starts, func(_ string, start startRecord) bool { return time.Now().After(start.expiresAt) })
}

func (n *shutdownNotice) recordStart(node wire.NodeInfo) {
	if n.starts == nil {
		n.starts = map[string]startRecord{}
	}
	if _, exists := n.starts[node.Name]; !exists {
		n.removeExpiredStarts()
	}
	n.starts[node.Name] = startRecord{node, time.Now().Add(startRecordLifetime)}
}

// AnnounceShutdown keeps the nodes that start from now on from serving clients. It returns those that have started
// recently.
func (a *Agent) AnnounceShutdown() (startedNodes []wire.NodeInfo) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.shutdown.isAnnounced = true
	a.shutdown.removeExpiredStarts()
	for _, start := range a.shutdown.starts {
		startedNodes = append(startedNodes, start.node)
	}
	return startedNodes
}

// isShutdownWitness excludes a broker of this machine that reports none, since it may have restarted with this node.
func (a *Agent) isShutdownWitness(result *reply[description]) bool {
	return a.isOtherMember(result) && (result.body.IsShuttingDown || result.sender.Node.Machine != a.config.Self.Machine)
}

// updateReportedShutdown asks again if only this machine has answered.
func (a *Agent) updateReportedShutdown(ctx context.Context, replies []reply[description]) {
	if a.hasOtherMember(replies) {
		if !slices.ContainsFunc(replies, func(result reply[description]) bool { return a.isShutdownWitness(&result) }) {
			replies = a.describePeers(ctx, a.sampleAddresses(), a.isShutdownWitness)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.shutdown.isReported = slices.ContainsFunc(replies, func(result reply[description]) bool {
			return result.body.IsShuttingDown
		})
	}
}

// IsShutdownReported reports whether WaitWhileShuttingDown would wait.
func (a *Agent) IsShutdownReported() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.shutdown.isReported
}

// WaitWhileShuttingDown follows WaitForCluster. It returns once a broker has answered without a shutdown, so a process
// that an earlier shutdown has left behind delays no start.
func (a *Agent) WaitWhileShuttingDown(ctx context.Context) error {
	for a.IsShutdownReported() {
		if !wakeup.Wait(ctx, shutdownProbeInterval, nil) {
			return ctx.Err()
		}
		a.updateReportedShutdown(ctx, a.describePeers(ctx, a.sampleAddresses(), a.isShutdownWitness))
	}
	return nil
}
