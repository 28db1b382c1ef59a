package servers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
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
			for _, n := range unit {
				n.faultEnd, names = fault.Ends[i], append(names, n.Name)
			}
			running.Go(func() error {
				description := fault.Action + " " + strings.Join(names, ", ")
				if err := host.SleepUntil(ctx, origin+fault.Start); err != nil {
					return err
				}
				announce(fmt.Sprintf("%s at t=%s for %s", description, fault.Start, fault.Ends[i]-fault.Start))
				if err := applyFault(ctx, faultKinds[fault.Action], unit, origin+fault.Ends[i]); err != nil {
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

// selectUnits returns the nodes of each faulted node or machine.
func (c *Cluster) selectUnits(ctx context.Context, plan *workload.Plan, fault *workload.PlannedFault) ([][]*node, error) {
	if fault.Action == workload.ActionIsolate && !c.hasPeerProxy {
		return nil, errors.New("the servers of this target cannot be isolated")
	}
	candidates, err := c.listCandidates(ctx, plan, fault)
	if err != nil {
		return nil, err
	}
	var units [][]*node
	for _, candidate := range candidates {
		unit := []*node{candidate}
		if fault.Target == workload.TargetMachine {
			unit = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Machine != candidate.Machine })
		}
		isSelected := slices.ContainsFunc(units, func(other []*node) bool { return other[0] == unit[0] })
		if isSelected || slices.ContainsFunc(unit, func(n *node) bool { return n.faultEnd > fault.Start }) {
			continue
		}
		if units = append(units, unit); len(units) == len(fault.Ends) {
			return units, nil
		}
	}
	return nil, fmt.Errorf("target_count=%d, but only %d have no active fault", len(fault.Ends), len(units))
}

// listCandidates returns the nodes that the fault may select, in order of preference.
func (c *Cluster) listCandidates(ctx context.Context, plan *workload.Plan, fault *workload.PlannedFault) ([]*node, error) {
	var candidates []*node
	if fault.ReplicaOf == nil {
		role := fault.Target
		if role == workload.TargetMachine {
			role = devcluster.RoleBroker
		}
		random := plan.NewRandom(workload.PurposeFaultTarget, fault.Index, 0)
		for _, n := range c.nodes {
			if n.HasRole(role) {
				candidates = slices.Insert(candidates, random.DrawIndex(len(candidates)+1), n)
			}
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
		if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.Name == name }); index >= 0 {
			candidates = append(candidates, c.nodes[index])
		} else if i == 0 {
			return nil, fmt.Errorf("topic %q has no known leader: %q", topic, name)
		}
	}
	return candidates, nil
}

// applyFault holds the fault on the nodes of one unit until the host's clock reaches end.
func applyFault(ctx context.Context, kind devcluster.FaultKind, unit []*node, end time.Duration) error {
	var processes []*devcluster.Node
	for _, n := range unit {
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
	for _, n := range unit {
		n.isStopped.Store(false)
	}
	return nil
}
