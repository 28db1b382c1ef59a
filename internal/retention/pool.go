package retention

import (
	"math/bits"

	"github.com/hivelane/hivelane/internal/bitset"
)

const (
	// ChunkBytes is the unit of allocation. A shard that holds any message wastes about one chunk.
	ChunkBytes = 8 << 10

	// hugePageBytes is the size of an off-heap slab, so that one TLB entry and one page fault cover it.
	hugePageBytes = 2 << 20
	// heapSlabBytes is small because a simulation creates many pools that hold little.
	heapSlabBytes = 64 << 10

	// prefaultSlabCount is the number of slabs that a growing pool keeps ready: 16 ms at 1 GiB/s.
	prefaultSlabCount = 8
	// minSpareSlabCount is the number of empty slabs that a shrinking pool keeps at least.
	minSpareSlabCount = 2 * prefaultSlabCount
)

// Chunk is a block of pooled memory. The garbage collector never scans it, so it holds no pointer.
type Chunk [ChunkBytes]byte

// ChunkID names an allocated chunk. It is never zero.
type ChunkID uint32

type slab struct {
	memory  []byte
	mapping []byte
	used    bitset.Set
}

// Pool allocates the chunks of all shards of one broker. It prefers the slab with the lowest index,
// so that the others become empty and return to the operating system when the load falls.
type Pool struct {
	offHeap bool
	// slabShift is log2 of the number of chunks in a slab.
	slabShift int
	slabs     []slab
	// mapped has the slabs with memory, and unavailable those that are full or have no memory.
	mapped, unavailable bitset.Set
	emptySlabCount      int
	streamChunkCount    int64

	offload       func(work, done func())
	isPrefaulting bool
	isClosed      bool

	// scratch holds the messages of the current read that cross a chunk boundary.
	scratch []byte
	// locations is the reused storage of Store.findMessages.
	locations []location
}

// NewPool returns an empty pool. With offHeap, it maps its memory from the operating system, which
// keeps retained messages out of the garbage collector's heap goal.
func NewPool(offHeap bool) *Pool {
	slabBytes := uint(heapSlabBytes)
	if offHeap {
		slabBytes = hugePageBytes
	}
	return &Pool{offHeap: offHeap, slabShift: bits.TrailingZeros(slabBytes / ChunkBytes)}
}

// SetOffload moves page faults and unmapping off the caller's goroutine. offload runs work on another
// goroutine and then done on the caller's, as stream.Network.Offload does.
func (p *Pool) SetOffload(offload func(work, done func())) {
	if p.offHeap {
		p.offload = offload
	}
}

// UsedBytes returns the size of the chunks that hold messages and their index, without table pages.
func (p *Pool) UsedBytes() int64 { return p.streamChunkCount * ChunkBytes }

// MappedBytes returns the size of all slabs, including their free chunks.
func (p *Pool) MappedBytes() int64 { return int64(p.mapped.Count()) << p.slabShift * ChunkBytes }

// Close frees all memory. No shard of the pool may be used afterwards.
func (p *Pool) Close() {
	for index := range p.slabs {
		unmapSlab(p.slabs[index].mapping)
	}
	*p = Pool{isClosed: true}
}

// AllocatePage returns a chunk with undefined contents that the caller accounts for.
func (p *Pool) AllocatePage() (ChunkID, *Chunk) {
	index := p.unavailable.FindFirstClear()
	if !p.mapped.Contains(index) {
		index = p.addSlab(p.createSlab())
	}
	used := &p.slabs[index].used
	chunkIndex := used.FindFirstClear()
	used.Add(chunkIndex)
	switch used.Count() {
	case 1:
		p.emptySlabCount--
		p.prefaultSlabs()
	case 1 << p.slabShift:
		p.unavailable.Add(index)
	}
	id := ChunkID(index<<p.slabShift|chunkIndex) + 1
	return id, (*Chunk)(p.getChunk(id))
}

// FreePage frees a chunk that AllocatePage returned.
func (p *Pool) FreePage(id ChunkID) {
	index, chunkIndex := p.splitID(id)
	used := &p.slabs[index].used
	used.Remove(chunkIndex)
	p.unavailable.Remove(index)
	if used.Count() == 0 {
		p.emptySlabCount++
		p.removeSpareSlabs()
	}
}

func (p *Pool) allocateStreamChunk() ChunkID {
	p.streamChunkCount++
	id, _ := p.AllocatePage()
	return id
}

func (p *Pool) freeStreamChunk(id ChunkID) {
	p.streamChunkCount--
	p.FreePage(id)
}

func (p *Pool) splitID(id ChunkID) (slabIndex, chunkIndex int) {
	return int(id-1) >> p.slabShift, int(id-1) & (1<<p.slabShift - 1)
}

func (p *Pool) getChunk(id ChunkID) []byte {
	index, chunkIndex := p.splitID(id)
	return p.slabs[index].memory[chunkIndex*ChunkBytes:][:ChunkBytes:ChunkBytes]
}

func (p *Pool) createSlab() slab {
	if p.offHeap {
		return mapSlab()
	}
	return slab{memory: make([]byte, heapSlabBytes)}
}

func (p *Pool) addSlab(created slab) (index int) {
	index = p.mapped.FindFirstClear()
	if index == len(p.slabs) {
		p.slabs = append(p.slabs, slab{})
	}
	p.slabs[index] = created
	p.mapped.Add(index)
	p.unavailable.Remove(index)
	p.emptySlabCount++
	return index
}

// prefaultSlabs keeps empty slabs ready, but no more than are in use, so that an idle broker stays small.
// Each offload maps one, because on one core it delays the loop: by 0.1 ms, or 6 ms if a hypervisor must back it.
func (p *Pool) prefaultSlabs() {
	if p.offload == nil || p.isPrefaulting || p.emptySlabCount >= min(prefaultSlabCount, p.mapped.Count()-p.emptySlabCount) {
		return
	}
	p.isPrefaulting = true
	var created slab
	p.offload(func() {
		created = mapSlab()
		touchPages(created.memory)
	}, func() {
		if p.isPrefaulting = false; p.isClosed {
			unmapSlab(created.mapping)
			return
		}
		p.addSlab(created)
		p.prefaultSlabs()
	})
}

// removeSpareSlabs keeps an eighth of the slabs, since expiry frees in steps what publishing refills.
func (p *Pool) removeSpareSlabs() {
	for index := len(p.slabs) - 1; p.emptySlabCount > max(minSpareSlabCount, p.mapped.Count()/8); index-- {
		if !p.mapped.Contains(index) || p.slabs[index].used.Count() > 0 {
			continue
		}
		mapping := p.slabs[index].mapping
		p.slabs[index] = slab{}
		p.mapped.Remove(index)
		p.unavailable.Add(index)
		p.emptySlabCount--
		if p.offload != nil {
			p.offload(func() { unmapSlab(mapping) }, func() {})
		} else {
			unmapSlab(mapping)
		}
	}
}
