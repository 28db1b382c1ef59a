package wire

import (
	"fmt"
	"strings"
	"time"
)

// The frames of consumer groups. A JoinGroup has TypeSubscribeFilter.
const (
	// TypeGroupJoined and TypeGroupLeft have only the subscription's ID, as a GroupEvent.
	TypeGroupJoined Type = 40 + iota
	TypeGroupLeft
	TypeGroupMessage
	TypeGroupAcknowledgment
	TypeLeaveGroup
)

const (
	// MaxGroupNameBytes limits the name of a consumer group.
	MaxGroupNameBytes = 128
	// DefaultGroupTimeout is how long a member may go without an acknowledgment while it has messages.
	DefaultGroupTimeout = 30 * time.Second
	// MinGroupTimeout and MaxGroupTimeout bound that time.
	MinGroupTimeout = 100 * time.Millisecond
	MaxGroupTimeout = time.Hour
	// DefaultMaxAttemptCount is the number of failed deliveries after which a message is a dead letter.
	DefaultMaxAttemptCount = 5
	// MinMaxAttemptCount is the lowest limit. A first failure counts for all of a member's messages.
	MinMaxAttemptCount = 2

	// startGroup takes the place of SubscribeFilter.Start.
	startGroup = 128
)

// ValidateGroupName checks that name can be one level of a topic.
func ValidateGroupName(name string) error {
	if name == "" || len(name) > MaxGroupNameBytes || strings.Contains(name, "/") || ValidateTopic([]byte(name)) != nil {
		return fmt.Errorf("group name is %.200q, expected 1 to %d bytes of UTF-8 without a leading $, a control character, /, + or #", name, MaxGroupNameBytes)
	}
	return nil
}

// FormatDeadLetterTopic returns the topic for the messages that a group gives up.
func FormatDeadLetterTopic(group string) string { return "dead-letter/" + group }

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
}

// IsJoinGroup reports whether the body of a TypeSubscribeFilter frame is a JoinGroup.
func IsJoinGroup(body []byte) bool { return len(body) > 4 && body[4] == startGroup }

// Append appends the frame.
func (f *JoinGroup) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribeFilter)
	buffer = AppendUint32(append(AppendUint32(buffer, f.ID), startGroup), f.TimeoutMillis)
	buffer = AppendUint16(AppendUint16(buffer, f.MaxAttemptCount), f.Slot)
	return EndFrame(AppendBytes16(AppendBytes16(buffer, f.Filter), f.Name), start)
}

// Decode parses the frame's body.
func (f *JoinGroup) Decode(body []byte) error {
	r := NewReader(body)
	f.ID = r.ReadUint32()
	r.ReadUint8()
	f.TimeoutMillis, f.MaxAttemptCount, f.Slot = r.ReadUint32(), r.ReadUint16(), r.ReadUint16()
	f.Filter, f.Name = r.ReadString(), r.ReadString()
	return r.Finish("join group frame")
}

// GroupEvent answers a JoinGroup or a LeaveGroup.
type GroupEvent struct {
	Type Type
	ID   uint32
}

// Append appends the frame.
func (f *GroupEvent) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, f.Type)
	return EndFrame(AppendUint32(buffer, f.ID), start)
}

// GroupMessage delivers a message to a member, or a gap notice if Gap is not GapNone.
type GroupMessage struct {
	ID uint32
	// Sequence counts the member's deliveries from 1.
	Sequence uint64
	Shard    ShardID
	// Token is the fencing token: it is higher for each later holder of the shard's lease.
	Token Position
	// Attempt is 1 plus the number of members that failed while they had the message.
	Attempt  uint16
	Gap      GapReason
	Position Position
	Topic    []byte
	// Content is an encoded Content.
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
}

// Append appends the frame.
func (f *LeaveGroup) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeLeaveGroup)
	return EndFrame(AppendBool(AppendUint32(buffer, f.ID), f.HasFailed), start)
}

// Decode parses the frame's body.
func (f *LeaveGroup) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.HasFailed = r.ReadUint32(), r.ReadBool()
	return r.Finish("leave group frame")
}
