package trunk

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// A firewall's rejection looks like a dead process, but the broker keeps its ID, so no directory ends the backoff.
func TestGatewayLinksAgainAfterAFirewallHasRejectedIt(t *testing.T) {
	t.Parallel()
	const brokerHostCount, nodesPerHost, rejectionDuration = 40, 2, 10 * time.Second
	f := startFleet(t, 1, brokerHostCount, nodesPerHost, 1)
	gateway := f.Nodes[brokerHostCount*nodesPerHost]
	// A sibling would dial too. A host with one gateway node shows the delay in a smaller fleet.
	f.Nodes[len(f.Nodes)-1].Kill()
	f.rejectsBlockedDials = true
	for _, rejectingHostCount := range []int{brokerHostCount, 2} {
		brokers := f.Nodes[:rejectingHostCount*nodesPerHost]
		applyToPairs := func(apply func(from, to string)) {
			for _, broker := range brokers {
				apply(gateway.Address, broker.Address)
				apply(broker.Address, gateway.Address)
			}
		}
		applyToPairs(f.Block)
		f.Run(rejectionDuration)
		applyToPairs(f.Unblock)
		healedAt := f.Now()
		isUnlinked := func(broker *testNode) bool { return gateway.Links.GetPeer(broker.Info.ID) == nil }
		f.RunUntil(maxRefusalDelay, func() bool { return !slices.ContainsFunc(brokers, isUnlinked) })
		if delay := f.Now() - healedAt; delay > failover.MaxPause {
			t.Errorf("the last link to %d hosts took %s, expected %s at most", rejectingHostCount, delay, failover.MaxPause)
		}
	}
}
