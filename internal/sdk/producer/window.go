package producer

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
)

const (
	// bytesPerCost gives costs the unit that gateways use: a publish costs 1, and 1 more per KiB.
	bytesPerCost = 1 << 10
	// The window is minWindowCost more than what was acknowledged in one windowPeriod. So an attempt waits about one
	// period for an overloaded gateway, and the window doubles per round trip otherwise. While answers are late, it is
	// 1.5 times that cost plus minLateWindowCost: unread bytes still cross the gateway's network.
	minWindowCost     = 256
	minLateWindowCost = 4
	windowPeriod      = time.Second
	// maxRetryBurstCount limits the topics that are repeated at once after "busy". It divides minWindowCost, so no
	// topic waits longer than with one burst per period.
	maxRetryBurstCount = 64

	// While attempts are unanswered, batches are spaced by 1/batchesPerLatency of the latest publish latency. A packet
	// costs a saturated gateway far more than its bytes. An interval below minBatchInterval is not worth a timer.
	batchesPerLatency = 8
	minBatchInterval  = time.Millisecond
	maxBatchInterval  = 200 * time.Millisecond
	// A batch of fullBatchCost fills several packets, and so does not wait for the gateway's write interval.
	fullBatchCost = 16
)

// attemptWindow decides when the next attempt may leave. It keeps a backlog in the producer, where its publishes can
// be refused. In a socket that the gateway does not read, they would reach their timeout with an unknown outcome.
//
// A gateway reads the attempts in order, so an answer also frees the window of all earlier attempts. Those that wait
// for a shard's failover therefore do not stop the other shards.
type attemptWindow struct {
	// sentCost is the running total of all attempts. The gateway has read those up to readCost.
	sentCost, readCost int64
	// largeAttemptOffset is sentCost after the latest attempt that fills a batch by itself.
	largeAttemptOffset int64
	// answeredCost belongs to the period since periodStartedAt. previousCost is the decaying maximum of the earlier
	// ones with an answer, so that one stall does not close the window.
	answeredCost, previousCost int64
	periodStartedAt            time.Duration
	// retryCount is the number of topics that have been repeated after "busy" in the period before retryPeriodEndsAt.
	retryCount        int64
	retryPeriodEndsAt time.Duration
	// latency is that of the latest acknowledgment, and minLatency the connection's lowest. Both start at 0.
	latency, minLatency time.Duration
	// nextBatchAt is 0 unless the next batch has to wait.
	nextBatchAt time.Duration
	// writeInterval and linger are the gateway's. batchCost is what has been added since the last batch.
	writeInterval, linger time.Duration
	batchCost             int64
}

func (w *attemptWindow) getSize() int64 {
	answeredCost := max(w.answeredCost, w.previousCost)
	if w.latency > w.minLatency+minBacklogDelay {
		return answeredCost*3/2 + minLateWindowCost
	}
	return answeredCost + minWindowCost
}

func (w *attemptWindow) canSend() bool {
	unansweredCost := w.sentCost - w.readCost
	switch {
	case w.nextBatchAt == 0:
	case w.writeInterval == 0:
		return unansweredCost == 0
	case w.batchCost < fullBatchCost:
		return false
	}
	return unansweredCost < w.getSize()
}

// endBatch follows the last attempt that can be sent now.
func (w *attemptWindow) endBatch(now time.Duration, hasBacklog bool) {
	if !hasBacklog {
		w.batchCost = 0
	}
	if w.writeInterval > 0 {
		w.nextBatchAt = now + timer.AddJitter(w.writeInterval, uint64(now))
	} else if interval := w.latency / batchesPerLatency; interval >= minBatchInterval {
		w.nextBatchAt = now + min(max(interval, w.linger), maxBatchInterval)
	} else if w.linger > 0 {
		w.nextBatchAt = now + w.linger
	}
}

func (w *attemptWindow) addAttempt(entry *publish) {
	w.nextBatchAt = 0
	w.sentCost += entry.getCost()
	entry.windowOffset = w.sentCost
	if entry.getCost() >= fullBatchCost {
		w.largeAttemptOffset = w.sentCost
	}
}

// releaseAttempts frees the window up to entry's latest attempt.
func (w *attemptWindow) releaseAttempts(entry *publish) {
	w.readCost = max(w.readCost, entry.windowOffset)
}

func (w *attemptWindow) resetConnectionState() {
	w.readCost = w.sentCost
	w.latency, w.minLatency, w.nextBatchAt, w.writeInterval, w.linger = 0, 0, 0, 0, 0
}

func (w *attemptWindow) recordAcknowledgment(now time.Duration, entry *publish) {
	if now-w.periodStartedAt >= windowPeriod {
		w.periodStartedAt = now
		w.previousCost = max(w.answeredCost, w.previousCost*3/4)
		w.answeredCost = 0
	}
	w.answeredCost += entry.getCost()
	w.latency = now - entry.firstSentAt
	w.minLatency = min(cmp.Or(w.minLatency, w.latency), w.latency)
}

// getRetryTime returns the time from which a topic may be repeated after "busy". One window of them is per
// windowPeriod, in evenly spaced bursts. A topic's backoff alone would let a producer with many topics repeat all of
// them within maxBusyDelay.
func (w *attemptWindow) getRetryTime() time.Duration {
	if w.retryCount < w.getRetryBurstCount() {
		return 0
	}
	return w.retryPeriodEndsAt
}

func (w *attemptWindow) getRetryBurstCount() int64 { return min(w.getSize(), maxRetryBurstCount) }

func (w *attemptWindow) addRetry(now time.Duration) {
	if now >= w.retryPeriodEndsAt {
		interval := windowPeriod * time.Duration(w.getRetryBurstCount()) / time.Duration(w.getSize())
		w.retryCount, w.retryPeriodEndsAt = 0, now+interval
	}
	w.retryCount++
}

// IsAwaitingAnswer reports whether a publish is unresolved that does not just wait for its first batch.
func (p *Producer) IsAwaitingAnswer() bool {
	oldest := p.unresolved.head.getOwner()
	return oldest != nil && (oldest.attempt > 0 || p.window.nextBatchAt == 0 || p.HasAttempt())
}

// SetWriteInterval takes the interval by which a congested gateway asks its client to space the batches, or 0.
func (p *Producer) SetWriteInterval(now, interval time.Duration) {
	w := &p.window
	// A publish and several of its retries must fit into the timeout.
	interval = min(interval, p.config.Timeout/8)
	wasPaced := w.writeInterval > 0
	w.writeInterval = interval
	if wasPaced {
		w.nextBatchAt = min(w.nextBatchAt, now+interval)
	} else if interval > 0 {
		w.endBatch(now, p.ready.head != nil)
	}
}

// SetLinger takes the shortest time between batches for which a busy gateway asks, or 0. It delays no publish of a
// producer whose earlier attempts are all answered.
func (p *Producer) SetLinger(linger time.Duration) { p.window.linger = linger }
