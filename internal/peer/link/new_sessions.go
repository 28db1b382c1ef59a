package link

// AreMostSessionsNew reports whether the sessions with most other machines are too young for a round trip. On a node
// that is an outlier, the previous ones have timed out.
func (m *Manager) AreMostSessionsNew() bool {
	return m.isMajority(func(h *host) bool { return !h.hasEchoes })
}
