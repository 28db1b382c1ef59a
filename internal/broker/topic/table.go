package topic

import (
	"hash/maphash"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/retention"
)

const (
	// maxSlotCount bounds a table, and so what a snapshot can make a replica allocate.
	maxSlotCount = 1 << 26
	// minBucketCount fills one cache line.
	minBucketCount = 8
	// noSlot is the result of a lookup without a match.
	noSlot = -1
	// maxPrefetchPageCount is two cache lines of a page list.
	maxPrefetchPageCount = 8
)

// hashSeed keeps clients from choosing colliding keys. It affects the buckets only, never a result.
var hashSeed = maphash.MakeSeed()

// bucket is an entry of a table's hash index. It is empty if slotPlusOne is zero.
type bucket struct {
	hash        uint32
	slotPlusOne uint32
}

type page struct {
	chunk       *retention.Chunk
	id          retention.ChunkID
	recordCount int32
}

// table holds pointer-free records in pooled pages, with a linear-probing hash index. A record keeps
// its slot, the lowest that was free, so slots are equal on all replicas and growth moves no record.
type table[Record any] struct {
	buckets   []bucket
	pages     []page
	pageCount int
	used      bitset.Set
}

func (t *table[Record]) getRecordsPerPage() uint {
	var record Record
	return retention.ChunkBytes / uint(unsafe.Sizeof(record))
}

// get returns the record in a used slot.
func (t *table[Record]) get(slot int) *Record {
	var record Record
	offset := uint(slot) * uint(unsafe.Sizeof(record))
	// Indexing the chunk instead would add a nil check, which reads its first byte: one more cache miss.
	return (*Record)(unsafe.Add(unsafe.Pointer(t.pages[offset/retention.ChunkBytes].chunk), offset%retention.ChunkBytes))
}

// probe returns the next slot with the given hash, or noSlot. position is the hash at first, and then
// the nextPosition of the previous call.
func (t *table[Record]) probe(hash, position uint32) (slot int, nextPosition uint32) {
	for mask := uint32(len(t.buckets) - 1); len(t.buckets) > 0; position++ {
		if entry := t.buckets[position&mask]; entry.hash == hash || entry.slotPlusOne == 0 {
			return int(entry.slotPlusOne) - 1, position + 1
		}
	}
	return noSlot, 0
}

// prefetchBucket also loads the start of the page list, which is all of it in a shard of the usual size.
func (t *table[Record]) prefetchBucket(hash uint32) {
	if len(t.buckets) > 0 {
		prefetch.Value(&t.buckets[hash&uint32(len(t.buckets)-1)])
		prefetch.Slice(t.pages[:min(len(t.pages), maxPrefetchPageCount)])
	}
}

// prefetchRecord returns the first record with the hash, or nil, and starts to load it.
func (t *table[Record]) prefetchRecord(hash uint32) *Record {
	slot, _ := t.probe(hash, hash)
	if slot == noSlot {
		return nil
	}
	record := t.get(slot)
	prefetch.Value(record)
	return record
}

func (t *table[Record]) isFull() bool { return t.used.Count() >= maxSlotCount }

// insert returns a zero record in a slot that was free.
func (t *table[Record]) insert(pool *retention.Pool, slot int, hash uint32) *Record {
	pageIndex := int(uint(slot) / t.getRecordsPerPage())
	for pageIndex >= len(t.pages) {
		t.pages = append(t.pages, page{})
	}
	target := &t.pages[pageIndex]
	target.recordCount++
	if target.recordCount == 1 {
		target.id, target.chunk = pool.AllocatePage()
		t.pageCount++
	}
	t.used.Add(slot)
	if 2*t.used.Count() > len(t.buckets) {
		t.resizeIndex(max(minBucketCount, 2*len(t.buckets)))
	}
	t.insertBucket(bucket{hash, uint32(slot + 1)})
	var zero Record
	record := t.get(slot)
	*record = zero
	return record
}

func (t *table[Record]) insertBucket(entry bucket) {
	mask := uint32(len(t.buckets) - 1)
	position := entry.hash
	for t.buckets[position&mask].slotPlusOne != 0 {
		position++
	}
	t.buckets[position&mask] = entry
}

func (t *table[Record]) resizeIndex(bucketCount int) {
	previous := t.buckets
	t.buckets = make([]bucket, bucketCount)
	for _, entry := range previous {
		if entry.slotPlusOne != 0 {
			t.insertBucket(entry)
		}
	}
}

func (t *table[Record]) remove(pool *retention.Pool, slot int, hash uint32) {
	if t.used.Count() == 1 {
		t.release(pool)
		return
	}
	t.used.Remove(slot)
	t.removeBucket(bucket{hash, uint32(slot + 1)})
	if 8*t.used.Count() < len(t.buckets) && len(t.buckets) > minBucketCount {
		t.resizeIndex(len(t.buckets) / 2)
	}
	target := &t.pages[uint(slot)/t.getRecordsPerPage()]
	target.recordCount--
	if target.recordCount == 0 {
		pool.FreePage(target.id)
		*target = page{}
		t.pageCount--
	}
}

// removeBucket shifts later entries of the probe sequence back, so that no tombstone remains.
func (t *table[Record]) removeBucket(entry bucket) {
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
}

func (t *table[Record]) release(pool *retention.Pool) {
	for _, released := range t.pages {
		if released.chunk != nil {
			pool.FreePage(released.id)
		}
	}
	*t = table[Record]{}
}

func (t *table[Record]) getMemoryBytes() int64 {
	return int64(t.pageCount)*retention.ChunkBytes + int64(len(t.buckets))*int64(unsafe.Sizeof(bucket{})) +
		int64(cap(t.pages))*int64(unsafe.Sizeof(page{})) + int64(t.used.Limit()/8)
}
