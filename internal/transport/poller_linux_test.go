package transport

import (
	"testing"
	"time"
)

func TestEpollParkSeesEventThatPrecedesIt(t *testing.T) {
	for _, millisecondTimeouts := range []bool{false, true} {
		eventCount := 0
		created, err := newEpollPoller(func(int, events) { eventCount++ })
		requireNoError(t, err)
		p := created.(*epollPoller)
		p.millisecondTimeouts = millisecondTimeouts
		done := make(chan struct{})
		go func() {
			defer close(done)
			for range 100 {
				p.wake()
				p.park(time.Time{}, p.isParkOver)
				p.wait(time.Microsecond, false)
				p.park(time.Time{}, p.isYieldOver)
				p.wait(0, false)
			}
		}()
		receiveValue(t, done)
		if p.close(); eventCount != 200 {
			t.Errorf("millisecondTimeouts=%t: %d events, expected 200", millisecondTimeouts, eventCount)
		}
	}
}
