package group

import (
	"github.com/hivelane/hivelane/internal/wire"
)

// requireLeaseGroup calls done if the group exists or was evicted, and fails otherwise.
func (o *operation) requireLeaseGroup(done func()) {
	o.propose(o.shard, buildRead(wire.RecordGet, o.key), func(membership result) {
		o.propose(o.shard, buildRead(wire.RecordGet, []byte(wire.GroupTombstonesKey)), func(tombstones result) {
			if membership.isAbsent() && !wire.GroupTombstones(tombstones.value).Contains(o.id) {
				o.finish(errNoGroup)
				return
			}
			done()
		})
	})
}

// waitUntilVacant sets vacantVersion and calls done, or fails if the group keeps a live member.
func (o *operation) waitUntilVacant(done func()) {
	o.propose(o.shard, buildRead(wire.RecordGet, o.key), func(stored result) {
		record := decodeMembership(stored.value)
		if len(record.entries) == 0 {
			o.vacantVersion, o.vacantRecord = stored.getVersion(), record
			done()
			return
		}
		o.removeDeadGateway(record, stored.getVersion(), func() { o.waitUntilVacant(done) })
	})
}

// removeDeadGateway removes the members of record's first gateway if its heartbeat has expired. No other gateway
// does so once all the group's gateways are dead.
func (o *operation) removeDeadGateway(record membershipRecord, version wire.RecordVersion, retry func()) {
	t, node := o.tier, record.entries[0].node
	shards := t.listHeartbeatShards(&o.groupKeys)
	o.checkAbsence(shards[:], makeHeartbeatKey(node), func(isAbsent bool) {
		switch {
		case isAbsent:
			record.removeGateway(node)
			o.propose(o.shard, t.buildSwap(o.key, operatorPrincipal, version, record.encode()), func(result) { retry() })
		case t.getTime()-o.startedAt < memberExitTimeout:
			t.schedule(maxRetryDelay, retry)
		default:
			o.finish(newOccupiedError(len(record.entries)))
		}
	})
}

// checkAbsence reports whether none of shards has a record with key.
func (o *operation) checkAbsence(shards []wire.ShardID, key []byte, done func(isAbsent bool)) {
	o.propose(shards[0], buildRead(wire.RecordGet, key), func(answer result) {
		if answer.isAbsent() && len(shards) > 1 {
			o.checkAbsence(shards[1:], key, done)
		} else {
			done(answer.isAbsent())
		}
	})
}

// deleteLeaseGroup removes the group's records, and passes errNoGroup if it had none.
func (o *operation) deleteLeaseGroup(done func(outcome error)) {
	outcome := errNoGroup
	deleteRecord := func(shard wire.ShardID, key []byte, done func()) {
		o.propose(shard, buildRead(wire.RecordGet, key), func(stored result) {
			if stored.isAbsent() {
				done()
				return
			}
			outcome = nil
			o.propose(shard, buildRead(wire.RecordDelete, key), func(result) { done() })
		})
	}
	// The name goes last, so that an operator can find the remains of an interrupted deletion.
	deleteName := func() { deleteRecord(o.shard, o.nameKey, func() { done(outcome) }) }
	o.changeShards(func(shard wire.ShardID, shardDone func()) { deleteRecord(shard, o.leaseKey, shardDone) }, func() {
		o.deleteTombstone(func() { deleteRecord(o.shard, o.key, deleteName) })
	})
}

// deleteTombstone makes the next join create a new group, although an earlier one was evicted.
func (o *operation) deleteTombstone(done func()) {
	o.propose(o.shard, buildRead(wire.RecordGet, []byte(wire.GroupTombstonesKey)), func(stored result) {
		tombstones := wire.GroupTombstones(stored.value)
		if !tombstones.Contains(o.id) {
			done()
			return
		}
		write := tombstones.Remove(o.id).BuildWrite()
		write.Operation, write.Expected = wire.RecordSwap, stored.getVersion()
		o.propose(o.shard, write.Append(nil), func(result) { o.deleteTombstone(done) })
	})
}

// seekLeaseGroup writes starts, which has all shards, and passes errNoGroup if the group has no membership record.
func (o *operation) seekLeaseGroup(starts []wire.ShardReport, done func(outcome error)) {
	seekShard := func(shard wire.ShardID, shardDone func()) {
		record := leaseRecord{progress: progress{cursor: starts[shard].Cursor}}
		write := o.tier.makeSwapCommand(o.leaseKey, operatorPrincipal, wire.RecordVersion{}, record.encode())
		write.Operation = wire.RecordPut
		o.propose(shard, write.Append(nil), func(result) { shardDone() })
	}
	o.waitUntilVacant(func() {
		if o.vacantVersion.IsZero() {
			done(errNoGroup)
			return
		}
		o.changeShards(seekShard, func() { done(nil) })
	})
}
