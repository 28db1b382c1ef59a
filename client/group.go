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

// GroupOption configures a GroupMember.
type GroupOption func(*groupSettings)

type groupSettings struct {
	timeout          time.Duration
	maxAttemptCount  int
	concurrency      int
	messageLimit     int64
	handleAssignment func(gained, lost []int)
}

// WithGroupTimeout sets how long one call of the handler may take. After that, the call counts as failed, and its
// messages are repeated although it is still running. A member without another free call gives up its topics until one
// returns. The default is 30 s, and the range 100 ms to 1 h.
func WithGroupTimeout(timeout time.Duration) GroupOption {
	return func(s *groupSettings) { s.timeout = timeout }
}

// WithMaxAttempts sets after how many failed attempts a message becomes a dead letter, provided that other
// messages succeed meanwhile or that it has failed for two minutes. The default is 5. From that count on, the message
// must also have failed for 20 s. The minimum is 2, since a member's crash counts for every message that it had
// received. A message that has failed also becomes a dead letter shortly before it would expire.
func WithMaxAttempts(count int) GroupOption {
	return func(s *groupSettings) { s.maxAttemptCount = count }
}

// WithConcurrency lets the handler run for up to count topics at a time, each on its own goroutine. A topic is in one
// call at a time, so it stays in order. The default is 1, and the maximum 8,192.
func WithConcurrency(count int) GroupOption {
	return func(s *groupSettings) { s.concurrency = count }
}

// WithAssignmentHandler tells a stateful worker of the shards that it has gained and lost, as in GroupMessage.Shard.
// Consume calls handler before the first message of a gained shard, and starts no other call meanwhile. Calls for a
// lost shard may still be running. A shard that another member has had in between is in both lists, so apply lost
// first. The time of handler counts toward the member's timeout. It is not called once Consume is to end.
func WithAssignmentHandler(handler func(gained, lost []int)) GroupOption {
	return func(s *groupSettings) { s.handleAssignment = handler }
}

// WithMessageLimit makes the member leave once its handler has acknowledged count messages. No batch passes the limit.
func WithMessageLimit(count int64) GroupOption {
	return func(s *groupSettings) { s.messageLimit = count }
}

// DeadLetterTopic returns the filter that matches all dead letters of the groups called name. A dead letter's topic
// is dead-letter/NAME/TOPIC.
func DeadLetterTopic(name string) string { return wire.FormatDeadLetterTopic(name) + "/#" }

// ValidateGroupOptions checks the arguments of JoinGroup without a connection.
func ValidateGroupOptions(pattern, name string, options ...GroupOption) error {
	_, err := buildGroupSettings(pattern, name, options)
	return err
}

func buildGroupSettings(pattern, name string, options []GroupOption) (groupSettings, error) {
	s := groupSettings{
		timeout: wire.DefaultGroupTimeout, maxAttemptCount: wire.DefaultMaxAttemptCount, concurrency: 1, messageLimit: math.MaxInt64,
	}
	for _, option := range options {
		option(&s)
	}
	switch {
	case s.concurrency < 1 || s.concurrency > wire.MaxGroupConcurrency:
		return s, fmt.Errorf("concurrency is %d, expected 1 to %d", s.concurrency, wire.MaxGroupConcurrency)
	case s.messageLimit < 1:
		return s, fmt.Errorf("message limit is %d, expected at least 1", s.messageLimit)
	}
	return s, errors.Join(wire.ValidateGroupLimits(s.timeout, s.maxAttemptCount), filter.Validate(pattern), wire.ValidateGroupName(name))
}

// GroupMessage is a message of a consumer group. Its Headers and Payload are valid only during the handler's call.
type GroupMessage struct {
	Message
	// Attempt is 1 plus the number of failed attempts. A member's crash counts for all messages that it had received.
	Attempt int
	// Shard is the part of the topics that moves between members as a whole.
	Shard int
	// FencingToken increases, by Position.Before, each time that the shard moves to another member. A member
	// that was paused can still be running after that; a store that rejects a token below the highest that
	// it has seen for the topic is safe from it.
	FencingToken Position
}

// GroupMember is one worker of a consumer group.
type GroupMember struct {
	conn     *Conn
	pattern  string
	settings groupSettings
	// available is signaled after each event, and ended is closed after the last.
	available, ended chan struct{}
	isConsuming      atomic.Bool

	// Conn.mutex guards the remaining fields.
	state                 *clientcore.Subscription
	isConfirmed, hasEnded bool
	endErr                error
}

// JoinGroup joins the consumer group of the filter pattern and name, and waits for the confirmation, which ctx
// bounds. The members share the topics: each topic is handled by one member at a time, in order. A new group
// starts with the oldest stored messages. The caller must then call Consume, ConsumeBatches or Close.
func (c *Conn) JoinGroup(ctx context.Context, pattern, name string, options ...GroupOption) (*GroupMember, error) {
	m := &GroupMember{conn: c, pattern: pattern, available: make(chan struct{}, 1), ended: make(chan struct{})}
	if err := m.join(ctx, name, options); err != nil {
		return nil, fmt.Errorf("join group %.200q of %.200q: %w", name, pattern, err)
	}
	return m, nil
}

func (m *GroupMember) join(ctx context.Context, name string, options []GroupOption) error {
	var err error
	if m.settings, err = buildGroupSettings(m.pattern, name, options); err != nil {
		return err
	}
	request := wire.JoinGroup{
		Filter: m.pattern, Name: name,
		TimeoutMillis: uint32(m.settings.timeout.Milliseconds()), MaxAttemptCount: uint16(m.settings.maxAttemptCount),
	}
	c := m.conn
	c.mutex.Lock()
	m.state, err = c.core.JoinGroup(request, m)
	if err == nil && m.settings.handleAssignment != nil {
		m.state.ReportAssignments()
	}
	c.pollAndUnlock()
	if err != nil {
		return err
	}
	select {
	case <-m.available:
	case <-ctx.Done():
		m.leaveGroup()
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
	case clientcore.EventSubscriptionEnded:
		m.hasEnded, m.endErr = true, event.Err
		close(m.ended)
	}
	m.signalAvailability()
}

func (m *GroupMember) signalAvailability() {
	select {
	case m.available <- struct{}{}:
	default:
	}
}

// Close leaves the group without waiting for a running handler, whose message is then delivered again. To
// avoid that, end the context of Consume instead. The error is always nil.
func (m *GroupMember) Close() error {
	m.leaveGroup()
	select {
	case <-m.ended:
	case <-time.After(clientcore.LeaveTimeout):
	}
	return nil
}

func (m *GroupMember) leaveGroup() {
	m.conn.mutex.Lock()
	m.conn.core.LeaveGroup(m.state, false)
	m.conn.pollAndUnlock()
}
