package control

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

const (
	// usualMarginMemory is the time constant of queueHistory.usualMargin.
	usualMarginMemory = 10 * time.Second
	// minQueueMargin is below the margin of links that are paced.
	minQueueMargin = failover.SlowRoundTrip / 10
	// A network is noisy from a usual margin of minNoisyMargin. Up to noisyMarginPercent of that is then no queue.
	minNoisyMargin     = failover.SlowRoundTrip / 2
	noisyMarginPercent = 150
	// A queue shows only at the capacity, where any disturbance is an overload. These limits leave some slack.
	maxBusyPercent       = 90
	maxThroughputPercent = 70
)

// queueHistory tells one broker's lack of capacity from the noise of its network, which no repair has caused.
type queueHistory struct {
	// usualMargin is the mean Report.QueueingMargin before the current paced repair, as of reportUptime.
	usualMargin, reportUptime time.Duration
	// queueUptime is the uptime of the last report with a queue, and fullUptime that of the last with little slack.
	queueUptime, fullUptime time.Duration
}

func (h *queueHistory) addReport(uptime time.Duration, report *assignment.Report, isRepairPaced bool) {
	switch weight := min(float64(uptime-h.reportUptime)/float64(usualMarginMemory), 1); {
	case h.reportUptime == 0:
		h.usualMargin = report.QueueingMargin
	case !isRepairPaced:
		h.usualMargin += time.Duration(weight * float64(report.QueueingMargin-h.usualMargin))
	}
	h.reportUptime = uptime
	isNoise := h.usualMargin >= minNoisyMargin && 100*report.QueueingMargin <= noisyMarginPercent*h.usualMargin
	// In a small cluster, one broken link clears HasFastLinks too.
	isLoaded := (report.QueueingMargin >= minQueueMargin && !isNoise) || report.BusyPercent > maxBusyPercent
	if report.IsNetworkCongested || (!report.HasFastLinks && isLoaded) {
		h.queueUptime = uptime
	}
	// Noise slows a backfill too.
	if report.BusyPercent > maxBusyPercent || (report.ThroughputPercent > maxThroughputPercent && !isNoise) {
		h.fullUptime = uptime
	}
}

// isQueueing reports whether the latest report has shown a queue.
func (h *queueHistory) isQueueing() bool { return h.queueUptime == h.reportUptime }
