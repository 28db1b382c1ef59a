package control

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// getPartitionDelay returns how long a reporting broker may lack a session that no congestion explains. Its groups stop at
// the next crash, so the delay is short; unlike RepairDelay, it need not outlast a restart.
func (c *Controller) getPartitionDelay(state *State) time.Duration {
	if len(state.Shards) == 0 {
		return c.options.MassFailureDelay // The brokers of a new cluster are still dialing each other.
	}
	return c.options.RepairDelay / 2
}

// findPartitionedBrokers returns the brokers that report to the catalog but have lacked links to their
// peers for getPartitionDelay, or for longer if congestion may be the cause. Such a broker's replicas cannot
// stay in sync, and its learners would block every change of their groups.
func (c *Controller) findPartitionedBrokers(now time.Duration, state *State, census *linkCensus) []Broker {
	var partitioned []Broker
	previous := c.partitionedSince
	c.partitionedSince = map[wire.NodeID]time.Duration{}
	cover := c.coverBrokenLinks(state, census)
	faultDurations := c.measureBrokenLinks()
	for _, broker := range cover {
		since, found := previous[broker.Info.ID]
		if !found {
			since = c.uptime
		}
		c.partitionedSince[broker.Info.ID] = since
		faultDuration := faultDurations[broker.Info.ID]
		isDue := c.uptime-since >= c.getPartitionDelay(state) || faultDuration >= max(c.options.MassFailureDelay, c.options.RepairDelay)
		isDue = !c.mayBeCongested(census, &broker, faultDuration) && isDue
		if isDue || c.hasFailedLink(now, state, census, broker.Info.ID) {
			broker.Down = true
			partitioned = append(partitioned, broker)
		}
	}
	return partitioned
}

// hasFailedLink reports whether a link of node has been broken for getPartitionDelay while the other links of both
// its ends were fast. A queue that ends one session for so long delays the others too.
func (c *Controller) hasFailedLink(now time.Duration, state *State, census *linkCensus, node wire.NodeID) bool {
	latestStart := c.uptime - c.getPartitionDelay(state)
	hadFastLinks := func(end wire.NodeID) bool {
		return c.isLive(now, end) && c.observations[end].report.HasFastLinks && c.observations[end].slowLinksUptime <= latestStart
	}
	for ends, since := range c.brokenSince {
		if slices.Contains(ends[:], node) && since <= latestStart && hadFastLinks(ends[0]) && hadFastLinks(ends[1]) {
			return !census.isCongestionReported
		}
	}
	return false
}

// measureBrokenLinks returns, by broker, for how long its oldest broken link has been broken.
func (c *Controller) measureBrokenLinks() map[wire.NodeID]time.Duration {
	durations := map[wire.NodeID]time.Duration{}
	for ends, since := range c.brokenSince {
		for _, id := range ends {
			durations[id] = max(durations[id], c.uptime-since)
		}
	}
	return durations
}

// listBrokenLinks returns, for each of the live brokers, the others to which its link is broken. Both
// ends must report that: one end alone also misses a peer that has just been paused or is starting.
func (c *Controller) listBrokenLinks(state *State, census *linkCensus) map[wire.NodeID][]wire.NodeID {
	brokenLinks := map[wire.NodeID][]wire.NodeID{}
	// isEarlierEnd has the visited brokers that another lists.
	isEarlierEnd := map[wire.NodeID]bool{}
	for _, broker := range census.brokers {
		id := broker.Info.ID
		if census.listerCounts[id] == 0 {
			continue
		}
		for _, peer := range census.unlinked[id] {
			if isEarlierEnd[peer] && census.isReportedUnlinked(peer, id) {
				brokenLinks[id], brokenLinks[peer] = append(brokenLinks[id], peer), append(brokenLinks[peer], id)
				if _, found := c.brokenSince[[2]wire.NodeID{peer, id}]; !found {
					c.brokenSince[[2]wire.NodeID{peer, id}] = c.uptime
				}
			}
		}
		isEarlierEnd[id] = true
	}
	c.deleteRepairedLinks(state, census)
	return brokenLinks
}

// deleteRepairedLinks removes from brokenSince the links that neither end reports in census, or that have an end
// that is not up. One end's session is no repair: if one direction is blocked, each dial opens one for a moment.
func (c *Controller) deleteRepairedLinks(state *State, census *linkCensus) {
	isUp := make(map[wire.NodeID]bool, len(state.Brokers))
	for _, broker := range state.Brokers {
		isUp[broker.Info.ID] = !broker.Down
	}
	maps.DeleteFunc(c.brokenSince, func(ends [2]wire.NodeID, _ time.Duration) bool {
		isReported := census.isReportedUnlinked(ends[0], ends[1]) || census.isReportedUnlinked(ends[1], ends[0])
		return !isReported || !isUp[ends[0]] || !isUp[ends[1]]
	})
}

// coverBrokenLinks returns brokers without which all live ones are linked, taking the one that lacks the
// most links first. It returns none if that takes half of them: no side of the fault is then the better one.
func (c *Controller) coverBrokenLinks(state *State, census *linkCensus) (cover []Broker) {
	brokenLinks := c.listBrokenLinks(state, census)
	if len(brokenLinks) == 0 {
		return nil
	}
	remaining := slices.Clone(census.brokers)
	// Of two brokers that lack equally many links, the catalog's leader stays, or the transfer would delay the repair.
	getRank := func(broker Broker) int {
		return 2*len(brokenLinks[broker.Info.ID]) - countIf(broker.DirectoryID == c.leader)
	}
	for len(cover) < len(remaining) {
		worst := slices.MaxFunc(remaining, func(a, b Broker) int { return getRank(a) - getRank(b) })
		if len(brokenLinks[worst.Info.ID]) == 0 {
			return cover
		}
		for _, peer := range brokenLinks[worst.Info.ID] {
			brokenLinks[peer] = slices.DeleteFunc(brokenLinks[peer], func(id wire.NodeID) bool { return id == worst.Info.ID })
		}
		cover = append(cover, worst)
		remaining = slices.DeleteFunc(remaining, func(broker Broker) bool { return broker.Info.ID == worst.Info.ID })
	}
	return nil
}

// hasAllLinks reports whether a live broker is linked to every broker that is up and may be running,
// according to both ends.
func (c *Controller) hasAllLinks(state *State, node wire.NodeID) bool {
	unlinked := c.observations[node].report.UnlinkedBrokers
	return !slices.ContainsFunc(state.Brokers, func(peer Broker) bool {
		if peer.Down || c.getSilence(peer.Info.ID) > SilenceTimeout {
			return false
		}
		other := c.observations[peer.Info.ID]
		return slices.Contains(unlinked, peer.Info.ID) || other != nil && slices.Contains(other.report.UnlinkedBrokers, node)
	})
}
