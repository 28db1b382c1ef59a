package transport

import (
	"testing"
	"time"
)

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
				p.wait(time.Microsecond, loadModerate)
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
	if p.spin(time.Microsecond); eventCount != 0 {
		t.Errorf("spin dispatched %d events, expected a timeout", eventCount)
	}
	p.wake()
	if p.spin(testTimeout); eventCount != 1 {
		t.Errorf("spin dispatched %d events, expected 1", eventCount)
	}
}
