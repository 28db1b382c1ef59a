package clientcore

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// FuzzGroupFrames passes frames to a member before and during a call of its handler.
func FuzzGroupFrames(f *testing.F) {
	joined := (&wire.GroupEvent{Type: wire.TypeGroupJoined, ID: 1, AcceptsResults: true}).Append(nil)
	message := wire.GroupMessage{ID: 1, Sequence: 1, Content: new(wire.Content).Append(nil)}
	notice, recall := wire.GroupMessage{ID: 1, Sequence: 2, Gap: wire.GapLost}, wire.GroupRecall{ID: 1, Shards: []byte{0, 0}}
	f.Add(notice.Append(message.Append(joined)), recall.Append(message.Append(nil)), true)
	f.Fuzz(func(t *testing.T, before, during []byte, hasFailed bool) {
		endCount := 0
		core, connection := connectCore(func(event Event) {
			if event.Kind == EventSubscriptionEnded {
				endCount++
			}
		})
		member, err := core.JoinGroup(wire.JoinGroup{Filter: "#", Name: "g", TimeoutMillis: 1000, MaxAttemptCount: 2}, nil)
		if err != nil {
			t.Fatal(err)
		}
		core.GrantCredit(member, 2, 2)
		connection.AppendOutput(0, nil)
		connection.HandleData(0, before)
		outcome := map[bool]wire.GroupOutcome{false: wire.GroupAcknowledged, true: wire.GroupFailed}[hasFailed]
		for batch := new(GroupBatch); core.TakeBatch(0, member, 2, batch); during = nil {
			connection.HandleData(0, during)
			core.FinishBatch(0, member, batch, outcome, 0)
		}
		core.Close(time.Second, ErrDisconnected)
		if endCount != 1 {
			t.Errorf("the member has ended %d times, expected once", endCount)
		}
	})
}
