package producer

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// minBypassDelay is the shortest time for which a full window is silent before a bypass.
const minBypassDelay = 10 * time.Millisecond

// bypass lets one attempt exceed a window that is full of attempts which the gateway has read but holds, as it does
// for a shard without a leader. The attempt is for another shard, and its answer frees the window. If the gateway is
// overloaded instead, there is no answer either, and each further bypass waits longer.
type bypass struct {
	// cluster is nil until SetCluster, which disables bypasses.
	cluster *wire.Cluster
	// silentSince is the time of the last attempt, answer or search for a bypass.
	silentSince     time.Duration
	unansweredCount int
	// hasCandidate is false if no publish was added or answered since a search found nothing.
	hasCandidate bool
	isDue        bool
}

// SetCluster lets a remote Producer tell which topics fail together.
func (p *Producer) SetCluster(cluster wire.Cluster) { p.bypass.cluster = &cluster }

func (b *bypass) recordAnswer(now time.Duration) {
	*b = bypass{cluster: b.cluster, silentSince: now, hasCandidate: true}
}

func (b *bypass) recordAttempt(now time.Duration) {
	if b.isDue {
		b.unansweredCount++
	}
	b.silentSince, b.isDue = now, false
}

func (p *Producer) getBypassTime() time.Duration {
	b := &p.bypass
	if b.cluster == nil || !b.hasCandidate || b.isDue || p.ready.head == nil ||
		p.window.nextBatchAt != 0 || p.window.canSend() {
		return stream.Never
	}
	return b.silentSince + max(minBypassDelay, 2*p.window.latency)*time.Duration(1+b.unansweredCount)
}

// prepareBypass gives the next turn to the newest ready topic whose shard has no unanswered attempt.
func (p *Producer) prepareBypass(now time.Duration) {
	b := &p.bypass
	findShard := func(entry *publish) wire.ShardID { return b.cluster.FindShard(entry.data[:entry.topicBytes]) }
	isAwaited := make([]bool, b.cluster.ShardCount)
	for link := p.unresolved.head; link != nil; link = link.next {
		if entry := link.owner; entry.unansweredCount > 0 && entry.inTopic.previous == nil {
			isAwaited[findShard(entry)] = true
		}
	}
	b.silentSince = now
	for link := p.ready.tail; link != nil; link = link.previous {
		if !isAwaited[findShard(link.owner.nextUnsent)] {
			p.ready.remove(link)
			p.ready.insertAfter(nil, link)
			b.isDue = true
			return
		}
	}
	b.hasCandidate = false
}
