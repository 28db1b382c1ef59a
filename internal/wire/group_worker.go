package wire

import (
	"slices"
	"time"
)

// The frames of a worker that orders its calls by topic: one whose JoinGroup has OrdersByTopic, and whose GroupEvent
// has IsCoordinated.
const (
	TypeGroupAssignment Type = 50 + iota
	TypeGroupTopicRecall
	TypeGroupCallEnd
	// TypeGroupKeepAlive and TypeGroupHeartbeat need a Welcome with a Machine. The latter has no body and no answer.
	TypeGroupKeepAlive
	TypeGroupHeartbeat
	TypeGroupResultsStored
	// TypeGroupKeyedLateAcknowledgment is that of a GroupLateAcknowledgment with Keys.
	TypeGroupKeyedLateAcknowledgment
	TypeGroupBatchLimit
	// TypeGroupGatewayDrain is the type of a GroupEvent. The gateway is stopping, and starts no further delivery. It
	// waits for the running calls, unless the worker takes them to another gateway.
	TypeGroupGatewayDrain
)

const (
	// Such a worker sends some frame every GroupHeartbeatInterval, and is replaced after GroupWorkerLiveness without one.
	GroupHeartbeatInterval = 250 * time.Millisecond
	GroupWorkerLiveness    = 1500 * time.Millisecond
)

// LimitGroupCalls replaces more than MaxGroupCallCount calls with their whole shards. It may modify calls.
func LimitGroupCalls(calls []GroupCall) []GroupCall {
	if len(calls) <= MaxGroupCallCount {
		return calls
	}
	for index := range calls {
		calls[index].Key = WholeShardKey
	}
	slices.SortFunc(calls, GroupCall.Compare)
	return slices.Compact(calls)
}

// ShardTenure has the first fencing token under which a worker has had a shard without interruption, or zero if it has
// lost the shard.
type ShardTenure struct {
	Shard  ShardID
	Tenure Position
}

// GroupAssignment has changes of a member's shards, in order.
type GroupAssignment struct {
	ID     uint32
	Shards []ShardTenure
	// IsComplete means that the join has been told of all its shards, so the worker has lost any other.
	IsComplete bool
}

// Append appends the frame.
func (f *GroupAssignment) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupAssignment)
	buffer = AppendBool(AppendUint32(buffer, f.ID), f.IsComplete)
	return EndFrame(appendList(buffer, f.Shards, func(changed *ShardTenure, buffer []byte) []byte {
		return AppendPosition(AppendUint16(buffer, uint16(changed.Shard)), changed.Tenure)
	}), start)
}

// Decode parses the frame's body.
func (f *GroupAssignment) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.IsComplete = r.ReadUint32(), r.ReadBool()
	f.Shards = readList(&r, func(r *Reader) ShardTenure { return ShardTenure{ShardID(r.ReadUint16()), r.ReadPosition()} })
	return r.Finish("group assignment frame")
}

// GroupTopicRecall is GroupRecall for topics.
type GroupTopicRecall struct {
	ID   uint32
	Keys []TopicKey
}

// Append appends the frame.
func (f *GroupTopicRecall) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupTopicRecall)
	return EndFrame(appendList(AppendUint32(buffer, f.ID), f.Keys, appendNumber), start)
}

// Decode parses the frame's body.
func (f *GroupTopicRecall) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Keys = r.ReadUint32(), readList(&r, readNumber[TopicKey])
	return r.Finish("group topic recall frame")
}

// GroupBatchLimit applies to the join's messages up to the next such frame. Unless Limit is 0, a call takes at most
// Limit of them, and none with another limit. A topic's deliveries without a result have the same limit.
type GroupBatchLimit struct {
	ID, Limit uint32
}

// Append appends the frame.
func (f *GroupBatchLimit) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupBatchLimit)
	return EndFrame(AppendUint32(AppendUint32(buffer, f.ID), f.Limit), start)
}

// Decode parses the frame's body.
func (f *GroupBatchLimit) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Limit = r.ReadUint32(), r.ReadUint32()
	return r.Finish("group batch limit frame")
}

// GroupCallEnd ends some of JoinGroup.RunningCalls. It follows the GroupLateAcknowledgment of those that succeeded.
type GroupCallEnd struct {
	ID    uint32
	Calls []GroupCall
	// Failures precede the end of their calls. A gateway of an earlier release ignores them.
	Failures LateFailures
}

// Append appends the frame.
func (f *GroupCallEnd) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupCallEnd)
	return EndFrame(append(AppendGroupCalls(AppendUint32(buffer, f.ID), f.Calls), f.Failures...), start)
}

// Decode parses the frame's body.
func (f *GroupCallEnd) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Calls, f.Failures = r.ReadUint32(), r.ReadGroupCalls(), r.ReadRest()
	return r.Finish("group call end frame")
}

// GroupResultsStored confirms that the coordinator has stored the first FrameCount of a join's GroupResult and
// GroupLateAcknowledgment frames.
type GroupResultsStored struct {
	ID         uint32
	FrameCount uint64
}

// Append appends the frame.
func (f *GroupResultsStored) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupResultsStored)
	return EndFrame(AppendUint64(AppendUint32(buffer, f.ID), f.FrameCount), start)
}

// Decode parses the frame's body.
func (f *GroupResultsStored) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.FrameCount = r.ReadUint32(), r.ReadUint64()
	return r.Finish("group results stored frame")
}

// GroupKeepAliveRequest is a sign of life of a member that has joined through another connection. It has no answer.
type GroupKeepAliveRequest struct {
	// Slot is that of the JoinGroup.
	Slot         uint16
	Filter, Name string
}

// Append appends the frame.
func (f *GroupKeepAliveRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupKeepAlive)
	return EndFrame(AppendBytes16(AppendBytes16(AppendUint16(buffer, f.Slot), f.Filter), f.Name), start)
}

// Decode parses the frame's body.
func (f *GroupKeepAliveRequest) Decode(body []byte) error {
	r := NewReader(body)
	f.Slot, f.Filter, f.Name = r.ReadUint16(), r.ReadString(), r.ReadString()
	return r.Finish("group keepalive frame")
}
