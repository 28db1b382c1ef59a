package link

import "errors"

var errOtherNode = errors.New("another node answered at the address")

// checkAnswer reports whether to keep a dialed session, once the other end has named itself. A host name
// can resolve to a previous IP address that another node has taken. The target then stays due, so that
// it is dialed until the name is up to date.
func (m *Manager) checkAnswer(peer *Peer) bool {
	target := peer.target
	switch {
	case peer.Info.Address == target.address || peer.Info.ID == target.node:
		target.node, target.isMisdirected = peer.Info.ID, false
	case target.isSeed && !m.HasBroker():
		// A seed stands for any broker.
		peer.target = nil
		m.endDial(target, true)
	default:
		m.config.Logger.Debug("another node answered", "address", target.address, "peer", peer.Info.Name, "peer_address", peer.Info.Address)
		target.isMisdirected = true
		return false
	}
	return true
}
