package control

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// findPartitionedBrokers returns the brokers that report to the catalog but have lacked links to their
// peers for MassFailureDelay. Such a broker's replicas cannot stay in sync, and its learners would block
// every change of their groups.
func (c *Controller) findPartitionedBrokers(now time.Duration, state *State) (partitioned []Broker) {
	previous := c.partitionedSince
	c.partitionedSince = map[wire.NodeID]time.Duration{}
	for _, broker := range c.coverMissingLinks(now, state) {
		since, found := previous[broker.Info.ID]
		if !found {
			since = c.uptime
		}
		if c.partitionedSince[broker.Info.ID] = since; c.uptime-since >= c.options.MassFailureDelay {
			broker.Down = true
			partitioned = append(partitioned, broker)
		}
	}
	return partitioned
}

// coverMissingLinks returns brokers without which all live ones are linked, taking the one that lacks the
// most links first. It returns none if that takes half of them: no side of the fault is then the better one.
func (c *Controller) coverMissingLinks(now time.Duration, state *State) (cover []Broker) {
	remaining := slices.DeleteFunc(slices.Clone(state.Brokers), func(broker Broker) bool { return broker.Down || !c.isLive(now, broker.Info.ID) })
	missingCounts := make(map[wire.NodeID]int, len(remaining))
	for _, broker := range remaining {
		missingCounts[broker.Info.ID] = 0
	}
	for _, broker := range remaining {
		missingCounts[broker.Info.ID] = countMatches(c.observations[broker.Info.ID].report.UnlinkedBrokers, func(peer wire.NodeID) bool {
			_, isCandidate := missingCounts[peer]
			return isCandidate
		})
	}
	for len(cover) < len(remaining) {
		worst := slices.MaxFunc(remaining, func(a, b Broker) int { return missingCounts[a.Info.ID] - missingCounts[b.Info.ID] })
		if missingCounts[worst.Info.ID] <= 0 {
			return cover
		}
		for _, peer := range c.observations[worst.Info.ID].report.UnlinkedBrokers {
			missingCounts[peer]--
		}
		cover = append(cover, worst)
		remaining = slices.DeleteFunc(remaining, func(broker Broker) bool { return broker.Info.ID == worst.Info.ID })
	}
	return nil
}

// hasAllLinks reports whether a live broker is linked to every broker that is up and may be running.
func (c *Controller) hasAllLinks(state *State, node wire.NodeID) bool {
	unlinked := c.observations[node].report.UnlinkedBrokers
	return !slices.ContainsFunc(state.Brokers, func(peer Broker) bool {
		return !peer.Down && c.getSilence(peer.Info.ID) <= SilenceTimeout && slices.Contains(unlinked, peer.Info.ID)
	})
}
