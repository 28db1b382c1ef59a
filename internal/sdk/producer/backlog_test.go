package producer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestOnlyAStandingBacklogIsShed(t *testing.T) {
	// The rates are per step, and each disturbance starts at 5 s.
	const step, capacity, normalRate, startAt = 100 * time.Millisecond, 100, 50, 5 * time.Second
	for _, test := range []struct {
		name                   string
		duration               time.Duration
		rate, capacity, buffer int
		busyTopic              string
		expectsRefusals        bool
	}{
		{name: "overload", duration: 20 * time.Second, rate: 3 * capacity, capacity: capacity, expectsRefusals: true},
		{name: "outage", duration: 10 * time.Second, rate: normalRate},
		{name: "busy shard", duration: 10 * time.Second, rate: normalRate, capacity: capacity, busyTopic: "0"},
		{name: "burst", duration: step, rate: 50 * capacity, capacity: capacity},
		{name: "buffer that fills in time", duration: 20 * time.Second, rate: 2 * capacity, capacity: capacity, buffer: 1 << 20},
		{name: "bulk producer", duration: 20 * time.Second, rate: 1000 * capacity, capacity: capacity, buffer: 1 << 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			var now, lastRefusalAt time.Duration
			p := New(Config{IsRemote: true, MaxBufferedBytes: test.buffer, HandleOutcome: func(outcome Outcome) {
				switch outcome.Kind {
				case Unknown:
					t.Fatalf("counter %d has an unknown outcome at %s", outcome.Request.Counter, now)
				case Refused:
					lastRefusalAt = now
				}
			}})
			h := &harness{Producer: p}
			var unread []attempt
			for ; now < time.Minute; now += step {
				h.now = now
				rate, answerCount, busyTopic := normalRate, capacity, ""
				if now >= startAt && now < startAt+test.duration {
					rate, answerCount, busyTopic = test.rate, test.capacity, test.busyTopic
				}
				for index := 0; index < rate && !h.IsFull(); index++ {
					h.addPublishes(t, fmt.Sprint(index%10))
				}
				for unread = append(unread, h.takeAttempts()...); len(unread) > 0 && answerCount > 0; answerCount-- {
					status := wire.StatusAcknowledged
					if unread[0].topic == busyTopic {
						status = wire.StatusBusy
					}
					h.answerAttempt(unread[0], status)
					unread = unread[1:]
				}
			}
			if maxRefusalAt := startAt + test.duration + 5*time.Second; (lastRefusalAt > 0) != test.expectsRefusals || lastRefusalAt > maxRefusalAt {
				t.Errorf("lastRefusalAt = %s, expected refusals = %t and none after %s", lastRefusalAt, test.expectsRefusals, maxRefusalAt)
			}
		})
	}
}

func TestSheddingEndsAfterAPeriodWithoutARefusal(t *testing.T) {
	for shedBytes, expected := range map[int]bool{0: false, 100: true} {
		p := New(Config{IsRemote: true})
		p.backlog = backlogMeter{isShedding: true, minDelay: minBacklogDelay, addedBytes: 1200, acknowledgedBytes: 1000, shedBytes: shedBytes}
		p.finishBacklogPeriod(windowPeriod)
		if p.backlog.isShedding != expected {
			t.Errorf("shedBytes = %d: isShedding = %t, expected %t", shedBytes, p.backlog.isShedding, expected)
		}
	}
}
