package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// entryHeaderBytes is the size of an encoded Entry without its hint and its command.
	entryHeaderBytes = 36
	entryHintBytes   = 8
	// entryHasHint is a flag in an entry's first word. The other bits count the bytes after the header.
	entryHasHint = 1 << 31
)

// Entry is one element of a shard's log. Logs and Append frames hold the same encoding, so
// replication copies bytes.
type Entry struct {
	Term    uint64
	LogTime time.Duration
	// Origin and Cookie let any replica answer the proposal.
	Origin NodeID
	Cookie uint64
	// Hint lets the state machine apply Command faster, and affects no result. It must be 0 until Version6 is finalized.
	Hint uint64
	// Command is not empty.
	Command []byte
}

// CountBytes returns the size of the encoded entry.
func (e *Entry) CountBytes() int {
	if e.Hint == 0 {
		return entryHeaderBytes + len(e.Command)
	}
	return entryHeaderBytes + entryHintBytes + len(e.Command)
}

// Append appends the encoded entry.
func (e *Entry) Append(buffer []byte) []byte {
	sizeWord := uint32(e.CountBytes() - entryHeaderBytes)
	if e.Hint != 0 {
		sizeWord |= entryHasHint
	}
	buffer = AppendUint64(AppendUint64(AppendUint32(buffer, sizeWord), e.Term), uint64(e.LogTime))
	buffer = AppendUint64(AppendUint64(buffer, uint64(e.Origin)), e.Cookie)
	if e.Hint != 0 {
		buffer = AppendUint64(buffer, e.Hint)
	}
	return append(buffer, e.Command...)
}

// MeasureEntry returns the size of the first entry of data, or 0 if it is truncated or has no command.
func MeasureEntry(data []byte) int {
	if len(data) <= entryHeaderBytes {
		return 0
	}
	size := entryHeaderBytes + int(binary.LittleEndian.Uint32(data)&^entryHasHint)
	if size > len(data) || size == entryHeaderBytes || (hasHint(data) && size <= entryHeaderBytes+entryHintBytes) {
		return 0
	}
	return size
}

func hasHint(encoded []byte) bool { return binary.LittleEndian.Uint32(encoded)&entryHasHint != 0 }

// SplitEntry returns two fields of exactly one entry, whose size MeasureEntry returned.
func SplitEntry(encoded []byte) (hint uint64, command []byte) {
	if !hasHint(encoded) {
		return 0, encoded[entryHeaderBytes:]
	}
	return binary.LittleEndian.Uint64(encoded[entryHeaderBytes:]), encoded[entryHeaderBytes+entryHintBytes:]
}

// ReplaceHint modifies an encoded entry whose hint is not 0.
func ReplaceHint(encoded []byte, hint uint64) {
	binary.LittleEndian.PutUint64(encoded[entryHeaderBytes:], hint)
}

// Load parses exactly one entry, whose size MeasureEntry returned.
func (e *Entry) Load(encoded []byte) {
	header := encoded[:entryHeaderBytes]
	e.Term, e.LogTime = binary.LittleEndian.Uint64(header[4:]), time.Duration(binary.LittleEndian.Uint64(header[12:]))
	e.Origin, e.Cookie = NodeID(binary.LittleEndian.Uint64(header[20:])), binary.LittleEndian.Uint64(header[28:])
	e.Hint, e.Command = SplitEntry(encoded)
}

// Configuration is a group's set of voters, and the body of a CommandConfiguration.
type Configuration struct {
	Voters []Member
	// OldVoters is not empty while the configuration is joint.
	OldVoters []Member
	// TargetVersion is the version of the catalog's target that Voters came from.
	TargetVersion uint64
}

// Append appends the configuration as a command.
func (c *Configuration) Append(buffer []byte) []byte {
	buffer = AppendUint64(append(buffer, byte(CommandConfiguration)), c.TargetVersion)
	return appendMembers(appendMembers(buffer, c.Voters), c.OldVoters)
}

// Decode parses a command, including its kind.
func (c *Configuration) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.TargetVersion, c.Voters, c.OldVoters = r.ReadUint64(), readMembers(&r, nil), readMembers(&r, nil)
	if len(c.Voters) == 0 {
		return fmt.Errorf("%w configuration: it has no voters", ErrMalformed)
	}
	return r.Finish("configuration")
}

func appendMembers(buffer []byte, members []Member) []byte {
	buffer = append(buffer, uint8(len(members)))
	for _, member := range members {
		buffer = AppendUint64(AppendUint64(buffer, uint64(member.ID)), uint64(member.Node))
	}
	return buffer
}

func readMembers(r *Reader, members []Member) []Member {
	members = members[:0]
	for range r.ReadUint8() {
		members = append(members, Member{ID: MemberID(r.ReadUint64()), Node: NodeID(r.ReadUint64())})
	}
	return members
}
