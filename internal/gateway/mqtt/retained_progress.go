package mqtt

import (
	"maps"
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxRetainedProgressBytes limits a connection's retainedProgress. Beyond it, the next connection repeats more.
	maxRetainedProgressBytes = 256 << 10
	// progressEntryBytes is charged for each topic besides its name.
	progressEntryBytes = 32
)

// retainedProgress lets a resumed wildcard continue its retained messages, which each shard lists in order of topic.
// If each connection started anew, a client with short connections would never get to the later shards.
type retainedProgress struct {
	// lastTopics has the topic of each shard up to which the client has acknowledged them.
	lastTopics map[wire.ShardID]string
	// sent has the later ones. The first has the number firstNumber, which is the cursorBefore.Sequence of its delivery.
	sent        fifo.Queue[shardTopic]
	firstNumber uint64
	byteCount   int32
	// isFull is set once sent lacks a delivery, and so can take no later one.
	isFull bool
	// endedShards have had wire.AfterAllTopics added to sent.
	endedShards bitset.Set
}

type shardTopic struct {
	shard wire.ShardID
	topic string
}

func countProgressBytes(topic string) int32 { return int32(len(topic)) + progressEntryBytes }

// setLastTopic takes a topic that byteCount includes.
func (p *retainedProgress) setLastTopic(shard wire.ShardID, topic string) {
	if p.lastTopics == nil {
		p.lastTopics = make(map[wire.ShardID]string)
	}
	if previous, found := p.lastTopics[shard]; found {
		p.byteCount -= countProgressBytes(previous)
	}
	p.lastTopics[shard] = topic
}

// getByteCount and encodeLastTopics accept a nil receiver.
func (p *retainedProgress) getByteCount() int32 {
	if p == nil {
		return 0
	}
	return p.byteCount
}

func (p *retainedProgress) encodeLastTopics() (encoded wire.RetainedProgress) {
	if p == nil {
		return nil
	}
	for _, shard := range slices.Sorted(maps.Keys(p.lastTopics)) {
		encoded = encoded.Add(shard, p.lastTopics[shard])
	}
	return encoded
}

// decodeRetainedProgress returns nil if encoded is empty.
func decodeRetainedProgress(encoded wire.RetainedProgress) *retainedProgress {
	if len(encoded) == 0 {
		return nil
	}
	p := new(retainedProgress)
	for shard, topic := range encoded.All() {
		p.byteCount += countProgressBytes(string(topic))
		p.setLastTopic(shard, string(topic))
	}
	return p
}

// ensureRetainedProgress returns nil if the session stores no progress. Only the extended format does.
func (s *subscription) ensureRetainedProgress() *retainedProgress {
	if !s.connection.isPersistent() {
		return nil
	}
	if s.retainedProgress == nil && s.connection.server.writesExtendedSessions() {
		s.retainedProgress = new(retainedProgress)
	}
	return s.retainedProgress
}

func (s *subscription) addSentTopic(added shardTopic) {
	s.retainedProgress.sent.Push(added)
	s.retainedProgress.byteCount += countProgressBytes(added.topic)
	s.connection.subscriptions.progressBytes += countProgressBytes(added.topic)
}

// recordRetainedDelivery returns the number of a wildcard's retained message.
func (s *subscription) recordRetainedDelivery(shard wire.ShardID, topic []byte) (number uint64) {
	p, set := s.ensureRetainedProgress(), &s.connection.subscriptions
	if p == nil {
		return 0
	}
	number = p.firstNumber + uint64(p.sent.Len())
	p.isFull = p.isFull || set.progressBytes >= min(maxRetainedProgressBytes, maxSavedSubscriptionBytes-set.savedBytes)
	if !p.isFull {
		s.addSentTopic(shardTopic{shard, string(topic)})
	}
	return number
}

// recordLiveDelivery ends the shard's progress if content is to be retained. A live message follows its shard's last
// page, and a resume would list it again, since it then precedes the cursor. That end is valid even after isFull.
func (s *subscription) recordLiveDelivery(shard wire.ShardID, encodedContent []byte) {
	var content wire.Content
	if !s.hasRetainedScan && s.retainedProgress == nil || content.Decode(encodedContent) != nil || content.Flags&wire.PublishRetain == 0 {
		return
	}
	p, set := s.ensureRetainedProgress(), &s.connection.subscriptions
	if p != nil && !p.endedShards.Contains(int(shard)) && set.progressBytes < maxSavedSubscriptionBytes-set.savedBytes {
		p.endedShards.Add(int(shard))
		s.addSentTopic(shardTopic{shard, wire.AfterAllTopics})
	}
}

// resetRetainedProgress precedes a new scan. A delivery of the previous one can then only hold back its progress.
func (s *subscription) resetRetainedProgress() {
	s.connection.subscriptions.progressBytes -= s.retainedProgress.getByteCount()
	s.retainedProgress = nil
}

// saveRetainedProgress sets retainedProgress in copies, the subscriptions to save, which are indexed by ID and may be nil.
func (c *connection) saveRetainedProgress(copies []*subscription) {
	if c.subscriptions.progressBytes == 0 {
		return
	}
	endNumbers := slices.Repeat([]uint64{math.MaxUint64}, len(copies))
	for pending := range c.outbox.listUnacknowledged {
		if source := pending.subscription; pending.kind == kindRetained && !source.isRemoved {
			endNumbers[source.id] = min(endNumbers[source.id], pending.cursorBefore.Sequence)
		}
	}
	for id, saved := range copies {
		source := c.subscriptions.byID[id]
		switch {
		case saved == nil || source.retainedProgress == nil:
		case !saved.lacksRetained:
			source.resetRetainedProgress()
		default:
			p := source.retainedProgress
			c.subscriptions.progressBytes -= p.byteCount
			for ; p.sent.Len() > 0 && p.firstNumber < endNumbers[id]; p.firstNumber++ {
				acknowledged := p.sent.Pop()
				p.setLastTopic(acknowledged.shard, acknowledged.topic)
			}
			c.subscriptions.progressBytes += p.byteCount
			saved.retainedProgress = p
		}
	}
}
