package client

import (
	"context"
	"fmt"
	"time"
)

// minTokenRefreshDelay paces the calls to a source that fails or returns expiring tokens.
const minTokenRefreshDelay = time.Second

// TokenSource returns a JWT and its expiry. Calls are not concurrent, and all tokens must have the
// same subject.
type TokenSource func(ctx context.Context) (token string, expiresAt time.Time, err error)

// RefreshToken replaces the token, on the open connection and for later ones. The new token must
// have the same subject.
func (c *Conn) RefreshToken(token string) error {
	if err := validateToken(token); err != nil {
		return err
	}
	c.mutex.Lock()
	c.core.SetToken(token)
	c.pollAndUnlock()
	return nil
}

type tokenCache struct {
	source TokenSource
	cancel context.CancelFunc
	// lock guards the times. It is a channel so that waiting for it can be cancelled.
	lock chan struct{}
	// The times have no monotonic reading, because a token also expires while the host is suspended.
	refreshAt, expiresAt time.Time
}

func (t *tokenCache) stop() {
	if t != nil {
		t.cancel()
	}
}

func (c *Conn) startTokenRefresh(source TokenSource) {
	ctx, cancel := context.WithCancel(context.Background())
	c.tokens = &tokenCache{source: source, cancel: cancel, lock: make(chan struct{}, 1)}
	c.goroutines.Go(func() {
		// A failure is reported by the next dial, once the token has expired.
		for delay := minTokenRefreshDelay; ; delay, _ = c.refreshTokenIfDue(ctx) {
			select {
			case <-time.After(max(delay, minTokenRefreshDelay)):
			case <-ctx.Done():
				return
			}
		}
	})
}

// refreshTokenIfDue returns the time until the next refresh, and an error if there is no valid token.
func (c *Conn) refreshTokenIfDue(ctx context.Context) (delay time.Duration, err error) {
	t := c.tokens
	if t == nil {
		return 0, nil
	}
	select {
	case t.lock <- struct{}{}:
		defer func() { <-t.lock }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if delay = time.Until(t.refreshAt); delay > 0 {
		return delay, nil
	}
	token, expiresAt, err := t.source(ctx)
	if err == nil {
		err = c.RefreshToken(token)
	}
	if err == nil {
		delay = time.Until(expiresAt) / 3 * 2
		t.refreshAt, t.expiresAt = time.Now().Add(delay).Round(0), expiresAt.Round(0)
	} else if time.Now().After(t.expiresAt) {
		return 0, fmt.Errorf("get a token: %w", err)
	}
	return delay, nil
}
