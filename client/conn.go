// Package client is the Go SDK of Hivelane.
//
// A Conn carries any number of publishes and subscriptions. When its server fails, it moves to
// another one, sends unresolved publishes again without duplicating or reordering them, and resumes
// each subscription after its last message.
//
// # Publishing
//
// A publish has one of three outcomes: acknowledged, with its Position; ErrRefused, never to be
// delivered; or ErrUnknown, possibly delivered, which Conn.RetryPublish can settle.
//
// # Concurrency
//
// All methods are safe for concurrent use. The callbacks of one Conn (PublishAsync's done and
// WithHandler's handler) run one at a time, and the Conn may read nothing while one runs. A callback
// must therefore not wait for the same Conn, as Publish, Request, Flush, Subscribe and Conn.Close do, and as
// PublishAsync does when its buffer is full. Subscription.ReceiveMessages has no such restriction.
package client

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/streamwrapper"
)

// Conn is a client of one cluster.
type Conn struct {
	transport transportOptions
	tokens    *tokenRefresher
	// tokenReload and wrapStream may be nil.
	tokenReload clientcore.TokenReload
	wrapStream  streamwrapper.Func
	// goroutines counts the dialers, readers, writers and dispatchers, for Close. A WaitGroup must not leave zero
	// during a Wait, so after the critical section that closes the core, only a counted goroutine starts another.
	goroutines sync.WaitGroup
	// spareWaiter is reused by blocking publishes. A pool shared by all connections would carry channels
	// between the testing/synctest bubbles of an application's tests, which is a fatal error.
	spareWaiter  atomic.Pointer[outcomeWaiter]
	clusterClock clusterClock
	inbox        *replyInbox

	// dispatchMutex serializes callbacks and guards the next two fields. It is locked before mutex.
	dispatchMutex sync.Mutex
	names         nameCache
	// wasDispatchSlow means that handlers have delayed a read while an answer was late.
	wasDispatchSlow bool

	// mutex guards the remaining fields, and the mutable fields of sockets and subscriptions.
	mutex sync.Mutex
	core  *clientcore.Core
	clock clock
	// timer fires at timerDeadline, which is never later than the core's deadline.
	timer         *time.Timer
	timerDeadline time.Duration
	// events await their callbacks; hasDispatcher is true while a goroutine is due to take them.
	events        *[]clientcore.Event
	hasDispatcher bool
	// connected receives the result of Connect, and is nil afterwards.
	connected chan error
	// bufferAvailable is closed when the publish buffer has space. It is nil if nobody waits.
	bufferAvailable chan struct{}
	flushes         []*flushRequest
	// finalFlush is nil until the core is closed. It follows the last callback, and serves every later Flush.
	finalFlush *flushRequest
	// unreportedErr is the first failure since the last Flush of a PublishAsync without a callback.
	unreportedErr error
	backlogs      backlogTracker
	calls         callQueue
}

// Connect connects to one of servers, each a HOST:PORT, tried in random order. It fails when ctx ends
// or every server has failed once. Each address of a host name counts as a server. Afterwards the Conn
// reconnects by itself until Close, unless every server refuses its token and it has no TokenSource.
func Connect(ctx context.Context, servers []string, options ...Option) (*Conn, error) {
	settings, err := resolveOptions(servers, options)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	connected := make(chan error, 1)
	c := &Conn{transport: settings.transport, clock: newClock(), timerDeadline: stream.Never, connected: connected}
	c.tokenReload, c.wrapStream = clientcore.FindTokenReload(ctx), streamwrapper.FromContext(ctx)
	c.calls.drained.L, c.inbox = &c.mutex, newReplyInbox(settings.replyPrefix)
	config := settings.core
	config.Servers, config.Driver, config.HandleEvent = servers, (*socketDriver)(c), c.handleEvent
	config.Random, config.FailIfUnreachable = rand.New(secureSource{}), true
	config.ListBacklogs, config.ObserveClusterTime = c.listBacklogs, c.clusterClock.addReading
	if settings.tokenSource != nil {
		c.tokens = newTokenRefresher(settings.tokenSource, c.setToken)
		config.RenewToken = c.tokens.requestRefresh
	}
	c.core = clientcore.New(config)
	c.timer = time.AfterFunc(stream.Never, c.handleTimer)

	c.mutex.Lock()
	if c.tokens != nil {
		c.goroutines.Go(c.tokens.run)
	}
	c.pollAndUnlock()
	select {
	case err = <-connected:
	case <-ctx.Done():
		err = fmt.Errorf("no handshake with any of %v: %w", servers, context.Cause(ctx))
		c.mutex.Lock()
		if lastErr := c.core.GetLastFailure(); lastErr != nil {
			err = fmt.Errorf("%w; last failure: %w", err, lastErr)
		}
		c.mutex.Unlock()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("connect: %w", err)
	}
	return c, nil
}

// secureSource makes producer IDs unpredictable.
type secureSource struct{}

func (secureSource) Uint64() uint64 {
	var random [8]byte
	_, _ = cryptorand.Read(random[:]) // It never fails.
	return binary.LittleEndian.Uint64(random[:])
}

// Close ends the subscriptions and the unresolved publishes with ErrClosed, and returns once their
// callbacks have run. Call Flush first to wait for the publishes. The error is always nil.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.core.Close(c.clock.getTime(), ErrClosed)
	c.pollAndUnlock()
	c.goroutines.Wait()
	return nil
}

// pollAndUnlock ends a critical section that called the core: it starts whatever work has become due.
func (c *Conn) pollAndUnlock() {
	c.poll(c.clock.getTime())
	c.mutex.Unlock()
}

func (c *Conn) poll(now time.Duration) {
	c.calls.applyPauses()
	if deadline := c.core.Poll(now); deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - now)
	}
	for _, connection := range c.core.GetConnections() {
		getSocket(connection).startWriter()
	}
	c.wakePublishers()
	c.calls.recordOldestPublishAge(c.core.GetProducer().GetOldestAge(now))
	if c.events != nil && !c.hasDispatcher && !c.calls.isActive.Load() {
		c.hasDispatcher = true
		c.goroutines.Go(func() {
			c.dispatchMutex.Lock()
			c.mutex.Lock()
			c.dispatchAndUnlock()
		})
	}
}

// pollUnlessWriting is poll after a publish. Only the first of a batch needs it: the publish timeouts
// expire in order, and a running writer takes the later publishes.
func (c *Conn) pollUnlessWriting(now time.Duration) {
	connections := c.core.GetConnections()
	if len(connections) != 1 || !getSocket(connections[0]).isWriting || c.core.GetProducer().CountUnresolved() <= 1 {
		c.poll(now)
	}
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	c.timerDeadline = stream.Never
	c.pollAndUnlock()
}

// handleEvent runs under mutex. It completes blocking calls at once and queues the rest for dispatch.
func (c *Conn) handleEvent(event clientcore.Event) {
	switch event.Kind {
	case clientcore.EventPublished:
		c.handleOutcome(&event)
	case clientcore.EventConnected, clientcore.EventClosed:
		if c.connected != nil {
			c.connected <- event.Err
			c.connected = nil
		}
		if event.Kind == clientcore.EventClosed {
			c.timer.Stop()
			c.tokens.stop()
			c.finalFlush = c.addFlush()
		}
	case clientcore.EventReadResult:
		event.Context.(readWaiter).deliverEvent(event)
	case clientcore.EventCheckpointSaved:
		event.Context.(chan error) <- event.Err
	default:
		if member, isMember := event.Context.(*GroupMember); isMember {
			member.handleEvent(&event)
		} else {
			event.Context.(*Subscription).handleEvent(&event)
		}
	}
}
