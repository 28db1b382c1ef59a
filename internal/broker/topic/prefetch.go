package topic

import (
	"cmp"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// lookup holds the hashes that lead to a publish's records.
type lookup struct {
	key                    producerKey
	nameHash, producerHash uint32
}

func (l *lookup) compute(publish *wire.PublishCommand) {
	l.key = producerKey{publish.Producer, xxhash.Sum64(publish.Topic)}
	l.nameHash, l.producerHash = hashName(publish.Topic), l.key.hash()
}

// upcomingPublish is a publish whose memory is being loaded.
type upcomingPublish struct {
	shard *Shard
	// A wrong match on the hash only wastes loads.
	topic                  *topicRecord
	producer               *producerRecord
	nameHash, producerHash uint32
	lowestCounter          uint64
	contentBytes           int32
	stage                  uint8
	isFinished             bool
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
	const willsOffset = unsafe.Offsetof(Shard{}.records) + unsafe.Offsetof(recordSet{}.willsBySession)
	prefetch.Prefix(s, unsafe.Offsetof(Shard{}.config)+unsafe.Offsetof(Config{}.Retention))
	prefetch.Prefix((*byte)(unsafe.Add(unsafe.Pointer(s), willsOffset)), 1)
}

// Add notes that command is about to be applied to shard, whose HotBytes the caller prefetches. It does
// not retain command. No shard may change until Step returns false.
func (p *Prefetcher) Add(shard *Shard, command []byte) {
	var publish wire.PublishCommand
	if len(command) == 0 || wire.CommandKind(command[0]) != wire.CommandPublish || publish.Decode(command) != nil {
		return
	}
	var target lookup
	target.compute(&publish)
	p.upcoming = append(p.upcoming, upcomingPublish{})
	u := &p.upcoming[len(p.upcoming)-1]
	u.shard, u.nameHash, u.producerHash = shard, target.nameHash, target.producerHash
	u.lowestCounter, u.contentBytes = publish.LowestCounter, int32(len(publish.Content))
}

// Step follows one more level of pointers for each publish, and reports whether any remains.
func (p *Prefetcher) Step() (hasNextStep bool) {
	for index := range p.upcoming {
		if u := &p.upcoming[index]; !u.isFinished {
			u.isFinished = !u.step(p.PrefetchTag)
			hasNextStep = hasNextStep || !u.isFinished
		}
	}
	if !hasNextStep {
		clear(p.upcoming)
		p.upcoming = p.upcoming[:0]
	}
	return hasNextStep
}

func (u *upcomingPublish) step(prefetchTag func(tag uint32)) (hasNextStep bool) {
	s := u.shard
	switch u.stage++; u.stage {
	case 1:
		s.topics.prefetchBucket(u.nameHash)
		s.producers.prefetchBucket(u.producerHash)
		s.store.PrefetchTail(int(u.contentBytes))
		return true
	case 2:
		u.topic, u.producer = s.topics.prefetchRecord(u.nameHash), s.producers.prefetchRecord(u.producerHash)
		return true
	case 3:
		if u.topic != nil && u.topic.tag != 0 && prefetchTag != nil {
			prefetchTag(u.topic.tag)
		}
		return u.producer != nil && s.producers.prefetchHistory(u.producer, u.lowestCounter)
	default:
		s.producers.prefetchRuns(u.producer)
		return false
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
