package topic

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// digestPartBytes is the size of the parts in which startHistoryDigest hashes a snapshot.
const digestPartBytes = 64 << 10

// historyDigest is a running hash of a shard's appends and record writes, which is equal on replicas that have not diverged.
type historyDigest struct {
	value uint64
	// startOffset is the end of the stream when the hash started. It covers the positions of earlier messages only as far
	// as the snapshot of that time had them.
	startOffset uint64
}

func (d *historyDigest) add(first, second uint64) {
	// The constants are arbitrary, and keep a factor from being 0.
	high, low := bits.Mul64(d.value^first^0x9e3779b97f4a7c15, second^0xd1b54a32d192ed03)
	d.value = high ^ low
}

// startHistoryDigest hashes the state at wire.InitialShardVersion, as the previous release does.
func (s *Shard) startHistoryDigest() {
	hash := xxhash.New()
	var part []byte
	for writer, isDone := s.NewSnapshotWriter(), false; !isDone; {
		part, isDone = writer.AppendPart(part[:0], digestPartBytes)
		_, _ = hash.Write(part) // It never fails.
	}
	s.history = historyDigest{value: hash.Sum64(), startOffset: s.GetEndOffset()}
}

// ComputeDigest returns a hash that is equal on replicas that have applied the same entries without diverging.
func (s *Shard) ComputeDigest() uint64 {
	digest := historyDigest{value: s.history.value}
	digest.add(s.GetStartOffset(), s.GetEndOffset())
	digest.add(uint64(s.creationCount), s.records.lastVersion)
	digest.add(uint64(s.store.CountIndexBytes()), uint64(s.store.GetNextDeadline()))
	digest.add(uint64(s.records.total.bytes), uint64(s.retained.total.bytes))
	if !s.isInitialVersion() {
		digest.add(uint64(s.deadLetters.CountBytes()), uint64(s.deadLetters.GetDeadline()))
		digest.add(uint64(s.groups.CountBytes()), s.groups.GetRevision())
	}
	return digest.value
}

// IsCoveredByDigest reports whether equal digests prove that two replicas have the same messages from offset on.
func (s *Shard) IsCoveredByDigest(offset uint64) bool {
	return !s.isInitialVersion() && offset >= s.history.startOffset
}

// contradicts reports whether the stream of earlier, a state from before this one in the log, cannot be a prefix of this one's.
func (s *Shard) contradicts(earlier *Shard) bool {
	if earlier.GetEndOffset() <= s.GetStartOffset() {
		return false
	}
	for slot := s.topics.used.FindNext(0); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		chain := &s.topics.get(slot).chain
		if offset := chain.GetHeadOffset(); chain.Sequence == 0 || offset < s.GetStartOffset() || offset >= earlier.GetEndOffset() {
			continue
		}
		if !earlier.topics.used.Contains(slot) || earlier.topics.get(slot).chain.GetHeadOffset() != chain.GetHeadOffset() {
			return true
		}
	}
	return !s.store.ContinuesTimeMarks(&earlier.store)
}

var historyDigestSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint64(wire.AppendUint64(buffer, s.history.value), s.history.startOffset)
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.history = historyDigest{value: r.ReadUint64(), startOffset: r.ReadUint64()}
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
