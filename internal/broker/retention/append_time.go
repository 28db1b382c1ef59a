package retention

import (
	"sort"
	"time"
)

// FindAppendTime returns a log time by which the stored message at offset was appended. The same time holds for the
// messages up to endOffset.
func (s *Store) FindAppendTime(offset uint64) (appendedBy time.Duration, endOffset uint64) {
	next := sort.Search(len(s.marks), func(index int) bool { return s.marks[index].messageOffset > offset })
	endOffset = s.GetEndOffset()
	if next < len(s.marks) {
		endOffset = s.marks[next].messageOffset
	}
	if next == 0 {
		return 0, endOffset
	}
	return s.marks[next-1].expiresAt - s.window - s.window/100, endOffset
}
