package simnet

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// endpoint records what one end of a connection receives.
type endpoint struct {
	process  *Process
	conn     stream.Conn
	received []byte
	isClosed bool
}

func (e *endpoint) Poll() time.Duration { return stream.Never }
func (e *endpoint) HandleDrain()        {}
func (e *endpoint) HandleClose(error)   { e.isClosed = true }

func (e *endpoint) HandleData(data []byte) int {
	e.received = append(e.received, data...)
	return len(data)
}

func (e *endpoint) accept(conn stream.Conn) stream.Handler {
	e.conn = conn
	return e
}

func (e *endpoint) send(data []byte) {
	e.process.Call(func() { e.conn.Commit(append(e.conn.Buffer(len(data)), data...), stream.Normal) })
}

func startEndpoint(w *World, address string) *endpoint {
	e := &endpoint{process: w.StartProcess(address)}
	e.process.Machine, e.process.AcceptPeer = e, e.accept
	return e
}

func runOneSecond(w *World) { w.RunUntil(time.Second, func() bool { return false }) }

func connectEndpoints(t *testing.T) (w *World, client, server *endpoint) {
	t.Helper()
	w = NewWorld(rand.New(rand.NewPCG(1, 2)))
	w.Conditions.SplitProbability, w.Conditions.WindowBytes = 0.9, 1000
	client, server = startEndpoint(w, "client"), startEndpoint(w, "server")
	client.process.DialPeer("server", client.accept, func(err error) { t.Fatal(err) })
	runOneSecond(w)
	return w, client, server
}

func TestStalledBytesArriveInOrderAfterTheFault(t *testing.T) {
	data := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for name, startFault := range map[string]func(w *World, server *endpoint) (undo func()){
		"partition": func(w *World, _ *endpoint) func() {
			w.Block("client", "server")
			return func() { w.Unblock("client", "server") }
		},
		"pause": func(_ *World, server *endpoint) func() {
			server.process.Pause()
			return server.process.Resume
		},
	} {
		w, client, server := connectEndpoints(t)
		undo := startFault(w, server)
		client.send(data)
		runOneSecond(w)
		if expected := len(data) - w.Conditions.WindowBytes; len(server.received) > 0 || client.conn.CountQueuedBytes() != expected {
			t.Errorf("%s: %d bytes received and %d queued, expected 0 and %d", name, len(server.received), client.conn.CountQueuedBytes(), expected)
		}
		undo()
		if runOneSecond(w); !bytes.Equal(server.received, data) {
			t.Errorf("%s: the %d received bytes differ from the %d sent ones", name, len(server.received), len(data))
		}
	}
}

func TestKillResetsAndPowerOffIsSilentUntilTheRestart(t *testing.T) {
	w, client, server := connectEndpoints(t)
	server.process.Kill()
	if runOneSecond(w); !client.isClosed {
		t.Error("the connection is open after Kill, expected a reset")
	}

	w, client, server = connectEndpoints(t)
	server.process.PowerOff()
	client.send([]byte("ping"))
	if runOneSecond(w); client.isClosed {
		t.Error("the connection is closed after PowerOff, expected silence")
	}
	startEndpoint(w, "server")
	client.send([]byte("ping"))
	if runOneSecond(w); !client.isClosed {
		t.Error("the connection is open after a write to the restarted machine, expected a reset")
	}
}
