package control

import (
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/placement"
)

// yieldMachineCount machines take about 0.5 ms to project. See iterateShardIDs for the reason to yield.
const yieldMachineCount = 16

// lossProjector estimates the memory that a complete repair would need. Running the placement for the loss of each
// machine would take seconds, so it divides each lost replica among the machines that could take it, by their memory.
type lossProjector struct {
	*memoryUse
	state *State
	// machines maps a broker to a dense machine number, and zones that to a dense zone number.
	machines, zones []int
	// targets has the brokers of each shard's target.
	targets [][]int
}

func (v *View) newLossProjector(memory *memoryUse) *lossProjector {
	p := &lossProjector{memoryUse: memory, state: v.state, targets: make([][]int, len(v.state.Shards))}
	p.machines, p.zones = placement.NumberFailureDomains(v.state.buildPlacementInput().Brokers)
	for id := range v.state.iterateShardIDs() {
		target := v.state.Shards[id].Target
		p.targets[id] = make([]int, 0, len(target))
		for _, member := range target {
			p.targets[id] = append(p.targets[id], v.nodes[member.Node].brokerIndex)
		}
	}
	return p
}

// projectLoss returns the bytes that each broker would gain if those that satisfy isLost failed.
func (p *lossProjector) projectLoss(isLost func(broker int) bool) (gainedBytes []int64) {
	limits, machineLimits := make([]float64, len(p.machines)), make([]float64, len(p.zones))
	for broker, machine := range p.machines {
		if !isLost(broker) && !p.state.Brokers[broker].isExcluded() {
			limits[broker] = float64(p.limitBytes[broker])
			machineLimits[machine] += limits[broker]
		}
	}
	gainedFractions := make([]float64, len(p.zones))
	var survivors, candidates []int
	for id, target := range p.targets {
		if !slices.ContainsFunc(target, isLost) {
			continue
		}
		survivors = slices.DeleteFunc(append(survivors[:0], target...), isLost)
		candidates = p.appendCandidates(candidates[:0], survivors, machineLimits)
		totalLimit := 0.0
		for _, machine := range candidates {
			totalLimit += machineLimits[machine]
		}
		copiedBytes := p.shardBytes[id] * int64(min(len(target)-len(survivors), len(candidates)))
		for _, machine := range candidates {
			gainedFractions[machine] += float64(copiedBytes) / totalLimit
		}
	}
	gainedBytes = make([]int64, len(p.machines))
	for broker, machine := range p.machines {
		gainedBytes[broker] = int64(gainedFractions[machine] * limits[broker])
	}
	return gainedBytes
}

// appendCandidates appends to an empty slice the machines that could join survivors: those with a limit and without
// a survivor, in the zones with the fewest survivors.
func (p *lossProjector) appendCandidates(candidates, survivors []int, machineLimits []float64) []int {
	fewestCount := math.MaxInt
	for machine, zone := range p.zones {
		sameMachineCount, sameZoneCount := 0, 0
		for _, survivor := range survivors {
			sameMachineCount += countIf(p.machines[survivor] == machine)
			sameZoneCount += countIf(p.zones[p.machines[survivor]] == zone)
		}
		if machineLimits[machine] == 0 || sameMachineCount > 0 || sameZoneCount > fewestCount {
			continue
		}
		if sameZoneCount < fewestCount {
			candidates, fewestCount = candidates[:0], sameZoneCount
		}
		candidates = append(candidates, machine)
	}
	return candidates
}

// projectMachineLoss returns each broker's memory after the loss of the machine that adds the most to it.
func (p *lossProjector) projectMachineLoss() []int64 {
	projectedBytes := slices.Clone(p.usedBytes)
	for machine := range p.zones {
		if machine%yieldMachineCount == yieldMachineCount-1 {
			runtime.Gosched()
		}
		for broker, gainedBytes := range p.projectLoss(func(broker int) bool { return p.machines[broker] == machine }) {
			projectedBytes[broker] = max(projectedBytes[broker], p.usedBytes[broker]+gainedBytes)
		}
	}
	return projectedBytes
}

// listStopWarnings returns a warning if the other brokers lack the room to rebuild the named brokers' replicas.
func (v *View) listStopWarnings(names []string) []string {
	p, isStopped := v.newLossProjector(v.measureMemory()), make([]bool, len(v.state.Brokers))
	for index, broker := range v.state.Brokers {
		isStopped[index] = slices.Contains(names, broker.Info.Name)
	}
	fullest, fullestPercent := 0, int64(0)
	for broker, gainedBytes := range p.projectLoss(func(broker int) bool { return isStopped[broker] }) {
		if gainedBytes == 0 {
			continue
		}
		if percent := 100 * (p.usedBytes[broker] + gainedBytes) / p.limitBytes[broker]; percent > fullestPercent {
			fullest, fullestPercent = broker, percent
		}
	}
	if fullestPercent < assignment.PlacementPercent {
		return nil
	}
	return []string{fmt.Sprintf("there is no room to rebuild all replicas: %s would need %d%% of its --memory-limit, and a repair "+
		"stops at %d%%, so some shards would lack a replica until the stopped nodes return",
		v.state.Brokers[fullest].Info.Name, fullestPercent, assignment.PlacementPercent)}
}
