package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// leaveTimeout outlasts a failover.
	leaveTimeout = 5 * time.Second
	// acknowledgmentInterval lets the messages of a fast handler share one acknowledgment.
	acknowledgmentInterval = time.Millisecond
)

// GroupOption configures a GroupMember.
type GroupOption func(*groupSettings)

type groupSettings struct {
	timeout         time.Duration
	maxAttemptCount int
}

// WithGroupTimeout sets how long one call of the handler may take. After that, the member's topics move to
// other members and the call counts as failed. The default is 30 s, and the range 100 ms to 1 h.
func WithGroupTimeout(timeout time.Duration) GroupOption {
	return func(s *groupSettings) { s.timeout = timeout }
}

// WithMaxAttempts sets after how many failed attempts a message is published to DeadLetterTopic instead of
// being delivered again. The default is 5. The minimum is 2, since a member's first failure counts for every
// message that it had received.
func WithMaxAttempts(count int) GroupOption {
	return func(s *groupSettings) { s.maxAttemptCount = count }
}

// DeadLetterTopic returns the topic to which the group name publishes the messages that it gives up.
func DeadLetterTopic(name string) string { return wire.FormatDeadLetterTopic(name) }

// ValidateGroupOptions checks the arguments of JoinGroup without a connection.
func ValidateGroupOptions(pattern, name string, options ...GroupOption) error {
	_, err := buildJoinRequest(pattern, name, options)
	return err
}

func buildJoinRequest(pattern, name string, options []GroupOption) (wire.JoinGroup, error) {
	s := groupSettings{timeout: wire.DefaultGroupTimeout, maxAttemptCount: wire.DefaultMaxAttemptCount}
	for _, option := range options {
		option(&s)
	}
	request := wire.JoinGroup{Filter: pattern, Name: name, TimeoutMillis: uint32(s.timeout.Milliseconds()), MaxAttemptCount: uint16(s.maxAttemptCount)}
	switch {
	case s.timeout < wire.MinGroupTimeout || s.timeout > wire.MaxGroupTimeout:
		return request, fmt.Errorf("group timeout is %v, expected %v to %v", s.timeout, wire.MinGroupTimeout, wire.MaxGroupTimeout)
	case s.maxAttemptCount < wire.MinMaxAttemptCount || s.maxAttemptCount > math.MaxInt16:
		return request, fmt.Errorf("attempt limit is %d, expected %d to %d", s.maxAttemptCount, wire.MinMaxAttemptCount, math.MaxInt16)
	}
	return request, errors.Join(filter.Validate(pattern), wire.ValidateGroupName(name))
}

// GroupMessage is a message of a consumer group. Its Headers and Payload are valid only during the handler's call.
type GroupMessage struct {
	Message
	// Attempt is 1 plus the number of members that failed while they had the message.
	Attempt int
	// Shard is the part of the topics to which FencingToken applies.
	Shard int
	// FencingToken increases, by Position.Before, each time that the shard moves to another member. A member
	// that was paused can still be running after that; a store that rejects a token below the highest that
	// it has seen for the topic is safe from it.
	FencingToken Position
}

// GroupMember is one worker of a consumer group.
type GroupMember struct {
	conn    *Conn
	pattern string
	// available is signaled after each event, and ended is closed after the last.
	available, ended chan struct{}
	isConsuming      atomic.Bool
	// isReset means that the received messages belong to other members now. It is written under Conn.mutex.
	isReset atomic.Bool

	// Conn.mutex guards the remaining fields.
	state *clientcore.Subscription
	// received has the bodies of wire.GroupMessage frames, each with its length. The gateway bounds them to 4 MiB.
	received    []byte
	isConfirmed bool
	endErr      error
}

// JoinGroup joins the consumer group of the filter pattern and name, and waits for the confirmation, which ctx
// bounds. The members share the topics: each topic is handled by one member at a time, in order. A new group
// starts with the oldest retained messages. The caller must then call Consume, ConsumeBatches or Close.
func (c *Conn) JoinGroup(ctx context.Context, pattern, name string, options ...GroupOption) (*GroupMember, error) {
	m := &GroupMember{conn: c, pattern: pattern, available: make(chan struct{}, 1), ended: make(chan struct{})}
	if err := m.join(ctx, name, options); err != nil {
		return nil, fmt.Errorf("join group %.200q of %.200q: %w", name, pattern, err)
	}
	return m, nil
}

func (m *GroupMember) join(ctx context.Context, name string, options []GroupOption) error {
	request, err := buildJoinRequest(m.pattern, name, options)
	if err != nil {
		return err
	}
	c := m.conn
	c.mutex.Lock()
	m.state, err = c.core.JoinGroup(request, m)
	c.pollAndUnlock()
	if err != nil {
		return err
	}
	select {
	case <-m.available:
	case <-ctx.Done():
		c.mutex.Lock()
		c.core.LeaveGroup(m.state, false)
		c.pollAndUnlock()
		return context.Cause(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !m.isConfirmed {
		return m.endErr
	}
	return nil
}

// handleEvent runs under Conn.mutex.
func (m *GroupMember) handleEvent(event *clientcore.Event) {
	switch event.Kind {
	case clientcore.EventSubscribed:
		m.isConfirmed = true
	case clientcore.EventGroupMessage:
		m.received = wire.AppendBytes32(m.received, event.Content)
	case clientcore.EventGroupReset:
		m.received = m.received[:0]
		m.isReset.Store(true)
	case clientcore.EventSubscriptionEnded:
		m.received, m.endErr = nil, event.Err
		m.isReset.Store(true)
		close(m.ended)
	}
	select {
	case m.available <- struct{}{}:
	default:
	}
}

// Consume calls handler for one message at a time. A result of nil acknowledges the message. If gap is not nil,
// there is no message: the group has missed some, and nil acknowledges that notice.
//
// When ctx ends, Consume lets the running call finish, leaves the group with nothing repeated, and returns nil.
// When handler fails, Consume counts a failed attempt, leaves the group, and returns the error. It reconnects by
// itself. Unlike a subscription's handler, handler may block and may use the Conn.
func (m *GroupMember) Consume(ctx context.Context, handler func(message GroupMessage, gap *GapError) error) error {
	return m.ConsumeBatches(ctx, 1, func(messages []GroupMessage, gap *GapError) error {
		if gap != nil {
			return handler(GroupMessage{}, gap)
		}
		return handler(messages[0], nil)
	})
}

// ConsumeBatches is Consume for up to maxCount messages per call, which are acknowledged together. It passes
// those that have arrived, and waits for no more. A gap is passed without messages.
func (m *GroupMember) ConsumeBatches(ctx context.Context, maxCount int, handler func(messages []GroupMessage, gap *GapError) error) error {
	if maxCount < 1 {
		return fmt.Errorf("batch size is %d, expected at least 1", maxCount)
	}
	if !m.isConsuming.CompareAndSwap(false, true) {
		return errors.New("the group member is consuming already, or has left")
	}
	// A panic of handler is a failed attempt too.
	hasFailed := true
	defer func() { m.leave(hasFailed) }()
	consumer := groupConsumer{member: m, maxCount: maxCount, handler: handler}
	for ctx.Err() == nil {
		if consumer.takeFrames() {
			if err := consumer.handleFrames(ctx); err != nil {
				return err
			}
			continue
		}
		select {
		case <-m.available:
		case <-ctx.Done():
		case <-m.ended:
			if m.endErr == nil {
				return nil
			}
			return fmt.Errorf("group member of %q ended: %w", m.pattern, m.endErr)
		}
	}
	hasFailed = false
	return nil
}

// Close leaves the group without waiting for a running handler, whose message is then delivered again. To
// avoid that, end the context of Consume instead. The error is always nil.
func (m *GroupMember) Close() error {
	m.leave(false)
	return nil
}

func (m *GroupMember) leave(hasFailed bool) {
	m.conn.mutex.Lock()
	m.conn.core.LeaveGroup(m.state, hasFailed)
	m.conn.pollAndUnlock()
	select {
	case <-m.ended:
	case <-time.After(leaveTimeout):
	}
}

// groupConsumer is the state of one ConsumeBatches call.
type groupConsumer struct {
	member   *GroupMember
	maxCount int
	handler  func(messages []GroupMessage, gap *GapError) error
	frames   []byte
	batch    []GroupMessage
	names    nameCache
}

// takeFrames also joins again after a reset, since no handler is running. It reports whether there are frames.
func (u *groupConsumer) takeFrames() bool {
	m := u.member
	m.conn.mutex.Lock()
	u.frames, m.received = m.received, u.frames[:0]
	if m.isReset.Swap(false) {
		m.conn.core.SetPaused(m.state, false)
		m.conn.pollAndUnlock()
	} else {
		m.conn.mutex.Unlock()
	}
	return len(u.frames) > 0
}

func (u *groupConsumer) handleFrames(ctx context.Context) error {
	var handledSequence uint64
	defer func() { u.acknowledge(handledSequence) }()
	acknowledgedAt := time.Now()
	for r := wire.NewReader(u.frames); r.HasMore() && ctx.Err() == nil && !u.member.isReset.Load(); {
		lastSequence, gap := u.readBatch(&r)
		if err := u.handler(u.batch, gap); err != nil {
			return err
		}
		handledSequence = lastSequence
		if time.Since(acknowledgedAt) >= acknowledgmentInterval {
			u.acknowledge(handledSequence)
			acknowledgedAt = time.Now()
		}
	}
	return nil
}

// readBatch sets batch to the messages before the next gap, or returns that gap if there are none.
func (u *groupConsumer) readBatch(r *wire.Reader) (lastSequence uint64, gap *GapError) {
	u.batch = u.batch[:0]
	for r.HasMore() && len(u.batch) < u.maxCount {
		var frame wire.GroupMessage
		before := *r
		_ = frame.Decode(r.ReadBytes32()) // The core has validated it.
		if frame.Gap != wire.GapNone && len(u.batch) == 0 {
			return frame.Sequence, &GapError{Topic: u.member.pattern, Reason: frame.Gap, Shard: int(frame.Shard)}
		}
		if frame.Gap != wire.GapNone {
			*r = before
			break
		}
		message := GroupMessage{Attempt: int(frame.Attempt), Shard: int(frame.Shard), FencingToken: frame.Token}
		message.Topic, message.Position = u.names.getString(frame.Topic), frame.Position
		message.setContent(frame.Content, &u.names)
		u.batch, lastSequence = append(u.batch, message), frame.Sequence
	}
	return lastSequence, nil
}

func (u *groupConsumer) acknowledge(sequence uint64) {
	c := u.member.conn
	c.mutex.Lock()
	c.core.Acknowledge(u.member.state, sequence)
	c.pollAndUnlock()
}
