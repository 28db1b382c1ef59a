package supervisor

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
)

func TestSilentConnectionsExcludeNoClient(t *testing.T) {
	t.Parallel()
	const maxConnectionCount = 16
	credentials := filepath.Join(t.TempDir(), "secrets")
	requireSuccess(t, auth.Generate(credentials, nil))
	h := startHosts(t, devcluster.Options{
		Hosts: 1, Cores: 1, Replicas: 1, Credentials: credentials,
		NodeArguments: []string{"--max-connections=16", "--handshake-timeout=1h"},
	})[0]
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM([]byte(readText(t, filepath.Join(credentials, auth.ClientCAPath))))
	token := strings.TrimSpace(readText(t, filepath.Join(credentials, auth.ClientTokenPath)))
	dialTLS := func(address string) net.Conn {
		conn, err := (&tls.Dialer{Config: config}).DialContext(newTestContext(t), "tcp", address)
		requireSuccess(t, err)
		t.Cleanup(func() { conn.Close() })
		requireSuccess(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		return conn
	}
	exchangePackets := func(conn net.Conn, request, expected string) {
		_, err := io.WriteString(conn, request)
		requireSuccess(t, err)
		answer := make([]byte, len(expected))
		if _, err := io.ReadFull(conn, answer); err != nil || string(answer) != expected {
			t.Fatalf("the answer is %q, %v, expected %q", answer, err, expected)
		}
	}
	var phones []net.Conn
	connectPhone := func() {
		body := binary.BigEndian.AppendUint16([]byte("\x00\x04MQTT\x04\xc2\x00\x00\x00\x00\x00\x00"), uint16(len(token)))
		body = append(body, token...)
		header := binary.AppendUvarint([]byte{0x10}, uint64(len(body)))
		phones = append(phones, dialTLS(h.MQTTAddress))
		exchangePackets(phones[len(phones)-1], string(header)+string(body), "\x20\x02\x00\x00")
	}
	webAddress := strings.TrimSuffix(strings.TrimPrefix(h.WebSocketURL, "wss://"), "/mqtt")
	service := dialTLS(webAddress)
	publishByHTTP := func() {
		const request = "POST /publish/a HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n" +
			"Content-Length: 1\r\n\r\nx"
		_, err := fmt.Fprintf(service, request, token)
		requireSuccess(t, err)
		response, err := http.ReadResponse(bufio.NewReader(service), nil)
		requireSuccess(t, err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			t.Fatalf("the publish got %s, %s, expected 200", response.Status, body)
		}
	}
	publishByHTTP()
	connectPhone()

	// The node accepts in the order of arrival, so these precede the phone.
	for range 2 * maxConnectionCount {
		conn, err := net.Dial("tcp", h.MQTTAddress)
		requireSuccess(t, err)
		defer conn.Close()
	}
	connectPhone()

	// These replace the sockets above, and stay silent after their TLS handshakes.
	for index := range maxConnectionCount - 3 {
		dialTLS([]string{webAddress, h.MQTTAddress, h.ClientAddress}[index%3])
	}
	time.Sleep(3 * time.Second) // Each has 2 s for its token.
	waitUntil(t, "the host tells its balancer that it accepts clients", func() bool {
		_, err := h.FetchAdminPath(t.Context(), admin.AcceptancePath)
		return err == nil
	})
	for range maxConnectionCount - 3 {
		connectPhone()
	}
	for _, phone := range phones {
		exchangePackets(phone, "\xc0\x00", "\xd0\x00")
	}
	publishByHTTP()
	if conn, err := (&tls.Dialer{Config: config}).DialContext(newTestContext(t), "tcp", h.MQTTAddress); err == nil {
		conn.Close()
		t.Errorf("a client was admitted beside %d that have a token, expected a refusal", maxConnectionCount)
	}
}
