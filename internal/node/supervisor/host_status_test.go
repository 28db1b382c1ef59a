package supervisor

import (
	"testing"

	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// A script that signals a running node's PID of 0 would signal its own process group.
func TestNodeWithoutAProcessIsNotRunning(t *testing.T) {
	p := &adminProcess{adminConfig: adminConfig{Nodes: make([]adminNode, 1)}, table: &hoststate.Table{}}
	p.table.Nodes[0].Phase.Store(hoststate.PhaseRunning)
	status, err := p.getHostStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if state := status.Nodes[0].State; state != host.ProcessRestarting {
		t.Errorf("State = %s with PID 0, expected %s", state, host.ProcessRestarting)
	}
}
