package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A wide filter needs its pin on every shard. So a node collects such pins into a batch, and proposes the same command
// to each shard: the log entries grow with the batches, and not with the filters. The confined filters of one shard
// share a batch if their callers renew them at the same instant.
const (
	// maxPinBatchBytes holds about 200 pins.
	maxPinBatchBytes = 4 << 10
	// pinLinger is how long a pin that nobody awaits may wait for others.
	pinLinger         = 250 * time.Millisecond
	confinedPinLinger = time.Millisecond
	// maxPinProposalCount limits the unanswered proposals for wide filters, which share the window of all publishes.
	// While nobody awaits a pin, the limit is maxRenewalProposalCount: a full batch takes each replica about 50 µs.
	maxPinProposalCount     = 256
	maxRenewalProposalCount = 8
	// A proposal that is answered "busy", or not at all, is repeated for pinRetryTimeout. That outlasts two failovers.
	pinRetryDelay   = 50 * time.Millisecond
	pinRetryTimeout = 5 * time.Second
)

// PinRequest asks the shards of a filter to keep its gaps exact beyond the retention window.
type PinRequest struct {
	// Filter is valid and has a wildcard.
	Filter string
	// Principal is an encoded fairshare.Principal.
	Principal []byte
	Lifetime  time.Duration
	// IsAwaited means that a client waits for the pin, which then does not wait for others.
	IsAwaited bool
	// HandleCompletion is called once, from Poll. isComplete is false if a shard was unavailable.
	HandleCompletion func(isComplete bool)
}

// pinBatch is one command for all shards of a partition. It is open, then sending, and then awaits its last results.
type pinBatch struct {
	tier      *Feeds
	partition wire.Partition
	command   wire.PinFiltersCommand
	callbacks []func(isComplete bool)
	// startAt is the time until which the batch stays open, unless it is full.
	startAt time.Duration
	// nextIndex is the first shard of the partition that has not been asked. remainingCount have no final result.
	nextIndex, remainingCount int
	retryDeadline             time.Duration
	isAwaited, hasFailure     bool
}

type pinQueue struct {
	// batches has those for all shards that have yet to ask one. Their callers bound it: each subscription has one pin.
	batches fifo.Queue[*pinBatch]
	// pendingCount counts their proposals that are unanswered or wait for a retry.
	pendingCount int
	// lastAwaited is the last of batches that a client waits for, or nil.
	lastAwaited *pinBatch
	// confined has the open batch of each single shard.
	confined map[wire.Partition]*pinBatch
}

func (q *pinQueue) hasRoom() bool {
	return q.pendingCount < maxRenewalProposalCount || (q.lastAwaited != nil && q.pendingCount < maxPinProposalCount)
}

func (q *pinQueue) removeFirstBatch() {
	if q.batches.Pop() == q.lastAwaited {
		q.lastAwaited = nil
	}
}

// Pin writes or renews a filter's pin. It retains request.Principal.
func (feeds *Feeds) Pin(request *PinRequest) {
	pattern := []byte(request.Filter)
	partition := feeds.routes.GetCluster().NarrowPartition(pattern, wire.AllShards)
	batch := feeds.findOpenPinBatch(partition)
	key := uint64(filter.ComputePinKey(pattern))
	batch.command = batch.command.Add(wire.FilterPin{Key: key, Lifetime: request.Lifetime, Principal: request.Principal})
	batch.callbacks = append(batch.callbacks, request.HandleCompletion)
	switch {
	case !batch.isQueued() && (request.IsAwaited || !batch.isOpen()):
		batch.proposeConfined()
	case !batch.isQueued():
		if len(batch.callbacks) == 1 {
			feeds.pins.confined[partition] = batch
			feeds.schedule(confinedPinLinger, batch.proposeConfined)
		}
	case request.IsAwaited:
		batch.startAt, batch.isAwaited, feeds.pins.lastAwaited = feeds.clock.Now, true, batch
	case !batch.isOpen():
		batch.startAt = feeds.clock.Now
	}
}

// findOpenPinBatch returns a batch with room for another pin, which may be a new one.
func (feeds *Feeds) findOpenPinBatch(partition wire.Partition) *pinBatch {
	batches := &feeds.pins.batches
	if count := batches.Len(); count > 0 && partition == wire.AllShards && batches.Get(count-1).isOpen() {
		return batches.Get(count - 1)
	}
	if batch := feeds.pins.confined[partition]; batch != nil {
		return batch
	}
	batch := &pinBatch{
		tier: feeds, partition: partition, startAt: feeds.clock.Now + pinLinger,
		remainingCount: partition.CountShards(feeds.shardCount),
	}
	if batch.isQueued() {
		batches.Push(batch)
	}
	return batch
}

// isQueued is false for the single shard of a confined filter, whose batch waits for no other.
func (b *pinBatch) isQueued() bool { return b.partition == wire.AllShards }

// proposeConfined does nothing if the batch has been proposed.
func (b *pinBatch) proposeConfined() {
	if b.nextIndex == 0 {
		delete(b.tier.pins.confined, b.partition)
		b.proposeNext()
	}
}

func (b *pinBatch) isOpen() bool {
	return b.nextIndex == 0 && len(b.command) < maxPinBatchBytes
}

// continuePins proposes what is due, and returns the next deadline.
func (feeds *Feeds) continuePins() time.Duration {
	queue := &feeds.pins
	for range maxPinProposalCount {
		if queue.batches.Len() == 0 || !queue.hasRoom() {
			return stream.Never
		}
		batch := queue.batches.Get(0)
		if batch.startAt > feeds.clock.Now {
			return batch.startAt
		}
		queue.pendingCount++
		batch.proposeNext()
		if batch.nextIndex == feeds.shardCount {
			queue.removeFirstBatch()
		}
	}
	return feeds.clock.Now
}

func (b *pinBatch) proposeNext() {
	b.nextIndex++
	b.retryDeadline = b.tier.clock.Now + pinRetryTimeout
	b.propose(b.partition.GetShard(b.nextIndex - 1))
}

func (b *pinBatch) propose(shard wire.ShardID) {
	if b.tier.routes.GetLeader(shard) == nil {
		// Waiting for it would delay the pins of the other shards.
		b.finishShard(false)
		return
	}
	b.tier.proposeRecord(b, shard, b.command)
}

// HandleResult implements ingress.Sink.
func (b *pinBatch) HandleResult(tag ingress.Tag, status wire.Status, _ wire.Position, _ []byte) {
	// The retries of a few shards would fill the small window of renewals, so those are left to the caller.
	canRetry := (b.isAwaited || !b.isQueued()) && b.tier.clock.Now < b.retryDeadline
	if t := b.tier; canRetry && (status == wire.StatusRetry || status.IsTransient()) {
		t.schedule(pinRetryDelay, func() { b.propose(wire.ShardID(tag.Counter)) })
		return
	}
	b.finishShard(status == wire.StatusAcknowledged)
}

// ResumeProposals implements ingress.Sink.
func (b *pinBatch) ResumeProposals() {}

func (b *pinBatch) finishShard(isPinned bool) {
	if b.isQueued() {
		b.tier.pins.pendingCount--
	}
	b.hasFailure = b.hasFailure || !isPinned
	b.remainingCount--
	if b.remainingCount == 0 {
		b.tier.schedule(0, func() {
			for _, callback := range b.callbacks {
				callback(!b.hasFailure)
			}
		})
	}
}
