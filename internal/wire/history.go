package wire

// RecordFindHistory encodes a FindHistoryCommand.
const RecordFindHistory RecordOperation = 121

// FindHistoryCommand reads the HistoryBounds of a topic, and creates no state. It passes through the log, so the head
// includes every publish that was acknowledged before it.
type FindHistoryCommand struct {
	Topic []byte
	// SinceUnixMicro is 0, or the timestamp of the oldest message that the reader needs.
	SinceUnixMicro int64
}

// Append implements Command.
func (c FindHistoryCommand) Append(buffer []byte) []byte {
	encoded := RecordCommand{Operation: RecordFindHistory, Key: c.Topic, Request: uint64(c.SinceUnixMicro)}
	return encoded.Append(buffer)
}

// ConvertToFindHistory returns the command of a RecordFindHistory.
func (c *RecordCommand) ConvertToFindHistory() FindHistoryCommand {
	return FindHistoryCommand{Topic: c.Key, SinceUnixMicro: int64(c.Request)}
}

// HistoryBounds is the Value of the result of a FindHistoryCommand. It delimits a read of stored messages.
type HistoryBounds struct {
	// Head is zero if the topic has no record.
	Head Position
	// SkippedSequence is 0, or a message of Head's epoch up to which none has the requested timestamp or a later one.
	SkippedSequence uint64
	// RecreatedGeneration is the shard's generation if earlier ones may store a topic that has no record, or else 0.
	RecreatedGeneration Generation
	// WindowStartUnixMicro is the time from which neither an expiry nor a loss has removed a message.
	WindowStartUnixMicro int64
	// Start precedes the oldest stored message. It is zero if the replica cannot tell, and from the previous release.
	Start Position
}

// Append appends the encoded bounds.
func (b *HistoryBounds) Append(buffer []byte) []byte {
	buffer = AppendUint64(AppendPosition(buffer, b.Head), b.SkippedSequence)
	buffer = AppendUint64(AppendUint32(buffer, uint32(b.RecreatedGeneration)), uint64(b.WindowStartUnixMicro))
	return AppendPosition(buffer, b.Start)
}

// Decode parses the result of Append.
func (b *HistoryBounds) Decode(encoded []byte) error {
	r := NewReader(encoded)
	b.Head, b.SkippedSequence = r.ReadPosition(), r.ReadUint64()
	b.RecreatedGeneration, b.WindowStartUnixMicro = Generation(r.ReadUint32()), int64(r.ReadUint64())
	if b.Start = (Position{}); r.HasMore() {
		b.Start = r.ReadPosition()
	}
	return r.Finish("history bounds")
}

// FindHistory is the client frame of a FindHistoryCommand. The gateway answers with one ReadResult.
type FindHistory struct {
	ID uint32
	FindHistoryCommand
}

// Append appends the frame.
func (f *FindHistory) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFindHistory)
	buffer = AppendUint64(AppendUint32(buffer, f.ID), uint64(f.SinceUnixMicro))
	return EndFrame(AppendBytes16(buffer, f.Topic), start)
}

// Decode parses the frame's body.
func (f *FindHistory) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.SinceUnixMicro, f.Topic = r.ReadUint32(), int64(r.ReadUint64()), r.ReadBytes16()
	return r.Finish("find history frame")
}
