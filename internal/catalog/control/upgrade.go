package control

import "github.com/hivelane/hivelane/internal/wire"

// GetFinalizedVersion returns the peer protocol version whose formats the cluster uses. A voter may run the
// release of that version, which silently drops the fields of a Change that it does not know.
//
// A state that was rebuilt from an old summary can record less than wire.MinPeerProtocolVersion, but a node of
// this build enters only a cluster that has been finalized at that version.
func (s *State) GetFinalizedVersion() int {
	return max(s.FinalizedVersion, wire.MinPeerProtocolVersion)
}

// Finalize returns the change that raises the finalized version to version, or nil if it is that high. The
// caller has checked that every node speaks version.
func (s *State) Finalize(version int) *Change {
	if s.FinalizedVersion >= version {
		return nil
	}
	change := s.newChange()
	change.FinalizedVersion = version
	return change
}

// planFinalization repeats a finalization that a broker remembers and the state lacks. A catalog that
// is rebuilt from an old state can forget one, but the shards cannot return to the previous formats.
func (c *Controller) planFinalization(state *State) *Change {
	if state.FinalizedVersion >= wire.PeerProtocolVersion {
		return nil
	}
	version := state.GetFinalizedVersion()
	for _, broker := range state.Brokers {
		if o := c.observations[broker.Info.ID]; o != nil {
			version = max(version, o.report.FinalizedVersion)
		}
	}
	return state.Finalize(version)
}
