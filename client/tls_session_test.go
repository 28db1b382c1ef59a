package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestReconnectResumesTheTLSSessionOnAnotherGateway(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	check(t, auth.Generate(directory, nil))
	authority, err := os.ReadFile(filepath.Join(directory, auth.ClientCAPath))
	check(t, err)
	token, err := os.ReadFile(filepath.Join(directory, auth.ClientTokenPath))
	check(t, err)
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 2, Replicas: 1, Credentials: directory})
	handshakes := make(chan tls.ConnectionState, 64)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool(), VerifyConnection: func(state tls.ConnectionState) error {
		handshakes <- state
		return nil
	}}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)

	// The dialer decides which gateway is reachable, whatever address the SDK selects.
	var gatewayIndex atomic.Int32
	sockets := make(chan net.Conn, 64)
	connectTo(t, cluster, client.WithTLS(tlsConfig), client.WithToken(strings.TrimSpace(string(token))),
		client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", cluster.Nodes[gatewayIndex.Load()].ClientAddress)
			if err == nil {
				sockets <- socket
			}
			return socket, err
		}))
	gatewayIndex.Store(1)
	for len(handshakes) > 0 {
		<-handshakes
	}
	for range len(sockets) {
		(<-sockets).Close()
	}
	select {
	case state := <-handshakes:
		if !state.DidResume {
			t.Error("DidResume = false on the second gateway, expected true")
		}
	case <-time.After(clusterTimeout):
		t.Fatalf("the client did not reconnect within %s", clusterTimeout)
	}
}
