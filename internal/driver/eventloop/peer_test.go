package eventloop

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

func startPeerPort(t testing.TB, peerTLS PeerTLS) *PeerPort {
	t.Helper()
	port, err := ListenPeers(anyPort, peerTLS, discardLogger)
	requireNoError(t, err)
	t.Cleanup(func() { _ = port.Close() })
	return port
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, peerTLS PeerTLS)) {
	credentials, _ := generateCredentials(t)
	t.Run("tcp", func(t *testing.T) { test(t, nil) })
	t.Run("tls", func(t *testing.T) { test(t, credentials.PeerTLS) })
}

func TestLinkCarriesBytesBetweenLoops(t *testing.T) {
	data := generateBytes(8, 3<<20)
	runWithAndWithoutTLS(t, func(t *testing.T, peerTLS PeerTLS) {
		runWithEachIOModel(t, func(t *testing.T, config Config) {
			config.PeerDialer.TLS = peerTLS
			port := startPeerPort(t, peerTLS)
			port.ServeLinks(startLoop(t, config), newEchoAcceptor(1, stream.Immediate))
			dialer := startLoop(t, config)
			received := make(chan string, 1)
			callOnLoop(t, dialer, func() {
				dialer.DialPeer(port.GetAddress(), func(conn stream.Conn) stream.Handler {
					queueBytes(conn, []byte(data), stream.Immediate)
					return &testHandler{onData: func(echoed []byte) int {
						if len(echoed) < len(data) {
							return 0
						}
						received <- string(echoed)
						return len(echoed)
					}}
				}, func(err error) { received <- err.Error() })
			})
			if echoed := receiveValue(t, received); echoed != data {
				t.Errorf("received %.80q, expected the %d bytes sent", echoed, len(data))
			}
		})
	})
}

// A TLS connection may have read past the preamble before the loop adopts it.
func TestLinkKeepsBytesBehindPreamble(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, peerTLS PeerTLS) {
		port := startPeerPort(t, peerTLS)
		port.ServeLinks(startLoop(t, Config{}), acceptEcho)
		client := dialTCP(t, port.GetAddress())
		if peerTLS != nil {
			client = tls.Client(client, peerTLS())
		}
		sendBytes(t, client, string([]byte{byte(ServiceLink)})+"hello")
		expectBytes(t, client, "hello")
	})
}

func TestPeerPortRoutesByService(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, peerTLS PeerTLS) {
		port := startPeerPort(t, peerTLS)
		dialer := PeerDialer{TLS: peerTLS}
		if runtime.GOOS == "linux" {
			dialer.SourceIP = net.IPv4(127, 0, 0, 9)
		}
		listeners := map[Service]net.Listener{ServiceCatalogRPC: port.GetListener(ServiceCatalogRPC), ServiceCatalogRaft: port.GetListener(ServiceCatalogRaft)}
		for service, listener := range listeners {
			client, err := dialer.DialService(t.Context(), port.GetAddress(), service)
			requireNoError(t, err)
			server, err := listener.Accept()
			requireNoError(t, err)
			if source := server.RemoteAddr().(*net.TCPAddr).IP; dialer.SourceIP != nil && !source.Equal(dialer.SourceIP) {
				t.Errorf("source = %s, expected %s", source, dialer.SourceIP)
			}
			sendBytes(t, client, "request")
			expectBytes(t, server, "request")
			requireNoError(t, errors.Join(server.Close(), client.Close(), listener.Close()))
			if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
				t.Errorf("Accept() after Close = %v, expected %v", err, net.ErrClosed)
			}
		}
		for _, service := range []Service{ServiceCatalogRPC, ServiceTelemetry, 'G'} {
			client, err := dialer.DialService(t.Context(), port.GetAddress(), service)
			requireNoError(t, err)
			requireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
			expectClose(t, client)
			requireNoError(t, client.Close())
		}
	})
}

func TestPeerPortRefusesForeignDialers(t *testing.T) {
	credentials, _ := generateCredentials(t)
	foreign, _ := generateCredentials(t)
	serverCertificate, err := credentials.ClientTLS.GetCertificate(nil)
	requireNoError(t, err)
	presentCertificates := func(certificates ...tls.Certificate) PeerTLS {
		config := credentials.PeerTLS().Clone()
		config.Certificates = certificates
		return func() *tls.Config { return config }
	}
	port := startPeerPort(t, credentials.PeerTLS)
	port.ServeLinks(startLoop(t, Config{}), acceptEcho)
	for name, peerTLS := range map[string]PeerTLS{
		"no TLS":             nil,
		"no certificate":     presentCertificates(),
		"foreign CA":         presentCertificates(foreign.PeerTLS().Certificates...),
		"server certificate": presentCertificates(*serverCertificate),
	} {
		client, err := PeerDialer{TLS: peerTLS}.DialService(t.Context(), port.GetAddress(), ServiceLink)
		requireNoError(t, err) // In TLS 1.3 the client finishes first.
		_, _ = io.WriteString(client, "hello")
		if received := expectClose(t, client); received == "hello" {
			t.Errorf("%s: the link was accepted", name)
		}
		requireNoError(t, client.Close())
	}
	if _, err := (PeerDialer{TLS: foreign.PeerTLS}).DialService(t.Context(), port.GetAddress(), ServiceLink); err == nil {
		t.Error("a dialer accepted a node of another CA")
	}
}

func TestDialPeerReportsFailure(t *testing.T) {
	loop := startLoop(t, Config{})
	failed := make(chan error, 1)
	callOnLoop(t, loop, func() { loop.DialPeer("no port", nil, func(err error) { failed <- err }) })
	if receiveValue(t, failed) == nil {
		t.Error("fail(nil), expected an error")
	}
}

func TestDialPeerIsRefusedUntilANodeServesLinks(t *testing.T) {
	credentials, _ := generateCredentials(t)
	loop := startLoop(t, Config{PeerDialer: PeerDialer{TLS: credentials.PeerTLS}})
	port := startPeerPort(t, credentials.PeerTLS)
	expectDial := func(state string, expected error) {
		t.Helper()
		results := make(chan error, 1)
		accept := func(conn stream.Conn) stream.Handler {
			results <- nil
			return acceptEcho(conn)
		}
		callOnLoop(t, loop, func() { loop.DialPeer(port.GetAddress(), accept, func(err error) { results <- err }) })
		err := receiveValue(t, results)
		if !errors.Is(err, expected) || errors.Is(err, stream.ErrNoListener) != (state == "closed") {
			t.Fatalf("DialPeer() to a port that is %s = %v, expected %v", state, err, expected)
		}
	}
	expectDial("starting", stream.ErrRefused)
	port.ServeLinks(startLoop(t, Config{}), acceptEcho)
	// A link keeps no slot after its handshake.
	for range 2 * admission.MaxSlotCount {
		expectDial("serving", nil)
	}
	requireNoError(t, port.Close())
	expectDial("closed", stream.ErrNoListener)
}
