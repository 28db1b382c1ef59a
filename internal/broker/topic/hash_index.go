package topic

import (
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
)

// minBucketCount fills one cache line.
const minBucketCount = 8

// bucket is an entry of a hashIndex. It is empty if slotPlusOne is zero.
type bucket struct {
	hash        uint32
	slotPlusOne uint32
}

// hashIndex maps hashes to slots by linear probing. A resize starts unless it is between an eighth and half full.
type hashIndex struct {
	buckets []bucket
	// resize is nil unless one is in progress.
	resize *indexResize
}

// probe returns the next slot with the given hash, or noSlot. position is the hash at first, and then
// the nextPosition of the previous call.
func (t *hashIndex) probe(hash, position uint32) (slot int, nextPosition uint32) {
	for mask := uint32(len(t.buckets) - 1); len(t.buckets) > 0; position++ {
		if entry := t.buckets[position&mask]; entry.hash == hash || entry.slotPlusOne == 0 {
			return int(entry.slotPlusOne) - 1, position + 1
		}
	}
	return noSlot, 0
}

func (t *hashIndex) prefetchBucket(hash uint32) {
	if len(t.buckets) > 0 {
		prefetch.Value(&t.buckets[hash&uint32(len(t.buckets)-1)])
	}
}

// addBucket adds entry, after which the index has entryCount entries.
func (t *hashIndex) addBucket(entry bucket, entryCount int) {
	if 2*entryCount > len(t.buckets) {
		t.requestResize(max(minBucketCount, 2*len(t.buckets)))
	}
	t.insertBucket(entry)
	if t.resize != nil {
		t.continueResize()
	}
}

// deleteBucket deletes entry, after which the index has entryCount entries.
func (t *hashIndex) deleteBucket(entry bucket, entryCount int) {
	t.removeBucket(entry)
	if 8*entryCount < len(t.buckets) && len(t.buckets) > minBucketCount {
		t.requestResize(len(t.buckets) / 2)
	}
	if t.resize != nil {
		t.continueResize()
	}
}

func (t *hashIndex) insertBucket(entry bucket) {
	mask := uint32(len(t.buckets) - 1)
	position := entry.hash
	for t.buckets[position&mask].slotPlusOne != 0 {
		position++
	}
	t.buckets[position&mask] = entry
	if t.isCopied(entry) {
		t.resize.next.insertBucket(entry)
	}
}

// resizeIndex copies all entries at once.
func (t *hashIndex) resizeIndex(bucketCount int) {
	previous := t.buckets
	*t = hashIndex{buckets: make([]bucket, bucketCount)}
	for _, entry := range previous {
		if entry.slotPlusOne != 0 {
			t.insertBucket(entry)
		}
	}
}

// removeBucket shifts later entries of the probe sequence back, so that no tombstone remains.
func (t *hashIndex) removeBucket(entry bucket) {
	mask := uint32(len(t.buckets) - 1)
	vacant := entry.hash
	for t.buckets[vacant&mask] != entry {
		vacant++
	}
	for position := vacant + 1; t.buckets[position&mask].slotPlusOne != 0; position++ {
		if later := t.buckets[position&mask]; (position-later.hash)&mask >= position-vacant {
			t.buckets[vacant&mask], vacant = later, position
		}
	}
	t.buckets[vacant&mask] = bucket{}
	if t.isCopied(entry) {
		t.resize.next.removeBucket(entry)
	}
}

func (t *hashIndex) countBucketBytes() int64 {
	bucketCount := len(t.buckets)
	if t.resize != nil {
		bucketCount += len(t.resize.next.buckets)
	}
	return int64(bucketCount) * int64(unsafe.Sizeof(bucket{}))
}
