package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

// The placement reserves memory for the archives of each member that it adds, from wire.Version7 on. An earlier member
// starts its copies at the finalization without that decision, while its broker still holds the archives of replicas
// that have moved away. So the broker admits such an unplanned copy itself, by the placement's limit. One that waits
// costs no message, since the holders keep their archives until the whole target has copied them.

// hasMemory reports whether the broker may fetch the archive's snapshot.
func (c *archiveCopy) hasMemory() bool {
	b := c.heir.broker
	if !c.heir.hasUnplannedCopies {
		return b.hasBackfillMemory(0)
	}
	return b.getMemoryBytes()+b.countDueArchiveBytes() < b.config.MemoryLimitBytes/100*assignment.PlacementPercent
}

// mustAwaitTransfer serializes the snapshots of unplanned copies, since only a snapshot tells the size of its archive.
func (c *archiveCopy) mustAwaitTransfer() bool {
	isUnplanned := func(t *stateTransfer) bool { return t.heir.hasUnplannedCopies }
	return c.heir.hasUnplannedCopies && slices.ContainsFunc(c.heir.broker.copies.transfers, isUnplanned)
}

// countDueArchiveBytes returns the size of the messages that the broker's archives have yet to load or to backfill.
func (b *Broker) countDueArchiveBytes() (byteCount int64) {
	for _, archives := range b.archives {
		for _, a := range archives {
			byteCount += a.state.CountMissingBytes()
		}
	}
	return byteCount
}
