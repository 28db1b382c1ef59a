package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	// The delay between calls to a source doubles from minTokenRefreshDelay to maxTokenRetryDelay while they
	// fail or return expired tokens.
	minTokenRefreshDelay = time.Second
	maxTokenRetryDelay   = 4 * time.Second
	// A call's timeout doubles from minTokenTimeout to maxTokenTimeout while calls time out.
	minTokenTimeout = 5 * time.Second
	maxTokenTimeout = time.Minute
	// maxTokenCallCount bounds the calls that have not returned. At the bound, a further call waits.
	maxTokenCallCount = 16
)

// TokenSource returns a JWT and its expiry. All tokens must have the same subject. ctx ends after 5 s,
// or later if the previous call timed out. Calls overlap only if one has not returned a second after that.
type TokenSource func(ctx context.Context) (token string, expiresAt time.Time, err error)

// RefreshToken replaces the token, on the open connection and for later ones. The new token must
// have the same subject. The result of a TokenSource call that is running does not replace it.
func (c *Conn) RefreshToken(token string) error {
	if c.tokens == nil {
		return c.setToken(token)
	}
	return c.tokens.overrideToken(token)
}

func (c *Conn) setToken(token string) error {
	if err := validateToken(token); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.pollAndUnlock()
	// A gateway refuses the refresh, but would accept the next connection and not recognize its repeated publishes.
	if subject, expected := decodeClaim[string](token, "sub"), decodeClaim[string](c.core.GetToken(), "sub"); subject != expected && subject != "" && expected != "" {
		return fmt.Errorf("%w: the new token has the subject %q, expected %q", ErrForbidden, subject, expected)
	}
	c.core.SetToken(token)
	return nil
}

func (c *Conn) reloadToken(ctx context.Context) {
	if c.tokenReload == nil {
		return
	}
	c.mutex.Lock()
	current := c.core.GetToken()
	c.mutex.Unlock()
	if token := c.tokenReload(ctx, current); token != current {
		_ = c.RefreshToken(token) // The dial then uses the current token.
	}
}

// decodeClaim returns a JWT's unverified claim, or the zero value if it has none.
func decodeClaim[Value any](token, name string) (value Value) {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	var claims map[string]any
	if payload, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(encoded, "=")); err != nil || json.Unmarshal(payload, &claims) != nil {
		return value
	}
	value, _ = claims[name].(Value)
	return value
}

// tokenRefresher calls a TokenSource in the background, so that a dial waits for it only without a valid token.
type tokenRefresher struct {
	source   TokenSource
	setToken func(token string) error
	ctx      context.Context
	cancel   context.CancelFunc
	// requests holds a request for a refresh before its time.
	requests chan struct{}
	// advances is signaled when RefreshToken has made refreshAt earlier.
	advances chan struct{}
	// calls has an element for each call that has not returned.
	calls chan struct{}

	// mutex guards the remaining fields. It is locked before Conn.mutex.
	mutex sync.Mutex
	// The times have no monotonic reading, because a token also expires while the host is suspended.
	refreshAt, expiresAt time.Time
	nextResult           *tokenResult
	// calledAt is the start of the call that has returned the token, with a monotonic reading.
	calledAt time.Time
	// overriddenAt is the time of the last RefreshToken. hasOverrideExpiry means that it has set expiresAt.
	overriddenAt      time.Time
	hasOverrideExpiry bool
}

// tokenResult has err once done is closed.
type tokenResult struct {
	done chan struct{}
	err  error
}

func newTokenRefresher(source TokenSource, setToken func(token string) error) *tokenRefresher {
	ctx, cancel := context.WithCancel(context.Background())
	return &tokenRefresher{
		source: source, setToken: setToken, ctx: ctx, cancel: cancel, requests: make(chan struct{}, 1), advances: make(chan struct{}, 1),
		calls: make(chan struct{}, maxTokenCallCount), nextResult: &tokenResult{done: make(chan struct{})},
	}
}

func (t *tokenRefresher) stop() {
	if t != nil {
		t.cancel()
	}
}

func (t *tokenRefresher) requestRefresh() {
	select {
	case t.requests <- struct{}{}:
	default:
	}
}

// waitForToken returns at once while the token is valid, and otherwise after the next call of the source.
func (t *tokenRefresher) waitForToken(ctx context.Context) error {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	now, result := time.Now(), t.nextResult
	isValid := now.Before(t.expiresAt)
	if !now.Before(t.refreshAt) {
		t.requestRefresh()
	}
	t.mutex.Unlock()
	if isValid {
		return nil
	}
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run refreshes the token until stop.
func (t *tokenRefresher) run() {
	timeout, retryDelay := minTokenTimeout, minTokenRefreshDelay
	for {
		if t.callSource(timeout) {
			timeout = minTokenTimeout
		} else {
			timeout = min(2*timeout, maxTokenTimeout)
		}
		refreshDelay := t.computeRefreshDelay()
		if refreshDelay > 0 {
			retryDelay = minTokenRefreshDelay
		}
		select {
		case <-time.After(retryDelay):
		case <-t.ctx.Done():
			return
		}
		if !t.waitForRefresh(refreshDelay - retryDelay) {
			return
		}
		retryDelay = min(2*retryDelay, maxTokenRetryDelay)
	}
}

func (t *tokenRefresher) computeRefreshDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Until(t.refreshAt)
}

// waitForRefresh returns false after stop.
func (t *tokenRefresher) waitForRefresh(delay time.Duration) bool {
	for {
		select {
		case <-time.After(delay):
			return true
		case <-t.requests:
			return true
		case <-t.advances:
			delay = t.computeRefreshDelay()
		case <-t.ctx.Done():
			return false
		}
	}
}

// callSource reports whether the source returned within timeout. Nothing waits for a call beyond that, not
// even Close, because a source may ignore its context. A token that arrives late is still used.
func (t *tokenRefresher) callSource(timeout time.Duration) (hasReturned bool) {
	select {
	case t.calls <- struct{}{}:
	case <-t.ctx.Done():
		return false
	}
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		calledAt := time.Now()
		token, expiresAt, err := t.source(ctx)
		<-t.calls
		t.adoptToken(token, calledAt, expiresAt, err)
	}()
	select {
	case <-returned:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (t *tokenRefresher) overrideToken(token string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.setToken(token); err != nil {
		return err
	}
	const maxExpirySeconds = 1 << 40
	now, expiresAt := time.Now(), time.Unix(int64(min(decodeClaim[float64](token, "exp"), maxExpirySeconds)), 0)
	// If the token seems to have expired, this host's clock may be wrong.
	t.overriddenAt, t.hasOverrideExpiry = now, now.Before(expiresAt)
	if !t.hasOverrideExpiry {
		return nil
	}
	t.expiresAt = expiresAt
	if refreshAt := computeRefreshTime(now, expiresAt); refreshAt.Before(t.refreshAt) {
		t.refreshAt = refreshAt
		select {
		case t.advances <- struct{}{}:
		default:
		}
	}
	return nil
}

func computeRefreshTime(now, expiresAt time.Time) time.Time {
	return now.Add(expiresAt.Sub(now) / 3 * 2).Round(0)
}

func (t *tokenRefresher) adoptToken(token string, calledAt, expiresAt time.Time, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	// Neither an expired token nor that of an earlier call replaces a valid one. Otherwise the server decides, since this
	// host's clock may be wrong.
	isUsable := now.Before(expiresAt) && !calledAt.Before(t.calledAt)
	if err == nil && (isUsable || !now.Before(t.expiresAt)) {
		// A later RefreshToken keeps its token, as if it had followed this result.
		if !calledAt.Before(t.overriddenAt) {
			err = t.setToken(token)
		} else if t.hasOverrideExpiry {
			expiresAt = t.expiresAt
		}
		if err == nil {
			t.refreshAt, t.expiresAt = computeRefreshTime(now, expiresAt), expiresAt.Round(0)
			t.calledAt = calledAt
		}
	}
	if err != nil {
		t.nextResult.err = fmt.Errorf("get a token: %w", err)
	}
	close(t.nextResult.done)
	t.nextResult = &tokenResult{done: make(chan struct{})}
	// This call has served the requests so far.
	select {
	case <-t.requests:
	default:
	}
}
