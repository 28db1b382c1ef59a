package mqtt

import (
	"cmp"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// DeferExpiry implements gateway.ExpiryDeferrer.
func (c *connection) DeferExpiry(detail string) bool { return c.decoder.deferExpiry(detail, c) }

// refreshToken replaces the connection's token with the payload of a publish to tokenTopic. Its answer precedes
// any close, because the client would otherwise repeat the publish on each of its next connections.
func (c *connection) refreshToken(request *packet.Publish) {
	ack := c.client.server.takeAck(request)
	c.client.Authenticate(string(request.Payload), func(err error) {
		var failure *packet.Error
		if err != nil {
			failure = &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: err.Error()}
			defer c.decoder.closeIfArrivedInputIsHandled(c)
		} else {
			if c.client.expiredToken != nil {
				c.client.expiredToken = nil
				c.client.ResumeProposals()
				c.client.server.schedule(0, c.outbox.resumeDeliveries)
			}
			failure = c.revokeForbiddenState()
			c.inbox.saveLocalRefusals()
		}
		c.inbox.answerRefresh(ack, err != nil, failure)
	})
}

// revokeForbiddenState removes the will and the subscriptions that the token does not permit. If there are any, the
// connection must close with closeCause, since MQTT has no other way to tell its client.
func (c *connection) revokeForbiddenState() (closeCause *packet.Error) {
	willRefusal := c.will.checkPermission()
	if willRefusal != nil {
		c.discardWill()
	}
	closeCause = c.subscriptions.revokeForbiddenSubscriptions()
	if closeCause == nil && c.outbox.loss != nil {
		return nil // The close follows the final deliveries.
	}
	return cmp.Or(closeCause, willRefusal)
}
