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

// SaveHistory has the revisions that one connection knows. The zero value
// is empty.
type SaveHistory struct {
	// CursorCount is that of the connection's subscriptions.
	CursorCount int
	// IsMemoryScarce reduces the room for spareCheckpointCount checkpoints to that for one.
	IsMemoryScarce bool
	checkpoints    map[checkpointID]*knownCheckpoint
	entryCount     int
	answerCount    uint64
}

// cursorSlot names one shard's cursor in one home.
type cursorSlot struct {
	homeNumber    uint8
	isForDeletion bool
	shard         wire.ShardID
}

type knownCheckpoint struct {
	versions map[cursorSlot]knownVersion
	// pinRenewalAt is the time from which a save pins the filter.
	pinRenewalAt time.Duration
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
}

// CountBytes estimates the history's memory.
func (h *SaveHistory) CountBytes() int { return h.entryCount * knownVersionBytes }

// findVersion returns the zero value if there is none.
func (h *SaveHistory) findVersion(id checkpointID, slot cursorSlot) (known knownVersion) {
	if checkpoint := h.checkpoints[id]; checkpoint != nil {
		known = checkpoint.versions[slot]
	}
	return known
}

// startAttempt returns the attempt that request repeats, or else a new one.
func (h *SaveHistory) startAttempt(now time.Duration, id checkpointID, request *wire.SaveCheckpoint) *saveAttempt {
	cursorsHash := xxhash.Sum64(request.Cursors)
	if request.Request&wire.NewSaveFlag != 0 {
		return &saveAttempt{cursorsHash: cursorsHash}
	}
	for span := range request.Cursors.All() {
		for homeNumber := range uint8(maxHomeCount + 1) {
			attempt := h.findVersion(id, cursorSlot{homeNumber: homeNumber, shard: span.Shard}).attempt
			if attempt != nil && attempt.cursorsHash == cursorsHash && now < attempt.repeatableUntil {
				attempt.repeatableUntil = 0
				return attempt
			}
		}
	}
	return &saveAttempt{cursorsHash: cursorsHash}
}

func (h *SaveHistory) recordVersion(id checkpointID, slot cursorSlot, known knownVersion, keptUntil time.Duration) {
	if h.checkpoints == nil {
		h.checkpoints = make(map[checkpointID]*knownCheckpoint)
	}
	checkpoint := h.checkpoints[id]
	if checkpoint == nil {
		checkpoint = &knownCheckpoint{versions: make(map[cursorSlot]knownVersion)}
		h.checkpoints[id] = checkpoint
	}
	h.entryCount -= len(checkpoint.versions)
	checkpoint.versions[slot], checkpoint.keptUntil = known, keptUntil
	h.entryCount += len(checkpoint.versions)
}

// freeCapacity reports whether the versions of another save may be recorded.
func (h *SaveHistory) freeCapacity(now time.Duration, shardCount int) bool {
	limit := maxHomeCount * (h.CursorCount + spareCheckpointCount*shardCount)
	if h.IsMemoryScarce {
		limit = maxHomeCount*h.CursorCount + 1
	}
	if h.entryCount < limit {
		return true
	}
	for id, checkpoint := range h.checkpoints {
		if checkpoint.keptUntil <= now {
			h.entryCount -= len(checkpoint.versions)
			delete(h.checkpoints, id)
		}
	}
	return h.entryCount < limit
}
