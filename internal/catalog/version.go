package catalog

import "github.com/hivelane/hivelane/internal/wire"

// getCommonVersion returns the peer protocol version of a connection with the header's sender. A
// request kind that a later version has added must not be sent on it.
func (h header) getCommonVersion() int { return min(h.MaxVersion, wire.PeerProtocolVersion) }

// IsFinalized reports whether this node knows that the cluster is finalized.
func (a *Agent) IsFinalized() bool { return a.isFinalized.Load() }

func (a *Agent) getMinVersion() int { return wire.GetMinVersion(a.IsFinalized()) }

// markFinalized makes the agent refuse the previous release. It takes no lock, and must be called from
// one of the agent's goroutines.
func (a *Agent) markFinalized() {
	if !a.isFinalized.Swap(true) && a.isBroker {
		a.goroutines.Go(a.saveFinalization)
	}
}

// saveFinalization raises the data directory's format, so that the previous release refuses to open it.
func (a *Agent) saveFinalization() {
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	a.mutex.Lock()
	a.identity.FormatVersion = finalizedFormatVersion
	next := a.identity
	a.mutex.Unlock()
	if a.GetDiskError() != nil {
		return // saveVoter writes the identity when the disk works again.
	}
	if err := a.dataDirectory.saveIdentity(next); err != nil {
		a.recordDiskFailure(err)
	}
}
