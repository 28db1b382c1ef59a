package retention

import "math/bits"

// ChunkBytes is the unit of allocation. A shard that holds any message wastes about one chunk.
const ChunkBytes = 8 << 10

// Chunk is a block of pooled memory. The garbage collector never scans it, so it holds no pointer.
type Chunk [ChunkBytes]byte

// ChunkID names an allocated chunk. It is never zero.
type ChunkID uint32

// Pool allocates the chunks of all shards of one broker.
type Pool struct {
	// tables are read at random, so they are kept together, on huge pages. streams grow by up to 100 MB/s, and are
	// on small pages unless a pageSizeSelector finds that huge ones cause no stall.
	tables, streams arena
	// packedBytes is the size of the packed chunks, which are on the heap.
	packedBytes int64

	// scratch holds the messages of the current read that cross a chunk boundary.
	scratch []byte
	// locations is the reused storage of Store.findMessages.
	locations []location
}

// NewPool returns an empty pool. With offHeap, it maps its memory from the operating system, which
// keeps retained messages out of the garbage collector's heap goal.
func NewPool(offHeap bool) *Pool {
	newArena := func(slabBytes uint, createSlab func() slab) arena {
		return arena{createSlab: createSlab, release: unmapSlab, slabShift: bits.TrailingZeros(slabBytes / ChunkBytes)}
	}
	if offHeap {
		return &Pool{tables: newArena(hugePageBytes, mapHugeSlab), streams: newArena(hugePageBytes, mapSmallSlab)}
	}
	return &Pool{tables: newArena(heapSlabBytes, allocateHeapSlab), streams: newArena(heapSlabBytes, allocateHeapSlab)}
}

// SetOffload moves unmapping off the caller's goroutine. offload runs work on another goroutine and then
// done on the caller's, as stream.Network.Offload does.
func (p *Pool) SetOffload(offload func(work, done func())) {
	p.streams.release = func(mapping []byte) { offload(func() { unmapSlab(mapping) }, func() {}) }
}

// CountUsedBytes returns the size of the chunks that hold messages and their index, without table pages.
func (p *Pool) CountUsedBytes() int64 { return p.streams.chunkCount*ChunkBytes + p.packedBytes }

// CountMappedBytes returns the size of all slabs, including their free chunks.
func (p *Pool) CountMappedBytes() int64 {
	return p.tables.getMappedBytes() + p.streams.getMappedBytes()
}

// CountResidentBytes returns the part of MappedBytes that occupies physical memory.
func (p *Pool) CountResidentBytes() int64 {
	return (p.tables.residentCount + p.streams.residentCount) * ChunkBytes
}

// TrimFreeChunks returns some free chunks to the operating system if there are more than spareBytes. A few
// used chunks can keep every slab mapped, while the heap needs the memory.
func (p *Pool) TrimFreeChunks(spareBytes int64) { p.streams.trimFreeChunks(spareBytes / ChunkBytes) }

// Close frees all memory. No shard of the pool may be used afterwards.
func (p *Pool) Close() {
	p.tables.close()
	p.streams.close()
}

// AllocatePage returns a chunk for a table, with undefined contents, that the caller accounts for.
func (p *Pool) AllocatePage() (ChunkID, *Chunk) {
	id := p.tables.allocate()
	return id, (*Chunk)(p.tables.getChunk(id))
}

// FreePage frees a chunk that AllocatePage returned.
func (p *Pool) FreePage(id ChunkID) { p.tables.free(id) }
