package wire

// Frame type 156 is reserved: nodes of protocol 3 send it within a host, and this release skips it.

// SharesMachineWith reports whether both nodes have the same machine label. An empty label matches none.
func (n *NodeInfo) SharesMachineWith(other *NodeInfo) bool {
	return n.Machine != "" && n.Machine == other.Machine
}
