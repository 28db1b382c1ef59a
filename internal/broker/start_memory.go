package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A start stores the archives and the inheritance without admission, since a refusal would lose them. So
// `hivelane shutdown` and the next start check beforehand that they fit, and the reserve keeps a floor in case they do
// not: an operator can force a shutdown, and the files of 9bf675b9 have no recorded size.

const (
	// reserveFloorDivisor leaves light clients an eighth of the limit beyond what the start has stored. They could
	// otherwise not read the archives, whose expiry is all that frees the memory.
	reserveFloorDivisor = 8
	// Inherited heads of up to headReservePercent of the limit take from the reserve, so that a broker accepts after a
	// start what it has accepted before. A broker that accepts publishes then stays below backfillPercent.
	headReservePercent = busyPercent - resumePercent
)

// StartEstimate describes a broker after a shutdown and a start, before any client has returned.
type StartEstimate struct {
	MemoryBytes int64
	// MinLimitBytes is the Config.MemoryLimitBytes below which it may refuse every publish.
	MinLimitBytes int64
}

// EstimateStart returns the zero value for a broker that saves nothing.
func (b *Broker) EstimateStart() StartEstimate {
	if !b.isSaving() {
		return StartEstimate{}
	}
	m := &b.memory
	storedBytes, headBytes := m.ledger.TableBytes-m.ledger.HeadBytes+b.countMessageBytes(), m.ledger.HeadBytes
	for _, s := range b.shards {
		if s != nil {
			addedTableBytes, addedHeadBytes := s.state.EstimateHeirBytes(b.links.GetFinalizedVersion())
			storedBytes, headBytes = storedBytes+addedTableBytes, headBytes+addedHeadBytes
		}
	}
	// The inheritance holds a part of the state twice, so a broker can pass refusalPercent meanwhile.
	totalBytes := storedBytes + headBytes
	minLimitBytes := 100 * max(storedBytes/resumePercent, totalBytes/(resumePercent+headReservePercent))
	return StartEstimate{MemoryBytes: totalBytes, MinLimitBytes: minLimitBytes}
}

// reportEarlierStates sets what the placement needs to know of the pending states and the archives.
func (b *Broker) reportEarlierStates(report *assignment.Report) {
	for id, pending := range b.loading.pending {
		for _, a := range slices.Concat(pending, b.archives[id]) {
			earlier, chargedBytes := assignment.EarlierState{Shard: a.id}, a.state.CountChargedBytes()
			earlier.StateBytes = a.state.CountInheritableBytes()
			if a.file != nil {
				// The broker's next replica may replace it.
				earlier.PendingBytes = chargedBytes
				report.CompleteBytes -= chargedBytes
			} else if a.isLoading() {
				report.LoadingBytes += a.state.CountMissingBytes()
			}
			if a.state.IsStopped() && a.commitIndex > 0 {
				earlier.HeadBytes, _ = a.state.EstimateHeirBytes(b.links.GetFinalizedVersion())
			}
			if a.state.IsStopped() && b.links.GetFinalizedVersion() >= wire.Version7 {
				earlier.CopiedBytes = chargedBytes - earlier.StateBytes
			}
			if earlier != (assignment.EarlierState{Shard: a.id}) {
				report.EarlierStates = append(report.EarlierStates, earlier)
			}
		}
	}
}

// startAccount is a shard's part of what a start has stored without admission.
type startAccount struct {
	// heir is the replica that had inheritedBytes when its inheritance ended, or nil until then.
	heir           *shard
	inheritedBytes int64
	byteCount      int64
}

// accountStartBytes updates a shard's part of loading.unadmittedBytes.
func (b *Broker) accountStartBytes(id wire.ShardID) {
	l := &b.loading
	previous, next := l.accounts[id], startAccount{}
	for _, states := range [...][]*archive{l.pending[id], b.archives[id]} {
		for _, a := range states {
			next.byteCount += max(a.state.EstimateReplicaBytes()-a.state.CountMissingBytes(), a.state.CountMemoryBytes())
		}
	}
	if s := b.shards[id]; s != nil && next.byteCount > 0 {
		next.inheritedBytes = s.state.CountMemoryBytes()
		if previous.heir == s {
			next.inheritedBytes = min(next.inheritedBytes, previous.inheritedBytes)
		}
		if s.group.HasState() && !s.state.IsInheriting() {
			next.heir = s
		}
		next.byteCount += next.inheritedBytes
	}
	l.accounts[id] = next
	l.unadmittedBytes += next.byteCount - previous.byteCount
}

// countFreeReserveBytes returns what light clients may still take. It can be negative.
func (b *Broker) countFreeReserveBytes() int64 {
	limitBytes := b.config.MemoryLimitBytes
	return max(limitBytes, b.loading.unadmittedBytes+limitBytes/reserveFloorDivisor) - b.getMemoryBytes()
}

// hasLoadMemory reports whether the state may store a further range from its files.
func (s *shard) hasLoadMemory() bool {
	b := s.broker
	switch {
	case s.archive != nil && s.state.IsStopped():
		return true
	case b.findShard(s.id, s.generation) != nil:
		// The generation still runs, so the backfill copies what the load skips.
		return b.hasBackfillMemory(0)
	}
	// No check has preceded a start after a power cut. Transient memory must not cause a loss.
	return b.GetOwnMemoryBytes()-b.getInFlightBytes() < b.config.MemoryLimitBytes
}

// skipLoaded records that the state had no memory for a range of its files.
func (s *shard) skipLoaded() {
	b := s.broker
	if s.archive == nil || b.findShard(s.id, s.generation) != nil {
		return
	}
	if !b.loading.hasSkipped {
		b.logger.Error("saved messages do not fit, and are skipped", "shard", s.id,
			"memory_bytes", b.getMemoryBytes(), "memory_limit_bytes", b.config.MemoryLimitBytes)
	}
	b.loading.hasSkipped, s.archive.hasSkippedRange = true, true
}

// listSkippedProblems reports the skipped ranges of archives until they expire.
func (b *Broker) listSkippedProblems() []problem.Problem {
	shardCount := 0
	for _, archives := range b.archives {
		if slices.ContainsFunc(archives, (*archive).lacksSkippedRange) {
			shardCount++
		}
	}
	if shardCount == 0 {
		return nil
	}
	skipped := problem.New(problem.MessagesLost, "saved messages of %d shards did not fit into --memory-limit; "+
		"subscribers get a gap notice for those that no other broker has; restart it with more memory", shardCount)
	return []problem.Problem{skipped.WithMagnitude("load", shardCount)}
}

func (a *archive) lacksSkippedRange() bool {
	return a.hasSkippedRange && (a.state.CountMissingBytes() > 0 || a.state.HasLostMessages())
}
