package auth

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"
)

// connectClient runs a handshake and reads one byte, before which a TLS 1.3 client gets its ticket.
func connectClient(t *testing.T, clientConfig, serverConfig *tls.Config) (didResume bool) {
	t.Helper()
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() {
		defer serverSocket.Close()
		_, _ = tls.Server(serverSocket, serverConfig).Write([]byte{0}) // The client's read reports a failure.
	}()
	client := tls.Client(clientSocket, clientConfig)
	_, err := io.ReadFull(client, make([]byte, 1))
	requireNoError(t, err)
	return client.ConnectionState().DidResume
}

func TestSessionResumesOnNodesWithTheSameServerKey(t *testing.T) {
	set, foreignSet := generateSet(t), generateSet(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readSetFile(t, set, ClientCAPath) + "\n" + readSetFile(t, foreignSet, ClientCAPath)))
	first, now := loadSet(t, set, Config{}).ClientTLS, time.Now()
	loadAtOffset := func(clockOffset time.Duration) *tls.Config {
		credentials := loadSet(t, set, Config{})
		enableSharedTickets(credentials.ClientTLS, credentials.server.getValue, func() time.Time { return now.Add(clockOffset) })
		return credentials.ClientTLS
	}
	for _, test := range []struct {
		name          string
		version       uint16
		first, second *tls.Config
		expected      bool
	}{
		{"another node", tls.VersionTLS13, first, loadSet(t, set, Config{}).ClientTLS, true},
		{"another server key", tls.VersionTLS13, first, loadSet(t, foreignSet, Config{}).ClientTLS, false},
		{"7 periods later", tls.VersionTLS13, loadAtOffset(0), loadAtOffset(7 * ticketKeyPeriod), true},
		{"8 periods later", tls.VersionTLS13, loadAtOffset(0), loadAtOffset(8 * ticketKeyPeriod), false},
		{"the issuer's clock is ahead", tls.VersionTLS13, loadAtOffset(ticketKeyPeriod), loadAtOffset(0), true},
		{"TLS 1.2 on the same node", tls.VersionTLS12, first, first, true},
		{"TLS 1.2 on another node", tls.VersionTLS12, first, loadSet(t, set, Config{}).ClientTLS, false},
	} {
		clientConfig := &tls.Config{
			RootCAs: roots, ServerName: "localhost", MaxVersion: test.version, ClientSessionCache: tls.NewLRUClientSessionCache(1),
		}
		connectClient(t, clientConfig, test.first)
		if didResume := connectClient(t, clientConfig, test.second); didResume != test.expected {
			t.Errorf("%s: DidResume = %t, expected %t", test.name, didResume, test.expected)
		}
	}
}

func TestTicketKeysRotateOnARunningNode(t *testing.T) {
	set, now := generateSet(t), time.Now()
	credentials := loadSet(t, set, Config{})
	enableSharedTickets(credentials.ClientTLS, credentials.server.getValue, func() time.Time { return now })
	clientConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	clientConfig.RootCAs.AppendCertsFromPEM([]byte(readSetFile(t, set, ClientCAPath)))
	connectClient(t, clientConfig, credentials.ClientTLS)
	now = now.Add(8 * ticketKeyPeriod)
	if connectClient(t, clientConfig, credentials.ClientTLS) {
		t.Error("a session resumed after its ticket key had expired")
	}
}
