// Package admission bounds the requests on which a server works at once, and refuses the excess before it costs much.
//
// Without a bound, a server's queue outlasts its callers' timeout. It then answers only callers that have left, and
// their retries keep it there. A refusal instead tells a caller that the server is reachable and has not read the
// request, so the caller can back off and repeat it. The package is safe for concurrent use.
package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Refusal is all that a server writes to a connection that it does not admit. It is as long as the header of a TLS
// record, and is neither such a header nor the start of a catalog frame.
const Refusal = "BUSY\n"

// ErrBusy is a caller's error for a Refusal.
var ErrBusy = errors.New("the node is starting, or busy with other connections")

// ErrNoAnswer marks the timeout of a request whose TCP connection was established. The server's host is reachable, and
// its process is paused, or too slow even to refuse.
var ErrNoAnswer = errors.New("connected, but no answer")

// MarkNoAnswer adds ErrNoAnswer to the error of an established connection, if that is a timeout.
func MarkNoAnswer(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	return err
}

const (
	// The number of slots falls by one after a request that held its slot for longer than targetHoldDuration, apart
	// from waiting for its caller, and otherwise rises by one. So a slow server works on few requests, which end well
	// within their timeout of 1 s, and slow callers do not reduce the rate of a fast server.
	targetHoldDuration = 150 * time.Millisecond
	minSlotCount       = 4
	// MaxSlotCount covers the round trips of a handshake between zones.
	MaxSlotCount = 32
	// maxWaiterCount and maxWaitDuration absorb a burst. Beyond either, a request is refused.
	maxWaiterCount  = 96
	maxWaitDuration = 150 * time.Millisecond
)

// Limiter hands out slots in order of arrival.
type Limiter struct {
	// slots has an element for each slot that is held or withdrawn, and waiters one for each call of AcquireSlot.
	slots, waiters chan struct{}

	mutex          sync.Mutex // Guards withdrawnCount.
	withdrawnCount int
}

// NewLimiter returns a Limiter with minSlotCount slots.
func NewLimiter() *Limiter {
	l := &Limiter{slots: make(chan struct{}, MaxSlotCount), waiters: make(chan struct{}, maxWaiterCount)}
	for ; l.withdrawnCount < MaxSlotCount-minSlotCount; l.withdrawnCount++ {
		l.slots <- struct{}{}
	}
	return l
}

// AcquireSlot returns the function that frees the slot, which may be called repeatedly, or ErrBusy. That function calls
// getCallerDelay for the time that the request has waited for its caller.
func (l *Limiter) AcquireSlot(ctx context.Context, getCallerDelay func() time.Duration) (release func(), err error) {
	select {
	case l.waiters <- struct{}{}:
		defer func() { <-l.waiters }()
	default:
		return nil, ErrBusy
	}
	// The first attempt has no timeout, which a pause of the process could expire although a slot is free.
	select {
	case l.slots <- struct{}{}:
	default:
		ctx, cancel := context.WithTimeout(ctx, maxWaitDuration)
		defer cancel()
		select {
		case l.slots <- struct{}{}:
		case <-ctx.Done():
			return nil, ErrBusy
		}
	}
	acquiredAt := time.Now()
	return sync.OnceFunc(func() { l.releaseSlot(time.Since(acquiredAt) - getCallerDelay()) }), nil
}

func (l *Limiter) releaseSlot(holdDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSlow := holdDuration > targetHoldDuration
	if isSlow && l.withdrawnCount < MaxSlotCount-minSlotCount {
		l.withdrawnCount++
		return
	}
	<-l.slots
	if !isSlow && l.withdrawnCount > 0 {
		l.withdrawnCount--
		<-l.slots
	}
}

// Conn is implemented by an accepted connection that holds a slot until ReleaseSlot or its Close.
type Conn interface {
	ReleaseSlot()
}
