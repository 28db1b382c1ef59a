package supervisor

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// balancedCluster is three hosts behind Debian's HAProxy with the configuration in deploy/.
type balancedCluster struct {
	*devcluster.Cluster
	t         *testing.T
	proxy     devclustertest.Proxy
	tlsConfig *tls.Config
	token     string
	// These describe the second HAProxy process, which startChecker starts.
	checkerConfig, checkerAddress string
	// credentials is the hosts' directory.
	credentials string
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(data)
}

func startBalancedCluster(t *testing.T, nodeArguments ...string) *balancedCluster {
	credentials := filepath.Join(t.TempDir(), "secrets")
	requireSuccess(t, auth.Generate(credentials, nil))
	caPath := filepath.Join(credentials, auth.ClientCAPath)
	c := &balancedCluster{
		t: t, token: strings.TrimSpace(readText(t, filepath.Join(credentials, auth.ClientTokenPath))),
		tlsConfig: &tls.Config{ServerName: "localhost", RootCAs: x509.NewCertPool()},
		Cluster: devclustertest.Start(t, devcluster.Options{
			Hosts: 3, Shards: 8, Credentials: credentials, PeerProxy: true, NodeArguments: append(nodeArguments, "--spin=off"),
		}),
	}
	c.credentials = credentials
	c.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(readText(t, caPath)))
	port, reservation, err := devcluster.ReservePort()
	requireSuccess(t, err)
	t.Cleanup(func() { reservation.Close() })
	checkerPort := strconv.Itoa(port)
	c.checkerAddress = net.JoinHostPort("127.0.0.1", checkerPort)
	// A test machine stalls for longer than a host may. bench/figures/load-balancer measures the real timeouts.
	c.checkerConfig = strings.NewReplacer(
		"7409", checkerPort, "450ms", "3s",
		"http-request set-path", "http-request set-dst-port path,field(3,/)\nhttp-request set-path", ":7401", "",
	).Replace(readText(t, "../../../deploy/haproxy/hivelane-checker.cfg"))
	scriptPath, hostPaths := filepath.Join(t.TempDir(), "hivelane.lua"), ""
	replacements := []string{
		"/etc/haproxy/hivelane.lua", scriptPath,
		":7400,:7402,:7403", "DIRECTORY/clients", "/run/haproxy/admin.sock", "DIRECTORY/admin",
		"user haproxy", "nbthread 1", "group haproxy", "",
		"7409", checkerPort, "timeout check 2s", "timeout check 1m", "timeout connect 300ms", "timeout connect 1m",
		// Only the checker may close connections. The balancer's own checks could do so within testTimeout.
		"fall 100", "fall 10000",
	}
	for index, h := range c.Nodes {
		_, adminPort, _ := net.SplitHostPort(h.AdminAddress)
		address := fmt.Sprintf("10.0.0.%d", index+1)
		replacements = append(replacements, "/"+address, "/127.0.0.1/"+adminPort, address, h.MQTTAddress+" port "+adminPort)
		hostPaths += fmt.Sprintf("[%q] = '127.0.0.1/%s', ", h.MQTTAddress, adminPort)
	}
	// These hosts differ only in their ports.
	script := strings.NewReplacer("7409", checkerPort, `.. host ..`, ".. ({"+hostPaths+"})[server:get_addr()] ..").
		Replace(readText(t, "../../../deploy/haproxy/hivelane.lua"))
	requireSuccess(t, os.WriteFile(scriptPath, []byte(script), 0o600))
	config := strings.NewReplacer(replacements...).Replace(readText(t, "../../../deploy/haproxy/haproxy.cfg"))
	c.proxy = devclustertest.StartProxy(t, config, "haproxy", "-f")
	// Until one of the balancer's own checks has passed, a single failure of them makes a host DOWN. That closes its
	// connections, and a 404 does not turn it into NOLB.
	for index := range c.Nodes {
		c.waitForHostState(index, "UP")
	}
	return c
}

func (c *balancedCluster) startChecker() devclustertest.Proxy {
	return devclustertest.StartProxy(c.t, c.checkerConfig, "haproxy", "-f")
}

// requireCheckerReportsUp asks the checker about the host at index. The balancer's state can precede its next question.
func (c *balancedCluster) requireCheckerReportsUp(index int) {
	c.t.Helper()
	var conn net.Conn
	waitUntil(c.t, "the checker listens", func() bool {
		conn, _ = net.Dial("tcp", c.checkerAddress)
		return conn != nil
	})
	defer conn.Close()
	_, adminPort, _ := net.SplitHostPort(c.Nodes[index].AdminAddress)
	_, err := fmt.Fprintf(conn, "GET /127.0.0.1/%s HTTP/1.0\n\n", adminPort)
	requireSuccess(c.t, err)
	statusLine, err := bufio.NewReader(conn).ReadString('\n')
	if !strings.HasSuffix(statusLine, " up\r\n") {
		c.t.Fatalf("the checker answers %q (error %v) for host %d, expected the reason up", statusLine, err, index)
	}
}

func (c *balancedCluster) waitForHostState(index int, expected string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("host %d is %s", index, expected), func() bool {
		state, _ := c.readHostState(index)
		return state == expected
	})
}

// readHostState returns HAProxy's state of the host at index, and the number of its client connections.
func (c *balancedCluster) readHostState(index int) (state string, connectionCount int) {
	conn, err := c.proxy.Dial("admin")
	requireSuccess(c.t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "show stat\n")
	requireSuccess(c.t, err)
	rows, err := csv.NewReader(conn).ReadAll()
	requireSuccess(c.t, err)
	row := rows[slices.IndexFunc(rows, func(row []string) bool {
		return row[0] == "accepting_hosts" && row[1] == fmt.Sprintf("host%d", index+1)
	})]
	connectionCount, err = strconv.Atoi(row[slices.Index(rows[0], "scur")])
	requireSuccess(c.t, err)
	return row[slices.Index(rows[0], "status")], connectionCount
}

// listeningPhone is a stock MQTT client with a persistent session and no keepalive, so it never notices a silence.
type listeningPhone struct {
	mutex    sync.Mutex
	payloads []string // without repeats
}

func (p *listeningPhone) listPayloads() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.payloads)
}

func (c *balancedCluster) connectPhone(clientID string) *listeningPhone {
	p := &listeningPhone{}
	options := paho.NewClientOptions().AddBroker("tls://localhost").SetClientID(clientID).SetProtocolVersion(4).
		SetUsername("phone").SetPassword(c.token).SetCleanSession(false).SetKeepAlive(0).SetConnectRetry(true).
		SetConnectRetryInterval(time.Second).SetMaxReconnectInterval(time.Second)
	options.SetCustomOpenConnectionFn(func(*url.URL, paho.ClientOptions) (net.Conn, error) {
		conn, err := c.proxy.Dial("clients")
		return tls.Client(conn, c.tlsConfig), err
	})
	options.SetDefaultPublishHandler(func(_ paho.Client, message paho.Message) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if payload := string(message.Payload()); !slices.Contains(p.payloads, payload) {
			p.payloads = append(p.payloads, payload)
		}
	})
	phone := paho.NewClient(options)
	c.t.Cleanup(func() { phone.Disconnect(0) })
	waitForAnswer := func(token paho.Token) {
		if !token.WaitTimeout(testTimeout) || token.Error() != nil {
			c.t.Fatalf("phone %s got no answer, or the error %v", clientID, token.Error())
		}
	}
	waitForAnswer(phone.Connect())
	waitForAnswer(phone.Subscribe("trip/42", 1, nil))
	return p
}

func TestBalancerFreesTheListeningPhonesOfASilentHost(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	c.startChecker()
	var phones []*listeningPhone
	waitUntil(t, "the first host has a phone", func() bool {
		phones = append(phones, c.connectPhone(strconv.Itoa(len(phones))))
		_, connectionCount := c.readHostState(0)
		return connectionCount > 0
	})
	ctx := newTestContext(t)
	publisher, err := client.Connect(ctx, []string{c.Nodes[1].ClientAddress},
		client.WithTLS(c.tlsConfig), client.WithToken(c.token))
	requireSuccess(t, err)
	defer publisher.Close()
	expected := []string{"requested", "accepted", "arrived", "finished"}
	for index, payload := range expected {
		if index == 1 {
			requireSuccess(t, c.Nodes[0].Pause())
		}
		_, err := publisher.Publish(ctx, "trip/42", []byte(payload))
		requireSuccess(t, err)
	}
	for _, phone := range phones {
		waitUntil(t, "a phone has the last message", func() bool { return slices.Contains(phone.listPayloads(), "finished") })
		if payloads := phone.listPayloads(); !slices.Equal(payloads, expected) {
			t.Errorf("a phone received %q, expected %q", payloads, expected)
		}
	}
	c.waitForHostState(0, "DOWN (agent)")
	requireSuccess(t, c.Nodes[0].Resume())
	c.waitForHostState(0, "UP")
}

func TestBalancerLeavesADrainingHostItsClients(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t, "--drain-rate=1", "--shutdown-timeout=2m")
	c.startChecker()
	for count, index := 0, 0; count < 20; index++ {
		c.connectPhone(strconv.Itoa(index))
		_, count = c.readHostState(0)
	}
	requireSuccess(t, c.Nodes[0].SignalSupervisor(syscall.SIGTERM))
	var state string
	var connectionCount int
	waitUntil(t, "the draining host gets no new clients", func() bool {
		state, connectionCount = c.readHostState(0)
		return !strings.HasPrefix(state, "UP")
	})
	if !strings.HasPrefix(state, "NOLB") || connectionCount == 0 {
		t.Errorf("the draining host is %s with %d connections, expected NOLB with most of its 20", state, connectionCount)
	}
	c.requireCheckerReportsUp(0)
}

// At first the checker does not run, which must take no host out of service.
func TestBalancerAvoidsUnhealthyHostsUnlessAllAre(t *testing.T) {
	t.Parallel()
	c := startBalancedCluster(t)
	delay := devcluster.Fault{Kind: devcluster.FaultDelay, Delay: 400 * time.Millisecond}
	endDelay, err := delay.Start(t.Context(), c.Nodes[0])
	requireSuccess(t, err)
	c.waitForHostState(0, "NOLB")
	c.startChecker()
	c.requireCheckerReportsUp(0)
	requireSuccess(t, endDelay())
	c.Isolate(c.Nodes[0])
	c.Isolate(c.Nodes[1])
	for index := range c.Nodes {
		c.waitForHostState(index, "NOLB")
		c.requireCheckerReportsUp(index)
	}
	conn, err := c.proxy.Dial("clients")
	requireSuccess(t, err)
	defer conn.Close()
	requireSuccess(t, tls.Client(conn, c.tlsConfig).HandshakeContext(newTestContext(t)))
	c.Heal()
	c.waitForHostState(0, "UP")
}

func TestHostAcceptsClientsWhileOneNodeCanServeThem(t *testing.T) {
	t.Parallel()
	// With one replica, each hung node also makes its shards unavailable.
	h := startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 2})[0]
	checkAcceptance := func() error {
		_, err := h.FetchAdminPath(t.Context(), admin.AcceptancePath)
		return err
	}
	waitUntil(t, "the host accepts clients", func() bool { return checkAcceptance() == nil })
	processes := listProcesses(t, h)
	pauseProcess(t, h, processes[1].PID)
	// This takes longer than the watchdog needs to find the node hung.
	expectAnswer(t, h, "/readyz", "the process does not answer")
	waitUntil(t, "the host accepts clients despite the hung node", func() bool { return checkAcceptance() == nil })
	pauseProcess(t, h, processes[0].PID)
	waitUntil(t, "the host asks for no clients", func() bool { return checkAcceptance() != nil })
	expectAnswer(t, h, admin.AcceptancePath, "no node")
}
