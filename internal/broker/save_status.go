package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/wire"
)

// getMaxSavedAge returns the age from which a broker reports its disk: 20 s by default, where 15 s are promised.
func (c *SaveConfig) getMaxSavedAge() time.Duration { return c.Interval * 5 / 3 }

// SaveStatistics describe a broker's files.
type SaveStatistics struct {
	IsEnabled bool
	// Age is the time since the disk last had all that the broker holds. A power cut would lose that much.
	Age time.Duration
	// IsFailing is about writes. HasDamage is set for a while after files were found damaged or missing.
	IsFailing, HasDamage      bool
	WrittenBytes, LoadedBytes uint64
}

// findOldestSave returns the local time as of which the disk has every replica and archive.
func (b *Broker) findOldestSave() time.Duration {
	oldest := b.clock.Now
	for id := range b.shards {
		for _, s := range b.listHolders(wire.ShardID(id)) {
			if s.saving.upToDateAt > 0 {
				oldest = min(oldest, s.saving.upToDateAt)
			}
		}
	}
	return oldest
}

// GetSaveStatistics returns the zero value for a broker that saves nothing.
func (b *Broker) GetSaveStatistics() SaveStatistics {
	if !b.isSaving() {
		return SaveStatistics{}
	}
	store, age := b.saver.store, b.clock.Now-b.findOldestSave()
	return SaveStatistics{
		IsEnabled: true, Age: age, IsFailing: store.GetError() != nil || age > b.config.Save.getMaxSavedAge(),
		HasDamage: store.GetDamage() != nil, WrittenBytes: store.CountWrittenBytes(), LoadedBytes: b.loading.loadedBytes,
	}
}

func (b *Broker) listSaveProblems() (problems []problem.Problem) {
	store, disk := b.saver.store, b.config.Save.Disk
	if statistics := b.GetSaveStatistics(); statistics.IsFailing {
		cause := "the disk is too slow"
		if err := store.GetError(); err != nil {
			cause = err.Error()
		} else if err := store.GetErrorSince(b.findOldestSave()); err != nil {
			cause = "it is catching up after an error: " + err.Error()
		}
		// The catalog stores each change of a problem's text.
		age := statistics.Age.Truncate(10 * time.Second)
		problems = append(problems, problem.New(problem.SaveFailed,
			"the last complete save to %s is over %s old, so a power cut can lose more than usual: %s", disk, age, cause))
	}
	if b.isDraining() {
		problems = append(problems, problem.New(problem.ShuttingDown,
			"the cluster is shutting down, and accepts nothing; if `hivelane shutdown` has ended, repeat it"))
	}
	if store != nil && store.GetDamage() != nil {
		problems = append(problems, problem.New(problem.SaveFailed,
			"a part of the files in %s was unusable: %s", disk, store.GetDamage()))
	}
	return problems
}

// findUnsavedPurge returns the version of the oldest recorded purge that a saved state lacks, or 0.
func (b *Broker) findUnsavedPurge(state *saved.Header) uint64 {
	for index := range b.purges {
		if purge := &b.purges[index]; purge.Version > state.PurgedVersion {
			if entry, found := purge.FindEntry(state.Shard); found && entry.Follows(state.Generation, state.CommitIndex) {
				return purge.Version
			}
		}
	}
	return 0
}

// findOldestUnsavedPurge returns assignment.Report.UnsavedPurgeVersion.
func (b *Broker) findOldestUnsavedPurge() (oldest uint64) {
	if b.saver.store == nil || len(b.purges) == 0 {
		return 0
	}
	for state := range b.saver.store.IterateStates() {
		if version := b.findUnsavedPurge(state); version != 0 && (oldest == 0 || version < oldest) {
			oldest = version
		}
	}
	return oldest
}
