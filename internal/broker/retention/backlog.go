package retention

// FindFirstFrom returns the oldest message of a topic that starts at or after minOffset and is present.
func (s *Store) FindFirstFrom(chain *Chain, minOffset uint64) (sequence, offset uint64, found bool) {
	messages, _, _ := s.findMessages(chain, 1, minOffset)
	if len(messages) == 0 {
		return 0, 0, false
	}
	oldest := &messages[len(messages)-1]
	return oldest.sequence, oldest.offset, true
}
