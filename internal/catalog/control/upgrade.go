package control

import "github.com/hivelane/hivelane/internal/wire"

// GetFinalizedVersion returns the peer protocol version whose formats the cluster uses.
func (s *State) GetFinalizedVersion() int {
	return max(s.FinalizedVersion, wire.MinPeerProtocolVersion)
}

// IsFinalized reports whether every node speaks this build's peer protocol version. Until then a voter
// may run the previous release, which silently drops the fields of a Change that it does not know.
func (s *State) IsFinalized() bool { return s.FinalizedVersion >= wire.PeerProtocolVersion }

// Finalize returns the change that finalizes the cluster, or nil if it is finalized. The caller has
// checked that no node runs the previous release.
func (s *State) Finalize() *Change {
	if s.IsFinalized() {
		return nil
	}
	change := s.newChange()
	change.FinalizedVersion = wire.PeerProtocolVersion
	return change
}

// planFinalization repeats a finalization that a broker remembers and the state lacks. A catalog that
// is rebuilt from an old state can forget one, but the shards cannot return to the previous formats.
func (c *Controller) planFinalization(state *State) *Change {
	if state.IsFinalized() {
		return nil
	}
	for _, broker := range state.Brokers {
		if o := c.observations[broker.Info.ID]; o != nil && o.report.IsFinalized {
			return state.Finalize()
		}
	}
	return nil
}
