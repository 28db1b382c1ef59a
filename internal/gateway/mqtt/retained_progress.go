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
)

// retainedProgress lets a resumed wildcard continue its retained messages. If each connection started anew, a client
// with short connections would never get to the later shards.
//
// Each shard lists them in order of topic, which here is the result of makeRetainedKey. In hash order, the progress has
// a fixed size per shard, which the session reserves at the SUBSCRIBE.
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

// getByteCount, getLastArrivedTopic, encodeLastTopics and encodeArrivedTopics accept a nil receiver.
func (p *retainedProgress) getByteCount() int32 {
	if p == nil {
		return 0
	}
	return p.byteCount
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

// listSortedShards does not allocate for an empty map, of which each save of a session has several.
func listSortedShards[V any](byShard map[wire.ShardID]V) []wire.ShardID {
	if len(byShard) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(byShard))
}

func encodeShardTopics(topics map[wire.ShardID]string) (encoded wire.RetainedProgress) {
	for _, shard := range listSortedShards(topics) {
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

// readsInHashOrder applies to a new scan. Only a persistent session stores its progress, and a shard's pages are
// cheaper in order of name.
func (s *session) readsInHashOrder() bool { return s.isPersistent() }

func (s *subscription) makeRetainedKey(topic []byte) string {
	return string(wire.MakeRetainedKey(topic, s.isInHashOrder))
}

// countReservedProgressBytes returns the largest encoding of lastTopics in hash order, or 0.
func (s *subscription) countReservedProgressBytes() int {
	if !s.isInHashOrder || !s.lacksRetained {
		return 0
	}
	return len(s.cursors) * (savedProgressEntryBytes + wire.RetainedHashBytes)
}

func (s *subscription) hasRetainedArrived(shard wire.ShardID, topic []byte) bool {
	p := s.retainedProgress
	return p != nil && p.arrivedTopics[shard] != "" && s.makeRetainedKey(topic) <= p.arrivedTopics[shard]
}

// ensureRetainedProgress returns nil if the session stores no progress.
func (s *subscription) ensureRetainedProgress() *retainedProgress {
	if !s.set.session.isPersistent() {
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
	s.set.sentTopicBytes += countProgressBytes(added.topic)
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
	s.addSentTopic(shardTopic{shard, s.makeRetainedKey(topic)})
	return number
}

// recordShardEnd follows a shard's last page. Only the shards with further pages then need a topic's name in the
// record.
func (s *subscription) recordShardEnd(shard wire.ShardID) {
	if p := s.retainedProgress; p != nil && p.listedShards.Contains(int(shard)) {
		s.endShardProgress(shard)
	}
}

// recordLiveDelivery ends the shard's progress if content is to be retained. A live message follows its shard's last
// page, and a resume would list it again, since it then precedes the cursor.
func (s *subscription) recordLiveDelivery(shard wire.ShardID, encodedContent []byte) {
	var content wire.Content
	if (s.hasRetainedScan || s.retainedProgress != nil) && content.Decode(encodedContent) == nil &&
		content.Flags&wire.PublishRetain != 0 {
		s.endShardProgress(shard)
	}
}

func (s *subscription) endShardProgress(shard wire.ShardID) {
	if p := s.ensureRetainedProgress(); p != nil && !p.endedShards.Contains(int(shard)) {
		p.endedShards.Add(int(shard))
		s.addSentTopic(shardTopic{shard, wire.AfterAllTopics})
	}
}

// rewindRetainedProgress follows an added delivery of topic. If the shard's progress has passed that topic, a resume
// starts the shard anew until the delivery is acknowledged.
func (s *subscription) rewindRetainedProgress(shard wire.ShardID, topic []byte) {
	p := s.retainedProgress
	if p == nil || p.lastTopics[shard] < s.makeRetainedKey(topic) {
		return
	}
	freedBytes := int32(len(p.lastTopics[shard])) + savedProgressEntryBytes
	p.byteCount, s.set.progressBytes = p.byteCount-freedBytes, s.set.progressBytes-freedBytes
	delete(p.lastTopics, shard)
	p.endedShards.Remove(int(shard))
	s.endShardProgress(shard)
}

// resetRetainedProgress precedes a new scan. A delivery of the previous one can then only hold back its progress.
func (s *subscription) resetRetainedProgress() {
	s.set.progressBytes -= s.retainedProgress.getByteCount()
	for p := s.retainedProgress; p != nil && p.sent.Len() > 0; {
		s.set.sentTopicBytes -= countProgressBytes(p.sent.Pop().topic)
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

// listArrivedTopics returns the arrivedTopics to save.
func (s *subscription) listArrivedTopics() map[wire.ShardID]string {
	p, endNumber := s.retainedProgress, s.findFirstRetainedNumber(s.set.outbox.listUndelivered)
	arrived := make(map[wire.ShardID]string)
	maps.Copy(arrived, p.arrivedTopics)
	for index := 0; index < p.sent.Len() && p.firstNumber+uint64(index) < endNumber; index++ {
		sent := p.sent.Get(index)
		arrived[sent.shard] = max(arrived[sent.shard], sent.topic)
	}
	maps.DeleteFunc(arrived, func(shard wire.ShardID, topic string) bool { return topic <= p.lastTopics[shard] })
	return arrived
}

// trimRetainedProgress moves the topics before the first unacknowledged one from sent to lastTopics.
func (s *subscription) trimRetainedProgress() {
	p, endNumber := s.retainedProgress, s.findFirstRetainedNumber(s.set.outbox.listUnacknowledged)
	for ; p.sent.Len() > 0 && p.firstNumber < endNumber; p.firstNumber++ {
		acknowledged := p.sent.Pop()
		s.set.sentTopicBytes -= countProgressBytes(acknowledged.topic)
		s.set.progressBytes += p.setLastTopic(acknowledged.shard, acknowledged.topic, s.countFreeProgressBytes())
	}
	p.trimmedCount = p.sent.Len()
}

// saveRetainedProgress sets the progress of saved, the subscription's copy in a record.
func (s *subscription) saveRetainedProgress(saved *subscription) {
	switch {
	case s.retainedProgress == nil:
	case !saved.lacksRetained:
		s.resetRetainedProgress()
	default:
		s.trimRetainedProgress()
		saved.retainedProgress = &retainedProgress{
			lastTopics: s.retainedProgress.lastTopics, arrivedTopics: s.listArrivedTopics(),
		}
	}
}
