package examples

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// fixture is a secured cluster, with the tokens of the tutorial.
type fixture struct {
	*testing.T
	ctx context.Context
	// directory is the tutorial's $RIDE. It has the programs, the credentials and the tokens.
	directory     string
	authorityPath string
	cluster       *devcluster.Cluster
	hosts         []*devcluster.Node
	// conn has every permission.
	conn *client.Conn
}

func startFixture(t *testing.T, hostCount int) *fixture {
	t.Parallel()
	requireLibraries(t)
	f := &fixture{T: t, directory: t.TempDir()}
	blocks := readTutorialBlocks(t)
	index := slices.IndexFunc(blocks, func(b codeBlock) bool { return strings.HasPrefix(b.text, "hivelane credentials") })
	if index < 0 {
		t.Fatal("the tutorial has no block that starts with `hivelane credentials`")
	}
	f.runScript(blocks[index].text)

	credentials := filepath.Join(f.directory, "secrets")
	f.authorityPath = filepath.Join(credentials, auth.ClientCAPath)
	options := devcluster.Options{Hosts: hostCount, Replicas: hostCount, Credentials: credentials}
	cluster := devclustertest.Start(t, options)
	f.cluster, f.hosts = cluster, cluster.Nodes
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), outputTimeout)
	t.Cleanup(cancel)

	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM([]byte(readFile(t, f.authorityPath)))
	token := strings.TrimSpace(readFile(t, filepath.Join(credentials, auth.ClientTokenPath)))
	var err error
	f.conn, err = client.Connect(f.ctx, cluster.GetClientAddresses(devcluster.RoleEgress),
		client.WithTLS(tlsConfig), client.WithToken(token), client.WithReplyPrefix("reply/dispatch"))
	f.requireSuccess(err)
	t.Cleanup(func() { f.conn.Close() })
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) runScript(script string) {
	f.Helper()
	path := filepath.Dir(devclustertest.BuildBinary(f)) + ":" + os.Getenv("PATH")
	command := makeCommand([]string{"RIDE=" + f.directory, "PATH=" + path}, "bash", "-ec", script)
	if output, err := command.CombinedOutput(); err != nil {
		f.Fatalf("run %s: %v\n%s", script, err, output)
	}
}

// buildExample returns the path of the program in examples/name.
func (f *fixture) buildExample(name string) string {
	f.runScript(fmt.Sprintf(`[ -e "$RIDE/%[1]s" ] || go build -o "$RIDE" ./examples/%[1]s`, name))
	return filepath.Join(f.directory, name)
}

func (f *fixture) joinAddresses(getAddress func(host *devcluster.Node) string) string {
	var addresses []string
	for _, host := range f.hosts {
		addresses = append(addresses, getAddress(host))
	}
	return strings.Join(addresses, ",")
}

// startClient runs program with the token of subject, and waits until it prints readyText.
func (f *fixture) startClient(subject, readyText, program string, arguments ...string) *process {
	environment := []string{
		"HIVELANE_SERVER=" + f.joinAddresses(func(host *devcluster.Node) string { return host.ClientAddress }),
		"HIVELANE_TLS_CA=" + f.authorityPath,
		"HIVELANE_TOKEN=" + strings.TrimSpace(readFile(f.T, filepath.Join(f.directory, subject+".token"))),
	}
	p := startProcess(f.T, makeCommand(environment, program, arguments...))
	p.waitForOutput(0, readyText, 1)
	return p
}

func (f *fixture) startDispatcher() *process {
	return f.startClient("dispatch", "joined the group", f.buildExample("dispatcher"), "--offer-timeout", "5m")
}

func (f *fixture) startDriver(stepSeconds string) *process {
	servers := f.joinAddresses(func(host *devcluster.Node) string { return host.MQTTAddress })
	return f.startClient("ann", "subscription: Granted QoS 1", debianPython,
		"examples/driver/driver.py", "ann", "--mqtt", servers, "--step-seconds", stepSeconds)
}

// openPage opens the page of trip 42, which reaches each host at the URL that getURL returns.
func (f *fixture) openPage(getURL func(host *devcluster.Node) string) riderPage {
	server := startProcess(f.T, makeCommand(nil, f.buildExample("rider"), "--listen", "127.0.0.1:0",
		"--websocket", f.joinAddresses(getURL), "--token-file", filepath.Join(f.directory, "rider.token")))
	server.waitForOutput(0, "?trip=42\n", 1)
	url := pageURLPattern.FindStringSubmatch(server.getOutput())[1]
	trustOption := browsertest.TrustServerKey(f.T, f.hosts[0].ClientAddress, f.authorityPath)
	return riderPage{browsertest.OpenPage(f, url, trustOption)}
}

func getWebSocketURL(host *devcluster.Node) string { return host.WebSocketURL }

func (f *fixture) publishPayloads(topic string, payloads ...string) {
	f.Helper()
	for _, payload := range payloads {
		var options []client.PublishOption
		if strings.HasSuffix(topic, "/state") {
			options = append(options, client.WithRetain())
		}
		f.requireSuccess(f.conn.PublishAsync(f.ctx, topic, []byte(payload), nil, options...))
	}
	f.requireSuccess(f.conn.Flush(f.ctx))
}

func (f *fixture) subscribeTo(topic string) *client.Subscription {
	f.Helper()
	subscription, err := f.conn.Subscribe(f.ctx, topic)
	f.requireSuccess(err)
	return subscription
}

func (f *fixture) receiveMessages(subscription *client.Subscription, count int) (messages []client.Message) {
	f.Helper()
	for message, err := range subscription.ReceiveMessages(f.ctx) {
		f.requireSuccess(err)
		if messages = append(messages, message); len(messages) == count {
			break
		}
	}
	return messages
}

func (f *fixture) readPayloads(topic string) (payloads []string) {
	f.Helper()
	history, err := f.conn.ReadHistory(f.ctx, topic)
	f.requireSuccess(err)
	for message, err := range history.ReceiveMessages(f.ctx) {
		f.requireSuccess(err)
		payloads = append(payloads, string(message.Payload))
	}
	return payloads
}
