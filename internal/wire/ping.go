package wire

import "fmt"

// MaxPingBacklogCount limits Ping.Backlogs.
const MaxPingBacklogCount = 4

// Backlog describes the messages of one subscription that a client has received and not yet handled.
type Backlog struct {
	// Filter is the subscription's topic or filter.
	Filter       string
	MessageCount uint32
	// OldestUnixMicro is the Content.UnixMicro of the first of them.
	OldestUnixMicro int64
}

// Ping asks a gateway for a Pong.
type Ping struct {
	// Backlogs replace those of the previous Ping. A gateway only shows them to operators.
	Backlogs []Backlog
}

// Append appends the frame.
func (f *Ping) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePing)
	for _, backlog := range f.Backlogs {
		buffer = AppendUint32(AppendBytes16(buffer, backlog.Filter), backlog.MessageCount)
		buffer = AppendUint64(buffer, uint64(backlog.OldestUnixMicro))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body, which it does not retain.
func (f *Ping) Decode(body []byte) error {
	r := NewReader(body)
	for f.Backlogs = nil; r.HasMore(); {
		backlog := Backlog{Filter: r.ReadString(), MessageCount: r.ReadUint32(), OldestUnixMicro: int64(r.ReadUint64())}
		if len(f.Backlogs) == MaxPingBacklogCount || len(backlog.Filter) > MaxTopicBytes {
			return fmt.Errorf("%w ping frame: expected at most %d backlogs, with filters of at most %d bytes",
				ErrMalformed, MaxPingBacklogCount, MaxTopicBytes)
		}
		f.Backlogs = append(f.Backlogs, backlog)
	}
	return r.Finish("ping frame")
}
