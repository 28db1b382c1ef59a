package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// delayLinksTo delays what each of senders sends to receiver.
func delayLinksTo(receiver *testNode, senders ...*testNode) {
	for _, n := range senders {
		n.Output = simnet.Bottleneck{Delay: slowOutput.Delay, PeerAddress: receiver.Address}
	}
}

func TestAllNodesQuarantineAHostThatTwoMachinesFindSlow(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "b", "c", "d", "e", "f")
	delayLinksTo(nodes[0], nodes[1], nodes[2])
	f.run(2 * time.Second)
	expectQuarantined(t, nodes[1:], "a", "a", "", "", "", "")

	delayLinksTo(nodes[0], nodes[3])
	f.run(500 * time.Millisecond)
	expectQuarantined(t, nodes[1:], "a", "a", "a", "a", "a", "a")

	for _, n := range nodes {
		n.Output = simnet.Bottleneck{}
	}
	f.run(minQuarantineDuration + failover.SuspicionDuration)
	expectQuarantined(t, nodes[1:], "", "", "", "", "", "")
}

func TestGatewaysSupportOnlyTheVerdictOfABroker(t *testing.T) {
	f := newFixture()
	nodes := f.startNodesOn([]string{"a", "b", "c"}, []string{"d", "e"})
	delayLinksTo(nodes[0], nodes[3], nodes[4])
	f.run(3 * time.Second)
	expectQuarantined(t, nodes[1:], "", "", "a", "a")

	delayLinksTo(nodes[0], nodes[1])
	f.run(time.Second)
	expectQuarantined(t, nodes[1:], "a", "a", "a", "a")
}
