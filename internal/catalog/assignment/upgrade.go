package assignment

import "github.com/hivelane/hivelane/internal/wire"

// UpgradeReport is what a broker knows about a rolling upgrade.
type UpgradeReport struct {
	// Gateways are the linked nodes without the broker role.
	Gateways []LinkedGateway `json:"gateways,omitempty"`
	// PendingReplicaCount counts the broker's replicas whose version is below that of the broker's build.
	PendingReplicaCount int `json:"pending_replica_count,omitempty"`
}

// LinkedGateway is a node and the peer protocol version of its link.
type LinkedGateway struct {
	Info    wire.NodeInfo `json:"info"`
	Version int           `json:"version"`
}
