package wire

import (
	"encoding/binary"
	"slices"
)

// A TypeCompactAppend holds its entries packed. The byte after the cookie gives the form of the command.
const (
	packedAsIs = iota
	packedPublish
	packedEcho
)

// Echo replaces the command of one entry of an Append by the reference of the receiver's copy.
type Echo struct {
	EntryIndex int
	Reference  uint64
}

// CommandFinder resolves echoes.
type CommandFinder interface {
	// FindCommand returns nil if it no longer has the command.
	FindCommand(reference, size uint64) []byte
}

// appendPackedEntries packs consecutive encoded entries.
func appendPackedEntries(buffer, entries []byte, echoes []Echo) []byte {
	for index, size := 0, MeasureEntry(entries); size > 0; index, size = index+1, MeasureEntry(entries) {
		var entry Entry
		entry.Load(entries[:size])
		buffer, entries = appendPackedHeader(buffer, &entry), entries[size:]
		if len(echoes) > 0 && echoes[0].EntryIndex == index {
			buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, packedEcho), echoes[0].Reference), uint64(len(entry.Command)))
			echoes = echoes[1:]
		} else {
			buffer = appendPackedCommand(buffer, entry.Command)
		}
	}
	return buffer
}

func appendPackedHeader(buffer []byte, entry *Entry) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, entry.Term), uint64(entry.LogTime))
	return AppendUint64(AppendUint64(buffer, uint64(entry.Origin)), entry.Cookie)
}

func appendPackedCommand(buffer, command []byte) []byte {
	const headerBytes = 1 + 8 + publishHeaderBytes
	if CommandKind(command[0]) == CommandPublish && len(command) >= headerBytes {
		var header PublishHeader
		header.load((*[publishHeaderBytes]byte)(command[9:]))
		buffer = binary.AppendUvarint(append(append(buffer, packedPublish), command[1:9]...), header.Counter)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, header.PreviousCounter), header.LowestCounter^header.Counter)
		buffer = append(binary.AppendUvarint(buffer, uint64(header.RetryAgeMillis)), byte(header.Flags))
		command = command[headerBytes:]
	} else {
		buffer = append(buffer, packedAsIs)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(command))), command...)
}

// UnpackEntries appends the encoded entries of a TypeCompactAppend to buffer. It copies at most maxCopiedBytes
// of each command after its header, and leaves the rest undefined.
func UnpackEntries(buffer, packed []byte, maxCopiedBytes int, finder CommandFinder) ([]byte, error) {
	r := NewReader(packed)
	for r.HasMore() {
		start := len(buffer)
		buffer = append(AppendUint64(AppendUint64(AppendUint32(buffer, 0), r.ReadUvarint()), r.ReadUvarint()), r.ReadBytes(16)...)
		form := r.ReadUint8()
		if form == packedPublish {
			buffer = AppendUint64(append(buffer, byte(CommandPublish)), r.ReadUint64())
			var header PublishHeader
			header.Counter, header.PreviousCounter = r.ReadUvarint(), r.ReadUvarint()
			header.LowestCounter, header.RetryAgeMillis = r.ReadUvarint()^header.Counter, uint32(r.ReadUvarint())
			header.Flags = PublishFlags(r.ReadUint8())
			buffer = header.append(buffer)
		}
		var rest []byte
		if form != packedEcho {
			rest = r.ReadBytes(int(r.ReadUvarint()))
		} else if rest = finder.FindCommand(r.ReadUvarint(), r.ReadUvarint()); rest == nil {
			r.failed = true
		}
		end := len(buffer) + len(rest)
		buffer = append(slices.Grow(buffer, len(rest)), rest[:min(len(rest), maxCopiedBytes)]...)[:end]
		binary.LittleEndian.PutUint32(buffer[start:], uint32(end-start-EntryHeaderBytes))
	}
	return buffer, r.Finish("packed entries")
}
