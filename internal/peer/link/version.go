package link

import (
	"errors"
	"fmt"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

var errOutdatedPeer = errors.New("the cluster was finalized, and the node runs the previous release")

// GetVersion returns the session's peer protocol version. A frame type or a field that a later version
// has added must not be sent on the session.
func (p *Peer) GetVersion() int { return p.version }

// GetFinalizedVersion returns the highest version at which this node knows the cluster to be finalized. Every
// session has at least that version, and each peer knows it too before it dispatches this node's next frame.
func (m *Manager) GetFinalizedVersion() int { return m.finalizedVersion }

// Finalize raises the finalized version to version. It ends the sessions of earlier versions, refuses new
// ones, and tells the other peers.
func (m *Manager) Finalize(version int) {
	if version <= m.finalizedVersion {
		return
	}
	m.finalizedVersion = version
	m.config.Logger.Info("cluster finalized", "peer_protocol", version)
	// The observers of a closing session send frames, which must follow the announcement.
	var outdatedPeers []*Peer
	for _, peer := range m.sessions {
		switch {
		case peer.state != sessionEstablished:
		case peer.version < version:
			outdatedPeers = append(outdatedPeers, peer)
		default:
			peer.sendFinalized()
		}
	}
	for _, peer := range outdatedPeers {
		peer.close(errOutdatedPeer)
	}
}

func (p *Peer) sendFinalized() {
	frame := wire.Finalized{Version: p.manager.finalizedVersion}
	p.Commit(frame.Append(p.Buffer(0)), stream.Immediate)
}

func (m *Manager) handleFinalized(peer *Peer, body []byte) error {
	var frame wire.Finalized
	if err := frame.Decode(body); err != nil {
		return err
	}
	if frame.Version > peer.version {
		return fmt.Errorf("the finalized version %d exceeds the session's version %d", frame.Version, peer.version)
	}
	m.Finalize(frame.Version)
	return nil
}
