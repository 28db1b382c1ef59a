package gateway_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// Without heartbeats, its probe would take the gateway for paused.
func TestClientWithALongKeepaliveGetsHeartbeatsDuringBackpressure(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	f.RunOn(f.node.Process, f.gateway.GetFirstClient().PauseProposals)
	f.WaitUntil(gateway.MaxHeartbeatInterval+200*time.Millisecond, "a heartbeat", func() bool { return len(c.bodies[wire.TypePong]) > 0 })
}
