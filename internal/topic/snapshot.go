package topic

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// snapshotFormat is the first byte of a snapshot. It changes with the encoding.
const snapshotFormat = 3

// AppendSnapshot appends the shard's state without the bytes of its messages.
func (s *Shard) AppendSnapshot(buffer []byte) []byte {
	// The tables are at least as large as their encoding, so the buffer grows only once.
	buffer = slices.Grow(buffer, int(s.MemoryBytes()+s.store.IndexBytes()))
	buffer = wire.AppendUint32(append(buffer, snapshotFormat), uint32(s.config.Generation))
	buffer = wire.AppendUint64(wire.AppendUint32(appendTime(buffer, s.now), s.creationCount), s.records.lastVersion)
	buffer = s.store.AppendSnapshot(s.producers.sweep.append(s.topics.sweep.append(buffer)))

	buffer = wire.AppendUint32(buffer, uint32(s.TopicCount()))
	for slot := s.topics.used.FindNext(0); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		buffer = wire.AppendBytes16(wire.AppendUint32(buffer, uint32(slot)), s.topics.getName(slot, record))
		buffer = record.chain.Append(appendTime(wire.AppendUint32(buffer, record.creation), record.expiresAt))
	}

	buffer = wire.AppendUint32(buffer, uint32(s.producers.used.Count()))
	for slot := s.producers.used.FindNext(0); slot >= 0; slot = s.producers.used.FindNext(slot + 1) {
		record := s.producers.get(slot)
		runs := s.producers.getHistory(record)
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint32(buffer, uint32(slot)), record.key.producer), record.key.topicHash)
		buffer = wire.AppendUint32(record.latest.append(wire.AppendUint64(buffer, record.lowestCounter)), uint32(len(runs)))
		for index := range runs {
			buffer = runs[index].append(buffer)
		}
	}

	// Pushing a heap's elements in order reproduces it, so the order is equal on all replicas.
	buffer = wire.AppendUint32(buffer, uint32(len(s.records.queue)))
	for _, record := range s.records.queue {
		buffer = wire.AppendBytes16(wire.AppendBytes32(wire.AppendBytes16(buffer, record.key), record.value), record.willTopic)
		buffer = wire.AppendBytes16(buffer, record.owner)
		buffer = wire.AppendUint64(wire.AppendUint64(append(buffer, byte(record.willFlags)), record.version), record.request)
		buffer = appendTime(appendTime(buffer, record.writtenAt), record.expiresAt)
	}

	buffer = wire.AppendUint32(buffer, uint32(len(s.retained.messages)))
	for _, message := range s.retained.messages {
		buffer = message.Append(buffer)
	}
	return buffer
}

// Restore replaces the state with a snapshot of the same generation. The shard keeps the message bytes
// that it holds, and the others are missing. All tags are cleared. After an error nothing has changed.
func (s *Shard) Restore(snapshot []byte) error {
	restored := New(s.config)
	if err := restored.readSnapshot(snapshot); err != nil {
		restored.Release()
		return fmt.Errorf("restore generation %d from a snapshot of %d bytes: %w", s.config.Generation, len(snapshot), err)
	}
	restored.store.TakeMessages(&s.store)
	s.Release()
	*s = *restored
	s.updateDeadline()
	return nil
}

func (s *Shard) readSnapshot(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	if format, generation := r.ReadUint8(), wire.Generation(r.ReadUint32()); format != snapshotFormat || generation != s.config.Generation {
		return newSnapshotError("format is %d and generation is %d, expected %d and %d", format, generation, snapshotFormat, s.config.Generation)
	}
	s.now, s.creationCount, s.records.lastVersion = readTime(&r), r.ReadUint32(), r.ReadUint64()
	s.topics.sweep, s.producers.sweep = readSweep(&r), readSweep(&r)
	if err := s.store.ReadSnapshot(&r); err != nil {
		return err
	}
	for _, readEntry := range []func(*wire.Reader) error{s.readTopic, s.readProducer, s.readRecord, s.readRetained} {
		for range r.ReadUint32() {
			// A truncation makes an entry invalid, and is the better explanation.
			if err := readEntry(&r); err != nil || r.Finish("snapshot") != nil {
				return cmp.Or(r.Finish("snapshot"), err)
			}
		}
	}
	if r.HasMore() {
		return newSnapshotError("%d bytes follow its end", len(r.ReadRest()))
	}
	return r.Finish("snapshot")
}

func (s *Shard) readTopic(r *wire.Reader) error {
	slot, name, creation := int(r.ReadUint32()), r.ReadBytes16(), r.ReadUint32()
	if _, duplicate := s.topics.find(name); duplicate != nil || !isValidName(name) || slot >= maxSlotCount ||
		s.topics.used.Contains(slot) || creation > s.creationCount {
		return newSnapshotError("topic %q with slot=%d and creation=%d is a duplicate or out of range", name, slot, creation)
	}
	record := s.topics.add(s.config.Pool, slot, name)
	record.creation, record.expiresAt, record.chain = creation, readTime(r), retention.ReadChain(r)
	return nil
}

func (s *Shard) readProducer(r *wire.Reader) error {
	slot, key := int(r.ReadUint32()), producerKey{r.ReadUint64(), r.ReadUint64()}
	if slot >= maxSlotCount || s.producers.used.Contains(slot) || s.producers.find(key, key.hash()) != nil {
		return newSnapshotError("producer %d with slot=%d is a duplicate or out of range", key.producer, slot)
	}
	record := s.producers.add(s.config.Pool, slot, key)
	record.lowestCounter, record.latest = r.ReadUint64(), readRun(r)
	for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
		s.producers.pushHistory(record, readRun(r))
	}
	return nil
}

func (s *Shard) readRecord(r *wire.Reader) error {
	key, value, willTopic := r.ReadBytes16(), r.ReadBytes32(), r.ReadBytes16()
	if !isValidRecord(key, value, willTopic) || s.records.byKey[string(key)] != nil {
		return newSnapshotError("record %q is a duplicate or invalid", key)
	}
	s.records.add(&keyedRecord{
		key: string(key), value: cloneBytes(value), willTopic: cloneBytes(willTopic), owner: r.ReadString(), willFlags: wire.PublishFlags(r.ReadUint8()),
		version: r.ReadUint64(), request: r.ReadUint64(), writtenAt: readTime(r), expiresAt: readTime(r),
	})
	return nil
}

func (s *Shard) readRetained(r *wire.Reader) error {
	message := r.ReadRetainedMessage()
	if _, used := getRetainedUsage(&message); !isValidName(message.Topic) || used.count == 0 || !s.retained.hasRoom(used, retainedLimit) {
		return newSnapshotError("retained message of topic %q with %d bytes is invalid or above the quota", message.Topic, len(message.Content))
	}
	s.retained.put(message)
	return nil
}

func newSnapshotError(format string, arguments ...any) error {
	return fmt.Errorf("%w snapshot: %s", wire.ErrMalformed, fmt.Sprintf(format, arguments...))
}

func appendTime(buffer []byte, value time.Duration) []byte {
	return wire.AppendUint64(buffer, uint64(value))
}

func readTime(r *wire.Reader) time.Duration { return time.Duration(r.ReadUint64()) }

func (s *sweep) append(buffer []byte) []byte {
	return appendTime(wire.AppendUint32(appendTime(buffer, s.deadline), uint32(s.nextSlot)), s.earliestExpiry)
}

func readSweep(r *wire.Reader) sweep { return sweep{readTime(r), int(r.ReadUint32()), readTime(r)} }

func (r *run) append(buffer []byte) []byte {
	buffer = appendTime(wire.AppendUint64(wire.AppendUint64(buffer, r.lastCounter), r.lastSequence), r.expiresAt)
	return wire.AppendUint32(wire.AppendUint32(buffer, r.creation), r.length)
}

func readRun(r *wire.Reader) run {
	return run{r.ReadUint64(), r.ReadUint64(), readTime(r), r.ReadUint32(), r.ReadUint32()}
}
