package client

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// eventChunkBytes is the size from which a chunk takes no further event.
const eventChunkBytes = 32 << 10

// eventQueue has copies of one subscription's events, without their Context. It encodes them, so that small messages
// take about as much memory as in the socket.
type eventQueue struct {
	chunks       fifo.Queue[[]byte]
	byteCount    int
	messageCount uint32
	// endErr is the Err of the clientcore.EventSubscriptionEnded, which is the last event.
	endErr error
}

func (q *eventQueue) pushEvent(event *clientcore.Event) {
	if q.chunks.Len() == 0 || len(q.chunks.Get(q.chunks.Len()-1)) >= eventChunkBytes {
		q.chunks.Push(nil)
	}
	last := q.chunks.GetPointer(q.chunks.Len() - 1)
	span, hasSpan := event.Span, event.Span != wire.Span{}
	buffer := wire.AppendBool(wire.AppendBool(append(*last, byte(event.Kind)), hasSpan), event.NeedsAcknowledgment)
	buffer = wire.AppendPosition(buffer, event.Position)
	if hasSpan {
		buffer = wire.AppendUint32(wire.AppendUint16(buffer, uint16(span.Shard)), uint32(span.Generation))
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, span.StartOffset), span.EndOffset)
	}
	if event.Kind == clientcore.EventGap {
		buffer = wire.AppendPosition(wire.AppendBool(append(buffer, byte(event.Reason)), event.IsBeforeSubscribe), event.Previous)
	}
	buffer = wire.AppendBytes32(wire.AppendBytes16(buffer, event.Topic), event.Content)
	q.byteCount += len(buffer) - len(*last)
	*last, q.endErr = buffer, event.Err
	if event.Kind == clientcore.EventMessage {
		q.messageCount++
	}
}

// popEvent returns an event whose slices stay valid, since a chunk is only appended to.
func (q *eventQueue) popEvent() clientcore.Event {
	first := q.chunks.GetPointer(0)
	event, rest := decodeEvent(*first)
	q.byteCount -= len(*first) - len(rest)
	if *first = rest; len(rest) == 0 {
		q.chunks.Pop()
	}
	if event.Kind == clientcore.EventMessage {
		q.messageCount--
	}
	if event.Kind == clientcore.EventSubscriptionEnded {
		event.Err = q.endErr
	}
	return event
}

// findFirstContent returns that of the first message, or nil.
func (q *eventQueue) findFirstContent() []byte {
	for index := range q.chunks.Len() {
		for rest := q.chunks.Get(index); len(rest) > 0; {
			var event clientcore.Event
			if event, rest = decodeEvent(rest); event.Kind == clientcore.EventMessage {
				return event.Content
			}
		}
	}
	return nil
}

func decodeEvent(chunk []byte) (event clientcore.Event, rest []byte) {
	r := wire.NewReader(chunk)
	kind, hasSpan := clientcore.EventKind(r.ReadUint8()), r.ReadBool()
	event = clientcore.Event{Kind: kind, NeedsAcknowledgment: r.ReadBool(), Position: r.ReadPosition()}
	if hasSpan {
		event.Span = wire.Span{Shard: wire.ShardID(r.ReadUint16()), Generation: wire.Generation(r.ReadUint32()), StartOffset: r.ReadUint64(), EndOffset: r.ReadUint64()}
	}
	if kind == clientcore.EventGap {
		event.Reason, event.IsBeforeSubscribe, event.Previous = wire.GapReason(r.ReadUint8()), r.ReadBool(), r.ReadPosition()
	}
	event.Topic, event.Content = r.ReadBytes16(), slices.Clip(r.ReadBytes32())
	return event, chunk[len(chunk)-len(r.ReadRest()):]
}
