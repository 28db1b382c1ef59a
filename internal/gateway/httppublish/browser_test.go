package httppublish

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// securedCluster has one broker and three gateways, with TLS and tokens.
type securedCluster struct {
	*devcluster.Cluster
	t                      *testing.T
	credentials, authority string
	tlsConfig              *tls.Config
}

func startSecuredCluster(t *testing.T, nodeArguments ...string) *securedCluster {
	c := &securedCluster{t: t, credentials: t.TempDir()}
	requireNoError(t, auth.Generate(c.credentials, []string{"127.0.0.1"}))
	c.authority = filepath.Join(c.credentials, auth.ClientCAPath)
	certificate, err := os.ReadFile(c.authority)
	requireNoError(t, err)
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	c.Cluster = devclustertest.Start(t, devcluster.Options{
		Brokers: 1, Gateways: 3, Replicas: 1, Shards: 4, Credentials: c.credentials, NodeArguments: nodeArguments,
	})
	return c
}

func (c *securedCluster) dial(gatewayIndex int) *rawClient {
	return dialGateway(c.t, c.FindNodes(devcluster.RoleEgress)[gatewayIndex], c.tlsConfig)
}

// signToken permits the topics of subject, and publishing to any.
func (c *securedCluster) signToken(subject string, limits auth.Limits) string {
	token, err := auth.SignToken(filepath.Join(c.credentials, auth.SigningKeyPath), auth.TokenRequest{
		Subject: subject, ExpiresAt: time.Now().Add(time.Hour),
		Permissions: auth.Permissions{Publish: []string{"#"}, Subscribe: []string{"user/{sub}"}, Limits: limits},
	})
	requireNoError(c.t, err)
	return token
}

func (c *securedCluster) tryAdminCommand(arguments ...string) (output []byte, err error) {
	return exec.Command(devclustertest.BuildBinary(c.t), append(arguments,
		"--admin", c.FindNode("broker-0").AdminAddress, "--tls-ca", c.authority,
		"--admin-token-file", filepath.Join(c.credentials, auth.AdminTokenPath))...).CombinedOutput()
}

func (c *securedCluster) runAdminCommand(arguments ...string) {
	if output, err := c.tryAdminCommand(arguments...); err != nil {
		c.t.Fatalf("%s: %v: %s", arguments[0], err, output)
	}
}

func TestTokensApplyToStreams(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, "--log-level=debug")
	ann, bob := c.signToken("ann", auth.Limits{Connections: 1}), c.signToken("bob", auth.Limits{})
	for request, expectedStatusCode := range map[string]int{
		formatGet("/subscribe/user/ann"):                                                 401,
		formatGet("/subscribe/user/ann?access_token=" + ann + "x"):                       401,
		formatGet("/subscribe/user/ann?access_token=" + bob):                             403,
		formatGet("/subscribe/user/bob?token=" + bob):                                    400,
		formatGet("/subscribe/user/bob?" + bob):                                          400,
		formatGet("/subscribe/user/bob?access_token="+bob, "Authorization: Bearer "+bob): 400,
		formatGet("/publish/user/bob?access_token=" + bob):                               405,
		formatGet("/messages/user/ann"):                                                  401,
		formatGet("/messages/user/ann", "Authorization: Bearer "+bob):                    403,
	} {
		c.dial(0).expectResponse(request, expectedStatusCode, 0)
	}
	c.dial(0).expectHistory(formatGet("/messages/user/bob", "Authorization: Bearer "+bob), "end")

	target := "/subscribe/user/ann?access_token=" + ann
	events := c.dial(0).openEvents(formatGet(target)).expectEvents("subscribed")
	c.dial(0).expectResponse(formatGet(target), http.StatusServiceUnavailable, 0)
	c.dial(0).openEvents(formatGet(target, "Accept: "+eventStreamType)).expectEvents("error", "EOF")
	c.runAdminCommand("ban", "ann")
	events.expectEvents("error", "EOF")

	for _, node := range c.Nodes {
		requireNoError(t, node.Terminate(t.Context()))
		log, err := os.ReadFile(node.LogPath)
		requireNoError(t, err)
		if header, _, _ := strings.Cut(ann, "."); strings.Contains(string(log), header) {
			t.Errorf("the log of %s has a token:\n%s", node.Name, log)
		}
	}
}

// startBalancer runs HAProxy with the configuration in deploy/, and returns a TCP address for it. New connections wait
// while gate is locked.
func (c *securedCluster) startBalancer(gate *sync.Mutex) (address string) {
	replacements := []string{
		":7400,:7402,:7403", "DIRECTORY/clients", "/run/haproxy/admin.sock", "DIRECTORY/admin",
		"user haproxy", "nbthread 1", "group haproxy", "",
		// A test machine stalls for longer than a host may.
		"inter 150ms", "inter 3s", "timeout connect 300ms", "timeout connect 1m",
		"/etc/haproxy/", "../../../deploy/haproxy/",
	}
	for index, gateway := range c.FindNodes(devcluster.RoleEgress) {
		_, adminPort, _ := net.SplitHostPort(gateway.AdminAddress)
		replacements = append(replacements, fmt.Sprint("10.0.0.", index+1), getWebAddress(gateway)+" port "+adminPort)
	}
	config, err := os.ReadFile("../../../deploy/haproxy/haproxy.cfg")
	requireNoError(c.t, err)
	proxy := devclustertest.StartProxy(c.t, strings.NewReplacer(replacements...).Replace(string(config)), "haproxy", "-f")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	copyAndClose := func(target, source net.Conn) {
		_, _ = io.Copy(target, source)
		target.Close()
	}
	go func() {
		for browser, err := listener.Accept(); err == nil; browser, err = listener.Accept() {
			gate.Lock()
			if balancer, err := proxy.Dial("clients"); err == nil {
				go copyAndClose(browser, balancer)
				go copyAndClose(balancer, browser)
			}
			gate.Unlock()
		}
	}()
	return listener.Addr().String()
}

func TestEventSourceResumesOnAnotherGateway(t *testing.T) {
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "rider") }))
	defer site.Close()
	c := startSecuredCluster(t, "--websocket-origin="+site.URL)
	var gate sync.Mutex
	address, token := c.startBalancer(&gate), c.signToken("ann", auth.Limits{})
	page := browsertest.OpenPage(t, site.URL, browsertest.TrustServerKey(t, address, c.authority))
	page.Evaluate(fmt.Sprintf(`items = [], source = new EventSource("https://%s/subscribe/user/ann?access_token=%s"),
		source.onmessage = event => {
			const line = JSON.parse(event.data);
			if (line.type !== "error") items.push(line.payload ?? line.reason ?? line.type);
		}`, address, token))
	expected := []string{"subscribed"}
	expectItems := func(items ...string) {
		t.Helper()
		expected = append(expected, items...)
		page.WaitUntil(fmt.Sprintf("items.length >= %d", len(expected)))
		page.ExpectValues(map[string]string{`items.join("|")`: strings.Join(expected, "|")})
	}
	// killGateway returns the index of one that is left, and keeps the page from reconnecting.
	killGateway := func() (survivorIndex int) {
		gate.Lock()
		for index, gateway := range c.FindNodes(devcluster.RoleEgress) {
			if gateway.IsRunning() && readMetric(t, gateway, "subscriptions") > 0 {
				requireNoError(t, gateway.Kill())
			} else if gateway.IsRunning() {
				survivorIndex = index
			}
		}
		page.WaitUntil("source.readyState === EventSource.CONNECTING")
		return survivorIndex
	}
	publish := func(gatewayIndex int, payload string) {
		c.dial(gatewayIndex).expectStatus(formatRequest("user/ann", payload, "Authorization: Bearer "+token), http.StatusOK)
	}
	expectItems()

	const forgedEvent = "a\n\nid: 1:1\ndata: {\"payload\": \"forged\"}\r\n\r\n"
	publish(killGateway(), forgedEvent)
	gate.Unlock()
	expectItems("subscribed", forgedEvent)

	survivorIndex := killGateway()
	publish(survivorIndex, "removed")
	c.runAdminCommand("purge", "user/ann", "--yes")
	publish(survivorIndex, "b")
	gate.Unlock()
	expectItems("subscribed", "purged", "b")

	page.Evaluate(fmt.Sprintf(`fetch("https://%s/messages/user/ann", {headers: {Authorization: "Bearer %s"}})
		.then(response => response.text()).then(text => items.push(JSON.parse(text.split("\n")[0]).payload))`,
		address, token))
	expectItems("b")
	// The killed gateways cannot confirm the ban.
	if output, err := c.tryAdminCommand("ban", "ann"); err != nil && !strings.Contains(string(output), "is stored") {
		t.Fatalf("ban: %v: %s", err, output)
	}
	page.WaitUntil("source.readyState === EventSource.CLOSED")
}

func TestExampleOfTheManualResumesAfterItsTokenIsRefused(t *testing.T) {
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "rider") }))
	defer site.Close()
	c := startSecuredCluster(t, "--websocket-origin="+site.URL)
	manual, err := os.ReadFile("../../../docs/http.md")
	requireNoError(t, err)
	_, example, _ := strings.Cut(string(manual), "```js\n")
	example, _, _ = strings.Cut(example, "```")
	address := getWebAddress(c.FindNodes(devcluster.RoleEgress)[0])
	example = strings.NewReplacer("gateway:7403", address, "trip/42", "user/ann").Replace(example)
	page := browsertest.OpenPage(t, site.URL, browsertest.TrustServerKey(t, address, c.authority))
	page.Evaluate(fmt.Sprintf(`(() => {
		window.items = [], window.tokenCount = 0, window.getPosition = () => position;
		const fetchToken = async () => (tokenCount++, %q), show = (text) => items.push(text), reloadTrip = () => show("gap");
		%s
	})()`, c.signToken("ann", auth.Limits{}), example))
	page.WaitUntil(`getPosition() !== ""`)

	// A ban ends the stream and refuses its token, as an expiry does, but at a known moment.
	c.runAdminCommand("ban", "ann")
	page.WaitUntil("tokenCount > 2")
	token := c.signToken("bob", auth.Limits{})
	c.dial(1).expectStatus(formatRequest("user/ann", "missed", "Authorization: Bearer "+token), http.StatusOK)
	c.runAdminCommand("unban", "ann")
	page.WaitUntil("items.length > 0")
	page.ExpectValues(map[string]string{`items.join("|")`: "missed"})
}
