package topic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

var deadLetterGroupID = strings.Repeat("a", wire.GroupIDBytes)

func (f *fixture) renewGroup(lifetime time.Duration) (version wire.RecordVersion) {
	version, _ = f.operate(wire.RecordCommand{
		Operation: wire.RecordPut, Key: []byte(wire.GroupLeasePrefix + deadLetterGroupID),
		TimeToLiveMillis: uint64(lifetime.Milliseconds()),
	}, wire.StatusAcknowledged)
	return version
}

// publishFailingMessage returns the command that gives up the new message.
func (f *fixture) publishFailingMessage(name string) []byte {
	content := encodeContent("failing")
	position := f.publish(name, content)
	command := wire.DeadLetterCommand{
		Operation: wire.DeadLetterAdd, Request: f.counter + 1<<32,
		End: wire.ShardCursor{Generation: f.GetGeneration(), Offset: f.GetEndOffset()},
		Letter: wire.DeadLetter{
			Group: wire.DeadLetterGroup{ID: deadLetterGroupID, Name: "work"}, Topic: name, Position: position,
			Principal: "service", Content: content,
		},
	}
	return command.Append(nil)
}

func (f *fixture) applyExpecting(command []byte, expected wire.Status) {
	f.t.Helper()
	status, _, _ := f.Apply(f.now, command)
	checkEqual(f.t, "status", status, expected)
}

func buildDeadLetterRemoval(operation wire.DeadLetterOperation) []byte {
	command := wire.DeadLetterCommand{Operation: operation, GroupID: deadLetterGroupID, Bound: wire.MaxDeadLetterID}
	return command.Append(nil)
}

// buildSettlement returns the command that follows the acknowledgment of the message of addition.
func buildSettlement(addition []byte) []byte {
	var added wire.DeadLetterCommand
	_ = added.Decode(addition) // publishFailingMessage has encoded it.
	digest := wire.ComputeMessageDigest([]byte(added.Letter.Topic), added.Letter.Position)
	command := wire.DeadLetterCommand{
		Operation: wire.DeadLetterSettle, GroupID: deadLetterGroupID, Digests: wire.AppendUint64(nil, digest),
	}
	return command.Append(nil)
}

func (f *fixture) countRedeliverable() int {
	_, _, value := f.Apply(f.now, buildDeadLetterRemoval(wire.DeadLetterCountRedeliverable))
	return wire.DecodeDeadLetterProgress(value).Count
}

func (f *fixture) checkDeadLetters(expected string) {
	f.t.Helper()
	var topics []string
	for _, letter := range f.GetDeadLetters().ListLetters(deadLetterGroupID) {
		topics = append(topics, letter.Topic)
	}
	checkEqual(f.t, "dead letters", strings.Join(topics, " "), expected)
}

func TestDeadLettersLastAsLongAsTheirGroup(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		ledger := new(topic.Ledger)
		f := newFixture(t, topic.Config{Ledger: ledger})
		f.renewGroup(time.Hour)
		f.applyExpecting(f.publishFailingMessage("a"), wire.StatusAcknowledged)
		checkEqual(t, "DeadLetterBytes", ledger.DeadLetterBytes, f.GetDeadLetters().CountBytes())
		var version wire.RecordVersion
		for range 5 {
			f.advance(40 * time.Minute)
			version = f.renewGroup(time.Hour)
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
		}
		if isEvicted {
			f.operate(wire.RecordCommand{
				Operation: wire.RecordEvictLease, Key: []byte(wire.GroupLeasePrefix + deadLetterGroupID), Expected: version,
			}, wire.StatusAcknowledged)
		}
		f.advance(time.Hour - time.Second)
		f.checkDeadLetters("a")
		f.advance(time.Second)
		f.checkDeadLetters("")
		checkEqual(t, "charged bytes", ledger.DeadLetterBytes+ledger.TableBytes, 0)
	}
}

func TestRepeatedDeadLetterCommandsHaveNoEffect(t *testing.T) {
	for _, removal := range []wire.DeadLetterOperation{wire.DeadLetterRedeliver, wire.DeadLetterDiscard} {
		f := newFixture(t, topic.Config{Retention: time.Hour})
		f.renewGroup(0)
		addition := f.publishFailingMessage("a")
		f.applyExpecting(addition, wire.StatusAcknowledged)
		f.applyExpecting(addition, wire.StatusAcknowledged)
		f.checkDeadLetters("a")
		f.messages = nil
		for range 2 {
			f.applyExpecting(buildDeadLetterRemoval(removal), wire.StatusAcknowledged)
			f.applyExpecting(buildSettlement(addition), wire.StatusAcknowledged)
			f.advance(25 * time.Minute)
			f.applyExpecting(addition, wire.StatusAcknowledged)
			f.checkDeadLetters("")
		}
		checkEqual(t, "has one redelivery", len(f.messages) == 1, removal == wire.DeadLetterRedeliver)
		checkEqual(t, "has more", len(f.messages) > 1, false)
	}
}

func TestRedeliveryToAFullTopicKeepsTheRemainingDeadLetters(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.renewGroup(0)
	for range 3 {
		f.applyExpecting(f.publishFailingMessage("a"), wire.StatusAcknowledged)
	}
	f.applyExpecting(wire.AppendSetQuotaCommand(nil, int64(2*len(encodeContent("failing")))), wire.StatusAcknowledged)
	f.messages = nil
	f.applyExpecting(buildDeadLetterRemoval(wire.DeadLetterRedeliver), wire.StatusTopicQuota)
	checkEqual(t, "redeliveries and dead letters", len(f.messages)+f.countRedeliverable(), 3)
}

func TestRedeliveryStartsTheExpiryIntervalAtItsClusterTime(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.renewGroup(0)
	var addition wire.DeadLetterCommand
	checkEqual(t, "error", addition.Decode(f.publishFailingMessage("a")), nil)
	addition.Letter.Content = (&wire.Content{Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, "15")}).Append(nil)
	f.applyExpecting(addition.Append(nil), wire.StatusAcknowledged)
	redelivery := wire.DeadLetterCommand{
		Operation: wire.DeadLetterRedeliver, GroupID: deadLetterGroupID, Bound: wire.MaxDeadLetterID,
		ClusterTime: clustertime.Time{Epoch: 1, Elapsed: time.Hour},
	}
	f.applyExpecting(redelivery.Append(nil), wire.StatusAcknowledged)
	var content wire.Content
	checkEqual(t, "error", content.Decode(f.messages[len(f.messages)-1].Content), nil)
	checkEqual(t, "start", content.Headers.GetExpiryStart(), redelivery.ClusterTime)
}

func TestDeadLetterOfADeletedGroupIsRefused(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.applyExpecting(f.publishFailingMessage("a"), wire.StatusConflict)
	f.checkDeadLetters("")
}

func TestPurgeRemovesDeadLettersAndThoseInTransit(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.renewGroup(0)
	for _, name := range []string{"user/1", "user/2"} {
		f.applyExpecting(f.publishFailingMessage(name), wire.StatusAcknowledged)
	}
	delayed := f.publishFailingMessage("user/1")
	f.purge("user/1")
	f.applyExpecting(delayed, wire.StatusAcknowledged)
	f.checkDeadLetters("user/2")
	f.applyExpecting(f.publishFailingMessage("user/1"), wire.StatusAcknowledged)
	f.checkDeadLetters("user/2 user/1")
	f.PurgeArchive([]byte("user/2"))
	f.checkDeadLetters("user/1")
}

func TestRecreatedShardInheritsDeadLetters(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.advance(time.Hour)
	f.renewGroup(time.Hour)
	for index := range 2 {
		f.applyExpecting(f.publishFailingMessage(fmt.Sprint(index)), wire.StatusAcknowledged)
	}
	// The commit of the cursor can follow it among the unproven writes.
	unproven := f.publishFailingMessage("unproven")
	f.NewUnprovenWrites().ApplyCommand(unproven)
	heir := newFixture(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true})
	heir.applyAll(f.listInheritCommands(), wire.StatusAcknowledged)
	heir.counter = f.counter
	heir.applyExpecting(heir.publishFailingMessage("new"), wire.StatusAcknowledged)
	checkEqual(t, "Restore error", heir.Restore(heir.AppendSnapshot(nil)), nil)
	heir.advance(time.Hour - time.Second)
	heir.checkDeadLetters("0 1 unproven new")
	heir.advance(time.Second)
	heir.checkDeadLetters("")
}

func TestSavedInheritanceWithDeadLettersLoadsIntoItsOwnGeneration(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.renewGroup(time.Hour)
	f.applyExpecting(f.publishFailingMessage("saved"), wire.StatusAcknowledged)
	loaded := newFixture(t, topic.Config{Inherits: true})
	loaded.applyAll(f.listInheritCommands(), wire.StatusAcknowledged)
	// A shutdown saves the loaded state as a snapshot.
	checkEqual(t, "Restore error", loaded.Restore(loaded.AppendSnapshot(nil)), nil)
	heir := newFixture(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true})
	heir.applyAll(loaded.listInheritCommands(), wire.StatusAcknowledged)
	heir.checkDeadLetters("saved")
}

func TestDigestCoversDeadLetters(t *testing.T) {
	computeDigest := func(purgedPattern string) uint64 {
		f := newFixture(t, topic.Config{})
		f.renewGroup(0)
		f.applyExpecting(f.publishFailingMessage("a"), wire.StatusAcknowledged)
		f.GetDeadLetters().Purge([]byte(purgedPattern))
		return f.ComputeDigest()
	}
	checkEqual(t, "equal replicas agree", computeDigest("b"), computeDigest("c"))
	checkEqual(t, "diverged replicas agree", computeDigest("a") == computeDigest("b"), false)
}

func TestRedeliveredDeadLetterKeepsItsStateInASnapshotAndAnInheritance(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.renewGroup(0)
	handled, expired := f.publishFailingMessage("handled"), f.publishFailingMessage("expired")
	f.applyAll([][]byte{handled, expired, buildSettlement(handled)}, wire.StatusAcknowledged)
	f.checkDeadLetters("handled expired")
	f.applyExpecting(buildDeadLetterRemoval(wire.DeadLetterRedeliver), wire.StatusAcknowledged)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)

	afterLoss := newFixture(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true})
	afterLoss.applyAll(f.listInheritCommands(), wire.StatusAcknowledged)
	heir := f.restartWithoutArchiveStart(t)
	for _, next := range []*fixture{afterLoss, heir} {
		next.applyExpecting(buildSettlement(handled), wire.StatusAcknowledged)
		next.checkDeadLetters("expired")
	}
	checkEqual(t, "redeliverable after a loss, which may have taken the copy", afterLoss.countRedeliverable(), 1)
	checkEqual(t, "redeliverable within the window", heir.countRedeliverable(), 0)
	heir.advance(2 * testRetention)
	checkEqual(t, "redeliverable after it", heir.countRedeliverable(), 1)
}
