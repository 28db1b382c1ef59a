package generator

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// testClass has 10 topics with 10 publishes each in the warm-up and 40 in the measurement.
	testClass = "warmup_s = 0.1\nduration_s = 0.4\n[[topic_class]]\nname = 'c'\ntopic_count = 10\npublish_rate_per_s = 100\narrival = 'periodic'\n"
	testGroup = "[[subscriber_group]]\nname = 'g'\ntopic_class = 'c'\nsubscribers_per_topic = 3\n"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func newTestGenerator(t *testing.T, text string, layout Layout, index int, client target.Client) *Generator {
	t.Helper()
	g, err := New(Config{
		Workload: workload.Parameters{Text: text, Scale: 1}, Layout: layout, ProcessIndex: index,
		Addresses: target.Addresses{Publish: []string{"unused"}, Subscribe: []string{"unused"}},
	}, client)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	return g
}

// runWorkload runs a workload on processCount generators and audits it.
func runWorkload(t *testing.T, text string, processCount int, broker *fakeBroker) (*Statistics, *audit.Result) {
	t.Helper()
	statistics, result, isCaughtUp := runOnClient(t, text, processCount, broker, broker)
	if isCaughtUp != (broker.alter == nil) {
		t.Errorf("IsCaughtUp() = %v with a broker whose correctness is %v", isCaughtUp, broker.alter == nil)
	}
	return statistics, result
}

// runOnClient is runWorkload for a client that wraps broker.
func runOnClient(
	t *testing.T, text string, processCount int, client target.Client, broker *fakeBroker,
) (_ *Statistics, _ *audit.Result, isCaughtUp bool) {
	t.Helper()
	generators := make([]*Generator, processCount)
	for index := range generators {
		generators[index] = newTestGenerator(t, text, Layout{ForegroundCount: processCount}, index, client)
		if err := generators[index].Connect(); err != nil {
			t.Fatal(err)
		}
	}
	plan := generators[0].plan
	origin := host.ReadClock() - plan.Begin
	for _, g := range generators {
		g.Start(origin)
	}
	for _, g := range generators {
		waitUntil(t, "the generator is idle", func() bool {
			progress := g.GetProgress()
			return progress.PacingCount+progress.PendingCount+progress.OfflineCount == 0 &&
				g.GetWatermarks().DisconnectedPhoneCount == 0
		})
	}
	// A resume is confirmed by its first message, and delivers the others under the broker's mutex.
	broker.mutex.Lock()
	defer broker.mutex.Unlock()
	statistics, watermarks := NewStatistics(plan), NewWatermarks()
	var batches []audit.Batch
	for _, g := range generators {
		watermarks.Merge(g.GetWatermarks())
		statistics.Merge(g.Finish(1))
		batches = append(batches, g.GetBatch(0))
	}
	result := audit.CheckPartition(plan, broker.GetGuarantees(), audit.Partition{Count: 1}, batches)
	return statistics, result, watermarks.IsCaughtUp()
}

func TestWorkloadKeys(t *testing.T) {
	type outcome struct {
		*fakeBroker
		GroupStatistics
		audit.GroupResult
	}
	for _, test := range []struct {
		name, text string
		isExpected func(o outcome) bool
	}{
		{"phones", testClass + testGroup, func(o outcome) bool {
			return o.connectCount == 40 && o.DeliveredCount == 1500 && o.SteadyLatency.CountSamples() == 1200 && o.SecondLatencies[0].CountSamples() == 1200
		}},
		{"services", testClass + "connection_count = 2\n" + testGroup + "connection_count = 4", func(o outcome) bool {
			return o.connectCount == 6 && o.subscribeCount == 30 && o.DeliveredCount == 1500
		}},
		{"payload size", testClass + "payload_bytes = 5000\n" + testGroup, func(o outcome) bool { return len(o.messages["c/3/0"][7]) == 5000 }},
		{"churn", testClass + testGroup + "churn_rate_per_s = 200", func(o outcome) bool {
			return o.connectCount == 40 && o.subscribeCount > 30 && o.resumeCount == 0 && o.SubscribeLatency.CountSamples() > 0
		}},
		{"reconnect", testClass + testGroup + "reconnect_rate_per_s = 40\noffline_s = 0.1", func(o outcome) bool {
			return o.resumeCount > 0 && o.connectCount == 40+o.resumeCount && o.DeliveredCount == 1500 && o.ResumeLatency.CountSamples() > 0
		}},
		{"offline until the drain", testClass + testGroup + "reconnect_rate_per_s = 5000\noffline_s = 60", func(o outcome) bool {
			return o.resumeCount == 30 && o.DeliveredCount == 1500
		}},
		{"disconnect", testClass + testGroup + "[[fault]]\nat_s = 0.1\naction = 'disconnect'\ntarget = 'g'\nfraction = 0.4\nduration_s = 0.1", func(o outcome) bool {
			return o.resumeCount == 12 && o.DeliveredCount == 1500 && o.SteadyLatency.CountSamples() <= 300
		}},
		{"lifetime", testClass + "lifetime_s = 0.2\n" + testGroup, func(o outcome) bool {
			return o.connectCount == 40 && len(o.messages["c/0/1"]) == 20 && o.subscribeCount >= 60
		}},
		{"late start", testClass + "start_s = 0.2\n" + testGroup + "start_s = 0\nramp_s = 0.1", func(o outcome) bool {
			return len(o.messages["c/0/0"]) == 20 && o.SubscribeLatency.CountSamples() == 30
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			broker := newFakeBroker()
			statistics, result := runWorkload(t, test.text, 3, broker)
			class, group := result.Classes[0], result.Groups[0]
			if class.AcknowledgedCount != class.ScheduledCount || group != (audit.GroupResult{MaxPause: group.MaxPause, DeliveredCount: group.DeliveredCount}) {
				t.Errorf("a correct broker was reported as %+v, %+v", class, group)
			}
			if o := (outcome{broker, statistics.Groups[0], group}); !test.isExpected(o) || o.SubscribeFailureCount+o.CorruptCount != 0 {
				t.Errorf("unexpected outcome: %d connects, %d subscribes, %d resumes, %d latency samples, %+v",
					o.connectCount, o.subscribeCount, o.resumeCount, o.SteadyLatency.CountSamples(), group)
			}
		})
	}
}

func TestFaultyBrokerIsDetected(t *testing.T) {
	broker := newFakeBroker()
	broker.alter = func(sequence int, payload []byte) []byte {
		switch sequence {
		case 20:
			payload[len(payload)-1]++
		case 50:
			return nil
		}
		return payload
	}
	statistics, result := runWorkload(t, testClass+testGroup, 2, broker)
	if group := result.Groups[0]; statistics.Groups[0].CorruptCount != 30 || group.LostCount != 60 || group.GapCount != 30 {
		t.Errorf("CorruptCount = %d, result = %+v; expected 30 corrupt, 60 lost and 30 gaps", statistics.Groups[0].CorruptCount, group)
	}
}

// echoConnection acknowledges and delivers without keeping anything.
type echoConnection struct {
	target.Connection
	handler  target.Handler
	sequence int
}

func (c *echoConnection) Publish(_ context.Context, _ string, payload []byte, completion target.Completion) {
	c.sequence++
	c.handler.HandleMessage(newFakePosition(c.sequence), payload)
	completion.Complete(target.Acknowledged, newFakePosition(c.sequence))
}

func TestMessagePathAllocatesNothing(t *testing.T) {
	g := newTestGenerator(t, "warmup_s = 0\n[[topic_class]]\nname = 'c'\npublish_rate_per_s = 100\n"+testGroup, Layout{ForegroundCount: 1}, 0, newFakeBroker())
	if err := g.Connect(); err != nil {
		t.Fatal(err)
	}
	g.origin.Store(int64(host.ReadClock()))
	p := g.publishers[0]
	p.connection.client = &echoConnection{handler: g.groups[0].subscribers[0].attachment}
	if count := testing.AllocsPerRun(1000, func() { p.fire(p.schedule.Time, p.schedule.Time) }); count != 0 || g.progress.DeliveredCount != 1001 {
		t.Errorf("%v allocations per message and %d deliveries, expected 0 and 1001", count, g.progress.DeliveredCount)
	}
}

func TestEventQueueSorts(t *testing.T) {
	const start, eventCount = -2 * time.Second, 5000
	queue, random := newEventQueue(start), rand.New(rand.NewPCG(1, 2))
	// The delays range from within a slot to several turns of the wheel.
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(1 << random.IntN(34))) }
	for range eventCount / 2 {
		queue.push(start+drawDelay(), nil)
	}
	var times []time.Duration
	for queue.getNextTime() != workload.Never {
		times = append(times, queue.pop().time)
		if len(times) <= eventCount/2 {
			queue.push(times[len(times)-1]+drawDelay(), nil)
		}
	}
	if len(times) != eventCount || !slices.IsSorted(times) {
		t.Errorf("popped times = %v, expected %d in ascending order", times, eventCount)
	}
}

func TestLayoutGivesEachConnectionOneProcess(t *testing.T) {
	plan, err := workload.NewPlan(workload.Parameters{Text: "[[topic_class]]\nname = 'c'\ntopic_count = 7\n" + testGroup +
		"[[subscriber_group]]\nname = 'hot'\ntopic_class = 'c'\nsubscribers_per_topic = 10000", Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	layout := NewLayout(plan, 3)
	if expected := (Layout{ForegroundCount: 1, BackgroundCount: 6}); layout != expected {
		t.Fatalf("layout = %+v, expected %+v", layout, expected)
	}
	layout.ForegroundCount, layout.ServiceCount = 4, 1
	ownerCounts := [2][]int{make([]int, 21), make([]int, 70_000)}
	for index := range layout.CountProcesses() {
		a := connectionAssigner{layout: layout, processIndex: index}
		a.assignConnections(plan.Classes[0].Clients, false)
		for i, group := range plan.Groups {
			owned := a.assignConnections(group.Clients, group.HasHotTopic())
			for local := range owned.count {
				if found, isOwned := owned.findLocalIndex(owned.first + local*owned.stride); isOwned && found == local {
					ownerCounts[i][owned.first+local*owned.stride]++
				}
			}
		}
	}
	if all := slices.Concat(ownerCounts[:]...); slices.Min(all) != 1 || slices.Max(all) != 1 {
		t.Errorf("connections have %d to %d owners, expected 1", slices.Min(all), slices.Max(all))
	}
}

func TestDedicatedLayout(t *testing.T) {
	text, err := os.ReadFile("../../workloads/peak.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name                       string
		scale                      float64
		coreCount, foregroundCount int
		expected                   Layout
	}{
		{"the background has the free cores", 0.02, 12, 0, Layout{ForegroundCount: 3, ServiceCount: 1, BackgroundCount: 9}},
		{"background processes share cores evenly", 0.1, 13, 0, Layout{ForegroundCount: 7, BackgroundCount: 12}},
		{"scarce cores mix services and phones", 0.1, 12, 0, Layout{ForegroundCount: 7, BackgroundCount: 15}},
		{"a higher count keeps the proportion", 0.02, 12, 6, Layout{ForegroundCount: 6, ServiceCount: 2, BackgroundCount: 6}},
		{"a lower count mixes services and phones", 0.02, 12, 2, Layout{ForegroundCount: 2, BackgroundCount: 10}},
		{"too few cores", 0.1, 8, 0, Layout{}},
	} {
		plan, err := workload.NewPlan(workload.Parameters{Text: string(text), Scale: test.scale})
		if err != nil {
			t.Fatal(err)
		}
		if layout, isPossible := NewDedicatedLayout(plan, test.coreCount, test.foregroundCount); layout != test.expected || isPossible != (layout != Layout{}) {
			t.Errorf("%s: NewDedicatedLayout() = %+v, %t; expected %+v", test.name, layout, isPossible, test.expected)
		}
	}
}

// dialGated returns both ends of a loopback connection whose client end has a gate.
func dialGated(t *testing.T, sessionGate *gate) (client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sessionGate.generator = newTestGenerator(t, testClass, Layout{ForegroundCount: 1}, 0, newFakeBroker())
	d := dialer{generator: sessionGate.generator, gate: sessionGate}
	if client, err = d.dialSocket(t.Context(), listener.Addr().String()); err == nil {
		server, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func TestReadLimitStopsReadsUntilTheDrain(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sessionGate := &gate{ctx: ctx, readInterval: time.Hour}
	client, server := dialGated(t, sessionGate)
	buffer := make([]byte, 4*slowReadBytes)
	if _, err := server.Write(buffer); err != nil {
		t.Fatal(err)
	}
	if count, err := client.Read(buffer); count != slowReadBytes {
		t.Fatalf("Read() = %d, %v; expected %d bytes", count, err, slowReadBytes)
	}
	sessionGate.chargeMessage()
	cancel()
	if count, err := client.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read() above the limit = %d, %v; expected it to wait for the end of the session", count, err)
	}
	sessionGate.generator.origin.Store(0)
	if count, err := client.Read(buffer); count != 3*slowReadBytes {
		t.Fatalf("Read() in the drain = %d, %v; expected the remaining bytes", count, err)
	}
}

func TestFrozenSocketIsSilentUntilTheSessionEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sessionGate := &gate{ctx: ctx}
	client, server := dialGated(t, sessionGate)
	sessionGate.isFrozen.Store(true)
	client.Close()
	if _, err := client.(*gatedSocket).Conn.Write([]byte("open")); err != nil {
		t.Errorf("Close closed a frozen socket: %v", err)
	}
	cancel()
	if _, err := client.Write([]byte("frozen")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write() returned %v, expected %v", err, net.ErrClosed)
	}
	if received, err := io.ReadAll(server); string(received) != "open" || err != nil {
		t.Errorf("the server read %q, %v; expected only %q and the end of the stream", received, err, "open")
	}
}
