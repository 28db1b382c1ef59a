package retention

import (
	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/invariant"
)

const (
	// populateChunkCount is the number of chunks whose small pages one system call faults in.
	populateChunkCount = 4
	// minSpareSlabCount is the number of empty slabs that a shrinking arena keeps at least.
	minSpareSlabCount = 8
	// trimSlabCount is the number of slabs whose free chunks one call discards, in about a millisecond.
	trimSlabCount = 8
)

type slab struct {
	memory  []byte
	mapping []byte
	used    bitset.Set
	// The first populatedCount chunks are resident, except the free ones in discarded.
	populatedCount int
	discarded      bitset.Set
}

func (s *slab) countResident() int64 { return int64(s.populatedCount - s.discarded.Count()) }

// discardFreeChunks makes one system call for each run of free chunks that are resident.
func (s *slab) discardFreeChunks() {
	for start := 0; start < s.populatedCount; start++ {
		end := start
		for ; end < s.populatedCount && !s.used.Contains(end) && !s.discarded.Contains(end); end++ {
			s.discarded.Add(end)
		}
		if end > start {
			discardPages(s.memory[start*ChunkBytes : end*ChunkBytes])
		}
		start = end
	}
}

// arena allocates chunks from slabs of one kind. It prefers the slab with the lowest index, so that the
// others become empty and return to the operating system when the load falls.
type arena struct {
	createSlab func() slab
	// release unmaps a slab's mapping.
	release func(mapping []byte)
	// slabShift is log2 of the number of chunks in a slab.
	slabShift int
	slabs     []slab
	// mapped has the slabs with memory, and unavailable those that are full or have no memory.
	mapped, unavailable bitset.Set
	emptySlabCount      int
	// chunkCount chunks are in use, of residentCount that occupy physical memory.
	chunkCount, residentCount int64
}

func (a *arena) allocate() ChunkID {
	index := a.unavailable.FindFirstClear()
	if !a.mapped.Contains(index) {
		index = a.addSlab()
	}
	target := &a.slabs[index]
	chunkIndex := target.used.FindFirstClear()
	target.used.Add(chunkIndex)
	a.chunkCount++
	switch target.used.Count() {
	case 1:
		a.emptySlabCount--
	case 1 << a.slabShift:
		a.unavailable.Add(index)
	}
	if chunkIndex == target.populatedCount {
		target.populatedCount += populateChunkCount
		a.residentCount += populateChunkCount
		populatePages(target.memory[chunkIndex*ChunkBytes : target.populatedCount*ChunkBytes])
	}
	if target.discarded.Contains(chunkIndex) {
		target.discarded.Remove(chunkIndex)
		a.residentCount++
	}
	return ChunkID(index<<a.slabShift|chunkIndex) + 1
}

func (a *arena) free(id ChunkID) {
	index, chunkIndex := a.splitID(id)
	used := &a.slabs[index].used
	if !used.Contains(chunkIndex) {
		invariant.Panicf("chunk %d is freed twice", id)
	}
	used.Remove(chunkIndex)
	a.chunkCount--
	a.unavailable.Remove(index)
	if used.Count() == 0 {
		a.emptySlabCount++
		a.removeSpareSlabs()
	}
}

func (a *arena) splitID(id ChunkID) (slabIndex, chunkIndex int) {
	return int(id-1) >> a.slabShift, int(id-1) & (1<<a.slabShift - 1)
}

func (a *arena) getChunk(id ChunkID) []byte {
	index, chunkIndex := a.splitID(id)
	return a.slabs[index].memory[chunkIndex*ChunkBytes:][:ChunkBytes:ChunkBytes]
}

func (a *arena) getMappedBytes() int64 { return int64(a.mapped.Count()) << a.slabShift * ChunkBytes }

func (a *arena) addSlab() (index int) {
	index = a.mapped.FindFirstClear()
	if index == len(a.slabs) {
		a.slabs = append(a.slabs, slab{})
	}
	a.slabs[index] = a.createSlab()
	a.residentCount += a.slabs[index].countResident()
	a.mapped.Add(index)
	a.unavailable.Remove(index)
	a.emptySlabCount++
	return index
}

// removeSpareSlabs keeps an eighth of the slabs, since expiry frees in steps what publishing refills.
func (a *arena) removeSpareSlabs() {
	for index := len(a.slabs) - 1; a.emptySlabCount > max(minSpareSlabCount, a.mapped.Count()/8); index-- {
		if !a.mapped.Contains(index) || a.slabs[index].used.Count() > 0 {
			continue
		}
		a.release(a.slabs[index].mapping)
		a.residentCount -= a.slabs[index].countResident()
		a.slabs[index] = slab{}
		a.mapped.Remove(index)
		a.unavailable.Add(index)
		a.emptySlabCount--
	}
}

// trimFreeChunks starts with the slabs that allocate would use last.
func (a *arena) trimFreeChunks(spareCount int64) {
	trimmedCount := 0
	for index := len(a.slabs) - 1; index >= 0 && trimmedCount < trimSlabCount && a.residentCount-a.chunkCount > spareCount; index-- {
		target := &a.slabs[index]
		if freeCount := target.countResident() - int64(target.used.Count()); target.mapping != nil && freeCount > 0 {
			target.discardFreeChunks()
			a.residentCount -= freeCount
			trimmedCount++
		}
	}
}

func (a *arena) close() {
	for index := range a.slabs {
		unmapSlab(a.slabs[index].mapping)
	}
	*a = arena{}
}
