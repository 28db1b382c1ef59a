package clientcore

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFinishedCallsDoNotWaitForALongOne(t *testing.T) {
	connection, member, batches := startCalls(0, 0, 0)
	core := connection.core
	connection.HandleData(0, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
	core.FinishBatch(0, member, &batches[1], wire.GroupAcknowledged, 0)
	core.FinishBatch(0, member, &batches[2], wire.GroupFailed, 0)
	expectAnnouncement(t, connection, time.Second, time.Second, wire.ShardList(nil).Add(0).Add(1))
	expectAnnouncement(t, connection, maxReportWait, maxReportWait, wire.ShardList(nil).Add(0))
}

func TestMemberWithACoordinatorJoinsAgainUnlessItsCallHasTimedOut(t *testing.T) {
	for now, expected := range map[time.Duration]bool{59 * time.Second: false, time.Minute - callTimeoutMargin: true} {
		connection, member, _ := startCalls(0)
		member.group.hasCoordinator = true
		connection.HandleData(now, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
		if member.isPaused != expected {
			t.Errorf("isPaused=%t after a call of %s, expected %t", member.isPaused, now, expected)
		}
	}
}

// startCalls starts a call on another shard at each of startTimes, in a member with a timeout of a minute.
func startCalls(startTimes ...time.Duration) (*Connection, *Subscription, []GroupBatch) {
	core, connection := connectCore(func(Event) {})
	connection.acceptsRunningCalls = true
	member, _ := core.JoinGroup(wire.JoinGroup{Filter: "#", Name: "g", TimeoutMillis: 60_000}, nil)
	batches := make([]GroupBatch, len(startTimes))
	core.GrantCredit(member, 1, len(batches))
	connection.AppendOutput(0, nil)
	connection.HandleData(0, (&wire.GroupEvent{Type: wire.TypeGroupJoined, ID: member.id, AcceptsResults: true}).Append(nil))
	for index, now := range startTimes {
		message := wire.GroupMessage{ID: member.id, Sequence: uint64(index + 1), Shard: wire.ShardID(index), Content: new(wire.Content).Append(nil)}
		connection.HandleData(now, message.Append(nil))
		core.TakeBatch(now, member, 1, &batches[index])
	}
	return connection, member, batches
}

func expectAnnouncement(t *testing.T, connection *Connection, now, duration time.Duration, shards wire.ShardList) {
	t.Helper()
	connection.HandleData(now, nil)
	connection.core.Poll(now)
	expected := (&wire.GroupRunningCalls{DurationMillis: uint32(duration.Milliseconds()), Filter: "#", Name: "g", Shards: shards}).Append(nil)
	if output := connection.AppendOutput(now, nil); !bytes.Contains(output, expected) {
		t.Errorf("the frames at %v are %x, expected %x among them", now, output, expected)
	}
}

// listAnnouncements polls at now, and returns the duration for which each shard is announced.
func listAnnouncements(t *testing.T, connection *Connection, now time.Duration) map[wire.ShardID]time.Duration {
	connection.HandleData(now, nil)
	connection.core.Poll(now)
	durations := make(map[wire.ShardID]time.Duration)
	for output := connection.AppendOutput(now, nil); len(output) > 0; {
		frameType, body, frameBytes, err := wire.SplitFrame(output, wire.MaxClientBodyBytes)
		var frame wire.GroupRunningCalls
		if err != nil || frameBytes == 0 || (frameType == wire.TypeGroupRunningCalls && frame.Decode(body) != nil) {
			t.Fatalf("the output %x is malformed", output)
		}
		for shard := range frame.Shards.All {
			durations[shard] = max(durations[shard], time.Duration(frame.DurationMillis)*time.Millisecond)
		}
		output = output[frameBytes:]
	}
	return durations
}

// The call on shard 0 times out at 60 s, and the one on shard 1 at 110 s.
func TestAnnouncementOfACallEndsAtItsOwnTimeout(t *testing.T) {
	connection, member, _ := startCalls(0, 50*time.Second)
	connection.HandleData(50*time.Second, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
	const short, full = minAnnouncementDuration, wire.MaxRunningCallsDuration
	for _, step := range []struct {
		now      time.Duration
		expected map[wire.ShardID]time.Duration
	}{
		{58 * time.Second, map[wire.ShardID]time.Duration{0: short, 1: full}},
		{59 * time.Second, map[wire.ShardID]time.Duration{0: short, 1: full}},
		{60 * time.Second, map[wire.ShardID]time.Duration{1: full}},
		{109 * time.Second, map[wire.ShardID]time.Duration{1: short}},
		{110 * time.Second, nil},
	} {
		if actual := listAnnouncements(t, connection, step.now); !maps.Equal(actual, step.expected) {
			t.Errorf("the announcements at %v are %v, expected %v", step.now, actual, step.expected)
		}
	}
}

func TestMemberThatLeavesAfterAMoveJoinsToReportItsCall(t *testing.T) {
	connection, member, batches := startCalls(0)
	connection.HandleData(0, wire.AppendEmptyFrame(nil, wire.TypeGoAway))
	connection.core.FinishBatch(0, member, &batches[0], wire.GroupAcknowledged, 0)
	if connection.core.LeaveGroup(member, false); !member.group.leavesAfterJoin {
		t.Error("leavesAfterJoin=false, expected true")
	}
}

func TestFinishedCallShortensNoOtherAnnouncement(t *testing.T) {
	const now = 10 * time.Second
	connection, member, batches := startCalls(0, 0)
	connection.HandleData(0, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
	connection.core.FinishBatch(now, member, &batches[1], wire.GroupAcknowledged, 0)
	expectAnnouncement(t, connection, now, wire.MaxRunningCallsDuration, wire.ShardList(nil).Add(0))
}

func TestCallWithAGapNoticeAnnouncesItsShards(t *testing.T) {
	connection, member, _ := startCalls()
	core, shards, batch := connection.core, wire.ShardList(nil).Add(2).Add(5), new(GroupBatch)
	connection.HandleData(0, (&wire.GroupMessage{ID: member.id, Sequence: 1, Shard: 2, Gap: wire.GapExpired, Content: shards}).Append(nil))
	core.TakeBatch(0, member, 1, batch)
	connection.HandleData(0, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
	expectAnnouncement(t, connection, time.Second, time.Second, shards)
}

func TestLateFailureCountsTheFurtherMessagesOfEachTopic(t *testing.T) {
	var late lateAcknowledgments
	batch := GroupBatch{Messages: make([]wire.GroupMessage, 4), keys: []wire.TopicKey{1, 2, 1, 1}}
	late.addFailure(&batch, time.Second, 0)
	if f := late.failures; len(f) != 2 || f[0].SuccessorCount != 2 || f[1].SuccessorCount != 0 {
		t.Errorf("failures = %+v, expected two, with 2 and 0 successors", f)
	}
}
