package topic

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// SnapshotReader builds a second state from the parts of a snapshot, while its shard stays in use.
// The caller ends it with Install or Discard.
type SnapshotReader struct {
	shard, restored *Shard
	// nextSection starts after remainingCount more entries.
	nextSection    int
	remainingCount uint64
	// pending is the start of an entry whose rest is in the next part.
	pending []byte
	reader  wire.Reader
	// IsDiverged tells Install that the shard's messages differ from those of the snapshot's source.
	IsDiverged bool
	// Earlier, unless nil, is a state of the same generation whose messages Install takes instead of the shard's. Install
	// sets it to nil if they do not fit.
	Earlier *Shard
}

// NewSnapshotReader starts to read a snapshot of the shard's generation.
func (s *Shard) NewSnapshotReader() *SnapshotReader {
	return &SnapshotReader{shard: s, restored: New(s.config)}
}

func (sr *SnapshotReader) isComplete() bool {
	return sr.nextSection == len(sr.restored.getSnapshotSections()) && sr.remainingCount == 0
}

// ReadPart reads the next bytes, which may end anywhere. After an error, the caller calls Discard.
func (sr *SnapshotReader) ReadPart(part []byte) error {
	if len(sr.pending) > 0 {
		sr.pending = append(sr.pending, part...)
		part = sr.pending
	}
	r := &sr.reader
	defer func() { *r = wire.Reader{} }()
	for *r = wire.NewReader(part); !sr.isComplete(); {
		start, nextSection, remainingCount := *r, sr.nextSection, sr.remainingCount-1
		var err error
		if sr.remainingCount > 0 {
			err = sr.restored.getSnapshotSections()[nextSection-1].readEntry(sr.restored, r)
		} else {
			remainingCount, err = sr.restored.getSnapshotSections()[nextSection].readHeader(sr.restored, r)
			nextSection++
		}
		if isTruncated(r) {
			sr.pending = append(sr.pending[:0], start.ReadRest()...)
			return nil
		}
		if err != nil {
			return err
		}
		if remainingCount > 0 && sr.restored.isInitialVersion() {
			return newSnapshotError("it has entries, and its shard has yet to be upgraded to version %d", wire.MinSavedVersion)
		}
		sr.nextSection, sr.remainingCount = nextSection, remainingCount
	}
	sr.pending = nil
	if r.HasMore() {
		return newSnapshotError("%d bytes follow its end", len(r.ReadRest()))
	}
	return nil
}

// Install replaces the shard's state. The shard keeps the message bytes that it holds, unless it has diverged, and the others
// are missing. All tags are cleared. After an error the shard is unchanged.
func (sr *SnapshotReader) Install() error {
	if !sr.isComplete() {
		sr.Discard()
		return newSnapshotError("it ends before section %d of %d", sr.nextSection+1, len(sr.restored.getSnapshotSections()))
	}
	s := sr.shard
	if sr.Earlier != nil && (sr.Earlier.CountRemovals() > sr.restored.CountRemovals() ||
		sr.restored.contradicts(sr.Earlier)) {
		sr.Earlier = nil
	}
	if sr.Earlier != nil {
		sr.restored.store.TakeMessages(&sr.Earlier.store)
	} else if !sr.IsDiverged && !sr.restored.contradicts(s) {
		sr.restored.store.TakeMessages(&s.store)
	}
	s.Release()
	*s = *sr.restored
	s.updateDeadline()
	return nil
}

// Discard releases what has been read.
func (sr *SnapshotReader) Discard() { sr.restored.Release() }

func isTruncated(r *wire.Reader) bool { return r.Finish("snapshot") != nil }

func readEntryCount(_ *Shard, r *wire.Reader) (uint64, error) { return uint64(r.ReadUint32()), nil }

func (s *Shard) readHeader(r *wire.Reader) (indexEntryCount uint64, err error) {
	version, generation := int(r.ReadUint8())-snapshotFormatOffset, wire.Generation(r.ReadUint32())
	isSupported := version >= wire.MinSavedVersion && version <= wire.PeerProtocolVersion
	if !isSupported && version != wire.InitialShardVersion {
		return 0, newSnapshotError("version is %d, expected %d, or %d to %d",
			version, wire.InitialShardVersion, wire.MinSavedVersion, wire.PeerProtocolVersion)
	}
	if generation != s.config.Generation {
		return 0, newSnapshotError("generation is %d, expected %d", generation, s.config.Generation)
	}
	s.version = uint16(version)
	s.now, s.creationCount, s.records.lastVersion = readTime(r), r.ReadUint32(), r.ReadUint64()
	s.topics.sweep, s.producers.sweep = readSweep(r), readSweep(r)
	if s.isInitialVersion() {
		return s.store.ReadSnapshotHeader(r)
	}
	indexEntryCount = uint64(r.ReadUint32())
	_, err = s.store.ReadSnapshotHeader(r)
	return indexEntryCount, err
}

func (s *Shard) readIndexEntry(r *wire.Reader) error {
	return s.store.ReadIndexEntry(r, int(r.ReadUint32()))
}

func (s *Shard) readTopic(r *wire.Reader) error {
	slot, name, creation, expiresAt, chain := int(r.ReadUint32()), r.ReadBytes16(), r.ReadUint32(), readTime(r), retention.ReadChain(r)
	principal := readPrincipal(r)
	if _, duplicate := s.topics.find(name); isTruncated(r) || duplicate != nil || !isValidName(name) || slot >= maxSlotCount ||
		s.topics.used.Contains(slot) || creation > s.creationCount {
		return newSnapshotError("topic %q with slot=%d and creation=%d is a duplicate or out of range", name, slot, creation)
	}
	record := s.topics.add(s.config.Pool, slot, name)
	record.creation, record.expiresAt, record.chain, record.principal = creation, expiresAt, chain, principal
	s.chargeRecord(fairshare.Principal{Key: principal}, countTopicBytes(len(name)))
	return nil
}

func (s *Shard) readProducer(r *wire.Reader) error {
	slot, key, lowestCounter, latest := int(r.ReadUint32()), producerKey{r.ReadUint64(), r.ReadUint64()}, r.ReadUint64(), readRun(r)
	history := wire.NewReader(r.ReadBytes(int(r.ReadUint32()) * encodedRunBytes))
	principal := readPrincipal(r)
	if isTruncated(r) || slot >= maxSlotCount || s.producers.used.Contains(slot) || s.producers.find(key, key.hash()) != nil {
		return newSnapshotError("producer %d with slot=%d is a duplicate or out of range", key.producer, slot)
	}
	record := s.producers.add(s.config.Pool, slot, key)
	for record.lowestCounter, record.latest = lowestCounter, latest; history.HasMore(); {
		s.producers.pushHistory(record, readRun(&history))
	}
	record.principal = principal
	s.chargeRecord(fairshare.Principal{Key: principal}, s.producers.countProducerBytes(record))
	return nil
}

func readKeyedRecord(r *wire.Reader) (record *keyedRecord, isValid bool) {
	hold, key := readHoldAndKey(r)
	record = &keyedRecord{
		hold: hold, key: key,
		owner: r.ReadString(), value: cloneBytes(r.ReadBytes32()), willTopic: cloneBytes(r.ReadBytes16()),
		willFlags: wire.PublishFlags(r.ReadUint8()), version: r.ReadUint64(), request: r.ReadUint64(), writtenAt: readTime(r), expiresAt: readTime(r),
	}
	return record, !isTruncated(r) && isValidRecord([]byte(record.key), record.value, record.willTopic)
}

func (s *Shard) readRecord(r *wire.Reader) error {
	record, isValid := readKeyedRecord(r)
	if !isValid || s.records.byKey[record.key] != nil {
		return newSnapshotError("record %q is a duplicate or invalid", record.key)
	}
	s.records.add(record)
	return nil
}

func (s *Shard) readRetained(r *wire.Reader) error {
	message := retainedEntry{RetainedMessage: r.ReadRetainedMessage(), expiresAt: readTime(r), principal: readPrincipal(r)}
	message.wasInheritedAsHead, message.hasForgottenSuccessor = r.ReadBool(), r.ReadBool()
	// A publisher's share is not checked: it depends on the order of the writes, which the snapshot does not keep.
	_, used := getRetainedUsage(&message)
	if isTruncated(r) || !isValidName(message.Topic) || used.count == 0 || !s.retained.isWithinLimit(used, s.getWillRetainedLimit()) {
		return newSnapshotError("retained message of topic %q with %d bytes is invalid or above the quota", message.Topic, len(message.Content))
	}
	s.retained.put(message)
	return nil
}

func newSnapshotError(format string, arguments ...any) error {
	return fmt.Errorf("%w snapshot: %s", wire.ErrMalformed, fmt.Sprintf(format, arguments...))
}
