package trunk

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

const slowBytesPerSecond = 100 << 10

// startSlowBurst caps the network of a tunnel's sender, and queues 20 s of data on the tunnel.
func (f *testFleet) startSlowBurst() (*tunnel, *testNode) {
	tunnel, sender := f.findTunnel(f.Nodes)
	owners := f.listOwners(tunnel)
	owners[0].Output = simnet.Bottleneck{BytesPerSecond: slowBytesPerSecond, PeerAddress: owners[1].Address, PacketBytes: 1500}
	sender.Call(func() { sender.SendFrame(sender.Links.GetPeer(tunnel.node.id), 20*slowBytesPerSecond) })
	return tunnel, sender
}

func TestBurstOnASlowTrunkWaitsInItsTunnelAndEndsNoSession(t *testing.T) {
	f := startFleet(t, 1, 2, 4, 1)
	tunnel, _ := f.startSlowBurst()
	f.Run(8 * time.Second)
	// The credit is highest just after an acknowledgment.
	maxInFlightBytes := minTunnelCreditBytes + int(slowBytesPerSecond*creditDuration.Seconds()) + promptAcknowledgmentBytes
	if f.LostSessionCount > 0 || tunnel.inFlightBytes > maxInFlightBytes || tunnel.CountQueuedBytes() == 0 {
		t.Errorf("%d lost sessions, inFlightBytes=%d and %d queued bytes, expected no loss and the backlog in the queue",
			f.LostSessionCount, tunnel.inFlightBytes, tunnel.CountQueuedBytes())
	}
}

func TestHungNodeBehindASlowTrunkIsDetected(t *testing.T) {
	f := startFleet(t, 1, 2, 4, 1)
	tunnel, sender := f.startSlowBurst()
	session := f.FindNode(tunnel.node.id).Links.GetPeer(sender.Info.ID)
	f.Run(3 * time.Second)
	wasClosed := session.IsClosed()
	sender.Pause()
	f.Run(failover.MaxPause)
	if wasClosed || !session.IsClosed() {
		t.Errorf("IsClosed=%t before the pause and %t after it, expected false and true", wasClosed, session.IsClosed())
	}
}

func TestCreditReachesItsLimitWithinAFewRoundTrips(t *testing.T) {
	const nodesPerHost, latency, maxRoundTripCount = 4, 5 * time.Millisecond, 8
	const creditBytes = trunkCreditBytes / nodesPerHost / 2
	f := startFleet(t, 1, 2, nodesPerHost, 1)
	f.Conditions.Latency = latency
	tunnel, sender := f.findTunnel(f.Nodes)
	sender.Call(func() { sender.SendFrame(sender.Links.GetPeer(tunnel.node.id), 3*creditBytes-16) })
	if !f.RunUntil(maxRoundTripCount*2*latency, func() bool { return tunnel.inFlightBytes == creditBytes }) {
		t.Errorf("inFlightBytes=%d after %d round trips, expected %d", tunnel.inFlightBytes, maxRoundTripCount, creditBytes)
	}
}
