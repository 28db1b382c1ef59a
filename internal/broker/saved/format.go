package saved

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/hivelane/hivelane/internal/wire"
)

// A file is a sequence of records, each of which is:
//
//	marker (4 bytes) | checksum (4) | format version (1) | kind (1) | body length (4) | body
//
// A body length of longLengthMarker is followed by the length in 8 bytes, since one shard's state can exceed 4 GiB.
//
// The checksum is the CRC-32C of the cluster ID, the record's offset in the file, and the bytes after the checksum. So
// neither another cluster's record nor a payload that imitates one is valid. The data of Messages with MayBeErased is
// an S2 block, since erased messages are zeros, which can be many times the size of a broker's memory. To compress the
// others would take longer than to write them (journal/saved-state.md).
const (
	recordMarker  = "HLsv"
	formatVersion = 1

	longLengthMarker = math.MaxUint32

	checksumOffset = len(recordMarker)
	versionOffset  = checksumOffset + 4
	prefixBytes    = versionOffset + 6
)

// Kind is the content of a record.
type Kind uint8

const (
	// KindInheritance has the entries of a wire.InheritCommand: a shard's state without its topics and messages.
	KindInheritance Kind = 1 + iota
	// KindSnapshot has a snapshot, whose stream is in records of Messages.
	KindSnapshot
	kindCompressedMessages
	kindMessages
	// kindAges has the data of Store.SaveAges, and no key.
	kindAges
)

// Key names the replica that a record is from.
type Key struct {
	Shard      wire.ShardID
	Generation wire.Generation
	Member     wire.MemberID
}

// Header describes a saved state.
type Header struct {
	Key
	Kind Kind
	// Version is the shard's.
	Version     int
	IsRecreated bool
	// CommitIndex is 0 in an archive from which nothing can be inherited.
	CommitIndex uint64
	// TableVersion is that of the broker's table. The state has every purge through PurgedVersion.
	TableVersion, PurgedVersion uint64
	// StartOffset is that of the oldest stored message.
	StartOffset uint64
	// Age is the time for which the state has been an archive.
	Age time.Duration
}

// State is a record of KindInheritance or KindSnapshot.
type State struct {
	Header
	Data []byte
	// IsRestored is set by Open if the file is from a backup.
	IsRestored bool
}

// Messages is a range of a shard's stream, with the fields of a wire.BackfillReply.
type Messages struct {
	Key
	Offset, ZeroBytesBefore, ZeroBytesAfter uint64
	PurgeCount                              uint32
	Data                                    []byte
	// MayBeErased means that Data may have long runs of zeros.
	MayBeErased bool
}

// record has the body of a record as fields, followed by data.
type record struct {
	kind   Kind
	fields []byte
	data   [][]byte
}

func (k Key) append(buffer []byte) []byte {
	buffer = wire.AppendUint32(wire.AppendUint16(buffer, uint16(k.Shard)), uint32(k.Generation))
	return wire.AppendUint64(buffer, uint64(k.Member))
}

func readKey(r *wire.Reader) Key {
	return Key{wire.ShardID(r.ReadUint16()), wire.Generation(r.ReadUint32()), wire.MemberID(r.ReadUint64())}
}

func (h *Header) buildRecord(data [][]byte) record {
	fields := wire.AppendBool(wire.AppendUint16(h.append(nil), uint16(h.Version)), h.IsRecreated)
	for _, field := range [...]uint64{h.CommitIndex, h.TableVersion, h.PurgedVersion, h.StartOffset, uint64(h.Age)} {
		fields = wire.AppendUint64(fields, field)
	}
	return record{h.Kind, fields, data}
}

func (m *Messages) buildRecord() record {
	fields := wire.AppendUint32(m.append(nil), m.PurgeCount)
	for _, field := range [...]uint64{m.Offset, m.ZeroBytesBefore, m.ZeroBytesAfter} {
		fields = wire.AppendUint64(fields, field)
	}
	if m.MayBeErased {
		return record{kindCompressedMessages, fields, [][]byte{m.Data}}
	}
	return record{kindMessages, fields, [][]byte{m.Data}}
}

func computeChecksum(clusterID uint64, offset int, parts ...[]byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	checksum := crc32.Checksum(wire.AppendUint64(wire.AppendUint64(nil, clusterID), uint64(offset)), table)
	for _, part := range parts {
		checksum = crc32.Update(checksum, table, part)
	}
	return checksum
}

// encodeFile returns the content of a file in parts, which alias the records' data.
func encodeFile(clusterID uint64, records []record) (parts [][]byte) {
	offset := 0
	for _, next := range records {
		if next.kind == kindCompressedMessages {
			next.data = [][]byte{s2.Encode(nil, next.data[0])}
		}
		bodyBytes := len(next.fields)
		for _, part := range next.data {
			bodyBytes += len(part)
		}
		start := append(wire.AppendUint32([]byte(recordMarker), 0), formatVersion, byte(next.kind))
		start = appendBodyLength(start, uint64(bodyBytes))
		recordBytes := len(start) + bodyBytes
		start = append(start, next.fields...)
		checksum := computeChecksum(clusterID, offset, append([][]byte{start[versionOffset:]}, next.data...)...)
		binary.LittleEndian.PutUint32(start[checksumOffset:], checksum)
		parts = append(append(parts, start), next.data...)
		offset += recordBytes
	}
	return parts
}

func appendBodyLength(buffer []byte, bodyBytes uint64) []byte {
	if bodyBytes < longLengthMarker {
		return wire.AppendUint32(buffer, uint32(bodyBytes))
	}
	return wire.AppendUint64(wire.AppendUint32(buffer, longLengthMarker), bodyBytes)
}

// readBody reads the length and the body of a record, and returns the size of the whole record.
func readBody(r *wire.Reader) (body []byte, recordBytes int) {
	bodyBytes, recordBytes := uint64(r.ReadUint32()), prefixBytes
	if bodyBytes == longLengthMarker {
		bodyBytes, recordBytes = r.ReadUint64(), prefixBytes+8
	}
	body = r.ReadBytes(int(bodyBytes))
	return body, recordBytes + len(body)
}

// content is a decoded file. The states and the messages alias its bytes.
type content struct {
	states       []State
	messages     []Messages
	ages         []byte
	damagedBytes int
	fingerprint  fingerprint
}

// decodeFile continues at the next marker after a damaged record. It fails only for the format of a later release.
func decodeFile(clusterID uint64, data []byte) (decoded content, err error) {
	for offset := 0; offset < len(data); {
		r := wire.NewReader(data[offset:])
		marker, checksum := r.ReadBytes(len(recordMarker)), r.ReadUint32()
		version, kind := r.ReadUint8(), Kind(r.ReadUint8())
		body, recordBytes := readBody(&r)
		endOffset := offset + recordBytes
		if r.Finish("record") == nil && string(marker) == recordMarker &&
			checksum == computeChecksum(clusterID, offset, data[offset+versionOffset:endOffset]) {
			if version != formatVersion {
				return content{}, fmt.Errorf("the format version is %d, expected %d", version, formatVersion)
			}
			if decoded.addRecord(kind, body) != nil {
				decoded.damagedBytes += endOffset - offset
			}
			offset = endOffset
			continue
		}
		skippedBytes := len(data) - offset
		if index := bytes.Index(data[offset+1:], []byte(recordMarker)); index >= 0 {
			skippedBytes = 1 + index
		}
		offset, decoded.damagedBytes = offset+skippedBytes, decoded.damagedBytes+skippedBytes
	}
	return decoded, nil
}

func (c *content) addRecord(kind Kind, body []byte) (err error) {
	if kind == kindAges {
		c.ages = body
		return nil
	}
	r := wire.NewReader(body)
	key := readKey(&r)
	if kind == kindMessages || kind == kindCompressedMessages {
		messages := Messages{
			Key: key, PurgeCount: r.ReadUint32(), Offset: r.ReadUint64(), ZeroBytesBefore: r.ReadUint64(),
			ZeroBytesAfter: r.ReadUint64(), Data: r.ReadRest(), MayBeErased: kind == kindCompressedMessages,
		}
		if messages.MayBeErased {
			messages.Data, err = s2.Decode(nil, messages.Data)
		}
		if err == nil {
			c.messages = append(c.messages, messages)
		}
		return err
	}
	header := Header{
		Key: key, Kind: kind, Version: int(r.ReadUint16()), IsRecreated: r.ReadBool(), CommitIndex: r.ReadUint64(),
		TableVersion: r.ReadUint64(), PurgedVersion: r.ReadUint64(), StartOffset: r.ReadUint64(),
		Age: time.Duration(r.ReadUint64()),
	}
	c.states = append(c.states, State{Header: header, Data: r.ReadRest()})
	return nil
}
