package eventloop

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func hasNoEvent() bool { return false }

func TestEpollParkSeesEventThatPrecedesIt(t *testing.T) {
	for _, millisecondTimeouts := range []bool{false, true} {
		eventCount := 0
		created, err := newEpollPoller(func(int, events) { eventCount++ }, true)
		requireNoError(t, err)
		p := created.(*epollPoller)
		p.millisecondTimeouts = millisecondTimeouts
		done := make(chan struct{})
		go func() {
			defer close(done)
			for range 100 {
				p.wake()
				p.park(time.Time{}, p.isParkOver)
				p.trySpin(time.Microsecond, loadModerate, hasNoEvent)
				p.park(time.Time{}, p.isYieldOver)
				p.wait(0, loadIdle)
			}
		}()
		receiveValue(t, done)
		if p.close(); eventCount != 200 {
			t.Errorf("millisecondTimeouts=%t: %d events, expected 200", millisecondTimeouts, eventCount)
		}
	}
}

func TestSpinEndsAtEventOrTimeout(t *testing.T) {
	eventCount := 0
	created, err := newEpollPoller(func(int, events) { eventCount++ }, true)
	requireNoError(t, err)
	p := created.(*epollPoller)
	defer p.close()
	if p.spin(time.Microsecond, hasNoEvent); eventCount != 0 {
		t.Errorf("spin dispatched %d events, expected a timeout", eventCount)
	}
	p.wake()
	if p.spin(testTimeout, hasNoEvent); eventCount != 1 {
		t.Errorf("spin dispatched %d events, expected 1", eventCount)
	}
}

func TestPeerBytesThatArriveDuringClientReadsAreReadInTheSameIteration(t *testing.T) {
	loop := startLoop(t, Config{})
	iterations, peerDescriptors := make(chan uint64, 2), make(chan int, 1)
	peer := protocolStack{}.connect(t, loop, func(server stream.Conn) stream.Handler {
		server.(*conn).isPeer = true
		peerDescriptors <- server.(*conn).descriptor
		return &testHandler{onData: func(data []byte) int {
			iterations <- loop.statistics.PollCount
			return len(data)
		}}
	})
	peerSocket := []unix.PollFd{{Fd: int32(receiveValue(t, peerDescriptors)), Events: unix.POLLIN}}
	client := protocolStack{}.connect(t, loop, func(server stream.Conn) stream.Handler {
		server.(*conn).flow.RecordClientRead(true) // Ends the opening.
		return &testHandler{onData: func(data []byte) int {
			iterations <- loop.statistics.PollCount
			sendBytes(t, peer, "b")
			for peerSocket[0].Revents == 0 {
				_, _ = unix.Poll(peerSocket, -1) // A signal can interrupt it.
			}
			return len(data)
		}}
	})
	sendBytes(t, client, "a")
	if clientIteration, peerIteration := receiveValue(t, iterations), receiveValue(t, iterations); peerIteration != clientIteration {
		t.Errorf("the peer was read in iteration %d, expected %d", peerIteration, clientIteration)
	}
}
