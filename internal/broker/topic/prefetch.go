package topic

import (
	"cmp"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// upcomingPublish is a publish whose memory is being loaded.
type upcomingPublish struct {
	shard *Shard
	// A wrong record only wastes loads.
	topic         *topicRecord
	producer      *producerRecord
	hint          Hint
	lowestCounter uint64
	messageBytes  int
}

// upcomingLookup belongs to an upcomingPublish without a complete Hint.
type upcomingLookup struct {
	index  int
	hashes RecordHashes
}

// Prefetcher loads the memory that upcoming publishes will need, for many of them at once. With many
// topics, a lone Apply spends most of its time waiting for memory (journal/state-machine.md). It is
// only a hint: the commands may be applied later or never. The zero value is ready for use.
type Prefetcher struct {
	// PrefetchTag, if set, receives the tags that the Observer is about to get.
	PrefetchTag func(tag uint32)

	upcoming []upcomingPublish
	lookups  []upcomingLookup
	// withHistory has the indexes in upcoming of the publishes that will use a producer's history.
	withHistory []int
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
// not retain command. No shard may change until Run has returned.
func (p *Prefetcher) Add(shard *Shard, hint Hint, command []byte) {
	lowestCounter, isPublish := wire.PeekLowestCounter(command)
	if !isPublish {
		return
	}
	if !hint.isComplete() {
		p.lookups = append(p.lookups, upcomingLookup{len(p.upcoming), HashRecordKeys(command)})
	}
	p.upcoming = append(p.upcoming, upcomingPublish{})
	u := &p.upcoming[len(p.upcoming)-1]
	// The name takes about as much as a stored message's header.
	u.shard, u.hint, u.lowestCounter, u.messageBytes = shard, hint, lowestCounter, len(command)-wire.MinPublishCommandBytes
}

// Run starts the loads for the added publishes. Each of its loops follows the pointers that the previous one loaded.
func (p *Prefetcher) Run() {
	for _, lookup := range p.lookups {
		p.upcoming[lookup.index].shard.PrefetchBuckets(lookup.hashes)
	}
	for _, lookup := range p.lookups {
		u := &p.upcoming[lookup.index]
		u.hint = u.shard.FindHint(lookup.hashes)
	}
	p.prefetchPageEntries()
	p.prefetchRecords()
	p.prefetchDependents()
	for _, index := range p.withHistory {
		u := &p.upcoming[index]
		u.shard.producers.prefetchRuns(u.producer)
	}
	clear(p.upcoming)
	p.upcoming, p.lookups, p.withHistory = p.upcoming[:0], p.lookups[:0], p.withHistory[:0]
}

func (p *Prefetcher) prefetchPageEntries() {
	for index := range p.upcoming {
		u := &p.upcoming[index]
		s := u.shard
		topicEntry := s.topics.locatePageEntry(u.hint.getTopicSlot())
		prefetch.Lines(topicEntry, s.producers.locatePageEntry(u.hint.getProducerSlot()), topicEntry)
		if !s.store.HasRoomInChunk(u.messageBytes) {
			prefetch.Value(&s.streamCharges)
			s.store.PrefetchChunkList()
		}
	}
}

func (p *Prefetcher) prefetchRecords() {
	for index := range p.upcoming {
		u := &p.upcoming[index]
		u.topic, u.producer = u.shard.topics.peek(u.hint.getTopicSlot()), u.shard.producers.peek(u.hint.getProducerSlot())
		if topic := unsafe.Pointer(u.topic); topic != nil {
			secondLine := unsafe.Add(topic, unsafe.Sizeof(topicRecord{})/2)
			prefetch.Lines(topic, secondLine, cmp.Or(unsafe.Pointer(u.producer), topic))
		}
	}
}

// prefetchDependents also loads the tails of the stores, which would delay the loads that later loops wait for.
func (p *Prefetcher) prefetchDependents() {
	for index := range p.upcoming {
		u := &p.upcoming[index]
		s := u.shard
		if u.topic != nil && u.topic.tag != 0 && p.PrefetchTag != nil {
			p.PrefetchTag(u.topic.tag)
		}
		if u.producer != nil && s.producers.prefetchHistory(u.producer, u.lowestCounter) {
			p.withHistory = append(p.withHistory, index)
		}
		s.store.PrefetchTail(u.messageBytes)
		if !s.store.HasRoomInChunk(u.messageBytes) {
			prefetch.Slice(s.streamCharges[len(s.streamCharges):min(len(s.streamCharges)+1, cap(s.streamCharges))])
		}
	}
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

// PrefetchSlot starts to load what LookupSlot reads.
func (s *Shard) PrefetchSlot(slot int) { prefetch.Value(s.topics.get(slot)) }

// prefetchFollowingEntries hides the two cache misses of each step in a walk over entries, which has reached index.
func prefetchFollowingEntries(entries []*retainedEntry, index int) {
	const entryDistance, nameDistance = 16, 8
	if index+entryDistance < len(entries) {
		name := unsafe.Pointer(unsafe.SliceData(entries[index+nameDistance].Topic))
		prefetch.Lines(unsafe.Pointer(entries[index+entryDistance]), name, name)
	}
}
