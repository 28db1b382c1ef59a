// Package clientcore is the state machine of a native client: server selection, handshake,
// keepalive, and sending publishes and subscriptions again after a reconnect. The SDK drives it with
// sockets and the simulator with simulated streams.
//
// The package is sans-I/O and a Core is not safe for concurrent use. After any call to a Core or to
// one of its connections, the caller calls Poll, and then AppendOutput on each connection that
// HasOutput. The Driver and HandleEvent must not call back into the Core.
package clientcore

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// DefaultKeepalive makes a client leave a silent server after 1.2 s, or 1.5 s if it lists no other.
const DefaultKeepalive = failover.ClientKeepalive

// Driver opens and closes the byte streams of a Core.
type Driver interface {
	// Dial connects to connection.Address, and later calls connection.HandleOpen or HandleClose.
	Dial(connection *Connection)
	// Close cancels the dial or closes the stream. The connection ignores all later calls.
	Close(connection *Connection)
	// IsReadPaused reports whether the driver is not reading the stream, so that silence proves nothing.
	IsReadPaused(connection *Connection) bool
}

// Config configures a Core.
type Config struct {
	Servers     []string
	Driver      Driver
	HandleEvent func(event Event)
	// Random orders the servers and draws the producer ID. It is used only by New.
	Random *rand.Rand
	// Logger may be nil.
	Logger *slog.Logger
	Name   string
	Token  string
	// RenewToken, if set, is called when a server refuses the token, and the Core keeps dialing instead of
	// closing. It must not call back into the Core.
	RenewToken func()
	// ObserveClusterTime, if set, gets each reading that a server sends. It must not call back into the Core.
	ObserveClusterTime func(reading clustertime.Time)
	// ListBacklogs, if set, supplies the backlogs of a ping. needsAnotherReport is a RequestBacklogReport. It must
	// not call back into the Core.
	ListBacklogs func() (backlogs []wire.Backlog, needsAnotherReport bool)
	// Keepalive, PublishTimeout and MaxBufferedBytes have defaults.
	Keepalive        time.Duration
	PublishTimeout   time.Duration
	MaxBufferedBytes int
	// FailIfUnreachable closes the Core if every server fails before the first handshake succeeds.
	FailIfUnreachable bool
}

// EventKind is the kind of an Event.
type EventKind uint8

const (
	// EventConnected reports a completed handshake.
	EventConnected EventKind = iota
	// EventClosed is the last event. Err is the cause.
	EventClosed
	// EventPublished reports an outcome: Position, or Err, which is a *PublishError.
	EventPublished
	// EventSubscribed reports a subscription's first confirmation, with the cursor in Position.
	EventSubscribed
	// EventMessage has Position and Content.
	EventMessage
	// EventGap moves the cursor from Previous to Position, for Reason.
	EventGap
	// EventSubscriptionEnded reports that a subscription failed permanently, with Err.
	EventSubscriptionEnded
	// EventProgress moves the cursors of a filter without a message.
	EventProgress
	// EventCheckpointSaved answers SaveCheckpoint, with Err if some cursor may not be stored.
	EventCheckpointSaved
	// EventRetainedEnd is the end marker of wire.StartRetained.
	EventRetainedEnd
	// EventReadResult answers FindHistory or ReadRetained. The latter has no Position if there is no message.
	EventReadResult
	// EventGroupMessage means that TakeBatch may have a batch for a member.
	EventGroupMessage
)

// Event is an output of the Core. Its byte slices alias the data passed to HandleData.
type Event struct {
	Kind   EventKind
	Reason wire.GapReason
	// IsBeforeSubscribe marks the EventGap of a wire.ProgressExpiredSuccessors.
	IsBeforeSubscribe bool
	// IsPossiblyStale marks an EventPublished whose success has wire.PossiblyStaleState.
	IsPossiblyStale bool
	// NeedsAcknowledgment marks an EventMessage or EventProgress for which the caller must call AcknowledgeEvent.
	NeedsAcknowledgment bool
	// Context is the value given with the publish or the subscription.
	Context  any
	Position wire.Position
	Previous wire.Position
	// Content is a valid encoded wire.Content.
	Content []byte
	Err     error
	// A filter's message has Topic and Span. Its confirmation, gap and progress have no position;
	// their Content is a wire.Spans. The end of each span is its shard's new cursor.
	Topic []byte
	Span  wire.Span
}

// Core is one client: one producer ID and any number of subscriptions.
type Core struct {
	config     Config
	producerID uint64
	producer   producer.Producer
	selector   serverSelector
	pingDelay  time.Duration
	// connections are those that are not closed; ingress and egress are the ones in use, or nil.
	connections     []*Connection
	ingress, egress *Connection
	// neededRoles are those that the application has used.
	neededRoles wire.Roles
	// clusterID and shardCount are zero before the first handshake.
	clusterID  uint64
	shardCount int

	subscriptions subscriptionTable
	// recentSubscription received the last frame, or is nil. It saves a phone a cache miss per message.
	recentSubscription *Subscription
	// delayedIDs and unsentIDs may name subscriptions that have since been closed or renumbered.
	delayedIDs timer.Queue[uint32]
	unsentIDs  []uint32
	// unansweredSubscribeCount counts the subscriptions with isUnanswered.
	unansweredSubscribeCount int
	// checkpointSaves are the unanswered requests on the egress connection.
	checkpointSaves       []checkpointSave
	lastCheckpointRequest uint32
	// reads is nil before the first ReadRetained.
	reads *logReads
	memberSet
	standby      standbyState
	runningCalls []runningCalls

	// now is the time of the current call, for the producer's callback.
	now      time.Duration
	closeErr error
}

// New returns a Core that dials on its first Poll.
func New(config Config) *Core {
	config.Keepalive = cmp.Or(config.Keepalive, DefaultKeepalive)
	if config.Logger == nil {
		config.Logger = discardLogger
	}
	c := &Core{config: config, producerID: config.Random.Uint64() | 1, selector: newServerSelector(config.Servers, config.Random)}
	c.pingDelay = selectPingDelay(config.Keepalive, len(config.Servers))
	c.config.Random, c.config.Servers = nil, nil
	c.producer = *producer.New(producer.Config{
		Timeout: config.PublishTimeout, MaxBufferedBytes: config.MaxBufferedBytes, IsRemote: true,
		HandleOutcome: c.handleOutcome,
	})
	return c
}

var discardLogger = slog.New(slog.DiscardHandler)

// GetConnections returns the connections that are not closed. The slice is valid until the next call.
func (c *Core) GetConnections() []*Connection {
	b := &c.standby
	if b.connection == nil {
		return c.connections
	}
	b.allConnections = append(append(b.allConnections[:0], c.connections...), b.connection)
	return b.allConnections
}

// GetProducer returns the producer, for its read-only methods.
func (c *Core) GetProducer() *producer.Producer { return &c.producer }

// Poll runs the timers that are due and dials if a role lacks a connection. It returns the time of
// the next Poll.
func (c *Core) Poll(now time.Duration) (deadline time.Duration) {
	c.now = now
	// A connection's timeout removes it from the slice, or closes the Core and removes all.
	for index := len(c.connections) - 1; index >= 0 && c.closeErr == nil; index-- {
		c.connections[index].poll(now)
	}
	if c.closeErr != nil {
		return stream.Never
	}
	c.producer.Poll(now)
	for id, found := c.delayedIDs.TakeExpired(now); found; id, found = c.delayedIDs.TakeExpired(now) {
		c.queueSubscribe(id)
	}
	deadline = min(c.dialMissingRoles(now), c.pollMembers(now), c.announceRunningCalls(now))
	for _, connection := range c.connections {
		deadline = min(deadline, connection.getDeadline())
	}
	return min(deadline, c.producer.GetDeadline(), c.delayedIDs.GetDeadline())
}

// Publish validates, copies and queues a publish. Unless it returns an error, one EventPublished
// follows. The error is producer.ErrBufferFull or a *PublishError.
func (c *Core) Publish(now time.Duration, request *producer.Request) (counter uint64, err error) {
	if err = cmp.Or(c.closeErr, validateRequest(request)); err == nil {
		if c.producer.IsFull() {
			return 0, producer.ErrBufferFull
		}
		counter, err = c.producer.Add(now, request)
	}
	if err != nil {
		return 0, c.RejectPublish(now, request, err)
	}
	c.neededRoles |= wire.RoleIngress
	return counter, nil
}

func validateRequest(request *producer.Request) error {
	if len(request.Payload) > wire.MaxPayloadBytes {
		return fmt.Errorf("payload has %d bytes, above the limit of %d bytes", len(request.Payload), wire.MaxPayloadBytes)
	}
	if len(request.Headers) > 0 {
		if err := request.Headers.Validate(); err != nil {
			return err
		}
	}
	return wire.ValidateTopic(request.Topic)
}

// AbandonPublish ends an unresolved publish at once, with cause.
func (c *Core) AbandonPublish(now time.Duration, counter uint64, cause error) {
	c.now = now
	c.producer.Abandon(now, counter, cause)
}

func (c *Core) handleOutcome(outcome producer.Outcome) {
	event := Event{Kind: EventPublished, Context: outcome.Request.Context}
	if outcome.Kind == producer.Acknowledged {
		event.Position, event.IsPossiblyStale = outcome.Position, wire.HasMark(outcome.Detail, wire.PossiblyStaleState)
	} else {
		event.Err = c.RejectPublish(c.now, &outcome.Request, c.describeFailure(outcome))
	}
	c.config.HandleEvent(event)
}

// GetToken returns the token for the next connection.
func (c *Core) GetToken() string { return c.config.Token }

// SetToken replaces the token on the open connections and for later ones.
func (c *Core) SetToken(token string) {
	if token == c.config.Token {
		return
	}
	c.config.Token = token
	for _, candidate := range c.selector.servers {
		candidate.isRefusing = false
	}
	for _, connection := range c.GetConnections() {
		if connection.state >= stateHandshaking {
			connection.isHelloTokenReplaced = true
			connection.control = (&wire.RefreshToken{Token: token}).Append(connection.control)
		}
	}
}

// Close closes the connections, and ends the publishes and subscriptions with cause.
func (c *Core) Close(now time.Duration, cause error) {
	if c.closeErr != nil {
		return
	}
	c.now, c.closeErr = now, cause
	for _, connection := range slices.Clone(c.GetConnections()) {
		connection.release()
	}
	c.producer.AbandonAll(now, cause)
	c.endAllSubscriptions(cause)
	c.failAllReads(cause)
	c.config.HandleEvent(Event{Kind: EventClosed, Err: cause})
}

// GetLogger returns the logger, which is never nil. It is safe for concurrent use.
func (c *Core) GetLogger() *slog.Logger { return c.config.Logger }
