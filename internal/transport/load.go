package transport

import "time"

const (
	// loadWindow is the period over which the loop measures its load.
	loadWindow = 20 * time.Millisecond
	// activeIterationInterval is the longest mean time between the iterations of an active loop.
	activeIterationInterval = 2 * time.Millisecond
)

// loadLevel selects how the loop trades CPU time and latency.
type loadLevel uint8

const (
	// loadIdle is little more than heartbeats. The loop waits in the way that costs the process least.
	loadIdle loadLevel = iota
	// loadActive is steady traffic. The loop waits in the way that wakes it soonest.
	loadActive
	// loadModerate is at least a twentieth of the time at work. The loop may spin before it waits.
	loadModerate
	// loadBusy is more than half of the time at work. The loop lets Deferred bytes accumulate.
	loadBusy
)

// loadMeter derives the level from the last complete window.
type loadMeter struct {
	level          loadLevel
	windowStart    time.Duration
	busyTime       time.Duration
	iterationCount int
}

func (m *loadMeter) recordIteration(now, busyTime time.Duration) {
	m.busyTime += busyTime
	m.iterationCount++
	elapsed := now - m.windowStart
	if elapsed < loadWindow {
		return
	}
	level := loadIdle
	switch {
	case 2*m.busyTime > elapsed:
		level = loadBusy
	case time.Duration(m.iterationCount)*activeIterationInterval < elapsed:
	case m.busyTime >= elapsed/20:
		level = loadModerate
	default:
		level = loadActive
	}
	*m = loadMeter{level: level, windowStart: now}
}
