package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// sender commits a frame to node 2 in each Poll, and counts the Polls that left bytes for the driver.
type sender struct {
	*testNode
	urgency                stream.Urgency
	frameCount, writeCount int
	stopAt                 time.Duration
}

func (s *sender) Poll() time.Duration {
	deadline, peer := s.manager.Poll(), s.manager.peers[2]
	if peer == nil {
		return deadline
	}
	if s.Clock.Now < s.stopAt {
		peer.Commit((&wire.Propose{}).Append(peer.Buffer(0)), s.urgency)
		s.frameCount++
		deadline = min(deadline, s.Clock.Now+500*time.Microsecond)
	}
	if deadline = min(deadline, s.manager.FlushDueFrames()); peer.conn.CountQueuedBytes() > 0 {
		s.writeCount++
	}
	return deadline
}

func TestWritesArePacedOnlyWhileTheNetworkQueues(t *testing.T) {
	const brokerCount, interval = 10, (10 - 1) * maxFlushIntervalPerLink
	f, directory := newFixture(), makeDirectory(brokerCount)
	s := &sender{testNode: f.startNode(1, wire.RoleBroker, 1, directory)}
	s.Machine = s
	receiver := f.startNode(2, wire.RoleBroker, 1, directory)
	for id := 3; id <= brokerCount; id++ {
		f.startNode(id, wire.RoleBroker, 1, directory)
	}
	for _, test := range []struct {
		name             string
		latency, jitter  time.Duration
		urgency          stream.Urgency
		expectedInterval time.Duration
	}{
		{"fast network", 100 * time.Microsecond, 500 * time.Microsecond, stream.Immediate, 0},
		{"congestion", 100 * time.Microsecond, 20 * time.Millisecond, stream.Immediate, interval},
		{"deferred frames", 100 * time.Microsecond, 20 * time.Millisecond, stream.Deferred, deferredIntervalCount * interval},
		{"end of the congestion", 100 * time.Microsecond, 100 * time.Microsecond, stream.Immediate, 0},
		{"longer path", 20 * time.Millisecond, 100 * time.Microsecond, stream.Immediate, 0},
	} {
		f.Conditions.Latency, f.Conditions.Jitter = test.latency, test.jitter
		f.run(time.Minute)
		s.urgency, s.frameCount, s.writeCount, receiver.proposeCount = test.urgency, 0, 0, 0
		s.Call(func() { s.stopAt = s.Clock.Now + time.Second })
		f.run(time.Second)
		writeCount := s.writeCount
		f.run(200 * time.Millisecond)
		minCount, maxCount := s.frameCount*9/10, s.frameCount+1
		if test.expectedInterval > 0 {
			minCount, maxCount = int(time.Second/test.expectedInterval)*9/10, int(time.Second/test.expectedInterval)*3/2
		}
		if writeCount < minCount || writeCount > maxCount || receiver.proposeCount != s.frameCount {
			t.Errorf("%s: %d of %d frames arrived in %d writes, expected all in %d to %d", test.name, receiver.proposeCount, s.frameCount, writeCount, minCount, maxCount)
		}
	}
}

func TestPauseIsNotCongestion(t *testing.T) {
	f, first, _ := startLinkedBrokers(t)
	first.Pause()
	f.run(100 * time.Millisecond)
	first.Resume()
	if f.RunUntil(5*time.Second, func() bool { return first.manager.GetStatistics().FlushInterval > 0 }) {
		t.Fatalf("statistics after a pause = %+v, expected no flush interval", first.manager.GetStatistics())
	}
}
