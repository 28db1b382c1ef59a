package supervisor

import (
	"testing"

	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker gets replicas as soon as it has loaded its files, so its host must not drain without a turn meanwhile.
func TestStopWaitsForTheVerdictOfABrokerThatLoadsItsFiles(t *testing.T) {
	n := &supervisedNode{plan: &NodePlan{Roles: wire.RoleBroker}, entry: new(hoststate.Node)}
	s := &supervisor{nodes: []*supervisedNode{n}}
	if !s.checkStopAdmission() {
		t.Fatal("the stop waits for a broker that has not joined")
	}
	n.entry.HasJoined.Store(true)
	if mayStop := s.checkStopAdmission(); mayStop || !n.isLoadingBroker() {
		t.Fatalf("mayStop=%t and isLoadingBroker=%t before the loop runs, expected false and true",
			mayStop, n.isLoadingBroker())
	}
	n.entry.StopVerdict.Store(hoststate.StopAdmitted)
	if !s.checkStopAdmission() {
		t.Fatal("the stop waits after the broker's admission")
	}
}
