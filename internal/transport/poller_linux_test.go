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
	created, err := newEpollPoller(func(int, events) {}, true)
	requireNoError(t, err)
	p := created.(*epollPoller)
	defer p.close()
	if p.spin(time.Microsecond) {
		t.Error("spin reported an event, expected a timeout")
	}
	if p.wake(); !p.spin(testTimeout) {
		t.Error("spin missed an event")
	}
}
