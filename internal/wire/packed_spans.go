package wire

import (
	"encoding/binary"
	"slices"
)

// A wide filter's resume lists every shard three times: in the client's request, in the gateway's requests to the
// brokers, and in their answers. A packed span takes 3 to about 10 bytes instead of spanBytes. It has these varints, in
// which the span before the first one is zero:
//
//  1. Twice the difference to the previous Shard, modulo 2^16, plus 1 if StartOffset follows.
//  2. The signed difference to the previous Generation, modulo 2^32.
//  3. EndOffset.
//  4. StartOffset, unless it equals EndOffset.

const (
	// maxPackedSpanCount bounds what a frame's spans take once they are unpacked.
	maxPackedSpanCount = 1 << 16
	minPackedSpanBytes = 3
)

func appendSpans(buffer []byte, spans Spans, isPacked bool) []byte {
	if !isPacked {
		return append(buffer, spans...)
	}
	var shard ShardID
	var generation Generation
	for ; len(spans) >= spanBytes; spans = spans[spanBytes:] {
		span := decodeSpan((*[spanBytes]byte)(spans))
		header := 2 * uint64(span.Shard-shard)
		if span.StartOffset != span.EndOffset {
			header++
		}
		buffer = appendGeneration(binary.AppendUvarint(buffer, header), span.Generation, generation)
		if buffer = binary.AppendUvarint(buffer, span.EndOffset); span.StartOffset != span.EndOffset {
			buffer = binary.AppendUvarint(buffer, span.StartOffset)
		}
		shard, generation = span.Shard, span.Generation
	}
	return buffer
}

// appendGeneration takes one byte for shards that were created within a minute of each other.
func appendGeneration(buffer []byte, generation, previous Generation) []byte {
	return binary.AppendVarint(buffer, int64(int32(generation-previous)))
}

func (r *Reader) readGeneration(previous Generation) Generation {
	return previous + Generation(decodeZigzag(r.ReadUvarint()))
}

// decodeZigzag returns, modulo 2^64, the argument of the binary.AppendVarint whose bytes have value as a uvarint.
func decodeZigzag(value uint64) uint64 { return (value >> 1) ^ -(value & 1) }

// decodeUvarint returns an end beyond data if the number at offset is truncated. Unlike Reader.ReadUvarint, it is
// inlined, which matters for the millions of spans of a failover.
func decodeUvarint(data []byte, offset int) (value uint64, end int) {
	for shift := uint(0); offset < len(data); shift, offset = shift+7, offset+1 {
		if value |= uint64(data[offset]&0x7f) << (shift & 63); data[offset] < 0x80 {
			break
		}
	}
	return value, offset + 1
}

// unpackSpans appends the spans of packed to scratch, and returns them. It makes r fail if packed is malformed.
func (r *Reader) unpackSpans(packed []byte, scratch *Spans) Spans {
	maxBytes := min(len(packed)/minPackedSpanBytes, maxPackedSpanCount) * spanBytes
	start := len(*scratch)
	spans, offset, end := slices.Grow(*scratch, maxBytes)[:start+maxBytes], 0, start
	var shard ShardID
	var generation Generation
	for ; offset < len(packed) && end < len(spans); end += spanBytes {
		var header, difference, endOffset uint64
		header, offset = decodeUvarint(packed, offset)
		difference, offset = decodeUvarint(packed, offset)
		endOffset, offset = decodeUvarint(packed, offset)
		startOffset := endOffset
		if header%2 == 1 {
			startOffset, offset = decodeUvarint(packed, offset)
		}
		shard, generation = shard+ShardID(header/2), generation+Generation(decodeZigzag(difference))
		encodeSpan((*[spanBytes]byte)(spans[end:]), Span{shard, generation, startOffset, endOffset})
	}
	r.failed, *scratch = r.failed || offset != len(packed), spans[:end]
	return spans[start:end:end]
}

// readRemainingSpans returns the spans of an appendSpans that ends the input. Packed ones are appended to scratch.
func (r *Reader) readRemainingSpans(isPacked bool, scratch *Spans) Spans {
	if isPacked {
		return r.unpackSpans(r.ReadRest(), scratch)
	}
	return r.readSpans()
}

// packedByteFlag, in a frame's Start or ProgressKind, means that its spans are packed.
const packedByteFlag = 0x40

func addPackedFlag(value byte, isPacked bool) byte {
	if isPacked {
		return value | packedByteFlag
	}
	return value
}

// readFlaggedByte is the inverse of addPackedFlag.
func (r *Reader) readFlaggedByte() (value byte, isPacked bool) {
	value = r.ReadUint8()
	return value &^ packedByteFlag, value&packedByteFlag != 0
}
