package replica

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// log holds the entries that some member may still need, in their wire encoding. Applied messages
// live on in the state machine, so the log is normally a few milliseconds long.
type log struct {
	// data[bounds[first+k]:bounds[first+k+1]] is the entry at baseIndex+1+k.
	data   []byte
	bounds []int
	first  int
	// The entries up to baseIndex are committed and discarded.
	baseIndex, baseTerm uint64
	lastIndex, lastTerm uint64
	// The entries from lastTermIndex on have lastTerm, so their terms need no read of data.
	lastTermIndex uint64
	// peakBytes is the largest len(data) since the last trim.
	peakBytes int
	terms     termHistory
}

func (l *log) reset(index, term uint64) {
	*l = log{data: l.data[:0], bounds: append(l.bounds[:0], 0), baseIndex: index, baseTerm: term, lastIndex: index, lastTerm: term, lastTermIndex: index}
}

// getEnd returns the offset in data at which the entry at index ends.
func (l *log) getEnd(index uint64) int { return l.bounds[l.first+int(index-l.baseIndex)] }

// getBytes returns the entries in (afterIndex, throughIndex], valid until the log changes.
func (l *log) getBytes(afterIndex, throughIndex uint64) []byte {
	return l.data[l.getEnd(afterIndex):l.getEnd(throughIndex)]
}

func (l *log) countBytesAfter(index uint64) int { return len(l.data) - l.getEnd(index) }

func (l *log) getTerm(index uint64) uint64 {
	switch {
	case index >= l.lastTermIndex:
		return l.lastTerm
	case index == l.baseIndex:
		return l.baseTerm
	}
	var entry wire.Entry
	entry.Load(l.getBytes(index-1, index))
	return entry.Term
}

// contains reports whether the entry at index, which is at least baseIndex, exists and has term.
func (l *log) contains(index, term uint64) bool {
	return index <= l.lastIndex && l.getTerm(index) == term
}

// findBatchEnd returns the last index of a batch in (afterIndex, limitIndex] of at most maxBytes, or
// of a single larger entry.
func (l *log) findBatchEnd(afterIndex, limitIndex uint64, maxBytes int) uint64 {
	if len(l.data) <= maxBytes {
		return limitIndex
	}
	limitOffset := l.getEnd(afterIndex) + maxBytes
	if l.getEnd(limitIndex) <= limitOffset {
		return limitIndex
	}
	entryCount := sort.Search(int(limitIndex-afterIndex), func(k int) bool { return l.getEnd(afterIndex+uint64(k)+1) > limitOffset })
	return afterIndex + uint64(max(entryCount, 1))
}

// reserve makes room in data for an entry. A short log doubles, since the smaller steps of append would leave four
// times its size as garbage, in all groups at once after a stall.
func (l *log) reserve(entryBytes int) {
	const maxDoubledBytes = 64 << 10
	if size := len(l.data) + entryBytes; size > cap(l.data) && size <= maxDoubledBytes {
		l.data = append(make([]byte, 0, 1<<bits.Len(uint(size-1))), l.data...)
	}
}

// finishAppend records the entry that the caller has just added to data.
func (l *log) finishAppend(term uint64) {
	l.bounds = append(l.bounds, len(l.data))
	l.lastIndex++
	if term != l.lastTerm {
		if term < l.lastTerm {
			invariant.Panicf("term=%d at index=%d follows term=%d", term, l.lastIndex, l.lastTerm)
		}
		l.lastTerm, l.lastTermIndex = term, l.lastIndex
		l.terms = l.terms.add(termStart{term: term, index: l.lastIndex})
	}
	l.peakBytes = max(l.peakBytes, len(l.data))
}

func (l *log) truncateAfter(index uint64) {
	if index < l.baseIndex || index > l.lastIndex {
		invariant.Panicf("truncation index=%d is outside [%d, %d]", index, l.baseIndex, l.lastIndex)
	}
	l.lastTerm, l.terms = l.getTerm(index), l.terms.truncateAfter(index)
	l.lastIndex, l.lastTermIndex = index, index
	l.data, l.bounds = l.data[:l.getEnd(index)], l.bounds[:l.first+int(index-l.baseIndex)+1]
}

func (l *log) compactThrough(index uint64) {
	if index > l.baseIndex {
		l.discardThrough(index)
	}
}

func (l *log) discardThrough(index uint64) {
	if index > l.lastIndex {
		invariant.Panicf("compaction index=%d exceeds lastIndex=%d", index, l.lastIndex)
	}
	l.baseTerm = l.getTerm(index)
	l.first += int(index - l.baseIndex)
	l.baseIndex = index
	// Moving the tail only when it is the smaller part keeps the cost per byte constant. A short log is soon empty.
	const minMovedOffset = 2 << 10
	if index == l.lastIndex {
		l.data, l.bounds, l.first = l.data[:0], append(l.bounds[:0], 0), 0
	} else if start := l.bounds[l.first]; start >= max(2*(len(l.data)-start), minMovedOffset) {
		l.data = l.data[:copy(l.data, l.data[start:])]
		l.bounds = l.bounds[:copy(l.bounds, l.bounds[l.first:])]
		l.first = 0
		for k := range l.bounds {
			l.bounds[k] -= start
		}
	}
}

// trim releases the capacity that a burst left behind.
func (l *log) trim() {
	const retainedBytes = 16 << 10
	if cap(l.data) > max(4*l.peakBytes, retainedBytes) {
		l.data, l.bounds = slices.Clone(l.data), slices.Clone(l.bounds)
	}
	l.peakBytes = len(l.data)
}
