package eventloop

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
)

// helloOnlyConn ends a client's handshake at the first byte of the server's answer, and leaves the socket open.
type helloOnlyConn struct{ net.Conn }

func (c helloOnlyConn) Read([]byte) (int, error) {
	_, _ = c.Conn.Read(make([]byte, 1))
	return 0, io.ErrNoProgress
}

// dialBesideAnonymousHellos fails the test if ClientHellos without a certificate make the port refuse dialer.
func dialBesideAnonymousHellos(t *testing.T, port *PeerPort, dialer PeerDialer, slotCount int) {
	t.Helper()
	for index := range slotCount {
		conn, err := net.Dial("tcp", port.GetAddress())
		requireNoError(t, err)
		defer conn.Close()
		names := []string{protocolNames[ServiceCatalogRPC], "guess"}[:1+index%2]
		anonymous := &tls.Config{ServerName: "peer", NextProtos: names}
		_ = tls.Client(helloOnlyConn{conn}, anonymous).HandshakeContext(t.Context())
	}
	conn, err := dialer.DialService(t.Context(), port.GetAddress(), ServiceCatalogRPC)
	requireNoError(t, err)
	requireNoError(t, conn.Close())
}

func TestDialerWithoutACertificateHoldsNoCatalogSlot(t *testing.T) {
	credentials, _ := generateCredentials(t)
	// A slot is held for only maxCallerDelay, which a stall of this process can outlast.
	for range 20 {
		port := startPeerPort(t, credentials.PeerTLS)
		port.GetListener(ServiceCatalogRPC)
		// A new port has four slots.
		dialBesideAnonymousHellos(t, port, PeerDialer{TLS: credentials.PeerTLS}, 4)
	}
}

func TestPortKnowsANodeWithAnotherKeyAfterOneHandshake(t *testing.T) {
	own, _ := generateCredentials(t)
	other, _ := generateCredentials(t)
	serverConfig, dialerConfig := own.PeerTLS().Clone(), other.PeerTLS().Clone()
	serverConfig.ClientCAs, dialerConfig.RootCAs = dialerConfig.ClientCAs, serverConfig.RootCAs
	port := startPeerPort(t, func() *tls.Config { return serverConfig })
	listener := port.GetListener(ServiceCatalogRPC)
	dialer := PeerDialer{TLS: func() *tls.Config { return dialerConfig }}
	first, err := dialer.DialService(t.Context(), port.GetAddress(), ServiceCatalogRPC)
	requireNoError(t, err)
	defer first.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	// The first request still holds one of the four slots for unknown dialers.
	dialBesideAnonymousHellos(t, port, dialer, 3)
	if port.helloTokens.hasToken(serverConfig, "guess") {
		t.Error("the port knows the token of a dialer that has completed no handshake")
	}
}
