package route

// GetFinalizedVersion returns link.Manager.GetFinalizedVersion.
func (t *Table) GetFinalizedVersion() int { return t.links.GetFinalizedVersion() }
