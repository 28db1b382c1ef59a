package clientcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestInterruptedCallIsReportedAfterTheNextJoin(t *testing.T) {
	for _, test := range []struct {
		name string
		// steps follow the recall of a running call.
		steps []string
	}{
		{"call ends after the failure", []string{"failure", "finish"}},
		{"acknowledgment crosses the failure", []string{"finish", "failure"}},
		{"member leaves after the call", []string{"failure", "finish", "leave"}},
		{"leave crosses the failure", []string{"finish", "leave", "failure"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			core, connection := connectCore(func(Event) {})
			member, _ := core.JoinGroup(wire.JoinGroup{Filter: "#", Name: "g", TimeoutMillis: 1000, MaxAttemptCount: 2}, nil)
			confirmJoin := func(now time.Duration) {
				core.Poll(now)
				connection.AppendOutput(now, nil)
				joined := wire.GroupEvent{Type: wire.TypeGroupJoined, ID: member.id, AcceptsResults: true, AcceptsLateAcknowledgments: true}
				connection.HandleData(now, joined.Append(nil))
			}
			confirmJoin(0)
			message := wire.GroupMessage{ID: member.id, Sequence: 1, Token: wire.Position{Epoch: 1}, Topic: []byte("job"), Content: new(wire.Content).Append(nil)}
			connection.HandleData(0, message.Append(nil))
			batch, hasLeft := new(GroupBatch), false
			core.TakeBatch(0, member, 1, batch)
			connection.HandleData(0, (&wire.GroupRecall{ID: member.id, Shards: wire.ShardList(nil).Add(0)}).Append(nil))
			for _, step := range test.steps {
				switch step {
				case "failure":
					connection.HandleData(0, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
				case "finish":
					core.FinishBatch(0, member, batch, wire.GroupAcknowledged, 0)
				case "leave":
					core.LeaveGroup(member, false)
					hasLeft = true
				}
			}
			const now = 2 * initialResubscribeDelay
			confirmJoin(now)
			report := wire.GroupLateAcknowledgment{ID: member.id, Token: message.Token, Digests: wire.AppendMessageDigest(nil, message.Topic, message.Position)}
			expected := report.Append(nil)
			if hasLeft {
				expected = (&wire.LeaveGroup{ID: member.id}).Append(expected)
			}
			if output := connection.AppendOutput(now, nil); !bytes.Equal(output, expected) {
				t.Errorf("the frames after the join are %x, expected %x", output, expected)
			}
		})
	}
}
