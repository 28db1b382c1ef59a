package broker

import (
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/wire"
)

// From wire.Version7 on, the ageing of an archive rewrites none of its files. One small record has the age and the
// removals of each archive instead (saved.Store.SaveAges). A process saves an archive's state once, and again only
//
//   - without the payloads that the next generation has inherited, or that a purge has removed;
//   - after further messages, which a copy or a repair has brought, or after its file has disappeared;
//   - at a shutdown.
//
// Invariant: the record only adds to a state. Its age is a lower bound, and merging a removal twice equals merging it
// once. So any record fits any state of the generation.

// savesAgeSeparately reports whether this is an archive with saved messages, whose ageing goes into the record.
func (s *shard) savesAgeSeparately() bool {
	return s.archive != nil && s.savesMessages() && s.broker.links.GetFinalizedVersion() >= wire.Version7
}

// isStateChanged takes the last saved summary and the current one.
func (s *shard) isStateChanged(last, current *saved.Summary) bool {
	// A summary from an earlier process has no revision.
	if s.savesAgeSeparately() && last.Revision != 0 {
		return last.CommitIndex != current.CommitIndex || last.Kind != current.Kind
	}
	return last.Revision != current.Revision
}

// maintainAges saves the record once per interval, while it lets further saved messages expire.
func (b *Broker) maintainAges() {
	v := &b.saver
	if b.clock.Now < v.nextAgesAt || b.tableVersion == 0 || b.isShuttingDown {
		return
	}
	v.nextAgesAt = b.clock.Now + b.config.Save.Interval
	// A state that was being written during a purge can share a file with an archive, which would keep it on the disk.
	if len(b.purges) > 0 {
		b.markUnpurgedFiles()
	}
	var data []byte
	startOffsets, isDue := map[*saved.Entry]uint64{}, false
	for id := range b.shards {
		for _, s := range b.listHolders(wire.ShardID(id)) {
			entry := v.store.FindEntry(s.getSaveKey())
			if !b.isSaving() || !s.savesAgeSeparately() || entry == nil || entry.Saved == nil {
				continue
			}
			removals := s.archive.describeRemovals()
			data = wire.AppendBytes32(wire.AppendUint64(data, uint64(s.archive.getAge())), removals.AppendBody(nil))
			startOffsets[entry] = s.state.GetStartOffset()
			isDue = isDue || (s.archive.file == nil && entry.GetStartOffset() < s.state.GetEndOffset())
		}
	}
	switch {
	case data == nil:
		v.store.DropAges()
	case isDue:
		v.store.SaveAges(data, func() {
			for entry, offset := range startOffsets {
				entry.ExpireBefore(offset)
			}
		})
	}
}

// restoreAges applies the record of an earlier process to the pending states.
func (b *Broker) restoreAges() {
	for r := wire.NewReader(b.saver.store.TakeAges()); r.HasMore(); {
		age, removals := time.Duration(r.ReadUint64()), wire.ArchiveRemovals{}
		if err := removals.Decode(r.ReadBytes32()); err != nil || int(removals.Shard) >= len(b.shards) {
			b.saver.store.ReportDamage(errors.New("the record of the archives' ages is malformed"))
			return
		}
		if pending := b.findPending(removals.Shard, removals.Generation); pending != nil {
			pending.file.Age = max(pending.file.Age, age)
			pending.mergeRemovals(&removals, false)
		}
	}
}
