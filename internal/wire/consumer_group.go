package wire

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"time"
)

// The frames of consumer groups. A JoinGroup has TypeSubscribeFilter.
const (
	// TypeGroupJoined and TypeGroupLeft are the types of a GroupEvent.
	TypeGroupJoined Type = 40 + iota
	TypeGroupLeft
	TypeGroupMessage
	TypeGroupAcknowledgment
	TypeLeaveGroup
	// A client sends TypeGroupCredit and TypeGroupResult only after a GroupEvent with AcceptsResults.
	TypeGroupCredit
	TypeGroupResult
	TypeGroupRecall
	// TypeGroupLateAcknowledgment needs a GroupEvent with AcceptsLateAcknowledgments.
	TypeGroupLateAcknowledgment
	// TypeGroupRunningCalls needs a Welcome with AcceptsRunningCalls.
	TypeGroupRunningCalls
)

const (
	// MaxGroupNameBytes limits the name of a consumer group.
	MaxGroupNameBytes = 128
	// DefaultGroupTimeout is how long a member may go without an acknowledgment while it has messages.
	DefaultGroupTimeout = 30 * time.Second
	// MinGroupTimeout and MaxGroupTimeout bound that time.
	MinGroupTimeout = 100 * time.Millisecond
	MaxGroupTimeout = time.Hour
	// DefaultMaxAttemptCount is the number of failed deliveries after which a message can be a dead letter.
	DefaultMaxAttemptCount = 5
	// MinGroupFailureDuration is the time for which it must also have failed, unless the limit is below the default.
	MinGroupFailureDuration = 20 * time.Second
	// MinMaxAttemptCount is the lowest limit. A first failure counts for all of a member's messages.
	MinMaxAttemptCount = 2
	// MaxMaxAttemptCount is the highest limit.
	MaxMaxAttemptCount = math.MaxInt16
	// MaxGroupConcurrency limits the calls of one member at a time.
	MaxGroupConcurrency = 8192
	// MaxGroupRetryDelay limits the delay that a handler can request.
	MaxGroupRetryDelay = time.Hour
	// MaxGroupBatchBytes ends a batch. A gateway keeps twice as much in flight.
	MaxGroupBatchBytes = 4 << 20

	// startGroup takes the place of SubscribeFilter.Start.
	startGroup = 128

	deadLetterPrefix = "dead-letter/"
)

// ValidateGroupName checks that name can be one level of a topic.
func ValidateGroupName(name string) error {
	if name == "" || len(name) > MaxGroupNameBytes || strings.Contains(name, "/") || ValidateTopic([]byte(name)) != nil {
		return fmt.Errorf("group name is %.200q, expected 1 to %d bytes of UTF-8 without a leading $, a control character, /, + or #", name, MaxGroupNameBytes)
	}
	return nil
}

// ValidateGroupLimits checks a member's timeout and attempt limit.
func ValidateGroupLimits(timeout time.Duration, maxAttemptCount int) error {
	switch {
	case timeout < MinGroupTimeout || timeout > MaxGroupTimeout:
		return fmt.Errorf("group timeout is %v, expected %v to %v", timeout, MinGroupTimeout, MaxGroupTimeout)
	case maxAttemptCount < MinMaxAttemptCount || maxAttemptCount > MaxMaxAttemptCount:
		return fmt.Errorf("attempt limit is %d, expected %d to %d", maxAttemptCount, MinMaxAttemptCount, MaxMaxAttemptCount)
	}
	return nil
}

// FormatDeadLetterTopic returns the first two levels of the topics of a group's dead letters. They do not count
// toward MaxTopicBytes, because a shortened topic would match other permissions than its message did.
func FormatDeadLetterTopic(group string) string { return deadLetterPrefix + group }

// CutDeadLetterPrefix returns TOPIC for a name of the form dead-letter/NAME/TOPIC, and otherwise name and false.
func CutDeadLetterPrefix(name []byte) (topic []byte, found bool) {
	rest, hasPrefix := bytes.CutPrefix(name, []byte(deadLetterPrefix))
	group, topic, hasTopic := bytes.Cut(rest, []byte("/"))
	if !hasPrefix || !hasTopic || len(group) > MaxGroupNameBytes {
		return name, false
	}
	return topic, true
}

// JoinGroup makes a subscription a member of the consumer group of Filter and Name. It has the layout of a
// SubscribeFilter with an unknown Start, so a gateway without groups refuses it and keeps the connection.
type JoinGroup struct {
	ID              uint32
	TimeoutMillis   uint32
	MaxAttemptCount uint16
	// Slot and the producer ID identify the member across connections. A join replaces that member.
	Slot   uint16
	Filter string
	Name   string
	// AcceptsShardLists is absent from the frames of earlier SDKs, which read one shard from a gap notice.
	AcceptsShardLists bool
	// OrdersByTopic offers the frames from TypeGroupAssignment on. RunningCalls are those of earlier joins that have not
	// been reported.
	OrdersByTopic bool
	RunningCalls  []GroupCall
	// AcceptsBatchLimits and TimesCalls are absent from the frames of earlier SDKs. The former promises to obey a
	// GroupBatchLimit. The latter promises a GroupResult for each call that exceeds the timeout.
	AcceptsBatchLimits, TimesCalls bool
}

// IsJoinGroup reports whether the body of a TypeSubscribeFilter frame is a JoinGroup.
func IsJoinGroup(body []byte) bool { return len(body) > 4 && body[4] == startGroup }

// Append appends the frame.
func (f *JoinGroup) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribeFilter)
	buffer = AppendUint32(append(AppendUint32(buffer, f.ID), startGroup), f.TimeoutMillis)
	buffer = AppendUint16(AppendUint16(buffer, f.MaxAttemptCount), f.Slot)
	buffer = AppendBytes16(AppendBytes16(buffer, f.Filter), f.Name)
	buffer = AppendBool(AppendBool(buffer, f.AcceptsShardLists), f.OrdersByTopic)
	buffer = AppendBool(AppendGroupCalls(buffer, f.RunningCalls), f.AcceptsBatchLimits)
	return EndFrame(AppendBool(buffer, f.TimesCalls), start)
}

// Decode parses the frame's body.
func (f *JoinGroup) Decode(body []byte) error {
	r := NewReader(body)
	f.ID = r.ReadUint32()
	r.ReadUint8()
	f.TimeoutMillis, f.MaxAttemptCount, f.Slot = r.ReadUint32(), r.ReadUint16(), r.ReadUint16()
	f.Filter, f.Name = r.ReadString(), r.ReadString()
	f.AcceptsShardLists = r.HasMore() && r.ReadBool()
	f.OrdersByTopic = r.HasMore() && r.ReadBool()
	if f.RunningCalls = nil; r.HasMore() {
		f.RunningCalls = r.ReadGroupCalls()
	}
	f.AcceptsBatchLimits = r.HasMore() && r.ReadBool()
	f.TimesCalls = r.HasMore() && r.ReadBool()
	return r.Finish("join group frame")
}

// GroupEvent answers a JoinGroup or a LeaveGroup.
type GroupEvent struct {
	Type Type
	ID   uint32
	// AcceptsResults is absent from the frames of earlier SDKs, which accept only GroupAcknowledgment.
	AcceptsResults bool
	// AcceptsDrain is absent from the frames of a gateway that ignores LeaveGroup.IsDrain.
	AcceptsDrain bool
	// AcceptsLateAcknowledgments is absent from the frames of earlier SDKs.
	AcceptsLateAcknowledgments bool
	// IsCoordinated accepts JoinGroup.OrdersByTopic. Otherwise the worker has one call per shard.
	IsCoordinated bool
	// MembershipStart is set with IsCoordinated. Lower fencing tokens are from before the worker has last been removed.
	MembershipStart Position
}

// Append appends the frame.
func (f *GroupEvent) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, f.Type)
	buffer = AppendBool(AppendBool(AppendUint32(buffer, f.ID), f.AcceptsResults), f.AcceptsDrain)
	buffer = AppendBool(AppendBool(buffer, f.AcceptsLateAcknowledgments), f.IsCoordinated)
	if !f.MembershipStart.IsZero() {
		buffer = AppendPosition(buffer, f.MembershipStart)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *GroupEvent) Decode(body []byte) error {
	r := NewReader(body)
	f.ID = r.ReadUint32()
	f.AcceptsResults = r.HasMore() && r.ReadBool()
	f.AcceptsDrain = r.HasMore() && r.ReadBool()
	f.AcceptsLateAcknowledgments = r.HasMore() && r.ReadBool()
	f.IsCoordinated = r.HasMore() && r.ReadBool()
	if f.MembershipStart = (Position{}); r.HasMore() {
		f.MembershipStart = r.ReadPosition()
	}
	return r.Finish("group event frame")
}

// ShardList is an encoded list of shards.
type ShardList []byte

// Add appends one shard.
func (l ShardList) Add(shard ShardID) ShardList { return AppendUint16(l, uint16(shard)) }

// All is an iterator over the shards.
func (l ShardList) All(yield func(ShardID) bool) {
	for r := NewReader(l[:len(l)&^1]); r.HasMore(); {
		if !yield(ShardID(r.ReadUint16())) {
			return
		}
	}
}

// GroupMessage delivers a message to a member, or a gap notice if Gap is not GapNone.
type GroupMessage struct {
	ID uint32
	// Sequence counts the member's deliveries from 1.
	Sequence uint64
	Shard    ShardID
	// Token is the fencing token: it is higher for each later owner of the shard.
	Token Position
	// Attempt is 1 plus the number of failed attempts.
	Attempt  uint16
	Gap      GapReason
	Position Position
	Topic    []byte
	// Content is an encoded Content. In a gap notice it is the ShardList of all affected shards, including Shard.
	Content []byte
}

// Append appends the frame.
func (f *GroupMessage) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupMessage)
	buffer = AppendPosition(AppendUint16(AppendUint64(AppendUint32(buffer, f.ID), f.Sequence), uint16(f.Shard)), f.Token)
	buffer = AppendPosition(append(AppendUint16(buffer, f.Attempt), byte(f.Gap)), f.Position)
	return EndFrame(append(AppendBytes16(buffer, f.Topic), f.Content...), start)
}

// Decode parses the frame's body.
func (f *GroupMessage) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Sequence, f.Shard, f.Token = r.ReadUint32(), r.ReadUint64(), ShardID(r.ReadUint16()), r.ReadPosition()
	f.Attempt, f.Gap, f.Position = r.ReadUint16(), GapReason(r.ReadUint8()), r.ReadPosition()
	f.Topic, f.Content = r.ReadBytes16(), r.ReadRest()
	return r.Finish("group message frame")
}

// GetGapShards returns the shards of a gap notice. Earlier gateways send no list.
func (f *GroupMessage) GetGapShards() ShardList {
	if len(f.Content) == 0 {
		return ShardList(nil).Add(f.Shard)
	}
	return f.Content
}

// GroupAcknowledgment acknowledges a member's deliveries up to and including Sequence.
type GroupAcknowledgment struct {
	ID       uint32
	Sequence uint64
}

// Append appends the frame.
func (f *GroupAcknowledgment) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupAcknowledgment)
	return EndFrame(AppendUint64(AppendUint32(buffer, f.ID), f.Sequence), start)
}

// Decode parses the frame's body.
func (f *GroupAcknowledgment) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Sequence = r.ReadUint32(), r.ReadUint64()
	return r.Finish("group acknowledgment frame")
}

// LeaveGroup gives a member's unacknowledged messages to other members. TypeGroupLeft answers it once the
// acknowledgments are committed.
type LeaveGroup struct {
	ID uint32
	// HasFailed counts a failed attempt for those messages, as the end of the connection does.
	HasFailed bool
	// IsDrain only announces the leave, and has no answer: each shard moves once its deliveries have results.
	IsDrain bool
}

// Append appends the frame.
func (f *LeaveGroup) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeLeaveGroup)
	return EndFrame(AppendBool(AppendBool(AppendUint32(buffer, f.ID), f.HasFailed), f.IsDrain), start)
}

// Decode parses the frame's body.
func (f *LeaveGroup) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.HasFailed = r.ReadUint32(), r.ReadBool()
	f.IsDrain = r.HasMore() && r.ReadBool()
	return r.Finish("leave group frame")
}

// GroupCredit describes a member's handler. The gateway keeps enough deliveries in flight to fill its calls.
type GroupCredit struct {
	ID uint32
	// BatchSize is the most messages in one call, and Concurrency the most calls at a time.
	BatchSize   uint32
	Concurrency uint16
}

// Append appends the frame.
func (f *GroupCredit) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupCredit)
	return EndFrame(AppendUint16(AppendUint32(AppendUint32(buffer, f.ID), f.BatchSize), f.Concurrency), start)
}

// Decode parses the frame's body.
func (f *GroupCredit) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.BatchSize, f.Concurrency = r.ReadUint32(), r.ReadUint32(), r.ReadUint16()
	if err := r.Finish("group credit frame"); err != nil || f.BatchSize > 0 && f.Concurrency > 0 {
		return err
	}
	return fmt.Errorf("%w group credit frame: batch size is %d and concurrency %d, expected at least 1",
		ErrMalformed, f.BatchSize, f.Concurrency)
}

// GroupOutcome is what a member did with a delivery.
type GroupOutcome uint8

const (
	// GroupAcknowledged means that the handler succeeded.
	GroupAcknowledged GroupOutcome = 1 + iota
	// GroupReturned means that the member does not call the handler. It counts no attempt.
	GroupReturned
	// GroupFailed counts a failed attempt. The member then returns the shard's deliveries until a GroupRecall.
	GroupFailed
)

// GroupResult gives the outcome of the deliveries FirstSequence to LastSequence.
type GroupResult struct {
	ID                          uint32
	Outcome                     GroupOutcome
	FirstSequence, LastSequence uint64

	// The remaining fields apply to GroupFailed. A DelayMillis of 0 selects the gateway's backoff.
	DelayMillis uint32
	// StartedSequence is the highest sequence that a handler had received at the failure.
	StartedSequence uint64
	// IsSingle means that the failed call had one message.
	IsSingle bool
	// CallSize is the number of messages in the failed call, whose frames are consecutive. Earlier SDKs omit it.
	CallSize uint32
	// HasTimedOut means that the call has exceeded the member's timeout, and is still running.
	HasTimedOut bool
}

// Append appends the frame.
func (f *GroupResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupResult)
	buffer = append(AppendUint32(buffer, f.ID), byte(f.Outcome))
	buffer = AppendUint64(AppendUint64(buffer, f.FirstSequence), f.LastSequence)
	buffer = AppendBool(AppendUint64(AppendUint32(buffer, f.DelayMillis), f.StartedSequence), f.IsSingle)
	if f.CallSize != 0 || f.HasTimedOut {
		buffer = AppendBool(AppendUint32(buffer, f.CallSize), f.HasTimedOut)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *GroupResult) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Outcome = r.ReadUint32(), GroupOutcome(r.ReadUint8())
	f.FirstSequence, f.LastSequence = r.ReadUint64(), r.ReadUint64()
	f.DelayMillis, f.StartedSequence, f.IsSingle = r.ReadUint32(), r.ReadUint64(), r.ReadBool()
	if f.CallSize, f.HasTimedOut = 0, false; r.HasMore() {
		f.CallSize, f.HasTimedOut = r.ReadUint32(), r.ReadBool()
	}
	if err := r.Finish("group result frame"); err != nil || GroupAcknowledged <= f.Outcome && f.Outcome <= GroupFailed {
		return err
	}
	return fmt.Errorf("%w group result frame: outcome is %d, expected %d to %d",
		ErrMalformed, f.Outcome, GroupAcknowledged, GroupFailed)
}

// GroupRecall asks a member to return the deliveries of Shards that no handler has received. Each of those
// shards gets no further delivery until all of its deliveries have a result.
type GroupRecall struct {
	ID     uint32
	Shards ShardList
}

// Append appends the frame.
func (f *GroupRecall) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGroupRecall)
	return EndFrame(append(AppendUint32(buffer, f.ID), f.Shards...), start)
}

// Decode parses the frame's body. Shards aliases it.
func (f *GroupRecall) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Shards = r.ReadUint32(), r.ReadRest()
	return r.Finish("group recall frame")
}
