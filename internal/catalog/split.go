package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/wire"
)

// Founders that have lost their data directories look like those of a new cluster, and know no other broker. So the
// members keep calling the brokers on record to which they have no link, and their seeds. A founder listens for such a call before it
// creates a cluster. If no member could reach it then, the same calls later reveal the two clusters to both sides.

const (
	// callInterval spaces the rounds of calls, of which each reaches up to callCount machines and lasts up to requestTimeout.
	callInterval = 400 * time.Millisecond
	callCount    = 4
	// foundingDelay exceeds the longest time between two rounds.
	foundingDelay = requestTimeout + callInterval
	// callerLifetime is how long a call remains evidence.
	callerLifetime = 5 * announceInterval
)

// recordedBroker is the record for which a kindDescribe is sent.
type recordedBroker struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// HasLeader means that the sender's catalog has one.
	HasLeader bool `json:"has_leader,omitempty"`
}

// clusterConflict is a process of another cluster that has the name and address of a broker on record, or that has this
// broker's on its record.
type clusterConflict struct {
	text string
	// isClaim is set in the latter case, if that cluster's catalog has a leader.
	isClaim bool
	seenAt  time.Time
}

// AttachLinkReporter lets the agent call only the brokers that listUnlinked returns. Until then it calls any on record.
func (a *Agent) AttachLinkReporter(listUnlinked func(context.Context) ([]wire.NodeInfo, error)) {
	a.listUnlinked.Store(&listUnlinked)
}

func (a *Agent) runCalls() {
	// seedNodes has the process that last answered at each seed, which can be another name of its address.
	seedNodes := make([]wire.NodeID, len(a.seeds))
	for startedAt := time.Now(); a.ctx.Err() == nil; startedAt = time.Now() {
		a.mutex.Lock()
		brokers := a.directory.Brokers
		a.mutex.Unlock()
		// A broker that has yet to register has no data to protect. In a cold start, hundreds of them would call the
		// founders. These calls need no slot, so they would keep the leader from registering anyone.
		if !slices.ContainsFunc(brokers, func(broker wire.NodeInfo) bool { return broker.Name == a.config.Self.Name }) {
			wakeup.Wait(a.ctx, callInterval, nil)
			continue
		}
		var calls sync.WaitGroup
		unlinked := a.listBrokersToCall()
		for _, members := range sampleValues(selectMachinesToCall(a.config.Self, brokers, unlinked), callCount) {
			calls.Go(func() { a.callMachine(members) })
		}
		for _, index := range sampleValues(a.listVacantSeeds(seedNodes, unlinked), callCount) {
			calls.Go(func() { seedNodes[index] = a.callSeed(a.seeds[index]) })
		}
		calls.Wait()
		wakeup.Wait(a.ctx, callInterval-time.Since(startedAt), nil)
	}
}

func (a *Agent) listBrokersToCall() []wire.NodeInfo {
	if listUnlinked := a.listUnlinked.Load(); listUnlinked != nil {
		ctx, cancel := context.WithTimeout(a.ctx, callInterval)
		defer cancel()
		if brokers, err := (*listUnlinked)(ctx); err == nil {
			return brokers
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(a.directory.Brokers), func(broker wire.NodeInfo) bool { return broker.Name == a.config.Self.Name })
}

// listVacantSeeds returns the indexes of the seeds that belong to no broker on record, as after the founders' removal.
// They can stay so indefinitely, so only observers call them, and brokers that have restarted without a leader.
func (a *Agent) listVacantSeeds(seedNodes []wire.NodeID, unlinked []wire.NodeInfo) (indexes []int) {
	if !a.hasEnteredCluster.Load() || (a.getState() != nil && !a.IsObserver()) {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, seed := range a.seeds {
		isKnown := slices.ContainsFunc(a.directory.Brokers, func(broker wire.NodeInfo) bool {
			return broker.Address == seed || broker.ID == seedNodes[index] && !slices.Contains(unlinked, broker)
		})
		if !isKnown {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// callDirectly returns the header of any answer. A failure on the current route would start a search through other brokers.
func (a *Agent) callDirectly(ctx context.Context, address string, record recordedBroker) header {
	message := request{Kind: kindDescribe, DirectoryVersion: math.MaxUint64, RecordedBroker: record}
	message.onRefusal = bypassAdmission
	target := relayTarget{Address: address}
	conn, sender, err := a.openWhenAdmitted(ctx, a.config.DialRPC, directRoute, target, message, nil)
	if err == nil {
		conn.Close()
	}
	return sender
}

// callSeed returns the process that answers, or 0.
func (a *Agent) callSeed(seed string) wire.NodeID {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	sender := a.callDirectly(ctx, seed, recordedBroker{})
	if a.isForeign(sender) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if time.Since(a.foreignSeedSeenAt) > callerLifetime {
			a.logger.Warn("a seed belongs to another cluster", "address", seed, "other_cluster_id", fmt.Sprintf("%016x", sender.ClusterID))
		}
		a.foreignSeedSeenAt = time.Now()
	}
	return sender.Node.ID
}

// callMachine calls the brokers of one machine in turn, within one requestTimeout. A member that answers calls its
// siblings itself, and may lack its links because of a saturated network, so it gets no further call in that time.
func (a *Agent) callMachine(brokers []wire.NodeInfo) {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	for _, broker := range sampleValues(brokers, len(brokers)) {
		if isMember := a.callRecordedBroker(ctx, broker); isMember || ctx.Err() != nil {
			<-ctx.Done()
			return
		}
	}
}

func (a *Agent) callRecordedBroker(ctx context.Context, broker wire.NodeInfo) (isMember bool) {
	record := recordedBroker{Name: broker.Name, Address: broker.Address, HasLeader: a.HasSession()}
	sender := a.callDirectly(ctx, broker.Address, record)
	if a.isForeign(sender) && record.matches(sender.Node) {
		a.recordConflict(sender.ClusterID, false, fmt.Sprintf("brokers on record run in another cluster, %016x, so their clients and "+
			"this cluster's do not get each other's messages; restart them with empty data directories and --join, or `hivelane remove` them", sender.ClusterID))
	}
	return sender.ClusterID != 0 && sender.ClusterID == a.getIdentity().Cluster.ID
}

func (r recordedBroker) matches(node wire.NodeInfo) bool {
	return r.Name == node.Name && r.Address == node.Address
}

func (a *Agent) isForeign(peer header) bool {
	ownID := a.getIdentity().Cluster.ID
	return ownID != 0 && peer.ClusterID != 0 && peer.ClusterID != ownID
}

// recordCaller notes what a request says about other clusters. It precedes the checks of compatibility.
func (a *Agent) recordCaller(message *request) {
	sender := message.Sender
	if a.isForeign(sender) && message.RecordedBroker.matches(a.config.Self) {
		a.recordConflict(sender.ClusterID, message.RecordedBroker.HasLeader, fmt.Sprintf("another cluster, %016x, has this broker on record, "+
			"so its clients and this cluster's do not get each other's messages; restart the brokers of the unwanted cluster with empty data "+
			"directories and --join, or `hivelane remove` this broker there", sender.ClusterID))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// A gateway is no evidence: it outlives a cluster whose brokers have all lost their directories.
	if a.identity.Cluster.ID == 0 && len(a.config.Bootstrap) > 0 && sender.ClusterID != 0 && sender.Node.Roles.Has(wire.RoleBroker) {
		if _, isKnown := a.callers[sender.Node.Address]; !isKnown {
			a.connectSignal.Notify()
		}
		a.callers[sender.Node.Address] = time.Now()
	}
}

// listCallers returns the addresses of the members of a cluster that have recently called this empty broker.
func (a *Agent) listCallers() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.callers, func(_ string, calledAt time.Time) bool { return time.Since(calledAt) > callerLifetime })
	return slices.Sorted(maps.Keys(a.callers))
}

// checkNoClusterExists returns nil once no member has called for foundingDelay. That time starts when all founders have
// answered, since the network may have been down before. After an error, the founders must be asked again.
func (a *Agent) checkNoClusterExists(hasListened bool) error {
	if callers := a.listCallers(); len(callers) > 0 {
		return fmt.Errorf("no new cluster is created, because the broker at %s has called this one and belongs to an existing cluster", callers[0])
	}
	if hasListened {
		return nil
	}
	a.hasListened = !a.waitForCaller()
	a.connectSignal.Notify()
	return errors.New("listening for the brokers of an existing cluster")
}

// waitForCaller reports whether a member has called within foundingDelay. It counts steps, so that a pause of this process is no listening.
func (a *Agent) waitForCaller() bool {
	const step = 100 * time.Millisecond
	for range foundingDelay / step {
		if len(a.listCallers()) > 0 || !wakeup.Wait(a.ctx, step, nil) {
			break
		}
	}
	return len(a.listCallers()) > 0
}

func (a *Agent) recordConflict(clusterID uint64, isClaim bool, text string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.conflict.seenAt) > callerLifetime {
		a.logger.Error("found a second cluster", "other_cluster_id", fmt.Sprintf("%016x", clusterID), "reason", text)
	} else if a.conflict.isClaim && !isClaim {
		return
	}
	a.conflict = clusterConflict{text: text, isClaim: isClaim, seenAt: time.Now()}
}

func (a *Agent) getConflict() (conflict clusterConflict, isCurrent bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.conflict, time.Since(a.conflict.seenAt) <= callerLifetime
}

// ListProblems returns the problems that only this agent knows of.
func (a *Agent) ListProblems() []problem.Problem {
	if conflict, isCurrent := a.getConflict(); isCurrent {
		return []problem.Problem{problem.New(problem.SecondCluster, "%s", conflict.text)}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.foreignSeedSeenAt) <= callerLifetime {
		// The machine may have been given to another cluster on purpose, so this is only a warning.
		return []problem.Problem{problem.New(problem.Configuration, "--join or --bootstrap lists an address at which another cluster answers, "+
			"whose clients do not get this one's messages; see the log, and correct the list or restart that broker with an empty data directory and --join")}
	}
	return nil
}

// checkUnclaimed fails while another cluster with a working catalog has this broker on record. The broker keeps running,
// because it holds acknowledged messages, but it must not receive that cluster's clients.
func (a *Agent) checkUnclaimed() error {
	if conflict, isCurrent := a.getConflict(); isCurrent && conflict.isClaim {
		return errors.New(conflict.text)
	}
	return nil
}
