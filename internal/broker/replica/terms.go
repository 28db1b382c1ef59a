package replica

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxTermCount bounds a termHistory to 4 KiB by dropping the oldest terms.
const maxTermCount = 256

// termStart is the index of a term's first entry.
type termStart struct{ term, index uint64 }

// termHistory lists the latest terms of a log, including those of discarded entries. It lets the
// receiver of a snapshot tell which of its own entries the snapshot covers.
type termHistory []termStart

func (h termHistory) add(start termStart) termHistory {
	if len(h) >= maxTermCount {
		h = slices.Delete(h, 0, 1)
	}
	return append(h, start)
}

func (h termHistory) truncateAfter(index uint64) termHistory {
	for len(h) > 0 && h[len(h)-1].index > index {
		h = h[:len(h)-1]
	}
	return h
}

// findTermEnd returns the last index of term in a log that ends at lastIndex, or 0.
func (h termHistory) findTermEnd(term, lastIndex uint64) uint64 {
	for _, start := range slices.Backward(h) {
		if start.term == term {
			return lastIndex
		}
		lastIndex = min(lastIndex, start.index-1)
	}
	return 0
}

// findCommonIndex returns the index up to which l is known to equal the log that has the history other
// and ends at otherLastIndex. Two logs that have the same term at an index are equal up to there.
func (l *log) findCommonIndex(other termHistory, otherLastIndex uint64) uint64 {
	for _, start := range slices.Backward(l.terms) {
		if otherEnd := other.findTermEnd(start.term, otherLastIndex); otherEnd != 0 {
			return min(otherEnd, l.terms.findTermEnd(start.term, l.lastIndex))
		}
	}
	return 0
}

func (h termHistory) encode(buffer []byte) []byte {
	buffer = wire.AppendUint16(buffer, uint16(len(h)))
	for _, start := range h {
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, start.term), start.index)
	}
	return buffer
}

func readTermHistory(r *wire.Reader) (h termHistory) {
	for count := r.ReadUint16(); count > 0 && r.HasMore(); count-- {
		h = h.add(termStart{term: r.ReadUint64(), index: r.ReadUint64()})
	}
	return h
}
