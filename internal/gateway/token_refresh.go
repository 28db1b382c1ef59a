package gateway

import (
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/wire"
)

// refreshRetryInterval separates the attempts of a refresh whose key is unavailable.
const refreshRetryInterval = time.Second

// RefreshToken is Authenticate for a refresh that has no answer. If the key is unavailable, the connection continues
// with its current token, and the refresh applies once the key has arrived, unless a later one has replaced it.
func (c *Client) RefreshToken(token string, done func(err error)) {
	g := c.gateway
	c.verifyToken(token, refreshRetryInterval, func(err error) {
		pending := g.pendingRefreshes[c]
		switch {
		case !errors.Is(err, auth.ErrKeysUnavailable):
			if pending != nil {
				*pending = pendingRefresh{}
			}
			done(err)
		case pending != nil:
			*pending = pendingRefresh{token, done}
		default:
			g.pendingRefreshes[c] = &pendingRefresh{token, done}
			c.scheduleRefreshRetry()
		}
	})
}

// pendingRefresh has the arguments of RefreshToken, or is zero once that has finished. Exactly one timer or offloaded
// task exists for each, and only retryRefresh removes it.
type pendingRefresh struct {
	token string
	done  func(err error)
}

// DeferRefusal makes wire.StatusForbidden transient while a RefreshToken waits for its key.
func (c *Client) DeferRefusal(status wire.Status, detail string) (wire.Status, string) {
	if pending := c.gateway.pendingRefreshes[c]; status == wire.StatusForbidden && pending != nil && pending.done != nil {
		return wire.StatusBusy, detail + ", and the key of its next token is not available yet"
	}
	return status, detail
}

func (c *Client) scheduleRefreshRetry() {
	c.gateway.tokenRetries.Add(roundDeadline(c.gateway.Clock.Now+refreshRetryInterval), c.retryRefresh)
}

// retryRefresh pauses the connection's reads only once the key is available, since a verification can wait for a fetch.
func (c *Client) retryRefresh() {
	g := c.gateway
	pending := g.pendingRefreshes[c]
	if c.isClosed || pending.done == nil {
		delete(g.pendingRefreshes, c)
		return
	}
	token := pending.token
	var err error
	g.Network.Offload(func() { _, err = g.config.Verifier.VerifyToken(token) }, func() {
		c.scheduleRefreshRetry()
		isReplaced := pending.token != token || c.pauseReasons&pausedForToken != 0
		if !c.isClosed && !isReplaced && !errors.Is(err, auth.ErrKeysUnavailable) {
			c.RefreshToken(token, pending.done)
		}
	})
}

// retryTokens returns the next deadline.
func (g *Gateway) retryTokens() time.Duration {
	for range clientsPerPoll {
		retry, isDue := g.tokenRetries.TakeExpired(g.Clock.Now)
		if !isDue {
			break
		}
		retry()
	}
	return g.tokenRetries.GetDeadline()
}
