package group_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestValidMessageOutlastsALongOutage(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	isAvailable, handledCount := false, 0
	w.isValid = func(string) bool {
		if isAvailable {
			handledCount++
		}
		return isAvailable
	}
	h.publish(0, "valid")
	h.runFor(3 * time.Minute)
	isAvailable = true
	h.runFor(5 * time.Second)
	h.checkEqual("handled messages and dead letters", handledCount+len(reader.received), 1)
	knownbug.Expect(t, "K6", handledCount == 0, "the dead letters are %v", reader.received)

	_, err := h.redeliverDeadLetters()
	h.checkEqual("handled messages and error after a redelivery", []any{handledCount, err}, "[1 <nil>]")
}

func TestSharedSubscriptionEndsWithItsLastMember(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startSharedSubscription().closeMember(group.Left)
	h.publish(0, "earlier")
	w := h.startSharedSubscription()
	h.publish(0, "later")
	received := w.takeBatch()
	h.checkEqual("last delivery", received[len(received)-1], "later#1")
	knownbug.Expect(t, "K15", len(received) == 2, "a new member got %v", received)
}

func TestDrainThatTimesOutRepeatsNoCall(t *testing.T) {
	h := newHarness(t, 0, 0)
	slow := h.startWorker()
	slow.mayFail = true
	h.publish(0, "slow")
	slow.expectBatch("slow#1")
	other := h.addGateway().startWorker()
	h.runOnGateway(func() { slow.member.Drain(nil) })
	h.runFor(19 * time.Second)
	h.runOnGateway(h.gateway.Groups.InterruptMembers)
	h.runFor(wire.DefaultGroupTimeout - time.Second)
	other.expectBatch("")
	h.publish(0, "next")
	h.runFor(2 * time.Second)
	received := other.takeBatch()
	h.checkEqual("last delivery", string(received[len(received)-1].content.Payload), "next")
	knownbug.Expect(t, "K18b", len(received) == 2, "the other member got %v", received)
}

// deleteGroupDuringSlowJoin throttles a gateway's output at delay after its join has written the membership record, so
// that its link survives and its heartbeat expires. It returns the number of records that outlast a successful deletion.
func deleteGroupDuringSlowJoin(t *testing.T, delay time.Duration) int {
	h := newHarness(t, 0, 0)
	slow := h.addGateway()
	for shard := range shardCount {
		h.publish(shard, "stored")
	}
	slow.process.Call(func() {
		_, _ = slow.gateway.Groups.Join(&worker{harness: slow, mayFail: true}, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", StartsAtEnd: true,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	h.world.RunUntil(time.Second, func() bool { return h.countRecords(wire.GroupMembersPrefix) > 0 })
	h.runFor(delay)
	slow.process.Output = simnet.Bottleneck{BytesPerSecond: 100, PacketBytes: 16}
	err := h.deleteGroup()
	if err != nil && strings.Contains(err.Error(), "connected members") {
		return 0 // A renewal of the heartbeat has arrived in time.
	}
	h.checkEqual("error", err, nil)
	slow.process.Output = simnet.Bottleneck{}
	h.runFor(40 * time.Second)
	recordCount := h.countGroupRecords()
	w := h.startWorker()
	w.grantCredit(shardCount, shardCount)
	h.checkEqual("deliveries to a new group", w.takeBatch(), slices.Repeat([]string{"stored#1"}, shardCount))
	return recordCount
}

func TestDelayedCreationLeavesNoRecordAfterADeletion(t *testing.T) {
	var recordCount atomic.Int64
	t.Run("delays", func(t *testing.T) {
		for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 100 * time.Microsecond {
			t.Run(fmt.Sprint(delay), func(t *testing.T) { recordCount.Add(int64(deleteGroupDuringSlowJoin(t, delay))) })
		}
	})
	knownbug.Expect(t, "GRP-3b", recordCount.Load() > 0, "the deleted groups have %d records", recordCount.Load())
}
