package group

import (
	"time"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/wire"
)

// These are an operator's commands on the dead letters that the shards store (package deadletter). They use no lease
// and no member.

// deadLetterPageBytes ends a DeadLetterPage.
const deadLetterPageBytes = 1 << 20

// Redeliver gives a group each of its dead letters again, and calls done once with their number.
func (t *Groups) Redeliver(pattern, name string, done func(count int, err error)) {
	t.removeDeadLetters(pattern, name, wire.DeadLetterRedeliver, done)
}

// Discard removes a group's dead letters, and calls done once with their number.
func (t *Groups) Discard(pattern, name string, done func(count int, err error)) {
	t.removeDeadLetters(pattern, name, wire.DeadLetterDiscard, done)
}

func (t *Groups) removeDeadLetters(pattern, name string, removal wire.DeadLetterOperation, done func(int, error)) {
	totalCount := 0
	o := t.startOperation(ComputeID(pattern, name), func(err error) { done(totalCount, err) })
	removeOnShard := func(shard wire.ShardID, shardDone func()) {
		o.countDeadLetters(shard, removal, func(counted wire.DeadLetterProgress) {
			o.removeCountedDeadLetters(shard, removal, counted, func() {
				totalCount += counted.Count
				shardDone()
			})
		})
	}
	start := func() {
		o.removeVersion5DeadLetters(pattern, name, removal, func(count int) {
			totalCount += count
			o.changeShards(removeOnShard, func() { o.finishIfKnown(totalCount > 0) })
		})
	}
	if removal == wire.DeadLetterRedeliver {
		// A group that is created later could start after the redeliveries.
		o.requireGroup(start)
	} else {
		start()
	}
}

// finishIfKnown fails for a mistyped group. Dead letters can be all that remains of a real one.
func (o *operation) finishIfKnown(hasDeadLetters bool) {
	if hasDeadLetters {
		o.finish(nil)
	} else {
		o.requireGroup(func() { o.finish(nil) })
	}
}

// countDeadLetters passes those of a shard that removal would take now.
func (o *operation) countDeadLetters(
	shard wire.ShardID, removal wire.DeadLetterOperation, done func(wire.DeadLetterProgress),
) {
	count := wire.DeadLetterCommand{Operation: wire.DeadLetterCount, GroupID: o.id, Bound: wire.MaxDeadLetterID}
	if removal == wire.DeadLetterRedeliver && o.tier.config.Routes.GetFinalizedVersion() >= wire.Version7 {
		count.Operation = wire.DeadLetterCountRedeliverable
	}
	o.propose(shard, count.Append(nil), func(answer result) { done(wire.DecodeDeadLetterProgress(answer.value)) })
}

// removeCountedDeadLetters leaves later ones, or a redelivery that fails again would be repeated without end. It sends
// at most counted.Count commands, since a copy that expires meanwhile makes its dead letter count again.
func (o *operation) removeCountedDeadLetters(
	shard wire.ShardID, removal wire.DeadLetterOperation, counted wire.DeadLetterProgress, done func(),
) {
	if counted.Count == 0 {
		done()
		return
	}
	// The group would skip a copy with an earlier timestamp, which a slower clock than its creator's could give.
	unixMicro := max(o.tier.config.Clock.GetMedianUnixMicro(), o.redeliveryStart)
	command := wire.DeadLetterCommand{
		Operation: removal, GroupID: o.id, Bound: counted.LastID, UnixMicro: unixMicro,
		ClusterTime: o.tier.config.Clock.GetClusterTime(),
	}
	o.propose(shard, command.Append(nil), func(answer result) {
		counted.Count = min(counted.Count-1, wire.DecodeDeadLetterProgress(answer.value).Count)
		o.removeCountedDeadLetters(shard, removal, counted, done)
	})
}

// DeadLetterCursor is a point in a group's dead letters, which are ordered by shard and then by age. The zero value is
// their start.
type DeadLetterCursor struct {
	Shard wire.ShardID `json:"shard"`
	// AfterID is a wire.DeadLetter.ID of Shard.
	AfterID wire.Position `json:"after_id"`
}

// DeadLetterPage is a part of a group's dead letters.
type DeadLetterPage struct {
	DeadLetters []DeadLetterInfo `json:"dead_letters"`
	// Next is nil on the last page.
	Next *DeadLetterCursor `json:"next,omitempty"`
}

// DeadLetterInfo describes a dead letter to an operator.
type DeadLetterInfo struct {
	Topic        string    `json:"topic"`
	Position     string    `json:"position"`
	Reason       string    `json:"reason"`
	AttemptCount int       `json:"attempts"`
	GivenUpAt    time.Time `json:"given_up_at"`
	// Timestamp and the remaining fields are those of the message. Payload is set instead of BinaryPayload if it is UTF-8.
	Timestamp     time.Time   `json:"timestamp"`
	Publisher     string      `json:"publisher,omitempty"`
	Headers       [][2]string `json:"headers,omitempty"`
	Payload       *string     `json:"payload,omitempty"`
	BinaryPayload []byte      `json:"payload_base64,omitempty"`
}

func describeDeadLetter(letter *wire.DeadLetter) DeadLetterInfo {
	var content wire.Content
	_ = content.Decode(letter.Content) // The shard has decoded it.
	info := DeadLetterInfo{
		Topic: letter.Topic, Position: letter.Position.String(), Reason: letter.Reason,
		AttemptCount: int(letter.AttemptCount), GivenUpAt: time.UnixMicro(letter.GivenUpUnixMicro).UTC(),
		Timestamp: time.UnixMicro(content.UnixMicro).UTC(), Publisher: string(content.Publisher),
	}
	for name, value := range content.Headers.OmitServerHeaders().All() {
		info.Headers = append(info.Headers, [2]string{string(name), string(value)})
	}
	if utf8.Valid(content.Payload) {
		info.Payload = new(string(content.Payload))
	} else {
		info.BinaryPayload = content.Payload
	}
	return info
}

// ListDeadLetters calls done once, with the page from cursor on of the group with the ID id.
func (t *Groups) ListDeadLetters(id string, cursor DeadLetterCursor, done func(page DeadLetterPage, err error)) {
	var page DeadLetterPage
	o, pageBytes := t.startOperation(id, func(err error) { done(page, err) }), 0
	isFirstPage := cursor == DeadLetterCursor{}
	var readNext func()
	readNext = func() {
		if int(cursor.Shard) >= t.shardCount {
			o.finishIfKnown(!isFirstPage || len(page.DeadLetters) > 0)
			return
		}
		if pageBytes >= deadLetterPageBytes {
			page.Next = &cursor
			o.finish(nil)
			return
		}
		command := wire.DeadLetterCommand{Operation: wire.DeadLetterList, GroupID: id, Bound: cursor.AfterID}
		o.propose(cursor.Shard, command.Append(nil), func(answer result) {
			pageBytes += len(answer.value)
			for r := wire.NewReader(answer.value); r.HasMore(); {
				letter := r.ReadDeadLetter()
				page.DeadLetters, cursor.AfterID = append(page.DeadLetters, describeDeadLetter(&letter)), letter.ID
			}
			if len(answer.value) == 0 {
				cursor = DeadLetterCursor{Shard: cursor.Shard + 1}
			}
			readNext()
		})
	}
	readNext()
}
