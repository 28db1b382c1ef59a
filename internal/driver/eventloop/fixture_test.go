package eventloop

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	testTimeout = 20 * time.Second
	anyPort     = "127.0.0.1:0"
)

var discardLogger = slog.New(slog.DiscardHandler)

// getExclusiveAddress is anyPort on a loopback address that is derived from the process ID, for a test that binds a
// port again after its release. On 127.0.0.1, any process can take the port in between. Only Linux has such addresses.
func getExclusiveAddress() string {
	if runtime.GOOS != "linux" {
		return anyPort
	}
	id := os.Getpid()
	return net.JoinHostPort(net.IPv4(127, byte(128|id>>16), byte(id>>8), byte(id)).String(), "0")
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received no value within %s", testTimeout)
		panic("unreachable")
	}
}

type machineFunc func() time.Duration

func (f machineFunc) Poll() time.Duration { return f() }

func (machineFunc) CountMessages() uint64 { return 0 }

var idleMachine = machineFunc(func() time.Duration { return stream.Never })

// runWithEachIOModel runs test for each I/O model of the operating system.
func runWithEachIOModel(t *testing.T, test func(t *testing.T, config Config)) {
	for _, model := range slices.Compact([]IOModel{defaultIOModel, IOModelGoroutines}) {
		t.Run(string(model), func(t *testing.T) { test(t, Config{IOModel: model}) })
	}
}

func createLoop(t testing.TB, config Config) *Loop {
	t.Helper()
	config.Logger = discardLogger
	loop, err := NewLoop(config)
	requireNoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// runLoop runs loop until the test ends or stop is called.
func runLoop(t testing.TB, loop *Loop, machine Machine) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := loop.Run(ctx, machine); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		receiveValue(t, done)
	}
	t.Cleanup(stop)
	return stop
}

func startLoop(t testing.TB, config Config) *Loop {
	t.Helper()
	loop := createLoop(t, config)
	runLoop(t, loop, idleMachine)
	return loop
}

func callOnLoop(t testing.TB, loop *Loop, task func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	requireNoError(t, loop.Call(ctx, task))
}

// waitUntil evaluates condition on the loop until it holds.
func waitUntil(t testing.TB, loop *Loop, condition func() bool) {
	t.Helper()
	for deadline, holds := time.Now().Add(testTimeout), false; !holds; {
		if time.Now().After(deadline) {
			t.Fatalf("the condition did not hold within %s", testTimeout)
		}
		callOnLoop(t, loop, func() { holds = condition() })
	}
}

func serveClients(t testing.TB, loop *Loop, config ListenerConfig, accept stream.Acceptor) string {
	t.Helper()
	if config.Address == "" {
		config.Address = anyPort
	}
	listener, err := loop.ListenClients(config)
	requireNoError(t, err)
	listener.Serve(accept)
	return listener.GetAddress()
}

func dialTCP(t testing.TB, address string) net.Conn {
	t.Helper()
	client, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	requireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	return client
}

func sendBytes(t testing.TB, client io.Writer, data string) {
	t.Helper()
	_, err := io.WriteString(client, data)
	requireNoError(t, err)
}

func expectBytes(t testing.TB, client io.Reader, expected string) {
	t.Helper()
	received := make([]byte, len(expected))
	_, err := io.ReadFull(client, received)
	requireNoError(t, err)
	if string(received) != expected {
		t.Fatalf("received %.60q, expected %.60q (%d bytes)", received, expected, len(expected))
	}
}

// expectClose reads until the server closes the connection and returns what it sent.
func expectClose(t testing.TB, client io.Reader) string {
	t.Helper()
	received, err := io.ReadAll(client)
	if os.IsTimeout(err) {
		t.Fatalf("the connection stayed open after %q", received)
	}
	return string(received)
}

func generateBytes(seed uint8, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func queueBytes(conn stream.Conn, data []byte, urgency stream.Urgency) {
	conn.Commit(append(conn.Buffer(len(data)), data...), urgency)
}

// testHandler is a stream.Handler whose nil functions do nothing.
type testHandler struct {
	onData  func(data []byte) int
	onDrain func()
	onClose func(err error)
}

func (h *testHandler) HandleData(data []byte) int {
	if h.onData == nil {
		return len(data)
	}
	return h.onData(data)
}

func (h *testHandler) HandleDrain() {
	if h.onDrain != nil {
		h.onDrain()
	}
}

func (h *testHandler) HandleClose(err error) {
	if h.onClose != nil {
		h.onClose(err)
	}
}

// newEchoAcceptor echoes whole frames of frameBytes and leaves the rest unconsumed.
func newEchoAcceptor(frameBytes int, urgency stream.Urgency) stream.Acceptor {
	return func(conn stream.Conn) stream.Handler {
		return &testHandler{onData: func(data []byte) int {
			data = data[:len(data)-len(data)%frameBytes]
			queueBytes(conn, data, urgency)
			return len(data)
		}}
	}
}

var acceptEcho = newEchoAcceptor(1, stream.Normal)

// generateCredentials returns a node's credentials and the TLS configuration of their clients.
func generateCredentials(t testing.TB) (*auth.Credentials, *tls.Config) {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, auth.Generate(directory, nil))
	credentials, err := auth.Load(t.Context(), auth.Config{Directory: filepath.Join(directory, auth.NodeDirectory)})
	requireNoError(t, err)
	certificate, err := os.ReadFile(filepath.Join(directory, auth.ClientCAPath))
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return credentials, &tls.Config{RootCAs: roots, ServerName: "localhost"}
}
