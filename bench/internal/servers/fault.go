package servers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

const (
	// lookupLeadTime lets the replicas of replica_of be known by the time the fault starts.
	lookupLeadTime = 200 * time.Millisecond
	lookupTimeout  = 3 * time.Second
)

// faultKinds maps the actions of a workload's server faults.
var faultKinds = map[string]devcluster.FaultKind{
	workload.ActionKill: devcluster.FaultKill, workload.ActionRestart: devcluster.FaultRestart,
	workload.ActionPause: devcluster.FaultPause, workload.ActionIsolate: devcluster.FaultPartition,
}

// ApplyFaults applies the server faults of the plan and returns after the last has ended. origin is
// the host's clock at t = 0. It calls announce as each fault starts, and returns the faults that failed.
func (c *Cluster) ApplyFaults(ctx context.Context, plan *workload.Plan, origin time.Duration, announce func(description string)) error {
	var running errgroup.Group
	var errs []error
	for _, fault := range plan.Faults {
		if fault.Action == workload.ActionDisconnect {
			continue
		}
		if host.SleepUntil(ctx, origin+fault.Start-lookupLeadTime) != nil {
			break
		}
		units, err := c.selectUnits(ctx, plan, fault)
		if err != nil {
			errs = append(errs, fmt.Errorf("fault %d (%s %s at %s): %w", fault.Index, fault.Action, fault.Target, fault.Start, err))
			continue
		}
		for i, unit := range units {
			var names []string
			for _, n := range unit.nodes {
				n.faultEnd, names = fault.Ends[i], append(names, cmp.Or(unit.processName, n.Name))
			}
			running.Go(func() error {
				description := fault.Action + " " + strings.Join(names, ", ")
				if err := host.SleepUntil(ctx, origin+fault.Start); err != nil {
					return err
				}
				announce(fmt.Sprintf("%s at t=%s for %s", description, fault.Start, fault.Ends[i]-fault.Start))
				if err := unit.applyFault(ctx, faultKinds[fault.Action], origin+fault.Ends[i]); err != nil {
					return fmt.Errorf("fault %d (%s): %w", fault.Index, description, err)
				}
				return nil
			})
		}
	}
	return errors.Join(append(errs, running.Wait())...)
}

func (n *node) isFreeOfFaults() bool {
	if !n.faultMutex.TryLock() {
		return false
	}
	n.faultMutex.Unlock()
	return true
}

// faultUnit is a node or a machine that fails as one.
type faultUnit struct {
	nodes []*node
	// processName, if set, limits the fault to that node of a `hivelane serve`.
	processName string
}

// faultCandidate is a process that a fault may select.
type faultCandidate struct {
	*node
	processName string
}

// selectUnits returns the faulted nodes or machines.
func (c *Cluster) selectUnits(ctx context.Context, plan *workload.Plan, fault *workload.PlannedFault) ([]faultUnit, error) {
	if fault.Action == workload.ActionIsolate && !c.hasPeerProxy {
		return nil, errors.New("the servers of this target cannot be isolated")
	}
	candidates, err := c.listCandidates(ctx, plan, fault)
	if err != nil {
		return nil, err
	}
	var units []faultUnit
	for _, candidate := range candidates {
		unit := faultUnit{nodes: []*node{candidate.node}}
		switch {
		case fault.Target == workload.TargetMachine:
			unit.nodes = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Machine != candidate.Machine })
		// No network separates the nodes of a host, so the host is isolated as a whole.
		case candidate.IsHost() && fault.Action != workload.ActionIsolate:
			unit.processName = candidate.processName
		}
		isSelected := slices.ContainsFunc(units, func(other faultUnit) bool { return other.nodes[0] == unit.nodes[0] })
		if isSelected || slices.ContainsFunc(unit.nodes, func(n *node) bool { return n.faultEnd > fault.Start }) {
			continue
		}
		units = append(units, unit)
		if len(units) == len(fault.Ends) {
			return units, nil
		}
	}
	return nil, fmt.Errorf("target_count=%d, but only %d have no active fault", len(fault.Ends), len(units))
}

// listCandidates returns the nodes that the fault may select, in order of preference.
func (c *Cluster) listCandidates(ctx context.Context, plan *workload.Plan, fault *workload.PlannedFault) ([]faultCandidate, error) {
	var candidates, processes []faultCandidate
	role := fault.Target
	if role == workload.TargetMachine || fault.ReplicaOf != nil {
		role = devcluster.RoleBroker
	}
	for _, n := range c.nodes {
		for _, p := range n.processes {
			if slices.Contains(p.roles, role) {
				processes = append(processes, faultCandidate{n, p.name})
			}
		}
	}
	if fault.ReplicaOf == nil {
		random := plan.NewRandom(workload.PurposeFaultTarget, fault.Index, 0)
		for _, candidate := range processes {
			candidates = slices.Insert(candidates, random.DrawIndex(len(candidates)+1), candidate)
		}
		return candidates, nil
	}
	if c.findReplicas == nil {
		return nil, errors.New("replica_of is set, but this target has no replicas")
	}
	generation, _ := fault.ReplicaOf.GetGeneration(0, fault.Start)
	topic := fault.ReplicaOf.FormatTopic(0, generation)
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	names, err := c.findReplicas(ctx, topic)
	if err != nil {
		return nil, fmt.Errorf("find the replicas of topic %q: %w", topic, err)
	}
	for i, name := range names {
		if index := slices.IndexFunc(processes, func(p faultCandidate) bool { return p.processName == name }); index >= 0 {
			candidates = append(candidates, processes[index])
		} else if i == 0 {
			return nil, fmt.Errorf("topic %q has no known leader: %q", topic, name)
		}
	}
	return candidates, nil
}

// applyFault holds the fault on the nodes of one unit until the host's clock reaches end.
func (u faultUnit) applyFault(ctx context.Context, kind devcluster.FaultKind, end time.Duration) error {
	if u.processName != "" {
		return applyProcessFault(ctx, kind, u.nodes[0], u.processName, end)
	}
	var processes []*devcluster.Node
	for _, n := range u.nodes {
		n.faultMutex.Lock()
		defer n.faultMutex.Unlock()
		processes = append(processes, n.Node)
		if kind.StopsProcess() && n.IsRunning() {
			n.readUsage() // The counters of the process end with it.
			n.isStopped.Store(true)
		}
	}
	endFault, err := devcluster.Fault{Kind: kind}.Start(ctx, processes...)
	if err != nil {
		return err
	}
	err = host.SleepUntil(ctx, end)
	if err != nil && kind.StopsProcess() {
		return err // The run has ended, so the nodes are not started again.
	}
	if err := errors.Join(err, endFault()); err != nil {
		return err
	}
	for _, n := range u.nodes {
		n.isStopped.Store(false)
	}
	return nil
}
