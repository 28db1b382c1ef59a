package eventloop

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/ring"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// echoMachineVariable makes TestRingEchoProcess serve echoAddress for that machine label.
	echoMachineVariable = "HIVELANE_TEST_ECHO_MACHINE"
	echoAddress         = "127.0.0.1:1"
)

func newRingHost(peerTLS PeerTLS) *ring.Host { return &ring.Host{Machine: rand.Text(), TLS: peerTLS} }

// serveRingLinks returns the address of a node that accepts links by ring and by TCP.
func serveRingLinks(t testing.TB, loop *Loop, host *ring.Host, accept stream.Acceptor) string {
	t.Helper()
	port := startPeerPort(t, host.TLS)
	requireNoError(t, port.ListenRings(host, port.GetAddress()))
	port.ServeLinks(loop, accept)
	return port.GetAddress()
}

// echoClient keeps windowBytes of a pattern in flight and checks the echo. Only its loop uses the fields.
type echoClient struct {
	t                        testing.TB
	loop                     *Loop
	conn                     stream.Conn
	windowBytes              int
	sentBytes, receivedBytes int
	closed                   chan error
}

// echoPattern has a period that is prime, so stale bytes of a ring never match.
var echoPattern = generateBytes(9, 100_003)

func dialEcho(t testing.TB, loop *Loop, address string, windowBytes int) *echoClient {
	t.Helper()
	c := &echoClient{t: t, loop: loop, windowBytes: windowBytes, closed: make(chan error, 1)}
	dialed := make(chan error, 1)
	callOnLoop(t, loop, func() {
		loop.DialPeer(address, func(conn stream.Conn) stream.Handler {
			c.conn = conn
			c.fillWindow()
			dialed <- nil
			return &testHandler{onData: c.checkEcho, onClose: func(err error) { c.closed <- err }}
		}, func(err error) { dialed <- err })
	})
	requireNoError(t, receiveValue(t, dialed))
	return c
}

func (c *echoClient) fillWindow() {
	for c.sentBytes < c.receivedBytes+c.windowBytes {
		data := echoPattern[c.sentBytes%len(echoPattern):]
		data = data[:min(len(data), c.receivedBytes+c.windowBytes-c.sentBytes)]
		c.conn.Commit(append(c.conn.Buffer(len(data)), data...), stream.Immediate)
		c.sentBytes += len(data)
	}
}

func (c *echoClient) checkEcho(data []byte) int {
	for rest := data; len(rest) > 0; {
		expected := echoPattern[c.receivedBytes%len(echoPattern):]
		expected = expected[:min(len(expected), len(rest))]
		if string(rest[:len(expected)]) != expected {
			c.t.Errorf("the echo differs within %d bytes after offset %d", len(expected), c.receivedBytes)
		}
		rest = rest[len(expected):]
		c.receivedBytes += len(expected)
	}
	c.fillWindow()
	return len(data)
}

// waitForEcho returns once byteCount more bytes have come back. It leaves the loop alone meanwhile, since a
// posted task would make up for a lost wake-up.
func (c *echoClient) waitForEcho(byteCount int) {
	c.t.Helper()
	done := make(chan struct{}, 1)
	callOnLoop(c.t, c.loop, func() {
		target, handler := c.receivedBytes+byteCount, c.conn.(*conn).handler.(*testHandler)
		handler.onData = func(data []byte) int {
			if c.checkEcho(data); c.receivedBytes >= target {
				handler.onData = c.checkEcho
				done <- struct{}{}
			}
			return len(data)
		}
	})
	receiveValue(c.t, done)
}

// The loops have no timer, so a lost wake-up of a reader or of a blocked writer stops the echo.
func TestRingCarriesBytesBetweenSleepingLoops(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, peerTLS PeerTLS) {
		runWithEachIOModel(t, func(t *testing.T, config Config) {
			config.Rings = newRingHost(peerTLS)
			address := serveRingLinks(t, startLoop(t, config), config.Rings, newEchoAcceptor(1, stream.Immediate))
			for windowBytes, totalBytes := range map[int]int{1: 500, 1000: 200_000, 3 * ring.Capacity: 8 << 20} {
				dialer := startLoop(t, config)
				client := dialEcho(t, dialer, address, windowBytes)
				client.waitForEcho(totalBytes)
				callOnLoop(t, dialer, func() {
					if statistics := dialer.GetStatistics(); !stream.IsLocal(client.conn) || statistics.RingCount != 1 || statistics.WriteCount != 0 {
						t.Errorf("IsLocal=%t, statistics=%+v, expected one ring and no socket write", stream.IsLocal(client.conn), statistics)
					}
					client.conn.Close()
				})
				waitUntil(t, dialer, func() bool { return dialer.GetStatistics().RingCount == 0 })
			}
		})
	})
}

// The writer has declared that it waits only for input, and the reader sends nothing.
func TestSleepingRingThatFillsUpWaitsForRoom(t *testing.T) {
	const totalBytes = 5 * ring.Capacity
	config := Config{Rings: newRingHost(nil)}
	received := make(chan int, 1)
	address := serveRingLinks(t, startLoop(t, config), config.Rings, func(stream.Conn) stream.Handler {
		return &testHandler{onData: func(data []byte) int {
			if len(data) == totalBytes {
				received <- len(data)
			}
			return 0
		}}
	})
	loop := startLoop(t, config)
	client := dialEcho(t, loop, address, 0)
	callOnLoop(t, loop, func() {
		loop.declareSleep()
		queueBytes(client.conn, make([]byte, totalBytes), stream.Immediate)
	})
	receiveValue(t, received)
}

func TestBytesThatPrecedeTheDeclarationPreventSleep(t *testing.T) {
	config := Config{Rings: newRingHost(nil)}
	loop, accepted := startLoop(t, config), make(chan *conn, 1)
	address := serveRingLinks(t, loop, config.Rings, func(server stream.Conn) stream.Handler {
		accepted <- server.(*conn)
		return &testHandler{}
	})
	client, server := dialEcho(t, loop, address, 0), receiveValue(t, accepted)
	callOnLoop(t, loop, func() {
		server.ring.startPolling()
		if _, mustWake, _ := client.conn.(*conn).ring.Write([][]byte{{1}}); mustWake || loop.declareSleep() || !server.readable {
			t.Errorf("mustWake=%t, readable=%t, expected no wake-up and a loop that stays awake to read", mustWake, server.readable)
		}
	})
}

func TestBusyLoopsNeedNoWakeUp(t *testing.T) {
	config := Config{Rings: newRingHost(nil)}
	loops := []*Loop{createLoop(t, config), createLoop(t, config)}
	for _, loop := range loops {
		runLoop(t, loop, machineFunc(func() time.Duration { return 0 }))
	}
	dialEcho(t, loops[0], serveRingLinks(t, loops[1], config.Rings, newEchoAcceptor(1, stream.Immediate)), 2*ring.Capacity).waitForEcho(1 << 20)
	for _, loop := range loops {
		callOnLoop(t, loop, func() {
			if statistics := loop.GetStatistics(); statistics.RingWakeUpCount != 0 || statistics.RingReadBytes < 1<<20 {
				t.Errorf("statistics=%+v, expected 1 MiB without a wake-up", statistics)
			}
		})
	}
}

func TestLinkToAnotherMachineUsesTCP(t *testing.T) {
	address := serveRingLinks(t, startLoop(t, Config{}), newRingHost(nil), acceptEcho)
	client := dialEcho(t, startLoop(t, Config{Rings: newRingHost(nil)}), address, 100)
	if client.waitForEcho(1000); stream.IsLocal(client.conn) {
		t.Error("a ring crosses a machine label")
	}
}

func TestRingDeliversBytesBeforeItsEnd(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		config.Rings = newRingHost(nil)
		address := serveRingLinks(t, startLoop(t, config), config.Rings, func(conn stream.Conn) stream.Handler {
			queueBytes(conn, []byte(echoPattern[:1000]), stream.Deferred)
			conn.Close()
			return &testHandler{}
		})
		client := dialEcho(t, startLoop(t, config), address, 0)
		if err := receiveValue(t, client.closed); !errors.Is(err, io.EOF) || client.receivedBytes != 1000 {
			t.Errorf("closed with %v after %d bytes, expected %v after 1000", err, client.receivedBytes, io.EOF)
		}
	})
}

// TestRingEchoProcess is the child of TestRingSurvivesPausedAndKilledProcesses. It runs until its stdin closes.
func TestRingEchoProcess(t *testing.T) {
	machine := os.Getenv(echoMachineVariable)
	if machine == "" {
		t.Skip("runs only as a child process")
	}
	port := startPeerPort(t, nil)
	requireNoError(t, port.ListenRings(&ring.Host{Machine: machine}, echoAddress))
	port.ServeLinks(startLoop(t, Config{}), newEchoAcceptor(1, stream.Immediate))
	sendBytes(t, os.Stdout, "ready")
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func startEchoProcess(t *testing.T, host *ring.Host) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestRingEchoProcess$")
	command.Env = append(os.Environ(), echoMachineVariable+"="+host.Machine)
	_, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	requireNoError(t, errors.Join(stdinErr, stdoutErr, command.Start()))
	expectBytes(t, stdout, "ready")
	return command
}

// The child spends most of its time copying to and from full rings, so that is where the signals find it.
func TestRingSurvivesPausedAndKilledProcesses(t *testing.T) {
	config := Config{Rings: newRingHost(nil)}
	loop := startLoop(t, config)
	bystander := dialEcho(t, loop, serveRingLinks(t, startLoop(t, config), config.Rings, newEchoAcceptor(1, stream.Immediate)), 100)
	for round := range 10 {
		child := startEchoProcess(t, config.Rings)
		client := dialEcho(t, loop, echoAddress, 4*ring.Capacity)
		for range 10 {
			client.waitForEcho(ring.Capacity)
			requireNoError(t, child.Process.Signal(syscall.SIGSTOP))
			_, err := syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
			requireNoError(t, err)
			bystander.waitForEcho(1000)
			requireNoError(t, child.Process.Signal(syscall.SIGCONT))
		}
		client.waitForEcho(ring.Capacity + round)
		requireNoError(t, child.Process.Kill())
		if err := receiveValue(t, client.closed); !errors.Is(err, io.EOF) {
			t.Errorf("the ring of a killed process closed with %v, expected %v", err, io.EOF)
		}
		_ = child.Wait() // It reports the kill.
	}
	bystander.waitForEcho(1000)
}
