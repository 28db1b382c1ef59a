package wire

import "encoding/binary"

// An append carries about one entry, so its header would be a fifth of the bytes between brokers. TypeShortAppend
// and TypeShortProgress hold the usual values of an Append and a Progress in bit fields. Any other value needs the
// long frame. Varints would hold all values, but cost more CPU time (journal/cost-per-publish.md).
//
// The body has the shard, the generation and two 64-bit words, and then an append's entries. From the highest bit:
//
//	To (24), From (24), Term (16)
//	PreviousIndex or MatchIndex (40), CommitIndex - PreviousIndex (8, signed), CompactIndex - PreviousIndex (8, signed), Flags (8)
const (
	shortMemberBits, shortTermBits, shortIndexBits = 24, 16, 40

	shortIndexShift  = 64 - shortIndexBits
	shortHeaderBytes = 2 + 4 + 8
	shortBodyBytes   = shortHeaderBytes + 8
)

func (h *GroupHeader) fitsShortFrame(index uint64) bool {
	return h.MayBeShort && uint64(h.To|h.From)>>shortMemberBits|h.Term>>shortTermBits|index>>shortIndexBits == 0
}

// appendShort appends a short frame.
func (h *GroupHeader) appendShort(buffer []byte, frameType Type, indexWord uint64, entries []byte) []byte {
	buffer, added := extendBuffer(buffer, HeaderBytes+shortBodyBytes)
	start := (*[HeaderBytes + shortBodyBytes]byte)(added)
	binary.LittleEndian.PutUint32(start[:], uint32(shortBodyBytes+len(entries))<<8|uint32(frameType))
	body := start[HeaderBytes:]
	binary.LittleEndian.PutUint16(body, uint16(h.Shard))
	binary.LittleEndian.PutUint32(body[2:], uint32(h.Generation))
	binary.LittleEndian.PutUint64(body[6:], uint64(h.To<<shortMemberBits|h.From)<<shortTermBits|h.Term)
	binary.LittleEndian.PutUint64(body[shortHeaderBytes:], indexWord)
	return append(buffer, entries...)
}

func (h *GroupHeader) readShort(r *Reader) {
	body := r.ReadBytes(shortHeaderBytes)
	if len(body) < shortHeaderBytes {
		return
	}
	h.Shard, h.Generation = ShardID(binary.LittleEndian.Uint16(body)), Generation(binary.LittleEndian.Uint32(body[2:]))
	word := binary.LittleEndian.Uint64(body[6:])
	members := MemberID(word >> shortTermBits)
	h.To, h.From, h.Term = members>>shortMemberBits, members%(1<<shortMemberBits), word%(1<<shortTermBits)
}

func (f *Append) fitsShortFrame(header *GroupHeader) bool {
	return header.fitsShortFrame(f.PreviousIndex) && f.PreviousTerm == header.Term && len(f.Holders)+len(f.Chain) == 0 &&
		fitsInt8(f.CommitIndex-f.PreviousIndex) && fitsInt8(f.CompactIndex-f.PreviousIndex)
}

func fitsInt8(difference uint64) bool { return uint64(int8(difference)) == difference }

func (f *Append) packIndexWord() uint64 {
	commitDistance, compactDistance := uint8(f.CommitIndex-f.PreviousIndex), uint8(f.CompactIndex-f.PreviousIndex)
	return f.PreviousIndex<<shortIndexShift | uint64(commitDistance)<<16 | uint64(compactDistance)<<8 | uint64(f.Flags)
}

func (f *Append) loadShort(indexWord, term uint64) {
	f.PreviousIndex, f.PreviousTerm = indexWord>>shortIndexShift, term
	f.CommitIndex, f.CompactIndex = f.PreviousIndex+uint64(int8(indexWord>>16)), unpackCompactIndex(indexWord)
	f.Flags, f.Holders, f.Chain = AppendFlags(indexWord), f.Holders[:0], f.Chain[:0]
}

func unpackCompactIndex(indexWord uint64) uint64 {
	return indexWord>>shortIndexShift + uint64(int8(indexWord>>8))
}
