package link

import (
	"errors"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

var errOutdatedPeer = errors.New("the cluster was finalized, and the node runs the previous release")

// GetVersion returns the session's peer protocol version. A frame type or a field that a later version
// has added must not be sent on the session.
func (p *Peer) GetVersion() int { return p.version }

// IsFinalized reports whether this node knows that the cluster is finalized. Once it is true, every
// session has wire.PeerProtocolVersion, and each peer knows it too before it dispatches this node's
// next frame.
func (m *Manager) IsFinalized() bool { return m.isFinalized }

// Finalize ends the sessions with the previous release, refuses new ones, and tells the other peers.
func (m *Manager) Finalize() {
	if m.isFinalized {
		return
	}
	m.isFinalized = true
	m.config.Logger.Info("cluster finalized", "peer_protocol", wire.PeerProtocolVersion)
	// The observers of a closing session send frames, which must follow the announcement.
	var outdatedPeers []*Peer
	for _, peer := range m.sessions {
		switch {
		case peer.state != sessionEstablished:
		case peer.version < wire.PeerProtocolVersion:
			outdatedPeers = append(outdatedPeers, peer)
		default:
			peer.sendFinalized()
		}
	}
	for _, peer := range outdatedPeers {
		peer.close(errOutdatedPeer)
	}
}

func (m *Manager) getMinVersion() int { return wire.GetMinVersion(m.isFinalized) }

func (p *Peer) sendFinalized() {
	p.Commit(wire.AppendEmptyFrame(p.Buffer(0), wire.TypeFinalized), stream.Immediate)
}

func (m *Manager) handleFinalized(*Peer, []byte) error {
	m.Finalize()
	return nil
}
