package engine

// SetBannedSubjects passes the catalog's sorted list of bans to the node's tiers, which retain it.
func (e *Engine) SetBannedSubjects(subjects []string) {
	if e.Gateway != nil {
		e.Gateway.SetBannedSubjects(subjects)
	}
	if e.Broker != nil {
		e.Broker.SetBannedSubjects(subjects)
	}
}
