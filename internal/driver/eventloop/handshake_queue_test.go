package eventloop

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestHandshakeQueueOrder(t *testing.T) {
	// A name starts with s for a service or p for a phone, and ends with ! if the handshake is answered.
	for _, test := range []struct {
		name, pushed string
		wait         time.Duration
		expected     string
	}{
		{"services go first", "p1 p2! s1 s2", 0, "s1 s2 p2! p1"},
		{"phones do not starve", "p1 p2 s1 s2 s3 s4 s5 s6 s7 s8", 0, "s1 s2 s3 s4 s5 s6 s7 p1 s8 p2"},
		{"a short backlog is in order", "p1 p2 p3", maxOrderedWait, "p1 p2 p3"},
		{"a long backlog starts with the newest", "p1 p2 p3! p4! p5", maxOrderedWait + 1, "p3! p4! p5 p2 p1"},
	} {
		var queue handshakeQueue
		names := map[*handshake]string{}
		for name := range strings.FieldsSeq(test.pushed) {
			listener := &Listener{config: ListenerConfig{IsForServices: name[0] == 's'}}
			h := &handshake{listener: listener, isAnswered: strings.HasSuffix(name, "!")}
			names[h] = name
			queue.push(h)
		}
		var popped []string
		for !queue.isEmpty() {
			popped = append(popped, names[queue.pop(test.wait)])
		}
		if actual := strings.Join(popped, " "); actual != test.expected {
			t.Errorf("%s: the order is %q, expected %q", test.name, actual, test.expected)
		}
	}
}

// queueHandshakes sends a ClientHello on each of clientCount connections, and waits until all are in class's backlog.
// The loop must grant no steps.
func queueHandshakes(
	t *testing.T, loop *Loop, address string, config *tls.Config, class *handshakeClass, clientCount int,
) (sockets []net.Conn) {
	for range clientCount {
		socket := dialTCP(t, address)
		sockets = append(sockets, socket)
		go func() { _ = tls.Client(socket, config).Handshake() }()
	}
	waitUntil(t, loop, func() bool { return class.backlog.Len() == clientCount })
	return sockets
}

// withholdSteps makes loop grant no step until resume is called.
func withholdSteps(t *testing.T, loop *Loop) (resume func()) {
	callOnLoop(t, loop, func() { loop.handshakes.pacer.runningTime += time.Hour })
	return func() { callOnLoop(t, loop, func() { loop.handshakes.pacer.runningTime -= time.Hour }) }
}

func TestServiceHandshakePrecedesTheBacklogOfPhones(t *testing.T) {
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{HandshakeTimeout: time.Hour})
	phones := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
	services := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS, IsForServices: true}, acceptEcho)
	withholdSteps(t, loop)
	queue := &loop.handshakes.queue
	queueHandshakes(t, loop, phones, clientTLS, &queue.phones, 20)
	queueHandshakes(t, loop, services, clientTLS, &queue.services, 1)
	var address string
	callOnLoop(t, loop, func() { address = queue.pop(loop.clock.Now).listener.GetAddress() })
	if address != services {
		t.Errorf("the first step is for the listener %s, expected %s", address, services)
	}
}

func TestLongWaitOfAPhoneIsABacklog(t *testing.T) {
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{HandshakeTimeout: time.Hour})
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
	resume, phones := withholdSteps(t, loop), &loop.handshakes.queue.phones
	queueHandshakes(t, loop, address, clientTLS, phones, 1)
	callOnLoop(t, loop, func() { phones.backlog.Get(0).queuedAt -= maxOrderedWait })
	resume()
	waitUntil(t, loop, func() bool { return loop.clock.HandshakeBacklogAt > 0 })
}

func TestAbandonedHandshakeCostsNoKeyExchange(t *testing.T) {
	if defaultIOModel != IOModelEpoll {
		t.Skip("only epoll reports a close before the read")
	}
	const clientCount = 20
	credentials, clientTLS := generateCredentials(t)
	serverTLS := credentials.ClientTLS.Clone()
	serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		t.Error("the server processed the ClientHello of a closed connection")
		return nil, nil
	}
	loop := startLoop(t, Config{HandshakeTimeout: time.Hour})
	address := serveClients(t, loop, ListenerConfig{TLS: serverTLS}, func(stream.Conn) stream.Handler { return nil })
	resume := withholdSteps(t, loop)
	phones := &loop.handshakes.queue.phones
	for _, socket := range queueHandshakes(t, loop, address, clientTLS, phones, clientCount) {
		requireNoError(t, socket.Close())
	}
	waitUntil(t, loop, func() bool { return phones.ending.Len() == clientCount })
	resume()
	waitUntil(t, loop, func() bool {
		return loop.statistics.HandshakeFailureCount == clientCount && loop.statistics.ClientConnectionCount == 0 &&
			loop.handshakes.queue.isEmpty()
	})
}
