package producer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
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

func TestBurstOnASlowLinkIsAcknowledged(t *testing.T) {
	const step, publishCount, timeout = 100 * time.Millisecond, 20_000, 10 * time.Second
	for _, test := range []struct{ topicCount, bufferBytes int }{{1, 0}, {1, 2 << 20}, {publishCount, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var outcomeCounts [Unknown + 1]int
			h := &harness{Producer: New(Config{
				IsRemote: true, Timeout: timeout, MaxBufferedBytes: test.bufferBytes,
				HandleOutcome: func(outcome Outcome) { outcomeCounts[outcome.Kind]++ },
			})}
			var unread []attempt
			for addedCount := 0; h.now < 10*timeout; h.now += step {
				for ; addedCount < publishCount && !h.IsFull(); addedCount++ {
					h.addPublishes(t, fmt.Sprint(addedCount%test.topicCount))
				}
				unread = append(unread, h.takeAttempts()...)
				for range min(len(unread), 40) {
					h.answerAttempt(unread[0], wire.StatusAcknowledged)
					unread = unread[1:]
				}
			}
			if expected := [...]int{publishCount, 0, 0}; outcomeCounts != expected {
				t.Errorf("acknowledged, refused and unknown publishes = %v, expected %v", outcomeCounts, expected)
			}
		})
	}
}

func TestOtherTopicsDoNotProlongTheTimeoutOfAFailingOne(t *testing.T) {
	const timeout = 10 * time.Second
	h := &harness{Producer: New(Config{IsRemote: true, Timeout: timeout, HandleOutcome: func(Outcome) {}})}
	for range 1000 {
		h.addPublishes(t, "failing")
	}
	for ; h.now < timeout; h.now += 100 * time.Millisecond {
		h.addPublishes(t, "working")
		for _, next := range h.takeAttempts() {
			status := wire.StatusAcknowledged
			if next.topic == "failing" {
				status = wire.StatusBusy
			}
			h.answerAttempt(next, status)
		}
	}
	if count := h.CountUnresolved(); count > 1 {
		t.Errorf("%d publishes are unresolved after the timeout, expected at most the latest one", count)
	}
}

func TestUnsentPublishWaitsForTheAnswerToALargeOne(t *testing.T) {
	const step, publishCount, timeout = 100 * time.Millisecond, 1000, 10 * time.Second
	for _, test := range []struct {
		name                   string
		answerAt, disconnectAt time.Duration
		resolvedBy             time.Duration
		expected               [Unknown + 1]int
	}{
		{"slow upload", timeout * 9 / 10, stream.Never, 2 * timeout, [...]int{publishCount + 1, 0, 0}},
		{"no answer", stream.Never, stream.Never, timeout + 2*step, [...]int{0, publishCount, 1}},
		{"no connection", stream.Never, step, timeout/2 + 2*step, [...]int{0, publishCount, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			var outcomeCounts [Unknown + 1]int
			h := &harness{Producer: New(Config{
				IsRemote: true, Timeout: timeout, HandleOutcome: func(outcome Outcome) { outcomeCounts[outcome.Kind]++ },
			})}
			if _, err := h.Add(0, &Request{Topic: []byte("t"), Payload: make([]byte, 1<<20)}); err != nil {
				t.Fatal(err)
			}
			for range publishCount {
				h.addPublishes(t, "t")
			}
			var unread []attempt
			for ; h.now <= test.resolvedBy; h.now += step {
				if h.now == test.disconnectAt {
					h.HandleDisconnect()
				}
				for ; h.now >= test.answerAt && len(unread) > 0; unread = unread[1:] {
					h.answerAttempt(unread[0], wire.StatusAcknowledged)
				}
				if h.Poll(h.now); h.now < test.disconnectAt {
					unread = append(unread, h.takeAttempts()...)
				}
			}
			if outcomeCounts != test.expected {
				t.Errorf("acknowledged, refused and unknown publishes = %v, expected %v", outcomeCounts, test.expected)
			}
		})
	}
}

func TestPublishesInTheSocketWaitForThoseAheadOfThem(t *testing.T) {
	const step, bytesPerStep, smallCount, timeout = 100 * time.Millisecond, 3000, 300, 10 * time.Second
	for _, largeCount := range []int{2, 3, 8} {
		var outcomeCounts [Unknown + 1]int
		h := &harness{Producer: New(Config{
			IsRemote: true, Timeout: timeout, HandleOutcome: func(outcome Outcome) { outcomeCounts[outcome.Kind]++ },
		})}
		// The upload of a large publish takes 6 s.
		sizes := slices.Concat(slices.Repeat([]int{180_000}, largeCount), slices.Repeat([]int{500}, smallCount))
		for _, size := range sizes {
			if _, err := h.Add(0, &Request{Topic: []byte("t"), Payload: make([]byte, size)}); err != nil {
				t.Fatal(err)
			}
		}
		var unread []attempt
		for uploadedBytes := 0; h.now < 10*timeout; h.now += step {
			h.Poll(h.now)
			unread = append(unread, h.takeAttempts()...)
			uploadedBytes += bytesPerStep
			for ; len(unread) > 0 && uploadedBytes >= sizes[unread[0].Counter-1]; unread = unread[1:] {
				uploadedBytes -= sizes[unread[0].Counter-1]
				h.answerAttempt(unread[0], wire.StatusAcknowledged)
			}
		}
		if expected := [...]int{len(sizes), 0, 0}; outcomeCounts != expected {
			t.Errorf("largeCount = %d: acknowledged, refused and unknown publishes = %v, expected %v",
				largeCount, outcomeCounts, expected)
		}
	}
}

func TestLaterAcknowledgmentsDoNotProlongAnUnansweredPublish(t *testing.T) {
	const timeout = 10 * time.Second
	h := newHarness(t, Config{IsRemote: true, Timeout: timeout})
	h.addPublishes(t, "unanswered")
	for ; h.now <= timeout+time.Second; h.now += 100 * time.Millisecond {
		h.addPublishes(t, "working")
		for _, next := range h.takeAttempts() {
			if next.topic == "working" {
				h.answerAttempt(next, wire.StatusAcknowledged)
			}
		}
	}
	if outcome, isResolved := h.outcomes[1]; !isResolved || outcome.Kind != Unknown {
		t.Errorf("the first outcome is %+v, expected an unknown one after %s", outcome, timeout)
	}
}
