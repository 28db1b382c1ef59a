package coordinator

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/wire"
)

// A report or a result beyond one of these limits is dropped. The stored progress then stays behind, which can only
// repeat messages. Gateways block fewer topics than that.
const (
	maxGroupDetailBytes = 32 << 20
	maxShardDetailBytes = 2 << 20
	resultOverheadBytes = int64(unsafe.Sizeof(wire.RevisedResult{}))
	// detailsOverheadBytes is part of a shard's digest, so it does not follow the size of shardDetails.
	detailsOverheadBytes = 88
)

// shardDetails is the rare part of a shard's progress. Only addResult changes it.
type shardDetails struct {
	gapReceipt   wire.GapReceipt
	isGapPending bool
	topics       wire.BlockedTopics
	digests      []byte
	// results wait for the owner, in order of revision.
	results     []wire.RevisedResult
	resultBytes int64
}

func countResultBytes(result *wire.CallResult) int64 {
	return resultOverheadBytes + int64(result.CountListBytes())
}

// countBytes accepts a nil receiver.
func (d *shardDetails) countBytes() int64 {
	if d == nil {
		return 0
	}
	return int64(detailsOverheadBytes+len(d.topics)+len(d.digests)) + d.resultBytes
}

func (s *shard) getProgress() wire.ShardProgress {
	progress := wire.ShardProgress{Cursor: wire.ShardCursor{Generation: s.generation, Offset: s.offset}}
	if d := s.details; d != nil {
		progress.GapReceipt, progress.IsGapPending = d.gapReceipt, d.isGapPending
		progress.Topics, progress.Digests = d.topics, d.digests
	}
	return progress
}

func (s *shard) getResults() []wire.RevisedResult {
	if s.details == nil {
		return nil
	}
	return s.details.results
}

// storeProgress copies progress and retains results. It returns false at a limit.
func (g *group) storeProgress(s *shard, progress *wire.ShardProgress, results []wire.RevisedResult) bool {
	var details *shardDetails
	if progress.GapReceipt != 0 || progress.IsGapPending || len(progress.Topics)+len(progress.Digests)+len(results) > 0 {
		details = &shardDetails{
			gapReceipt: progress.GapReceipt, isGapPending: progress.IsGapPending,
			topics: cloneBytes(progress.Topics), digests: cloneBytes(progress.Digests), results: results,
		}
		for index := range results {
			details.resultBytes += countResultBytes(&results[index].CallResult)
		}
	}
	detailBytes := g.detailBytes + details.countBytes() - s.details.countBytes()
	if details.countBytes() > maxShardDetailBytes || detailBytes > maxGroupDetailBytes {
		return false
	}
	s.generation, s.offset, s.details = progress.Cursor.Generation, progress.Cursor.Offset, details
	g.detailBytes = detailBytes
	return true
}

// cloneBytes differs from bytes.Clone in that an empty result does not keep data's array reachable.
func cloneBytes(data []byte) []byte { return append([]byte(nil), data...) }

// replaceProgress returns false, and changes nothing, unless starts has exactly the group's shards.
func (g *group) replaceProgress(starts []wire.ShardReport) bool {
	if len(starts) != len(g.shards) {
		return false
	}
	for index := range starts {
		if starts[index].Shard != g.getShardID(index) {
			return false
		}
	}
	for index := range starts {
		g.storeProgress(&g.shards[index], &starts[index].ShardProgress, nil)
	}
	return true
}

// applyReport ignores a report for an earlier ownership, as a repeated release is.
func (g *group) applyReport(m *member, report *wire.ShardReport) {
	s := g.findShard(report.Shard)
	if s == nil || s.owner != m.slot || s.token != report.Token {
		return
	}
	isIncluded := func(result wire.RevisedResult) bool { return result.Revision <= report.ResultRevision }
	progress, stored := report.ShardProgress, s.getProgress()
	if report.KeepsDigests {
		progress.Digests = stored.Digests
	}
	if !g.storeProgress(s, &progress, slices.DeleteFunc(slices.Clone(s.getResults()), isIncluded)) {
		// The owner's next report may keep these digests, although this one has overridden them.
		stored.Digests = nil
		g.storeProgress(s, &stored, s.getResults())
	}
	if report.IsReleased {
		g.releaseShard(m, s, int(report.BorrowerRank))
	}
}

// isOutdated reports whether token precedes the last seek or deletion, after which its messages are handled again.
func (g *group) isOutdated(token wire.Position) bool {
	return !wire.IsCoordinatedToken(token) || token.Sequence <= g.startRevision
}

// dropOutdatedFailures returns command, or a copy without the late failures for which isOutdated holds.
func (g *group) dropOutdatedFailures(command *wire.GroupCommand) *wire.GroupCommand {
	isDropped := func(result wire.CallResult) bool {
		return len(result.Digests) == 0 && len(result.Keys) > 0 && g.isOutdated(result.Token)
	}
	if !slices.ContainsFunc(command.Results, isDropped) {
		return command
	}
	filtered := *command
	filtered.Results = slices.DeleteFunc(slices.Clone(command.Results), isDropped)
	return &filtered
}

func (g *group) addResult(m *member, result *wire.CallResult) {
	s := g.findShard(result.Shard)
	if s == nil || (len(result.Digests) > 0 && g.isOutdated(result.Token)) {
		return
	}
	g.reviseShard(s)
	added := wire.RevisedResult{Revision: s.revision, CallResult: cloneResult(*result)}
	_, isOnShard := slices.BinarySearchFunc(m.calls, result.Shard, func(call wire.GroupCall, id wire.ShardID) int {
		return cmp.Compare(call.Shard, id)
	})
	added.HasHeldShard = isOnShard && result.Token.Sequence > m.startRevision
	d, addedBytes := s.details, countResultBytes(result)
	switch {
	case d == nil:
		g.storeProgress(s, new(s.getProgress()), []wire.RevisedResult{added})
	case d.countBytes()+addedBytes <= maxShardDetailBytes && g.detailBytes+addedBytes <= maxGroupDetailBytes:
		// A copy for each would take quadratic time.
		d.results, d.resultBytes = append(d.results, added), d.resultBytes+addedBytes
		g.detailBytes += addedBytes
	}
}

func cloneResult(result wire.CallResult) wire.CallResult {
	result.Topics = cloneBytes(result.Topics)
	result.Digests, result.Keys = cloneBytes(result.Digests), cloneBytes(result.Keys)
	return result
}
