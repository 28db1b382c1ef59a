package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const writeCost = 10 * time.Microsecond

// fixture is a driver in which only writes and job steps take time.
type fixture struct {
	*Scheduler
	clock stream.Clock
	now   time.Duration
	// written has the socket names of all writes, in order.
	written []string
}

type mockSocket struct {
	fixture *fixture
	flow    Flow
	name    string
	// partialWriteCount writes leave bytes queued. With isFull they also block the flow.
	partialWriteCount int
	isFull            bool
}

func (s *mockSocket) WriteOnce() bool {
	s.fixture.now += writeCost
	s.fixture.written = append(s.fixture.written, s.name)
	s.partialWriteCount--
	s.flow.IsBlocked = s.isFull
	return s.partialWriteCount >= 0
}

func (s *mockSocket) ReadOnce() {
	s.flow.RecordClientRead(false)
	s.fixture.ScheduleWrite(&s.flow, stream.Normal)
}

func newFixture() *fixture {
	f := new(fixture)
	f.Scheduler = New(&f.clock, func() time.Duration { return f.now })
	return f
}

func (f *fixture) newSocket(name string) *mockSocket {
	s := &mockSocket{fixture: f, name: name}
	s.flow.Socket = s
	return s
}

func (f *fixture) commit(name string, urgency stream.Urgency) *mockSocket {
	s := f.newSocket(name)
	f.ScheduleWrite(&s.flow, urgency)
	return s
}

// acknowledgeRead queues an acknowledgment for a new client.
func (f *fixture) acknowledgeRead(name string) *mockSocket {
	s := f.newSocket(name)
	s.flow.RecordClientRead(false)
	f.ScheduleWrite(&s.flow, stream.Deferred)
	return s
}

func (f *fixture) runRound(load Load) time.Duration {
	f.clock.Now = f.now
	return f.RunRound(load)
}

func (f *fixture) startEndlessJob(class stream.Class, step func()) {
	f.Schedule(&stream.Job{Class: class, RunStep: func() bool {
		step()
		return true
	}})
}

func (f *fixture) expectWrites(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(f.written, expected) {
		t.Fatalf("writes = %q, expected %q", f.written, expected)
	}
	f.written = nil
}

func TestRoundServesClassesInOrder(t *testing.T) {
	f := newFixture()
	f.commit("acknowledgment", stream.Deferred)
	for class, name := range map[stream.Class]string{stream.CatchUp: "catch-up", stream.FanOut: "fan-out"} {
		f.Schedule(&stream.Job{Class: class, RunStep: func() bool { return f.commit(name, stream.Normal) == nil }})
	}
	f.ScheduleRead(&f.newSocket("handshake").flow)
	f.commit("delivery", stream.Normal)
	f.commit("peer", stream.Immediate)
	if deadline := f.runRound(Load{}); deadline != 0 {
		t.Errorf("deadline = %s after a job's step, expected another Poll at once", deadline)
	}
	f.expectWrites(t, "peer", "delivery", "handshake", "fan-out", "catch-up", "acknowledgment")
	if deadline := f.runRound(Load{}); deadline != stream.Never {
		t.Errorf("deadline = %s without work, expected Never", deadline)
	}
}

func TestOpeningReadOfAServiceSkipsTheBacklogOfPhones(t *testing.T) {
	f := newFixture()
	for range 100 {
		f.ScheduleRead(&f.newSocket("phone").flow)
	}
	service := f.newSocket("service")
	service.flow.IsService = true
	f.ScheduleRead(&service.flow)
	f.runRound(Load{})
	if index := slices.Index(f.written, "service"); index != 1 {
		t.Errorf("the service's answer has index %d among the writes, expected 1", index)
	}
}

func TestSaturatedClassesGetTheirSharesAndQueuesStayBounded(t *testing.T) {
	const roundCount = 1000
	f, catchUpTime := newFixture(), time.Duration(0)
	f.commit("delivery", stream.Normal).partialWriteCount = 1 << 30
	f.startEndlessJob(stream.FanOut, func() { f.commit("fan-out", stream.Normal) })
	f.startEndlessJob(stream.CatchUp, func() {
		f.now += time.Microsecond
		catchUpTime += time.Microsecond
	})
	for range roundCount {
		fanOutTurn := minQuantum / 2
		// The fan-out's age counts from its first turn, and each of its turns follows that of the deliveries.
		if f.now >= minLateFanOutAge && f.now < maxLateFanOutAge {
			fanOutTurn = lateFanOutTurn
		}
		f.written, catchUpTime = nil, 0
		f.runRound(Load{})
		if count := f.queues[stream.FanOut].flows.Len(); count > maxBatchFlowCount {
			t.Fatalf("%d flows wait in the fan-out's queue, expected at most %d", count, maxBatchFlowCount)
		}
		writeTimes := map[string]time.Duration{}
		for _, name := range f.written {
			writeTimes[name] += writeCost
		}
		actual := []time.Duration{writeTimes["delivery"], writeTimes["fan-out"], catchUpTime}
		if expected := []time.Duration{minQuantum, fanOutTurn, minQuantum / 2}; !slices.Equal(actual, expected) {
			t.Fatalf("at %s, times of delivery, fan-out and catch-up = %v, expected %v", f.now, actual, expected)
		}
	}
}

func TestUncontendedDeliveriesHaveAShorterTurn(t *testing.T) {
	f := newFixture()
	f.commit("delivery", stream.Normal).partialWriteCount = 1 << 30
	if f.runRound(Load{}); f.now != minUncontendedQuantum {
		t.Errorf("the round took %s, expected %s", f.now, minUncontendedQuantum)
	}
}

func TestHandlersBetweenWritesExtendTheTurnAndRequestAPoll(t *testing.T) {
	f := newFixture()
	f.commit("first", stream.Normal)
	f.commit("second", stream.Normal)
	deadline := f.runRound(Load{RunBetweenWrites: func(time.Duration) time.Duration {
		f.now += maxQuantum
		return maxQuantum
	}})
	f.expectWrites(t, "first", "second")
	if deadline != 0 {
		t.Errorf("deadline = %s after a handler's call, expected another Poll at once", deadline)
	}
}

func TestDeliveryPromotesAFlowThatAJobFilled(t *testing.T) {
	f := newFixture()
	var sockets []*mockSocket
	f.startEndlessJob(stream.FanOut, func() { sockets = append(sockets, f.commit("fan-out", stream.Normal)) })
	f.runRound(Load{})
	last := sockets[len(sockets)-1]
	last.name, f.written = "promoted", nil
	f.ScheduleWrite(&last.flow, stream.Normal)
	f.runRound(Load{})
	if slices.Index(f.written, "promoted") != 0 || slices.Contains(f.written[1:], "promoted") {
		t.Fatalf("writes = %q, expected the promoted flow once, and first", f.written)
	}
}

func TestRarelyWrittenFlowDoesNotWaitForTheBusyOnes(t *testing.T) {
	f := newFixture()
	for range 100 {
		f.commit("busy", stream.Normal).partialWriteCount = 1 << 30
	}
	for f.clock.Now < sparseInterval {
		f.runRound(Load{})
	}
	f.written = nil
	f.commit("sparse", stream.Normal)
	f.runRound(Load{})
	if f.written[0] != "sparse" || !slices.Contains(f.written, "busy") {
		t.Fatalf("writes = %q, expected the sparse flow and then busy ones", f.written)
	}
}

func TestBlockedFlowWaitsForUnblockAndStopsNoJob(t *testing.T) {
	f, stepCount := newFixture(), 0
	full := f.newSocket("full")
	full.partialWriteCount, full.isFull = 1, true
	f.Schedule(&stream.Job{Class: stream.FanOut, RunStep: func() bool {
		f.ScheduleWrite(&full.flow, stream.Normal)
		f.now += minQuantum
		stepCount++
		return stepCount < 5
	}})
	for f.runRound(Load{}) == 0 {
	}
	f.expectWrites(t, "full")
	if stepCount != 5 {
		t.Fatalf("%d steps, expected 5", stepCount)
	}
	f.Unblock(&full.flow)
	f.runRound(Load{})
	f.expectWrites(t, "full")
}

func TestAcknowledgmentDelay(t *testing.T) {
	for _, test := range []struct {
		name                           string
		isBusy, isSaturated, isSending bool
		expectedDeferralCount          time.Duration
	}{
		{"idle driver", false, false, true, 0},
		{"busy driver", true, false, true, 1},
		{"saturated driver, waiting client", true, true, false, 1},
		{"saturated driver, sending client", true, true, true, maxDeferralCount},
	} {
		f := newFixture()
		f.commit("earlier delivery", stream.Normal)
		f.runRound(Load{})
		if test.isSaturated {
			f.commit("delivery", stream.Normal).partialWriteCount = 1 << 30
		}
		client := f.acknowledgeRead("client")
		for !slices.Contains(f.written, "client") {
			if test.isSending {
				client.flow.RecordClientRead(false)
			}
			f.runRound(Load{IsBusy: test.isBusy})
			f.now += writeCost
		}
		if count := f.clock.Now / maxDeferralDelay; count != test.expectedDeferralCount {
			expected := test.expectedDeferralCount * maxDeferralDelay
			t.Errorf("%s: written after %s, expected %s", test.name, f.clock.Now, expected)
		}
	}
}

func TestAcknowledgmentDelayWithoutDeliveriesFollowsTheWaitingFlows(t *testing.T) {
	for waitingCount, expected := range map[int]time.Duration{0: 0, 4: 4 * deferralPerFlow, 20: maxDeferralDelay} {
		f := newFixture()
		f.commit("earlier delivery", stream.Normal)
		f.runRound(Load{})
		f.now += maxDeferralDelay
		f.runRound(Load{})
		startedAt := f.now
		for range waitingCount {
			f.acknowledgeRead("other")
		}
		f.acknowledgeRead("client")
		for ; !slices.Contains(f.written, "client"); f.now += writeCost {
			f.runRound(Load{IsBusy: true})
		}
		if delay := f.clock.Now - startedAt; delay < expected || delay >= expected+deferralPerFlow {
			t.Errorf("behind %d flows: written after %s, expected %s", waitingCount, delay, expected)
		}
	}
}

func TestBacklogOfJobsKeepsItsShareOfALongIteration(t *testing.T) {
	for _, test := range []struct {
		name                   string
		readDuration, expected time.Duration
	}{
		{"short reads", 100 * time.Microsecond, minQuantum / 2},
		{"long reads", 16 * time.Millisecond, 16 * time.Millisecond / backlogShareDivisor},
		{"pause", time.Second, maxBacklogTurn},
	} {
		f := newFixture()
		// The wait before the first turn is no work.
		f.now += time.Second
		f.startEndlessJob(stream.CatchUp, func() { f.now += writeCost })
		for round, expected := range []time.Duration{minQuantum / 2, test.expected, test.expected} {
			f.now += test.readDuration
			startedAt := f.now
			if f.runRound(Load{}); f.now-startedAt != expected {
				t.Errorf("%s: turn %d takes %s, expected %s", test.name, round, f.now-startedAt, expected)
			}
		}
	}
}

// The work that a step causes outside its turn must not lengthen the next turn, or iterations grow until healthy
// peers look slow.
func TestWorkCausedByHandshakesDoesNotLengthenTheirTurn(t *testing.T) {
	const causedWorkFactor = 2 * backlogShareDivisor
	f := newFixture()
	f.startEndlessJob(stream.Handshake, func() { f.now += writeCost })
	for round := range 20 {
		startedAt := f.now
		f.runRound(Load{})
		turn := f.now - startedAt
		if turn != minQuantum/2 {
			t.Fatalf("turn %d takes %s, expected %s", round, turn, minQuantum/2)
		}
		f.now += causedWorkFactor * turn
	}
}

func TestDeferredBytesOfAPeerWaitWithoutDeliveries(t *testing.T) {
	f := newFixture()
	f.commit("peer", stream.Deferred)
	if deadline := f.runRound(Load{IsBusy: true}); deadline != maxDeferralDelay {
		t.Errorf("deadline = %s, expected %s", deadline, maxDeferralDelay)
	}
	f.expectWrites(t)
}

func TestAcknowledgmentWaitsWithoutDeliveriesWhileTheNetworkQueues(t *testing.T) {
	f := newFixture()
	f.SetDeliveryInterval(time.Millisecond)
	f.acknowledgeRead("client")
	if deadline := f.runRound(Load{IsBusy: true}); deadline != maxDeferralDelay {
		t.Errorf("deadline = %s, expected %s", deadline, maxDeferralDelay)
	}
	f.expectWrites(t)
}

func TestClientWritesKeepTheirShareOfALongIteration(t *testing.T) {
	for workDuration, expected := range map[time.Duration]time.Duration{
		minLongWork:                       minQuantum,
		minLongWork + 20*time.Millisecond: 5 * time.Millisecond,
		time.Second:                       maxBacklogTurn,
	} {
		for _, urgency := range []stream.Urgency{stream.Normal, stream.Deferred} {
			f := newFixture()
			f.now, f.clock.Now = time.Second, time.Second
			for range 2000 {
				f.commit("phone", urgency)
			}
			f.Schedule(&stream.Job{Class: stream.CatchUp, RunStep: func() bool { return false }})
			if f.runRound(Load{WorkDuration: workDuration}); f.now-time.Second != expected {
				t.Errorf("the writes of urgency %d take %s after %s of work, expected %s",
					urgency, f.now-time.Second, workDuration, expected)
			}
		}
	}
}
