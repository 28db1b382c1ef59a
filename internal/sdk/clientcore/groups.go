package clientcore

import (
	"cmp"
	"math"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// groupState belongs to a Subscription that is a member of a consumer group. The cluster has its cursors,
// so after a reconnect it joins as a new member.
type groupState struct {
	request wire.JoinGroup
	// credit has no BatchSize until GrantCredit.
	credit wire.GroupCredit
	join   *groupJoin
	// runningCount counts the batches between TakeBatch and FinishBatch, including those of an earlier join.
	runningCount int
	isLeaving    bool
	// clusterID is that of the last join. needsClusterNotice lasts from a change of it until the handler has had the notice.
	clusterID          uint64
	needsClusterNotice bool
	late               lateAcknowledgments
	// leavesAfterJoin means that the member joins only to send late.
	leavesAfterJoin bool
}

func newGroupJoin() *groupJoin {
	return &groupJoin{runningKeys: make(map[int32]*GroupBatch), failedKeys: make(map[int32]bool)}
}

// JoinGroup opens a subscription as a member. It sets the request's ID, Slot and AcceptsShardLists.
func (c *Core) JoinGroup(request wire.JoinGroup, context any) (*Subscription, error) {
	if err := cmp.Or(c.closeErr, filter.Validate(request.Filter), wire.ValidateGroupName(request.Name)); err != nil {
		return nil, err
	}
	request.AcceptsShardLists = true
	request.Slot = 0
	for c.isSlotUsed(&request) {
		request.Slot++
	}
	group := &groupState{request: request, join: newGroupJoin()}
	return c.addSubscription(&Subscription{context: context, topic: request.Filter, group: group}), nil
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
	g.request.ID = id
	return g.request.Append(buffer)
}

// GrantCredit tells each gateway of a member that it runs up to concurrency batches of batchSize messages at a time.
func (c *Core) GrantCredit(s *Subscription, batchSize, concurrency int) {
	s.group.credit = wire.GroupCredit{BatchSize: uint32(min(batchSize, math.MaxInt32)), Concurrency: uint16(concurrency)}
	c.sendCredit(s)
}

func (c *Core) sendCredit(s *Subscription) {
	if g := s.group; s.isSent && g.join.acceptsResults && g.credit.BatchSize > 0 {
		g.credit.ID = s.id
		c.egress.control = g.credit.Append(c.egress.control)
	}
}

// DrainMember precedes the LeaveGroup of a member that takes no further batch. The shards that are in none of its
// running batches then move at once.
func (c *Core) DrainMember(s *Subscription) {
	if g := s.group; s.isSent && g.join.acceptsDrain && g.runningCount > 0 && !g.isLeaving {
		c.FlushResults(s)
		c.egress.control = (&wire.LeaveGroup{ID: s.id, IsDrain: true}).Append(c.egress.control)
	}
}

// LeaveGroup ends a member with an EventSubscriptionEnded, once its acknowledgments are committed or its
// connection has ended. hasFailed counts a failed attempt for its unacknowledged messages.
//
// A member that its gateway has ended during a successful call first joins again to report it. A second call ends that wait.
func (c *Core) LeaveGroup(s *Subscription, hasFailed bool) {
	switch {
	case s.id == 0 || s.group.isLeaving:
	case s.group.mustJoinBeforeLeave():
		s.group.leavesAfterJoin = true
	case !s.isSent:
		c.endSubscription(s, nil)
	default:
		c.FlushResults(s)
		s.group.isLeaving = true
		c.egress.control = (&wire.LeaveGroup{ID: s.id, HasFailed: hasFailed}).Append(c.egress.control)
	}
}

// resetMember follows the end of a join. A member with a running batch may be hung, and would then stop a share
// again, so it stays paused until its last batch has finished.
func (c *Core) resetMember(s *Subscription) {
	switch g := s.group; {
	case g == nil:
	case g.isLeaving && !g.mustJoinBeforeLeave():
		c.endSubscription(s, nil)
	default:
		g.isLeaving, g.leavesAfterJoin = false, g.leavesAfterJoin || g.isLeaving
		c.addRunningCalls(s)
		g.join = newGroupJoin()
		s.isPaused = g.runningCount > 0
	}
}

func (c *Core) handleGroupFrame(s *Subscription, frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypeGroupJoined:
		return c.handleGroupJoined(s, body)
	case wire.TypeGroupLeft:
		s.isSent = false
		c.endSubscription(s, nil)
	case wire.TypeGroupMessage:
		return c.handleGroupMessage(s, body)
	case wire.TypeGroupRecall:
		return c.handleGroupRecall(s, body)
	}
	return nil
}

func (c *Core) handleGroupJoined(s *Subscription, body []byte) error {
	var frame wire.GroupEvent
	if err := frame.Decode(body); err != nil {
		return err
	}
	s.failureCount = 0
	s.group.join.acceptsResults, s.group.join.acceptsDrain = frame.AcceptsResults, frame.AcceptsDrain
	c.sendCredit(s)
	if frame.AcceptsLateAcknowledgments {
		for _, report := range s.group.late.reports {
			report.ID = s.id
			c.egress.control = report.Append(c.egress.control)
		}
	}
	s.group.late = lateAcknowledgments{}
	if s.group.leavesAfterJoin {
		c.LeaveGroup(s, false)
	}
	if !s.isConfirmed {
		s.isConfirmed = true
		c.config.HandleEvent(Event{Kind: EventSubscribed, Context: s.context})
	}
	c.recordCluster(s)
	return nil
}
