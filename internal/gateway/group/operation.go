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
	// minSeekMargin exceeds a usual round trip.
	minSeekMargin = 25 * time.Millisecond
	// operatorPrincipal is charged for what operations write. It is the zero fairshare.Principal.
	operatorPrincipal = ""
)

var (
	errNoGroup = errors.New("there is no such group")
	errStalled = fmt.Errorf("a shard has not answered for %s; repeat the command once all are available",
		operationStallTimeout)
)

func newOccupiedError(memberCount int) error {
	return fmt.Errorf("the group has %d connected members; stop its workers first", memberCount)
}

// operation is an operator's command on a group, or its creation. It needs no member on this gateway, and can be
// repeated after a failure.
type operation struct {
	tier *Groups
	groupKeys
	// checkedAt is the time of the last checkProgress, which only a pause of the gateway delays.
	startedAt, answeredAt, checkedAt time.Duration
	// vacantVersion is a version of the membership record that has no members, or zero if there is no record.
	vacantVersion wire.RecordVersion
	vacantRecord  membershipRecord
	// changeShards visits the shards of partition, in the turns of principal.
	partition wire.Partition
	principal string
	// redeliveryStart is that of the group that requireGroup has found.
	redeliveryStart int64
	// refusal is the answer that has ended the operation, if one has.
	refusal result
	// isAwaitingTurn is set while changeShards waits for the pacer, which is no stall.
	isAwaitingTurn, isFinished bool
	done                       func(err error)
}

func (t *Groups) startOperation(id string, done func(err error)) *operation {
	o := &operation{
		tier: t, groupKeys: t.makeGroupKeys(id), startedAt: t.getTime(), answeredAt: t.getTime(), done: done,
		checkedAt: t.getTime(), partition: wire.AllShards, principal: operatorPrincipal,
	}
	t.schedule(operationStallTimeout, o.checkProgress)
	return o
}

func (o *operation) checkProgress() {
	if o.isAwaitingTurn {
		o.answeredAt = o.tier.getTime()
	}
	if o.canContinue() {
		o.checkedAt = o.tier.getTime()
		o.tier.schedule(o.answeredAt+operationStallTimeout-o.tier.getTime(), o.checkProgress)
	}
}

// canContinue finishes an operation that has stalled. Each step calls it, since after a pause of this gateway the step
// can precede checkProgress, and would act long after the operator has given up.
func (o *operation) canContinue() bool {
	now := o.tier.getTime()
	if (!o.isAwaitingTurn && now-o.answeredAt >= operationStallTimeout) || now-o.checkedAt >= 2*operationStallTimeout {
		o.finish(errStalled)
	}
	return !o.isFinished
}

func (o *operation) finish(err error) {
	if !o.isFinished {
		o.isFinished = true
		o.done(err)
	}
}

// propose finishes the operation instead of calling done if a limit refuses the command.
func (o *operation) propose(shard wire.ShardID, command []byte, done func(answer result)) {
	p := &proposal{tier: o.tier, shard: shard, command: command, isAbandoned: &o.isFinished, canSend: o.canContinue}
	p.done = func(answer result) {
		if !o.canContinue() {
			return
		}
		o.answeredAt = o.tier.getTime()
		if answer.isRefused() {
			o.refusal = answer
			o.finish(fmt.Errorf("shard %d refused a write: %s %s", shard, answer.status, answer.value))
			return
		}
		done(answer)
	}
	p.send()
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

// selectFound takes the outcomes for two parts of a group, of which it may have either.
func selectFound(first, second error) error {
	if first == nil {
		return nil
	}
	return second
}

// requireGroup calls done if the group exists or was evicted, and fails otherwise.
func (o *operation) requireGroup(done func()) {
	inspection := wire.GroupCommand{Operation: wire.GroupInspect, GroupID: o.id}
	o.propose(o.shard, inspection.Append(nil), func(answer result) {
		if answer.status != wire.StatusUnknown {
			o.redeliveryStart = wire.DecodeGroupUpdate(answer.value).RedeliveryStart
		}
		if answer.status != wire.StatusUnknown || answer.getAbsence() == wire.GroupWasEvicted {
			done()
		} else {
			o.requireLeaseGroup(done)
		}
	})
}

// Delete removes the state and the dead letters of the group with the ID id, which must have no members, and calls
// done once. It only reads until the coordinator has removed the group, so a member that joins first finds it
// unchanged. One that joins later creates a new group, whose dead letters follow those that were counted.
func (t *Groups) Delete(id string, done func(err error)) {
	isDeleted, counted, outcome := false, make([]wire.DeadLetterProgress, t.shardCount), errNoGroup
	o := t.startOperation(id, func(err error) {
		if isDeleted && errors.Is(err, errStalled) {
			t.finishDiscards(id, counted)
			err = fmt.Errorf("the group is deleted, and its dead letters follow when their shards answer: %w", err)
		}
		done(err)
	})
	countOnShard := func(shard wire.ShardID, shardDone func()) {
		o.countDeadLetters(shard, wire.DeadLetterDiscard, func(progress wire.DeadLetterProgress) {
			if counted[shard] = progress; progress.Count > 0 {
				outcome = nil
			}
			shardDone()
		})
	}
	removeRemains := func(deletionOutcome error) {
		isDeleted, outcome = true, selectFound(outcome, deletionOutcome)
		o.deleteWitnesses(func() {
			o.discardCounted(counted, func() {
				o.deleteLeaseGroup(func(leaseOutcome error) { o.finish(selectFound(outcome, leaseOutcome)) })
			})
		})
	}
	// A repetition of the deletion finds no group, so the inspection says whether there was one.
	o.runWhenVacant(&wire.GroupCommand{Operation: wire.GroupInspect}, func(inspectionOutcome error) {
		outcome = inspectionOutcome
		o.changeShards(countOnShard, func() {
			o.runWhenVacant(&wire.GroupCommand{Operation: wire.GroupDelete}, removeRemains)
		})
	})
}

// discardCounted takes the dead letters of each shard, and clears the element of a shard that has discarded them.
func (o *operation) discardCounted(counted []wire.DeadLetterProgress, done func()) {
	o.changeShards(func(shard wire.ShardID, shardDone func()) {
		o.removeCountedDeadLetters(shard, wire.DeadLetterDiscard, counted[shard], func() {
			counted[shard] = wire.DeadLetterProgress{}
			shardDone()
		})
	}, done)
}

// finishDiscards continues a deletion that has stalled after its commit, until all shards have answered. That is safe
// at any time, since the dead letters of a later group follow counted.
func (t *Groups) finishDiscards(id string, counted []wire.DeadLetterProgress) {
	o := t.startOperation(id, func(err error) {
		if errors.Is(err, errStalled) {
			t.finishDiscards(id, counted)
		}
	})
	o.discardCounted(counted, func() { o.finish(nil) })
}

// Seek moves the cursors of the group with the ID id, which must have no members, to where the shards' streams
// ended age ago, or else to their oldest stored messages. It calls done once.
func (t *Groups) Seek(id string, age time.Duration, done func(err error)) {
	o := t.startOperation(id, done)
	seek := &wire.GroupCommand{Operation: wire.GroupSeek, Shards: make([]wire.ShardReport, t.shardCount)}
	findCursor := func(shard wire.ShardID, shardDone func()) {
		o.findPastCursor(shard, age, minSeekMargin, func(cursor wire.ShardCursor) {
			seek.Shards[shard].Shard, seek.Shards[shard].Cursor = shard, cursor
			shardDone()
		})
	}
	seekUnconvertedGroup := func() {
		o.seekLeaseGroup(seek.Shards, func(leaseOutcome error) {
			// A join may have converted the group meanwhile.
			o.runWhenVacant(seek, func(outcome error) { o.finish(selectFound(outcome, leaseOutcome)) })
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
// The replica counts back from the time of its answer. So the search asks for margin more, and is repeated if the
// answer takes longer. An age of 0 means the end at any time during the operation.
func (o *operation) findPastCursor(shard wire.ShardID, age, margin time.Duration, done func(cursor wire.ShardCursor)) {
	sentAt := o.tier.getTime()
	search := wire.FindPastEndCommand{Age: age + sentAt - o.startedAt}
	if age > 0 {
		search.Age += margin + time.Millisecond // The encoding rounds down.
	}
	unixSeconds := (o.tier.config.Clock.UnixMicro - search.Age.Microseconds()) / 1e6
	o.propose(shard, search.Append(nil), func(pastEnd result) {
		if age > 0 && o.tier.getTime()-sentAt > margin {
			o.findPastCursor(shard, age, 2*margin, done)
			return
		}
		if r := wire.NewReader(pastEnd.value); age > 0 && r.HasMore() {
			done(wire.ConvertToShardCursor(r.ReadPosition()))
			return
		}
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
