package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// The queue at the onset of an overload delays the clients' publishes too, so a gateway can see it at its usual demand.
// One that takes it for a slower network keeps a larger window than the others.
func TestOnsetOfAnOverloadFavorsNoGateway(t *testing.T) {
	t.Parallel()
	var pendingCounts []int
	isUneven := false
	for seed := uint64(1); seed <= maxLoadSeed && !isUneven; seed++ {
		pendingCounts = countPendingProposalsAtOnset(t, seed)
		isUneven = slices.Max(pendingCounts) > slices.Min(pendingCounts)*9/4
	}
	knownbug.Expect(t, "WPA-3", isUneven, "the gateways' sums of pending proposals are %v", pendingCounts)
}

func countPendingProposalsAtOnset(t *testing.T, seed uint64) (pendingCounts []int) {
	runLoad(t, func(config *Config) {
		configureBudgetedHosts(config)
		config.Seed, config.Network.Latency = seed, time.Millisecond
	}, serviceProfile, func(g *loadGenerator) {
		g.sim.setHostBudgets(hostBudget)
		g.publishesPerSecond = moderateRate
		// The onset then follows the start of the gateways' probe cycle, which would otherwise correct them in time.
		g.sim.runFor(6 * time.Second)
		g.publishesPerSecond = 3 * budgetCapacity
		g.sim.runFor(3 * time.Second)
		const sampleCount = 10
		pendingCounts = make([]int, len(g.sim.nodes))
		for range sampleCount {
			g.sim.runFor(time.Second / sampleCount)
			for index, n := range g.sim.nodes {
				pendingCounts[index] += n.engine.Ingress.GetStatistics().PendingCount
			}
		}
		slices.Sort(pendingCounts)
		const measuredSeconds = 2
		sample := g.measureFor(measuredSeconds * time.Second)
		if goodput := len(sample.latencies) / measuredSeconds; goodput < budgetCapacity*2/3 {
			g.sim.abortf("the goodput is %d/s, expected two thirds of %d/s", goodput, budgetCapacity)
		}
	})
	return pendingCounts
}
