package egress

import "iter"

// ListSubscriptions iterates over the subscriptions. The caller must not call the Egress meanwhile.
func (s *Subscriber) ListSubscriptions() iter.Seq[*Subscription] {
	return func(yield func(*Subscription) bool) {
		for _, index := range s.subscriptions {
			if !yield(s.egress.getSubscription(index)) {
				return
			}
		}
	}
}

// FindOldestLagging returns the subscription with the oldest undelivered message among the next few that wait
// for the sink, or nil. Lagging subscriptions take turns, so those few stand for all.
func (s *Subscriber) FindOldestLagging() (oldest *Subscription) {
	const maxExaminedCount = 16
	for _, list := range s.runnable {
		for lag, count := list.first, 0; lag != nil && count < maxExaminedCount; lag, count = lag.next, count+1 {
			if oldest == nil || lag.oldestUnixMicro < s.egress.lags.load(oldest.lag).oldestUnixMicro {
				oldest = lag.subscription
			}
		}
	}
	return oldest
}

// MeasureLag returns the number of messages after the cursor, and an estimate of the first one's timestamp. Both
// are 0 while the subscription follows the feed.
func (e *Egress) MeasureLag(s *Subscription) (messageCount uint64, oldestUnixMicro int64) {
	newest, lag := e.GetNewestPosition(s), e.lags.load(s.lag)
	switch {
	case lag == nil || !s.isConfirmed || !s.cursor.Before(newest):
		return 0, 0
	case s.cursor.Epoch != newest.Epoch:
		return newest.Sequence, lag.oldestUnixMicro
	}
	return newest.Sequence - s.cursor.Sequence, lag.oldestUnixMicro
}
