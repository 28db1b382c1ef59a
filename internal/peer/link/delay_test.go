package link

import (
	"testing"
	"time"
)

// heartbeatSource feeds a OneWayDelay with the heartbeats of a busy link.
type heartbeatSource struct {
	delay OneWayDelay
	// now is the receiver's clock, and peerOffset what the sender's clock is behind it.
	now, peerOffset time.Duration
}

// echoAge is the time for which the sender of a heartbeat has held the clock that it echoes.
const echoAge = 5 * time.Millisecond

// receive passes a heartbeat that has waited for queueing.
func (s *heartbeatSource) receive(queueing time.Duration) time.Duration {
	sentAt := s.now - queueing
	return s.delay.AddReading(s.now, sentAt-s.peerOffset, sentAt-echoAge)
}

// run passes one heartbeat per second, and returns the delay of the last.
func (s *heartbeatSource) run(duration, queueing time.Duration) (delay time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += time.Second
		delay = s.receive(queueing)
	}
	return delay
}

func TestOneDisturbanceLeavesNoQueueingDelay(t *testing.T) {
	const pause = 700 * time.Millisecond
	for name, disturb := range map[string]func(s *heartbeatSource){
		"one read with a stale clock": func(s *heartbeatSource) {
			for staleness := time.Duration(0); staleness <= pause; staleness += 50 * time.Millisecond {
				s.delay.AddReading(s.now, s.now+staleness-s.peerOffset, 0)
			}
			s.now += pause
		},
		"one late heartbeat":      func(s *heartbeatSource) { s.receive(pause) },
		"the peer's clock stops":  func(s *heartbeatSource) { s.peerOffset += pause },
		"this node's clock stops": func(s *heartbeatSource) { s.peerOffset -= pause },
	} {
		s := heartbeatSource{now: time.Hour, peerOffset: time.Minute}
		s.run(time.Minute, 0)
		s.now += time.Second
		disturb(&s)
		if delay := s.run(5*time.Second, 0); delay > echoAge {
			t.Errorf("%s: delay = %s after 5s, expected at most %s", name, delay, echoAge)
		}
	}
}

func TestStandingQueueStaysVisible(t *testing.T) {
	const queueing = 800 * time.Millisecond
	s := heartbeatSource{now: time.Hour, peerOffset: time.Minute}
	s.run(time.Minute, 0)
	if delay := s.run(time.Minute, queueing); delay < queueing*9/10 {
		t.Errorf("delay after a minute = %s, expected about %s", delay, queueing)
	}
}

func TestRecentMinRoundTripFollowsOnlyALastingDelay(t *testing.T) {
	const delay = 80 * time.Millisecond
	f, first, second := startLinkedBrokers(t)
	second.Input.Delay = delay
	f.run(recentRoundTripPeriod / 2)
	if roundTrip := first.manager.FindPeer(2).GetRecentMinRoundTrip(); roundTrip >= delay {
		t.Errorf("GetRecentMinRoundTrip() = %s after a short delay, expected less than %s", roundTrip, delay)
	}
	f.run(2 * recentRoundTripPeriod)
	if roundTrip := first.manager.FindPeer(2).GetRecentMinRoundTrip(); roundTrip < delay {
		t.Errorf("GetRecentMinRoundTrip() = %s after a lasting delay, expected at least %s", roundTrip, delay)
	}
}
