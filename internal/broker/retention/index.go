package retention

import "github.com/hivelane/hivelane/internal/wire"

const (
	// maxSpanCount and maxSpanBytes bound a span: the messages of a topic between two index entries.
	// A read follows at most one span of back links that it does not return.
	maxSpanCount = 64
	maxSpanBytes = 256 << 10

	indexEntryBytes = 48
)

// indexEntry locates the last message of a span. A topic's entries form a backward skip list, linked
// by their addresses in the index stream, so the index needs no allocation per topic and expires
// with the messages.
type indexEntry struct {
	sequence, messageOffset uint64
	// bytesBefore is Chain.totalBytes before the span.
	bytesBefore uint64
	// ordinal counts the topic's entries. As in a Fenwick tree, skip leads to the entry whose ordinal
	// lacks the lowest set bit of this one, so a search among n entries reads O(log² n) of them.
	ordinal        uint64
	previous, skip uint64
}

func (e *indexEntry) precedes(sequence, offset uint64) bool {
	return e.sequence < sequence || e.messageOffset < offset
}

// loadIndexEntry returns false if the entry has expired or is erased.
func (s *Store) loadIndexEntry(address uint64) (entry indexEntry, found bool) {
	if address < s.index.start || address > s.index.end-indexEntryBytes {
		return entry, false
	}
	var scratch [indexEntryBytes]byte
	encoded, _ := s.index.viewRange(scratch[:0], address, indexEntryBytes)
	r := wire.NewReader(encoded)
	entry = indexEntry{r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64()}
	// Only a corrupt snapshot has a link that does not lead backward, which would make a search loop.
	return entry, entry.sequence != 0 && entry.previous < address && entry.skip < address
}

func (s *Store) appendIndexEntry(chain *Chain) {
	ordinal, skip := uint64(1), chain.headEntry
	entry, found := s.loadIndexEntry(skip)
	if found {
		ordinal = entry.ordinal + 1
	}
	for found && entry.ordinal > ordinal&(ordinal-1) {
		skip = entry.skip
		entry, found = s.loadIndexEntry(skip)
	}
	var scratch [indexEntryBytes]byte
	encoded := scratch[:0]
	for _, field := range [...]uint64{chain.Sequence, chain.headOffset, chain.totalBytes - uint64(chain.spanBytes), ordinal, chain.headEntry, skip} {
		encoded = wire.AppendUint64(encoded, field)
	}
	chain.headEntry, chain.spanBytes, chain.spanCount = s.index.end, 0, 0
	s.index.append(encoded)
}

// findIndexEntry returns the topic's oldest unexpired entry whose sequence is at least sequence, and
// whose message does not precede purgedOffset.
func (s *Store) findIndexEntry(chain *Chain, sequence, purgedOffset uint64) (oldest indexEntry, found bool) {
	skip, previous := uint64(0), chain.headEntry
	for {
		entry, isLive := s.loadIndexEntry(skip)
		if !isLive || entry.precedes(sequence, purgedOffset) {
			if entry, isLive = s.loadIndexEntry(previous); !isLive || entry.precedes(sequence, purgedOffset) {
				return oldest, found
			}
		}
		oldest, found, skip, previous = entry, true, entry.skip, entry.previous
	}
}
