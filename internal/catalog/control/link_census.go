package control

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// linkCensus sums the reports of the brokers that are live and not Down, for one call of Plan. After the loss of a zone
// each of them lists a third of all brokers as unlinked, so no decision about one broker may read all lists.
type linkCensus struct {
	brokers []Broker
	// machines has the brokers' reports, grouped by machine.
	machines []machineReports
	// unlinked has each broker's UnlinkedBrokers, sorted. Equal lists share their memory.
	unlinked map[wire.NodeID][]wire.NodeID
	// listerCounts has, by broker, the number of those lists that name it.
	listerCounts         map[wire.NodeID]int
	isCongestionReported bool
}

type machineReports struct {
	machine string
	reports []*assignment.Report
}

// sharedList is the UnlinkedBrokers of reportCount reports.
type sharedList struct {
	nodes, sortedNodes []wire.NodeID
	reportCount        int
}

func (c *Controller) takeLinkCensus(now time.Duration, state *State) *linkCensus {
	census := &linkCensus{unlinked: map[wire.NodeID][]wire.NodeID{}, listerCounts: map[wire.NodeID]int{}}
	machineIndexes, listsBySum := map[string]int{}, map[wire.NodeID][]*sharedList{}
	for _, broker := range state.Brokers {
		if !c.isLive(now, broker.Info.ID) {
			continue
		}
		report := &c.observations[broker.Info.ID].report
		census.isCongestionReported = census.isCongestionReported || report.IsNetworkCongested
		if broker.Down {
			continue
		}
		census.brokers = append(census.brokers, broker)
		index, exists := machineIndexes[broker.Info.Machine]
		if !exists {
			index, machineIndexes[broker.Info.Machine] = len(census.machines), len(census.machines)
			census.machines = append(census.machines, machineReports{machine: broker.Info.Machine})
		}
		census.machines[index].reports = append(census.machines[index].reports, report)
		if len(report.UnlinkedBrokers) > 0 {
			census.unlinked[broker.Info.ID] = shareList(listsBySum, report.UnlinkedBrokers).sortedNodes
		}
	}
	for _, lists := range listsBySum {
		for _, list := range lists {
			for _, id := range list.sortedNodes {
				census.listerCounts[id] += list.reportCount
			}
		}
	}
	return census
}

// shareList counts one more report for the entry of listsBySum that equals nodes, and adds that entry if necessary.
func shareList(listsBySum map[wire.NodeID][]*sharedList, nodes []wire.NodeID) *sharedList {
	var sum wire.NodeID
	for _, id := range nodes {
		sum += id
	}
	index := slices.IndexFunc(listsBySum[sum], func(list *sharedList) bool { return slices.Equal(list.nodes, nodes) })
	if index < 0 {
		index = len(listsBySum[sum])
		sortedNodes := slices.Compact(slices.Sorted(slices.Values(nodes)))
		listsBySum[sum] = append(listsBySum[sum], &sharedList{nodes: nodes, sortedNodes: sortedNodes})
	}
	listsBySum[sum][index].reportCount++
	return listsBySum[sum][index]
}

// isReportedUnlinked reports whether reporter is in the census, and has no link to peer.
func (l *linkCensus) isReportedUnlinked(reporter, peer wire.NodeID) bool {
	_, isListed := slices.BinarySearch(l.unlinked[reporter], peer)
	return isListed
}

// isLinkedToMostMachines reports whether most of the other machines with a live broker have a session to broker.
func (l *linkCensus) isLinkedToMostMachines(broker *wire.NodeInfo) bool {
	// Even with one machine for each broker that does not list it, a dead broker has no majority.
	if !isMajority(len(l.brokers)-l.listerCounts[broker.ID], len(l.machines)-1) {
		return false
	}
	// HeardBrokers alone includes the sessions of gateways, which replicate nothing.
	hasSession := func(report *assignment.Report) bool {
		_, isHeard := slices.BinarySearch(report.HeardBrokers, broker.ID)
		return isHeard && !l.isReportedUnlinked(report.Node, broker.ID)
	}
	machineCount, linkedCount := 0, 0
	for _, m := range l.machines {
		if m.machine == broker.Machine {
			continue
		}
		machineCount, linkedCount = machineCount+1, linkedCount+countIf(slices.ContainsFunc(m.reports, hasSession))
		if isMajority(linkedCount, len(l.machines)) {
			return true
		}
	}
	return isMajority(linkedCount, machineCount)
}
