package placement

import "slices"

// balanceLeaders orders the groups so that leader counts differ by at most one wherever the replicas
// allow it, and changes few leaders.
func (p *planner) balanceLeaders() {
	if len(p.included) == 0 {
		return
	}
	leaderCounts := make([]int, len(p.Brokers))
	for _, group := range p.groups {
		if len(group) > 0 {
			leaderCounts[group[0]]++
		}
	}
	// One linear pass makes the direct transfers; the search below is left with the few indirect ones.
	meanCount := p.ShardCount / len(p.included)
	for shard, group := range p.groups {
		if len(group) == 0 || leaderCounts[group[0]] <= meanCount+1 {
			continue
		}
		best := group[0]
		for _, follower := range group[1:] {
			if !p.Brokers[follower].Excluded && leaderCounts[follower] < leaderCounts[best] {
				best = follower
			}
		}
		if leaderCounts[best] < meanCount {
			p.setLeader(shard, best, leaderCounts)
		}
	}
	isExhausted := make([]bool, len(p.Brokers))
	for {
		source := p.findMaximum(isExhausted, func(broker int) int { return leaderCounts[broker] })
		if source < 0 {
			return
		}
		isExhausted[source] = !p.transferLeadershipFrom(source, leaderCounts)
	}
}

// transferLeadershipFrom finds, breadth first, the shortest chain of transfers from source to a broker
// that leads at least two shards fewer, and applies it. Brokers inside the chain keep their counts.
func (p *planner) transferLeadershipFrom(source int, leaderCounts []int) bool {
	if !slices.ContainsFunc(p.included, func(broker int) bool { return leaderCounts[broker]+2 <= leaderCounts[source] }) {
		return false
	}
	// reachedThrough[broker] is the shard that broker would take over.
	reachedThrough := slices.Repeat([]int{-1}, len(p.Brokers))
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, shard := range p.brokerShards[queue[0]] {
			p.countStep()
			if p.groups[shard][0] != queue[0] {
				continue
			}
			for _, follower := range p.groups[shard][1:] {
				if follower == source || reachedThrough[follower] >= 0 || p.Brokers[follower].Excluded {
					continue
				}
				reachedThrough[follower] = shard
				if leaderCounts[follower]+2 > leaderCounts[source] {
					queue = append(queue, follower)
					continue
				}
				for broker := follower; broker != source; {
					broker = p.setLeader(reachedThrough[broker], broker, leaderCounts)
				}
				return true
			}
		}
	}
	return false
}

// setLeader moves broker to the front of the shard's group and returns the previous leader.
func (p *planner) setLeader(shard, broker int, leaderCounts []int) int {
	group := p.groups[shard]
	previousLeader := group[0]
	moveToIndex(group, broker, 0)
	leaderCounts[previousLeader]--
	leaderCounts[broker]++
	return previousLeader
}
