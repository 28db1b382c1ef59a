package placement

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The weights of orderCounts.computeCost. Even leader counts matter most, because they hold all the time.
const (
	leaderWeight            = 8
	successorWeight         = 2
	brokerSuccessionWeight  = 6
	machineSuccessionWeight = 1

	// The annealing visits each group in each round, and cools linearly from initialTemperature. It takes up to 40 ms.
	maxAnnealingRoundCount = 400
	maxAnnealingStepCount  = 400_000
	initialTemperature     = 2.5
)

// orderCounts counts the first two members of the groups: the leader and its preferred successor.
type orderCounts struct {
	machines                      []int
	leaderCounts, successorCounts []int
	// The successions are by leader and successor. They are the leaderships that a crash adds to a survivor.
	brokerSuccessions, machineSuccessions pairCounter
}

func (p *planner) countOrders() *orderCounts {
	c := &orderCounts{
		machines: p.machines, leaderCounts: make([]int, len(p.Brokers)), successorCounts: make([]int, len(p.Brokers)),
		brokerSuccessions: newPairCounter(len(p.Brokers)), machineSuccessions: newPairCounter(len(p.lanes)),
	}
	for _, group := range p.groups {
		if len(group) > 1 {
			c.add(group[0], group[1], 1)
		}
	}
	return c
}

func (c *orderCounts) add(leader, successor, delta int) {
	c.leaderCounts[leader] += delta
	c.successorCounts[successor] += delta
	c.brokerSuccessions.add(leader, successor, delta)
	c.machineSuccessions.add(c.machines[leader], c.machines[successor], delta)
}

// computeCost returns how much one more such group would raise the weighted sum of the counts' squares,
// apart from a constant factor and term. That sum is lowest when all counts are even.
func (c *orderCounts) computeCost(leader, successor int) int {
	return leaderWeight*c.leaderCounts[leader] + successorWeight*c.successorCounts[successor] +
		brokerSuccessionWeight*c.brokerSuccessions.get(leader, successor) +
		machineSuccessionWeight*c.machineSuccessions.get(c.machines[leader], c.machines[successor])
}

// chooseInitialOrders picks the leaders and successors of a new cluster by simulated annealing. A broker of a
// lane of 20 has 17 leaderships and 19 possible successors, and a greedy choice gives some of them two or three.
func (p *planner) chooseInitialOrders() {
	counts, random := p.countOrders(), rand.New(rand.NewPCG(1, 1))
	roundCount := min(maxAnnealingRoundCount, maxAnnealingStepCount/p.ShardCount)
	for round := range roundCount {
		temperature := initialTemperature * float64(roundCount-round) / float64(roundCount)
		for _, group := range p.groups {
			if len(group) < 2 {
				continue
			}
			p.countStep()
			leaderIndex := random.IntN(len(group))
			successorIndex := (leaderIndex + 1 + random.IntN(len(group)-1)) % len(group)
			counts.add(group[0], group[1], -1)
			increase := counts.computeCost(group[leaderIndex], group[successorIndex]) - counts.computeCost(group[0], group[1])
			if increase <= 0 || random.Float64() < math.Exp(-float64(increase)/temperature) {
				successor := group[successorIndex]
				moveToIndex(group, group[leaderIndex], 0)
				moveToIndex(group, successor, 1)
			}
			counts.add(group[0], group[1], 1)
		}
	}
}

// moveToIndex swaps member with the one at index.
func moveToIndex(group []int, member, index int) {
	group[slices.Index(group, member)] = group[index]
	group[index] = member
}

// balanceSuccessors evens out the groups' second members: over all brokers, because that member commits
// first, and over each leader's followers and their machines, so that a crash adds few leaderships to any
// one survivor. Each swap lowers the cost.
func (p *planner) balanceSuccessors() {
	counts := p.countOrders()
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, group := range p.groups {
			for index := 2; index < len(group); index++ {
				p.countStep()
				counts.add(group[0], group[1], -1)
				if !p.Brokers[group[index]].Excluded && counts.computeCost(group[0], group[index]) < counts.computeCost(group[0], group[1]) {
					group[1], group[index] = group[index], group[1]
					hasChanged = true
				}
				counts.add(group[0], group[1], 1)
			}
		}
	}
}
