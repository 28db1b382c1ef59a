package client

import (
	"errors"
	"fmt"

	"github.com/hivelane/hivelane/internal/wire"
)

const defaultReceiveBufferBytes = 4 << 20

// SubscribeOption configures a Subscription.
type SubscribeOption func(*subscribeSettings)

type subscribeSettings struct {
	start wire.Start
	// startCount is the number of options that chose start.
	startCount         int
	after              Position
	handler            func(Message, error)
	receiveBufferBytes int
}

func (s *subscribeSettings) setStart(start wire.Start) {
	s.start = start
	s.startCount++
}

// WithResumeAfter starts with the message that follows position.
func WithResumeAfter(position Position) SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartAfter); s.after = position }
}

// WithEarliest starts with the oldest retained message.
func WithEarliest() SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartEarliest) }
}

// WithLatest starts with the newest retained message, if there is one.
func WithLatest() SubscribeOption {
	return func(s *subscribeSettings) { s.setStart(wire.StartLatest) }
}

// WithHandler delivers to handler, without a copy or an allocation, instead of to ReceiveMessages.
// The error is nil for a message, a *GapError, or the cause that ended the subscription; neither
// Subscription.Close nor Conn.Close is reported. handler can run before Subscribe returns. While it
// runs, the Conn reads nothing: see the package's notes on concurrency.
func WithHandler(handler func(Message, error)) SubscribeOption {
	return func(s *subscribeSettings) { s.handler = handler }
}

// WithReceiveBuffer bounds the bytes that wait for ReceiveMessages. At the bound, the subscription
// pauses and later resumes from its cursor, so it loses nothing within the retention window and
// delays no other subscription. The default is 4 MiB.
func WithReceiveBuffer(sizeBytes int) SubscribeOption {
	return func(s *subscribeSettings) { s.receiveBufferBytes = sizeBytes }
}

func resolveSubscribeOptions(options []SubscribeOption) (*subscribeSettings, error) {
	s := &subscribeSettings{receiveBufferBytes: defaultReceiveBufferBytes}
	for _, option := range options {
		option(s)
	}
	switch {
	case s.startCount > 1:
		return nil, errors.New("more than one option selects the first message")
	case s.start == wire.StartAfter && s.after.Epoch == 0:
		return nil, fmt.Errorf("position %v has no epoch; expected one from a publish, a message or StartPosition", s.after)
	case s.receiveBufferBytes <= 0:
		return nil, fmt.Errorf("receive buffer has %d bytes, expected at least 1", s.receiveBufferBytes)
	}
	return s, nil
}
