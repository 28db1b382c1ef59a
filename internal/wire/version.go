package wire

import "fmt"

// A build speaks its own peer protocol version and that of the previous release. The version covers
// link frames, log entries, snapshots, the results of applying a command, and the catalog's messages.
//
// A cluster's finalized version is the one that its catalog has recorded for every node. Nodes refuse
// earlier versions, and this build refuses a cluster that is not finalized at MinPeerProtocolVersion.
const (
	MinPeerProtocolVersion = 6
	PeerProtocolVersion    = 7
)

// MinSavedVersion is the lowest shard version of a snapshot or a saved file that this build reads. It is never raised,
// since a backup can be of any earlier release.
const MinSavedVersion = 6

// InitialShardVersion is the version at which each generation of a shard starts, as in the previous release.
// Its leader raises it to the finalized version before it appends a command that stores anything.
const InitialShardVersion = 2

// Version7 gates every frame, command, record, snapshot section and result that the previous release lacks.
// Code compares it, never PeerProtocolVersion, with one of three versions:
//
//   - link.Session.GetVersion, before it sends a new frame or field;
//   - the GetFinalizedVersion of link.Manager, route.Table or control.State, before it proposes a new
//     command or stores a new field;
//   - topic.Shard.GetVersion, wherever the result of applying a command or a snapshot changes.
const Version7 = 7

// NegotiateVersion returns the highest version that both this node, which accepts ownMinVersion and
// later, and a peer speak. Its error tells the operator which node to change.
func NegotiateVersion(ownMinVersion, peerMinVersion, peerMaxVersion int) (int, error) {
	switch {
	case peerMinVersion > PeerProtocolVersion:
		return 0, fmt.Errorf("the node requires peer protocol version %d, and this node speaks at most version %d; upgrade this node",
			peerMinVersion, PeerProtocolVersion)
	case peerMaxVersion < ownMinVersion:
		return 0, fmt.Errorf("the node speaks at most peer protocol version %d, and the cluster requires version %d; upgrade that node",
			peerMaxVersion, ownMinVersion)
	}
	return min(peerMaxVersion, PeerProtocolVersion), nil
}
