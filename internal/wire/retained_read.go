package wire

// RecordReadRetained reads the retained message of the topic Key. The Result has its position and its encoded Content,
// or the zero Position if there is none. Unlike RecordGetRetained, it creates no state.
const RecordReadRetained RecordOperation = 120

// The client frames of the reads through a log. A gateway announces them with Welcome.AcceptsRetainedReads.
const (
	TypeReadRetained Type = 16 + iota
	TypeReadResult
	TypeFindHistory
)

// ReadRetained requests a topic's retained message. The gateway answers with one ReadResult.
type ReadRetained struct {
	ID    uint32
	Topic []byte
}

// Append appends the frame.
func (f *ReadRetained) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeReadRetained)
	return EndFrame(AppendBytes16(AppendUint32(buffer, f.ID), f.Topic), start)
}

// Decode parses the frame's body.
func (f *ReadRetained) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Topic = r.ReadUint32(), r.ReadBytes16()
	return r.Finish("retained read frame")
}

// ReadResult answers a ReadRetained or a FindHistory.
type ReadResult struct {
	ID     uint32
	Status Status
	// Position is zero with StatusAcknowledged if the topic has no retained message.
	Position Position
	// Value is the message's encoded Content or the encoded HistoryBounds, or may explain another Status.
	Value []byte
}

// Append appends the frame.
func (f *ReadResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeReadResult)
	buffer = AppendPosition(append(AppendUint32(buffer, f.ID), byte(f.Status)), f.Position)
	return EndFrame(append(buffer, f.Value...), start)
}

// Decode parses the frame's body.
func (f *ReadResult) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Status, f.Position, f.Value = r.ReadUint32(), Status(r.ReadUint8()), r.ReadPosition(), r.ReadRest()
	return r.Finish("read result frame")
}

// MayReadAgain reports whether a read that was answered with s can succeed later.
func (s Status) MayReadAgain() bool {
	return s == StatusRetry || s.IsTransient() || s == StatusUnavailable
}
