package producer

import "time"

const (
	// bytesPerCost gives costs the unit that gateways use: a publish costs 1, and 1 more per KiB.
	bytesPerCost = 1 << 10
	// The unanswered attempts may cost minWindowCost more than those that were answered in one windowPeriod. So an
	// attempt waits about one period for an overloaded gateway, and the window doubles per round trip otherwise.
	minWindowCost = 256
	windowPeriod  = time.Second

	// While attempts are unanswered, batches are spaced by 1/batchesPerLatency of the latest publish latency. A packet
	// costs a saturated gateway far more than its bytes. An interval below minBatchInterval is not worth a timer.
	batchesPerLatency = 8
	minBatchInterval  = time.Millisecond
	maxBatchInterval  = 40 * time.Millisecond

	// The retry budget holds maxRetryCredit and refills with the elapsed time. A retry takes retryCredit of it, and
	// an acknowledgment adds a tenth of that.
	retryCredit    = 10 * time.Millisecond
	maxRetryCredit = time.Second
)

// attemptWindow keeps a backlog in the producer, where its publishes can be refused. In a socket that the gateway
// does not read, they would reach their timeout with an unknown outcome.
//
// A gateway reads the attempts in order, so an answer also frees the window of all earlier attempts. Those that wait
// for a shard's failover therefore do not stop the other shards.
type attemptWindow struct {
	// sentCost is the running total of all attempts. The gateway has read those up to readCost.
	sentCost, readCost int64
	// answeredCost belongs to the period since periodStartedAt, and previousCost to the last one with an answer.
	answeredCost, previousCost int64
	periodStartedAt            time.Duration
	// latency is that of the latest acknowledgment. nextBatchAt is 0 unless the next batch has to wait.
	latency, nextBatchAt time.Duration
}

func (w *attemptWindow) canSend() bool {
	unansweredCost := w.sentCost - w.readCost
	if w.nextBatchAt != 0 {
		return unansweredCost == 0
	}
	return unansweredCost < minWindowCost+max(w.answeredCost, w.previousCost)
}

// endBatch follows the last attempt that can be sent now.
func (w *attemptWindow) endBatch(now time.Duration) {
	if interval := w.latency / batchesPerLatency; interval >= minBatchInterval {
		w.nextBatchAt = now + min(interval, maxBatchInterval)
	}
}

func (w *attemptWindow) addAttempt(entry *publish) {
	w.nextBatchAt = 0
	w.sentCost += entry.getCost()
	entry.windowOffset = w.sentCost
}

// releaseAttempts frees the window up to entry's latest attempt.
func (w *attemptWindow) releaseAttempts(entry *publish) {
	w.readCost = max(w.readCost, entry.windowOffset)
}

func (w *attemptWindow) recordAcknowledgment(now time.Duration, entry *publish) {
	if now-w.periodStartedAt >= windowPeriod {
		w.periodStartedAt = now
		w.previousCost = w.answeredCost
		w.answeredCost = 0
	}
	w.answeredCost += entry.getCost()
	w.latency = now - entry.firstSentAt
}

// retryBudget limits the retries that overload causes, over all topics. A topic's backoff alone does not: a producer
// with many topics would repeat all of them within maxBusyDelay.
type retryBudget struct {
	// emptyAt makes the credit the time since then, up to maxRetryCredit.
	emptyAt time.Duration
	// waiting has the topics whose backoff has ended, in that order.
	waiting list[topicQueue]
}

func (b *retryBudget) getNextRetryTime() time.Duration { return b.emptyAt + retryCredit }

// takeTopic returns nil unless a topic waits and the credit suffices.
func (b *retryBudget) takeTopic(now time.Duration) *topicQueue {
	if b.waiting.head == nil || now < b.getNextRetryTime() {
		return nil
	}
	b.emptyAt = max(b.emptyAt, now-maxRetryCredit) + retryCredit
	return b.waiting.head.owner
}

// recordAcknowledgment pays for two retries if a retry has succeeded, so that the waiting topics double per round
// trip once the overload has ended.
func (b *retryBudget) recordAcknowledgment(now time.Duration, wasRetry bool) {
	credit := retryCredit / 10
	if wasRetry {
		credit = 2 * retryCredit
	}
	b.emptyAt = max(b.emptyAt-credit, now-maxRetryCredit)
}
