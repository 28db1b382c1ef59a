package broker

import "github.com/hivelane/hivelane/internal/wire"

const (
	// minLongSnapshotBytes take about 60 ms to encode.
	minLongSnapshotBytes = 32 << 20
	// feedMoveCostBytes take 8 µs to encode, which is an estimate of the time to move one topic's feeds.
	feedMoveCostBytes = 4 << 10
)

// IsSnapshotLong implements replica.StateMachine.
func (s *shard) IsSnapshotLong() bool {
	return s.state.CountMemoryBytes() >= minLongSnapshotBytes+feedMoveCostBytes*int64(len(s.feedTags))
}

// canServeFeeds reports whether the replica can expect to apply every commit soon. A gateway takes a feed that is
// closed or refused to the next best replica.
func (s *shard) canServeFeeds() bool { return s.isLive() && !s.group.IsDelegating() }

// delegateResult returns the cookie with which to append a proposal. While the leader delegates, the first commit
// point answers the gateways on the leader's host too.
func (s *shard) delegateResult(origin wire.NodeID, cookie uint64) uint64 {
	if s.group.IsDelegating() && s.broker.isOnThisHost(origin) {
		return cookie &^ wire.CookieAnswerLocally
	}
	return cookie
}
