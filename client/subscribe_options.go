package client

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	defaultReceiveBufferBytes = 4 << 20
	defaultCheckpointInterval = time.Second
)

// SubscribeOption configures a Subscription.
type SubscribeOption func(*subscribeSettings)

type subscribeSettings struct {
	start wire.Start
	// startCount is the number of options that chose start.
	startCount         int
	after              Position
	handler            func(Message, error)
	receiveBufferBytes int
	reportsClose       bool
	reportsRestarts    bool
	maxMessageCount    uint32
	requestsSuccessors bool
	isLatestOnly       bool

	// isFilter is set by the options that only a filter has.
	isFilter           bool
	partition          wire.Partition
	cursors            []Cursor
	hasCursorOption    bool
	checkpoint         string
	checkpointInterval time.Duration
	// err is an invalid argument of an option.
	err error
}

func (s *subscribeSettings) setStart(start wire.Start) {
	s.start = start
	s.startCount++
}

// WithResumeAfter starts with the message that follows position.
func WithResumeAfter(position Position) SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartAfter); s.after = position }
}

// WithEarliest starts with the oldest stored message.
func WithEarliest() SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartEarliest) }
}

// WithLatest starts with the newest stored message, if there is one.
func WithLatest() SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartLatest) }
}

// WithHandler delivers to handler, without a copy or an allocation, instead of to ReceiveMessages.
// The error is nil for a message, a *GapError, ErrEndOfRetained, or the cause that ended the subscription;
// neither Subscription.Close nor Conn.Close is reported. handler can run before Subscribe returns. While it
// runs, the Conn reads nothing: see the package's notes on concurrency. A publish or a checkpoint's save whose answer is
// late moves the handler's backlog into a queue of 16 MiB that all subscriptions share, so that the answer can be read.
func WithHandler(handler func(Message, error)) SubscribeOption {
	return func(s *subscribeSettings) { s.handler = handler }
}

// WithReceiveBuffer bounds the bytes that wait for ReceiveMessages. At the bound, the subscription
// pauses and later resumes from its cursor, so it loses nothing within the retention window and
// delays no other subscription. The default is 4 MiB.
func WithReceiveBuffer(sizeBytes int) SubscribeOption {
	return func(s *subscribeSettings) { s.receiveBufferBytes = sizeBytes }
}

// WithPartition limits a filter to part index, from 0, of count disjoint parts of its topics. A topic
// is always in the same part for the same count, which may be up to the cluster's number of shards.
func WithPartition(index, count int) SubscribeOption {
	return func(s *subscribeSettings) {
		s.isFilter, s.partition = true, wire.Partition{Index: uint32(index), Count: uint32(count)}
		if index < 0 || index >= count || count > math.MaxUint16+1 {
			s.err = fmt.Errorf("partition has index %d and count %d, expected 0 <= index < count <= 65536", index, count)
		}
	}
}

// WithCursor resumes a filter after the messages that cursors cover. Several cursors are merged, so
// those of all the parts of one partitioning resume any part of another. Topics that no cursor
// covers start with their oldest stored message.
func WithCursor(cursors ...Cursor) SubscribeOption {
	return func(s *subscribeSettings) {
		s.setStart(wire.StartEarliest)
		s.isFilter, s.cursors, s.hasCursorOption = true, cursors, true
	}
}

// WithCheckpoint resumes a filter from the cursor that the cluster stores for name, the filter and
// the token's subject, and saves the subscription's cursor there every second. A new checkpoint
// starts with the oldest stored messages. It is independent of WithPartition, so the number of
// instances can change. Messages after the last save are delivered again after a restart; see
// Subscription.SaveCheckpoint.
func WithCheckpoint(name string) SubscribeOption {
	return func(s *subscribeSettings) {
		s.setStart(wire.StartEarliest)
		s.isFilter, s.checkpoint = true, name
		if err := wire.ValidateCheckpointName(name); err != nil {
			s.err = err
		}
	}
}

// WithCheckpointInterval sets how often WithCheckpoint saves. 0 leaves it to SaveCheckpoint, for an
// application that finishes a message after the handler or the loop body has returned.
func WithCheckpointInterval(interval time.Duration) SubscribeOption {
	return func(s *subscribeSettings) { s.checkpointInterval = interval }
}

func resolveSubscribeOptions(topic string, options []SubscribeOption) (*subscribeSettings, error) {
	s := &subscribeSettings{
		receiveBufferBytes: defaultReceiveBufferBytes, checkpointInterval: defaultCheckpointInterval,
		isFilter: IsFilter(topic), partition: wire.AllShards,
	}
	for _, option := range options {
		option(s)
	}
	if s.isLatestOnly && s.err == nil {
		s.err = s.resolveLatestOnly()
	}
	switch {
	case s.err != nil:
		return nil, s.err
	case s.isFilter && (s.start == wire.StartAfter || s.start == wire.StartLatest):
		return nil, errors.New("a filter cannot start after a position or at the latest message; it resumes from a cursor or a checkpoint")
	case s.checkpointInterval < 0:
		return nil, fmt.Errorf("checkpoint interval is %v, expected at least 0", s.checkpointInterval)
	case s.startCount > 1:
		return nil, errors.New("more than one option selects the first message")
	case s.start == wire.StartAfter && s.after.Epoch == 0:
		return nil, fmt.Errorf("position %v has no epoch; expected one from a publish, a message or StartPosition", s.after)
	case s.receiveBufferBytes <= 0:
		return nil, fmt.Errorf("receive buffer has %d bytes, expected at least 1", s.receiveBufferBytes)
	}
	return s, nil
}

// ValidateSubscribeOptions checks the options of Subscribe without a connection.
func ValidateSubscribeOptions(topic string, options ...SubscribeOption) error {
	settings, err := resolveSubscribeOptions(topic, options)
	if err == nil {
		_, err = newFilterProgress(topic, settings)
	}
	return err
}
