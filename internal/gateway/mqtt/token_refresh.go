package mqtt

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// DeferExpiry implements gateway.ExpiryDeferrer.
func (c *connection) DeferExpiry(detail string) bool { return c.decoder.deferExpiry(detail, c) }

// checkDeferral implements packetHandler. It runs every deferralCheckInterval, so successor must outlast that.
func (c *connection) checkDeferral(state *expiredToken) {
	if c.client.expiredToken != state {
		return
	}
	clock, next := c.client.server.clock, state.successor
	isValid := next != nil && !next.IsRevoked() &&
		next.ExpiresAt.After(time.UnixMicro(clock.UnixMicro).Add(deferralCheckInterval))
	state.isDelivering = isValid && !slices.ContainsFunc(c.subscriptions.byID, func(existing *subscription) bool {
		return existing != nil && !permitsFilter(next, existing.filter)
	})
	switch {
	case isValid:
		state.closeAt = clock.Now + maxExpiryDeferral
		c.outbox.resumeDeliveries()
	case clock.Now >= state.closeAt:
		c.closeAfterOutcomes(state.cause)
	}
}

// permitsFilter takes a filter that checkFilter has accepted.
func permitsFilter(identity *auth.Identity, text string) bool {
	switch {
	case isShared(text):
		name, pattern := splitShared(text)
		return identity.CanJoinGroup([]byte(name)) && identity.CanFilter([]byte(pattern))
	case filter.HasWildcard(text):
		return identity.CanFilter([]byte(text))
	default:
		return identity.CanSubscribe([]byte(text))
	}
}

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
