package route

// IsFinalized reports whether this node knows that every node runs this build's formats.
func (t *Table) IsFinalized() bool { return t.links.IsFinalized() }
