package filterfeed

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A SaveHistory has room for spareCheckpointCount checkpoints besides those with a subscription. On overflow it drops
	// the checkpoints that await no repetition, and defers further saves without learning their versions.
	spareCheckpointCount = 16
	// repetitionTimeout is the time for which a deferred save keeps its versions in a full history.
	repetitionTimeout = 5 * time.Second
	// knownVersionBytes estimates the memory of one entry, with its map's unused slots.
	knownVersionBytes = 96
)

// SaveHistory has the record versions that one connection knows. The zero value is empty.
type SaveHistory struct {
	// CursorCount is that of the connection's subscriptions.
	CursorCount int
	// IsMemoryScarce reduces the room for spareCheckpointCount checkpoints to that for one.
	IsMemoryScarce bool
	// byKey is indexed by a checkpoint's key.
	byKey       map[string]*knownCheckpoint
	entryCount  int
	answerCount uint64
}

type knownCheckpoint struct {
	versions map[wire.ShardID]knownVersion
	// keptUntil is 0 unless the last save was deferred.
	keptUntil time.Duration
}

type knownVersion struct {
	version wire.RecordVersion
	// answerNumber is 0 for the connection's own write. Only a request that arrives after that answer may use version.
	answerNumber uint64
	// attempt has read or written version. changeCount is the number of changes that its repetitions have found, or settledChangeCount.
	attempt     *saveAttempt
	changeCount uint8
	// isForDeletion makes every deletion read twice, so that it also finds what a save before it has yet to write.
	isForDeletion bool
}

// CountBytes estimates the history's memory.
func (h *SaveHistory) CountBytes() int { return h.entryCount * knownVersionBytes }

func (h *SaveHistory) findVersion(key []byte, shard wire.ShardID) (known knownVersion, found bool) {
	if checkpoint := h.byKey[string(key)]; checkpoint != nil {
		known, found = checkpoint.versions[shard]
	}
	return known, found
}

// startAttempt returns the attempt that request repeats, or else a new one.
func (h *SaveHistory) startAttempt(now time.Duration, key []byte, request *wire.SaveCheckpoint) *saveAttempt {
	cursorsHash := xxhash.Sum64(request.Cursors)
	if request.Request&wire.NewSaveFlag == 0 {
		for span := range request.Cursors.All() {
			if known, found := h.findVersion(key, span.Shard); found && known.attempt.cursorsHash == cursorsHash && now < known.attempt.repeatableUntil {
				known.attempt.repeatableUntil = 0
				return known.attempt
			}
		}
	}
	return &saveAttempt{cursorsHash: cursorsHash}
}

func (h *SaveHistory) recordVersion(key []byte, shard wire.ShardID, known knownVersion, keptUntil time.Duration) {
	if h.byKey == nil {
		h.byKey = make(map[string]*knownCheckpoint)
	}
	checkpoint := h.byKey[string(key)]
	if checkpoint == nil {
		checkpoint = &knownCheckpoint{versions: make(map[wire.ShardID]knownVersion)}
		h.byKey[string(key)] = checkpoint
	}
	h.entryCount -= len(checkpoint.versions)
	checkpoint.versions[shard], checkpoint.keptUntil = known, keptUntil
	h.entryCount += len(checkpoint.versions)
}

// freeCapacity reports whether the versions of another save may be recorded.
func (h *SaveHistory) freeCapacity(now time.Duration, shardCount int) bool {
	limit := h.CursorCount + spareCheckpointCount*shardCount
	if h.IsMemoryScarce {
		limit = h.CursorCount + 1
	}
	if h.entryCount < limit {
		return true
	}
	for key, checkpoint := range h.byKey {
		if checkpoint.keptUntil <= now {
			h.entryCount -= len(checkpoint.versions)
			delete(h.byKey, key)
		}
	}
	return h.entryCount < limit
}
