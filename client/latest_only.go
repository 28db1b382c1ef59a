package client

import (
	"errors"

	"github.com/hivelane/hivelane/internal/wire"
)

// WithLatestOnly delivers only each topic's newest message, for state such as a location or a price. The subscription
// starts and resumes with the newest stored message of each topic. A topic's next message is chosen once the handler
// has returned, or the ReceiveMessages loop has continued, so neither a slow link nor a slow handler builds a backlog.
//
// Positions increase and may skip. Skipped, expired and purged messages cause no *GapError. If a topic's newest message
// was published with WithRetain, it arrives even after it has left the retention window, also as a removal. A *GapError
// says that the state may be outdated nevertheless: after a loss, or after an absence that a shard cannot account for.
//
// WithResumeAfter and WithCursor omit what is not newer, although a filter may repeat a topic's newest message after a
// resume. With WithRetained, each topic's current value and its successors precede ErrEndOfRetained, and live messages
// follow it. A checkpoint never skips, so WithCheckpoint is refused, as is WithEarliest.
func WithLatestOnly() SubscribeOption {
	return func(s *subscribeSettings) { s.isLatestOnly = true }
}

// resolveLatestOnly chooses the start of a latest-only subscription.
func (s *subscribeSettings) resolveLatestOnly() error {
	switch {
	case s.checkpoint != "":
		return errors.New("a checkpoint never skips a message, so it cannot be latest-only")
	case s.start == wire.StartEarliest && !s.hasCursorOption:
		return errors.New("a latest-only subscription starts with the newest message, and not with the earliest")
	case s.start != wire.StartNext && s.start != wire.StartLatest:
	case s.isFilter:
		// The brokers omit every message but the newest of each topic.
		s.start = wire.StartEarliest
	default:
		s.start = wire.StartLatest
	}
	return nil
}

// acknowledge lets the gateway send the next message of a processed item's topic.
func (s *Subscription) acknowledge(item *delivery) {
	if item.needsAcknowledgment {
		s.conn.mutex.Lock()
		s.conn.core.AcknowledgeEvent(s.state)
		s.conn.pollAndUnlock()
	}
}
