package topic_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func makeConditional(producer, counter uint64, expected wire.Position, payload string) wire.PublishCommand {
	header := wire.PublishHeader{Counter: counter, PreviousCounter: counter - 1, Flags: wire.PublishRetain}
	return wire.PublishCommand{
		Producer: producer, PublishHeader: header, Topic: []byte("a"), Content: encodeContent(payload),
		ExpectedRetained: cmp.Or(expected, wire.AbsentRetained),
	}
}

func (f *fixture) applyConditional(command wire.PublishCommand, expected wire.Status) wire.Position {
	f.t.Helper()
	status, position, _ := f.Apply(f.now, command.Append(nil))
	checkEqual(f.t, "status of the conditional publish", status, expected)
	return position
}

func (f *fixture) readRetainedPosition() wire.Position {
	f.t.Helper()
	version, _ := f.operate(wire.RecordCommand{Operation: wire.RecordReadRetained, Key: []byte("a")}, 0)
	return wire.Position(version)
}

func TestRepetitionOfAConditionalPublishGetsItsFirstOutcome(t *testing.T) {
	for _, flags := range []wire.PublishFlags{0, wire.PublishFingerprint} {
		f, absent := newFixture(t, topic.Config{}), wire.Position{}
		winner, loser := makeConditional(2, 1, absent, "ann"), makeConditional(3, 1, absent, "bob")
		winner.Flags, loser.Flags, loser.RememberedSeconds = winner.Flags|flags, loser.Flags|flags, 1
		claimed := f.applyConditional(winner, wire.StatusAcknowledged)
		checkEqual(t, "position in the conflict", f.applyConditional(loser, wire.StatusConditionFailed), claimed)
		checkEqual(t, "position of the repetition", f.applyConditional(winner, wire.StatusAcknowledged), claimed)

		// After the removal, both conditions hold again.
		removal := f.applyConditional(makeConditional(4, 1, claimed, ""), wire.StatusAcknowledged)
		checkEqual(t, "sequence after a conflict", removal.Sequence, claimed.Sequence+1)
		checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
		for _, shard := range []*fixture{f, f.inheritUnproven(t)} {
			checkEqual(t, "position of the repetition", shard.applyConditional(winner, wire.StatusAcknowledged), claimed)
			checkEqual(t, "position in the conflict", shard.applyConditional(loser, wire.StatusConditionFailed), absent)
			checkEqual(t, "retained position", shard.readRetainedPosition(), absent)
		}
		checkEqual(t, "message count", len(f.messages), 2)
	}
}

func TestPipelinedPublishesFollowAConflict(t *testing.T) {
	f, wrong := newFixture(t, topic.Config{}), wire.Position{Epoch: 1, Sequence: 1}
	commands := []wire.PublishCommand{
		makeConditional(2, 1, wrong, "x"), makeConditional(2, 2, wrong, "x"),
		makeConditional(2, 3, wire.Position{}, "x"), makeConditional(2, 4, wrong, "x"),
	}
	for range 2 {
		for _, command := range commands {
			if command.ExpectedRetained == wrong {
				f.applyConditional(command, wire.StatusConditionFailed)
			} else {
				checkEqual(t, "sequence", f.applyConditional(command, wire.StatusAcknowledged).Sequence, 1)
			}
		}
	}
}

func TestReadAndConditionAgreeOnExpiry(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("a", "2")
	f.now += time.Second
	lease := f.applyConditional(makeConditional(2, 1, wire.Position{}, "x"), wire.StatusConditionFailed)
	checkEqual(t, "position before the expiry", f.readRetainedPosition(), lease)
	f.now += time.Second
	checkEqual(t, "position after the expiry", f.readRetainedPosition(), wire.Position{})
	f.applyConditional(makeConditional(2, 2, lease, "x"), wire.StatusConditionFailed)
	f.applyConditional(makeConditional(2, 3, wire.Position{}, "x"), wire.StatusAcknowledged)
}

func TestReadAndConflictCreateNoTopic(t *testing.T) {
	f := newFixture(t, topic.Config{})
	snapshotBytes := len(f.AppendSnapshot(nil))
	checkEqual(t, "position of a miss", f.readRetainedPosition(), wire.Position{})
	checkEqual(t, "snapshot size after a miss", len(f.AppendSnapshot(nil)), snapshotBytes)
	f.applyConditional(makeConditional(2, 1, wire.Position{Epoch: 1, Sequence: 1}, "x"), wire.StatusConditionFailed)
	checkEqual(t, "the topic has no record", f.EstimateTouchBytes([]byte("a")) > 0, true)
}

func TestUnprovenConditionalRemovalIsNotInherited(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("a", "")
	heir := f.inheritUnproven(t, makeConditional(2, 1, wire.Position{}, ""))
	_, encoded := heir.operate(wire.RecordCommand{Operation: wire.RecordReadRetained, Key: []byte("a")}, 0)
	var content wire.Content
	checkEqual(t, "Decode error", content.Decode([]byte(encoded)), nil)
	checkEqual(t, "IsPossiblyStale", content.IsPossiblyStale, true)
}
