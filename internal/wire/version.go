package wire

import "fmt"

// A build speaks its own peer protocol version and that of the previous release. The version covers
// link frames, log entries, snapshots, the results of applying a command, and the catalog's messages.
//
// A cluster is finalized once its catalog has recorded that every node speaks PeerProtocolVersion.
// From then on, its nodes refuse MinPeerProtocolVersion.
const (
	MinPeerProtocolVersion = 2
	PeerProtocolVersion    = 3
)

// GetMinVersion returns the lowest peer protocol version that a node accepts.
func GetMinVersion(isFinalized bool) int {
	if isFinalized {
		return PeerProtocolVersion
	}
	return MinPeerProtocolVersion
}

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
