package link

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// SetDownBrokers names the brokers that the catalog has marked down. One that is still linked counts as
// suspected and quarantined, so its followers replace it as their leader. It may receive no tables, and
// could then never change the members of the groups that it leads.
func (m *Manager) SetDownBrokers(nodes []wire.NodeID) {
	if slices.Equal(nodes, m.hostTable.downBrokers) {
		return
	}
	m.hostTable.downBrokers = nodes
	for _, peer := range m.sessions {
		peer.isDown = slices.Contains(nodes, peer.Info.ID)
	}
	m.hostTable.notifyObservers()
}
