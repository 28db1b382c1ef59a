package topic

import (
	"math/rand/v2"
	"testing"
)

func (t *hashIndex) hasBucket(entry bucket) bool {
	slot, position := t.probe(entry.hash, entry.hash)
	for slot != noSlot && slot+1 != int(entry.slotPlusOne) {
		slot, position = t.probe(entry.hash, position)
	}
	return slot != noSlot
}

func (t *hashIndex) countEntries() (entryCount int) {
	for _, entry := range t.buckets {
		if entry.slotPlusOne != 0 {
			entryCount++
		}
	}
	return entryCount
}

// Additions, deletions and replacements alternate while the index grows and then shrinks.
func TestLargeIndexIsResizedInSteps(t *testing.T) {
	const peakCount = 3 * maxAtomicResizeBuckets
	random := rand.New(rand.NewPCG(1, 0))
	var index hashIndex
	var entries []bucket
	var lastSlot uint32
	changeEntry := func(isGrowing bool) {
		lastSlot++
		switch draw := random.IntN(5); {
		case len(entries) == 0 || draw == 0 || (draw <= 2 && isGrowing):
			hash := random.Uint32()
			if lastSlot%4096 == 0 {
				hash |= 1<<24 - 1 // Its probe sequence wraps around.
			}
			entries = append(entries, bucket{hash, lastSlot})
			index.addBucket(entries[len(entries)-1], len(entries))
		case draw == 3:
			replaced := &entries[random.IntN(len(entries))]
			index.removeBucket(*replaced)
			replaced.slotPlusOne = lastSlot
			index.insertBucket(*replaced)
		default:
			deleted := &entries[random.IntN(len(entries))]
			index.deleteBucket(*deleted, len(entries)-1)
			*deleted, entries = entries[len(entries)-1], entries[:len(entries)-1]
		}
	}
	for _, isGrowing := range []bool{true, false} {
		resizeCount, changeCount := 0, 0
		for (isGrowing && len(entries) < peakCount) || (!isGrowing && len(entries) > 0) {
			bucketCount := len(index.buckets)
			if changeEntry(isGrowing); index.countBucketBytes() > 8*int64(len(index.buckets)) {
				changeCount++
			}
			if bucketCount == len(index.buckets) || bucketCount <= maxAtomicResizeBuckets {
				continue
			}
			if expected := bucketCount/resizeStepBuckets - 1; changeCount < expected {
				t.Fatalf("resizing %d buckets took %d changes, expected at least %d", bucketCount, changeCount, expected)
			}
			if actual := index.countEntries(); actual != len(entries) {
				t.Fatalf("%d entries after a resize, expected %d", actual, len(entries))
			}
			for _, entry := range entries {
				if !index.hasBucket(entry) {
					t.Fatalf("entry %+v is missing after the resize of %d buckets", entry, bucketCount)
				}
			}
			resizeCount, changeCount = resizeCount+1, 0
		}
		if resizeCount < 2 {
			t.Errorf("%d large resizes with isGrowing=%t, expected at least 2", resizeCount, isGrowing)
		}
	}
	if len(index.buckets) != minBucketCount {
		t.Errorf("the empty index has %d buckets, expected %d", len(index.buckets), minBucketCount)
	}
}
