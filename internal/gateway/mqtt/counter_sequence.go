package mqtt

import "github.com/hivelane/hivelane/internal/gateway/mqtt/packet"

// A publish can overtake a queue only if a lower counter has no answer yet. So a session's record names the counter
// that follows the answered ones, and a connection that starts with it does not wait (overtaking.go).
//
// Invariant: each counter below that of a record is answered, or its client will not send it. That stays true, so an
// outdated record only causes a wait.

// counterSequence follows the counters of a client's publishes across its connections.
type counterSequence struct {
	// nextKey is the buildCounterKey of the latest accepted counter's successor, or 0.
	nextKey uint64
	// hasGap means that the counters have skipped some, which may still be in the client's queue.
	hasGap bool
}

// buildCounterKey keeps a counter from matching that of another producer_id.
func buildCounterKey(producerHash, counter uint64) uint64 { return producerHash + counter }

// recordPublish takes each accepted publish with a counter.
func (s *counterSequence) recordPublish(producerHash, counter uint64, isDuplicate bool) {
	key := buildCounterKey(producerHash, counter)
	s.hasGap = !hasNoQueuedPredecessor(counter, isDuplicate) && (s.hasGap || key != s.nextKey)
	s.nextKey = key + 1
}

// hasNoQueuedPredecessor is true for the lowest counter, and for a repetition, which is part of the queue.
func hasNoQueuedPredecessor(counter uint64, isDuplicate bool) bool {
	return counter == 1 || isDuplicate
}

// recordQueueEnd takes each packet while hasGap is set. A DISCONNECT that awaits no answer may precede the queue.
func (i *inbox) recordQueueEnd(packetType packet.Type) {
	if (followsQueue(packetType) || packetType == packet.TypePingreq) && i.isAnswered() {
		i.counters.hasGap = false
	}
}

// getNextCounterKey returns the value for the session's record, which is 0 if a lower counter may lack its answer.
func (i *inbox) getNextCounterKey() uint64 {
	if i.counters.hasGap || !i.isAnswered() || i.delayedClose != nil {
		return 0
	}
	return i.counters.nextKey
}

// isNextCounter reports whether counter, which request has, continues the sequence.
func (i *inbox) isNextCounter(request *packet.Publish, counter uint64) bool {
	producerHash := i.producerHash
	if name, _ := request.Properties.FindUser(propertyProducerID); producerHash == 0 {
		producerHash = hashProducerName(name)
	}
	return !i.counters.hasGap && buildCounterKey(producerHash, counter) == i.counters.nextKey
}
