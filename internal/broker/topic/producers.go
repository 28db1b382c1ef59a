package topic

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxRetryAge is the highest retry age at which the absence of a producer record proves that no
	// earlier attempt was accepted.
	maxRetryAge = wire.MaxRetryAge + wire.MaxTransitAge + wire.MaxLinkAge
	// producerLifetime adds the last link, which the retry age does not include, and slack.
	producerLifetime = maxRetryAge + wire.MaxLinkAge + 20*time.Second

	// maxSpareRunCount is the capacity up to which an emptied history keeps its storage for reuse.
	maxSpareRunCount = 256
	runBytes         = int64(unsafe.Sizeof(run{}))
)

// producerKey names one producer on one topic. It has the hash of the name, so that the record can
// outlive the topic's and both can be fetched from memory in parallel. Only two topics of the same
// producer can collide, with a probability of 2^-64 per pair.
type producerKey struct {
	producer, topicHash uint64
}

func makeProducerKey(publish *wire.PublishCommand) producerKey {
	return producerKey{publish.Producer, hashTopic(publish.Topic)}
}

// producerSeeds are secret like hashSeed.
var producerSeeds = [2]uint64{maphash.String(hashSeed, "producer"), maphash.String(hashSeed, "topic")}

func (k producerKey) hash() uint32 {
	high, low := bits.Mul64(k.producer^producerSeeds[0], k.topicHash^producerSeeds[1])
	return uint32(high ^ low)
}

// run is a series of accepted publishes whose counters and sequences are both consecutive, or one publish
// whose condition has failed (condition.go).
type run struct {
	lastCounter, lastSequence uint64
	// expiresAt follows the last publish by producerLifetime or more.
	expiresAt        time.Duration
	creation, length uint32
}

// producerRecord fills one cache line.
type producerRecord struct {
	key    producerKey
	latest run
	// lowestCounter is the highest PublishHeader.LowestCounter among the accepted publishes.
	lowestCounter uint64
	// historyPlusOne locates the unresolved runs before latest. It is 0 in the common case of none.
	historyPlusOne uint32
	principal      fairshare.Key
}

var _ [64]byte = [unsafe.Sizeof(producerRecord{})]byte{}

// history is a queue: runs[start:] are in use.
type history struct {
	runs  []run
	start int
	// nextFree links the unused histories, by index plus one.
	nextFree uint32
}

type producerTable struct {
	histories []history
	// firstFreeHistory is an index plus one.
	firstFreeHistory uint32
	table[producerRecord]
	sweep        sweep
	historyBytes int64
	// inheritedGenerations are those of the inherited runs (inherited_producers.go).
	inheritedGenerations []wire.Generation
}

// find returns nil if there is no record.
func (t *producerTable) find(key producerKey, hash uint32) *producerRecord {
	for position := hash; ; {
		var slot int
		if slot, position = t.probe(hash, position); slot == noSlot {
			return nil
		}
		if record := t.get(slot); record.key == key {
			return record
		}
	}
}

func (t *producerTable) add(pool *retention.Pool, slot int, key producerKey) *producerRecord {
	record := t.insert(pool, slot, key.hash())
	record.key = key
	return record
}

func (t *producerTable) delete(pool *retention.Pool, slot int) {
	record := t.get(slot)
	if record.historyPlusOne != 0 {
		t.freeHistory(record)
	}
	t.remove(pool, slot, record.key.hash())
}

func (t *producerTable) getHistory(record *producerRecord) []run {
	if record.historyPlusOne == 0 {
		return nil
	}
	queue := &t.histories[record.historyPlusOne-1]
	return queue.runs[queue.start:]
}

// findAccepted returns the position of an unresolved counter that is at most the record's last.
func (t *producerTable) findAccepted(record *producerRecord, counter uint64) (creation uint32, sequence uint64, found bool) {
	match, runs := record.latest, t.getHistory(record)
	if index := sort.Search(len(runs), func(index int) bool { return runs[index].lastCounter >= counter }); index < len(runs) {
		match = runs[index]
	}
	distance := match.lastCounter - counter
	return match.creation, match.lastSequence - distance, counter >= record.lowestCounter && distance < uint64(match.length)
}

// recordAccepted adds a run of length 1 and forgets the positions that no retry can ask for.
func (t *producerTable) recordAccepted(record *producerRecord, accepted run, lowestCounter uint64, now time.Duration) {
	if accepted.lastCounter <= record.latest.lastCounter {
		invariant.Panicf("counter=%d is accepted after counter=%d", accepted.lastCounter, record.latest.lastCounter)
	}
	record.lowestCounter = max(record.lowestCounter, lowestCounter)
	latest := &record.latest
	switch {
	case latest.lastCounter < record.lowestCounter || latest.length == 0:
	case latest.lastCounter+1 == accepted.lastCounter && latest.lastSequence+1 == accepted.lastSequence && latest.creation == accepted.creation:
		accepted.length = min(latest.length, math.MaxUint32-1) + 1
	default:
		t.pushHistory(record, *latest)
	}
	// A copy of the whole structure would wait for the stores that have just built it.
	latest.lastCounter, latest.lastSequence = accepted.lastCounter, accepted.lastSequence
	latest.expiresAt, latest.creation, latest.length = accepted.expiresAt, accepted.creation, accepted.length
	if record.historyPlusOne != 0 {
		t.trimHistory(record, now)
	}
}

func (t *producerTable) pushHistory(record *producerRecord, older run) {
	if record.historyPlusOne == 0 {
		if t.firstFreeHistory != 0 {
			record.historyPlusOne, t.firstFreeHistory = t.firstFreeHistory, t.histories[t.firstFreeHistory-1].nextFree
		} else {
			t.histories = append(t.histories, history{})
			record.historyPlusOne = uint32(len(t.histories))
		}
	}
	queue := &t.histories[record.historyPlusOne-1]
	if len(queue.runs) == cap(queue.runs) && 2*queue.start >= len(queue.runs) {
		queue.runs, queue.start = slices.Delete(queue.runs, 0, queue.start), 0
	}
	previousCapacity := cap(queue.runs)
	queue.runs = append(queue.runs, older)
	if cap(queue.runs) != previousCapacity {
		t.historyBytes += int64(cap(queue.runs)-previousCapacity) * runBytes
	}
}

// trimHistory also drops runs by age, which bounds a producer that never raises its lowest counter.
func (t *producerTable) trimHistory(record *producerRecord, now time.Duration) {
	runs := t.getHistory(record)
	count := sort.Search(len(runs), func(index int) bool {
		return runs[index].lastCounter >= record.lowestCounter && runs[index].expiresAt > now
	})
	t.histories[record.historyPlusOne-1].start += count
	if count == len(runs) {
		t.freeHistory(record)
	}
}

func (t *producerTable) freeHistory(record *producerRecord) {
	queue := &t.histories[record.historyPlusOne-1]
	*queue = history{runs: queue.runs[:0], nextFree: t.firstFreeHistory}
	if cap(queue.runs) > maxSpareRunCount {
		t.historyBytes -= int64(cap(queue.runs)) * runBytes
		queue.runs = nil
	}
	t.firstFreeHistory, record.historyPlusOne = record.historyPlusOne, 0
}

// releaseSpareHistories frees the storage that a burst of unresolved publishes left behind.
func (t *producerTable) releaseSpareHistories() {
	freeCount := 0
	for indexPlusOne := t.firstFreeHistory; indexPlusOne != 0; indexPlusOne = t.histories[indexPlusOne-1].nextFree {
		freeCount++
		t.historyBytes -= int64(cap(t.histories[indexPlusOne-1].runs)) * runBytes
		t.histories[indexPlusOne-1].runs = nil
	}
	if freeCount == len(t.histories) {
		t.histories, t.firstFreeHistory = nil, 0
	}
}
