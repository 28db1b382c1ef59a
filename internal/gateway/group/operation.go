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
	memberExitTimeout = gatewayLiveness + 2*heartbeatInterval
	// operatorPrincipal is charged for what operations write. It is the zero fairshare.Principal.
	operatorPrincipal = ""
)

var (
	errNoGroup      = errors.New("there is no such group")
	errMemberJoined = errors.New("a member has joined meanwhile; stop the group's workers and repeat the command")
)

func newOccupiedError(memberCount int) error {
	return fmt.Errorf("the group has %d connected members; stop its workers first", memberCount)
}

// operation is an operator's command on a group, or its creation. It needs no member on this gateway. An operation
// that fails may have changed some shards, and can be repeated.
type operation struct {
	tier *Groups
	groupKeys
	startedAt, answeredAt time.Duration
	// vacantVersion is a version of the membership record that has no members, or zero if there is no record.
	vacantVersion wire.RecordVersion
	vacantRecord  membershipRecord
	// changeShards visits the shards of partition, in the turns of principal.
	partition wire.Partition
	principal string
	// refusal is the answer that has ended the operation, if one has.
	refusal result
	// isAwaitingTurn is set while changeShards waits for the pacer, which is no stall.
	isAwaitingTurn, isFinished bool
	done                       func(err error)
}

func (t *Groups) startOperation(id string, done func(err error)) *operation {
	o := &operation{
		tier: t, groupKeys: t.makeGroupKeys(id), startedAt: t.getTime(), answeredAt: t.getTime(), done: done,
		partition: wire.AllShards, principal: operatorPrincipal,
	}
	t.schedule(operationStallTimeout, o.checkProgress)
	return o
}

func (o *operation) checkProgress() {
	switch remaining := o.answeredAt + operationStallTimeout - o.tier.getTime(); {
	case o.isFinished:
	case o.isAwaitingTurn:
		o.tier.schedule(operationStallTimeout, o.checkProgress)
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
			o.refusal = answer
			o.finish(fmt.Errorf("shard %d refused a write: %s %s", shard, answer.status, answer.value))
			return
		}
		done(answer)
	})
}

// changeShards calls changeShard for each shard of the partition, and done once each has called its shardDone.
func (o *operation) changeShards(changeShard func(shard wire.ShardID, shardDone func()), done func()) {
	pendingCount := 1
	shardDone := func() {
		pendingCount--
		if pendingCount == 0 {
			done()
		}
	}
	o.isAwaitingTurn = true
	o.tier.visitShards(o.principal, func(shard wire.ShardID) {
		o.answeredAt, o.isAwaitingTurn = o.tier.getTime(), false
		if o.partition.Contains(shard) && !o.isFinished {
			pendingCount++
			changeShard(shard, shardDone)
		}
	}, func() {
		if !o.isFinished {
			shardDone()
		}
	})
}

// runWhenVacant sends an operator's command to the coordinator, and passes errNoGroup if that has no such group. It
// fails if the group keeps a live member.
func (o *operation) runWhenVacant(command *wire.GroupCommand, done func(outcome error)) {
	command.GroupID = o.id
	o.propose(o.shard, command.Append(nil), func(answer result) {
		switch {
		case answer.status == wire.StatusAcknowledged:
			done(nil)
		case answer.status == wire.StatusUnknown:
			done(errNoGroup)
		case o.tier.getTime()-o.startedAt < memberExitTimeout:
			o.tier.schedule(maxRetryDelay, func() { o.runWhenVacant(command, done) })
		default:
			o.finish(newOccupiedError(int(wire.DecodeGroupUpdate(answer.value).OtherMemberCount)))
		}
	})
}

// finishIfEitherFound takes the outcomes of the coordinator and of the leases, of which a group may have either.
func (o *operation) finishIfEitherFound(first, second error) {
	if first == nil {
		second = nil
	}
	o.finish(second)
}

// requireGroup calls done if the group exists or was evicted, and fails otherwise.
func (o *operation) requireGroup(done func()) {
	inspection := wire.GroupCommand{Operation: wire.GroupInspect, GroupID: o.id}
	o.propose(o.shard, inspection.Append(nil), func(answer result) {
		if answer.status != wire.StatusUnknown || answer.getAbsence() == wire.GroupWasEvicted {
			done()
		} else {
			o.requireLeaseGroup(done)
		}
	})
}

// Delete removes the state and the dead letters of the group with the ID id, which must have no members, and calls
// done once.
func (t *Groups) Delete(id string, done func(err error)) {
	o := t.startOperation(id, done)
	// The coordinator's part goes last. Otherwise a join could convert leases that are about to be deleted.
	o.runWhenVacant(&wire.GroupCommand{Operation: wire.GroupInspect}, func(error) {
		o.deleteLeaseGroup(func(leaseOutcome error) {
			o.runWhenVacant(&wire.GroupCommand{Operation: wire.GroupDelete}, func(outcome error) {
				o.deleteWitnesses(func() { o.finishIfEitherFound(outcome, leaseOutcome) })
			})
		})
	})
}

// Seek moves the cursors of the group with the ID id, which must have no members, to where the shards' streams
// ended age ago, or else to their oldest stored messages. It calls done once.
func (t *Groups) Seek(id string, age time.Duration, done func(err error)) {
	o := t.startOperation(id, done)
	seek := &wire.GroupCommand{Operation: wire.GroupSeek, Shards: make([]wire.ShardReport, t.shardCount)}
	findCursor := func(shard wire.ShardID, shardDone func()) {
		o.findPastCursor(shard, age, func(cursor wire.ShardCursor) {
			seek.Shards[shard].Shard, seek.Shards[shard].Cursor = shard, cursor
			shardDone()
		})
	}
	seekUnconvertedGroup := func() {
		o.seekLeaseGroup(seek.Shards, func(leaseOutcome error) {
			// A join may have converted the group meanwhile.
			o.runWhenVacant(seek, func(outcome error) { o.finishIfEitherFound(outcome, leaseOutcome) })
		})
	}
	// The search precedes the wait for members, since a broker's samples are coarser for earlier times.
	o.changeShards(findCursor, func() {
		o.runWhenVacant(seek, func(outcome error) {
			if outcome == nil {
				o.finish(nil)
			} else {
				seekUnconvertedGroup()
			}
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

// findOldestCursor takes the answer to a wire.RecordGetOrStart that has found no record.
func (t *Groups) findOldestCursor(shard wire.ShardID, start result) wire.ShardCursor {
	span := wire.MakeEmptySpan(shard, wire.ConvertToShardCursor(start.position))
	return t.config.Routes.FindOldestCursor(start.status, span).GetEnd()
}
