package control

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// After a large loss, as of a zone, new members are paced: each broker receives them in small steps, and a step waits
// for spare capacity (journal/repair-pacing.md). A broker's share is the mean number of replicas without any failure.
//
//   - A member above its broker's share is work that stays: the repair of one of three zones adds half to each
//     survivor's. It waits for as long as the capacity is lacking, unless only a few machines lack it.
//   - A member within that share refills a new or restarted broker. That relieves the survivors, so it is only slowed.
//
// A shard that lacks a voter does not survive a further fault. So a broker's steps of such shards double while no
// queues form, and keep their size while its backfill finds the sources full, which it does sooner than their reports
// show a queue. Above its share, they grow only within its spare CPU time, and not after a large loss.
//
// A smaller repair is paced only if its receivers may lack the CPU time. The re-creation of a shard never is.

const (
	// A loss is large if its brokers are on several machines, and more than 1/largeLossDivisor of all.
	largeLossDivisor = 8
	// The smallest step gives a broker 1/stepDivisor of its share, rounded up.
	stepDivisor = 24
	// stepInterval lets the reports show the effect of a step. Only a refill whose copies are complete goes faster.
	stepInterval = ReportInterval
	// maxRefillInterval spaces the steps of a refill whose brokers report queues.
	maxRefillInterval = 3 * stepInterval
	// minFastLinksDuration without a reported queue shows spare capacity for work that stays.
	minFastLinksDuration = 3 * ReportInterval
	// Queues on one machine, or on up to 1/noisyMachineDivisor of them, are those machines' own fault. Their shards then
	// need a further fast replica all the more, so they get a step per noisyStepInterval.
	noisyMachineDivisor = 4
	noisyStepInterval   = 10 * time.Second
)

// repairPacer is active from a loss that needs it until its repair, or the refill after it, has no shard left to start.
type repairPacer struct {
	isActive bool
	// hasLargeLoss is as of the last placement.
	hasLargeLoss bool
	// startUptime is the uptime at which isActive was set, and stepUptime that of the latest step of any broker.
	startUptime, stepUptime time.Duration
	// shards get their targets from Controller.groups. They are next examined at nextCheckUptime.
	shards          []pacedShard
	nextCheckUptime time.Duration
	// queueingNames are the brokers that lacked spare capacity at the last check. Views share the slice.
	queueingNames []string
	// repairedCounts has the number of lacking replicas that each broker has got since the last queue, except those
	// while its sources were full. Its next step may add as many.
	repairedCounts map[wire.NodeID]int
}

type pacedShard struct {
	id wire.ShardID
	// receivers are the brokers that get a new member, as indexes of State.Brokers.
	receivers []int
	// lacksReplica is set if the shard's target has a failed member. Otherwise the shard only moves.
	isAboveShare, lacksReplica bool
	// isInStep is set once a step includes the shard. A large step takes several batches.
	isInStep bool
}

// getShareCount returns the mean number of replicas per broker if none had failed, rounded up.
func (s *State) getShareCount() int {
	return (len(s.Shards)*s.Cluster.ReplicaCount + len(s.Brokers) - 1) / len(s.Brokers)
}

// countSelectedMachines takes isSelected by index of State.Brokers.
func (s *State) countSelectedMachines(isSelected []bool) int {
	machines := map[string]bool{}
	for index, broker := range s.Brokers {
		if isSelected[index] {
			machines[broker.Info.Machine] = true
		}
	}
	return len(machines)
}

// isZoneDown reports whether most brokers of zone are Down, on several machines. One machine is no large loss.
func (s *State) isZoneDown(zone string) bool {
	brokerCount := countMatches(s.Brokers, func(broker Broker) bool { return broker.Info.Zone == zone })
	isDown := make([]bool, len(s.Brokers))
	for index, broker := range s.Brokers {
		isDown[index] = broker.Info.Zone == zone && broker.Down
	}
	return zone != "" && isMajority(len(s.listBrokerNames(isDown)), brokerCount) && s.countSelectedMachines(isDown) > 1
}

// hasLargeLoss counts the brokers whose replicas have yet to be copied: those that are Down, absent with their zone, or
// restarted. A repaired broker starts no large loss. It stays part of its own, or of its zone's, to pace its return.
func (c *Controller) hasLargeLoss(view *View) bool {
	state := view.state
	isAffected := make([]bool, len(state.Brokers))
	for index, broker := range state.Brokers {
		mayReturn := broker.Down && !broker.Lost && !broker.Draining
		isAffected[index] = mayReturn && (c.pacer.hasLargeLoss || state.isZoneDown(broker.Info.Zone))
	}
	for id := range state.iterateShardIDs() {
		// Neither a re-creation nor a repair that lacks the memory copies anything.
		if c.noRoomShards[id] || view.isTerminated(id) {
			continue
		}
		for _, member := range state.Shards[id].Members {
			broker := view.getBrokerOf(member)
			isAbsent := !view.IsLive(broker.Info.ID) && c.awaitsZone(broker, c.getSilence(broker.Info.ID))
			if broker.Info.ID != member.Node || broker.Down || isAbsent {
				isAffected[view.nodes[member.Node].brokerIndex] = true
			}
		}
	}
	affectedCount := len(state.listBrokerNames(isAffected))
	return largeLossDivisor*affectedCount > len(state.Brokers) && state.countSelectedMachines(isAffected) > 1
}

// countTargetReplicas returns the number of target members by index of State.Brokers.
func (v *View) countTargetReplicas() []int {
	replicaCounts := make([]int, len(v.state.Brokers))
	for id := range v.state.iterateShardIDs() {
		for _, member := range v.state.Shards[id].Target {
			replicaCounts[v.nodes[member.Node].brokerIndex]++
		}
	}
	return replicaCounts
}

// countSpareReplicas returns how many further replicas keep a broker with replicaCount within maxBusyPercent. It is a
// lower bound, since a loop makes larger batches as it gets busier.
func (v *View) countSpareReplicas(broker wire.NodeID, replicaCount int) int {
	busyPercent := max(v.nodes[broker].report.BusyPercent, 1)
	return replicaCount * (maxBusyPercent - busyPercent) / busyPercent
}

// overloadsReceiver reports whether the pending repairs would raise a broker's work by more than 1/largeLossDivisor,
// and above maxBusyPercent. One machine's replicas stay in its zone, which may be small. replicaCounts is by broker.
func (c *Controller) overloadsReceiver(view *View, replicaCounts []int) bool {
	addedCounts := make([]int, len(replicaCounts))
	isDown := func(member wire.Member) bool { return view.getBrokerOf(member).Down }
	for _, id := range c.pendingShards {
		for _, s := range c.groups[id] {
			_, exists := view.findMember(id, s)
			addedCounts[s.broker] += countIf(!exists && slices.ContainsFunc(view.state.Shards[id].Target, isDown))
		}
	}
	for index, broker := range view.state.Brokers {
		count, addedCount := replicaCounts[index], addedCounts[index]
		if count > 0 && largeLossDivisor*addedCount > count && addedCount > view.countSpareReplicas(broker.Info.ID, count) {
			return true
		}
	}
	return false
}

// separatePacedShards moves the shards that get a new member from pendingShards to the pacer, if that is active.
func (c *Controller) separatePacedShards(view *View) {
	state, pacer, hasLargeLoss := view.state, &c.pacer, c.hasLargeLoss(view)
	replicaCounts := view.countTargetReplicas()
	if !pacer.isActive {
		if !hasLargeLoss && !c.overloadsReceiver(view, replicaCounts) {
			return
		}
		*pacer = repairPacer{isActive: true, startUptime: c.uptime, repairedCounts: map[wire.NodeID]int{}}
	}
	pacer.shards, pacer.hasLargeLoss = nil, hasLargeLoss
	c.pendingShards = slices.DeleteFunc(c.pendingShards, func(id wire.ShardID) bool {
		isFailed := func(member wire.Member) bool { return !view.IsLive(member.Node) || view.getBrokerOf(member).Down }
		shard := pacedShard{id: id, lacksReplica: slices.ContainsFunc(state.Shards[id].Target, isFailed)}
		for _, s := range c.groups[id] {
			if _, exists := view.findMember(id, s); exists {
				continue
			}
			shard.receivers = append(shard.receivers, s.broker)
			isPredecessor := func(member wire.Member) bool { return view.nodes[member.Node].brokerIndex == s.broker }
			if !slices.ContainsFunc(state.Shards[id].Target, isPredecessor) {
				replicaCounts[s.broker]++
				shard.isAboveShare = shard.isAboveShare || replicaCounts[s.broker] > state.getShareCount()
			}
		}
		if len(shard.receivers) > 0 {
			pacer.shards = append(pacer.shards, shard)
		}
		return len(shard.receivers) > 0
	})
	slices.SortStableFunc(pacer.shards, func(first, second pacedShard) int {
		return countIf(c.returnsLeadership(second)) - countIf(c.returnsLeadership(first))
	})
	pacer.isActive = hasLargeLoss || c.isRebalancePending || len(pacer.shards) > 0
}

// returnsLeadership reports whether a refill gives shard its preferred leader. Those shards go first: each relieves a
// survivor of a leadership, while any other adds a follower to a survivor's work.
func (c *Controller) returnsLeadership(shard pacedShard) bool {
	return !shard.isAboveShare && shard.receivers[0] == c.groups[shard.id][0].broker
}

// brokerCapacities is the evidence of spare capacity, by index of State.Brokers.
type brokerCapacities struct {
	// isQueueing is set by a report that shows a lack of capacity, for minFastLinksDuration.
	isQueueing []bool
	// isCopying is set while a member is incomplete. A copy takes the capacity that is left, so it lasts long if there is
	// little.
	isCopying []bool
	// spareCounts has the results of countSpareReplicas. It is 0 after a large loss, which can fill the network too.
	spareCounts []int
	// areQueuesLocal is set if isQueueing is confined to the machines that may be noisy.
	areQueuesLocal bool
	// hasCurrentQueue is set by a queue in the latest report. areCurrentQueuesLocal is its areQueuesLocal.
	hasCurrentQueue       []bool
	areCurrentQueuesLocal bool
}

// isRecent reports whether a report at uptime still counts as a lack of capacity. An uptime of 0 stands for no report.
func (c *Controller) isRecent(uptime time.Duration) bool {
	return uptime > 0 && c.uptime-uptime < minFastLinksDuration
}

func (c *Controller) measureCapacities(view *View) *brokerCapacities {
	state := view.state
	isQueueing, isCopying := make([]bool, len(state.Brokers)), make([]bool, len(state.Brokers))
	hasCurrentQueue, spareCounts := make([]bool, len(state.Brokers)), make([]int, len(state.Brokers))
	replicaCounts := view.countTargetReplicas()
	for index, broker := range state.Brokers {
		if o := c.observations[broker.Info.ID]; o != nil && !broker.Down {
			hasCurrentQueue[index] = o.queues.isQueueing()
			if !c.pacer.hasLargeLoss {
				spareCounts[index] = view.countSpareReplicas(broker.Info.ID, replicaCounts[index])
			}
			// A busy loop may still have room, since it makes smaller batches when it has time. So only a queue stops the
			// repair of one machine.
			isFull := c.pacer.hasLargeLoss && c.isRecent(o.queues.fullUptime)
			isQueueing[index] = isFull || c.isRecent(o.queues.queueUptime)
		}
	}
	for id := range state.iterateShardIDs() {
		for _, member := range state.Shards[id].Target {
			node := view.nodes[member.Node]
			// A member of a shard without a majority may never get its state.
			awaitsState := node.isLive && !view.hasAllMessages(id, member) && view.findLeader(id) != nil
			if awaitsState || view.isBackfilling(id, member) {
				isCopying[node.brokerIndex] = true
			}
		}
	}
	maxNoisyCount := max(state.countIncludedMachines()/noisyMachineDivisor, 1)
	return &brokerCapacities{
		isQueueing: isQueueing, isCopying: isCopying, spareCounts: spareCounts, hasCurrentQueue: hasCurrentQueue,
		areQueuesLocal:        state.countSelectedMachines(isQueueing) <= maxNoisyCount,
		areCurrentQueuesLocal: state.countSelectedMachines(hasCurrentQueue) <= maxNoisyCount,
	}
}

// canReceive reports whether the broker with the index receiver may get its member of shard now.
func (c *Controller) canReceive(view *View, capacities *brokerCapacities, shard pacedShard, receiver int) bool {
	o := c.observations[view.state.Brokers[receiver].Info.ID]
	if o == nil {
		return false
	}
	elapsed := c.uptime - o.stepUptime
	// A move has one more replica until its copy ends. CPU time that is spare even during a copy can be used.
	canOverlapCopy := shard.lacksReplica && (!shard.isAboveShare || capacities.spareCounts[receiver] > 0)
	if capacities.isCopying[receiver] && !canOverlapCopy {
		return false
	}
	if !shard.isAboveShare {
		isSlow := func(s slot) bool { return capacities.hasCurrentQueue[s.broker] }
		switch {
		case !capacities.areCurrentQueuesLocal && slices.ContainsFunc(c.groups[shard.id], isSlow):
			return elapsed >= maxRefillInterval
		case capacities.isCopying[receiver]:
			return elapsed >= stepInterval
		}
		return true
	}
	if slices.ContainsFunc(c.groups[shard.id], func(s slot) bool { return capacities.isQueueing[s.broker] }) {
		return capacities.areQueuesLocal && c.uptime-max(o.stepUptime, c.pacer.startUptime) >= noisyStepInterval
	}
	return elapsed >= stepInterval
}

// selectStep sets isInStep for the next shards of each broker that has the capacity.
func (c *Controller) selectStep(view *View) {
	state, pacer, capacities := view.state, &c.pacer, c.measureCapacities(view)
	pacer.queueingNames = state.listBrokerNames(capacities.isQueueing)
	for index, broker := range state.Brokers {
		if capacities.hasCurrentQueue[index] || !capacities.areCurrentQueuesLocal {
			delete(pacer.repairedCounts, broker.Info.ID)
		}
	}
	// Each change costs every broker a table and reports, so the brokers' steps share their changes.
	if slices.Contains(capacities.isCopying, true) && c.uptime-pacer.stepUptime < stepInterval {
		return
	}
	minStepCount := (state.getShareCount() + stepDivisor - 1) / stepDivisor
	receivedCounts, earlierCounts := make([]int, len(state.Brokers)), maps.Clone(pacer.repairedCounts)
	for index, shard := range pacer.shards {
		mustWait := func(receiver int) bool {
			stepCount := minStepCount
			if shard.lacksReplica {
				stepCount += earlierCounts[state.Brokers[receiver].Info.ID]
			}
			if shard.isAboveShare {
				stepCount = min(stepCount, max(capacities.spareCounts[receiver], minStepCount))
			}
			return receivedCounts[receiver] >= stepCount || !c.canReceive(view, capacities, shard, receiver)
		}
		if slices.ContainsFunc(shard.receivers, mustWait) {
			continue
		}
		pacer.shards[index].isInStep = true
		for _, receiver := range shard.receivers {
			receivedCounts[receiver]++
			id := state.Brokers[receiver].Info.ID
			pacer.repairedCounts[id] += countIf(shard.lacksReplica && !view.nodes[id].report.HasFullSources)
		}
	}
	for index, receivedCount := range receivedCounts {
		if receivedCount > 0 {
			c.observations[state.Brokers[index].Info.ID].stepUptime, pacer.stepUptime = c.uptime, c.uptime
		}
	}
}

// planPacedTargets adds the next batch of the current step to change, or starts the next step.
func (c *Controller) planPacedTargets(view *View, change *Change) {
	pacer := &c.pacer
	if len(pacer.shards) == 0 || c.uptime < pacer.nextCheckUptime {
		return
	}
	pacer.nextCheckUptime = c.uptime + batchInterval
	if !slices.ContainsFunc(pacer.shards, func(shard pacedShard) bool { return shard.isInStep }) {
		c.selectStep(view)
	}
	pacer.shards = slices.DeleteFunc(pacer.shards, func(shard pacedShard) bool {
		if !shard.isInStep || len(change.Shards) == maxBatchShardCount {
			return false
		}
		c.planTargetOrDefer(view, shard.id, change)
		return true
	})
}

// describePacedRepair adds a problem to status while shards wait for their step.
func (v *View) describePacedRepair(status *Status) {
	if v.pacedShardCount == 0 {
		return
	}
	advice := "they start as the earlier copies end"
	if len(v.queueingNames) > 0 {
		advice = problem.FormatNames(v.queueingNames) + " have none, so restore or add brokers, or lower the load"
	}
	status.Add(problem.New(problem.ShardsUnderReplicated, "the new replicas of %d shards wait for spare capacity; %s",
		v.pacedShardCount, advice).WithMagnitude("paced", v.pacedShardCount))
}
