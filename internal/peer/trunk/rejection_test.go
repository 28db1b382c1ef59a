package trunk

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// A firewall's rejection looks like a dead process, but the broker keeps its ID, so no directory ends the backoff.
func TestGatewayLinksAgainAfterAFirewallHasRejectedIt(t *testing.T) {
	t.Parallel()
	const brokerHostCount, nodesPerHost, rejectionDuration = 40, 2, 10 * time.Second
	f := startFleet(t, 1, brokerHostCount, nodesPerHost, 1)
	brokers, gateway := f.Nodes[:brokerHostCount*nodesPerHost], f.Nodes[brokerHostCount*nodesPerHost]
	// A sibling would dial too. A host with one gateway node shows the delay in a smaller fleet.
	f.Nodes[len(f.Nodes)-1].Kill()
	applyToPairs := func(apply func(from, to string)) {
		for _, broker := range brokers {
			apply(gateway.Address, broker.Address)
			apply(broker.Address, gateway.Address)
		}
	}
	f.rejectsBlockedDials = true
	applyToPairs(f.Block)
	f.Run(rejectionDuration)
	applyToPairs(f.Unblock)
	healedAt := f.Now()
	isUnlinked := func(broker *testNode) bool { return gateway.Links.GetPeer(broker.Info.ID) == nil }
	if !f.RunUntil(maxRefusalDelay, func() bool { return !slices.ContainsFunc(brokers, isUnlinked) }) {
		t.Fatalf("the gateway lacks a link %s after the rejections have ended", maxRefusalDelay)
	}
	delay := f.Now() - healedAt
	knownbug.Expect(t, "PAU-17", delay > failover.MaxPause, "the last link took %s, expected %s at most",
		delay, failover.MaxPause)
}
