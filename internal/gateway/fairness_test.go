package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const smallMemoryBytes = 32 << 20

func (f *fixture) expectProblem(parts ...string) {
	f.test.Helper()
	problems := problem.NewSummary(f.gateway.ListProblems()...).Problems
	if !slices.ContainsFunc(problems, func(text string) bool {
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
	}) {
		f.test.Fatalf("problems are %q, expected one with %q", problems, parts)
	}
}

func (f *fixture) closeAndExpectNoMemory(clients ...*testClient) {
	f.test.Helper()
	for _, c := range clients {
		f.RunOn(f.clients, c.conn.Close)
	}
	f.WaitUntil(2*time.Second, "the release of all memory", func() bool { return f.gateway.GetMemoryBytes() == 0 })
}

func TestStalledUploadsOfTheHeaviestSubjectAreClosedAtTheMemoryLimit(t *testing.T) {
	f := newFixture(t, gateway.Config{MemoryLimitBytes: smallMemoryBytes})
	f.gateway.SetVerifier(f)
	upload := f.newPublish(1, "photo", 1<<20).Append(nil)
	light := f.connect(newHello("ann #"))
	light.send(rawFrame(upload[:len(upload)-1]))
	clients := []*testClient{light}
	for range 40 {
		heavy := f.connect(newHello("eve #"))
		heavy.send(rawFrame(upload[:len(upload)-1]))
		f.RunFor(50 * time.Millisecond)
		if statistics := f.gateway.GetStatistics(); statistics.MemoryBytes > statistics.ClientLimitBytes {
			t.Fatalf("clients hold %d bytes, above the limit of %d", statistics.MemoryBytes, statistics.ClientLimitBytes)
		}
		clients = append(clients, heavy)
	}
	clients[1].expectDisconnection(wire.StatusBusy, "memory limit")
	f.expectProblem(`subject "eve"`, "--memory-limit")
	light.send(rawFrame(upload[len(upload)-1:]))
	light.expectResult(wire.StatusAcknowledged, "")
	f.closeAndExpectNoMemory(clients...)
}

func TestStalledSubscribersShareTheMemoryAndLoseNothing(t *testing.T) {
	const subscriberCount, messageCount, payloadBytes = 100, 120, 8000
	f := newFixture(t, gateway.Config{MemoryLimitBytes: smallMemoryBytes})
	var subscribers []*testClient
	for range subscriberCount {
		subscriber := f.connect(newHello(""))
		subscriber.subscribe(1, "map")
		subscriber.setReadPaused(true)
		subscribers = append(subscribers, subscriber)
	}
	publisher := f.connect(newHello(""))
	for counter := range uint64(messageCount) {
		publisher.send(f.newPublish(counter+1, "map", payloadBytes))
		f.RunFor(50 * time.Millisecond)
	}
	if statistics := f.gateway.GetStatistics(); statistics.MemoryBytes > statistics.ClientLimitBytes || statistics.EvictedCount > 0 {
		t.Fatalf("clients hold %d of %d bytes after %d evictions, expected none", statistics.MemoryBytes, statistics.ClientLimitBytes, statistics.EvictedCount)
	}
	f.expectProblem("--memory-limit")
	subscribers[0].setReadPaused(false)
	for sequence := range uint64(messageCount) {
		var message wire.Message
		subscribers[0].expectFrame(wire.TypeMessage, &message)
		if message.Sequence != sequence+1 || len(message.Content) < payloadBytes {
			t.Fatalf("message %d has %d bytes, expected message %d", message.Sequence, len(message.Content), sequence+1)
		}
	}
}

func TestSubscriptionsOfOneSubjectLeaveRoomForOthers(t *testing.T) {
	f := newFixture(t, gateway.Config{MemoryLimitBytes: smallMemoryBytes})
	f.gateway.SetVerifier(f)
	first, second := f.connect(newHello("eve #")), f.connect(newHello("eve #"))
	for _, heavy := range []*testClient{first, second} {
		var requests []link.Frame
		for id := range uint32(6000) {
			requests = append(requests, &wire.Subscribe{ID: id, Topic: []byte(strings.Repeat("t", 1000))})
		}
		heavy.send(requests...)
		f.RunFor(time.Second)
	}
	second.expectSubscribeFailure(wire.StatusRateLimit, `subject "eve" is at its share of the memory limit`)
	second.send(&wire.SubscribeFilter{ID: 1 << 20, Partition: wire.AllShards, Filter: []byte(strings.Repeat("t", 1000) + "/#")})
	second.bodies[wire.TypeSubscribeFailure] = nil
	second.expectSubscribeFailure(wire.StatusRateLimit, "memory limit")
	f.expectProblem(`subject "eve"`, "refused further")
	light := f.connect(newHello("ann #"))
	light.subscribe(1, "trip")
	scan := f.scanClients(gateway.ClientQuery{Limit: 1})
	listed, totalCount := scan.ListClients(), scan.ConnectionCount
	if totalCount != 3 || len(listed) != 1 || listed[0].Subject != "eve" || listed[0].SubscriptionCount != 6000 {
		t.Errorf("ListClients() = %+v of %d, expected eve's first connection of 3", listed, totalCount)
	}
	f.closeAndExpectNoMemory(first, second, light)
}

func TestOverloadSlowsSubjectsEquallyAndNotALightClient(t *testing.T) {
	const serviceTime, backlogCount = 50 * time.Microsecond, 3000
	f := newAuthenticatingFixture(t)
	f.serviceTime = serviceTime
	var heavy []*testClient
	for _, subject := range []string{"bob", "eve", "eve", "eve"} {
		heavy = append(heavy, f.connect(newHello(subject+" #")))
	}
	light, counter := f.connect(newHello("ann #")), uint64(0)
	var sentAt time.Duration
	sentCounts := make([]int, len(heavy))
	countResults := func(clients ...*testClient) (count int) {
		for _, c := range clients {
			count += len(c.bodies[wire.TypePublishResult])
		}
		return count
	}
	// runUntil keeps the heavy clients backlogged, and returns the light client's longest wait.
	runUntil := func(end time.Duration) (maxLatency time.Duration) {
		for f.node.Clock.Now < end {
			for index, c := range heavy {
				var frames []link.Frame
				for ; sentCounts[index] < countResults(c)+backlogCount; sentCounts[index]++ {
					frames = append(frames, f.newPublish(uint64(sentCounts[index]+1), "load", 10))
				}
				c.send(frames...)
			}
			if countResults(light) == int(counter) {
				counter, sentAt = counter+1, f.node.Clock.Now
				light.send(f.newPublish(counter, "trip", 10))
			}
			maxLatency = max(maxLatency, f.node.Clock.Now-sentAt)
			f.RunFor(time.Millisecond)
		}
		return maxLatency
	}
	runUntil(f.node.Clock.Now + 4*time.Second)
	startedAt, bobCount, eveCount := f.node.Clock.Now, countResults(heavy[0]), countResults(heavy[1:]...)
	var maxAdmissionDelay time.Duration
	f.onQueue = func(topic []byte) {
		if string(topic) == "trip" {
			maxAdmissionDelay = max(maxAdmissionDelay, f.node.Clock.Now-sentAt)
		}
	}
	maxLatency := runUntil(startedAt + time.Second)
	if maxAdmissionDelay == 0 || maxAdmissionDelay > 20*time.Millisecond {
		t.Errorf("the light client's publishes reached the broker after up to %s, expected 20 ms at most", maxAdmissionDelay)
	}
	bobCount, eveCount = countResults(heavy[0])-bobCount, countResults(heavy[1:]...)-eveCount
	capacity := int((f.node.Clock.Now - startedAt) / serviceTime)
	summary := fmt.Sprintf("bob has %d and eve %d of a capacity of %d; the light client waited %s", bobCount, eveCount, capacity, maxLatency)
	// Without the window, the wait is that for all backlogs, 600 ms. The window keeps 250 ms of work queued.
	if bobCount+eveCount < capacity*9/10 || min(bobCount, eveCount) < capacity*4/10 || maxLatency > 300*time.Millisecond {
		t.Fatal(summary)
	}
	knownbug.Expect(t, "K53", maxLatency > 20*time.Millisecond, "%s, against 20 ms", summary)
	f.expectProblem(`subject "eve"`, "overloaded")
}

func TestOverloadByLightClientsIsLimited(t *testing.T) {
	const clientCount, publishInterval = 250, time.Millisecond
	f := newFixture(t, gateway.Config{})
	f.serviceTime = 2 * publishInterval
	hello := newHello("")
	hello.KeepaliveMillis = 600_000
	var clients []*testClient
	for range clientCount {
		clients = append(clients, f.connect(hello))
	}
	// Each client publishes four times per second, for 10 s.
	for counter := range uint64(40) {
		for _, c := range clients {
			c.send(f.newPublish(counter+1, "load", 10))
			f.RunFor(publishInterval)
		}
	}
	if queued := f.busyUntil - f.Brokers[0].Clock.Now; queued <= 0 || queued > 500*time.Millisecond {
		t.Errorf("the broker has %s of work queued, expected more than 0 and at most 500 ms", queued)
	}
}

func TestTokenLimitsHoldPerSubject(t *testing.T) {
	f := newAuthenticatingFixture(t)
	f.limits = auth.Limits{PublishesPerSecond: 4, Connections: 2}
	first, second, third := f.connect(newHello("eve #")), f.connect(newHello("eve #")), f.dial()
	third.send(newHello("eve #"))
	third.expectDisconnection(wire.StatusBusy, "limit of 2 connections")

	first.send(f.newPublish(1, "a", 1), f.newPublish(2, "a", 1), f.newPublish(3, "a", 1), f.newPublish(4, "a", 1))
	for range 4 {
		first.expectResult(wire.StatusAcknowledged, "")
	}
	// The limit is a rate, so the publish that the time since the first one has paid for passes.
	second.send(f.newPublish(1, "a", 1))
	f.RunFor(20 * time.Millisecond)
	second.bodies[wire.TypePublishResult] = nil
	retry := f.newPublish(3, "a", 1)
	retry.RetryAgeMillis = 5
	second.send(f.newPublish(2, "a", 1), retry)
	second.expectResult(wire.StatusRateLimit, "publishes_per_second=4")
	second.expectResult(wire.StatusBusy, "")
	f.expectProblem(`subject "eve"`, "publishes or bytes")

	other := f.connect(newHello("ann #"))
	other.send(f.newPublish(1, "a", 1))
	other.expectResult(wire.StatusAcknowledged, "")
	f.closeAndExpectNoMemory(first, second, other)
	f.connect(newHello("eve #"))
}

func TestBanClosesAndRefusesOnlyItsSubject(t *testing.T) {
	f := newAuthenticatingFixture(t)
	banned, other := f.connect(newHello("eve #")), f.connect(newHello("ann #"))
	f.RunOn(f.node.Process, func() { f.gateway.SetBannedSubjects([]string{"bob", "eve"}) })
	banned.expectDisconnection(wire.StatusForbidden, `subject "eve" is banned`)
	banned = f.dial()
	banned.send(newHello("eve #"))
	banned.expectDisconnection(wire.StatusForbidden, "banned")
	other.subscribe(1, "trip")

	f.RunOn(f.node.Process, func() { f.gateway.SetBannedSubjects(nil) })
	unbanned, closedCount := f.connect(newHello("eve #")), 0
	f.RunOn(f.node.Process, func() { closedCount = f.gateway.DisconnectSubject("eve") })
	unbanned.expectDisconnection(wire.StatusBusy, "operator")
	if closedCount != 1 || other.isClosed {
		t.Errorf("DisconnectSubject() = %d and other.isClosed = %t, expected only eve's connection", closedCount, other.isClosed)
	}
}

func TestStaleBacklogOfAHeavyClientIsRejectedWithoutAProposal(t *testing.T) {
	const publishCount, serviceTime = 20_000, time.Millisecond
	f := newFixture(t, gateway.Config{})
	f.serviceTime = serviceTime
	hello := newHello("")
	hello.KeepaliveMillis = 600_000
	heavy := f.connect(hello)
	var warmUp, backlog []link.Frame
	for counter := range uint64(2500) {
		warmUp = append(warmUp, f.newPublish(counter+1, "load", 1))
	}
	heavy.send(warmUp...)
	f.RunFor(200 * time.Millisecond)
	for counter := range uint64(publishCount) {
		publish := f.newPublish(counter+10_000, "load", 1)
		publish.PreviousCounter = publish.Counter - 1
		backlog = append(backlog, publish)
	}
	heavy.send(backlog...)
	f.WaitUntil(15*time.Second, "every result", func() bool { return len(heavy.bodies[wire.TypePublishResult]) == len(warmUp)+publishCount })
	counts := map[wire.Status]int{}
	for _, body := range heavy.bodies[wire.TypePublishResult] {
		var result wire.PublishResult
		if err := result.Decode(body); err != nil {
			t.Fatal(err)
		}
		counts[result.Status]++
	}
	proposalCount := int(f.gateway.Ingress.GetStatistics().PublishCount)
	if counts[wire.StatusBusy] != 1 || counts[wire.StatusPredecessorMissing] < publishCount/4 || proposalCount != counts[wire.StatusAcknowledged] {
		t.Errorf("results are %v after %d proposals, expected one busy publish whose successors are not proposed", counts, proposalCount)
	}
}

// runBacklogs keeps 25,000 publishes of each heavy client unanswered at a broker that takes 200,000 per second. It
// returns the longest wait of a publish of light in the last of 3 s, and the number of results in that second.
func (f *fixture) runBacklogs(light *testClient, heavy ...*testClient) (maxLatency time.Duration, resultCount int) {
	const backlogCount = 25_000
	f.serviceTime = 5 * time.Microsecond
	sentCounts, unansweredCounts := make([]uint64, len(heavy)), make([]int, len(heavy))
	var lightCount int
	var sentAt time.Duration
	for measuredFrom := f.node.Clock.Now + 2*time.Second; f.node.Clock.Now < measuredFrom+time.Second; {
		if f.node.Clock.Now < measuredFrom {
			maxLatency, resultCount = 0, 0
		}
		for index, c := range heavy {
			resultCount += len(c.bodies[wire.TypePublishResult])
			unansweredCounts[index] -= len(c.bodies[wire.TypePublishResult])
			delete(c.bodies, wire.TypePublishResult)
			var frames []link.Frame
			for ; unansweredCounts[index] < backlogCount; unansweredCounts[index]++ {
				sentCounts[index]++
				frames = append(frames, f.newPublish(sentCounts[index], "load", 1))
			}
			c.send(frames...)
		}
		if light != nil && len(light.bodies[wire.TypePublishResult]) == lightCount {
			lightCount, sentAt = lightCount+1, f.node.Clock.Now
			light.send(f.newPublish(uint64(lightCount), "trip", 1))
		}
		maxLatency = max(maxLatency, f.node.Clock.Now-sentAt)
		f.RunFor(time.Millisecond)
	}
	return maxLatency, resultCount
}

func TestOverloadAtAHighRateKeepsAShortQueue(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	latency, resultCount := f.runBacklogs(f.connect(newHello("")), f.connect(newHello("")), f.connect(newHello("")))
	if latency > 60*time.Millisecond || resultCount < 190_000 {
		t.Fatalf("the light client waited %s beside %d results, expected 60ms at most and 190000", latency, resultCount)
	}
}

func TestBulkPublisherThatIsAloneIsNoProblem(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	_, resultCount := f.runBacklogs(nil, f.connect(newHello("")))
	if problems := f.gateway.ListProblems(); len(problems) > 0 || resultCount < 190_000 {
		t.Fatalf("%d results and the problems %v, expected 190000 and none", resultCount, problems)
	}
}

// The phones of one token all wait after a burst. Each turn must raise what their subject may publish.
func TestManyWaitingClientsOfOneSubjectUseTheWholeWindow(t *testing.T) {
	const clientCount, publishCount, serviceTime = 2000, 10, 100 * time.Microsecond
	f := newAuthenticatingFixture(t)
	f.serviceTime = serviceTime
	hello := newHello("eve #")
	hello.KeepaliveMillis = 600_000
	var clients []*testClient
	for range clientCount {
		clients = append(clients, f.connect(hello))
	}
	for _, c := range clients {
		var frames []link.Frame
		for counter := range uint64(publishCount) {
			frames = append(frames, f.newPublish(counter+1, "load", 10))
		}
		c.send(frames...)
	}
	f.RunFor(clientCount * publishCount * serviceTime * 5 / 4)
	proposalCount, waitCount := f.gateway.Ingress.GetStatistics().PublishCount, f.gateway.GetStatistics().ThrottledCount
	if proposalCount != clientCount*publishCount || waitCount == 0 || waitCount > proposalCount {
		t.Errorf("%d proposals after %d waits, expected %d after at least one wait and at most one for each",
			proposalCount, waitCount, clientCount*publishCount)
	}
}
