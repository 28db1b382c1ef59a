package mqtt

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
)

// A producer sends a topic's publishes in the order of their counters. A repeated QoS 2 publish keeps the counter of
// an earlier connection, which can be lower than that of the publish before it. So such a repetition is the only
// unresolved publish of its topic. If the shard has not stored it and no longer accepts that counter, it gets a new
// one before the topic's next publish is read.

// repetitionSet holds a connection's unresolved publishes that have the counter of an earlier connection.
type repetitionSet struct {
	topicHashes map[uint64]bool
	// unstored wait for their new counters.
	unstored []unstoredPublish
}

type unstoredPublish struct {
	message producer.Request
	ack     *pendingAck
}

// mustWaitForTopic reports whether request could be stored out of order with an unresolved publish of its topic.
func (i *inbox) mustWaitForTopic(request *packet.Publish) bool {
	switch {
	case i.repetitions != nil && i.repetitions.topicHashes[xxhash.Sum64(request.Topic)]:
		return true
	case i.isNamedPublish(request):
		// No shard orders the publishes of two producers.
		return i.own.hasUnresolved(request.Topic)
	case request.QoS == 2 && i.receipts.find(request.PacketID) != nil && i.own.hasUnresolved(request.Topic):
		return true
	}
	return i.named.hasUnresolved(request.Topic)
}

func (i *inbox) addRepetition(topic []byte) {
	if i.repetitions == nil {
		i.repetitions = &repetitionSet{topicHashes: make(map[uint64]bool)}
	}
	i.repetitions.topicHashes[xxhash.Sum64(topic)] = true
}

func (i *inbox) removeRepetition(topic []byte) {
	delete(i.repetitions.topicHashes, xxhash.Sum64(topic))
	if len(i.repetitions.topicHashes) == 0 {
		i.repetitions = nil
	}
}

// queueUnstoredPublish copies a repetition that its shard has not stored. The producer must not be called here.
func (i *inbox) queueUnstoredPublish(request *producer.Request, ack *pendingAck) {
	message := producer.Request{
		Topic: bytes.Clone(request.Topic), Headers: slices.Clone(request.Headers), Payload: bytes.Clone(request.Payload),
		Flags: request.Flags,
	}
	i.repetitions.unstored = append(i.repetitions.unstored, unstoredPublish{message, ack})
}

// renumberUnstoredPublishes adds them as new publishes. Their receipts need a save that has not begun yet.
func (i *inbox) renumberUnstoredPublishes() {
	set := i.repetitions
	if set == nil || len(set.unstored) == 0 || i.awaitedSaveCount > 0 || i.own.isSending || i.client.IsClosed() {
		return
	}
	for ; len(set.unstored) > 0 && !i.own.isFull(); set.unstored = set.unstored[1:] {
		next := &set.unstored[0]
		i.removeRepetition(next.message.Topic)
		if !i.addPublish(i.own, &next.message, next.ack, next.ack.receipt.digest) {
			invariant.Panicf("the new counter=%d of packetID=%d is in use", next.message.Counter, next.ack.packetID)
		}
	}
	i.isSaveBatchOpen = false
}
