package wire

// Start selects a subscription's first message.
type Start uint8

// The starts of a subscription.
const (
	// StartNext begins with the first message sequenced after the confirmation.
	StartNext Start = iota
	// StartAfter resumes after a position.
	StartAfter
	// StartEarliest begins with the oldest stored message.
	StartEarliest
	// StartLatest begins with the newest stored message, if there is one.
	StartLatest
	// StartRetained begins a filter with the messages that were published with PublishRetain.
	StartRetained
)

// Subscribe opens a subscription. The client chooses ID and does not reuse it on the connection.
type Subscribe struct {
	ID    uint32
	Start Start
	After Position
	Topic []byte
	// MaxMessageCount, unless it is 0, lets the gateway stop after that many messages. The previous release ignores it.
	MaxMessageCount uint32
}

// Append appends the frame.
func (f *Subscribe) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribe)
	buffer = AppendPosition(append(AppendUint32(buffer, f.ID), byte(f.Start)), f.After)
	if buffer = AppendBytes16(buffer, f.Topic); f.MaxMessageCount > 0 {
		buffer = AppendUint32(buffer, f.MaxMessageCount)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Subscribe) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Start, f.After, f.Topic = r.ReadUint32(), Start(r.ReadUint8()), r.ReadPosition(), r.ReadBytes16()
	if f.MaxMessageCount = 0; r.HasMore() {
		f.MaxMessageCount = r.ReadUint32()
	}
	return r.Finish("subscribe frame")
}

// Unsubscribe closes a subscription. It has no answer, and frames already queued still arrive.
type Unsubscribe struct {
	ID uint32
}

// Append appends the frame.
func (f *Unsubscribe) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeUnsubscribe)
	return EndFrame(AppendUint32(buffer, f.ID), start)
}

// Decode parses the frame's body.
func (f *Unsubscribe) Decode(body []byte) error {
	r := NewReader(body)
	f.ID = r.ReadUint32()
	return r.Finish("unsubscribe frame")
}

// Subscribed confirms a subscription and sets its cursor. With StartAfter it repeats that position.
type Subscribed struct {
	ID     uint32
	Cursor Position
}

// Append appends the frame.
func (f *Subscribed) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribed)
	return EndFrame(AppendPosition(AppendUint32(buffer, f.ID), f.Cursor), start)
}

// Decode parses the frame's body.
func (f *Subscribed) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Cursor = r.ReadUint32(), r.ReadPosition()
	return r.Finish("subscribed frame")
}

// Message delivers the message that follows the subscription's cursor, in the cursor's epoch.
type Message struct {
	ID       uint32
	Sequence uint64
	// Content is an encoded Content.
	Content []byte
}

// Append appends the frame.
func (f *Message) Append(buffer []byte) []byte {
	return append(f.AppendHeader(buffer), f.Content...)
}

// AppendHeader appends what precedes Content.
func (f *Message) AppendHeader(buffer []byte) []byte {
	const fieldBytes = 4 + 8
	buffer = AppendUint32(buffer, uint32(fieldBytes+len(f.Content))<<8|uint32(TypeMessage))
	return AppendUint64(AppendUint32(buffer, f.ID), f.Sequence)
}

// Decode parses the frame's body.
func (f *Message) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Sequence, f.Content = r.ReadUint32(), r.ReadUint64(), r.ReadRest()
	return r.Finish("message frame")
}

// Gap moves a subscription's cursor past messages that cannot be delivered.
type Gap struct {
	ID     uint32
	Reason GapReason
	Cursor Position
}

// Append appends the frame.
func (f *Gap) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeGap)
	return EndFrame(AppendPosition(append(AppendUint32(buffer, f.ID), byte(f.Reason)), f.Cursor), start)
}

// Decode parses the frame's body.
func (f *Gap) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Reason, f.Cursor = r.ReadUint32(), GapReason(r.ReadUint8()), r.ReadPosition()
	return r.Finish("gap frame")
}

// SubscribeFailure ends a subscription, confirmed or not. If Status.IsTransient, the client
// subscribes again from its cursor after a delay.
type SubscribeFailure struct {
	ID     uint32
	Status Status
	Detail string
}

// Append appends the frame.
func (f *SubscribeFailure) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribeFailure)
	return EndFrame(AppendBytes16(append(AppendUint32(buffer, f.ID), byte(f.Status)), f.Detail), start)
}

// Decode parses the frame's body.
func (f *SubscribeFailure) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Status, f.Detail = r.ReadUint32(), Status(r.ReadUint8()), r.ReadString()
	return r.Finish("subscribe failure frame")
}
