package wire

import "encoding/binary"

// TypeGroupBatch holds the compact appends and progress reports of many shards as records. A record's 2-byte
// header has the body's size, and in its lowest bit whether it is a report. It needs VersionCompactFrames.
const TypeGroupBatch Type = 143

// MaxRecordBodyBytes limits a record of a TypeGroupBatch.
const MaxRecordBodyBytes = 1<<15 - 1

// SplitRecord returns the first record of batch. rest is empty after the last or a truncated one.
func SplitRecord(batch []byte) (frameType Type, body, rest []byte) {
	r := NewReader(batch)
	header := r.ReadUint16()
	body = r.ReadBytes(int(header >> 1))
	if r.HasMore() {
		rest = r.ReadRest()
	}
	return TypeCompactAppend + Type(header&1), body, rest
}

// PutRecordHeader overwrites the first 2 bytes of record.
func PutRecordHeader(record []byte, frameType Type) {
	binary.LittleEndian.PutUint16(record, uint16(len(record)-2)<<1|uint16(frameType-TypeCompactAppend))
}
