package wire

import "bytes"

const (
	// MaxRecordKeyBytes limits the key of a record.
	MaxRecordKeyBytes = 2 << 10
	// MaxRecordValueBytes limits the value of a record. It admits a will with the largest content.
	MaxRecordValueBytes = MaxClientBodyBytes
	// MaxRecordOwnerBytes admits a subject and a prefix.
	MaxRecordOwnerBytes = 2 * MaxPublisherBytes
)

// RecordVersion names one write of a keyed record. Versions are never reused, even across generations. The zero
// value means that there is no record.
type RecordVersion struct {
	// Epoch holds the generation, as that of a Position does.
	Epoch uint64
	// Sequence increases with each write within a generation, apart from InheritedVersionFlag.
	Sequence uint64
}

// IsZero reports whether v stands for no record.
func (v RecordVersion) IsZero() bool { return v == RecordVersion{} }

// IsInherited reports whether the record is a copy from an earlier generation, which may lack its last writes.
func (v RecordVersion) IsInherited() bool { return v.Sequence&InheritedVersionFlag != 0 }

// GetGeneration returns the generation of the record's shard.
func (v RecordVersion) GetGeneration() Generation { return GetGeneration(Position(v)) }

// RecordOperation selects what a RecordCommand does.
//
// The Result of an operation on a record has the RecordVersion afterwards in Position.
// A failed precondition gives StatusConflict. RecordGet and a conflict return the record's Value.
type RecordOperation uint8

// The record operations.
const (
	// RecordGet reads the record.
	RecordGet RecordOperation = iota
	// RecordPut creates or replaces the record. A delayed copy can overwrite a later write.
	RecordPut
	// RecordSwap is a RecordPut on the condition that the version is Expected; zero means no record.
	RecordSwap
	// RecordRenew is a RecordSwap that changes only the time to live, and needs a record. A time to
	// live of 0 expires the record at once, which publishes a will.
	RecordRenew
	// RecordDelete removes the record without publishing its will, if Expected is zero or its version.
	RecordDelete
	// RecordGetRetained encodes a GetRetainedCommand.
	RecordGetRetained
	// RecordListRetained returns the retained messages that match the filter Key, as a RetainedList in
	// order of topic name, starting after the name in Value.
	RecordListRetained
	// RecordGetOrStart is a RecordGet that, without a record, returns the start of the shard's stream in
	// Position: the generation as the epoch, and the offset as the sequence. The status is then
	// StatusUnknown if messages may precede that start, in this generation or an earlier one.
	RecordGetOrStart

	// RecordListRetainedBefore encodes a ListRetainedCommand.
	RecordListRetainedBefore
	// RecordFindPastEnd encodes a FindPastEndCommand.
	RecordFindPastEnd
	// RecordPin encodes a PinCommand.
	RecordPin
	// RecordEvictLease removes a group's lease record, or none if Expected is zero, on the condition of RecordSwap.
	// For TimeToLiveMillis, RecordGetOrStart then returns its cursor instead of the stream's start, and never that of
	// an earlier eviction.
	RecordEvictLease
	// RecordGetWithAge is a RecordGet whose value, if there is a record, starts with the milliseconds of log time since
	// the write of Value, in 8 bytes.
	RecordGetWithAge
	// RecordGetOrFence is a RecordGet that, without a record, returns a fence: Expected if that is a valid one, and
	// otherwise a new one.
	RecordGetOrFence
	// RecordDeleteFenced removes the record and invalidates the key's fences, unless there is a record whose version is
	// not Expected. It also drops the cursor of an evicted lease.
	RecordDeleteFenced
	// RecordSettlePublishes encodes a SettlePublishesCommand.
	RecordSettlePublishes
)

// SessionKeyPrefix starts the key of an MQTT session's record.
const SessionKeyPrefix = "mqtt/session/"

// TakeoverTopicPrefix starts the topics on which a gateway learns that one of its MQTT connections is replaced.
const TakeoverTopicPrefix = "$hivelane/takeover/"

// These flags of RecordCommand.WillFlags are for a record that is no will.
const (
	// RecordMarksExpiry makes the record leave a mark if it expires. A shard keeps only its latest marks, each until
	// the key has a record again.
	RecordMarksExpiry PublishFlags = 1 << 6
	// RecordChecksMark makes the write of a key with a mark give StatusConflict, with the zero version.
	RecordChecksMark PublishFlags = 1 << 5
)

// RecordGrowsOptionally is a flag of the RecordCommand.WillFlags of a record that is no will. Its writer can do with a
// smaller value, so a leader refuses the growth as soon as memory is scarce. Apply only stores the flag.
const RecordGrowsOptionally PublishFlags = 1 << 4

// WillFenced is a flag of RecordCommand.WillFlags. A WillFence then follows the Content in Value.
const WillFenced PublishFlags = 1 << 7

// WillFence makes a will a publish of Producer, so that its topic accepts no counter up to Counter afterwards.
type WillFence struct {
	Producer, Counter uint64
	// Session is equal for all wills of a client. A session that has ended gets a new Producer, so the creation of
	// a will publishes those of its Session with another one.
	Session uint64
}

// Append appends the fence.
func (f WillFence) Append(buffer []byte) []byte {
	return AppendUint64(AppendUint64(AppendUint64(buffer, f.Producer), f.Counter), f.Session)
}

// SplitWillFence separates the Value of a will with WillFenced. The fence is zero if value has no room for one.
func SplitWillFence(value []byte) (content []byte, fence WillFence) {
	const fenceBytes = 24
	contentBytes := len(value) - fenceBytes
	if contentBytes < 0 || new(Content).Decode(value[:contentBytes]) != nil {
		return value, WillFence{}
	}
	r := NewReader(value[contentBytes:])
	return value[:contentBytes], WillFence{Producer: r.ReadUint64(), Counter: r.ReadUint64(), Session: r.ReadUint64()}
}

// RecordCommand operates on a keyed record of the shard to which it is proposed. Keys are independent
// of topic names; each user of records has its own key prefix.
type RecordCommand struct {
	Operation RecordOperation
	// Request makes a write idempotent: if it is not zero and equals that of the record's latest write,
	// the command is acknowledged with no effect. The writer draws it at random for each write.
	Request  uint64
	Expected RecordVersion
	// TimeToLiveMillis counts from the write, in log time. 0 keeps a written record until it is deleted.
	TimeToLiveMillis uint64
	Key              []byte
	// Owner is a prefix, a "/" and an encoded fairshare.Principal, or empty. It is charged for what the
	// command creates: a record, a pin or a topic's record. A write gives StatusSubjectQuota if the
	// owner would exceed its share of the shard's records, or a MaxOwnedCount that is not 0.
	Owner         []byte
	MaxOwnedCount uint32
	// WillTopic, a topic of the same shard, makes the record a will: when it expires, Value, an encoded
	// Content, is published there once with WillFlags and with its timestamp advanced by the record's
	// age. An empty record stays for as long as a delayed RecordSwap could create it again.
	WillTopic []byte
	WillFlags PublishFlags
	// Filter says that the record holds a cursor of that filter. A written record
	// keeps its first filter, whose gaps are exact for as long as the record exists. With RecordGetOrStart, the start
	// follows what rules have expired of the filter, and the value with StatusUnknown is its GapReceipt.
	Filter []byte
	// Hold defers the time to live of a written or renewed record until that hold ends.
	Hold Hold
	// ReplacedWill ends if the command writes its record, and only then.
	ReplacedWill ReplacedWill
	Value        []byte
}

// replacingOperation is an escape in the encoded Operation, which ReplacedWill and the rest of the Operation follow.
const replacingOperation RecordOperation = 0xfd

// heldOperation is an escape in the encoded Operation, which Hold and the rest of the Operation follow.
const heldOperation RecordOperation = 0xfe

// filteredOperation is an escape in the encoded Operation, which Filter and the Operation follow.
const filteredOperation RecordOperation = 0xff

// Append appends the command with its kind.
func (c *RecordCommand) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(CommandRecord))
	if replaced := c.ReplacedWill; len(replaced.Key) > 0 || replaced.IsDue || c.Operation == replacingOperation {
		buffer = AppendBool(AppendBytes16(append(buffer, byte(replacingOperation)), replaced.Key), replaced.IsDue)
	}
	if c.Hold != (Hold{}) || c.Operation == heldOperation {
		buffer = c.Hold.Append(append(buffer, byte(heldOperation)))
	}
	if len(c.Filter) > 0 || c.Operation == filteredOperation {
		buffer = AppendBytes16(append(buffer, byte(filteredOperation)), c.Filter)
	}
	buffer = AppendPosition(AppendUint64(append(buffer, byte(c.Operation)), c.Request), Position(c.Expected))
	buffer = AppendBytes16(AppendBytes16(AppendUint64(buffer, c.TimeToLiveMillis), c.Key), c.WillTopic)
	buffer = AppendUint32(AppendBytes16(buffer, c.Owner), c.MaxOwnedCount)
	return append(append(buffer, byte(c.WillFlags)), c.Value...)
}

// Decode parses a command, including its kind.
func (c *RecordCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.Operation, c.Filter, c.Hold, c.ReplacedWill = RecordOperation(r.ReadUint8()), nil, Hold{}, ReplacedWill{}
	if c.Operation == replacingOperation {
		c.ReplacedWill, c.Operation = ReplacedWill{r.ReadBytes16(), r.ReadBool()}, RecordOperation(r.ReadUint8())
	}
	if c.Operation == heldOperation {
		c.Hold, c.Operation = r.ReadHold(), RecordOperation(r.ReadUint8())
	}
	if c.Operation == filteredOperation {
		c.Filter, c.Operation = r.ReadBytes16(), RecordOperation(r.ReadUint8())
	}
	c.Request, c.Expected = r.ReadUint64(), RecordVersion(r.ReadPosition())
	c.TimeToLiveMillis, c.Key, c.WillTopic = r.ReadUint64(), r.ReadBytes16(), r.ReadBytes16()
	c.Owner, c.MaxOwnedCount = r.ReadBytes16(), r.ReadUint32()
	c.WillFlags, c.Value = PublishFlags(r.ReadUint8()), r.ReadRest()
	return r.Finish("record command")
}

// RetainedMessage is a topic's latest message that was published with PublishRetain.
type RetainedMessage struct {
	Topic    []byte
	Position Position
	// Content is an encoded Content.
	Content []byte
}

// Append appends the message.
func (m *RetainedMessage) Append(buffer []byte) []byte {
	return AppendBytes32(AppendPosition(AppendBytes16(buffer, m.Topic), m.Position), m.Content)
}

// ReadRetainedMessage returns the next RetainedMessage.
func (r *Reader) ReadRetainedMessage() RetainedMessage {
	return RetainedMessage{Topic: r.ReadBytes16(), Position: r.ReadPosition(), Content: r.ReadBytes32()}
}

// RetainedList is one page of retained messages. An empty list is encoded as no bytes.
type RetainedList struct {
	// ContinueAfter is the AfterTopic of the next ListRetainedCommand, or empty on the last page. An earlier
	// page can have no messages.
	ContinueAfter []byte
	Messages      []RetainedMessage
	// SkippedCount is the number of topics that the shard has compared and not listed.
	SkippedCount uint16
	// MayLackMessages means that the shard may have lost a retained message that matches. It needs Version7.
	MayLackMessages bool
}

// skippedCountMarker precedes a SkippedCount other than 0. No ContinueAfter has that length.
const skippedCountMarker = "\xff\xff"

// Append appends the list.
func (l *RetainedList) Append(buffer []byte) []byte {
	if l.MayLackMessages {
		buffer = append(buffer, lackingListMarker...)
	}
	if l.SkippedCount > 0 {
		buffer = AppendUint16(append(buffer, skippedCountMarker...), l.SkippedCount)
	}
	if len(l.ContinueAfter)+len(l.Messages) > 0 {
		buffer = AppendBytes16(buffer, l.ContinueAfter)
	}
	for index := range l.Messages {
		buffer = l.Messages[index].Append(buffer)
	}
	return buffer
}

// Decode parses the Value of a Result.
func (l *RetainedList) Decode(value []byte) error {
	value, l.MayLackMessages = bytes.CutPrefix(value, []byte(lackingListMarker))
	value, hasSkippedCount := bytes.CutPrefix(value, []byte(skippedCountMarker))
	r := NewReader(value)
	l.ContinueAfter, l.Messages, l.SkippedCount = nil, l.Messages[:0], 0
	if hasSkippedCount {
		l.SkippedCount = r.ReadUint16()
	}
	if r.HasMore() {
		l.ContinueAfter = r.ReadBytes16()
	}
	for r.HasMore() {
		l.Messages = append(l.Messages, r.ReadRetainedMessage())
	}
	return r.Finish("retained message list")
}
