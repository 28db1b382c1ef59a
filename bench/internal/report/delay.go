package report

import (
	"cmp"
	"slices"
)

// maxLongDelayCount limits the LongDelays of one class or group.
const maxLongDelayCount = 5

// LongDelay is the slowest acknowledgment or delivery of one generator process. If a delivery's topic and time are
// also among the acknowledgments, the message was delayed before its commit.
type LongDelay struct {
	Topic            string  `json:"topic"`
	ScheduledSeconds float64 `json:"t_s"`
	Milliseconds     float64 `json:"latency_ms"`
	// Socket has the server and the TCP state of the client's connection at the end of the delay, if they are known.
	Socket string `json:"socket"`
}

// LongDelays is sorted by latency, the longest first.
type LongDelays []LongDelay

// Merge adds other to d.
func (d *LongDelays) Merge(other LongDelays) {
	all := slices.Concat(*d, other)
	slices.SortFunc(all, func(a, b LongDelay) int { return cmp.Compare(b.Milliseconds, a.Milliseconds) })
	*d = all[:min(len(all), maxLongDelayCount)]
}
