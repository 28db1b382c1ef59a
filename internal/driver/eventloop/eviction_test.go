package eventloop

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestUnansweredHandshakeGivesWayAtTheLimit(t *testing.T) {
	if defaultIOModel != IOModelEpoll {
		t.Skip("the other poller reports spurious events at any time, and a connection is spared during each one's step")
	}
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{MaxClientConnections: 2, HandshakeTimeout: time.Hour})
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
	silent, stalled := dialTCP(t, address), dialTCP(t, address)
	sendBytes(t, stalled, "\x16\x03")
	waitUntil(t, loop, func() bool {
		s := &loop.handshakes
		return s.byDeadline.Len() == 2 && s.byDeadline.Get(1).socket != nil &&
			!s.byDeadline.Get(0).isWaitingForNode() && !s.byDeadline.Get(1).isWaitingForNode() && !loop.isFull()
	})
	var admitted []*tls.Conn
	for range 2 {
		client := tls.Client(dialTCP(t, address), clientTLS)
		sendBytes(t, client, "a")
		expectBytes(t, client, "a")
		admitted = append(admitted, client)
	}
	expectClose(t, silent)
	expectClose(t, stalled)
	if tls.Client(dialTCP(t, address), clientTLS).Handshake() == nil {
		t.Error("a third client was admitted at a limit of 2, expected a refusal")
	}
	for _, client := range admitted {
		sendBytes(t, client, "b")
		expectBytes(t, client, "b")
	}
}

func TestBacklogOfHandshakesIsNotEvicted(t *testing.T) {
	const clientCount = 3
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{MaxClientConnections: clientCount, HandshakeTimeout: time.Hour})
	acceptedCount := 0
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, func(conn stream.Conn) stream.Handler {
		acceptedCount++
		return acceptEcho(conn)
	})
	resume := withholdSteps(t, loop)
	queueHandshakes(t, loop, address, clientTLS, &loop.handshakes.queue.phones, clientCount)
	expectBytes(t, dialTCP(t, address), tlsRefusal)
	resume()
	waitUntil(t, loop, func() bool { return acceptedCount == clientCount })
}

func TestAnonymousConnectionGivesWayAfterItsTimeout(t *testing.T) {
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{MaxClientConnections: 4, HandshakeTimeout: time.Hour})
	var conns []stream.Conn
	closed := make(chan error, 5)
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, func(conn stream.Conn) stream.Handler {
		stream.SetAnonymous(conn, true)
		conns = append(conns, conn)
		return &testHandler{onClose: func(err error) { closed <- err }}
	})
	// setDelay moves the end of each answerTimeout, which keeps the test independent of the machine's speed.
	setDelay := func(delay time.Duration) {
		for h := range loop.handshakes.evictions.answered.All {
			h.evictableAt = loop.clock.Now + delay
		}
	}
	connect := func(expectedCount int) *tls.Conn {
		client := tls.Client(dialTCP(t, address), clientTLS)
		requireNoError(t, client.Handshake())
		waitUntil(t, loop, func() bool {
			return len(conns) == expectedCount && !conns[expectedCount-1].(*conn).inReadQueue
		})
		return client
	}
	connect(1)
	connect(2)
	silent := connect(3)
	stalled := dialTCP(t, address)
	_ = tls.Client(helloOnlyConn{stalled}, clientTLS).Handshake()
	waitUntil(t, loop, func() bool { return loop.handshakes.evictions.answered.Len() == 4 })
	callOnLoop(t, loop, func() {
		stream.SetAnonymous(conns[0], false)
		conns[1].SetReadPaused(true) // Its token is being verified.
		setDelay(time.Hour)
	})
	expectBytes(t, dialTCP(t, address), tlsRefusal)

	callOnLoop(t, loop, func() { setDelay(0) })
	connect(4)
	expectClose(t, silent)
	if err := receiveValue(t, closed); !errors.Is(err, errEvicted) {
		t.Errorf("HandleClose(%v), expected %v", err, errEvicted)
	}
	connect(5)
	expectClose(t, stalled)
	if len(closed) > 0 {
		t.Errorf("a further connection was closed with %v, expected none", <-closed)
	}
}
