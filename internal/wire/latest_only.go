package wire

import "fmt"

// The values of a parameter or property that selects a delivery mode.
const (
	DeliveryAll    = "all"
	DeliveryLatest = "latest"
)

// ParseDelivery returns an error that continues a sentence about the parameter.
func ParseDelivery(mode string) (isLatestOnly bool, err error) {
	if mode != DeliveryAll && mode != DeliveryLatest {
		return false, fmt.Errorf("is %.16q, expected %s or %s", mode, DeliveryAll, DeliveryLatest)
	}
	return mode == DeliveryLatest, nil
}

// The client frames of latest-only subscriptions. A gateway announces them with Welcome.AcceptsLatestOnly.
const (
	TypeSubscribeLatest Type = 37 + iota
	TypeLatestMessage
	TypeLatestAcknowledgment
)

// TypeLatestScan is a frame from egress to a broker.
const TypeLatestScan Type = 167

// SubscribeLatest opens a latest-only subscription. Its messages are LatestMessage frames, and its other frames are
// those of an ordinary subscription.
type SubscribeLatest struct {
	// Request is a Subscribe frame with StartAfter or StartLatest, or a SubscribeFilter frame with StartEarliest and no
	// checkpoint.
	Request RawFrame
}

// Append appends the frame.
func (f *SubscribeLatest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribeLatest)
	return EndFrame(f.Request.append(buffer), start)
}

// Decode parses the frame's body.
func (f *SubscribeLatest) Decode(body []byte) error {
	r := NewReader(body)
	f.Request = r.readRawFrame()
	return r.Finish("latest-only subscribe frame")
}

// LatestMessage delivers the newest message of a topic. Topic, End and Resume are zero unless the subscription is to a
// filter.
type LatestMessage struct {
	ID    uint32
	Shard ShardID
	// End is the cursor after the message. Resume is the subscription's new cursor, which precedes End while the gateway
	// holds an earlier message of another topic.
	End, Resume ShardCursor
	Position    Position
	Topic       []byte
	// Content is an encoded Content.
	Content []byte
}

// Append appends the frame.
func (f *LatestMessage) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeLatestMessage)
	buffer = AppendBytes16(AppendPosition(AppendUint32(buffer, f.ID), f.Position), f.Topic)
	if len(f.Topic) > 0 {
		buffer = f.Resume.append(f.End.append(AppendUint16(buffer, uint16(f.Shard))))
	}
	return EndFrame(append(buffer, f.Content...), start)
}

// Decode parses the frame's body.
func (f *LatestMessage) Decode(body []byte) error {
	r := NewReader(body)
	*f = LatestMessage{ID: r.ReadUint32(), Position: r.ReadPosition(), Topic: r.ReadBytes16()}
	if len(f.Topic) > 0 {
		f.Shard, f.End, f.Resume = ShardID(r.ReadUint16()), r.readShardCursor(), r.readShardCursor()
	}
	f.Content = r.ReadRest()
	return r.Finish("latest-only message frame")
}

// LatestAcknowledgment says that the client has processed the oldest Count unacknowledged frames of a subscription.
// Those are its LatestMessage frames, and its FilterProgress frames with ProgressWatermark.
type LatestAcknowledgment struct {
	ID, Count uint32
}

// Append appends the frame.
func (f *LatestAcknowledgment) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeLatestAcknowledgment)
	return EndFrame(AppendUint32(AppendUint32(buffer, f.ID), f.Count), start)
}

// Decode parses the frame's body.
func (f *LatestAcknowledgment) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Count = r.ReadUint32(), r.ReadUint32()
	return r.Finish("latest-only acknowledgment frame")
}

// LatestScan is a scan that omits some topics' messages unless they are the newest, and reports no expiry or purge of
// those topics. On a link of Version7, the result's messages start with the retained messages and removals that are the
// newest of those topics and have expired in the stream. Their spans are empty.
type LatestScan struct {
	// Filters select the topics. There are at most MaxRetentionRuleCount.
	Filters [][]byte
	// MinEnd is a cursor that the replica must have reached. The newest message of a replica that lags may be older than
	// one that the subscriber has had.
	MinEnd ShardCursor
	// AcknowledgedEnd is zero, or a cursor before which the reader lacks only messages of those topics. No expiry or
	// purge before it is reported.
	AcknowledgedEnd ShardCursor
	// Request is a Scan or an OrderedScan frame.
	Request RawFrame
}

// Append appends the frame.
func (f *LatestScan) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeLatestScan)
	buffer = append(buffer, byte(len(f.Filters)))
	for _, pattern := range f.Filters {
		buffer = AppendBytes16(buffer, pattern)
	}
	return EndFrame(f.Request.append(f.AcknowledgedEnd.append(f.MinEnd.append(buffer))), start)
}

// Decode parses the frame's body.
func (f *LatestScan) Decode(body []byte) error {
	r := NewReader(body)
	f.Filters = nil
	for range r.ReadUint8() {
		f.Filters = append(f.Filters, r.ReadBytes16())
	}
	f.MinEnd, f.AcknowledgedEnd, f.Request = r.readShardCursor(), r.readShardCursor(), r.readRawFrame()
	return r.Finish("latest-only scan frame")
}

// ParseRawFrame takes the result of one frame's Append to an empty buffer.
func ParseRawFrame(frame []byte) RawFrame {
	return RawFrame{Type: Type(frame[0]), Body: frame[HeaderBytes:]}
}

// append appends a frame that ends another one, and so needs no size.
func (f RawFrame) append(buffer []byte) []byte {
	return append(append(buffer, byte(f.Type)), f.Body...)
}

func (r *Reader) readRawFrame() RawFrame {
	return RawFrame{Type: Type(r.ReadUint8()), Body: r.ReadRest()}
}

func (c ShardCursor) append(buffer []byte) []byte {
	return AppendUint64(AppendUint32(buffer, uint32(c.Generation)), c.Offset)
}

func (r *Reader) readShardCursor() ShardCursor {
	return ShardCursor{Generation: Generation(r.ReadUint32()), Offset: r.ReadUint64()}
}

// RecordReadLatestState encodes a LatestStateCommand. It needs Version7.
const RecordReadLatestState RecordOperation = 110

// LatestStateCommand returns a RetainedList with a topic's last message, if that had PublishRetain, also as a removal.
// If that message may be a removal after After that the shard has forgotten, the list has a MakeSuccessorGap instead.
type LatestStateCommand struct {
	Topic []byte
	After Position
}

// Append implements Command.
func (c LatestStateCommand) Append(buffer []byte) []byte {
	encoded := RecordCommand{Operation: RecordReadLatestState, Key: c.Topic, Expected: RecordVersion(c.After)}
	return encoded.Append(buffer)
}

// ConvertToLatestState returns the command of a RecordReadLatestState.
func (c *RecordCommand) ConvertToLatestState() LatestStateCommand {
	return LatestStateCommand{Topic: c.Key, After: Position(c.Expected)}
}
