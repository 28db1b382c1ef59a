package mqtt

import "github.com/hivelane/hivelane/internal/gateway/mqtt/packet"

// A publish can overtake a queue only if a lower counter has no answer yet. So a session's record names the counter
// that follows the answered ones, and a connection that starts with it does not wait (overtaking.go).
//
// Invariant: each counter below that of a record is answered, or its client will not send it. That stays true, so an
// outdated record only causes a wait.

// buildCounterKey keeps a counter from matching that of another producer_id.
func buildCounterKey(producerHash, counter uint64) uint64 { return producerHash + counter }

// recordCounter takes each accepted publish with a counter.
func (i *inbox) recordCounter(counter uint64, isDuplicate bool) {
	key := buildCounterKey(i.producerHash, counter)
	i.hasCounterGap = !hasNoQueuedPredecessor(counter, isDuplicate) && (i.hasCounterGap || key != i.nextCounterKey)
	i.nextCounterKey = key + 1
}

// hasNoQueuedPredecessor is true for the lowest counter, and for a repetition, which is part of the queue.
func hasNoQueuedPredecessor(counter uint64, isDuplicate bool) bool {
	return counter == 1 || isDuplicate
}

// recordQueueEnd takes each packet during a counter gap. A DISCONNECT that awaits no answer may precede the queue.
func (i *inbox) recordQueueEnd(packetType packet.Type) {
	if (followsQueue(packetType) || packetType == packet.TypePingreq) && i.isAnswered() {
		i.hasCounterGap = false
	}
}

// getNextCounterKey returns the value for the session's record, which is 0 if a lower counter may lack its answer.
func (i *inbox) getNextCounterKey() uint64 {
	if i.hasCounterGap || !i.isAnswered() || i.delayedClose != nil {
		return 0
	}
	return i.nextCounterKey
}

// isNextCounter reports whether counter, which request has, continues the sequence.
func (i *inbox) isNextCounter(request *packet.Publish, counter uint64) bool {
	producerHash := i.producerHash
	if name, _ := request.Properties.FindUser(propertyProducerID); producerHash == 0 {
		producerHash = hashProducerName(name)
	}
	return !i.hasCounterGap && buildCounterKey(producerHash, counter) == i.nextCounterKey
}
