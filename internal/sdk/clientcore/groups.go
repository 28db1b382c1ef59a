package clientcore

import (
	"cmp"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// LeaveTimeout limits the wait of a leave. It outlasts a failover.
const LeaveTimeout = 5 * time.Second

// groupState belongs to a Subscription that is a member of a consumer group. The cluster has its cursors,
// so after a reconnect it joins as a new member.
type groupState struct {
	request wire.JoinGroup
	// credit has no BatchSize until GrantCredit.
	credit wire.GroupCredit
	join   *groupJoin
	// running has the batches between TakeBatch and FinishBatch, including those of an earlier join.
	running []*GroupBatch
	// timeoutCheckAt is never later than the timeout of one of them.
	timeoutCheckAt time.Duration
	// unreportedTimeouts has the size of the call for each digest of a message whose call has timed out after its join.
	unreportedTimeouts map[uint64]int
	// hasCoordinator is that of the last confirmed join, whose gateway was last heard at about answeredAt.
	hasCoordinator bool
	answeredAt     time.Duration
	// assignment is nil without ReportAssignments.
	assignment            *assignmentState
	isDraining, isLeaving bool
	// clusterID is that of the last join. needsClusterNotice lasts from a change of it until the handler has had the notice.
	clusterID          uint64
	needsClusterNotice bool
	late               lateAcknowledgments
	// leavesAfterJoin means that the member joins only to report its successes and to leave. It has tried that since
	// leaveStartedAt, which is 0 until the next Poll.
	leavesAfterJoin bool
	leaveStartedAt  time.Duration
}

func newGroupJoin() *groupJoin {
	queue := deliveryQueue{busyKeys: make(map[wire.TopicKey]busyKey)}
	return &groupJoin{deliveryQueue: queue, failedKeys: make(map[wire.TopicKey]bool)}
}

// JoinGroup opens a subscription as a member. It sets the request's ID, Slot and options.
func (c *Core) JoinGroup(request wire.JoinGroup, context any) (*Subscription, error) {
	if err := cmp.Or(c.closeErr, filter.Validate(request.Filter), wire.ValidateGroupName(request.Name)); err != nil {
		return nil, err
	}
	request.AcceptsShardLists, request.OrdersByTopic = true, true
	request.AcceptsBatchLimits, request.TimesCalls = true, true
	request.Slot = 0
	for c.isSlotUsed(&request) {
		request.Slot++
	}
	group := &groupState{request: request, join: newGroupJoin(), unreportedTimeouts: make(map[uint64]int)}
	member := c.addSubscription(&Subscription{context: context, topic: request.Filter, group: group})
	c.members, c.memberCheckAt = append(c.members, member), 0
	return member, nil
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
	g.request.ID, g.request.RunningCalls = id, g.listUnreportedCalls()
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
	s.group.isDraining = true
	if g := s.group; s.isSent && g.join.acceptsDrain && len(g.running) > 0 && !g.isLeaving {
		c.FlushResults(s)
		c.egress.control = (&wire.LeaveGroup{ID: s.id, IsDrain: true}).Append(c.egress.control)
	}
}

// LeaveGroup ends a member with an EventSubscriptionEnded, once its acknowledgments are committed. hasFailed counts a
// failed attempt for its unacknowledged messages.
//
// A member whose join ends before that joins again in order to leave. Otherwise its successes would be repeated, its
// shards would wait for its timeout, and its old gateway could take it for crashed. timeOutLeave limits that wait.
func (c *Core) LeaveGroup(s *Subscription, hasFailed bool) {
	switch g := s.group; {
	case s.id == 0 || g.isLeaving:
	case s.isConfirmed && !g.join.isConfirmed && !s.isPaused:
		g.leavesAfterJoin, c.memberCheckAt = true, 0
	case !s.isSent:
		c.endSubscription(s, nil)
	default:
		g.isLeaving = true
		c.sendLeave(s, hasFailed)
	}
}

func (c *Core) sendLeave(s *Subscription, hasFailed bool) {
	if c.FlushResults(s); s.isSent {
		c.egress.control = (&wire.LeaveGroup{ID: s.id, HasFailed: hasFailed}).Append(c.egress.control)
	}
}

// timeOutLeave ends a member that cannot join in order to leave, and otherwise returns the next deadline. Without a
// success to report, that is of no use once the coordinator has removed it.
func (c *Core) timeOutLeave(now time.Duration, s *Subscription) (deadline time.Duration) {
	g := s.group
	if !g.leavesAfterJoin || g.isLeaving {
		return stream.Never
	}
	g.leaveStartedAt = cmp.Or(g.leaveStartedAt, now)
	if deadline = g.leaveStartedAt + wire.GroupWorkerLiveness; len(g.late.interrupted)+len(g.late.unstored) > 0 {
		deadline = g.leaveStartedAt + LeaveTimeout
	}
	if now >= deadline {
		c.sendLeave(s, false)
		c.endSubscription(s, nil)
	}
	return deadline
}

// resetMember follows the end of a join. The member joins again at once and names its running calls, unless it could
// take no delivery. It would then stop a share of the topics, so it stays paused until a call has returned.
func (c *Core) resetMember(s *Subscription) {
	switch g := s.group; {
	case g == nil:
	case g.isLeaving && !s.isConfirmed:
		c.endSubscription(s, nil)
	default:
		if g.isLeaving {
			g.isLeaving, g.leavesAfterJoin, c.memberCheckAt = false, true, 0
		}
		g.keepUnstoredSuccesses()
		g.join = newGroupJoin()
		for _, batch := range g.running {
			if batch.state == callTimedOut {
				g.join.holdKeys(batch)
			}
		}
		if s.isPaused = g.mustPause(c.now); s.isPaused {
			g.late.hasAnnounced = true
			c.addRunningCalls(s)
		}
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
	case wire.TypeGroupBatchLimit:
		var frame wire.GroupBatchLimit
		err := frame.Decode(body)
		s.group.join.batchLimit = frame.Limit
		return err
	case wire.TypeGroupGatewayDrain:
		c.egress.isDraining = true
		c.selector.moveToEnd(c.egress.server)
	case wire.TypeGroupRecall:
		return c.handleGroupRecall(s, body)
	case wire.TypeGroupTopicRecall:
		return c.handleGroupTopicRecall(s, body)
	case wire.TypeGroupAssignment:
		return c.handleGroupAssignment(s, body)
	case wire.TypeGroupResultsStored:
		return s.group.join.unstored.handleConfirmation(body)
	}
	return nil
}

func (c *Core) handleGroupJoined(s *Subscription, body []byte) error {
	var frame wire.GroupEvent
	if err := frame.Decode(body); err != nil {
		return err
	}
	s.failureCount = 0
	g, j := s.group, s.group.join
	j.acceptsResults, j.acceptsDrain = frame.AcceptsResults, frame.AcceptsDrain
	j.isConfirmed, j.isCoordinated, j.acceptsLateReports = true, frame.IsCoordinated, frame.AcceptsLateAcknowledgments
	g.hasCoordinator, g.answeredAt = frame.IsCoordinated, c.now
	c.hasCoordinator = c.hasCoordinator || g.hasCoordinator
	if g.assignment != nil {
		g.assignment.joinTenures = make(map[wire.ShardID]wire.Position)
	}
	c.sendCredit(s)
	j.membershipStart = frame.MembershipStart
	c.sendLateReports(s)
	switch {
	case g.leavesAfterJoin:
		c.LeaveGroup(s, false)
	case g.isDraining:
		c.DrainMember(s)
	}
	if !s.isConfirmed {
		s.isConfirmed = true
		c.config.HandleEvent(Event{Kind: EventSubscribed, Context: s.context})
	}
	c.recordCluster(s)
	return nil
}
