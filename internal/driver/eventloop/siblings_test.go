package eventloop

import (
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// siblingGroup is loops that share a listener, as the nodes of a host do.
type siblingGroup struct {
	address   string
	loops     []*Loop
	listeners []*Listener
}

// startSiblings starts a loop for each of states but the last stoppedCount, which stand for paused processes.
func startSiblings(t *testing.T, config Config, states []*SharedState, stoppedCount int, timeout time.Duration) *siblingGroup {
	file, address, err := BindSharedListener(anyPort, false)
	requireNoError(t, err)
	defer file.Close()
	g := &siblingGroup{address: address}
	for index := range len(states) - stoppedCount {
		config.Shared, config.Siblings = states[index], slices.Delete(slices.Clone(states), index, index+1)
		loop := createLoop(t, config)
		loop.siblings.timeout = timeout
		descriptor, err := unix.Dup(int(file.Fd()))
		requireNoError(t, err)
		listener, err := loop.ListenClients(ListenerConfig{Address: address, InheritedDescriptor: descriptor})
		requireNoError(t, err)
		listener.Serve(newEchoAcceptor(1, stream.Normal))
		runLoop(t, loop, idleMachine)
		waitUntil(t, loop, func() bool { return states[index].load.Load() != 0 })
		g.loops, g.listeners = append(g.loops, loop), append(g.listeners, listener)
	}
	return g
}

// expectCounts opens a burst of clientCount connections, and compares the loops' connection counts.
func (g *siblingGroup) expectCounts(t *testing.T, clientCount int, expected ...int) {
	t.Helper()
	var clients []net.Conn
	for range clientCount {
		clients = append(clients, dialTCP(t, g.address))
	}
	for _, client := range clients {
		sendBytes(t, client, "a")
		expectBytes(t, client, "a")
	}
	counts := make([]int, len(g.loops))
	for index, loop := range g.loops {
		callOnLoop(t, loop, func() { counts[index] = loop.GetStatistics().ClientConnectionCount })
	}
	if !slices.Equal(counts, expected) {
		t.Fatalf("after %d more clients, the connection counts are %v, expected %v", clientCount, counts, expected)
	}
}

// waitForPublication returns once the loop has published the effect of the tasks that were posted before.
func waitForPublication(t *testing.T, loop *Loop) {
	var pollCount uint64
	callOnLoop(t, loop, func() { pollCount = loop.GetStatistics().PollCount })
	waitUntil(t, loop, func() bool { return loop.config.Shared.GetIterationCount() >= pollCount })
}

func TestLeastLoadedSiblingAccepts(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		g := startSiblings(t, config, []*SharedState{{}, {}, {}}, 0, time.Hour)
		g.expectCounts(t, 24, 8, 8, 8)

		g.loops[0].SetStandby(true)
		waitForPublication(t, g.loops[0])
		g.expectCounts(t, 6, 8, 11, 11)
		g.loops[0].SetStandby(false)
		waitForPublication(t, g.loops[0])
		g.expectCounts(t, 3, 11, 11, 11)

		g.listeners[1].Close()
		callOnLoop(t, g.loops[2], func() { g.loops[2].statistics.MaxClientConnections = 12 })
		g.expectCounts(t, 5, 15, 11, 12)
	})
}

func TestPausedSiblingDoesNotBlockClients(t *testing.T) {
	paused := &SharedState{}
	paused.load.Store(loadFlagAccepting)
	startSiblings(t, Config{}, []*SharedState{{}, paused}, 1, siblingTimeout).expectCounts(t, 5, 5)
}

func TestSiblingIsIgnoredUntilItChecksTheBacklogAgain(t *testing.T) {
	other := &SharedState{}
	other.load.Store(loadFlagAccepting)
	set := siblingSet{siblings: []sibling{{state: other}}}
	for _, step := range []struct {
		now        time.Duration
		checkCount uint64
		expected   bool
	}{{0, 0, true}, {siblingTimeout - 1, 0, true}, {siblingTimeout, 0, false}, {time.Hour, 0, false}, {time.Hour, 1, true}} {
		other.backlogCheckCount.Store(step.checkCount)
		if actual := set.hasLessLoadedSibling(loadFlagAccepting+1, 0, step.now); actual != step.expected {
			t.Errorf("%+v: hasLessLoadedSibling = %t", step, actual)
		}
	}
}
