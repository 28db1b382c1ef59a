package group_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// announceCalls acts for duration as a connection with calls on all shards, in otherGroupCount groups and then in the harness's.
func (h *harness) announceCalls(otherGroupCount int, duration time.Duration) {
	calls, budget := wire.GroupRunningCalls{DurationMillis: 1000, Filter: "job/+"}, new(group.RunningCallBudget)
	for shard := range wire.ShardID(shardCount) {
		calls.Shards = calls.Shards.Add(shard)
	}
	sendFrames := func() {
		for index := range otherGroupCount + 1 {
			if calls.Name = fmt.Sprint(index); index == otherGroupCount {
				calls.Name = "work"
			}
			h.gateway.Groups.RecordRunningCalls(budget, 1, &calls)
		}
	}
	for delay := time.Duration(0); delay < duration; delay += 300 * time.Millisecond {
		h.world.Schedule(delay, func() { h.process.Call(sendFrames) })
	}
}

// expectAfterAnnouncements expects no delivery for duration, and then expected.
func (w *worker) expectAfterAnnouncements(duration time.Duration, expected string) {
	w.Helper()
	w.runFor(duration)
	w.expectBatch("")
	w.runFor(2 * time.Second)
	w.expectBatch(expected)
}

func (h *harness) startCall() *worker {
	w := h.startWorker()
	h.publish(0, "running")
	w.expectBatch("running#1")
	return w
}

func TestCallsOfManyGroupsOnOneConnectionAreAnnounced(t *testing.T) {
	for _, otherGroupCount := range []int{0, 5, 1000} {
		t.Run(fmt.Sprint(otherGroupCount), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			moved, other := h.startCall(), h.startWorker()
			moved.closeMember(group.Moved)
			h.announceCalls(otherGroupCount, 6*time.Second)
			other.expectAfterAnnouncements(6*time.Second, "running#1")
		})
	}
}

func TestMovedWorkerHasTimeToReachAGateway(t *testing.T) {
	h := newHarness(t, 0, 0)
	moved, other := h.startCall(), h.startWorker()
	moved.closeMember(group.Moved)
	h.runFor(2500 * time.Millisecond)
	h.announceCalls(0, 3*time.Second)
	other.expectAfterAnnouncements(3*time.Second, "running#1")
}

func TestNextJoinOfAMovedWorkerEndsTheWaitOfItsShards(t *testing.T) {
	h := newHarness(t, 0, 0)
	previousID := h.lastID
	moved, other := h.startCall(), h.startWorker()
	moved.closeMember(group.Moved)
	h.runFor(500 * time.Millisecond)
	other.expectBatch("")
	h.lastID = previousID
	rejoined := h.startWorker()
	h.checkEqual("deliveries", append(rejoined.takeBatch(), other.takeBatch()...), "[running#1]")
}

func TestMovedWorkerKeepsTheShardsOfItsGapNotice(t *testing.T) {
	h := newHarness(t, 10*time.Second, 0)
	h.startWorker().closeMember(group.Left)
	h.publish(0, "missed")
	h.runFor(30 * time.Second)
	moved := h.startWorker()
	moved.expectBatch("expired[0]")
	other := h.startWorker()
	moved.closeMember(group.Moved)
	h.announceCalls(0, 6*time.Second)
	other.expectAfterAnnouncements(6*time.Second, "expired[0]")
}

func TestFullBrokerAcceptsTheAnnouncementsOfAHeavySubject(t *testing.T) {
	h := newHarnessWithMemoryLimit(t, 0, 0, 24<<20)
	moved, other := h.startCall(), h.startWorker()
	for _, payloadBytes := range []int{256 << 10, 16 << 10, 1 << 10, 0, 0} {
		for index := range 100 {
			h.publishContents(fmt.Sprint("bulk/", index), wire.Content{Publisher: []byte("service"), Payload: []byte(strings.Repeat("x", payloadBytes))})
		}
	}
	moved.closeMember(group.Moved)
	h.announceCalls(0, 6*time.Second)
	other.expectAfterAnnouncements(6*time.Second, "running#1")
}

func TestTakeoverThatEndsEarlyLeavesItsWaitToTheNextHolder(t *testing.T) {
	dead := newHarness(t, 0, 0)
	dead.startWorker()
	for shard := range shardCount {
		dead.publish(shard, "running")
	}
	h := dead.addGateway()
	brief := h.startWorker()
	heldCount := brief.member.Describe().ShardCount
	dead.process.Pause()
	h.announceCalls(0, 6*time.Second)
	endsAt := h.world.Now() + 6*time.Second
	if !h.world.RunUntil(5*time.Second, func() bool { return brief.member.Describe().ShardCount > heldCount }) {
		t.Fatal("the member has taken over no shard within 5 s")
	}
	brief.closeMember(group.Left)
	h.startWorker().expectAfterAnnouncements(endsAt-h.world.Now(), strings.Repeat(" running#1", shardCount)[1:])
}
