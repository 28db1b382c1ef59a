package client

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// IsFilter reports whether name has a wildcard, so that Subscribe takes it for a filter.
func IsFilter(name string) bool { return filter.HasWildcard(name) }

// Cursor is an opaque token that records how far a filter's messages were processed. It is URL-safe
// text of 4 to 12 bytes per shard, and 15 more while a shard catches up after a gap. It is
// valid on any connection to the same cluster.
type Cursor string

const cursorVersion = 1

// computeCursorChecksum covers the filter, since a cursor skips whatever its own filter did not match.
func computeCursorChecksum(pattern string, body []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(pattern)), crc32.IEEETable, body)
}

// encodeCursor writes the version, then per shard three varints (the differences in shard and in
// generation from the previous one, and the offset), then the checksum. The gap receipts follow the shards
// as entries of generation 0, which earlier SDKs ignore.
func encodeCursor(pattern string, cursors wire.Spans) Cursor {
	encoded := []byte{cursorVersion}
	var previous wire.Span
	appendEntry := func(span wire.Span) {
		encoded = binary.AppendUvarint(encoded, uint64(span.Shard-previous.Shard))
		encoded = binary.AppendUvarint(encoded, uint64(span.Generation-previous.Generation))
		encoded, previous = binary.AppendUvarint(encoded, span.EndOffset), span
	}
	for span := range cursors.All() {
		appendEntry(span)
	}
	for span := range cursors.All() {
		if receipt, _ := span.GetGapReceipt(); receipt != 0 {
			appendEntry(wire.Span{Shard: span.Shard, EndOffset: uint64(receipt)})
		}
	}
	return Cursor(base64.RawURLEncoding.EncodeToString(wire.AppendUint32(encoded, computeCursorChecksum(pattern, encoded))))
}

// decodeCursor returns spans for FilterCursor.AdvanceAll. A shard with a receipt has a second one.
func decodeCursor(pattern string, cursor Cursor) (cursors wire.Spans, err error) {
	errInvalid := fmt.Errorf("cursor %.40q is damaged or was not issued for the filter %q", cursor, pattern)
	encoded, err := base64.RawURLEncoding.DecodeString(string(cursor))
	bodyBytes := len(encoded) - crc32.Size
	if err != nil || bodyBytes < 1 || encoded[0] != cursorVersion ||
		binary.LittleEndian.Uint32(encoded[bodyBytes:]) != computeCursorChecksum(pattern, encoded[:bodyBytes]) {
		return nil, errInvalid
	}
	var shard wire.ShardID
	var position wire.ShardCursor
	positions := make(map[wire.ShardID]wire.ShardCursor)
	for rest := encoded[1:bodyBytes]; len(rest) > 0; {
		var fields [3]uint64
		for index := range fields {
			var size int
			if fields[index], size = binary.Uvarint(rest); size <= 0 {
				return nil, errInvalid
			}
			rest = rest[size:]
		}
		shard += wire.ShardID(fields[0])
		position = wire.ShardCursor{Generation: position.Generation + wire.Generation(fields[1]), Offset: fields[2]}
		var receipt wire.GapReceipt
		if position.Generation == 0 {
			receipt = wire.GapReceipt(position.Offset)
		} else {
			positions[shard] = position
		}
		cursors = cursors.Add(wire.MakeCursorSpan(shard, positions[shard], receipt))
	}
	return cursors, nil
}

// filterProgress is the cursor of what the application has processed. The core's cursor, of what was
// received, is ahead of it.
type filterProgress struct {
	// checkpoint is nil without WithCheckpoint.
	checkpoint *checkpointWriter

	// mutex guards the remaining fields. Nothing is locked while it is held.
	mutex  sync.Mutex
	cursor *subscription.FilterCursor
	// starts has the first cursor of each shard. It is nil without WithCheckpoint.
	starts *subscription.FilterCursor
}

func newFilterProgress(pattern string, settings *subscribeSettings) (*filterProgress, error) {
	p := &filterProgress{cursor: subscription.NewFilterCursor(settings.partition)}
	for _, cursor := range settings.cursors {
		spans, err := decodeCursor(pattern, cursor)
		if err != nil {
			return nil, err
		}
		p.cursor.AdvanceAll(spans)
	}
	if settings.checkpoint != "" {
		p.checkpoint = &checkpointWriter{name: settings.checkpoint, interval: settings.checkpointInterval, lock: make(chan struct{}, 1)}
		p.starts, p.checkpoint.sent = p.cursor.Clone(), p.cursor.Clone()
	}
	return p, nil
}

// advance ignores a nil receiver and a zero span.
func (p *filterProgress) advance(span wire.Span, spans wire.Spans) {
	if p != nil {
		p.mutex.Lock()
		p.advanceShard(span)
		for next := range spans.All() {
			p.advanceShard(next)
		}
		p.mutex.Unlock()
	}
}

func (p *filterProgress) advanceShard(span wire.Span) {
	if p.starts != nil && !p.starts.HasShard(span.Shard) {
		if _, isCursor := span.GetGapReceipt(); isCursor {
			p.starts.Advance(span)
		} else {
			p.starts.Advance(wire.MakeEmptySpan(span.Shard, span.GetStart()))
		}
	}
	p.cursor.Advance(span)
}

// completeCursor returns earlier with the start of each shard that it lacks and whose later cursor a save may have stored.
// The start of another could pass a GapNoCheckpoint notice. It runs under checkpointWriter.lock.
func (p *filterProgress) completeCursor(earlier *subscription.FilterCursor) *subscription.FilterCursor {
	completed := earlier.Clone()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for start := range p.starts.ListCursors(p.cursor).All() {
		if !earlier.HasShard(start.Shard) && p.checkpoint.sent.HasShard(start.Shard) {
			completed.Advance(start)
		}
	}
	return completed
}

func (p *filterProgress) copyCursor() *subscription.FilterCursor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cursor.Clone()
}

// Cursor returns a filter's cursor, for WithCursor. It covers the messages for which the handler has
// returned, or after which the ReceiveMessages loop has continued. It is empty for a topic.
func (s *Subscription) Cursor() Cursor {
	if s.progress == nil {
		return ""
	}
	return encodeCursor(s.topic, s.progress.copyCursor().ListCursors(nil))
}
