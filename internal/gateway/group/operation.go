package group

import (
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// operationStallTimeout ends an operation of which no proposal is answered. It outlasts two failovers.
	operationStallTimeout = 5 * time.Second
	// memberExitTimeout is how long an operation waits for members that are leaving, or whose gateway has died.
	memberExitTimeout = heartbeatTimeout + heartbeatInterval
	// operatorPrincipal is charged for what operations write. It is the zero fairshare.Principal.
	operatorPrincipal = ""
)

var (
	errNoGroup      = errors.New("there is no such group")
	errMemberJoined = errors.New("a member has joined meanwhile; stop the group's workers and repeat the command")
)

// operation is one command of an operator on a group's records. It needs no member on this gateway. An operation
// that fails may have changed some shards, and can be repeated.
type operation struct {
	tier *Groups
	groupKeys
	startedAt, answeredAt time.Duration
	// vacantVersion is a version of the membership record that has no members, or zero if there is no record.
	vacantVersion wire.RecordVersion
	isFinished    bool
	done          func(err error)
}

func (t *Groups) startOperation(id string, done func(err error)) *operation {
	o := &operation{tier: t, groupKeys: t.makeGroupKeys(id), startedAt: t.getTime(), answeredAt: t.getTime(), done: done}
	t.schedule(operationStallTimeout, o.checkProgress)
	return o
}

func (o *operation) checkProgress() {
	switch remaining := o.answeredAt + operationStallTimeout - o.tier.getTime(); {
	case o.isFinished:
	case remaining > 0:
		o.tier.schedule(remaining, o.checkProgress)
	default:
		o.finish(fmt.Errorf("a shard has not answered for %s; repeat the command once all are available", operationStallTimeout))
	}
}

func (o *operation) finish(err error) {
	if !o.isFinished {
		o.isFinished = true
		o.done(err)
	}
}

// propose finishes the operation instead of calling done if a limit refuses the command.
func (o *operation) propose(shard wire.ShardID, command []byte, done func(answer result)) {
	o.tier.propose(shard, command, &o.isFinished, func(answer result) {
		o.answeredAt = o.tier.getTime()
		if answer.isRefused() {
			o.finish(fmt.Errorf("shard %d refused a write: %s %s", shard, answer.status, answer.value))
			return
		}
		done(answer)
	})
}

// changeShards calls changeShard for every shard, and done once each has called its shardDone.
func (o *operation) changeShards(changeShard func(shard wire.ShardID, shardDone func()), done func()) {
	pendingCount := o.tier.shardCount
	shardDone := func() {
		pendingCount--
		if pendingCount == 0 {
			done()
		}
	}
	o.tier.visitShards(operatorPrincipal, func(shard wire.ShardID) { changeShard(shard, shardDone) }, nil)
}

// requireGroup calls done if the group exists or was evicted, and fails otherwise.
func (o *operation) requireGroup(done func()) {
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
			o.vacantVersion = stored.getVersion()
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
			o.finish(fmt.Errorf("the group has %d connected members; stop its workers first", len(record.entries)))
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

// replaceLease reads a lease record, and proposes the command that buildCommand returns for its version or a fence, unless that is nil.
func (o *operation) replaceLease(shard wire.ShardID, buildCommand func(version wire.RecordVersion) []byte, done func()) {
	o.propose(shard, buildRead(wire.RecordGetOrFence, o.leaseKey), func(stored result) {
		if record := decodeLease(stored.value); record.holder != 0 && convertToRevision(o.vacantVersion).Before(record.revision) {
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

func (o *operation) writeLease(shard wire.ShardID, version wire.RecordVersion, buildCommand func(wire.RecordVersion) []byte, done func()) {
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

// Delete removes the records and the dead letters of the group with the ID id, which must have no members, and calls
// done once.
func (t *Groups) Delete(id string, done func(err error)) {
	o, outcome := t.startOperation(id, done), errNoGroup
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
				o.finish(outcome)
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

// Seek moves the cursors of the group with the ID id, which must have no members, to where the shards' streams
// ended age ago, or else to their oldest stored messages. It calls done once.
func (t *Groups) Seek(id string, age time.Duration, done func(err error)) {
	o := t.startOperation(id, done)
	records := make([]leaseRecord, t.shardCount)
	findCursor := func(shard wire.ShardID, shardDone func()) {
		o.findPastCursor(shard, age, func(cursor wire.ShardCursor) {
			records[shard].cursor = cursor
			shardDone()
		})
	}
	seekShard := func(shard wire.ShardID, shardDone func()) {
		o.replaceLease(shard, func(version wire.RecordVersion) []byte {
			return t.buildSwap(o.leaseKey, operatorPrincipal, version, records[shard].encode())
		}, shardDone)
	}
	// The search precedes the wait for members, since a broker's samples are coarser for earlier times.
	o.changeShards(findCursor, func() {
		o.waitUntilVacant(func() {
			if o.vacantVersion.IsZero() {
				o.finish(errNoGroup)
				return
			}
			o.changeShards(seekShard, func() { o.finish(nil) })
		})
	})
}

// findPastCursor passes the end that a shard's stream had age before the operation started, but at least its start.
func (o *operation) findPastCursor(shard wire.ShardID, age time.Duration, done func(cursor wire.ShardCursor)) {
	search := wire.FindPastEndCommand{Age: age + o.tier.getTime() - o.startedAt}
	unixSeconds := (o.tier.config.Clock.UnixMicro - search.Age.Microseconds()) / 1e6
	o.propose(shard, search.Append(nil), func(pastEnd result) {
		// No record has the prefix alone as its key.
		o.propose(shard, buildRead(wire.RecordGetOrStart, []byte(wire.GroupLeasePrefix)), func(start result) {
			// A generation is the Unix time of its start.
			switch cursor := wire.ConvertToShardCursor(pastEnd.position); {
			case age > 0 && cursor.Offset == 0 && unixSeconds <= int64(cursor.Generation):
				done(o.tier.findOldestCursor(shard, start))
			case pastEnd.position.Before(start.position):
				done(wire.ConvertToShardCursor(start.position))
			default:
				done(cursor)
			}
		})
	})
}
