package group_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// heartbeatRecorder decodes the heartbeats that a broker's handler consumes.
type heartbeatRecorder struct {
	stream.Handler
	heartbeats *[]wire.GroupCommand
}

func (r heartbeatRecorder) HandleData(data []byte) int {
	consumedBytes := r.Handler.HandleData(data)
	for data = data[:consumedBytes]; len(data) > 0; {
		frameType, body, frameBytes, _ := wire.SplitFrame(data, wire.MaxPeerBodyBytes)
		var propose wire.Propose
		var command wire.GroupCommand
		if frameType == wire.TypePropose && propose.Decode(body) == nil && wire.IsGroupHeartbeat(propose.Command) &&
			command.Decode(propose.Command) == nil {
			*r.heartbeats = append(*r.heartbeats, command)
		}
		data = data[frameBytes:]
	}
	return consumedBytes
}

func TestTicksRepeatNoReportsAndGrantsThatAreInFlight(t *testing.T) {
	h := newHarness(t, 0, 0)
	var heartbeats []wire.GroupCommand
	accept := h.brokerProcess.AcceptPeer
	h.brokerProcess.AcceptPeer = func(conn stream.Conn) stream.Handler {
		return heartbeatRecorder{accept(conn), &heartbeats}
	}
	w := h.addGateway().startWorker()
	h.publish(0, "a")
	batch := w.expectBatch("a#1")
	h.runFor(wire.GroupHeartbeatInterval)

	heartbeats = nil
	h.brokerProcess.Pause()
	w.process.Call(func() { w.sendResults(wire.GroupAcknowledged, batch...) })
	h.runFor(3 * wire.GroupHeartbeatInterval)
	h.brokerProcess.Resume()
	h.runFor(settleDuration)
	reportCount, grantRequestCount := 0, 0
	for _, heartbeat := range heartbeats[:3] {
		reportCount += len(heartbeat.Shards)
		if heartbeat.KnownRevision != math.MaxUint64 {
			grantRequestCount++
		}
	}
	h.checkEqual("reportCount", reportCount, 1)
	h.checkEqual("grantRequestCount", grantRequestCount, 1)
}

// Joins pass the backpressure, so their senders must limit them while a broker does not answer.
func TestUnansweredJoinsAreNotRepeated(t *testing.T) {
	const groupCount = 100
	h := newHarness(t, 0, 0)
	var commands []wire.GroupCommand
	accept := h.brokerProcess.AcceptPeer
	h.brokerProcess.AcceptPeer = func(conn stream.Conn) stream.Handler {
		return heartbeatRecorder{accept(conn), &commands}
	}
	h = h.addGateway()
	h.brokerProcess.Pause()
	for index := range groupCount {
		h.process.Call(func() {
			_, err := h.gateway.Groups.Join(&worker{harness: h}, group.JoinRequest{
				Filter: "job/+", Name: fmt.Sprint(index), Principal: "service", Client: 1,
				Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			})
			if err != nil {
				t.Errorf("join group %d: %v", index, err)
			}
		})
	}
	h.runFor(3 * wire.GroupHeartbeatInterval)
	// The broker now reads what has queued for it, and the gateway cannot react.
	h.process.Pause()
	h.brokerProcess.Resume()
	h.runFor(settleDuration)
	h.checkEqual("commandCount", len(commands), groupCount)
}
