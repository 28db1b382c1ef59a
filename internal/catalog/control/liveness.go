package control

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// planLiveness sets and clears Broker.Down.
func (c *Controller) planLiveness(now time.Duration, state *State) *Change {
	// Congested sessions close and reopen, so an observation of them stays valid for a while.
	maps.DeleteFunc(c.linkedUptimes, func(_ wire.NodeID, linkedUptime time.Duration) bool {
		return c.uptime-linkedUptime >= c.options.RepairDelay/2
	})
	changed := slices.Concat(
		c.findReturnedBrokers(now, state), c.findSilentBrokers(now, state), c.findPartitionedBrokers(now, state))
	if len(changed) == 0 {
		return nil
	}
	change := state.newChange()
	change.Brokers = changed
	return change
}

// findReturnedBrokers returns the brokers that are no longer Down.
func (c *Controller) findReturnedBrokers(now time.Duration, state *State) (returned []Broker) {
	for _, broker := range state.Brokers {
		if broker.Down && !broker.Lost && c.isLive(now, broker.Info.ID) && c.hasAllLinks(state, broker.Info.ID) {
			broker.Down = false
			returned = append(returned, broker)
		}
	}
	return returned
}

// findSilentBrokers returns the brokers that become Down because they send no reports.
func (c *Controller) findSilentBrokers(now time.Duration, state *State) (failed []Broker) {
	upCount, silentCount, longestSilence := 0, 0, time.Duration(0)
	for _, broker := range state.Brokers {
		if broker.Down {
			continue
		}
		upCount++
		silence := c.getSilence(broker.Info.ID)
		isSilent := silence > SilenceTimeout || !c.isLive(now, broker.Info.ID) && silence > ReportInterval
		silentCount += countIf(isSilent)
		if isSilent && !c.mayBeCongested(now, state, &broker, silence) {
			broker.Down = true
			failed = append(failed, broker)
			longestSilence = max(longestSilence, silence)
		}
	}
	delay := c.options.RepairDelay
	if silentCount > 1 && 2*silentCount >= upCount {
		delay = max(delay, c.options.MassFailureDelay)
	}
	// Brokers that failed shortly after the first one go down with it, so that they receive none of
	// its replicas.
	if longestSilence < delay {
		return nil
	}
	return failed
}

// mayBeCongested reports whether a broker that has lacked reports or links for faultDuration stays up because most
// machines had a session to it recently, or because the network is known to be congested. A repair would add traffic
// to the congestion that can cause such a fault.
func (c *Controller) mayBeCongested(now time.Duration, state *State, broker *Broker, faultDuration time.Duration) bool {
	if c.isLinkedToMostMachines(now, state, broker) {
		c.linkedUptimes[broker.Info.ID] = c.uptime
	}
	_, wasLinked := c.linkedUptimes[broker.Info.ID]
	return faultDuration < c.options.MassFailureDelay && (wasLinked || c.isCongestionReported(now, state))
}

func (c *Controller) isCongestionReported(now time.Duration, state *State) bool {
	return slices.ContainsFunc(state.Brokers, func(broker Broker) bool {
		return c.isLive(now, broker.Info.ID) && c.observations[broker.Info.ID].report.IsNetworkCongested
	})
}

// isLinkedToMostMachines reports whether most of the other machines with a live broker have a session to broker.
func (c *Controller) isLinkedToMostMachines(now time.Duration, state *State, broker *Broker) bool {
	isLinked, linkedCount := map[string]bool{}, 0
	for index := range state.Brokers {
		peer := &state.Brokers[index]
		machine := peer.Info.Machine
		if peer.Down || machine == broker.Info.Machine || isLinked[machine] || !c.isLive(now, peer.Info.ID) {
			continue
		}
		// HeardBrokers alone includes the sessions of gateways, which replicate nothing.
		report := &c.observations[peer.Info.ID].report
		_, hasSession := slices.BinarySearch(report.HeardBrokers, broker.Info.ID)
		isLinked[machine] = hasSession && !slices.Contains(report.UnlinkedBrokers, broker.Info.ID)
		linkedCount += countIf(isLinked[machine])
	}
	return isMajority(linkedCount, len(isLinked))
}
