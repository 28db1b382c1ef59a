package topic

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// PrefetchBatchCount is the number of publishes that a Prefetcher loads together: enough to overlap
// their cache misses, and few enough for the result to stay in the processor's private caches.
const PrefetchBatchCount = 32

// lookup holds the hashes that lead to a publish's records.
type lookup struct {
	key                    producerKey
	nameHash, producerHash uint32
}

func (l *lookup) compute(publish *wire.PublishCommand) {
	l.key = producerKey{publish.Producer, xxhash.Sum64(publish.Topic)}
	l.nameHash, l.producerHash = hashName(publish.Topic), l.key.hash()
}

// prefetchBuckets and prefetchRecords are the two dependent steps of a publish's memory accesses.
func (s *Shard) prefetchBuckets(target *lookup, contentBytes int) {
	s.topics.prefetchBucket(target.nameHash)
	s.producers.prefetchBucket(target.producerHash)
	s.store.PrefetchTail(contentBytes)
}

func (s *Shard) prefetchRecords(target *lookup) {
	s.topics.prefetchRecord(target.nameHash)
	s.producers.prefetchRecord(target.producerHash)
}

// prefetchDependents loads what the records point to. A wrong match on the hash only wastes a load.
func (s *Shard) prefetchDependents(target *lookup, prefetchTag func(tag uint32)) {
	if slot, _ := s.topics.probe(target.nameHash, target.nameHash); slot != noSlot && prefetchTag != nil {
		if tag := s.topics.get(slot).tag; tag != 0 {
			prefetchTag(tag)
		}
	}
}

type pendingPrefetch struct {
	shard *Shard
	lookup
	contentBytes int
}

// Prefetcher loads the memory that upcoming publishes will need, for many of them at once. With many
// topics, a lone Apply spends most of its time waiting for memory (journal/state-machine.md). It is
// only a hint: the commands may be applied later or never. The zero value is ready for use.
type Prefetcher struct {
	// PrefetchTag, if set, receives the tags that the Observer is about to get.
	PrefetchTag func(tag uint32)

	pending [PrefetchBatchCount]pendingPrefetch
	count   int
}

// Add notes that command is about to be applied to shard. It does not retain command.
func (p *Prefetcher) Add(shard *Shard, command []byte) {
	var publish wire.PublishCommand
	if len(command) == 0 || wire.CommandKind(command[0]) != wire.CommandPublish || publish.Decode(command) != nil {
		return
	}
	prefetch.Value((*[unsafe.Offsetof(shard.creationCount)]byte)(unsafe.Pointer(shard)))
	next := &p.pending[p.count]
	next.shard, next.contentBytes = shard, len(publish.Content)
	next.compute(&publish)
	if p.count++; p.count == len(p.pending) {
		p.Flush()
	}
}

// Flush starts the remaining loads. Call it before applying the commands.
func (p *Prefetcher) Flush() {
	pending := p.pending[:p.count]
	for index := range pending {
		pending[index].shard.prefetchBuckets(&pending[index].lookup, pending[index].contentBytes)
	}
	for index := range pending {
		pending[index].shard.prefetchRecords(&pending[index].lookup)
	}
	for index := range pending {
		pending[index].shard.prefetchDependents(&pending[index].lookup, p.PrefetchTag)
	}
	p.count = 0
}
