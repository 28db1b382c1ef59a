package eventloop

import "time"

const (
	// loadPeriod is the period over which the loop measures its load.
	loadPeriod = 20 * time.Millisecond
	// activeIterationInterval is the longest mean time between the iterations of an active loop.
	activeIterationInterval = 2 * time.Millisecond
	// messageLinger keeps a node with 100 messages/s awake, which saves each of their hops about 40 µs.
	messageLinger = 40 * time.Millisecond
)

// loadLevel selects how the loop trades CPU time and latency.
type loadLevel uint8

const (
	// loadIdle is little more than heartbeats. The loop waits in the way that costs the process least.
	loadIdle loadLevel = iota
	// loadActive is steady traffic. The loop waits in the way that wakes it soonest.
	loadActive
	// loadModerate is any message in the last messageLinger. The loop may spin instead of waiting.
	loadModerate
	// loadBusy is more than half of the time at work. The loop lets Deferred bytes accumulate.
	loadBusy
)

// loadMeter derives the level from the last complete window.
type loadMeter struct {
	level loadLevel
	// isInBurst is set if the last wait has ended within maxBurstGap. A large cluster's heartbeats arrive in
	// bursts, and a park for each would cost more than its work (journal/idle-cost.md).
	isInBurst      bool
	windowStart    time.Duration
	busyTime       time.Duration
	iterationCount int
	// messageCount is the machine's total, which keeps the level at loadModerate until moderateUntil.
	messageCount  uint64
	moderateUntil time.Duration
}

func (m *loadMeter) recordIteration(now, busyTime time.Duration, messageCount uint64) {
	m.busyTime += busyTime
	m.iterationCount++
	if messageCount != m.messageCount {
		m.messageCount, m.moderateUntil = messageCount, now+messageLinger
	}
	elapsed := now - m.windowStart
	if elapsed < loadPeriod {
		return
	}
	level := loadIdle
	switch {
	case 2*m.busyTime > elapsed:
		level = loadBusy
	case now < m.moderateUntil:
		level = loadModerate
	case time.Duration(m.iterationCount)*activeIterationInterval >= elapsed:
		level = loadActive
	}
	m.level, m.windowStart, m.busyTime, m.iterationCount = level, now, 0, 0
}

// maxBurstGap is below maxDirectWait.
const maxBurstGap = 2 * time.Millisecond

func (m *loadMeter) recordWait(duration, timeout time.Duration) {
	if timeout > 0 {
		m.isInBurst = duration < maxBurstGap
	}
}
