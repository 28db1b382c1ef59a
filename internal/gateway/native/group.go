package native

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// groupRequestsPerYield lets a connection with hundreds of members join again in few iterations of a busy loop. A
// request takes up to about 50 µs, and its further work is paced by package group.
const groupRequestsPerYield = 16

// maxLightMemberBytes is the memory of a member up to which a pass over its deliveries is such a request.
const maxLightMemberBytes = 64 << 10

func (c *connection) countGroupRequest() {
	filters := c.getFilters()
	if filters.groupRequestCount++; filters.groupRequestCount%groupRequestsPerYield == 0 {
		c.Yield()
	}
}

// memberSink writes the frames of one member of a consumer group. It is in filterSet.byID as its filterSink.
type memberSink struct {
	filterSink
	member *group.Member
	name   string
	// bufferedBytes is the member's part of filterSet.memberBytes.
	bufferedBytes            int
	isBlocked, isCoordinated bool
}

func (c *connection) handleJoinGroup(body []byte) error {
	var request wire.JoinGroup
	if err := request.Decode(body); err != nil {
		return err
	}
	if err := checkCallCount(request.RunningCalls); err != nil {
		return err
	}
	c.countGroupRequest()
	filters, shardCount := c.getFilters(), c.gateway.Cluster.ShardCount
	if filters.byID[request.ID] != nil || c.subscriber.FindSubscription(request.ID) != nil {
		return fmt.Errorf("subscription ID %d is in use", request.ID)
	}
	refusal := c.CheckGroup(request.Filter, request.Name, len(filters.byID), len(filters.byID)+c.subscriber.CountSubscriptions())
	cursorCount := gateway.CountMemberCursors(shardCount)
	if refusal == nil {
		refusal = c.CheckUsage(gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: len(request.Filter), CursorCount: cursorCount})
	}
	if refusal != nil {
		c.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
		return nil
	}
	sink := &memberSink{filterSink: filterSink{connection: c, id: request.ID, pattern: request.Filter, cursorCount: cursorCount}, name: request.Name}
	join := group.JoinRequest{
		Filter: request.Filter, Name: request.Name, Client: c.computeWorkerID(request.Slot),
		Timeout: time.Duration(request.TimeoutMillis) * time.Millisecond, MaxAttemptCount: request.MaxAttemptCount,
		NeedsNoticePerShard: !request.AcceptsShardLists,
	}
	if sink.isCoordinated = request.OrdersByTopic; sink.isCoordinated {
		join.TopicWorker, join.RunningCalls = sink, request.RunningCalls
		if join.TimesCalls = request.TimesCalls; request.AcceptsBatchLimits {
			join.SetBatchLimit = sink.setBatchLimit
		}
	}
	sink.member, refusal = c.JoinGroup(sink, join)
	if refusal != nil {
		c.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
		return nil
	}
	sink.group, filters.byID[request.ID] = sink, &sink.filterSink
	sink.addUsage(1)
	return nil
}

func checkCallCount(calls []wire.GroupCall) error {
	if len(calls) > wire.MaxGroupCallCount {
		return fmt.Errorf("a frame lists %d calls, expected at most %d", len(calls), wire.MaxGroupCallCount)
	}
	return nil
}

// computeWorkerID returns group.JoinRequest.Client.
func (c *connection) computeWorkerID(slot uint16) uint64 {
	return xxhash.Sum64(wire.AppendUint16(wire.AppendUint64(nil, c.producer), slot))
}

// findMember returns nil for the ID of a member that has ended, whose frames may still arrive.
func (f *filterSet) findMember(id uint32) *memberSink {
	if f == nil || f.byID[id] == nil {
		return nil
	}
	return f.byID[id].group
}

func (f *filterSet) listMembers() (members []*group.Member) {
	for _, id := range f.listIDs() {
		if sink := f.findMember(id); sink != nil {
			members = append(members, sink.member)
		}
	}
	return members
}

// announceDrain lets the workers take their running calls to another gateway, if they find one.
func (f *filterSet) announceDrain() {
	for _, id := range f.listIDs() {
		if sink := f.findMember(id); sink != nil && sink.isCoordinated {
			sink.sendEvent(wire.TypeGroupGatewayDrain)
		}
	}
}

func (c *connection) handleGroupAcknowledgment(body []byte) error {
	var frame wire.GroupAcknowledgment
	if err := frame.Decode(body); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		sink.member.Acknowledge(1, frame.Sequence)
		sink.member.Resume()
	}
	return nil
}

func (c *connection) handleGroupResult(body []byte) error {
	var frame wire.GroupResult
	if err := frame.Decode(body); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		sink.member.HandleResult(&frame)
		sink.member.Resume()
	}
	return nil
}

func (c *connection) handleGroupLateAcknowledgment(
	body []byte, decode func(*wire.GroupLateAcknowledgment, []byte) error,
) error {
	var frame wire.GroupLateAcknowledgment
	if err := decode(&frame, body); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		c.countGroupRequest()
		sink.member.HandleLateAcknowledgment(&frame)
	}
	return nil
}

func (c *connection) handleGroupRunningCalls(body []byte) error {
	var frame wire.GroupRunningCalls
	if err := frame.Decode(body); err != nil {
		return err
	}
	c.Yield()
	if c.gateway.Groups != nil && c.CheckGroup(frame.Filter, frame.Name, 0, 0) == nil {
		c.gateway.Groups.RecordRunningCalls(&c.getFilters().runningCalls, c.computeWorkerID(frame.Slot), &frame)
	}
	return nil
}

func (c *connection) handleGroupCallEnd(body []byte) error {
	var frame wire.GroupCallEnd
	if err := frame.Decode(body); err != nil {
		return err
	}
	if err := checkCallCount(frame.Calls); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		c.countGroupRequest()
		sink.member.HandleLateFailures(frame.Failures)
		sink.member.EndCalls(frame.Calls)
	}
	return nil
}

func (c *connection) handleGroupKeepAlive(body []byte) error {
	var frame wire.GroupKeepAliveRequest
	if err := frame.Decode(body); err != nil {
		return err
	}
	if c.gateway.Groups != nil && c.CheckGroup(frame.Filter, frame.Name, 0, 0) == nil {
		c.countGroupRequest()
		budget := &c.getFilters().runningCalls
		c.gateway.Groups.KeepMemberAlive(budget, frame.Filter, frame.Name, c.computeWorkerID(frame.Slot))
	}
	return nil
}

func (c *connection) handleGroupCredit(body []byte) error {
	var frame wire.GroupCredit
	if err := frame.Decode(body); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		// The request costs work for every delivery in flight.
		if sink.member.CountBufferedBytes() > maxLightMemberBytes {
			c.Yield()
		} else {
			c.countGroupRequest()
		}
		sink.member.GrantCredit(int(frame.BatchSize), int(frame.Concurrency))
	}
	return nil
}

func (c *connection) handleLeaveGroup(body []byte) error {
	var frame wire.LeaveGroup
	if err := frame.Decode(body); err != nil {
		return err
	}
	if sink := c.filters.findMember(frame.ID); sink != nil {
		c.Yield()
		if frame.IsDrain {
			sink.member.Drain(nil)
			return nil
		}
		reason := group.Left
		if frame.HasFailed {
			reason = group.Failed
		}
		sink.member.Close(reason, func() { sink.sendEvent(wire.TypeGroupLeft) })
		c.filters.unsubscribe(frame.ID)
	}
	return nil
}

// close has no effect on a member that a LeaveGroup has closed.
func (k *memberSink) close() {
	k.member.Close(k.connection.GetMemberCloseReason(), nil)
	k.setBufferedBytes(0)
}

func (k *memberSink) sendEvent(frameType wire.Type) {
	if c := k.connection; !c.IsClosed() {
		event := wire.GroupEvent{
			Type: frameType, ID: k.id, AcceptsResults: true, AcceptsDrain: true, AcceptsLateAcknowledgments: true,
			IsCoordinated: k.isCoordinated,
		}
		if k.isCoordinated {
			event.MembershipStart = k.member.GetMembershipStart()
		}
		c.Conn.Commit(event.Append(c.Conn.Buffer(0)), stream.Normal)
	}
}

// ConfirmJoin implements group.Sink.
func (k *memberSink) ConfirmJoin() { k.sendEvent(wire.TypeGroupJoined) }

// DeliverGroupMessage implements group.Sink.
func (k *memberSink) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	c, content := k.connection, message.Content
	if k.isBlocked || c.IsClosed() {
		return group.Refused
	}
	if !k.checkCapacity() {
		k.isBlocked = true
		return group.Refused
	}
	message.ID, message.Content = k.id, nil
	buffer := c.BeginDelivery(len(message.Topic), len(content))
	c.FinishDelivery(wire.ExtendFrame(message.Append(buffer), len(buffer), len(content)), content)
	c.CountDelivery(len(content), func() string { return string(message.Topic) })
	return group.Sent
}

func (k *memberSink) setBatchLimit(limit uint32) {
	if c := k.connection; !c.IsClosed() {
		c.Conn.Commit((&wire.GroupBatchLimit{ID: k.id, Limit: limit}).Append(c.Conn.Buffer(0)), stream.Normal)
	}
}

// RecallShards implements group.Sink. The SDK of the previous release ignores the frame.
func (k *memberSink) RecallShards(shards wire.ShardList) {
	if c := k.connection; !c.IsClosed() {
		c.Conn.Commit((&wire.GroupRecall{ID: k.id, Shards: shards}).Append(c.Conn.Buffer(len(shards))), stream.Normal)
	}
}

// RecallTopics implements group.TopicWorker.
func (k *memberSink) RecallTopics(keys []wire.TopicKey) {
	for part := range slices.Chunk(keys, wire.MaxGroupCallCount) {
		if c := k.connection; !c.IsClosed() {
			c.Conn.Commit((&wire.GroupTopicRecall{ID: k.id, Keys: part}).Append(c.Conn.Buffer(0)), stream.Normal)
		}
	}
}

// ChangeAssignment implements group.TopicWorker.
func (k *memberSink) ChangeAssignment(change *wire.GroupAssignment) {
	if c := k.connection; !c.IsClosed() {
		change.ID = k.id
		c.Conn.Commit(change.Append(c.Conn.Buffer(0)), stream.Normal)
	}
}

// ConfirmResults implements group.TopicWorker.
func (k *memberSink) ConfirmResults(frameCount uint64) {
	if c := k.connection; !c.IsClosed() {
		c.Conn.Commit((&wire.GroupResultsStored{ID: k.id, FrameCount: frameCount}).Append(c.Conn.Buffer(0)), stream.Normal)
	}
}

// MeasureSilence implements group.TopicWorker.
func (k *memberSink) MeasureSilence() time.Duration { return k.connection.MeasureSilence() }

// ReportOversizeMessage implements group.Sink. No message is too large for the native protocol.
func (k *memberSink) ReportOversizeMessage(string, wire.Position) {}

func (k *memberSink) resume() {
	k.isBlocked = false
	k.member.Resume()
}

// HandleGroupFailure implements group.Sink.
func (k *memberSink) HandleGroupFailure(status wire.Status, detail string) {
	k.connection.filters.unsubscribe(k.id)
	k.connection.sendSubscribeFailure(k.id, status, detail)
}

// UpdateUsage implements group.Sink.
func (k *memberSink) UpdateUsage() { k.setBufferedBytes(k.member.CountBufferedBytes()) }

func (k *memberSink) setBufferedBytes(byteCount int) {
	k.connection.filters.memberBytes += byteCount - k.bufferedBytes
	k.bufferedBytes = byteCount
	k.connection.UpdateUsage()
}
