package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Frames from egress to brokers for filters use types 160 to 175.
const (
	TypeUpdateFilterFeed Type = 160 + iota
	TypeScan
	TypeScanResult
	TypeChargedFilterFeed
	TypeFilterRefusal
	TypeOrderedScan
)

// UpdateFilterFeed adds shards to a session's feed of a filter's live messages, or removes them.
// Each added shard is answered by a span that ends at its head, in a watermark or a closure. Its
// FilterMessage and FilterProgress frames then follow until a closure or the end of the session.
type UpdateFilterFeed struct {
	// ID names one filter for as long as the feed has a shard.
	ID     uint32
	Filter []byte
	// Removals are applied first, and use only the Shard of a span. That ascends in Added, whose spans may also state
	// a reader's cursor for a ProgressRestart.
	Removed, Added Spans
	// IsPacked selects the short encoding of those, and of the feed's FilterProgress frames. It needs Version7.
	IsPacked bool
}

// Append appends the frame.
func (f *UpdateFilterFeed) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeUpdateFilterFeed)
	buffer = AppendUint32(AppendBytes16(AppendUint32(buffer, f.ID), f.Filter), 0)
	removedOffset := len(buffer)
	buffer = appendSpans(buffer, f.Removed, f.IsPacked)
	removedHeader := uint32(len(buffer) - removedOffset)
	if f.IsPacked {
		removedHeader |= packedCountFlag
	}
	binary.LittleEndian.PutUint32(buffer[removedOffset-4:], removedHeader)
	return EndFrame(appendSpans(buffer, f.Added, f.IsPacked), start)
}

// Decode parses the frame's body.
func (f *UpdateFilterFeed) Decode(body []byte) error { return f.DecodeInto(body, new(Spans)) }

// DecodeInto is Decode whose spans may overwrite and alias scratch.
func (f *UpdateFilterFeed) DecodeInto(body []byte, scratch *Spans) error {
	r := NewReader(body)
	f.ID, f.Filter, *scratch = r.ReadUint32(), r.ReadBytes16(), (*scratch)[:0]
	removedHeader := r.ReadUint32()
	f.Removed, f.IsPacked = r.ReadBytes(int(removedHeader&^packedCountFlag)), removedHeader&packedCountFlag != 0
	if f.IsPacked {
		f.Removed = r.unpackSpans(f.Removed, scratch)
	}
	f.Added = r.readRemainingSpans(f.IsPacked, scratch)
	return r.Finish("update filter feed frame")
}

// ChargedFilterFeed is an UpdateFilterFeed that names who is charged for the feed.
type ChargedFilterFeed struct {
	// Principal is an encoded fairshare.Principal.
	Principal []byte
	// IsNew is false for a feed that only moves to the broker or resumes, as in a failover.
	IsNew  bool
	Update UpdateFilterFeed
}

// Append appends the frame.
func (f *ChargedFilterFeed) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeChargedFilterFeed)
	return EndFrame(f.Update.Append(AppendBool(AppendBytes16(buffer, f.Principal), f.IsNew)), start)
}

// Decode parses the frame's body.
func (f *ChargedFilterFeed) Decode(body []byte) error { return f.DecodeInto(body, new(Spans)) }

// DecodeInto is Decode whose spans may overwrite and alias scratch.
func (f *ChargedFilterFeed) DecodeInto(body []byte, scratch *Spans) error {
	r := NewReader(body)
	f.Principal, f.IsNew = r.ReadBytes16(), r.ReadBool()
	r.ReadBytes(HeaderBytes)
	return f.Update.DecodeInto(r.ReadRest(), scratch)
}

// FilterRefusal answers a ChargedFilterFeed whose Principal may not take more of the broker's memory.
type FilterRefusal struct {
	ID        uint32
	Status    Status
	Principal []byte
	Detail    string
	// Spans repeats Added. None of them was added.
	Spans Spans
}

// Append appends the frame.
func (f *FilterRefusal) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeFilterRefusal)
	buffer = AppendBytes16(AppendBytes16(append(AppendUint32(buffer, f.ID), byte(f.Status)), f.Principal), f.Detail)
	return EndFrame(append(buffer, f.Spans...), start)
}

// Decode parses the frame's body.
func (f *FilterRefusal) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Status, f.Principal, f.Detail, f.Spans = r.ReadUint32(), Status(r.ReadUint8()), r.ReadBytes16(), r.ReadString(), r.readSpans()
	return r.Finish("filter refusal frame")
}

// RemovalCheck is the progress of a search for a filter's removed matches after a cursor. A ScanResult returns it,
// and the next Scan of the same reader passes it to any replica. The zero value is not encoded.
type RemovalCheck struct {
	// RuleDigest identifies the removal rules that overlap the filter, and how far each has advanced.
	RuleDigest uint64
	// NextSlot is the first topic slot that has yet to be searched, or NoRemainingSlot.
	NextSlot uint32
}

// NoRemainingSlot is the NextSlot of a reader that has had a gap notice, or that needs none.
const NoRemainingSlot = math.MaxUint32

func (c RemovalCheck) append(buffer []byte) []byte {
	return AppendUint32(AppendUint64(buffer, c.RuleDigest), c.NextSlot)
}

func (r *Reader) readRemovalCheck() RemovalCheck {
	return RemovalCheck{RuleDigest: r.ReadUint64(), NextSlot: r.ReadUint32()}
}

// IsZero reports whether no search has started.
func (c RemovalCheck) IsZero() bool { return c == RemovalCheck{} }

// IsComplete reports whether the reader may pass removed matches without a further notice.
func (c RemovalCheck) IsComplete() bool { return c.NextSlot == NoRemainingSlot }

// IsPending reports whether the search needs another Scan.
func (c RemovalCheck) IsPending() bool { return !c.IsZero() && !c.IsComplete() }

// Scan reads a shard's stored messages that match Filter. A session's scans are answered in order.
type Scan struct {
	Shard  ShardID
	Cursor ShardCursor
	// AcceptLoss is as in Fetch.
	AcceptLoss bool
	Filter     []byte
	// Check is that of the ScanResult that led to Cursor.
	Check RemovalCheck
	// GroupID is the consumer group whose redeliveries match too, or empty.
	GroupID []byte
	// Topic is zero unless a consumer group reads a blocked topic again.
	Topic ScannedTopic
}

// ScannedTopic narrows a scan's messages and gaps to the topics with one key. The span of each message then starts
// at that message.
type ScannedTopic struct {
	Key TopicKey
	// End follows the last message that the reader needs. A result can end before or after it.
	End ShardCursor
}

// Append appends the frame.
func (f *Scan) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeScan)
	buffer = AppendBool(Spans(buffer).Add(MakeEmptySpan(f.Shard, f.Cursor)), f.AcceptLoss)
	if f.Topic != (ScannedTopic{}) || len(f.Filter) == 0 {
		// An empty filter, which no reader has, is the escape for Topic.
		buffer = appendCursor(AppendUint64(AppendUint16(buffer, 0), uint64(f.Topic.Key)), f.Topic.End)
	}
	buffer = AppendBytes16(buffer, f.Filter)
	if !f.Check.IsZero() || len(f.GroupID) > 0 {
		buffer = append(f.Check.append(buffer), f.GroupID...)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Scan) Decode(body []byte) error {
	r := NewReader(body)
	span := r.readSpan()
	f.Shard, f.Cursor, f.AcceptLoss, f.Filter = span.Shard, span.GetEnd(), r.ReadBool(), r.ReadBytes16()
	f.Check, f.GroupID, f.Topic = RemovalCheck{}, nil, ScannedTopic{}
	if len(f.Filter) == 0 {
		f.Topic, f.Filter = ScannedTopic{Key: TopicKey(r.ReadUint64()), End: r.readCursor()}, r.ReadBytes16()
	}
	if r.HasMore() {
		f.Check, f.GroupID = r.readRemovalCheck(), r.ReadRest()
	}
	return r.Finish("scan frame")
}

// ScanResult answers a Scan. FetchBeyondHead means that no message starts at the cursor.
type ScanResult struct {
	Status FetchStatus
	// Gap says why Range starts after the cursor.
	Gap GapReason
	// RuleRetention is set if a scan from the oldest message has skipped what a retention rule of that length had expired.
	// Only a gateway of the previous release scans without a cursor.
	RuleRetention time.Duration
	// Check is valid for the cursors in Range, once the reader has had the notice of Gap.
	Check RemovalCheck
	// IsDeferred means that a ScanAgeLimit has ended Range before a match, which has DeferredAge. A scan of a
	// ScannedTopic has no limit. Its DeferredAge is 0, or an upper bound of its first message's age without the
	// downtime.
	IsDeferred  bool
	DeferredAge time.Duration
	// RemovedHeads is empty, or names each topic with a removed match after the cursor. Range then starts at the first
	// message. Only the scan of a consumer group gets any.
	RemovedHeads []RemovedHead
	// Range is the part of the stream that was read. It can be empty while Check is pending, or with IsDeferred.
	Range Span
	// Messages holds the range's matches as whole FilterMessage frames.
	Messages []byte
}

// RemovedHead is the last removed message of one epoch of a topic, or any removed redelivery.
type RemovedHead struct {
	Key TopicKey
	// Digest is the result of ComputeMessageDigest.
	Digest uint64
}

// These are escapes in a ScanResult's gap byte. Gap and RuleRetention follow both, and Check follows checkedGap.
const (
	checkedGap  GapReason = 0xfe
	extendedGap GapReason = 0xff
)

// These are escapes in a ScanResult's status byte. RemovedHeads and another status byte follow removedHeadsStatus.
// IsDeferred, DeferredAge and Status follow deferredStatus.
const (
	removedHeadsStatus FetchStatus = 0xfe
	deferredStatus     FetchStatus = 0xff
)

// Append appends the frame.
func (f *ScanResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeScanResult)
	if len(f.RemovedHeads) > 0 {
		buffer = AppendUint16(append(buffer, byte(removedHeadsStatus)), uint16(len(f.RemovedHeads)))
		for _, head := range f.RemovedHeads {
			buffer = AppendUint64(AppendUint64(buffer, uint64(head.Key)), head.Digest)
		}
	}
	if f.IsDeferred || f.DeferredAge != 0 || f.Status >= removedHeadsStatus {
		buffer = AppendUint64(AppendBool(append(buffer, byte(deferredStatus)), f.IsDeferred), uint64(f.DeferredAge))
	}
	buffer = append(buffer, byte(f.Status))
	switch {
	case !f.Check.IsZero():
		buffer = f.Check.append(AppendUint64(append(buffer, byte(checkedGap), byte(f.Gap)), uint64(f.RuleRetention)))
	case f.RuleRetention != 0 || f.Gap >= checkedGap:
		buffer = AppendUint64(append(buffer, byte(extendedGap), byte(f.Gap)), uint64(f.RuleRetention))
	default:
		buffer = append(buffer, byte(f.Gap))
	}
	return EndFrame(append(Spans(buffer).Add(f.Range), f.Messages...), start)
}

// Decode parses the frame's body.
func (f *ScanResult) Decode(body []byte) error {
	r := NewReader(body)
	*f = ScanResult{Status: FetchStatus(r.ReadUint8())}
	if f.Status == removedHeadsStatus {
		for count := r.ReadUint16(); count > 0 && r.HasMore(); count-- {
			f.RemovedHeads = append(f.RemovedHeads, RemovedHead{TopicKey(r.ReadUint64()), r.ReadUint64()})
		}
		f.Status = FetchStatus(r.ReadUint8())
	}
	if f.Status == deferredStatus {
		f.IsDeferred, f.DeferredAge, f.Status = r.ReadBool(), time.Duration(r.ReadUint64()), FetchStatus(r.ReadUint8())
	}
	f.Gap = GapReason(r.ReadUint8())
	if escape := f.Gap; escape >= checkedGap {
		f.Gap, f.RuleRetention = GapReason(r.ReadUint8()), time.Duration(r.ReadUint64())
		if escape == checkedGap {
			f.Check = r.readRemovalCheck()
		}
	}
	f.Range, f.Messages = r.readSpan(), r.ReadRest()
	return r.Finish("scan result frame")
}
