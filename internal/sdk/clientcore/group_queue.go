package clientcore

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// waitingDelivery is a delivery that no handler has received.
type waitingDelivery struct {
	// body is that of a valid wire.GroupMessage.
	body     []byte
	sequence uint64
	// key is the result of groupJoin.computeKey. Deliveries with one key are in one batch at a time.
	key wire.TopicKey
	// batchLimit is that of wire.GroupBatchLimit.
	batchLimit uint32
}

// busyKey is a key that is in a running batch, or has deliveries that waited for one.
type busyKey struct {
	// batch is nil while the key is in deliveryQueue.freedKeys.
	batch    *GroupBatch
	deferred []waitingDelivery
}

// deliveryQueue hands out a join's deliveries in the order of their arrival, except that those of a key in a running
// batch wait for it. The gateway bounds their bytes.
type deliveryQueue struct {
	// arrivals has a queue for each batch limit that has occurred, and arrivalCount is the sum of their lengths.
	arrivals     []arrivalQueue
	arrivalCount int
	// busyKeys is used only by a concurrent member. freedKeys are those whose deferred deliveries come next.
	busyKeys  map[wire.TopicKey]busyKey
	freedKeys fifo.Queue[wire.TopicKey]
}

type arrivalQueue struct {
	fifo.Queue[waitingDelivery]
	batchLimit uint32
}

func (q *deliveryQueue) hasDeliveries() bool { return q.arrivalCount+q.freedKeys.Len() > 0 }

func (q *deliveryQueue) findOrAddArrivals(batchLimit uint32) *arrivalQueue {
	for index := range q.arrivals {
		if q.arrivals[index].batchLimit == batchLimit {
			return &q.arrivals[index]
		}
	}
	q.arrivals = append(q.arrivals, arrivalQueue{batchLimit: batchLimit})
	return &q.arrivals[len(q.arrivals)-1]
}

func (q *deliveryQueue) addDelivery(added waitingDelivery) {
	q.findOrAddArrivals(added.batchLimit).Push(added)
	q.arrivalCount++
}

// findNextDelivery needs hasDeliveries.
func (q *deliveryQueue) findNextDelivery() (next *waitingDelivery) {
	if q.freedKeys.Len() > 0 {
		return &q.busyKeys[q.freedKeys.Get(0)].deferred[0]
	}
	for index := range q.arrivals {
		if arrivals := &q.arrivals[index]; arrivals.Len() > 0 {
			if first := arrivals.GetPointer(0); next == nil || first.sequence < next.sequence {
				next = first
			}
		}
	}
	return next
}

// fillBatch takes up to maxCount deliveries with one batch limit. A gap notice is alone.
func (q *deliveryQueue) fillBatch(batch *GroupBatch, maxCount int, isConcurrent bool) {
	// All the deliveries with the first limit may have busy keys.
	for maxCount > 0 && len(batch.Messages) == 0 && q.hasDeliveries() {
		q.takeDeliveries(batch, q.findOrAddArrivals(q.findNextDelivery().batchLimit), maxCount, isConcurrent)
	}
}

func (q *deliveryQueue) takeDeliveries(batch *GroupBatch, arrivals *arrivalQueue, maxCount int, isConcurrent bool) {
	if arrivals.batchLimit > 0 {
		maxCount = int(min(int64(maxCount), int64(arrivals.batchLimit)))
	}
	batchBytes := 0
	hasRoom := func(key wire.TopicKey) bool {
		isAfterNotice := len(batch.keys) > 0 && (key == wire.WholeShardKey || batch.keys[0] == wire.WholeShardKey)
		return len(batch.Messages) < maxCount && batchBytes < wire.MaxGroupBatchBytes && !isAfterNotice
	}
	add := func(next waitingDelivery) {
		batch.Messages, batch.keys = append(batch.Messages, wire.GroupMessage{}), append(batch.keys, next.key)
		message := &batch.Messages[len(batch.Messages)-1]
		_ = message.Decode(next.body) // handleGroupMessage has validated it.
		batchBytes += len(message.Content)
	}
	for q.freedKeys.Len() > 0 && hasRoom(q.freedKeys.Get(0)) && q.findNextDelivery().batchLimit == arrivals.batchLimit {
		key := q.freedKeys.Pop()
		deferred := q.busyKeys[key].deferred
		for ; len(deferred) > 0 && hasRoom(key); deferred = deferred[1:] {
			add(deferred[0])
		}
		q.busyKeys[key] = busyKey{batch, deferred}
	}
	for arrivals.Len() > 0 && hasRoom(arrivals.GetPointer(0).key) {
		next := arrivals.Pop()
		q.arrivalCount--
		if isConcurrent {
			busy, isBusy := q.busyKeys[next.key]
			if isBusy && (busy.batch != batch || len(busy.deferred) > 0) {
				q.busyKeys[next.key] = busyKey{busy.batch, append(busy.deferred, next)}
				continue
			}
			q.busyKeys[next.key] = busyKey{batch: batch}
		}
		add(next)
	}
}

// holdKeys makes later deliveries wait for a batch of an earlier join.
func (q *deliveryQueue) holdKeys(batch *GroupBatch) {
	for _, key := range batch.keys {
		if _, isBusy := q.busyKeys[key]; !isBusy {
			q.busyKeys[key] = busyKey{batch: batch}
		}
	}
}

// freeKeys follows the end of a batch. A second call has no effect.
func (q *deliveryQueue) freeKeys(batch *GroupBatch) {
	for index := 0; len(q.busyKeys) > 0 && index < len(batch.keys); index++ {
		switch key, busy := batch.keys[index], q.busyKeys[batch.keys[index]]; {
		case busy.batch != batch:
		case len(busy.deferred) == 0:
			delete(q.busyKeys, key)
		default:
			q.busyKeys[key] = busyKey{deferred: busy.deferred}
			q.freedKeys.Push(key)
		}
	}
}

// removeDeliveries returns the sequences of the waiting deliveries of keys, in ascending order.
func (q *deliveryQueue) removeDeliveries(keys map[wire.TopicKey]bool) (sequences []uint64) {
	for index := range q.arrivals {
		arrivals := &q.arrivals[index]
		for range arrivals.Len() {
			if next := arrivals.Pop(); keys[next.key] {
				sequences = append(sequences, next.sequence)
				q.arrivalCount--
			} else {
				arrivals.Push(next)
			}
		}
	}
	for key := range keys {
		busy := q.busyKeys[key]
		for _, deferred := range busy.deferred {
			sequences = append(sequences, deferred.sequence)
		}
		if busy.batch == nil {
			delete(q.busyKeys, key)
		} else {
			q.busyKeys[key] = busyKey{batch: busy.batch}
		}
	}
	for range q.freedKeys.Len() {
		if key := q.freedKeys.Pop(); !keys[key] {
			q.freedKeys.Push(key)
		}
	}
	slices.Sort(sequences)
	return sequences
}
