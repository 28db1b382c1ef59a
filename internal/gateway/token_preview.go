package gateway

import "github.com/hivelane/hivelane/internal/auth"

// PreviewToken verifies a further token of the client without adopting it. It calls done only if the token is valid for
// the client's subject, and the connection is still open.
func (c *Client) PreviewToken(token string, done func(identity *auth.Identity)) {
	var identity *auth.Identity
	var err error
	c.gateway.Network.Offload(func() { identity, err = c.gateway.config.Verifier.VerifyToken(token) }, func() {
		if !c.isClosed && err == nil && identity.Subject == c.identity.Subject {
			done(identity)
		}
	})
}
