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

// waitUntilVacant sets vacantVersion and calls done, or fails if the group keeps a live member. A holder would
// overwrite a change of its lease.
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

// replaceLease reads a lease record, and proposes the command that buildCommand returns for its version or a fence,
// unless that is nil.
func (o *operation) replaceLease(shard wire.ShardID, buildCommand func(wire.RecordVersion) []byte, done func()) {
	o.propose(shard, buildRead(wire.RecordGetOrFence, o.leaseKey), func(stored result) {
		record := decodeLease(stored.value)
		if record.holder != 0 && convertToRevision(o.vacantVersion).Before(record.revision) {
			o.checkForJoin(func() { o.writeLease(shard, stored.getVersion(), buildCommand, done) })
			return
		}
		o.writeLease(shard, stored.getVersion(), buildCommand, done)
	})
}

// checkForJoin calls done unless the group has a member. A lease can also have outlived the membership record.
func (o *operation) checkForJoin(done func()) {
	o.propose(o.shard, buildRead(wire.RecordGet, o.key), func(stored result) {
		if record := decodeMembership(stored.value); len(record.entries) > 0 {
			o.finish(errMemberJoined)
			return
		}
		done()
	})
}

func (o *operation) writeLease(
	shard wire.ShardID, version wire.RecordVersion, buildCommand func(wire.RecordVersion) []byte, done func(),
) {
	command := buildCommand(version)
	if command == nil {
		done()
		return
	}
	o.propose(shard, command, func(answer result) {
		if answer.status == wire.StatusConflict {
			o.replaceLease(shard, buildCommand, done)
			return
		}
		done()
	})
}

func (t *Groups) buildDeletion(key []byte, expected wire.RecordVersion) []byte {
	command := wire.RecordCommand{Operation: wire.RecordDeleteFenced, Expected: expected, Key: key}
	return command.Append(nil)
}

// deleteLeaseGroup removes the group's records and dead letters, and passes errNoGroup if it had none.
func (o *operation) deleteLeaseGroup(done func(outcome error)) {
	t, outcome := o.tier, errNoGroup
	buildLeaseDeletion := func(version wire.RecordVersion) []byte {
		if !version.IsAbsent() {
			outcome = nil
		}
		return t.buildDeletion(o.leaseKey, version)
	}
	// The name goes last, so that an operator can find the remains of an interrupted deletion.
	var deleteName func(stored result)
	deleteName = func(stored result) {
		if !stored.isAbsent() || !o.vacantVersion.IsZero() {
			outcome = nil
		}
		o.checkForJoin(func() {
			o.propose(o.shard, t.buildDeletion(o.nameKey, stored.getVersion()), func(answer result) {
				if answer.status == wire.StatusConflict {
					o.propose(o.shard, buildRead(wire.RecordGet, o.nameKey), deleteName)
					return
				}
				done(outcome)
			})
		})
	}
	// A shard stores no further dead letter once the lease is gone.
	deleteOnShard := func(shard wire.ShardID, shardDone func()) {
		o.replaceLease(shard, buildLeaseDeletion, func() {
			o.removeShardDeadLetters(shard, wire.DeadLetterDiscard, func(count int) {
				if count > 0 {
					outcome = nil
				}
				shardDone()
			})
		})
	}
	o.waitUntilVacant(func() {
		o.changeShards(deleteOnShard, func() {
			o.deleteTombstone(func() {
				o.deleteMembership(func() { o.propose(o.shard, buildRead(wire.RecordGet, o.nameKey), deleteName) })
			})
		})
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

func (o *operation) deleteMembership(done func()) {
	if o.vacantVersion.IsZero() {
		o.checkForJoin(done)
		return
	}
	o.propose(o.shard, o.tier.buildDeletion(o.key, o.vacantVersion), func(answer result) {
		if answer.status == wire.StatusConflict {
			o.finish(errMemberJoined)
			return
		}
		done()
	})
}

// seekLeaseGroup writes starts, which has all shards, and passes errNoGroup if the group has no membership record.
func (o *operation) seekLeaseGroup(starts []wire.ShardReport, done func(outcome error)) {
	seekShard := func(shard wire.ShardID, shardDone func()) {
		record := leaseRecord{progress: progress{cursor: starts[shard].Cursor}}
		o.replaceLease(shard, func(version wire.RecordVersion) []byte {
			return o.tier.buildSwap(o.leaseKey, operatorPrincipal, version, record.encode())
		}, shardDone)
	}
	o.waitUntilVacant(func() {
		if o.vacantVersion.IsZero() {
			done(errNoGroup)
			return
		}
		o.changeShards(seekShard, func() { done(nil) })
	})
}
