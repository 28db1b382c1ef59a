package producer

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A backlog stands once it has grown for standingPeriodCount periods in a row, which no failover causes.
	standingPeriodCount = 3
	// It has grown if 1/growthDivisor more was added than acknowledged. An application with its own limit stays below that.
	growthDivisor = 16
	// A period does not count if a publish was acknowledged within minBacklogDelay: the backlog is then that of a few shards.
	minBacklogDelay = windowPeriod / 2
	// A longer period than maxBacklogPeriod was an outage, since it exceeds the longest wait for admission.
	maxBacklogPeriod = 6 * time.Second
	// A standing backlog that takes a quarter of the timeout to send is limited to an age of 1/backlogsPerTimeout of
	// the timeout. That ends after a period in which nothing is shed, or in which the backlog does not grow and sheds
	// less than 1/minShedDivisor of what is acknowledged.
	backlogsPerTimeout = 15
	minShedDivisor     = 4
)

// backlogMeter finds a backlog that would grow until its oldest publishes are refused at their send deadline. Those
// refusals would continue for as long after the overload. As in CoDel, a burst or the backlog of an outage is
// tolerated, because it shrinks while publishes are acknowledged.
//
// An application that has met a full buffer accepts backpressure, and gets it earlier. For any other, the oldest
// publishes are shed: they are refused before their send deadline.
type backlogMeter struct {
	// These describe the period since startedAt, which ends with an acknowledgment.
	startedAt, minDelay                      time.Duration
	addedBytes, acknowledgedBytes, shedBytes int
	// bytesPerSecond is the best recent rate of acknowledgments.
	bytesPerSecond int
	// latePeriodCount is the number of periods in a row in which all publishes were late, and growingPeriodCount
	// that of those in which the backlog also grew. Both stop at standingPeriodCount.
	latePeriodCount, growingPeriodCount uint8
	isShedding                          bool
	// hasBeenFull lasts until nothing is unresolved.
	hasBeenFull bool
}

func (b *backlogMeter) computeBytesIn(duration time.Duration) int {
	return int(float64(b.bytesPerSecond) * duration.Seconds())
}

// restartTimeout keeps the timeout of a publish from running while it waits, here or in the socket, behind others that
// are acknowledged. The buffer and the window accept a burst before the link's rate is known, and a slow link would
// otherwise lose the end of it.
func (p *Producer) restartTimeout(entry *publish) {
	switch {
	case !p.config.IsRemote || entry.isAmbiguous:
	case entry.attempt == 1 && entry.windowOffset > p.window.readCost:
		entry.deadline = max(entry.deadline, min(p.acknowledgedAt+p.config.Timeout, entry.firstSentAt+wire.MaxRetryAge))
	case entry.attempt == 0:
		progressedAt := p.acknowledgedAt
		if entry.topic.failureCount > 0 {
			progressedAt = entry.topic.progressedAt
		}
		entry.deadline = max(entry.deadline, progressedAt+p.config.Timeout)
	}
}

// mayRestartTimeout reports whether entry waits for the answer to a large attempt, which would restart its timeout.
// That attempt's upload can take most of the timeout.
func (p *Producer) mayRestartTimeout(now time.Duration, entry *publish) bool {
	isUploading := p.window.readCost < p.window.largeAttemptOffset
	return isUploading && entry.attempt == 0 && entry.topic.failureCount == 0 && now < entry.deadline
}

// measureBacklog takes an acknowledged publish.
func (p *Producer) measureBacklog(now time.Duration, entry *publish) {
	b := &p.backlog
	if p.config.IsRemote && now-b.startedAt >= windowPeriod {
		p.finishBacklogPeriod(now)
	}
	b.acknowledgedBytes += entry.countBytes()
	b.minDelay = min(b.minDelay, p.getAge(now, entry))
}

func (p *Producer) finishBacklogPeriod(now time.Duration) {
	b, last := &p.backlog, p.backlog
	*b = backlogMeter{startedAt: now, minDelay: minBacklogDelay, hasBeenFull: last.hasBeenFull}
	duration := now - last.startedAt
	if duration > maxBacklogPeriod || last.minDelay < minBacklogDelay {
		return
	}
	b.bytesPerSecond = max(int(float64(last.acknowledgedBytes)/duration.Seconds()), last.bytesPerSecond*3/4)
	b.latePeriodCount = min(last.latePeriodCount+1, standingPeriodCount)
	hasGrown := last.addedBytes > last.acknowledgedBytes+last.acknowledgedBytes/growthDivisor
	if hasGrown {
		b.growingPeriodCount = min(last.growingPeriodCount+1, standingPeriodCount)
	}
	switch {
	case b.computeBytesIn(p.config.Timeout/2) >= p.config.MaxBufferedBytes:
		// The buffer fills before any send deadline passes, which ends the growth without a refusal.
	case last.isShedding:
		b.isShedding = hasGrown && last.shedBytes > 0 || last.shedBytes > last.acknowledgedBytes/minShedDivisor
	default:
		b.isShedding = b.growingPeriodCount == standingPeriodCount && p.hasLongBacklog()
	}
}

func (p *Producer) getMaxBacklogAge() time.Duration {
	return max(p.config.Timeout/backlogsPerTimeout, failover.MaxPause) + p.window.writeInterval
}

func (p *Producer) hasLongBacklog() bool {
	return p.bufferedBytes > p.backlog.computeBytesIn(p.config.Timeout/4)
}

// IsFull reports whether Add would return ErrBufferFull.
func (p *Producer) IsFull() bool {
	b := &p.backlog
	if b.hasBeenFull && b.latePeriodCount == standingPeriodCount && p.hasLongBacklog() {
		return true
	}
	return p.bufferedBytes >= p.config.MaxBufferedBytes
}

// shouldShed reports whether entry, which is about to be sent, is to be refused instead.
func (p *Producer) shouldShed(now time.Duration, entry *publish) bool {
	b := &p.backlog
	if !b.isShedding || b.hasBeenFull || now-b.startedAt > maxBacklogPeriod {
		return false
	}
	return !entry.mayHaveEffect() && p.getAge(now, entry) > p.getMaxBacklogAge()
}

func (p *Producer) getAge(now time.Duration, entry *publish) time.Duration {
	return now - entry.addedAt
}

// GetOldestAge returns the age of the first unresolved publish, or 0.
func (p *Producer) GetOldestAge(now time.Duration) time.Duration {
	if p.unresolved.head == nil {
		return 0
	}
	return p.getAge(now, p.unresolved.head.owner)
}
