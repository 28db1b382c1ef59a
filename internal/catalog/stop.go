package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// A stop is admitted in two queries. After the first, the host sets its claim, which its brokers report as
// assignment.Report.IsStopping until they exit. The second polls all brokers again. Of two hosts that do this at once, at
// least one finds the other's claim and withdraws its own, whichever leaders they ask. The leader's reservation only
// orders the candidates, so that they do not keep refusing each other.
//
// No host waits with its claim set. One whose stop is refused after its drain withdraws the claim too, and needs a new
// admission. So a claim delays other hosts, and the placement, only for a query or a drain.

// stopReservationLifetime ends the reservation of a host that has not stopped after all.
const stopReservationLifetime = 30 * time.Second

// stopReservation names the brokers whose turn it is to stop.
type stopReservation struct {
	// nodes has the processes of the requester and of those brokers. A supervisor's own ID is never live.
	nodes     []wire.NodeID
	names     []string
	expiresAt time.Time
}

// ClaimFunc sets or withdraws a host's claim. Once it has returned, Config.IsStopping of the host's brokers reflects that.
type ClaimFunc = func(isClaimed bool)

func (a *Agent) isStopping() bool {
	return a.hasStopClaim.Load() || a.config.IsStopping != nil && a.config.IsStopping()
}

// ReserveStop returns nil if this broker may stop now: that is safe, no other machine's replicas are incomplete, and no
// other broker is stopping. The broker then counts as stopped until its exit. Otherwise the error gives the reasons.
func (a *Agent) ReserveStop(ctx context.Context) error {
	return a.claimStop(ctx, a.queryLeader, a.hasStopClaim.Store, a.config.Self.Name)
}

// IsDrainedVoter reports whether this broker is drained and still has a vote in the catalog.
func (a *Agent) IsDrainedVoter() bool {
	state, node := a.getState(), a.getRaftNode()
	if state == nil || node == nil {
		return false
	}
	broker, _ := state.FindBroker(a.config.Self.Name)
	return broker.Draining && slices.Contains(node.listVoters(), node.identity.DirectoryID)
}

// ReserveBrokerStop is ReserveStop on behalf of a hung broker. The caller has set that broker's claim, in case it resumes.
func (a *Agent) ReserveBrokerStop(ctx context.Context, name string) error {
	return a.reserveStop(ctx, a.queryLeader, name)
}

// ReserveMachineStop is ReserveStop for all brokers of this broker's machine together.
func (a *Agent) ReserveMachineStop(ctx context.Context, setClaim ClaimFunc) error {
	return a.claimStop(ctx, a.queryLeader, setClaim, a.listMachineBrokers()...)
}

// WithdrawStopClaim undoes ReserveStop.
func (a *Agent) WithdrawStopClaim() { a.hasStopClaim.Store(false) }

// ConfirmStop returns nil if a stop that has begun is still safe: that of this broker, or of its whole machine. The
// claim must be set from before the call.
func (a *Agent) ConfirmStop(ctx context.Context, isOfMachine bool) error {
	q := query{Operation: operationSafeToStop, Names: []string{a.config.Self.Name}}
	if isOfMachine {
		q.Names = a.listMachineBrokers()
	}
	return requireSafeVerdict(ctx, a.queryLeader, q)
}

func (a *Agent) listMachineBrokers() []string {
	names := []string{a.config.Self.Name}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, broker := range a.directory.Brokers {
		if broker.Machine == a.config.Self.Machine {
			names = append(names, broker.Name)
		}
	}
	return names
}

// ReserveStopWithoutAgent is ReserveStop for the named brokers, from a process that is no node. It finds the catalog
// through config.DataDirectory, which is that of one of them. It only reads there, and joins nothing.
func ReserveStopWithoutAgent(ctx context.Context, config Config, setClaim ClaimFunc, names []string) error {
	const sampleCount = 8
	a, directory := newAgent(config), &dataDirectory{path: config.DataDirectory}
	defer a.Close()
	if err := directory.readFile(identityFileName, &a.identity); err != nil {
		return err
	}
	// With the directory's ID, the other brokers would take this process for its voter.
	a.identity.DirectoryID = 0
	addresses := sampleValues(a.seeds, sampleCount)
	// The seeds suffice unless they have been replaced.
	if state, _, _ := directory.loadState(); state != nil {
		a.directory = state.BuildDirectory()
		addresses = removeDuplicates(append(addresses, sampleValues(a.listPeerAddresses(), sampleCount)...))
	}
	knowsLeader := func(result *reply[description]) bool { return result.body.LeaderAddress != "" }
	replies := a.describePeers(ctx, addresses, knowsLeader)
	if len(replies) == 0 || !knowsLeader(&replies[len(replies)-1]) {
		return errNoLeader
	}
	return a.claimStop(ctx, func(ctx context.Context, q query, body any) error {
		_, err := a.call(ctx, queryTimeout, replies[len(replies)-1].body.LeaderAddress, request{Kind: kindQuery, Query: q}, body)
		return err
	}, setClaim, names...)
}

// claimStop leaves the claim set if it returns nil.
func (a *Agent) claimStop(ctx context.Context, queryLeader func(context.Context, query, any) error, setClaim ClaimFunc, names ...string) error {
	if err := a.reserveStop(ctx, queryLeader, names...); err != nil {
		return err
	}
	setClaim(true)
	err := a.reserveStop(ctx, queryLeader, names...)
	if err != nil {
		setClaim(false)
	}
	return err
}

func (a *Agent) reserveStop(
	ctx context.Context, queryLeader func(context.Context, query, any) error, names ...string,
) error {
	request := query{Operation: operationSafeToStop, Names: names, Node: a.config.Self.ID}
	return requireSafeVerdict(ctx, queryLeader, request)
}

// UnsafeStopError is the catalog's refusal of a stop, with its reasons.
type UnsafeStopError struct{ Reasons []string }

func (e *UnsafeStopError) Error() string { return strings.Join(e.Reasons, "; ") }

func requireSafeVerdict(ctx context.Context, queryLeader func(context.Context, query, any) error, q query) error {
	var verdict control.StopVerdict
	if err := queryLeader(ctx, q, &verdict); err != nil {
		return err
	}
	if !verdict.Safe {
		return &UnsafeStopError{verdict.Reasons}
	}
	return nil
}

// includePendingChange returns the view of a poll, with every change that was planned before its reports arrived.
// Such a change can give a replica to a broker whose claim the planner has not seen.
func (l *leader) includePendingChange(result pollResult) (*control.View, error) {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if l.ctx.Err() != nil {
		return nil, errNoLeader
	}
	if result.view.HasState(l.node.fsm.getState()) {
		return result.view, nil
	}
	return l.buildView(result.unresponsive), nil
}

// reserveStop answers ReserveStop. Once the holders of the reservation have exited, the view shows their absence.
func (l *leader) reserveStop(view *control.View, node wire.NodeID, names []string) *control.StopVerdict {
	// Such brokers need no turn. Their claim only keeps the placement from giving them a replica before they exit.
	if view.HoldNothing(names) {
		return &control.StopVerdict{Safe: true, Nodes: names, Reasons: []string{}}
	}
	verdict, nodes := view.CheckRestart(names...), []wire.NodeID{node}
	for _, name := range names {
		if broker, found := l.node.fsm.getState().FindBroker(name); found {
			nodes = append(nodes, broker.Info.ID)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := l.stopReservation
	isOwn := slices.ContainsFunc(holder.names, func(name string) bool { return slices.Contains(names, name) })
	if verdict.Safe && !isOwn && slices.ContainsFunc(holder.nodes, view.IsLive) && time.Now().Before(holder.expiresAt) {
		verdict.Safe, verdict.Reasons = false, append(verdict.Reasons, fmt.Sprintf("broker %q is stopping", holder.names[0]))
	}
	if verdict.Safe {
		l.stopReservation = stopReservation{nodes: nodes, names: names, expiresAt: time.Now().Add(stopReservationLifetime)}
	}
	return verdict
}
