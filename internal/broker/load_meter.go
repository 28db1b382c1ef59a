package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	minLoadPeriod = time.Second
	// capacityMemory ends an estimate, which a passing fault of the backfill's sources may have lowered.
	capacityMemory = 10 * time.Minute
	// A period with refutationFactor times the estimated throughput ends the estimate. A passing delay slows a backfill
	// as a network's limit does, but the rest of the copy then arrives at once.
	refutationFactor = 2
)

// loadMeter measures how much of its capacity the broker uses, for the catalog's pacing of a repair. A network's limit
// shows only when it is reached. A backfill takes all that is left, so it measures that limit.
type loadMeter struct {
	// busyPercent and throughputPercent are the fields of assignment.Report.
	busyPercent, throughputPercent int
	// liveBytes is the total that live replication has stored.
	liveBytes uint64
	// The latest period ended at previous, and the current backfill started at or before backfillStart.
	previous, backfillStart loadTotals
	wasBackfilling          bool
	// capacity is in bytes per second, or 0, and counts until capacityExpiresAt.
	capacity          float64
	capacityExpiresAt time.Duration
	downBrokers       []wire.NodeID
}

type loadTotals struct {
	measuredAt, busyTime time.Duration
	// allBytes includes those of backfills.
	liveBytes, allBytes uint64
}

// setDownBrokers ends the estimate at a new loss. Only a copy can correct it, so one from before that loss could
// prevent the whole repair.
func (m *loadMeter) setDownBrokers(nodes []wire.NodeID) {
	if slices.ContainsFunc(nodes, func(node wire.NodeID) bool { return !slices.Contains(m.downBrokers, node) }) {
		m.capacity = 0
	}
	m.downBrokers = nodes
}

// measure updates the results once per minLoadPeriod at most. backfilledBytes is a total.
func (m *loadMeter) measure(clock *stream.Clock, backfilledBytes uint64, isBackfilling bool) {
	now := clock.Now
	elapsed := now - m.previous.measuredAt
	if elapsed < minLoadPeriod {
		return
	}
	totals := loadTotals{
		measuredAt: now, busyTime: clock.BusyTime, liveBytes: m.liveBytes, allBytes: m.liveBytes + backfilledBytes,
	}
	if float64(totals.allBytes-m.previous.allBytes)/elapsed.Seconds() > refutationFactor*m.capacity {
		m.capacity, m.backfillStart = 0, m.previous
	}
	if start := m.backfillStart; isBackfilling && m.wasBackfilling {
		m.capacity = float64(totals.allBytes-start.allBytes) / (now - start.measuredAt).Seconds()
		m.capacityExpiresAt = now + capacityMemory
	} else {
		m.backfillStart = totals
	}
	m.busyPercent, m.throughputPercent = int(100*(totals.busyTime-m.previous.busyTime)/elapsed), 0
	if m.capacity > 0 && now < m.capacityExpiresAt {
		m.throughputPercent = int(100 * float64(totals.liveBytes-m.previous.liveBytes) / elapsed.Seconds() / m.capacity)
	}
	m.previous, m.wasBackfilling = totals, isBackfilling
}
