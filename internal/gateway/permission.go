package gateway

// CanPublish reports whether the client's token permits publishing to topic. Unlike CheckPublish, it counts nothing.
func (c *Client) CanPublish(topic []byte) bool { return c.identity.CanPublish(topic) }
