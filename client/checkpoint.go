package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	filters "github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// checkpointRefreshInterval is how often unchanged cursors are saved too, which restores those that
	// the cluster lost and keeps the others from expiring.
	checkpointRefreshInterval = time.Minute
	// The delay between attempts doubles, since each one writes to every available shard.
	minCheckpointRetryDelay = 50 * time.Millisecond
	maxCheckpointRetryDelay = 500 * time.Millisecond
	// maxConfirmationCount covers a shard that other instances keep changing: three reads, and a conflict before each.
	maxConfirmationCount = 5
)

// errSaveNeedsRepetition answers a connection's first save, and one that follows another connection's.
var errSaveNeedsRepetition error = &clientcore.StatusError{Status: wire.StatusRetry}

type checkpointWriter struct {
	name     string
	interval time.Duration
	// cancel stops the periodic saves. Conn.mutex guards it.
	cancel context.CancelFunc

	// lock serializes saves and guards the remaining fields.
	lock        chan struct{}
	saved       *subscription.FilterCursor
	refreshedAt time.Time
	// sent has each shard that a save may have stored.
	sent *subscription.FilterCursor
	// unanswered receives the result of a save whose context has ended, or is nil.
	unanswered chan error
}

// SaveCheckpoint stores what Cursor would return in the checkpoint of WithCheckpoint, and waits until
// that is replicated. Call it before a planned exit, so that nothing is repeated. After Close, it first waits for a running handler.
// It writes the cursor of every shard, whereas a periodic save writes only those that have moved.
// Both keep a further cursor that another instance has stored.
func (s *Subscription) SaveCheckpoint(ctx context.Context) error {
	if s.handler != nil && s.isClosed.Load() {
		if err := s.conn.waitForCallbacks(ctx); err != nil {
			return fmt.Errorf("save the checkpoint of %q: wait for the handler: %w", s.topic, err)
		}
	}
	ctx = subscription.WithForwardSave(ctx)
	if s.progress != nil && s.progress.checkpoint != nil && s.progress.checkpoint.interval > 0 {
		// In an outage, attempts with one cursor would keep undoing the periodic saves of the available shards.
		return s.saveCursor(ctx, s.progress.copyCursor)
	}
	return s.SaveCheckpointAt(ctx, s.Cursor())
}

// SaveCheckpointAt is SaveCheckpoint for an earlier result of Cursor. It also moves stored cursors back.
func (s *Subscription) SaveCheckpointAt(ctx context.Context, cursor Cursor) error {
	if s.progress == nil || s.progress.checkpoint == nil {
		return fmt.Errorf("save the checkpoint of %q: the subscription has none", s.topic)
	}
	spans, err := decodeCursor(s.topic, cursor)
	if err != nil {
		return err
	}
	decoded := subscription.NewFilterCursor(s.progress.cursor.GetPartition())
	decoded.AdvanceAll(spans)
	if subscription.IsForwardSave(ctx) {
		return s.saveCursor(ctx, func() *subscription.FilterCursor { return decoded })
	}
	return s.saveCursor(ctx, func() *subscription.FilterCursor { return s.progress.completeCursor(decoded) })
}

// DeleteCheckpoint deletes the checkpoint of WithCheckpoint(name) on filter, for all partitions, and waits until
// that is replicated. It succeeds if there is none. A subscription that still uses the checkpoint saves it again.
func (c *Conn) DeleteCheckpoint(ctx context.Context, filter, name string) error {
	err := cmp.Or(filters.Validate(filter), wire.ValidateCheckpointName(name))
	if err == nil {
		err = repeatCheckpointWrite(ctx, func() error {
			return confirmCheckpointWrite(ctx, func(bool) error {
				_, err := c.writeCheckpoint(ctx, func(result chan error) error {
					return c.core.WriteCheckpoint(filter, name, wire.DeletionCursors, result)
				})
				return err
			})
		})
	}
	if err != nil {
		return fmt.Errorf("delete checkpoint %q of %q: %w", name, filter, err)
	}
	return nil
}

func (s *Subscription) saveCursor(ctx context.Context, getCursor func() *subscription.FilterCursor) error {
	var err error
	switch {
	case subscription.IsPeriodicSave(ctx):
		err = s.saveMovedCursors(ctx, getCursor)
	case subscription.IsSingleAttempt(ctx):
		err = s.attemptSave(ctx, getCursor, true)
	default:
		err = repeatCheckpointWrite(ctx, func() error { return s.attemptSave(ctx, getCursor, true) })
	}
	if err != nil {
		return fmt.Errorf("save checkpoint %q of %q: %w", s.progress.checkpoint.name, s.topic, err)
	}
	return nil
}

// repeatCheckpointWrite calls attempt until it succeeds, is refused for another cause than an outage, or ctx ends.
func repeatCheckpointWrite(ctx context.Context, attempt func() error) error {
	for delay := minCheckpointRetryDelay; ; delay = min(2*delay, maxCheckpointRetryDelay) {
		err := attempt()
		if !clientcore.IsTransientSaveError(err) {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), err)
		}
	}
}

// saveMovedCursors does not wait for an unavailable shard, so that the next save has newer cursors for the others.
func (s *Subscription) saveMovedCursors(ctx context.Context, getCursor func() *subscription.FilterCursor) error {
	return s.attemptSave(ctx, getCursor, false)
}

// confirmCheckpointWrite calls attempt, and again while the gateway asks for that. A delay would let other saves invalidate the repetition.
func confirmCheckpointWrite(ctx context.Context, attempt func(isRepetition bool) error) error {
	err := attempt(false)
	for count := 0; count < maxConfirmationCount && errors.Is(err, errSaveNeedsRepetition) && ctx.Err() == nil; count++ {
		err = attempt(true)
	}
	return err
}

// attemptSave calls getCursor after any running save, which an earlier cursor would undo. includesUnmoved also replaces
// what another subscription has stored or deleted since this one's last save.
func (s *Subscription) attemptSave(ctx context.Context, getCursor func() *subscription.FilterCursor, includesUnmoved bool) error {
	w := s.progress.checkpoint
	select {
	case w.lock <- struct{}{}:
		defer func() { <-w.lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	cursor := getCursor()
	if includesUnmoved || time.Since(w.refreshedAt) > checkpointRefreshInterval {
		w.saved, w.refreshedAt = nil, time.Now()
	}
	if changed := cursor.ListCursors(w.saved); len(changed) > 0 {
		w.sent.AdvanceAll(changed)
		if err := confirmCheckpointWrite(ctx, func(isRepetition bool) error { return s.sendCursors(ctx, changed, isRepetition) }); err != nil {
			// Some shards may have stored theirs.
			w.saved = nil
			return err
		}
	}
	w.saved = cursor
	return nil
}

// sendCursors has one save at a time on the connection. A gateway takes a save that arrives after its answer to
// the previous one for a confirmation, by a client that is still there.
func (s *Subscription) sendCursors(ctx context.Context, cursors wire.Spans, isRepetition bool) (err error) {
	w := s.progress.checkpoint
	defer s.conn.calls.startAwaitingSave()()
	if w.unanswered != nil {
		select {
		case <-w.unanswered: //nolint:errcheck // The next save has all cursors, since w.saved is nil.
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	var flags uint32
	if !isRepetition {
		flags |= wire.NewSaveFlag
	}
	if subscription.IsForwardSave(ctx) {
		flags |= wire.ForwardSaveFlag
	}
	w.unanswered, err = s.conn.writeCheckpoint(ctx, func(result chan error) error {
		return s.conn.core.SaveCheckpointWithFlags(s.state, cursors, flags, result)
	})
	return err
}

// writeCheckpoint calls send under Conn.mutex and waits for the result. If ctx ends first, unanswered will get it.
func (c *Conn) writeCheckpoint(ctx context.Context, send func(result chan error) error) (unanswered chan error, err error) {
	result := make(chan error, 1)
	c.mutex.Lock()
	err = send(result)
	c.pollAndUnlock()
	if err != nil {
		return nil, err
	}
	select {
	case err = <-result:
		return nil, err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// startSaving runs under Conn.mutex. A failed save is left to the next one.
func (s *Subscription) startSaving() {
	w := s.progress.checkpoint
	if w == nil || w.interval == 0 {
		return
	}
	var ctx context.Context
	ctx, w.cancel = context.WithCancel(subscription.WithPeriodicSave(context.Background()))
	s.conn.goroutines.Go(func() {
		for {
			select {
			case <-time.After(w.interval):
			case <-ctx.Done():
				return
			}
			if err := s.saveMovedCursors(ctx, s.progress.copyCursor); err != nil && ctx.Err() == nil {
				s.conn.core.GetLogger().Warn("checkpoint not saved", "checkpoint", w.name, "filter", s.topic, "error", err)
			}
		}
	})
}

// stopSaving runs under Conn.mutex.
func (s *Subscription) stopSaving() {
	if s.progress != nil && s.progress.checkpoint != nil && s.progress.checkpoint.cancel != nil {
		s.progress.checkpoint.cancel()
	}
}
