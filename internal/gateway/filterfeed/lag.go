package filterfeed

import (
	"cmp"
	"time"
)

// lagMemory is how long a lag stays valid after its sink has resumed. A slow sink is full again by then.
const lagMemory = time.Second

// lagEstimate follows the frames that a sink refuses, so it costs an accepted message nothing.
type lagEstimate struct {
	// oldestUnixMicro is the timestamp of the last refused message.
	oldestUnixMicro int64
	// liveMessageCount is that of the feed at the last refusal.
	liveMessageCount uint64
	// validUntil ends the estimate unless the subscription is blocked.
	validUntil time.Duration
}

// blockAt records that the sink has refused a message with the timestamp unixMicro.
func (s *Subscription) blockAt(unixMicro int64) {
	if !s.isClosed {
		s.isBlocked, s.window.acceptedBytes, s.order.lead = true, 0, leadingShards{}
		s.startOrdering()
		s.lag = lagEstimate{oldestUnixMicro: unixMicro, liveMessageCount: s.feed.liveMessageCount}
	}
}

// block records that the sink has refused a frame whose age says nothing about the lag.
func (s *Subscription) block() {
	if !s.isClosed {
		s.blockAt(cmp.Or(s.GetOldestTimestamp(), s.feed.tier.clock.UnixMicro))
	}
}

// GetOldestTimestamp estimates the timestamp of the oldest message that waits for the sink. It returns 0 if none waits.
func (s *Subscription) GetOldestTimestamp() (unixMicro int64) {
	if s.isClosed || !s.isBlocked && s.feed.tier.clock.Now >= s.lag.validUntil {
		return 0
	}
	for index := range s.cursors {
		if s.isBehind(index) {
			return s.lag.oldestUnixMicro
		}
	}
	return 0
}

// CountSkippedMessages returns the number of live messages since the sink became full. They all wait for it.
func (s *Subscription) CountSkippedMessages() uint64 {
	if !s.isBlocked {
		return 0
	}
	return s.feed.liveMessageCount - s.lag.liveMessageCount
}
