package topic

import (
	"slices"
	"time"
)

// AppendSnapshot appends a whole snapshot, written in up to about 50 parts.
func (s *Shard) AppendSnapshot(buffer []byte) []byte {
	for writer, isDone := s.NewSnapshotWriter(), false; !isDone; {
		var part []byte
		part, isDone = writer.AppendPart(nil, 100+len(buffer)/4)
		buffer = append(buffer, part...)
	}
	return buffer
}

// Restore installs a whole snapshot, read in parts that end within entries.
func (s *Shard) Restore(snapshot []byte) error {
	reader := s.NewSnapshotReader()
	for part := range slices.Chunk(snapshot, 1+len(snapshot)/97) {
		if err := reader.ReadPart(part); err != nil {
			reader.Discard()
			return err
		}
	}
	return reader.Install()
}

// previous_release_test.go also compiles in the previous release, and so uses that release's names.

func (s *Shard) CountPurges() uint32         { return s.CountRemovals() }
func (s *Shard) StartOffset() uint64         { return s.GetStartOffset() }
func (s *Shard) RetainedBytes() int64        { return s.CountStreamBytes() }
func (s *Shard) NextDeadline() time.Duration { return s.GetNextDeadline() }
