package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// storeLeaseGroup writes the records of an idle group of peer protocol 5 that has acknowledged every stored message.
func (h *harness) storeLeaseGroup() {
	put := func(shard wire.ShardID, prefix string, value []byte) {
		command := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte(prefix + workGroupID), Value: value}
		h.runOnGateway(func() { h.gateway.Ingress.Propose(h, ingress.Tag{}, shard, command.Append(nil)) })
	}
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		cursor := wire.ShardCursor{Generation: state.GetGeneration(), Offset: state.GetEndOffset()}
		noHolder := wire.AppendPosition(wire.AppendUint64(nil, 0), wire.Position{Epoch: 1, Sequence: 1})
		put(shard, wire.GroupLeasePrefix, wire.AppendPosition(noHolder, cursor.ConvertToPosition()))
	}
	isInitialized := wire.AppendBool(wire.AppendBool(nil, false), true)
	put(wire.HashToShard([]byte(wire.GroupMembersPrefix+workGroupID), shardCount), wire.GroupMembersPrefix, isInitialized)
}

// The gateway that converts the group dies at each step.
func TestConversionKeepsThePositions(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 200 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			converter := h.addGateway()
			h.publish(0, "handled")
			h.storeLeaseGroup()
			h.publish(1, "backlog")

			converter.startJoinAtEnd("work", true)
			h.runFor(delay)
			converter.process.Kill()
			w := h.startWorker()
			h.runFor(4 * time.Second)
			w.expectBatch("backlog#1")
		})
	}
}

func TestEvictedGroupGetsANoticeAlthoughItsLeasesRemain(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.storeLeaseGroup()
	h.startWorker().closeMember(group.Left)
	h.runOnGateway(func() { h.proposeToCoordinator(wire.GroupEvict) })
	h.startWorker().expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")
}

func TestUnconvertedGroupCanBeMovedAndDeleted(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeleted=", isDeleted), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			h.publish(0, "handled")
			h.storeLeaseGroup()
			if isDeleted {
				h.checkEqual("error and records", []any{h.deleteGroup(), h.countGroupRecords()}, "[<nil> 0]")
			} else {
				h.checkEqual("error", h.runOperation(func(groups *group.Groups, done func(error)) {
					groups.Seek(workGroupID, time.Hour, done)
				}), nil)
			}
			h.startWorker().expectBatch("handled#1")
		})
	}
}

func TestDeadLetterOfVersion5IsStillRedeliveredOrDiscarded(t *testing.T) {
	for _, isDiscarded := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiscarded=", isDiscarded), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			headers := wire.Headers(nil).Add("dead-letter-topic", "job/1").Add(wire.OriginalPositionHeader, "1:1").
				Add(wire.DeadLetterGroupHeader, workGroupID).Add("dead-letter-attempts", "5")
			h.publishContents("dead-letter/work/job/1", wire.Content{Headers: headers, Payload: []byte("poison")})
			w := h.startFailingWorker()
			h.causeDeadLetter()
			h.checkEqual("stored dead letters", h.countStoredDeadLetters(), 1)
			w.takeBatch()
			w.isValid = func(string) bool { return true }
			remove, expected := h.redeliverDeadLetters, "poison#1 poison#1"
			if isDiscarded {
				remove, expected = h.discardDeadLetters, ""
			}
			count, err := remove()
			h.checkEqual("count and error", []any{count, err}, "[2 <nil>]")
			count, err = h.redeliverDeadLetters()
			h.checkEqual("count and error of a later redelivery", []any{count, err}, "[0 <nil>]")
			w.expectBatch(expected)
		})
	}
}
