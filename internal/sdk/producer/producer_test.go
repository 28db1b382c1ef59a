package producer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// attempt is a copy of a frame.
type attempt struct {
	wire.PublishHeader
	number uint16
	topic  string
}

// harness joins a Producer to a model of the shards' acceptance rule.
type harness struct {
	*Producer
	now          time.Duration
	outcomes     map[uint64]Outcome
	logs         map[string][]uint64
	attemptCount int
}

func newHarness(t *testing.T, config Config) *harness {
	h := &harness{outcomes: make(map[uint64]Outcome), logs: make(map[string][]uint64)}
	config.HandleOutcome = func(outcome Outcome) {
		if _, found := h.outcomes[outcome.Request.Counter]; found {
			t.Errorf("counter %d has a second outcome", outcome.Request.Counter)
		}
		outcome.Request.Topic = slices.Clone(outcome.Request.Topic)
		h.outcomes[outcome.Request.Counter] = outcome
	}
	h.Producer = New(config)
	return h
}

func (h *harness) addPublishes(t *testing.T, topics ...string) {
	for _, topic := range topics {
		if _, err := h.Add(h.now, &Request{Topic: []byte(topic)}); err != nil {
			t.Fatal(err)
		}
	}
}

func (h *harness) takeAttempts() (attempts []attempt) {
	h.Poll(h.now)
	for frame := new(wire.Publish); h.TakeAttempt(h.now, frame); h.attemptCount++ {
		attempts = append(attempts, attempt{frame.PublishHeader, frame.Attempt, string(frame.Topic)})
	}
	return attempts
}

func (h *harness) applyAttempt(a attempt) wire.PublishResult {
	result := wire.PublishResult{Counter: a.Counter, Attempt: a.number}
	log, last := h.logs[a.topic], uint64(0)
	if len(log) > 0 {
		last = log[len(log)-1]
	}
	switch index, found := slices.BinarySearch(log, a.Counter); {
	case found:
		result.Position.Sequence = uint64(index + 1)
	case a.Counter <= last:
		result.Status = wire.StatusUnknown
	case a.PreviousCounter > last:
		result.Status = wire.StatusPredecessorMissing
	default:
		h.logs[a.topic], result.Position.Sequence = append(log, a.Counter), uint64(len(log)+1)
	}
	return result
}

func (h *harness) answerAttempt(a attempt, status wire.Status) {
	h.HandleResult(h.now, &wire.PublishResult{Counter: a.Counter, Attempt: a.number, Status: status})
}

func TestOutcomeDependsOnAllAttempts(t *testing.T) {
	const disconnect, timeout = wire.Status(254), wire.Status(255)
	for _, test := range []struct {
		name     string
		answers  []wire.Status
		expected OutcomeKind
	}{
		{"acknowledged after failures", []wire.Status{wire.StatusRetry, disconnect, wire.StatusBusy, wire.StatusAcknowledged}, Acknowledged},
		{"refused", []wire.Status{wire.StatusTopicQuota}, Refused},
		{"refused after attempts without effect", []wire.Status{wire.StatusNotLeader, wire.StatusBusy, wire.StatusUnavailable}, Refused},
		{"refused after an interrupted attempt", []wire.Status{wire.StatusRetry, wire.StatusUnavailable}, Unknown},
		{"refused after a disconnect", []wire.Status{disconnect, wire.StatusForbidden}, Unknown},
		{"refused after an undefined status", []wire.Status{7, wire.StatusForbidden}, Unknown},
		{"forgotten", []wire.Status{wire.StatusUnknown}, Unknown},
		{"unanswered", []wire.Status{timeout}, Unknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.addPublishes(t, "a")
			for _, answer := range test.answers {
				h.now += time.Second
				switch sent := h.takeAttempts()[0]; answer {
				case disconnect:
					h.HandleDisconnect()
				case timeout:
					h.Poll(h.GetDeadline())
				default:
					h.answerAttempt(sent, answer)
				}
			}
			if outcome, found := h.outcomes[1]; !found || outcome.Kind != test.expected {
				t.Errorf("outcome = %+v (found: %v), expected kind %d", outcome, found, test.expected)
			}
			if deadline := h.GetDeadline(); deadline != stream.Never {
				t.Errorf("GetDeadline() = %v, expected none", deadline)
			}
		})
	}
}

func TestUnsentPublishIsRefusedAtItsTimeout(t *testing.T) {
	h := newHarness(t, Config{Timeout: time.Second})
	h.addPublishes(t, "a")
	h.HandleDisconnect()
	if h.TakeAttempt(time.Second, new(wire.Publish)) {
		t.Error("an expired publish was sent")
	}
	if outcome := h.outcomes[1]; outcome.Kind != Refused || !errors.Is(outcome.Err, ErrTimeout) {
		t.Errorf("outcome = %+v, expected Refused with ErrTimeout", outcome)
	}
}

func TestDisconnectEndsTheBackoff(t *testing.T) {
	h := newHarness(t, Config{})
	h.addPublishes(t, "a")
	h.answerAttempt(h.takeAttempts()[0], wire.StatusBusy)
	if count := len(h.takeAttempts()); count != 0 {
		t.Fatalf("attempt count during the backoff = %d, expected 0", count)
	}
	h.HandleDisconnect()
	if count := len(h.takeAttempts()); count != 1 {
		t.Errorf("attempt count after the disconnect = %d, expected 1", count)
	}
}

func TestHeaderIsRecomputedOnEachSend(t *testing.T) {
	h := newHarness(t, Config{})
	h.addPublishes(t, "a", "b", "a")
	first := h.takeAttempts()
	if expected := (wire.PublishHeader{Counter: 3, PreviousCounter: 1, LowestCounter: 1}); first[2].PublishHeader != expected {
		t.Errorf("first header = %+v, expected %+v", first[2].PublishHeader, expected)
	}
	h.now = 5 * time.Millisecond
	h.answerAttempt(first[0], wire.StatusTopicQuota)
	h.answerAttempt(first[2], wire.StatusRetry)
	expected := wire.PublishHeader{Counter: 3, LowestCounter: 2, RetryAgeMillis: 6}
	if second := h.takeAttempts(); len(second) != 1 || second[0].PublishHeader != expected {
		t.Errorf("second attempts = %+v, expected only %+v", second, expected)
	}
}

func TestRetryKeepsCounterAndOrder(t *testing.T) {
	h := newHarness(t, Config{})
	h.addPublishes(t, "a", "a")
	h.takeAttempts()
	h.now = time.Second
	h.Abandon(h.now, 1, context.Canceled)
	retry := h.outcomes[1].Request
	delete(h.outcomes, 1)
	if _, err := h.Add(h.now, &retry); err != nil {
		t.Fatal(err)
	}
	attempts := h.takeAttempts()
	if len(attempts) != 2 || attempts[0].Counter != 1 || attempts[0].RetryAgeMillis != 1001 || attempts[1].PreviousCounter != 1 {
		t.Errorf("attempts = %+v, expected counter 1 with its age, then its successor", attempts)
	}
	if _, err := h.Add(h.now, &retry); !errors.Is(err, ErrCounterInUse) {
		t.Errorf("second retry: error = %v, expected ErrCounterInUse", err)
	}
	if _, err := h.Add(h.now, &Request{Topic: []byte("a"), Counter: 9, RetryAge: wire.MaxRetryAge}); !errors.Is(err, ErrRetryTooLate) {
		t.Errorf("late retry: error = %v, expected ErrRetryTooLate", err)
	}
}

func TestBufferIsBounded(t *testing.T) {
	h := newHarness(t, Config{MaxBufferedBytes: 1})
	h.addPublishes(t, "a")
	if _, err := h.Add(0, &Request{Topic: []byte("a")}); !errors.Is(err, ErrBufferFull) {
		t.Fatalf("error = %v, expected ErrBufferFull", err)
	}
	h.answerAttempt(h.takeAttempts()[0], wire.StatusAcknowledged)
	h.addPublishes(t, "a")
}

func TestBusyTopicIsProbedWithBackoff(t *testing.T) {
	h := newHarness(t, Config{})
	h.addPublishes(t, slices.Repeat([]string{"a"}, 1000)...)
	for ; h.now < 10*time.Second; h.now += time.Millisecond {
		for _, sent := range h.takeAttempts() {
			h.answerAttempt(sent, wire.StatusBusy)
		}
	}
	if h.attemptCount > 1050 {
		t.Errorf("%d attempts in 10 s of overload, expected 1000 and at most 50 probes", h.attemptCount)
	}
}

func TestBacklogFollowsAFailoverInOneRoundTrip(t *testing.T) {
	h := newHarness(t, Config{})
	h.addPublishes(t, slices.Repeat([]string{"a"}, 100)...)
	for _, sent := range h.takeAttempts() {
		h.answerAttempt(sent, wire.StatusRetry)
	}
	if count := len(h.takeAttempts()); count != 100 {
		t.Errorf("%d publishes were sent again at once, expected 100", count)
	}
}

// A producer that keeps sending behind a lost attempt would send everything twice from then on.
func TestOneLossCostsOneWindow(t *testing.T) {
	const roundCount, publishesPerRound = 200, 50
	h := newHarness(t, Config{})
	var inTransit []attempt
	for round := 0; round < roundCount || len(inTransit) > 0; round++ {
		if round < roundCount {
			h.addPublishes(t, slices.Repeat([]string{"a"}, publishesPerRound)...)
		}
		arrived := inTransit
		inTransit = h.takeAttempts()
		for _, sent := range arrived {
			if sent.Counter == 100 && sent.number == 1 {
				h.answerAttempt(sent, wire.StatusRetry)
			} else {
				result := h.applyAttempt(sent)
				h.HandleResult(h.now, &result)
			}
			inTransit = append(inTransit, h.takeAttempts()...)
		}
	}
	if expected := roundCount * publishesPerRound; len(h.logs["a"]) != expected || h.attemptCount > expected+3*publishesPerRound {
		t.Errorf("%d messages took %d attempts, expected %d and about two rounds more", len(h.logs["a"]), h.attemptCount, expected)
	}
}

func TestOutcomesMatchLogsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runRandomFaults(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func takeRandom[T any](random *rand.Rand, values *[]T) T {
	index := random.IntN(min(len(*values), 4))
	value := (*values)[index]
	*values = slices.Delete(*values, index, index+1)
	return value
}

func runRandomFaults(t *testing.T, random *rand.Rand) {
	const faultyStepCount = 2000
	h := newHarness(t, Config{})
	// delayed copies are applied later, and their answers are lost.
	var inTransit, delayed []attempt
	var results []wire.PublishResult
	for step := 0; step < faultyStepCount || h.CountUnresolved() > 0 || len(delayed) > 0; step++ {
		h.now += 200 * time.Microsecond
		isFaulty := step < faultyStepCount
		switch action := random.IntN(200); {
		case action < 25 && isFaulty:
			h.addPublishes(t, fmt.Sprint(random.IntN(3)))
		case action == 25 && isFaulty:
			delayed, inTransit, results = append(delayed, inTransit...), nil, nil
			h.HandleDisconnect()
		case action == 26 && isFaulty:
			h.Abandon(h.now, h.GetLowestCounter()+random.Uint64N(3), context.Canceled)
		case action < 35 && len(delayed) > 0:
			h.applyAttempt(takeRandom(random, &delayed))
		case action < 50 && len(inTransit) > 0 && isFaulty:
			sent := takeRandom(random, &inTransit)
			status := []wire.Status{wire.StatusRetry, wire.StatusBusy, wire.StatusNotLeader, wire.StatusUnavailable}[random.IntN(4)]
			if status == wire.StatusRetry {
				delayed = append(delayed, sent)
			}
			results = append(results, wire.PublishResult{Counter: sent.Counter, Attempt: sent.number, Status: status})
		case action < 120 && len(inTransit) > 0:
			results = append(results, h.applyAttempt(takeRandom(random, &inTransit)))
		case len(results) > 0:
			h.HandleResult(h.now, new(takeRandom(random, &results)))
		}
		inTransit = append(inTransit, h.takeAttempts()...)
	}
	for _, sent := range inTransit {
		h.applyAttempt(sent)
	}
	for counter := uint64(1); counter <= h.GetLastCounter(); counter++ {
		outcome, hasOutcome := h.outcomes[counter]
		index, isLogged := slices.BinarySearch(h.logs[string(outcome.Request.Topic)], counter)
		// The cluster forgets no position here, so StatusUnknown would mean that a successor overtook.
		if !hasOutcome || errors.Is(outcome.Err, ErrTimeout) || outcome.Status == wire.StatusUnknown || outcome.Kind == Refused && isLogged ||
			outcome.Kind == Acknowledged && (!isLogged || outcome.Position.Sequence != uint64(index+1)) {
			t.Fatalf("counter %d has outcome %+v, but is logged=%v at index %d", counter, outcome, isLogged, index)
		}
	}
	if h.bufferedBytes != 0 || h.topics.count != 0 || h.HasAttempt() {
		t.Errorf("an idle producer has %d bytes and %d topics", h.bufferedBytes, h.topics.count)
	}
}

func BenchmarkPublishCycle(b *testing.B) {
	p := New(Config{HandleOutcome: func(Outcome) {}})
	request, frame := Request{Topic: []byte("city/7/driver/12345/location"), Payload: make([]byte, 200)}, new(wire.Publish)
	b.ReportAllocs()
	for b.Loop() {
		counter, _ := p.Add(0, &request)
		p.TakeAttempt(0, frame)
		p.HandleResult(0, &wire.PublishResult{Counter: counter, Attempt: 1})
	}
}
