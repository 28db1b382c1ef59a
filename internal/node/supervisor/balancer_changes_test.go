package supervisor

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// runBalancerCommand returns the answer of HAProxy's admin socket.
func (c *balancedCluster) runBalancerCommand(command string) string {
	conn, err := c.proxy.Dial("admin")
	requireSuccess(c.t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, command+"\n")
	requireSuccess(c.t, err)
	answer, err := io.ReadAll(conn)
	requireSuccess(c.t, err)
	return string(answer)
}

func TestBalancerKeepsItsHostsAfterTheServerCAIsReplaced(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	next := filepath.Join(t.TempDir(), "next")
	requireSuccess(t, auth.Generate(next, nil))
	for _, path := range []string{"node/server-cert.pem", "node/server-key.pem"} {
		requireSuccess(t, os.Rename(filepath.Join(next, path), filepath.Join(c.credentials, path)))
	}
	nextConfig := &tls.Config{ServerName: "localhost", RootCAs: x509.NewCertPool()}
	nextConfig.RootCAs.AppendCertsFromPEM([]byte(readText(t, filepath.Join(next, auth.ClientCAPath))))
	waitUntil(t, "the first host has the new certificate", func() bool {
		conn, err := tls.Dial("tcp", c.Nodes[0].AdminAddress, nextConfig)
		return err == nil && conn.Close() == nil
	})
	// A checker that starts now has no connection from before the change.
	c.startChecker()
	c.requireCheckerReportsUp(0)
	c.runBalancerCommand("set server accepting_hosts/host1 health down")
	c.waitForHostState(0, "UP")
}

// dialFirstHost returns a connection through the balancer, whose TLS handshake is complete.
func (c *balancedCluster) dialFirstHost() net.Conn {
	t := c.t
	var conn net.Conn
	waitUntil(t, "the first host has a connection", func() bool {
		if conn != nil {
			conn.Close()
			waitUntil(t, "the previous connection has ended", func() bool {
				_, connectionCount := c.readHostState(0)
				return connectionCount == 0
			})
		}
		raw, err := c.proxy.Dial("clients")
		requireSuccess(t, err)
		secured := tls.Client(raw, c.tlsConfig)
		requireSuccess(t, secured.HandshakeContext(newTestContext(t)))
		conn = secured
		_, connectionCount := c.readHostState(0)
		return connectionCount > 0
	})
	return conn
}

func TestReloadedBalancerClosesTheConnectionsOfASilentHost(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	c.startChecker()
	c.requireCheckerReportsUp(0)
	conn := c.dialFirstHost()
	defer conn.Close()
	// A reload starts another process, and sends this signal to the one that has the connections.
	requireSuccess(t, c.proxy.Signal(syscall.SIGUSR1))
	// The checker of these tests answers within 3 s. A check from before the reload must not see the pause.
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(3500*time.Millisecond)))
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read from the running host ended with %v after the reload, expected a timeout", err)
	}
	requireSuccess(t, c.Nodes[0].Pause())
	const closeTimeout = 8 * time.Second
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(closeTimeout)))
	_, err := io.Copy(io.Discard, conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection to the paused host is open after closeTimeout=%s", closeTimeout)
	}
}

func TestBalancerTakesAHostBackWithoutItsChecker(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	checker := c.startChecker()
	requireSuccess(t, c.Nodes[0].Pause())
	c.waitForHostState(0, "DOWN (agent)")
	requireSuccess(t, checker.Signal(syscall.SIGKILL))
	time.Sleep(time.Second)
	if state, _ := c.readHostState(0); state != "DOWN (agent)" {
		t.Errorf("the paused host is %s without the checker, expected DOWN (agent)", state)
	}
	requireSuccess(t, c.Nodes[0].Resume())
	waitUntil(t, "the host accepts clients", func() bool {
		_, err := c.Nodes[0].FetchAdminPath(t.Context(), admin.AcceptancePath)
		return err == nil
	})
	// The balancer's own checks need three passes, 300 ms apart.
	state, _ := c.readHostState(0)
	for deadline := time.Now().Add(4 * time.Second); state != "UP" && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		state, _ = c.readHostState(0)
	}
	if state != "UP" {
		t.Errorf("the host is %s, 4 s after it has accepted clients, expected UP", state)
	}
}

// To the checker, hosts that an overload stalls are like these paused ones.
func TestBalancerKeepsTheConnectionsOfHostsThatStallTogether(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	c.startChecker()
	c.requireCheckerReportsUp(0)
	conn := c.dialFirstHost()
	defer conn.Close()
	requireSuccess(t, errors.Join(c.Nodes[0].Pause(), c.Nodes[1].Pause()))
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := io.Copy(io.Discard, conn)
	knownbug.Expect(t, "UNL-40b", !errors.Is(err, os.ErrDeadlineExceeded), "a read from a stalled host gave %v", err)
}
