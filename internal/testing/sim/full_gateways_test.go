package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// The brokers are idle, so each gateway is far slower than they are.
func TestGatewaysThatAreAllFullKeepTheirClients(t *testing.T) {
	t.Parallel()
	for name, profile := range map[string]loadProfile{
		"services": {clientCount: 30, topicsPerClient: 30, payloadBytes: 200, canMove: true},
		"phones":   {clientCount: 1500, topicsPerClient: 1, payloadBytes: 200, keepalive: phoneKeepalive, canMove: true},
	} {
		t.Run(name, func(t *testing.T) {
			testLoad(t, func(config *Config) { config.GatewayCount = 3 }, profile, func(g *loadGenerator) {
				s, gateways := g.sim, g.sim.selectNodes(wire.RoleIngress)
				for _, n := range gateways {
					s.world.SetHost(n.process.Address, n.info.Machine)
				}
				g.publishesPerSecond = 1500
				s.runFor(8 * time.Second)
				s.setCPUBudgets(10*time.Millisecond, gateways...)
				s.runFor(10 * time.Second)
				s.setHostBudgets(simnet.Budget{})
				s.runFor(3 * time.Second)
				if count := countMoves(gateways); count > 0 {
					s.abortf("%d clients were asked to move, expected 0", count)
				}
			})
		})
	}
}

func countMoves(gateways []*node) (count uint64) {
	for _, n := range gateways {
		count += n.engine.Gateway.GetStatistics().MovedCount
	}
	return count
}
