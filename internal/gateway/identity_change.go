package gateway

import "github.com/hivelane/hivelane/internal/driver/stream"

// RestartHandshake drops the identity of a connection without subscriptions or unresolved publishes, so that
// Authenticate and Activate can give it another. An HTTP proxy sends many subjects' requests on one connection.
func (c *Client) RestartHandshake() {
	c.leaveAccount()
	c.LeaveQuota()
	c.identity, c.publisher, c.expiresAt = nil, nil, stream.Never
	c.isActive, c.isMoving, c.closeAt = false, false, c.gateway.Clock.Now+c.gateway.config.HandshakeTimeout
	c.scheduleCheck()
}
