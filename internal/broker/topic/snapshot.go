package topic

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// snapshotFormatOffset is the difference between a snapshot's first byte, its format, and the shard's version.
const snapshotFormatOffset = 1

// snapshotSection is a header and a list of entries. Each is small, so a snapshot is written and read
// in slices. A read function has no effect on the state if its input is truncated.
type snapshotSection struct {
	appendHeader func(s *Shard, buffer []byte) []byte
	readHeader   func(s *Shard, r *wire.Reader) (entryCount uint64, err error)
	// findEntry returns the first index from index on that has an entry, or -1.
	findEntry   func(s *Shard, index int) int
	appendEntry func(s *Shard, buffer []byte, index int) []byte
	readEntry   func(s *Shard, r *wire.Reader) error
}

// version7SnapshotSections is the format of wire.Version7: that of version 6, and then one section per line.
var version7SnapshotSections = slices.Concat(version6SnapshotSections, []snapshotSection{
	unfinishedPartSnapshotSection,
	inheritedHeadSnapshotSection,
	archiveClockSnapshotSection,
	tombstoneSnapshotSection,
	removalHeadSnapshotSection,
})

// version6SnapshotSections is the format of wire.MinSavedVersion. Saved files have it, so it never changes.
var version6SnapshotSections = slices.Concat(initialSnapshotSections, []snapshotSection{
	filterPinSnapshotSection, inheritanceSnapshotSection, streamChargeSnapshotSection, purgeSnapshotSection,
	retentionRuleSnapshotSection, consumerFilterSnapshotSection, historyDigestSnapshotSection,
	inheritedGenerationSnapshotSection, wallClockSnapshotSection, expiryMarkSnapshotSection, overflowPinSnapshotSection,
	deletionMarkSnapshotSection, forgottenEpochSnapshotSection, deadLetterSnapshotSection, clusterTimeSnapshotSection,
	pinSnapshotSection, groupSnapshotSection, restartSnapshotSection, topicHeadSnapshotSection,
})

// initialSnapshotSections is the format of wire.InitialShardVersion, at which they have no entries.
var initialSnapshotSections = []snapshotSection{{
	appendHeader: (*Shard).appendHeader, readHeader: (*Shard).readHeader,
	findEntry:   func(s *Shard, index int) int { return s.store.FindIndexEntry(index) },
	appendEntry: (*Shard).appendIndexEntry, readEntry: (*Shard).readIndexEntry,
}, {
	appendHeader: func(s *Shard, buffer []byte) []byte { return s.store.AppendTimeMarks(buffer) },
	readHeader:   func(s *Shard, r *wire.Reader) (uint64, error) { return 0, s.store.ReadTimeMarks(r) },
	findEntry:    func(*Shard, int) int { return -1 },
}, {
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint32(buffer, uint32(s.CountTopics())) },
	findEntry:    func(s *Shard, index int) int { return s.topics.used.FindNext(index) },
	readHeader:   readEntryCount, appendEntry: (*Shard).appendTopic, readEntry: (*Shard).readTopic,
}, {
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(s.producers.used.Count()))
	},
	findEntry:  func(s *Shard, index int) int { return s.producers.used.FindNext(index) },
	readHeader: readEntryCount, appendEntry: (*Shard).appendProducer, readEntry: (*Shard).readProducer,
}, {
	// Pushing a heap's elements in order reproduces it, so the order is equal on all replicas.
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint32(buffer, uint32(len(s.records.queue))) },
	findEntry:    func(s *Shard, index int) int { return findBelow(index, len(s.records.queue)) },
	readHeader:   readEntryCount, appendEntry: (*Shard).appendRecord, readEntry: (*Shard).readRecord,
}, {
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(len(s.retained.messages)))
	},
	findEntry:   func(s *Shard, index int) int { return findBelow(index, len(s.retained.messages)) },
	appendEntry: (*Shard).appendRetained,
	readHeader:  readEntryCount, readEntry: (*Shard).readRetained,
}}

func (s *Shard) getSnapshotSections() []snapshotSection {
	switch {
	case s.version >= wire.Version7:
		return version7SnapshotSections
	case s.isInitialVersion():
		return initialSnapshotSections
	}
	return version6SnapshotSections
}

func findBelow(index, count int) int {
	if index >= count {
		return -1
	}
	return index
}

// SnapshotWriter encodes a shard's state without the bytes of its messages.
type SnapshotWriter struct {
	shard               *Shard
	section, entryIndex int
	hasHeader           bool
}

// NewSnapshotWriter starts a snapshot. The caller must not call Apply until the writer is done or dropped.
func (s *Shard) NewSnapshotWriter() *SnapshotWriter { return &SnapshotWriter{shard: s} }

// AppendPart appends the snapshot's next entries, until buffer has limitBytes or none remains.
func (w *SnapshotWriter) AppendPart(buffer []byte, limitBytes int) (extended []byte, isDone bool) {
	s := w.shard
	// The tables are at least as large as their encoding, and the last entry is usually small.
	buffer = slices.Grow(buffer, min(int(s.CountMemoryBytes()+s.store.CountIndexBytes()), limitBytes+limitBytes/16))
	sections := s.getSnapshotSections()
	for ; w.section < len(sections); w.section, w.entryIndex, w.hasHeader = w.section+1, 0, false {
		section := &sections[w.section]
		if !w.hasHeader {
			buffer, w.hasHeader = section.appendHeader(s, buffer), true
		}
		for w.entryIndex = section.findEntry(s, w.entryIndex); w.entryIndex >= 0; w.entryIndex = section.findEntry(s, w.entryIndex+1) {
			if len(buffer) >= limitBytes {
				return buffer, false
			}
			buffer = section.appendEntry(s, buffer, w.entryIndex)
		}
	}
	return buffer, true
}

func (s *Shard) appendHeader(buffer []byte) []byte {
	format := byte(s.version + snapshotFormatOffset)
	buffer = wire.AppendUint32(append(buffer, format), uint32(s.config.Generation))
	buffer = wire.AppendUint64(wire.AppendUint32(appendTime(buffer, s.now), s.creationCount), s.records.lastVersion)
	buffer = s.producers.sweep.append(s.topics.sweep.append(buffer))
	if !s.isInitialVersion() {
		entryCount := 0
		for ordinal := s.store.FindIndexEntry(0); ordinal >= 0; ordinal = s.store.FindIndexEntry(ordinal + 1) {
			entryCount++
		}
		buffer = wire.AppendUint32(buffer, uint32(entryCount))
	}
	return s.store.AppendSnapshotHeader(buffer)
}

// appendIndexEntry adds the ordinal, since the snapshot omits erased entries.
func (s *Shard) appendIndexEntry(buffer []byte, ordinal int) []byte {
	return s.store.AppendIndexEntry(wire.AppendUint32(buffer, uint32(ordinal)), ordinal)
}

func (s *Shard) appendTopic(buffer []byte, slot int) []byte {
	record := s.topics.get(slot)
	buffer = wire.AppendBytes16(wire.AppendUint32(buffer, uint32(slot)), s.topics.getName(slot, record))
	return appendPrincipal(record.chain.Append(appendTime(wire.AppendUint32(buffer, record.creation), record.expiresAt)), record.principal)
}

func appendPrincipal(buffer []byte, key fairshare.Key) []byte {
	return wire.AppendUint32(buffer, uint32(key))
}

func readPrincipal(r *wire.Reader) fairshare.Key {
	return fairshare.Key(r.ReadUint32())
}

func (s *Shard) appendProducer(buffer []byte, slot int) []byte {
	record := s.producers.get(slot)
	runs := s.producers.getHistory(record)
	buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint32(buffer, uint32(slot)), record.key.producer), record.key.topicHash)
	buffer = wire.AppendUint32(record.latest.append(wire.AppendUint64(buffer, record.lowestCounter)), uint32(len(runs)))
	for index := range runs {
		buffer = runs[index].append(buffer)
	}
	return appendPrincipal(buffer, record.principal)
}

func (s *Shard) appendRecord(buffer []byte, index int) []byte {
	return s.records.queue[index].append(buffer)
}

func (r *keyedRecord) append(buffer []byte) []byte {
	buffer = wire.AppendBytes16(wire.AppendBytes16(r.hold.append(buffer), r.key), r.owner)
	buffer = wire.AppendBytes16(wire.AppendBytes32(buffer, r.value), r.willTopic)
	buffer = wire.AppendUint64(wire.AppendUint64(append(buffer, byte(r.willFlags)), r.version), r.request)
	return appendTime(appendTime(buffer, r.writtenAt), r.expiresAt)
}

func (s *Shard) appendRetained(buffer []byte, index int) []byte {
	entry := s.retained.messages[index]
	buffer = appendPrincipal(appendTime(entry.Append(buffer), entry.expiresAt), entry.principal)
	return wire.AppendBool(wire.AppendBool(buffer, entry.wasInheritedAsHead), entry.hasForgottenSuccessor)
}

func appendTime(buffer []byte, value time.Duration) []byte {
	return wire.AppendUint64(buffer, uint64(value))
}

func readTime(r *wire.Reader) time.Duration { return time.Duration(r.ReadUint64()) }

func (s *sweep) append(buffer []byte) []byte {
	return appendTime(wire.AppendUint32(appendTime(buffer, s.deadline), uint32(s.nextSlot)), s.earliestExpiry)
}

func readSweep(r *wire.Reader) sweep { return sweep{readTime(r), int(r.ReadUint32()), readTime(r)} }

// encodedRunBytes is the size of an encoded run.
const encodedRunBytes = 32

func (r *run) append(buffer []byte) []byte {
	buffer = appendTime(wire.AppendUint64(wire.AppendUint64(buffer, r.lastCounter), r.lastSequence), r.expiresAt)
	return wire.AppendUint32(wire.AppendUint32(buffer, r.creation), r.length)
}

func readRun(r *wire.Reader) run {
	return run{r.ReadUint64(), r.ReadUint64(), readTime(r), r.ReadUint32(), r.ReadUint32()}
}
