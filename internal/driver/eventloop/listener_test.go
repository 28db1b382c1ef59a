package eventloop

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestConnectionLimitRefusesOnlyNewClients(t *testing.T) {
	credentials, clientTLS := generateCredentials(t)
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		config.MaxClientConnections = 1
		loop := startLoop(t, config)
		address := serveClients(t, loop, ListenerConfig{Refusal: []byte("full")}, acceptEcho)
		admitted := dialTCP(t, address)
		if refusal := expectClose(t, dialTCP(t, address)); refusal != "full" {
			t.Errorf("refusal = %q, expected %q", refusal, "full")
		}
		websocketAddress := serveClients(t, loop, ListenerConfig{WebSocket: &WebSocketConfig{}}, acceptEcho)
		expectBytes(t, dialTCP(t, websocketAddress), "HTTP/1.1 503")
		tlsAddress := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
		if err := tls.Client(dialTCP(t, tlsAddress), clientTLS).Handshake(); err == nil {
			t.Error("a TLS handshake succeeded at the connection limit")
		}
		sendBytes(t, admitted, "a")
		expectBytes(t, admitted, "a")

		requireNoError(t, admitted.Close())
		waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 && loop.statistics.RefusedCount == 3 })
		next := dialTCP(t, address)
		sendBytes(t, next, "b")
		expectBytes(t, next, "b")
	})
}

func TestFileLimitRefusesClientsInBacklog(t *testing.T) {
	loop := startLoop(t, Config{})
	listener, err := loop.ListenClients(ListenerConfig{Address: anyPort, Refusal: []byte("full")})
	requireNoError(t, err)
	clients := []net.Conn{dialTCP(t, listener.GetAddress()), dialTCP(t, listener.GetAddress())}

	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 128, Max: original.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	for descriptor := openSpareDescriptor(); descriptor >= 0; descriptor = openSpareDescriptor() {
		defer closeSocket(descriptor)
	}
	listener.Serve(acceptEcho)
	for _, client := range clients {
		expectBytes(t, client, "full")
	}
}

func TestPortInUseIsAnErrorUnlessShared(t *testing.T) {
	loop := startLoop(t, Config{})
	address := serveClients(t, loop, ListenerConfig{ReusePort: true}, acceptEcho)
	if _, err := loop.ListenClients(ListenerConfig{Address: address}); !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), address) {
		t.Errorf("ListenClients(%s) = %v, expected EADDRINUSE with the address", address, err)
	}
	serveClients(t, loop, ListenerConfig{Address: address, ReusePort: true}, acceptEcho)
}

func TestClosedListenerKeepsItsConnections(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop := startLoop(t, config)
		listener, err := loop.ListenClients(ListenerConfig{Address: anyPort})
		requireNoError(t, err)
		client := dialTCP(t, listener.GetAddress())
		sendBytes(t, client, "a")
		listener.Serve(acceptEcho)
		expectBytes(t, client, "a")
		listener.Close()
		sendBytes(t, client, "b")
		expectBytes(t, client, "b")
		callOnLoop(t, loop, func() {})
		serveClients(t, loop, ListenerConfig{Address: listener.GetAddress()}, acceptEcho)
	})
}

func TestProxyHeaderSetsRemoteAddress(t *testing.T) {
	loop := startLoop(t, Config{})
	address := serveClients(t, loop, ListenerConfig{ProxyProtocol: true}, func(conn stream.Conn) stream.Handler {
		queueBytes(conn, []byte(conn.GetRemoteAddress()+" "), stream.Normal)
		return acceptEcho(conn)
	})
	source := &net.TCPAddr{IP: net.ParseIP("2001:db8::1"), Port: 7}
	version2, err := proxyproto.HeaderProxyFromAddrs(2, source, source).Format()
	requireNoError(t, err)
	for _, test := range []struct{ name, header, expected string }{
		{"version 1", "PROXY TCP4 192.0.2.1 192.0.2.2 5000 443\r\n", "192.0.2.1:5000"},
		{"version 2", string(version2), "[2001:db8::1]:7"},
		{"health check", "PROXY UNKNOWN\r\n", ""},
	} {
		client := dialTCP(t, address)
		if test.expected == "" {
			test.expected = client.LocalAddr().String()
		}
		sendBytes(t, client, test.header+"payload")
		expectBytes(t, client, test.expected+" payload")
	}
	client := dialTCP(t, address)
	sendBytes(t, client, "no header\r\n")
	if received := expectClose(t, client); received != "" {
		t.Errorf("a client without a header received %q", received)
	}
}

func TestStalledHandshakesTimeOut(t *testing.T) {
	credentials, _ := generateCredentials(t)
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		config.HandshakeTimeout = 20 * time.Millisecond
		loop := startLoop(t, config)
		address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
		for _, sent := range []string{"", "\x16\x03", "GET / HTTP/1.1\r\n\r\n"} {
			client := dialTCP(t, address)
			sendBytes(t, client, sent)
			expectClose(t, client)
		}
		waitUntil(t, loop, func() bool {
			return loop.statistics.HandshakeFailureCount == 3 && loop.statistics.ClientConnectionCount == 0 &&
				loop.handshakes.pacer.runningTime == 0
		})
	})
}

func TestStalledHandshakesBlockNoOthers(t *testing.T) {
	const clientCount = 100
	credentials, clientTLS := generateCredentials(t)
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		config.HandshakeTimeout = time.Hour
		address := serveClients(t, startLoop(t, config), ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
		var handshakes sync.WaitGroup
		for range clientCount {
			sendBytes(t, dialTCP(t, address), "\x16\x03")
			client := tls.Client(dialTCP(t, address), clientTLS)
			handshakes.Go(func() {
				_, writeErr := client.Write([]byte("a"))
				_, readErr := client.Read(make([]byte, 1))
				if err := errors.Join(writeErr, readErr); err != nil {
					t.Error(err)
				}
			})
		}
		handshakes.Wait()
	})
}

func TestLargeUnfinishedHandshakesAreLimited(t *testing.T) {
	const largeCount, excessCount = 2, 3
	credentials, _ := generateCredentials(t)
	loop := startLoop(t, Config{MaxClientConnections: largeCount * connectionsPerLargeHandshake, HandshakeTimeout: time.Hour})
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
	// The second round shows that a close frees the capacity.
	for round := range uint64(2) {
		var clients []net.Conn
		for range largeCount + excessCount {
			client := dialTCP(t, address)
			sendBytes(t, client, "\x16\x03\x01\x40\x00"+generateBytes(1, largeHandshakeBytes))
			clients = append(clients, client)
		}
		waitUntil(t, loop, func() bool {
			return loop.statistics.HandshakeFailureCount == round*(largeCount+excessCount)+excessCount && loop.statistics.ClientConnectionCount == largeCount
		})
		for _, client := range clients {
			client.Close()
		}
		waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 })
	}
}

func TestIsLoopbackHost(t *testing.T) {
	for address, expected := range map[string]bool{
		"localhost": true, "LOCALHOST:80": true, "127.0.0.1": true, "127.9.9.9:1": true, "[::1]": true, "[::1]:80": true, "::1": true,
		"": false, ":7400": false, "0.0.0.0:7400": false, "192.0.2.1": false, "localhost.example.com": false, "127.0.0.1.example.com:80": false,
	} {
		if actual := IsLoopbackHost(address); actual != expected {
			t.Errorf("IsLoopbackHost(%q) = %t, expected %t", address, actual, expected)
		}
	}
}

// truncatingConn withholds the last byte of each write above largeHandshakeBytes.
type truncatingConn struct {
	net.Conn
	withheld string
}

func (c *truncatingConn) Write(data []byte) (int, error) {
	if len(data) <= largeHandshakeBytes {
		return c.Conn.Write(data)
	}
	c.withheld = string(data[len(data)-1:])
	_, err := c.Conn.Write(data[:len(data)-1])
	return len(data), err
}

func TestFirstRecordOfAnHTTPRequestIsNoLargeHandshake(t *testing.T) {
	credentials, clientConfig := generateCredentials(t)
	clientConfig.DynamicRecordSizingDisabled = true
	loop := startLoop(t, Config{MaxClientConnections: connectionsPerLargeHandshake, HandshakeTimeout: time.Hour})
	address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS, WebSocket: &WebSocketConfig{AcceptsHTTP: true}}, acceptEcho)
	request := "POST " + generateBytes(1, 16_000)
	var clients []*tls.Conn
	for range 6 {
		client := tls.Client(&truncatingConn{Conn: dialTCP(t, address)}, clientConfig)
		sendBytes(t, client, request)
		clients = append(clients, client)
	}
	for _, client := range clients {
		socket := client.NetConn().(*truncatingConn)
		sendBytes(t, socket, socket.withheld)
		_, err := io.ReadFull(client, make([]byte, len(request)))
		requireNoError(t, err)
	}
}

func TestLargeHandshakeIsCharged(t *testing.T) {
	credentials, clientTLS := generateCredentials(t)
	loop := startLoop(t, Config{})
	for _, protocolCount := range []int{0, 200} {
		stack := protocolStack{ListenerConfig{TLS: credentials.ClientTLS}, clientTLS.Clone()}
		for range protocolCount {
			stack.clientTLS.NextProtos = append(stack.clientTLS.NextProtos, generateBytes(1, 250))
		}
		byteCount := -1
		stack.connect(t, loop, func(accepted stream.Conn) stream.Handler {
			byteCount = stream.CountHandshakeBytes(accepted)
			return &testHandler{}
		})
		waitUntil(t, loop, func() bool { return byteCount >= 0 })
		if byteCount < 500*protocolCount || byteCount > 600*protocolCount {
			t.Errorf("%d bytes are charged for %d protocol names, expected 500 to 600 each", byteCount, protocolCount)
		}
	}
}
