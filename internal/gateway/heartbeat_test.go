package gateway

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Without heartbeats, its probe would take the gateway for paused.
func TestClientWithALongKeepaliveGetsHeartbeatsDuringBackpressure(t *testing.T) {
	f := newFixture(t, Config{})
	c := f.connect(newHello(""))
	f.RunOn(f.node.Process, f.gateway.clients[0].PauseProposals)
	f.WaitUntil(maxHeartbeatInterval+200*time.Millisecond, "a heartbeat", func() bool { return len(c.bodies[wire.TypePong]) > 0 })
}
