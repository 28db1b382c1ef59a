package mqtt

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// minProgressTrimCount is the least number of deliveries between two searches for the acknowledged ones.
	minProgressTrimCount = 256
	// A topic takes progressEntryBytes of memory besides its name, and savedProgressEntryBytes of the record.
	progressEntryBytes      = 32
	savedProgressEntryBytes = 4
	// maxBytesWithProgress limits the saved subscriptions together with their progress.
	maxBytesWithProgress = maxSavedSubscriptionBytes + 64<<10
)

// retainedProgress lets a resumed wildcard continue its retained messages, which each shard lists in order of topic.
// If each connection started anew, a client with short connections would never get to the later shards.
type retainedProgress struct {
	// lastTopics has the topic of each shard up to which the client has acknowledged them.
	lastTopics map[wire.ShardID]string
	// sent has the later ones. The first has the number firstNumber, which is the cursorBefore.Sequence of its delivery.
	sent        fifo.Queue[shardTopic]
	firstNumber uint64
	// arrivedTopics has the later topic of some shards up to which they have arrived, so that none at QoS 0 is repeated.
	arrivedTopics map[wire.ShardID]string
	// byteCount is the encoded size of lastTopics.
	byteCount int32
	// trimmedCount is the length of sent after its last trim.
	trimmedCount int
	// listedShards have a topic in lastTopics or sent, and endedShards have wire.AfterAllTopics as their last.
	listedShards, endedShards bitset.Set
}

type shardTopic struct {
	shard wire.ShardID
	topic string
}

func countProgressBytes(topic string) int32 { return int32(len(topic)) + progressEntryBytes }

// setLastTopic returns the growth of byteCount. It changes nothing if that would exceed freeBytes, and the next
// connection then repeats more of the shard.
func (p *retainedProgress) setLastTopic(shard wire.ShardID, topic string, freeBytes int32) (growthBytes int32) {
	growthBytes = int32(len(topic)) + savedProgressEntryBytes
	if previous, found := p.lastTopics[shard]; found {
		growthBytes = int32(len(topic) - len(previous))
	}
	if growthBytes > max(freeBytes, 0) {
		return 0
	}
	if p.lastTopics == nil {
		p.lastTopics = make(map[wire.ShardID]string)
	}
	p.lastTopics[shard] = topic
	p.byteCount += growthBytes
	return growthBytes
}

// getByteCount, hasArrived, getLastArrivedTopic, encodeLastTopics and encodeArrivedTopics accept a nil receiver.
func (p *retainedProgress) getByteCount() int32 {
	if p == nil {
		return 0
	}
	return p.byteCount
}

// countSavedBytes returns the size of both encoded lists. It accepts a nil receiver.
func (p *retainedProgress) countSavedBytes() int {
	return len(p.encodeLastTopics()) + len(p.encodeArrivedTopics())
}

func (p *retainedProgress) hasArrived(shard wire.ShardID, topic []byte) bool {
	return p != nil && string(topic) <= p.arrivedTopics[shard]
}

func (p *retainedProgress) getLastArrivedTopic(shard wire.ShardID) string {
	if p == nil {
		return ""
	}
	return max(p.lastTopics[shard], p.arrivedTopics[shard])
}

func (p *retainedProgress) encodeLastTopics() wire.RetainedProgress {
	if p == nil {
		return nil
	}
	return encodeShardTopics(p.lastTopics)
}

func (p *retainedProgress) encodeArrivedTopics() wire.RetainedProgress {
	if p == nil {
		return nil
	}
	return encodeShardTopics(p.arrivedTopics)
}

func encodeShardTopics(topics map[wire.ShardID]string) (encoded wire.RetainedProgress) {
	for _, shard := range slices.Sorted(maps.Keys(topics)) {
		encoded = encoded.Add(shard, topics[shard])
	}
	return encoded
}

// decodeRetainedProgress returns nil if both lists are empty.
func decodeRetainedProgress(lastTopics, arrivedTopics wire.RetainedProgress) *retainedProgress {
	if len(lastTopics)+len(arrivedTopics) == 0 {
		return nil
	}
	p := &retainedProgress{arrivedTopics: make(map[wire.ShardID]string)}
	for shard, topic := range arrivedTopics.All() {
		if len(topic) > 0 {
			p.arrivedTopics[shard] = string(topic)
		}
	}
	if len(lastTopics)+len(p.arrivedTopics) == 0 {
		return nil // The list has only padding.
	}
	for shard, topic := range lastTopics.All() {
		p.setLastTopic(shard, string(topic), math.MaxInt32)
		p.listedShards.Add(int(shard))
	}
	return p
}

// ensureRetainedProgress returns nil if the session stores no progress.
func (s *subscription) ensureRetainedProgress() *retainedProgress {
	if !s.connection.isPersistent() {
		return nil
	}
	if s.retainedProgress == nil {
		s.retainedProgress = new(retainedProgress)
	}
	return s.retainedProgress
}

func (s *subscription) addSentTopic(added shardTopic) {
	s.retainedProgress.sent.Push(added)
	s.retainedProgress.listedShards.Add(int(added.shard))
	s.connection.subscriptions.sentTopicBytes += countProgressBytes(added.topic)
}

// recordRetainedDelivery returns the number of a wildcard's retained message, which the caller then sends or queues.
func (s *subscription) recordRetainedDelivery(shard wire.ShardID, topic []byte) (number uint64) {
	p := s.ensureRetainedProgress()
	if p == nil {
		return 0
	}
	if p.sent.Len() >= 2*p.trimmedCount+minProgressTrimCount {
		s.trimRetainedProgress()
	}
	number = p.firstNumber + uint64(p.sent.Len())
	s.addSentTopic(shardTopic{shard, string(topic)})
	return number
}

// recordShardEnd follows a shard's last page. Only the shards with further pages then need a topic's name in the record.
func (s *subscription) recordShardEnd(shard wire.ShardID) {
	if p := s.retainedProgress; p != nil && p.listedShards.Contains(int(shard)) {
		s.endShardProgress(shard)
	}
}

// recordLiveDelivery ends the shard's progress if content is to be retained. A live message follows its shard's last
// page, and a resume would list it again, since it then precedes the cursor.
func (s *subscription) recordLiveDelivery(shard wire.ShardID, encodedContent []byte) {
	var content wire.Content
	if (s.hasRetainedScan || s.retainedProgress != nil) && content.Decode(encodedContent) == nil && content.Flags&wire.PublishRetain != 0 {
		s.endShardProgress(shard)
	}
}

func (s *subscription) endShardProgress(shard wire.ShardID) {
	if p := s.ensureRetainedProgress(); p != nil && !p.endedShards.Contains(int(shard)) {
		p.endedShards.Add(int(shard))
		s.addSentTopic(shardTopic{shard, wire.AfterAllTopics})
	}
}

// resetRetainedProgress precedes a new scan. A delivery of the previous one can then only hold back its progress.
func (s *subscription) resetRetainedProgress() {
	set := &s.connection.subscriptions
	set.progressBytes -= s.retainedProgress.getByteCount()
	for p := s.retainedProgress; p != nil && p.sent.Len() > 0; {
		set.sentTopicBytes -= countProgressBytes(p.sent.Pop().topic)
	}
	s.retainedProgress = nil
}

// findFirstRetainedNumber returns math.MaxUint64 if deliveries has none of the subscription's retained messages.
func (s *subscription) findFirstRetainedNumber(deliveries iter.Seq[*origin]) uint64 {
	number := uint64(math.MaxUint64)
	for pending := range deliveries {
		if pending.subscription == s && pending.kind == kindRetained {
			number = min(number, pending.cursorBefore.Sequence)
		}
	}
	return number
}

// listArrivedTopics returns the arrivedTopics to save, and takes their size from freeBytes.
func (s *subscription) listArrivedTopics(freeBytes *int32) map[wire.ShardID]string {
	p, endNumber := s.retainedProgress, s.findFirstRetainedNumber(s.connection.outbox.listUndelivered)
	arrived := make(map[wire.ShardID]string)
	maps.Copy(arrived, p.arrivedTopics)
	for index := 0; index < p.sent.Len() && p.firstNumber+uint64(index) < endNumber; index++ {
		sent := p.sent.Get(index)
		arrived[sent.shard] = max(arrived[sent.shard], sent.topic)
	}
	for _, shard := range slices.Sorted(maps.Keys(arrived)) {
		if entryBytes := int32(len(arrived[shard])) + savedProgressEntryBytes; arrived[shard] > p.lastTopics[shard] && entryBytes <= *freeBytes {
			*freeBytes -= entryBytes
		} else {
			delete(arrived, shard)
		}
	}
	return arrived
}

// trimRetainedProgress moves the topics before the first unacknowledged one from sent to lastTopics.
func (s *subscription) trimRetainedProgress() {
	p, set, endNumber := s.retainedProgress, &s.connection.subscriptions, s.findFirstRetainedNumber(s.connection.outbox.listUnacknowledged)
	for ; p.sent.Len() > 0 && p.firstNumber < endNumber; p.firstNumber++ {
		acknowledged := p.sent.Pop()
		set.sentTopicBytes -= countProgressBytes(acknowledged.topic)
		set.progressBytes += p.setLastTopic(acknowledged.shard, acknowledged.topic, maxBytesWithProgress-set.savedBytes-set.progressBytes)
	}
	p.trimmedCount = p.sent.Len()
}

// saveRetainedProgress sets retainedProgress in copies, the subscriptions to save, which are indexed by ID and may be nil.
// It omits the progress for which later subscriptions have left no room. excessBytes is the part beyond maxSavedSubscriptionBytes.
func (c *connection) saveRetainedProgress(copies []*subscription) (excessBytes int) {
	freeBytes := maxBytesWithProgress - c.subscriptions.savedBytes
	for id, saved := range copies {
		source := c.subscriptions.byID[id]
		switch {
		case saved == nil || source.retainedProgress == nil:
		case !saved.lacksRetained:
			source.resetRetainedProgress()
		default:
			if source.trimRetainedProgress(); source.retainedProgress.byteCount <= freeBytes {
				saved.retainedProgress = &retainedProgress{lastTopics: source.retainedProgress.lastTopics}
				freeBytes -= source.retainedProgress.byteCount
			}
		}
	}
	for id, saved := range copies {
		if saved != nil && saved.retainedProgress != nil {
			saved.retainedProgress.arrivedTopics = c.subscriptions.byID[id].listArrivedTopics(&freeBytes)
		}
	}
	for _, saved := range copies {
		if saved == nil {
			continue
		}
		if byteCount := saved.omittedMessages.countMessages() * savedOmissionBytes; byteCount <= int(freeBytes) {
			freeBytes -= int32(byteCount)
		} else {
			saved.omittedMessages = nil
		}
	}
	return max(maxBytesWithProgress-maxSavedSubscriptionBytes-int(freeBytes), 0)
}
