package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// ErrEndOfRetained is the end marker of WithRetained, and no failure: the subscription continues. The
// messages before it hold the complete state of the filter's topics.
var ErrEndOfRetained = errors.New("end of the retained messages")

// WithRetained starts with each topic's retained message (see WithRetain), and continues with the
// messages that follow it, with no gap, repetition or reordering, also across reconnects. That includes
// those from before the call; a *GapError with IsBeforeSubscribe reports that some of them have expired,
// or with GapLost that a retained message is possibly stale or missing.
//
// ErrEndOfRetained follows once, when every shard has answered. Live messages do not wait for it, and an
// unavailable shard delays only the marker and its own topics. A retained message that is replaced while
// they are read can be skipped; its replacement then precedes the marker. A Cursor from before the marker
// does not resume the retained messages. A topic without wildcards is treated as a filter.
func WithRetained() SubscribeOption {
	return func(s *subscribeSettings) {
		s.setStart(wire.StartRetained)
		s.isFilter, s.requestsSuccessors = true, true
	}
}

// ReadRetained returns the current retained messages of a topic or filter, in order of topic name. It
// waits for an unavailable shard until ctx ends, and never returns a part.
//
// If a message has IsPossiblyStale, or a shard's loss within 7 days may have taken one, it returns all messages
// together with a *GapError with the reason GapLost.
// A loss or a purge during the read can make it fail with another error.
func (c *Conn) ReadRetained(ctx context.Context, filter string) ([]Message, error) {
	collector := retainedCollector{byTopic: make(map[string]Message), result: make(chan error, 1)}
	readOnce := func(s *subscribeSettings) { s.reportsClose, s.requestsSuccessors = true, false }
	subscription, err := c.openSubscription(ctx, filter, []SubscribeOption{WithRetained(), WithHandler(collector.handleMessage), readOnce})
	if err == nil {
		defer subscription.Close()
		select {
		case err = <-collector.result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if gap, isGap := errors.AsType[*GapError](err); isGap {
		// A *GapError would say that the result is complete.
		err = fmt.Errorf("a gap with the reason %s has interrupted the read, so repeat it", gap.Reason)
	}
	if !errors.Is(err, ErrEndOfRetained) {
		return nil, fmt.Errorf("read the retained messages of %.200q: %w", filter, err)
	}
	compareTopics := func(a, b Message) int { return strings.Compare(a.Topic, b.Topic) }
	messages := slices.SortedFunc(maps.Values(collector.byTopic), compareTopics)
	hasStaleMessage := slices.ContainsFunc(messages, func(message Message) bool { return message.IsPossiblyStale })
	if hasStaleMessage || collector.mayLackMessages {
		return messages, &GapError{Topic: filter, Reason: GapLost, IsBeforeSubscribe: true}
	}
	return messages, nil
}

// retainedCollector belongs to the handler until it sends the result.
type retainedCollector struct {
	byTopic                   map[string]Message
	result                    chan error
	hasEnded, mayLackMessages bool
}

func (r *retainedCollector) handleMessage(message Message, err error) {
	switch gap, isGap := errors.AsType[*GapError](err); {
	case r.hasEnded:
	case isGap && gap.IsBeforeSubscribe:
		r.mayLackMessages = true
	case err != nil:
		r.hasEnded = true
		r.result <- err
	case !message.IsRetained:
	case len(message.Payload) == 0:
		delete(r.byTopic, message.Topic)
	default:
		r.byTopic[message.Topic] = message.clone()
	}
}
