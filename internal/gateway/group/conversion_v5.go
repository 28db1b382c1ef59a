package group

import "github.com/hivelane/hivelane/internal/wire"

// inspectLeaseGroup waits until the group has no member that holds leases, and passes whether it has had any.
func (c *groupCreation) inspectLeaseGroup(done func(hasExisted bool)) {
	c.waitUntilVacant(func() {
		if c.absence == wire.GroupWasDeleted {
			// The deletion has yet to remove the records. No record has the prefix alone as its key.
			c.leaseKey = []byte(wire.GroupLeasePrefix)
			done(false)
			return
		}
		c.propose(c.shard, buildRead(wire.RecordGet, []byte(wire.GroupTombstonesKey)), func(tombstones result) {
			// An interrupted creation at the oldest message must not turn into one at the end.
			c.request.StartsAtEnd = c.request.StartsAtEnd && (c.vacantVersion.IsZero() || c.vacantRecord.startsAtEnd ||
				c.vacantRecord.isInitialized)
			done(c.vacantRecord.isInitialized || wire.GroupTombstones(tombstones.value).Contains(c.id))
		})
	})
}

// convertLease drops the history of a failing message, whose attempts start again.
func (c *groupCreation) convertLease(start *wire.ShardReport, stored result, done func()) {
	if isUnreadLease(stored) && !c.vacantRecord.isInitialized {
		// An interrupted creation may have started it at the end. No record has the prefix alone as its key.
		c.readOldestStart(start, []byte(wire.GroupLeasePrefix), done)
		return
	}
	record := decodeLease(stored.value)
	start.Cursor, start.GapReceipt, start.IsGapPending = record.cursor, record.gapReceipt, record.isGapPending
	// Without a membership record, the lease may be left from an earlier conversion, and far behind.
	start.IsGapPending = start.IsGapPending || (c.hasLostProgress && c.vacantVersion.IsZero())
	c.command.Flags |= wire.GroupHasDeadLetters
	done()
}
