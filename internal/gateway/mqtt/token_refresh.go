package mqtt

import (
	"cmp"
	"maps"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

const (
	// pubrelDelay is the time that a client has for the PUBREL of a refresh. Paho repeats a PUBLISH whose PUBREL has no answer.
	pubrelDelay = 2 * time.Second
	// maxEarlyRefreshCount limits inbox.earlyRefreshes. Beyond it, the token expires.
	maxEarlyRefreshCount = 64
)

// refreshToken replaces the connection's token with the payload of a publish to tokenTopic. Its answer precedes
// any close, because the client would otherwise repeat the publish on each of its next connections.
func (c *connection) refreshToken(request *packet.Publish) {
	ack := c.server.takeAck(request)
	answer := func(err error) {
		var failure *packet.Error
		if err != nil {
			failure = &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: err.Error()}
		} else {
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
	}
	if results := c.inbox.earlyRefreshes; results != nil && results.Len() > 0 {
		answer(results.Pop())
	} else {
		c.Authenticate(string(request.Payload), answer)
	}
}

// ApplyWaitingRefresh implements gateway.RefreshSearcher. The new token then applies to the publishes before it too, which
// the expiry would drop. The answer keeps its order.
func (c *connection) ApplyWaitingRefresh() {
	// revokeForbiddenState would miss the filters of a SUBSCRIBE in progress.
	if c.phase != phaseConnected || c.requests != nil {
		return
	}
	if c.inbox.earlyRefreshes == nil {
		c.inbox.earlyRefreshes = new(fifo.Queue[error])
	}
	results := c.inbox.earlyRefreshes
	token, isFound := c.findWaitingToken(results.Len())
	if !isFound || c.IsClosed() || results.Len() == maxEarlyRefreshCount {
		return
	}
	c.Authenticate(token, func(err error) {
		if results.Push(err); err != nil {
			return
		}
		failure := c.revokeForbiddenState()
		if c.saveLocalRefusals(); failure != nil {
			c.disconnect(failure)
		}
	})
}

// findWaitingToken returns the payload of the unconsumed refresh that follows skippedCount others.
func (c *connection) findWaitingToken(skippedCount int) (token string, isFound bool) {
	aliases := aliasTable{inbound: maps.Clone(c.aliases.inbound)}
	for raw := range c.splitPackets(c.readBacklog(true)) {
		var request packet.Publish
		switch {
		case raw.Type != packet.TypePublish:
		case request.Decode(raw, c.version) != nil || aliases.resolveInbound(&request) != nil:
			return "", false
		case string(request.Topic) != tokenTopic:
		case skippedCount > 0:
			skippedCount--
		default:
			return string(request.Payload), true
		}
	}
	return "", false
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
	for _, existing := range c.subscriptions.byID {
		if existing == nil {
			continue
		}
		if refusal := c.checkFilter(existing.filter); refusal != nil {
			closeCause = cmp.Or(closeCause, refusal)
			c.endSession()
			c.removeSubscription(existing)
		}
	}
	return cmp.Or(closeCause, willRefusal)
}
