package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A window cannot shrink below one request, which queues for its size divided by the capacity that live traffic leaves.
// Every receiver adds such a queue at a source that is nearly full. So a small window also waits between its requests
// to a source that replies late. That backoff doubles with each late reply and halves with each other one, until all
// receivers together fit into the source's spare capacity (journal/repair-pacing.md).

const (
	// A backoff is at least excessDelayFactor times the queue, which drains at only the spare part of the capacity.
	excessDelayFactor = 8
	// maxSourceBackoff lets a receiver notice that a source has capacity again.
	maxSourceBackoff = failover.MaxPause
)

// sourceBackoff is the zero value before a source's first reply.
type sourceBackoff struct {
	startedAt, duration time.Duration
	// liveBytes is the broker's total of live replication at startedAt.
	liveBytes uint64
}

// recordReply takes the answer to a request of sentAt, which was late if excessDelay is positive.
func (b *sourceBackoff) recordReply(now, sentAt, excessDelay time.Duration, liveBytes uint64) {
	// An earlier request does not show the effect of the current backoff.
	if sentAt < b.startedAt {
		return
	}
	// Without live traffic, a queue delays nothing.
	if excessDelay > 0 && liveBytes > b.liveBytes {
		b.duration = min(max(2*b.duration, excessDelayFactor*excessDelay), maxSourceBackoff)
	} else {
		b.duration /= 2
	}
	b.startedAt, b.liveBytes = now, liveBytes
}

// recordSourceReply updates the backoff of the source that has just answered task's request.
func (b *Broker) recordSourceReply(task *backfillTask) {
	f, now, source := &b.backfill, b.clock.Now, task.source.GetInfo().ID
	backoff := f.backoffs[source]
	backoff.recordReply(now, task.sentAt, f.window.computeExcessDelay(now, now-task.sentAt), b.load.liveBytes)
	f.backoffs[source] = backoff
}

// getRemainingBackoff returns the time until source may get the next request, or 0.
func (f *backfill) getRemainingBackoff(source wire.NodeID, now time.Duration) time.Duration {
	backoff := f.backoffs[source]
	return max(backoff.startedAt+backoff.duration-now, 0)
}

// isSourceQueueing reports whether a request to source would add to a queue that live traffic waits in. A backoff knows
// only the queues that earlier requests have met, and each step of a refill starts without one.
func (b *Broker) isSourceQueueing(source wire.NodeID) bool {
	peer := b.links.FindPeer(source)
	return peer != nil && b.load.liveBytes > b.backfill.backoffs[source].liveBytes && peer.HasQueue()
}

// hasLeastShare reports whether a request of requestBytes is within the share that a backfill gets beside live
// replication or in a congested network. No backoff delays that.
func (b *Broker) hasLeastShare(requestBytes int64) bool {
	return b.backfill.window.hasLiveShare(requestBytes) || b.links.IsCongested()
}

// hasFullSources reports whether at least half of the sources that have replied have a long backoff.
func (f *backfill) hasFullSources() bool {
	fullCount := 0
	for _, backoff := range f.backoffs {
		if backoff.duration > failover.SlowRoundTrip {
			fullCount++
		}
	}
	return f.isRunning() && fullCount > 0 && 2*fullCount >= len(f.backoffs)
}
