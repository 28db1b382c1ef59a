package route

// GetFinalizedVersion returns link.Manager.GetFinalizedVersion.
func (t *Table) GetFinalizedVersion() int { return t.links.GetFinalizedVersion() }

// IsFinalized returns link.Manager.IsFinalized.
func (t *Table) IsFinalized() bool { return t.links.IsFinalized() }
