package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// ageLimiter applies a wire.ScanAgeLimit to the matches of one scan.
type ageLimiter struct {
	wire.ScanAgeLimit
	logTime time.Duration
	// age is that of the last match, and of any other before endOffset.
	age        time.Duration
	endOffset  uint64
	isExceeded bool
}

// admitMatch reports whether the match at offset is old enough. It accepts a nil receiver.
func (l *ageLimiter) admitMatch(state *topic.Shard, offset uint64) bool {
	if l == nil || offset < l.endOffset {
		return true
	}
	var appendedBy time.Duration
	appendedBy, l.endOffset = state.FindAppendTime(offset)
	l.age = l.logTime - appendedBy
	if l.IsFirstMatchDue {
		l.MinAge, l.IsFirstMatchDue = min(l.MinAge, l.age), false
	}
	l.isExceeded = l.age < l.MinAge
	return !l.isExceeded
}
