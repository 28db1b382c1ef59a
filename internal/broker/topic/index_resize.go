package topic

const (
	// maxAtomicResizeBuckets take about a millisecond to copy. A larger index is resized in steps.
	maxAtomicResizeBuckets = 1 << 16
	// resizeStepBuckets are copied per addition or deletion, so a resize ends long before the next one is due.
	resizeStepBuckets = 64
)

// indexResize builds the successor of a hashIndex, which stays complete and serves all lookups meanwhile.
//
// An entry's home is the position at which its probe sequence starts. next has exactly the entries whose home in the
// current index is below copiedCount. Their positions cannot define that set, since a removal shifts them.
type indexResize struct {
	next        hashIndex
	copiedCount uint32
}

// requestResize does nothing while a resize is in progress.
func (t *hashIndex) requestResize(bucketCount int) {
	switch {
	case t.resize != nil:
	case len(t.buckets) <= maxAtomicResizeBuckets:
		t.resizeIndex(bucketCount)
	default:
		t.resize = &indexResize{next: hashIndex{buckets: make([]bucket, bucketCount)}}
	}
}

// isCopied reports whether a change of entry must be repeated in the successor.
func (t *hashIndex) isCopied(entry bucket) bool {
	return t.resize != nil && entry.hash&uint32(len(t.buckets)-1) < t.resize.copiedCount
}

// continueResize copies the entries of the next resizeStepBuckets homes.
func (t *hashIndex) continueResize() {
	r, mask := t.resize, uint32(len(t.buckets)-1)
	start, end := r.copiedCount, r.copiedCount+resizeStepBuckets
	for position := start; position < end || t.buckets[position&mask].slotPlusOne != 0; position++ {
		entry := t.buckets[position&mask]
		if home := entry.hash & mask; entry.slotPlusOne != 0 && home >= start && home < end {
			r.next.insertBucket(entry)
		}
	}
	if r.copiedCount = end; end > mask {
		*t = r.next
	}
}
