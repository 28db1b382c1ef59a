package retention

import "time"

// getMarkEnd returns a log time that follows all messages of mark.
func (s *Store) getMarkEnd(mark timeMark) time.Duration {
	return mark.expiresAt - s.window - s.window/100
}

// FindOffsetBefore returns an offset, at least the start, that precedes every stored message from logTime on.
func (s *Store) FindOffsetBefore(logTime time.Duration) uint64 {
	for _, mark := range s.marks {
		if s.getMarkEnd(mark) > logTime {
			return mark.messageOffset
		}
	}
	return s.messages.end
}

// FindEarliestTime returns a log time that does not follow that of the stored message at offset.
func (s *Store) FindEarliestTime(offset uint64) (logTime time.Duration) {
	for _, mark := range s.marks {
		if mark.messageOffset <= offset {
			logTime = s.getMarkEnd(mark) - s.window/25 - 1
		}
	}
	return logTime
}
