package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func buildGroupCreation(f *fixture, membership wire.RecordVersion) []byte {
	command := wire.GroupCommand{
		Operation: wire.GroupCreate, GroupID: deadLetterGroupID, Shards: []wire.ShardReport{{}},
		Fence: wire.Position{Epoch: uint64(f.GetGeneration())}, Version5Membership: membership,
	}
	return command.Append(nil)
}

func TestConversionExcludesTheMembersOfThePreviousRelease(t *testing.T) {
	ledger := new(topic.Ledger)
	f := newFixture(t, topic.Config{Ledger: ledger})
	join := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte(wire.GroupMembersPrefix + deadLetterGroupID)}
	f.applyExpecting(join.Append(nil), wire.StatusAcknowledged)
	f.applyExpecting(buildGroupCreation(f, wire.RecordVersion{}), wire.StatusConflict)
	version, _ := f.operate(join, wire.StatusAcknowledged)
	f.applyExpecting(buildGroupCreation(f, version), wire.StatusAcknowledged)
	f.applyExpecting(join.Append(nil), wire.StatusRateLimit)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	checkEqual(t, "GroupBytes", ledger.GroupBytes, f.GetGroups().CountBytes())
	f.advance(wire.GroupRecordLifetime)
	checkEqual(t, "charged bytes", ledger.GroupBytes+ledger.TableBytes, 0)
}

func TestDeadLettersOfACoordinatedGroupLastWhileItRenewsThem(t *testing.T) {
	f := newFixture(t, topic.Config{})
	var addition wire.DeadLetterCommand
	checkEqual(t, "error", addition.Decode(f.publishFailingMessage("a")), nil)
	addition.HasCoordinator = true
	f.applyExpecting(addition.Append(nil), wire.StatusAcknowledged)
	for range 2 {
		f.advance(wire.GroupRecordLifetime + time.Hour)
		f.checkDeadLetters("a")
		f.applyExpecting(buildDeadLetterRemoval(wire.DeadLetterRenew), wire.StatusAcknowledged)
	}
	f.advance(wire.GroupRecordLifetime + 2*wire.GroupRenewalInterval)
	f.checkDeadLetters("")
}
