package mqtt

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// pubrelDelay is the time that a client has for the PUBREL of a refresh. Paho repeats a PUBLISH whose PUBREL has no answer.
const pubrelDelay = 2 * time.Second

// refreshToken replaces the connection's token with the payload of a publish to tokenTopic. Its answer precedes
// any close, because the client would otherwise repeat the publish on each of its next connections.
func (c *connection) refreshToken(request *packet.Publish) {
	ack := c.server.takeAck(request)
	c.Authenticate(string(request.Payload), func(err error) {
		var failure *packet.Error
		if err != nil {
			failure = &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: err.Error()}
			defer c.closeIfArrivedInputIsHandled()
		} else {
			c.endTokenExpiry()
			failure = c.revokeForbiddenState()
			c.saveLocalRefusals()
		}
		switch {
		case ack == nil:
			if failure != nil {
				c.disconnect(failure)
			}
			return
		case err != nil && c.version == packet.Version5:
			ack.refusal = failure
		case failure != nil:
			ack.closeCause, c.inbox.isEnding = failure, ack.qos == 1
		}
		ack.isDue = true
		c.inbox.acks.Push(ack)
		c.sendDueAcks()
	})
}

// closeAfterRefresh follows the PUBACK or the PUBREC. At QoS 2 the publishes continue meanwhile, since they precede the PUBREL.
func (c *connection) closeAfterRefresh(qos uint8, cause *packet.Error) {
	if qos == 1 {
		c.disconnect(cause)
	} else {
		c.server.schedule(pubrelDelay, func() { c.disconnect(cause) })
	}
}

// revokeForbiddenState removes the will and the subscriptions that the token does not permit. If there are any, the
// connection must close with closeCause, since MQTT has no other way to tell its client.
func (c *connection) revokeForbiddenState() (closeCause *packet.Error) {
	willRefusal := c.checkWillPermission()
	if willRefusal != nil {
		c.discardWill()
	}
	closeCause = c.revokeForbiddenSubscriptions()
	if closeCause == nil && c.session.loss != nil {
		return nil // The close follows the final deliveries.
	}
	return cmp.Or(closeCause, willRefusal)
}
