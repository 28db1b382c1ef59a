package gateway

import "time"

// CanPublish reports whether the client's token permits publishing to topic. Unlike CheckPublish, it counts nothing.
func (c *Client) CanPublish(topic []byte) bool { return c.identity.CanPublish(topic) }

// GetPublishDelay returns the time until CheckPublish no longer refuses a publish for the rate limit.
func (c *Client) GetPublishDelay() time.Duration {
	return max(c.publishTokensFullAt+c.gateway.publishInterval-c.gateway.Clock.Now-time.Second, 0)
}
