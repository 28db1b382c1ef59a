package catalog

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/wire"
)

// GetFinalizedVersion returns the highest version at which this node knows the cluster to be finalized.
func (a *Agent) GetFinalizedVersion() int {
	return max(int(a.finalizedVersion.Load()), wire.MinPeerProtocolVersion)
}

// raiseFinalizedVersion makes the agent refuse nodes below version. The caller is one of the agent's
// goroutines, and holds mutex.
func (a *Agent) raiseFinalizedVersion(version int) {
	if version <= a.GetFinalizedVersion() {
		return
	}
	a.finalizedVersion.Store(int64(version))
	if a.isBroker {
		a.goroutines.Go(a.saveFinalization)
	}
}

// finalizationAdvice ends the errors for a cluster that is not finalized at wire.MinPeerProtocolVersion.
const finalizationAdvice = "run the previous release on every node, let its `hivelane upgrade finalize` finish, " +
	"and then start this release"

// checkFinalization returns an error if the broker belongs to a cluster that this build must not enter. An
// entering node would announce wire.MinPeerProtocolVersion as finalized, and so lock out all older nodes.
func (d *description) checkFinalization(brokerName string) error {
	switch {
	case d.Cluster.ID == 0 || d.FinalizedVersion >= wire.MinPeerProtocolVersion:
		return nil
	case d.Directory == nil:
		// A broker learns of the finalization no later than of the directory.
		return fmt.Errorf("%q does not know its cluster's finalized version yet", brokerName)
	}
	return fmt.Errorf("%w: the cluster of %q is not finalized at peer protocol version %d; %s",
		errIncompatible, brokerName, wire.MinPeerProtocolVersion, finalizationAdvice)
}

// saveFinalization raises the data directory's format, so that the previous release refuses to open it.
func (a *Agent) saveFinalization() {
	a.raftMutex.Lock()
	defer a.raftMutex.Unlock()
	a.mutex.Lock()
	a.identity.FormatVersion = getDirectoryFormat(a.GetFinalizedVersion())
	next := a.identity
	a.mutex.Unlock()
	if a.GetDiskError() != nil {
		return // saveVoter writes the identity when the disk works again.
	}
	if err := a.dataDirectory.saveIdentity(next); err != nil {
		a.recordDiskFailure(err)
	}
}
