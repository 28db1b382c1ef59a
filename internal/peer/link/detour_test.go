package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

func TestOnlyADelayOfOneLinkHasAFasterDetour(t *testing.T) {
	for _, test := range []struct {
		name                         string
		isInput, isOneLink, expected bool
	}{
		{name: "all output"},
		{name: "all input", isInput: true},
		{name: "output of one link", isOneLink: true, expected: true},
		{name: "input of one link", isInput: true, isOneLink: true, expected: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			nodes := f.startNodesOn([]string{"a", "b", "c", "d"}, []string{"gateway"})
			broker, gateway := nodes[0], nodes[4]
			bottleneck := &broker.Output
			if test.isInput {
				bottleneck = &broker.Input
			}
			if *bottleneck = slowOutput; test.isOneLink {
				bottleneck.PeerAddress = gateway.Address
			}
			peer := gateway.manager.FindPeer(1)
			expectDetour := func(phase string, isQuarantined, expected bool) {
				if peer.IsQuarantined() != isQuarantined || peer.HasFasterDetour() != expected {
					t.Fatalf("%s: IsQuarantined() = %t and HasFasterDetour() = %t, expected %t and %t",
						phase, peer.IsQuarantined(), peer.HasFasterDetour(), isQuarantined, expected)
				}
			}
			f.run(3 * time.Second)
			expectDetour("during the delay", true, test.expected)
			*bottleneck = simnet.Bottleneck{}
			f.run(5 * time.Second)
			expectDetour("after the delay", true, test.expected)
			f.run(minQuarantineDuration)
			expectDetour("after the quarantine", false, false)
		})
	}
}

func TestOnlyANewDelayOfFewHostsIsAQueue(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e")
	peer, delay := nodes[0].manager.FindPeer(2), simnet.Bottleneck{Delay: 3 * minStandingQueue}
	for _, step := range []struct {
		name                  string
		ownOutput, peerOutput simnet.Bottleneck
		duration              time.Duration
		expected              bool
	}{
		{name: "no delay", duration: time.Second},
		{name: "new delay", peerOutput: delay, duration: time.Second, expected: true},
		{name: "lasting delay", peerOutput: delay, duration: 2 * recentRoundTripPeriod},
		{name: "end of the delay", duration: time.Second},
		{name: "delay of all hosts", ownOutput: delay, duration: time.Second},
	} {
		nodes[0].Output, nodes[1].Output = step.ownOutput, step.peerOutput
		f.run(step.duration)
		if actual := peer.HasQueue(); actual != step.expected {
			t.Errorf("%s: HasQueue() = %t, expected %t", step.name, actual, step.expected)
		}
	}
}
