package coordinator_test

import (
	"runtime"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/wire"
)

// A worker chooses the number of its late reports, and the home shard's event loop applies them.
func TestAddingAResultCopiesNeitherTheOthersNorTheProgress(t *testing.T) {
	const resultCount, maxBytesPerResult = 4000, 2000
	store := coordinator.NewStore(1, new(ledger))
	start := wire.ShardReport{ShardProgress: wire.ShardProgress{Digests: make([]byte, 64<<10)}}
	store.Apply(0, wire.Version7, &wire.GroupCommand{
		Operation: wire.GroupCreate, GroupID: groupID, Shards: []wire.ShardReport{start}, Fence: wire.Position{Epoch: 1},
	})
	join := wire.GroupCommand{
		Operation: wire.GroupJoin, GroupID: groupID, Worker: 1, Attachment: 1, Sequence: 1, Timeout: timeout,
		Results: make([]wire.CallResult, resultCount),
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	store.Apply(0, wire.Version7, &join)
	runtime.ReadMemStats(&after)
	storedCount, bytesPerResult := len(store.CollectResults(groupID)[0]), (after.TotalAlloc-before.TotalAlloc)/resultCount
	if storedCount != resultCount || bytesPerResult > maxBytesPerResult {
		t.Errorf("%d results are stored with %d allocated bytes each, expected %d with at most %d",
			storedCount, bytesPerResult, resultCount, maxBytesPerResult)
	}
}
