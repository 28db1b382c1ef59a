package wire

import (
	"fmt"
	"time"
)

// NodeID names one incarnation of a node: it is drawn at random at process start and is never zero.
// A restarted node is therefore a different peer and cannot answer for the state that it lost.
type NodeID uint64

// String returns the ID in hexadecimal.
func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MemberID names one admission of one broker incarnation to one group. It is never zero or reused.
type MemberID uint64

// ShardID is a shard's index, below Cluster.ShardCount.
type ShardID uint16

// Generation names one lifetime of a shard's log: max(previous + 1, Unix seconds).
type Generation uint32

// Member is one replica of a group.
type Member struct {
	ID   MemberID `json:"id"`
	Node NodeID   `json:"node"`
}

// Roles is a set of node roles.
type Roles uint8

// The node roles.
const (
	RoleBroker Roles = 1 << iota
	RoleIngress
	RoleEgress
)

// Has reports whether the set contains at least one of roles.
func (r Roles) Has(roles Roles) bool { return r&roles != 0 }

// RoleNames is in the order of the bits of Roles.
var RoleNames = []string{"broker", "ingress", "egress"}

// ListNames returns the names of the roles in the set.
func (r Roles) ListNames() (names []string) {
	for bit, name := range RoleNames {
		if r.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return names
}

// Cluster holds the settings that are fixed when a cluster is created.
type Cluster struct {
	ID           uint64        `json:"id"`
	ShardCount   int           `json:"shard_count"`
	ReplicaCount int           `json:"replica_count"`
	Retention    time.Duration `json:"retention"`
	ShardKeys    ShardKeys     `json:"shard_keys,omitzero"`
}

// NodeInfo describes a node to its peers.
type NodeInfo struct {
	ID    NodeID `json:"id"`
	Name  string `json:"name"`
	Roles Roles  `json:"roles"`
	// Address is the peer address that other nodes dial.
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	Machine      string `json:"machine"`
	Zone         string `json:"zone"`
}

// Directory lists the current incarnation of every broker. A higher Version replaces a lower one, unless a restore
// of the catalog has abandoned it (peer/link).
type Directory struct {
	Version uint64     `json:"version"`
	Brokers []NodeInfo `json:"brokers"`
}

// IsCopyOf reports, in constant time, whether d has the Version of other and shares its Brokers. Version alone does
// not identify a directory, because a restored catalog issues it again.
func (d *Directory) IsCopyOf(other Directory) bool {
	return d.Version == other.Version && len(d.Brokers) == len(other.Brokers) &&
		(len(d.Brokers) == 0 || &d.Brokers[0] == &other.Brokers[0])
}
