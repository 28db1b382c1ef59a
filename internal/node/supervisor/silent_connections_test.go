package supervisor

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"
	"testing"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestSilentConnectionsExcludeNoClient(t *testing.T) {
	t.Parallel()
	const maxConnectionCount = 16
	credentials := filepath.Join(t.TempDir(), "secrets")
	requireSuccess(t, auth.Generate(credentials, nil))
	h := startHosts(t, devcluster.Options{
		Hosts: 1, Cores: 1, Replicas: 1, Credentials: credentials, NodeArguments: []string{"--max-connections=16"},
	})[0]
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM([]byte(readText(t, filepath.Join(credentials, auth.ClientCAPath))))
	runHandshake := func() error {
		conn, err := (&tls.Dialer{Config: config}).DialContext(newTestContext(t), "tcp", h.MQTTAddress)
		if err == nil {
			conn.Close()
		}
		return err
	}
	requireSuccess(t, runHandshake())
	waitUntil(t, "that connection has ended", func() bool { return listProcesses(t, h)[0].ConnectionCount == 0 })
	// The node accepts in the order of arrival, so these precede the handshake below.
	for range 2 * maxConnectionCount {
		conn, err := net.Dial("tcp", h.MQTTAddress)
		requireSuccess(t, err)
		defer conn.Close()
	}
	err := runHandshake()
	knownbug.Expect(t, "UNL-29", err != nil, "beside the silent connections, a TLS handshake gave the error %v", err)
}
