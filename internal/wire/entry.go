package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// EntryHeaderBytes is the size of an encoded Entry without its command.
	EntryHeaderBytes = 36
	// EntryHintBits is the size of Entry.Hint.
	EntryHintBits = 40
	// entryHasHint is a flag in the size of an entry's command. The hint then takes the high bits of the term's field.
	entryHasHint   = 1 << 31
	hintedTermBits = 64 - EntryHintBits
)

// Entry is one element of a shard's log. Logs and Append frames hold the same encoding, so
// replication copies bytes.
type Entry struct {
	Term    uint64
	LogTime time.Duration
	// Origin and Cookie let any replica answer the proposal.
	Origin NodeID
	Cookie uint64
	// Hint is from AddEntryHint, or 0. It lets the state machine apply Command faster, and affects no result.
	Hint uint64
	// Command is not empty.
	Command []byte
}

// Append appends the encoded entry, without its hint.
func (e *Entry) Append(buffer []byte) []byte {
	buffer, added := extendBuffer(buffer, EntryHeaderBytes)
	header := (*[EntryHeaderBytes]byte)(added)
	binary.LittleEndian.PutUint32(header[0:], uint32(len(e.Command)))
	binary.LittleEndian.PutUint64(header[4:], e.Term)
	binary.LittleEndian.PutUint64(header[12:], uint64(e.LogTime))
	binary.LittleEndian.PutUint64(header[20:], uint64(e.Origin))
	binary.LittleEndian.PutUint64(header[28:], e.Cookie)
	return append(buffer, e.Command...)
}

// AddEntryHint modifies an encoded entry that has no hint, unless its term leaves no room.
func AddEntryHint(encoded []byte, hint uint64) {
	if term := binary.LittleEndian.Uint64(encoded[4:]); term>>hintedTermBits == 0 {
		binary.LittleEndian.PutUint32(encoded, binary.LittleEndian.Uint32(encoded)|entryHasHint)
		binary.LittleEndian.PutUint64(encoded[4:], hint<<hintedTermBits|term)
	}
}

// MeasureEntry returns the size of the first entry of data, or 0 if it is truncated or has no command.
func MeasureEntry(data []byte) int {
	if len(data) <= EntryHeaderBytes {
		return 0
	}
	commandBytes := int(binary.LittleEndian.Uint32(data) &^ entryHasHint)
	if commandBytes == 0 || commandBytes > len(data)-EntryHeaderBytes {
		return 0
	}
	return EntryHeaderBytes + commandBytes
}

// PeekTermAndHint returns two fields of an entry that MeasureEntry has accepted.
func PeekTermAndHint(encoded []byte) (term, hint uint64) {
	word := binary.LittleEndian.Uint64(encoded[4:12])
	if binary.LittleEndian.Uint32(encoded[:4])&entryHasHint == 0 {
		return word, 0
	}
	return word % (1 << hintedTermBits), word >> hintedTermBits
}

// Load parses exactly one entry, whose size MeasureEntry returned.
func (e *Entry) Load(encoded []byte) {
	header := encoded[:EntryHeaderBytes]
	e.Term, e.Hint = PeekTermAndHint(header)
	e.LogTime, e.Command = time.Duration(binary.LittleEndian.Uint64(header[12:])), encoded[EntryHeaderBytes:]
	e.Origin, e.Cookie = NodeID(binary.LittleEndian.Uint64(header[20:])), binary.LittleEndian.Uint64(header[28:])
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
