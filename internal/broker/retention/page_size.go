package retention

import "time"

// Faulting in small pages takes 4% of a busy node's time while its retention window grows. A huge page costs a
// sixth as much per byte, in about 0.2 ms. But if a hypervisor must first back it, or the kernel must first
// assemble it, the fault stalls the event loop for 5 to 10 ms. So messages are stored on huge pages for as long as
// those faults are short (journal/page-faults.md).
const (
	// After a fault that exceeds maxHugeFaultDuration, the next smallSlabRunCount slabs have small pages.
	maxHugeFaultDuration = 2 * time.Millisecond
	smallSlabRunCount    = 1024
	// An arena gets huge pages while it has minHugeSlabCount to maxHugeSlabCount slabs. A smaller one would waste
	// memory. Each huge slab is a mapping of its own, and Linux allows a process 65,530.
	minHugeSlabCount, maxHugeSlabCount = 8, 16 << 10
)

// pageSizeSelector creates the slabs for messages.
type pageSizeSelector struct {
	readTime func() time.Time
	// remainingSmallCount more slabs have small pages.
	remainingSmallCount int
}

// UseHugePages lets a pool that is off the heap store messages on huge pages. It times their faults with readTime.
func (p *Pool) UseHugePages(readTime func() time.Time) {
	selector := pageSizeSelector{readTime: readTime}
	p.streams.createSlab = func() slab { return selector.mapSlab(p.streams.mapped.Count()) }
}

// mapSlab returns a slab for an arena that has slabCount.
func (s *pageSizeSelector) mapSlab(slabCount int) slab {
	if s.remainingSmallCount > 0 || slabCount < minHugeSlabCount || slabCount >= maxHugeSlabCount {
		s.remainingSmallCount = max(s.remainingSmallCount-1, 0)
		return mapSmallSlab()
	}
	mapped := mapHugeSlab()
	startedAt := s.readTime()
	populatePages(mapped.memory[:ChunkBytes])
	if s.readTime().Sub(startedAt) > maxHugeFaultDuration {
		s.remainingSmallCount = smallSlabRunCount
	}
	// The page stays huge, but the kernel does not assemble it again after chunks have been discarded.
	requestHugePages(mapped.mapping, false)
	mapped.populatedCount = 0 // The kernel may have had no huge page.
	return mapped
}
