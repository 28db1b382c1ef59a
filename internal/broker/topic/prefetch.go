package topic

import (
	"cmp"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// prefetchStage is what the next step loads for a publish.
type prefetchStage uint8

const (
	// A publish with a complete Hint starts at stagePages.
	stageBuckets prefetchStage = iota
	stagePages
	stageRecords
	stageHistory
	stageRuns
	stageFinished
)

// upcomingPublish is a publish whose memory is being loaded.
type upcomingPublish struct {
	shard *Shard
	// A wrong record only wastes loads.
	topic         *topicRecord
	producer      *producerRecord
	hashes        RecordHashes
	hint          Hint
	lowestCounter uint64
	messageBytes  int32
	stage         prefetchStage
}

// Prefetcher loads the memory that upcoming publishes will need, for many of them at once. With many
// topics, a lone Apply spends most of its time waiting for memory (journal/state-machine.md). It is
// only a hint: the commands may be applied later or never. The zero value is ready for use.
type Prefetcher struct {
	// PrefetchTag, if set, receives the tags that the Observer is about to get.
	PrefetchTag func(tag uint32)

	upcoming []upcomingPublish
}

// HotBytes is the size of the first fields of a Shard, which each publish uses.
const HotBytes = unsafe.Offsetof(Shard{}.store) + retention.HotBytes

// PrefetchForProposal starts to load the fields that a leader reads before it appends a publish.
func PrefetchForProposal(s *Shard) {
	const (
		topicBucketsOffset    = unsafe.Offsetof(Shard{}.topics) + unsafe.Offsetof(topicTable{}.buckets)
		producerBucketsOffset = unsafe.Offsetof(Shard{}.producers) + unsafe.Offsetof(producerTable{}.buckets)
		willsOffset           = unsafe.Offsetof(Shard{}.records) + unsafe.Offsetof(recordSet{}.willsBySession)
	)
	prefetch.Prefix(s, topicBucketsOffset+unsafe.Sizeof(hashIndex{}))
	prefetch.Value((*hashIndex)(unsafe.Add(unsafe.Pointer(s), producerBucketsOffset)))
	prefetch.Value((*uintptr)(unsafe.Add(unsafe.Pointer(s), willsOffset)))
}

// Add notes that command is about to be applied to shard, whose HotBytes the caller prefetches. It does
// not retain command. No shard may change until Step returns false.
func (p *Prefetcher) Add(shard *Shard, hint Hint, command []byte) {
	lowestCounter, isPublish := wire.PeekLowestCounter(command)
	if !isPublish {
		return
	}
	p.upcoming = append(p.upcoming, upcomingPublish{})
	u := &p.upcoming[len(p.upcoming)-1]
	u.shard, u.hint, u.stage = shard, hint, stagePages
	// The name takes about as much as a stored message's header.
	u.lowestCounter, u.messageBytes = lowestCounter, int32(len(command)-wire.MinPublishCommandBytes)
	if !hint.isComplete() {
		u.hashes, u.stage = HashRecordKeys(command), stageBuckets
	}
}

// Step follows one more level of pointers for each publish, and reports whether any remains.
func (p *Prefetcher) Step() (hasNextStep bool) {
	for index := range p.upcoming {
		u := &p.upcoming[index]
		u.stage = u.step(p.PrefetchTag)
		hasNextStep = hasNextStep || u.stage != stageFinished
	}
	if !hasNextStep {
		clear(p.upcoming)
		p.upcoming = p.upcoming[:0]
	}
	return hasNextStep
}

func (u *upcomingPublish) step(prefetchTag func(tag uint32)) (next prefetchStage) {
	switch s := u.shard; u.stage {
	case stageBuckets:
		s.PrefetchBuckets(u.hashes)
	case stagePages:
		if !u.hint.isComplete() {
			u.hint = s.FindHint(u.hashes)
		}
		s.topics.prefetchPageEntry(u.hint.getTopicSlot())
		s.producers.prefetchPageEntry(u.hint.getProducerSlot())
		if !s.store.HasRoomInChunk(int(u.messageBytes)) {
			prefetch.Value(&s.streamCharges)
			s.store.PrefetchChunkList()
		}
	case stageRecords:
		if u.topic = s.topics.peek(u.hint.getTopicSlot()); u.topic != nil {
			prefetch.Value(u.topic)
		}
		if u.producer = s.producers.peek(u.hint.getProducerSlot()); u.producer != nil {
			prefetch.Value(u.producer)
		}
	case stageHistory:
		// These loads come last because nothing depends on them, and they would delay those above.
		s.store.PrefetchTail(int(u.messageBytes))
		if !s.store.HasRoomInChunk(int(u.messageBytes)) {
			prefetch.Slice(s.streamCharges[len(s.streamCharges):min(len(s.streamCharges)+1, cap(s.streamCharges))])
		}
		if u.topic != nil && u.topic.tag != 0 && prefetchTag != nil {
			prefetchTag(u.topic.tag)
		}
		if u.producer == nil || !s.producers.prefetchHistory(u.producer, u.lowestCounter) {
			return stageFinished
		}
	case stageRuns:
		s.producers.prefetchRuns(u.producer)
	case stageFinished:
		return stageFinished
	}
	return u.stage + 1
}

// prefetchHistory reports whether the next publish will use a history, and starts to load it.
func (t *producerTable) prefetchHistory(record *producerRecord, lowestCounter uint64) bool {
	if record.historyPlusOne == 0 && (record.latest.lastCounter < lowestCounter || t.firstFreeHistory == 0) {
		return false
	}
	prefetch.Value(t.findNextHistory(record))
	return true
}

func (t *producerTable) prefetchRuns(record *producerRecord) {
	const maxRunCount = 8
	queue := t.findNextHistory(record)
	prefetch.Slice(queue.runs[queue.start:min(len(queue.runs)+1, cap(queue.runs), queue.start+maxRunCount)])
}

// findNextHistory returns the record's history, or else the free one that it would get.
func (t *producerTable) findNextHistory(record *producerRecord) *history {
	return &t.histories[cmp.Or(record.historyPlusOne, t.firstFreeHistory)-1]
}
