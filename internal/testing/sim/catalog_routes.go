package sim

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxCatalogRelayCount mirrors the limit of package catalog.
const maxCatalogRelayCount = 4

// canSend reports whether a message between n and the catalog arrives, directly from sender to receiver or
// on a connection through other brokers.
func (c *catalog) canSend(n *node, sender, receiver string) bool {
	if n.lostCatalogRouteCount > 0 {
		return false
	}
	return !c.sim.world.IsBlocked(sender, receiver) || c.hasRelayedRoute(n)
}

func (c *catalog) canReport(n *node) bool { return c.canSend(n, n.info.Address, catalogAddress) }

func (c *catalog) hasRelayedRoute(n *node) bool {
	isConnectedToAny := func(address string, others []string) bool {
		return slices.ContainsFunc(others, func(other string) bool {
			return !c.sim.world.IsBlocked(address, other) && !c.sim.world.IsBlocked(other, address)
		})
	}
	reached := []string{catalogAddress}
	for range maxCatalogRelayCount {
		previous := reached
		for _, relay := range c.sim.selectNodes(wire.RoleBroker) {
			address := relay.info.Address
			canRelay := relay != n && !relay.isDead() && relay.process.IsRunning() && relay.lostCatalogRouteCount == 0
			if canRelay && !slices.Contains(previous, address) && isConnectedToAny(address, previous) {
				reached = append(reached, address)
			}
		}
	}
	return isConnectedToAny(n.info.Address, reached)
}

// cutCatalogLink breaks the link between n and the broker that stands for the catalog's leader.
func (s *Simulation) cutCatalogLink(n, catalogLeader *node, isOneWay bool) (heal func()) {
	return s.blockTraffic([]string{n.info.Address}, []string{catalogLeader.info.Address, catalogAddress}, isOneWay)
}

// cutCatalogRoutes leaves n all its links but no route to the catalog, as when no other broker can relay.
func (s *Simulation) cutCatalogRoutes(n *node) (heal func()) {
	n.lostCatalogRouteCount++
	return func() { n.lostCatalogRouteCount-- }
}
