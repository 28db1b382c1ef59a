package stream

import "time"

// WaitMeter measures how long the entries of a FIFO queue wait, without a timestamp for each. It follows one entry
// at a time from the tail to the head.
type WaitMeter struct {
	// Wait is that of the last followed entry, or 0 if the queue has been empty since.
	Wait      time.Duration
	startedAt time.Duration
	// remainingCount is the number of entries up to the followed one, or 0 if none is followed.
	remainingCount int
}

// RecordPop follows the removal of an entry, which has left queueLength others.
func (m *WaitMeter) RecordPop(now time.Duration, queueLength int) {
	switch {
	case m.remainingCount > 1:
		m.remainingCount--
		return
	case queueLength == 0:
		m.Wait = 0
	case m.remainingCount == 1:
		m.Wait = now - m.startedAt
	}
	m.startedAt, m.remainingCount = now, queueLength
}
