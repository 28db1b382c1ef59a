package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// The frames of filter subscriptions. FilterMessage and FilterProgress also travel from broker to egress.
const (
	TypeSubscribeFilter Type = 32 + iota
	TypeFilterMessage
	TypeFilterProgress
	TypeSaveCheckpoint
	TypeCheckpointResult
)

const (
	// MaxCheckpointNameBytes limits the name of a checkpoint.
	MaxCheckpointNameBytes = 256
	// MaxFilterShardCount keeps one Span per shard of a partition within a client frame.
	MaxFilterShardCount = 1 << 15

	spanBytes = 22
)

// ShardCursor is a point between two messages of a shard's stream, which is identical on all
// replicas. The zero ShardCursor precedes the oldest stored message of any generation.
type ShardCursor struct {
	Generation Generation
	Offset     uint64
}

// Compare orders two cursors of one shard.
func (c ShardCursor) Compare(other ShardCursor) int {
	return cmp.Or(cmp.Compare(c.Generation, other.Generation), cmp.Compare(c.Offset, other.Offset))
}

// ConvertToPosition returns the cursor in the form that records and their commands have.
func (c ShardCursor) ConvertToPosition() Position {
	return Position{Epoch: uint64(c.Generation), Sequence: c.Offset}
}

// ConvertToShardCursor is the inverse of ShardCursor.ConvertToPosition.
func ConvertToShardCursor(position Position) ShardCursor {
	return ShardCursor{Generation: Generation(position.Epoch), Offset: position.Sequence}
}

// Span is a range of a shard's stream in which no message matches the filter, except the one that the
// span is sent with. That holds whoever sends it and whenever it arrives, so a receiver advances its
// cursor over a span that contains the cursor, and otherwise has missed something.
type Span struct {
	Shard       ShardID
	Generation  Generation
	StartOffset uint64
	EndOffset   uint64
}

// MakeEmptySpan returns the span that only states a cursor.
func MakeEmptySpan(shard ShardID, cursor ShardCursor) Span {
	return Span{Shard: shard, Generation: cursor.Generation, StartOffset: cursor.Offset, EndOffset: cursor.Offset}
}

// GetStart returns the cursor before the span.
func (s Span) GetStart() ShardCursor { return ShardCursor{s.Generation, s.StartOffset} }

// GetEnd returns the cursor after the span.
func (s Span) GetEnd() ShardCursor { return ShardCursor{s.Generation, s.EndOffset} }

func (r *Reader) readSpan() Span {
	if encoded := r.ReadBytes(spanBytes); len(encoded) == spanBytes {
		return decodeSpan((*[spanBytes]byte)(encoded))
	}
	return Span{}
}

// Spans is an encoded list of spans.
type Spans []byte

// Add appends span.
func (s Spans) Add(span Span) Spans {
	s = slices.Grow(s, spanBytes)[:len(s)+spanBytes]
	encodeSpan((*[spanBytes]byte)(s[len(s)-spanBytes:]), span)
	return s
}

func encodeSpan(encoded *[spanBytes]byte, span Span) {
	binary.LittleEndian.PutUint16(encoded[0:], uint16(span.Shard))
	binary.LittleEndian.PutUint32(encoded[2:], uint32(span.Generation))
	binary.LittleEndian.PutUint64(encoded[6:], span.StartOffset)
	binary.LittleEndian.PutUint64(encoded[14:], span.EndOffset)
}

// decodeSpan needs no Reader, whose checks would take a tenth of a wide filter's resume.
func decodeSpan(encoded *[spanBytes]byte) Span {
	return Span{
		ShardID(binary.LittleEndian.Uint16(encoded[0:])), Generation(binary.LittleEndian.Uint32(encoded[2:])),
		binary.LittleEndian.Uint64(encoded[6:]), binary.LittleEndian.Uint64(encoded[14:]),
	}
}

// All iterates over the spans in order.
func (s Spans) All() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for rest := s; len(rest) >= spanBytes; rest = rest[spanBytes:] {
			if !yield(decodeSpan((*[spanBytes]byte)(rest))) {
				return
			}
		}
	}
}

// readSpans returns the remaining bytes, and fails if they end inside a span.
func (r *Reader) readSpans() Spans {
	spans := r.ReadRest()
	r.failed = r.failed || len(spans)%spanBytes != 0
	return spans
}

// Partition is the set of shards whose ID is Index modulo Count.
type Partition struct {
	Index, Count uint32
}

// AllShards is the partition of an unpartitioned filter.
var AllShards = Partition{Count: 1}

// Contains reports whether shard is in the partition.
func (p Partition) Contains(shard ShardID) bool { return uint32(shard)%p.Count == p.Index }

// GetShardIndex returns the number of the partition's shards that are below shard, which it contains.
func (p Partition) GetShardIndex(shard ShardID) int { return int(uint32(shard) / p.Count) }

// GetShard is the inverse of GetShardIndex.
func (p Partition) GetShard(shardIndex int) ShardID {
	return ShardID(uint32(shardIndex)*p.Count + p.Index)
}

// CountShards returns the size of the partition in a cluster with shardCount shards.
func (p Partition) CountShards(shardCount int) int {
	return (shardCount - int(p.Index) + int(p.Count) - 1) / int(p.Count)
}

// Validate checks the partition for a cluster with shardCount shards.
func (p Partition) Validate(shardCount int) error {
	if p.Index >= p.Count || int64(p.Count) > int64(shardCount) {
		return fmt.Errorf("partition has index %d and count %d, expected 0 <= index < count <= %d, the number of shards", p.Index, p.Count, shardCount)
	}
	if count := p.CountShards(shardCount); count > MaxFilterShardCount {
		return fmt.Errorf("partition has %d shards, above the limit of %d: use more partitions", count, MaxFilterShardCount)
	}
	return nil
}

// SubscribeFilter opens a subscription to every topic that matches Filter in Partition. It shares its
// IDs, Unsubscribe and SubscribeFailure with Subscribe.
type SubscribeFilter struct {
	ID uint32
	// Start, StartNext or StartEarliest, applies to the shards that have neither a cursor nor a checkpoint.
	// StartRetained is StartNext preceded by the retained messages, or with Cursors, StartEarliest preceded by them.
	Start     Start
	Partition Partition
	Filter    []byte
	// Checkpoint, if not empty, names the stored cursors for the shards that Cursors lacks.
	Checkpoint []byte
	// Retained is encoded only with StartRetained, which it resumes.
	Retained RetainedProgress
	// Cursors are empty spans. Those of other partitions are ignored.
	Cursors Spans
	// IsPacked selects the short encoding of Cursors, which needs Welcome.AcceptsPackedCursors.
	IsPacked bool
}

// Append appends the frame.
func (f *SubscribeFilter) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSubscribeFilter)
	buffer = append(AppendUint32(buffer, f.ID), addPackedFlag(byte(f.Start), f.IsPacked))
	buffer = AppendUint32(AppendUint32(buffer, f.Partition.Index), f.Partition.Count)
	buffer = AppendBytes16(AppendBytes16(buffer, f.Filter), f.Checkpoint)
	// A first request omits the field.
	if f.Start == StartRetained && len(f.Retained)+len(f.Cursors) > 0 {
		buffer = AppendBytes32(buffer, []byte(f.Retained))
	}
	return EndFrame(appendSpans(buffer, f.Cursors, f.IsPacked), start)
}

// Decode parses the frame's body.
func (f *SubscribeFilter) Decode(body []byte) error {
	r := NewReader(body)
	f.ID = r.ReadUint32()
	start, isPacked := r.readFlaggedByte()
	f.Start, f.IsPacked, f.Partition = Start(start), isPacked, Partition{r.ReadUint32(), r.ReadUint32()}
	f.Filter, f.Checkpoint, f.Retained = r.ReadBytes16(), r.ReadBytes16(), nil
	if f.Start == StartRetained && r.HasMore() {
		f.Retained = r.ReadBytes32()
	}
	f.Cursors = r.readRemainingSpans(isPacked, new(Spans))
	return r.Finish("subscribe filter frame")
}

// FilterMessage delivers the matching message with which Span ends.
type FilterMessage struct {
	ID uint32
	// IsRedelivery marks the copy of a dead letter inside a gateway. It is not encoded.
	IsRedelivery bool
	// IsExpiredState marks a LatestScan's message with an empty span inside a gateway. It is not encoded.
	IsExpiredState bool
	Span           Span
	Position       Position
	Topic          []byte
	// Content is an encoded Content.
	Content []byte
}

// IsRetained reports whether the message is a retained one, or a successor, from before the cursor. Its Span is empty.
// A shard's retained messages precede its other messages, and are in order of topic name.
func (f *FilterMessage) IsRetained() bool {
	return f.Span.StartOffset == f.Span.EndOffset && !f.IsExpiredState
}

// Append appends the frame.
func (f *FilterMessage) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFilterMessage)
	buffer = AppendPosition(Spans(AppendUint32(buffer, f.ID)).Add(f.Span), f.Position)
	return EndFrame(append(AppendBytes16(buffer, f.Topic), f.Content...), start)
}

// Decode parses the frame's body.
func (f *FilterMessage) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Span, f.Position = r.ReadUint32(), r.readSpan(), r.ReadPosition()
	f.Topic, f.Content = r.ReadBytes16(), r.ReadRest()
	return r.Finish("filter message frame")
}

// PeekFilterMessage returns the ID and the shard in the body of a FilterMessage, which it does not validate.
func PeekFilterMessage(body []byte) (id uint32, shard ShardID) {
	r := NewReader(body)
	return r.ReadUint32(), r.readSpan().Shard
}

// ProgressKind is the kind of a FilterProgress.
type ProgressKind uint8

const (
	// ProgressWatermark advances cursors over spans without a match, so that they do not expire.
	ProgressWatermark ProgressKind = iota
	// ProgressConfirmation is a subscription's first frame. It has the cursors that Start chose.
	ProgressConfirmation
	// ProgressGap moves cursors past messages that cannot be delivered, for the reason in Gap.
	ProgressGap
	// ProgressClosure is from a broker that refuses or cancels the feed of these shards. Each span is
	// empty, and is the replica's head or has no generation.
	ProgressClosure
	// ProgressRetainedEnd has no spans. For each topic that has had a retained message throughout a
	// StartRetained so far, that message or a later one precedes it.
	ProgressRetainedEnd
	// ProgressRetainedShardEnd moves no cursor, and needs SuccessorRequestKey. A shard's pages have ended, and
	// ProgressRetainedEnd waits until its cursor has reached the end of the span.
	ProgressRetainedShardEnd
	// ProgressExpiredSuccessors moves no cursor, and needs SuccessorRequestKey. It is the gap for expired successors
	// of a shard's retained messages, so it omits no retained message. With GapLost, it says that one of those has
	// Content.IsPossiblyStale.
	ProgressExpiredSuccessors
	// ProgressRestart is from a broker, and precedes its answer to UpdateFilterFeed.Added. Its spans are pairs: a cursor
	// of that request, and the start of the shard's generation. Only restarts lie between them, and no match.
	ProgressRestart
)

// FilterProgress moves cursors without a message.
type FilterProgress struct {
	ID    uint32
	Kind  ProgressKind
	Gap   GapReason
	Spans Spans
	// IsPacked selects the short encoding of Spans. Only a feed whose UpdateFilterFeed has it gets such a frame.
	IsPacked bool
}

// Append appends the frame.
func (f *FilterProgress) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFilterProgress)
	buffer = append(AppendUint32(buffer, f.ID), addPackedFlag(byte(f.Kind), f.IsPacked), byte(f.Gap))
	return EndFrame(appendSpans(buffer, f.Spans, f.IsPacked), start)
}

// Decode parses the frame's body.
func (f *FilterProgress) Decode(body []byte) error { return f.DecodeInto(body, new(Spans)) }

// DecodeInto is Decode whose Spans may overwrite and alias scratch.
func (f *FilterProgress) DecodeInto(body []byte, scratch *Spans) error {
	r := NewReader(body)
	f.ID, *scratch = r.ReadUint32(), (*scratch)[:0]
	kind, isPacked := r.readFlaggedByte()
	f.Kind, f.IsPacked, f.Gap = ProgressKind(kind), isPacked, GapReason(r.ReadUint8())
	f.Spans = r.readRemainingSpans(isPacked, scratch)
	return r.Finish("filter progress frame")
}

// SaveCheckpoint stores cursors under the client's identity, Filter and Checkpoint. Each is stored in
// its own shard, so the checkpoint does not depend on a partitioning. One CheckpointResult answers it.
type SaveCheckpoint struct {
	Request    uint32
	Filter     []byte
	Checkpoint []byte
	// Cursors are empty spans.
	Cursors Spans
}

// Append appends the frame.
func (f *SaveCheckpoint) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeSaveCheckpoint)
	buffer = AppendBytes16(AppendBytes16(AppendUint32(buffer, f.Request), f.Filter), f.Checkpoint)
	return EndFrame(append(buffer, f.Cursors...), start)
}

// Decode parses the frame's body.
func (f *SaveCheckpoint) Decode(body []byte) error {
	r := NewReader(body)
	f.Request, f.Filter, f.Checkpoint, f.Cursors = r.ReadUint32(), r.ReadBytes16(), r.ReadBytes16(), r.readSpans()
	return r.Finish("save checkpoint frame")
}

// CheckpointResult has StatusAcknowledged if every cursor is committed. Otherwise some may be.
type CheckpointResult struct {
	Request uint32
	Status  Status
	Detail  string
}

// Append appends the frame.
func (f *CheckpointResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeCheckpointResult)
	return EndFrame(AppendBytes16(append(AppendUint32(buffer, f.Request), byte(f.Status)), f.Detail), start)
}

// Decode parses the frame's body.
func (f *CheckpointResult) Decode(body []byte) error {
	r := NewReader(body)
	f.Request, f.Status, f.Detail = r.ReadUint32(), Status(r.ReadUint8()), r.ReadString()
	return r.Finish("checkpoint result frame")
}
