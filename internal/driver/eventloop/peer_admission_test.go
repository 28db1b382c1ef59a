package eventloop

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// helloOnlyConn ends a client's handshake at the first byte of the server's answer, and leaves the socket open.
type helloOnlyConn struct{ net.Conn }

func (c helloOnlyConn) Read([]byte) (int, error) {
	_, _ = c.Conn.Read(make([]byte, 1))
	return 0, io.ErrNoProgress
}

func TestDialerWithoutACertificateHoldsNoCatalogSlot(t *testing.T) {
	credentials, _ := generateCredentials(t)
	anonymous := &tls.Config{ServerName: "peer", NextProtos: []string{protocolNames[ServiceCatalogRPC]}}
	var dialError error
	// A slot is held for only maxCallerDelay, which a stall of this process can outlast.
	for attempt := 0; attempt < 20 && dialError == nil; attempt++ {
		port := startPeerPort(t, credentials.PeerTLS)
		port.GetListener(ServiceCatalogRPC)
		// A new port has four slots.
		for range 4 {
			conn, err := net.Dial("tcp", port.GetAddress())
			requireNoError(t, err)
			defer conn.Close()
			_ = tls.Client(helloOnlyConn{conn}, anonymous).HandshakeContext(t.Context())
		}
		dialer := PeerDialer{TLS: credentials.PeerTLS}
		var conn net.Conn
		if conn, dialError = dialer.DialService(t.Context(), port.GetAddress(), ServiceCatalogRPC); dialError == nil {
			requireNoError(t, conn.Close())
		}
	}
	knownbug.Expect(t, "UNL-29b", dialError != nil, "a node's dial beside four ClientHellos gave %v", dialError)
}
