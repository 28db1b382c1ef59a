package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/wire"
)

// CountMemberCursors returns the Usage.CursorCount of a group's member. Each shard has a cursor, and
// further state that takes the memory of four more.
func CountMemberCursors(shardCount int) int { return 5 * shardCount }

// CheckGroup is CheckFilter for a member of the consumer group name.
func (c *Client) CheckGroup(pattern, name string, filterCount, subscriptionCount int) *Refusal {
	if err := wire.ValidateGroupName(name); err != nil {
		return c.gateway.refuse(wire.StatusInvalid, "%v", err)
	}
	if !c.identity.CanJoinGroup([]byte(name)) {
		return c.gateway.refuse(wire.StatusForbidden, "the token of subject %q does not permit joining group %q", c.identity.Subject, name)
	}
	return c.CheckFilter([]byte(pattern), filterCount, subscriptionCount)
}

// JoinGroup adds a member that CheckGroup has allowed. It sets the request's Principal and Label, and what follows from
// the cluster's settings.
func (c *Client) JoinGroup(sink group.Sink, request group.JoinRequest) (*group.Member, *Refusal) {
	if c.gateway.isDraining() {
		return nil, &Refusal{Status: wire.StatusBusy, Detail: "the gateway is shutting down"}
	}
	request.Principal, request.Label = string(c.AppendPrincipal(nil)), c.formatLabel()
	request.FollowsIsolation = c.gateway.Clock.Now < c.gateway.mover.recoveryEndsAt
	request.ListRetentionRules = c.gateway.ListRetentionRules
	if request.MaxAttemptCount >= wire.DefaultMaxAttemptCount {
		request.MinFailureDuration = wire.MinGroupFailureDuration
	}
	member, err := c.gateway.Groups.Join(sink, request)
	if err != nil {
		return nil, &Refusal{Status: err.Status, Detail: err.Detail}
	}
	c.hasJoinedGroup = true
	return member, nil
}

// HandOverMembers precedes the request to move a connection that has members. While the gateway drains, it calls
// sendGoAway only once their handlers have finished and their shards are released, which each member's timeout bounds.
// Any other move is due to a fault of this gateway, and waits only for the calls that the worker cannot announce through
// the next one. An isolated gateway does not, since it cannot keep their shards.
func (c *Client) HandOverMembers(members []*group.Member, sendGoAway func()) {
	isDraining, isDegraded := c.gateway.isDraining(), c.gateway.Health.GetStatus().State == health.Degraded
	if len(members) == 0 || !isDraining && (!isDegraded || members[0].CanAnnounceCalls()) {
		for _, member := range members {
			member.StoreProgress()
		}
		sendGoAway()
		return
	}
	drainMember := (*group.Member).FinishDeliveries
	if isDraining {
		drainMember = (*group.Member).Drain
	}
	c.closeAt = stream.Never
	remainingCount := len(members)
	for _, member := range members {
		drainMember(member, func() {
			remainingCount--
			if remainingCount == 0 && !c.isClosed {
				c.closeAt = c.gateway.Clock.Now + goAwayTimeout
				c.scheduleCheck()
				sendGoAway()
			}
		})
	}
}

// MeasureSilence returns the time since the client's last input, without that for which the gateway did not read it.
func (c *Client) MeasureSilence() time.Duration {
	if c.pauseReasons&^pausedForSendQueue != 0 {
		return 0
	}
	return c.gateway.Clock.GetRunningTime() - c.lastReceivedAt
}

// closeCause says why Disconnect has closed a connection. It is 0 for any other.
type closeCause uint8

const (
	// causeClientFault is a client that is silent, does not read or sends an invalid request, as a handler can cause.
	causeClientFault closeCause = iota + 1
	causeTokenExpiry
	causeEviction
	causeGatewayDecision
)

func (c *Client) classifyDisconnect(status wire.Status) closeCause {
	switch {
	case status == wire.StatusTooOld:
		return causeClientFault
	case c.hasExpiredToken():
		return causeTokenExpiry
	case status == wire.StatusInvalid:
		return causeClientFault
	}
	return causeGatewayDecision
}

func (c *Client) hasExpiredToken() bool {
	return c.identity != nil && !c.identity.ExpiresAt.IsZero() &&
		c.gateway.Clock.UnixMicro >= c.identity.ExpiresAt.UnixMicro()
}

// GetMemberCloseReason returns the reason for the members of a connection that has ended without leaving its groups.
func (c *Client) GetMemberCloseReason() group.CloseReason {
	// A client that has failed over during a pause of this node has not crashed.
	const closeDetectionDelay = time.Second
	clock := c.gateway.Clock
	switch {
	case clock.FailoverPauseEndedAt != 0 && clock.Now-clock.FailoverPauseEndedAt < closeDetectionDelay:
		return group.Moved
	case c.isMoving && c.gateway.isDraining():
		return group.ClosedInDrain
	case c.isMoving || clock.Now < c.gateway.mover.recoveryEndsAt:
		// A client that was admitted during an isolation moves without a request, even just after its end.
		return group.Moved
	case c.closeCause == causeGatewayDecision:
		return group.ClosedByGateway
	case c.closeCause == causeTokenExpiry:
		return group.TokenExpired
	case c.closeCause == causeEviction:
		return group.Evicted
	}
	return group.Failed
}
