package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// minKeyPollDelay is the first delay between the verifications of a token that waits for its key.
const minKeyPollDelay = 100 * time.Millisecond

var errKeyRemoved = errors.New("the key that signed the token was removed")

// Authenticate verifies the first token, or a later one for the same subject. Reads pause meanwhile.
// done is called at once if authentication is off, and an error that it gets is final.
//
// done is not called if the connection closes first. If the token's key is unavailable or its connections are
// used up, Authenticate closes the connection with a transient status.
func (c *Client) Authenticate(token string, done func(err error)) {
	c.verifyToken(token, auth.KeyFetchWaitTimeout, func(err error) {
		if errors.Is(err, auth.ErrKeysUnavailable) {
			c.Disconnect(wire.StatusBusy, err.Error())
		} else {
			done(err)
		}
	})
}

// verifyToken is Authenticate, except that done gets transient errors too. It polls for a pending key for keyTimeout.
func (c *Client) verifyToken(token string, keyTimeout time.Duration, done func(err error)) {
	if c.gateway.config.Verifier == nil {
		done(nil)
		return
	}
	c.pauseReads(pausedForToken)
	c.scheduleCheck()
	c.offloadVerification(token, c.gateway.Clock.Now, keyTimeout, done)
}

// offloadVerification polls for a pending key, since the verifier lets only a few tokens wait for its fetch.
func (c *Client) offloadVerification(token string, startedAt, keyTimeout time.Duration, done func(err error)) {
	g := c.gateway
	var identity *auth.Identity
	var err error
	g.Network.Offload(func() { identity, err = g.config.Verifier.VerifyToken(token) }, func() {
		if c.isClosed {
			return
		}
		retryAt := g.Clock.Now + max(minKeyPollDelay, (g.Clock.Now-startedAt)/4)
		if errors.Is(err, auth.ErrKeyFetchPending) && retryAt < startedAt+keyTimeout {
			g.tokenRetries.Add(retryAt, func() { c.offloadVerification(token, startedAt, keyTimeout, done) })
			return
		}
		if err == nil {
			err = c.adoptIdentity(identity)
		}
		finish := func() {
			done(err)
			c.resumeReads(pausedForToken)
		}
		if err == nil {
			c.joinQuota(finish)
		} else {
			c.reportRefusedToken(err)
			finish()
		}
	})
}

func (c *Client) adoptIdentity(identity *auth.Identity) error {
	if c.identity != nil && identity.Subject != c.identity.Subject {
		return fmt.Errorf("the new token is for subject %q, expected %q", identity.Subject, c.identity.Subject)
	}
	c.claimedSubject = identity.Subject
	// CloseRevokedClients may have run during the verification.
	if identity.IsRevoked() {
		return errKeyRemoved
	}
	if err := c.gateway.checkBan(identity.Subject); err != nil {
		return err
	}
	if c.identity == nil {
		c.joinAccount(identity.Subject)
		stream.SetAnonymous(c.Conn, false)
	}
	const maxLifetime = 100 * 365 * 24 * time.Hour
	clock := c.gateway.Clock
	c.identity, c.publisher = identity, []byte(identity.Subject)
	c.expiresAt = clock.Now + min(identity.ExpiresAt.Sub(time.UnixMicro(clock.UnixMicro)), maxLifetime)
	c.scheduleCheck()
	return nil
}

// IsVerifyingToken reports whether the done of Authenticate is pending or running.
func (c *Client) IsVerifyingToken() bool { return c.pauseReasons&pausedForToken != 0 }

func (c *Client) expireToken() {
	detail := "the token expired at " + c.identity.ExpiresAt.UTC().Format(time.RFC3339)
	if deferrer, canDefer := c.protocol.(ExpiryDeferrer); canDefer && deferrer.DeferExpiry(detail) {
		c.expiresAt = stream.Never
	} else {
		c.Disconnect(wire.StatusForbidden, detail)
	}
}

// CloseRevokedClients ends the tokens whose signing key was removed.
func (g *Gateway) CloseRevokedClients() {
	g.endTokens(func(c *Client) bool { return c.identity.IsRevoked() })
}

// endTokens makes the tokens of the selected clients expire. Poll then closes their connections.
func (g *Gateway) endTokens(isSelected func(*Client) bool) {
	// scheduleCheck reorders g.clients.
	for _, c := range slices.Clone(g.clients) {
		if isSelected(c) {
			c.expiresAt = g.Clock.Now
			c.scheduleCheck()
		}
	}
}
