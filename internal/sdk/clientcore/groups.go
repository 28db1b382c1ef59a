package clientcore

import (
	"cmp"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// groupState belongs to a Subscription that is a member of a consumer group. The cluster has its cursors,
// so after a reconnect it joins as a new member.
type groupState struct {
	request wire.JoinGroup
	// The sequence numbers are those of the current join.
	receivedSequence, acknowledgedSequence uint64
	isLeaving                              bool
}

// JoinGroup opens a subscription as a member. It sets the request's ID and Slot.
func (c *Core) JoinGroup(request wire.JoinGroup, context any) (*Subscription, error) {
	if err := cmp.Or(c.closeErr, filter.Validate(request.Filter), wire.ValidateGroupName(request.Name)); err != nil {
		return nil, err
	}
	request.Slot = 0
	for c.isSlotUsed(&request) {
		request.Slot++
	}
	return c.addSubscription(&Subscription{context: context, topic: request.Filter, group: &groupState{request: request}}), nil
}

func (c *Core) isSlotUsed(request *wire.JoinGroup) bool {
	for _, s := range c.subscriptions.list() {
		if s.group != nil && s.group.request.Slot == request.Slot && s.group.request.Name == request.Name {
			return true
		}
	}
	return false
}

func (g *groupState) appendJoin(buffer []byte, id uint32) []byte {
	g.request.ID, g.receivedSequence, g.acknowledgedSequence = id, 0, 0
	return g.request.Append(buffer)
}

// Acknowledge acknowledges a member's deliveries up to sequence. After an EventGroupReset it does nothing.
func (c *Core) Acknowledge(s *Subscription, sequence uint64) {
	if s.isSent && sequence > s.group.acknowledgedSequence {
		s.group.acknowledgedSequence = sequence
		c.egress.control = (&wire.GroupAcknowledgment{ID: s.id, Sequence: sequence}).Append(c.egress.control)
	}
}

// LeaveGroup ends a member with an EventSubscriptionEnded, once its acknowledgments are committed or its
// connection has ended. hasFailed counts a failed attempt for its unacknowledged messages.
func (c *Core) LeaveGroup(s *Subscription, hasFailed bool) {
	switch {
	case s.id == 0 || s.group.isLeaving:
	case !s.isSent:
		c.endSubscription(s, nil)
	default:
		s.group.isLeaving = true
		c.egress.control = (&wire.LeaveGroup{ID: s.id, HasFailed: hasFailed}).Append(c.egress.control)
	}
}

// resetMember follows the end of a join. A member with unacknowledged deliveries may be hung, and would then
// stop a share again, so it stays paused until the application is idle.
func (c *Core) resetMember(s *Subscription) {
	switch g := s.group; {
	case g == nil:
	case g.isLeaving:
		c.endSubscription(s, nil)
	case g.receivedSequence > g.acknowledgedSequence:
		s.isPaused, g.receivedSequence = true, 0
		c.config.HandleEvent(Event{Kind: EventGroupReset, Context: s.context})
	}
}

func (c *Core) handleGroupFrame(s *Subscription, frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypeGroupJoined:
		s.failureCount = 0
		if !s.isConfirmed {
			s.isConfirmed = true
			c.config.HandleEvent(Event{Kind: EventSubscribed, Context: s.context})
		}
	case wire.TypeGroupLeft:
		s.isSent = false
		c.endSubscription(s, nil)
	case wire.TypeGroupMessage:
		var frame wire.GroupMessage
		if err := frame.Decode(body); err != nil {
			return err
		}
		if frame.Gap == wire.GapNone {
			if err := new(wire.Content).Decode(frame.Content); err != nil {
				return err
			}
		}
		s.group.receivedSequence = frame.Sequence
		c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context, Content: body})
	}
	return nil
}
