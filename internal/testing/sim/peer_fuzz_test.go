package sim

import (
	"bytes"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// frameRecorder keeps the latest body of each frame type that an accepted peer connection carries.
type frameRecorder struct {
	stream.Conn
	session stream.Handler
	bodies  map[wire.Type][]byte
	// bufferedBytes is the length of the last result of Buffer.
	bufferedBytes int
}

func (r *frameRecorder) recordFrames(data []byte) {
	for len(data) > 0 {
		frameType, body, frameBytes, err := wire.SplitFrame(data, wire.MaxPeerBodyBytes)
		if err != nil || frameBytes == 0 {
			return
		}
		r.bodies[frameType] = bytes.Clone(body)
		data = data[frameBytes:]
	}
}

func (r *frameRecorder) Buffer(sizeHint int) []byte {
	buffer := r.Conn.Buffer(sizeHint)
	r.bufferedBytes = len(buffer)
	return buffer
}

func (r *frameRecorder) Commit(buffer []byte, urgency stream.Urgency) {
	r.recordFrames(buffer[r.bufferedBytes:])
	r.Conn.Commit(buffer, urgency)
}

func (r *frameRecorder) HandleData(data []byte) int {
	consumedBytes := r.session.HandleData(data)
	r.recordFrames(data[:consumedBytes])
	return consumedBytes
}

func (r *frameRecorder) HandleDrain()          { r.session.HandleDrain() }
func (r *frameRecorder) HandleClose(err error) { r.session.HandleClose(err) }

// runFuzzedCluster calls scenario on a small cluster, which is the same in each call.
func runFuzzedCluster(scenario func(s *Simulation)) {
	config := NewDefaultConfig(1)
	config.ShardCount, config.BrokerCount, config.GatewayCount = 2, 3, 1
	config.ClientCount, config.TopicCount = 2, 2
	_, _ = runScenario(config, nil, scenario) // A peer that lies can break any promise.
}

// useEveryTier ignores the checker, and takes about 100 ms.
func (s *Simulation) useEveryTier(filterClient *ruleClient) {
	for _, topic := range s.topics {
		for range 3 {
			s.clients[0].publish(topic, 100, nil)
			filterClient.publishMessage()
		}
		s.world.RunUntil(20*time.Millisecond, func() bool { return false })
		s.clients[1].subscribe(subscribeRequest{topic: topic, start: wire.StartEarliest})
		filterClient.readHistory("city/#", time.Second)
		s.world.RunUntil(30*time.Millisecond, func() bool { return false })
	}
}

// getRecordedBodies returns frames with the node IDs, terms and indexes of the cluster of runFuzzedCluster.
var getRecordedBodies = sync.OnceValue(func() map[wire.Type][]byte {
	bodies := map[wire.Type][]byte{}
	recordNode := func(n *node) {
		accept := n.process.AcceptPeer
		n.process.AcceptPeer = func(conn stream.Conn) stream.Handler {
			recorder := &frameRecorder{Conn: conn, bodies: bodies}
			recorder.session = accept(recorder)
			return recorder
		}
	}
	runFuzzedCluster(func(s *Simulation) {
		for _, n := range s.nodes {
			recordNode(n)
		}
		s.waitUntilRepaired()
		s.useEveryTier(s.addRuleClient())
		// A restart adds the frames of elections, snapshots and backfill.
		beforeRestart, leader := maps.Clone(bodies), s.findLeader(0)
		leader.crash(false)
		leader.start()
		recordNode(leader)
		s.waitUntilRepaired()
		maps.Copy(bodies, beforeRestart)
	})
	return bodies
})

// FuzzPeerFrames sends one frame on every established session of a working cluster. Its body is a recorded one of
// its type, if there is one, with mask applied from maskOffset on, and without its last cutBytes. No node may panic.
func FuzzPeerFrames(f *testing.F) {
	recordedTypes := slices.Sorted(maps.Keys(getRecordedBodies()))
	if len(recordedTypes) < 20 {
		f.Fatalf("the frame types %v are recorded, expected at least 20", recordedTypes)
	}
	for frameType := range 256 {
		if slices.Contains(recordedTypes, wire.Type(frameType)) {
			f.Add(byte(frameType), byte(0), []byte{0}, byte(0))
		} else if frameType%8 == 0 {
			f.Add(byte(frameType), byte(0), make([]byte, 64), byte(0))
		}
	}
	f.Fuzz(sendMutatedFrame)
}

func sendMutatedFrame(t *testing.T, frameType, maskOffset byte, mask []byte, cutBytes byte) {
	body := bytes.Clone(getRecordedBodies()[wire.Type(frameType)])
	offset := int(maskOffset) % (len(body) + 1)
	body = append(body, make([]byte, max(offset+len(mask)-len(body), 0))...)
	for index, value := range mask {
		body[offset+index] ^= value
	}
	frame, start := wire.BeginFrame(nil, wire.Type(frameType))
	frame = wire.EndFrame(append(frame, body[:max(len(body)-int(cutBytes), 0)]...), start)

	runFuzzedCluster(func(s *Simulation) {
		defer func() {
			// A replica must stop if its leader contradicts a committed entry.
			if value := recover(); value != nil && !strings.Contains(fmt.Sprint(value), " conflicts with term=") {
				t.Errorf("the frame %.80x causes a panic: %v\n%s", frame, value, debug.Stack())
			}
		}()
		s.waitUntilRepaired()
		filterClient := s.addRuleClient()
		s.useEveryTier(filterClient)
		for _, n := range s.nodes {
			n.process.Call(func() {
				for peer := range n.engine.Links.ListPeers() {
					peer.Commit(append(peer.Buffer(len(frame)), frame...), stream.Immediate)
				}
			})
		}
		s.useEveryTier(filterClient)
		s.world.RunUntil(600*time.Millisecond, func() bool { return false })
	})
}
