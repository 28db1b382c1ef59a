package topic

import (
	"hash/maphash"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/broker/retention"
)

const (
	// maxSlotCount bounds a table, and so what a snapshot can make a replica allocate.
	maxSlotCount = 1 << 26
	// noSlot is the result of a lookup without a match.
	noSlot = -1
)

// hashSeed keeps clients from choosing colliding keys. It affects the buckets only, never a result.
var hashSeed = maphash.MakeSeed()

type page struct {
	chunk       *retention.Chunk
	id          retention.ChunkID
	recordCount int32
}

// table holds pointer-free records in pooled pages, with a linear-probing hash index. A record keeps
// its slot, the lowest that was free, so slots are equal on all replicas and growth moves no record.
// The free slots of a page hold zeros.
type table[Record any] struct {
	hashIndex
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
	recordsPerPage := retention.ChunkBytes / unsafe.Sizeof(record)
	// Indexing the chunk instead would add a nil check, which reads its first byte: one more cache miss.
	return (*Record)(unsafe.Add(
		unsafe.Pointer(t.pages[uintptr(slot)/recordsPerPage].chunk), uintptr(slot)%recordsPerPage*unsafe.Sizeof(record)))
}

// peek returns the record in any slot. For one that is not used, the result is nil or a zero record.
func (t *table[Record]) peek(slot int) *Record {
	pageIndex := uint(slot) / t.getRecordsPerPage()
	if pageIndex >= uint(len(t.pages)) || t.pages[pageIndex].chunk == nil {
		return nil
	}
	return t.get(slot)
}

// locatePageEntry returns the address that peek reads, or else that of the table.
func (t *table[Record]) locatePageEntry(slot int) unsafe.Pointer {
	if pageIndex := uint(slot) / t.getRecordsPerPage(); pageIndex < uint(len(t.pages)) {
		return unsafe.Pointer(&t.pages[pageIndex])
	}
	return unsafe.Pointer(t)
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
		clear(target.chunk[:])
		t.pageCount++
	}
	t.used.Add(slot)
	t.addBucket(bucket{hash, uint32(slot + 1)}, t.used.Count())
	return t.get(slot)
}

func (t *table[Record]) remove(pool *retention.Pool, slot int, hash uint32) {
	if t.used.Count() == 1 {
		t.release(pool)
		return
	}
	var zero Record
	*t.get(slot) = zero
	t.used.Remove(slot)
	t.deleteBucket(bucket{hash, uint32(slot + 1)}, t.used.Count())
	target := &t.pages[uint(slot)/t.getRecordsPerPage()]
	target.recordCount--
	if target.recordCount == 0 {
		pool.FreePage(target.id)
		*target = page{}
		t.pageCount--
	}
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
	return int64(t.pageCount)*retention.ChunkBytes + t.countBucketBytes() +
		int64(cap(t.pages))*int64(unsafe.Sizeof(page{})) + int64(t.used.Limit()/8)
}
