package eventloop

import (
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestLoopPollsAtEachDeadline(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop := createLoop(t, config)
		delays := []time.Duration{0, 50 * time.Microsecond, time.Millisecond, 20 * time.Millisecond, 20 * time.Millisecond}
		deadline := time.Duration(0)
		done := make(chan uint64, 1)
		runLoop(t, loop, machineFunc(func() time.Duration {
			switch now := loop.GetClock().Now; {
			case now < deadline:
			case len(delays) > 0:
				deadline, delays = now+delays[0], delays[1:]
			default:
				deadline = stream.Never
				done <- loop.GetStatistics().PollCount
			}
			return deadline
		}))
		if pollCount := receiveValue(t, done); pollCount > 30 {
			t.Errorf("%d iterations for 5 timers: the loop spins", pollCount)
		}
	})
}

func TestPostedTasksRunInOrder(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop := startLoop(t, config)
		var posters sync.WaitGroup
		for range 4 {
			posters.Go(func() {
				next := 0
				for index := range 1000 {
					loop.Post(func() {
						if next != index {
							t.Errorf("task %d ran, expected %d", index, next)
						}
						next++
					})
					// Waiting for the loop makes the next Post race with its going to sleep.
					if err := loop.Call(t.Context(), func() {}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		posters.Wait()
	})
}

func TestCancelledCallNeverRuns(t *testing.T) {
	loop := createLoop(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := loop.Call(ctx, func() { t.Error("the cancelled task ran") }); !errors.Is(err, context.Canceled) {
		t.Errorf("Call() = %v, expected %v", err, context.Canceled)
	}
	runLoop(t, loop, idleMachine)
	callOnLoop(t, loop, func() {})
}

func TestOffloadLimitsConcurrencyAndCompletesAll(t *testing.T) {
	const workCount = 3 * maxRunningOffloads
	loop := startLoop(t, Config{})
	release := make(chan struct{})
	doneCount := 0
	callOnLoop(t, loop, func() {
		for range workCount {
			loop.Offload(func() { <-release }, func() { doneCount++ })
		}
	})
	waitUntil(t, loop, func() bool { return loop.offloads.queue.Len() == workCount-maxRunningOffloads })
	close(release)
	waitUntil(t, loop, func() bool { return doneCount == workCount })
}

func TestStopClosesConnectionsListenersAndHandshakes(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop := createLoop(t, config)
		stop := runLoop(t, loop, idleMachine)
		closed := make(chan error, 1)
		established := protocolStack{}.connect(t, loop, func(stream.Conn) stream.Handler {
			return &testHandler{onClose: func(err error) { closed <- err }}
		})
		listenerConfig := ListenerConfig{Address: getExclusiveAddress(), WebSocket: &WebSocketConfig{}}
		address := serveClients(t, loop, listenerConfig, acceptEcho)
		negotiating := dialTCP(t, address)
		sendBytes(t, negotiating, "GET /mq")
		waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 2 })
		stop()
		expectClose(t, established)
		expectClose(t, negotiating)
		if err := receiveValue(t, closed); !errors.Is(err, ErrLoopStopped) {
			t.Errorf("HandleClose(%v), expected %v", err, ErrLoopStopped)
		}
		if err := loop.Call(t.Context(), func() {}); !errors.Is(err, ErrLoopStopped) {
			t.Errorf("Call() = %v, expected %v", err, ErrLoopStopped)
		}
		serveClients(t, startLoop(t, config), ListenerConfig{Address: address}, acceptEcho)
	})
}

// The admin port and the catalog use the runtime's network poller on the loop's only processor.
func TestBusyLoopOnOneProcessorLetsOtherGoroutinesUseTheNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runLoop(t, createLoop(t, Config{}), machineFunc(func() time.Duration { return 0 }))
	listener, err := net.Listen("tcp", anyPort)
	requireNoError(t, err)
	defer listener.Close()
	client := dialTCP(t, listener.Addr().String())
	server, err := listener.Accept()
	requireNoError(t, err)
	defer server.Close()
	go func() { _, _ = io.Copy(server, struct{ io.Reader }{server}) }()
	for range 20 {
		sendBytes(t, client, "ping")
		expectBytes(t, client, "ping")
	}
}

func TestConnectionIsReadOncePerIteration(t *testing.T) {
	const totalBytes = 4 << 20
	loop := startLoop(t, Config{})
	var lastPoll uint64
	receivedBytes := 0
	client := protocolStack{}.connect(t, loop, func(stream.Conn) stream.Handler {
		return &testHandler{onData: func(data []byte) int {
			if loop.statistics.PollCount == lastPoll || len(data) > maxClientReadBytes {
				t.Errorf("%d bytes in iteration %d, after a read in iteration %d", len(data), loop.statistics.PollCount, lastPoll)
			}
			lastPoll, receivedBytes = loop.statistics.PollCount, receivedBytes+len(data)
			return len(data)
		}}
	})
	sendBytes(t, client, string(make([]byte, totalBytes)))
	waitUntil(t, loop, func() bool { return receivedBytes == totalBytes })
}

func TestBusyLoopDelaysOnlyDeferredBytes(t *testing.T) {
	loop := startLoop(t, Config{})
	accepted := make(chan stream.Conn, 1)
	client := protocolStack{}.connect(t, loop, func(conn stream.Conn) stream.Handler {
		accepted <- conn
		return &testHandler{}
	})
	server := receiveValue(t, accepted)
	callOnLoop(t, loop, func() {
		// The clock stands still within a task.
		expectQueuedBytes := func(data string, urgency stream.Urgency, expected int) {
			queueBytes(server, []byte(data), urgency)
			if loop.runSchedulerRound(); server.CountQueuedBytes() != expected {
				t.Errorf("after %q with load level %d: CountQueuedBytes() = %d, expected %d", data, loop.load.level, server.CountQueuedBytes(), expected)
			}
		}
		loop.load.level = loadActive
		expectQueuedBytes("a", stream.Deferred, 0)
		loop.load.level = loadBusy
		expectQueuedBytes("b", stream.Deferred, 1)
		expectQueuedBytes("c", stream.Normal, 0)
		expectQueuedBytes("d", stream.Deferred, 1)
	})
	expectBytes(t, client, "abcd")
}

func TestNewLoopRejectsInvalidConfig(t *testing.T) {
	for _, config := range []Config{{IOModel: "select"}, {Spin: "yes"}, {MaxClientConnections: -1}, {MaxClientConnections: 1 << 40}, {HandshakeTimeout: -1}} {
		if loop, err := NewLoop(config); err == nil {
			loop.Close()
			t.Errorf("NewLoop(%+v) succeeded, expected an error", config)
		}
	}
}
