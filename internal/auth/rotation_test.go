package auth_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// securedNode is a node with the credentials in directory.
type securedNode struct {
	*devcluster.Node
	t         *testing.T
	ctx       context.Context
	directory string
	tlsConfig *tls.Config
}

func wrapNode(t *testing.T, node *devcluster.Node, directory string) *securedNode {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	n := &securedNode{Node: node, t: t, ctx: ctx, directory: directory, tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	n.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(n.readFile(auth.ClientCAPath)))
	return n
}

// startSecuredNode starts a cluster of one node with all roles.
func startSecuredNode(t *testing.T, configure func(node *devcluster.Node)) *securedNode {
	directory := t.TempDir()
	check(t, auth.Generate(directory, nil))
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Credentials: directory, ConfigureNode: configure})
	return wrapNode(t, cluster.Nodes[0], directory)
}

func (n *securedNode) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(n.directory, name))
	check(n.t, err)
	return strings.TrimSpace(string(content))
}

func (n *securedNode) connect(ctx context.Context, token string) (*client.Conn, error) {
	conn, err := client.Connect(ctx, []string{n.ClientAddress}, client.WithTLS(n.tlsConfig), client.WithToken(token))
	if err == nil {
		n.t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func (n *securedNode) connectMQTT(token string) (*paho.Client, *paho.Connack, error) {
	socket, err := tls.Dial("tcp", n.MQTTAddress, n.tlsConfig)
	check(n.t, err)
	n.t.Cleanup(func() { socket.Close() })
	mqtt := paho.NewClient(paho.ClientConfig{Conn: socket})
	connack, err := mqtt.Connect(n.ctx, &paho.Connect{CleanStart: true, PasswordFlag: true, Password: []byte(token)})
	return mqtt, connack, err
}

func (n *securedNode) fetchText(path string) string {
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: n.tlsConfig, DisableKeepAlives: true}}).Get(n.GetAdminURL() + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func (n *securedNode) waitForText(path, expected string) {
	n.t.Helper()
	for text := ""; !strings.Contains(text, expected); text = n.fetchText(path) {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-n.ctx.Done():
			n.t.Fatalf("%s = %.500q, expected %q", path, text, expected)
		}
	}
}

func (n *securedNode) waitUntilClosed(mqtt *paho.Client) {
	n.t.Helper()
	select {
	case <-mqtt.Done():
	case <-n.ctx.Done():
		n.t.Fatal("the MQTT connection is still open")
	}
}

// expectRevocation checks that removeKey closes the native and MQTT connections of removedToken, and no other.
func (n *securedNode) expectRevocation(removedToken, keptToken string, removeKey func()) {
	t := n.t
	removed, err := n.connect(n.ctx, removedToken)
	check(t, err)
	subscription, err := removed.Subscribe(n.ctx, "a")
	check(t, err)
	removedMQTT, _, err := n.connectMQTT(removedToken)
	check(t, err)
	keptMQTT, _, err := n.connectMQTT(keptToken)
	check(t, err)
	removeKey()
	for _, err := range subscription.ReceiveMessages(n.ctx) {
		if !errors.Is(err, client.ErrForbidden) {
			t.Fatalf("the subscription got the error %v, expected ErrForbidden", err)
		}
	}
	n.waitUntilClosed(removedMQTT)
	_, err = keptMQTT.Publish(n.ctx, &paho.Publish{Topic: "a", QoS: 1})
	check(t, err)
}

func TestRemovedKeyFileEntryClosesConnections(t *testing.T) {
	t.Parallel()
	n := startSecuredNode(t, nil)
	leakedToken := n.readFile(auth.ClientTokenPath)
	expectCommand(t, 0, "renewed "+filepath.Join(n.directory, auth.ClientTokenPath), "credentials", n.directory, "--rotate-token-key")
	keptToken := expectCommand(t, 0, "", "token", "--key", filepath.Join(n.directory, auth.SigningKeyPath), "--subject", "ann", "--publish", "#")
	n.expectRevocation(leakedToken, keptToken, func() { check(t, auth.RotateTokenKey(n.directory)) })
	_, err := n.connect(n.ctx, n.readFile(auth.ClientTokenPath))
	check(t, err)
}

func TestGatewayRecoversFromAnOutageOfTheProvider(t *testing.T) {
	provider := new(auth.MockProvider)
	provider.SetKeys(0, 1)
	server := httptest.NewTLSServer(provider)
	defer server.Close()
	caPath := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", caPath)
	n := startSecuredNode(t, func(node *devcluster.Node) {
		node.Command = append(node.Command, "--jwks-url", server.URL, "--token-audience", "hivelane")
	})
	token := auth.SignWithKey(t, 0)
	conn, err := n.connect(n.ctx, token)
	check(t, err)
	refreshing, _, err := n.connectMQTT(token)
	check(t, err)

	provider.StartOutage()
	_, err = refreshing.Publish(n.ctx, &paho.Publish{Topic: "$hivelane/token", Payload: []byte(auth.SignWithKey(t, 2))})
	check(t, err)
	n.waitUntilClosed(refreshing)

	check(t, errors.Join(n.Kill(), n.Start()))
	n.waitForText("/metrics", "\nhivelane_node_serving 1\n")
	n.waitForText("/readyz", "--jwks-url")
	n.waitForText("/acceptz", "--jwks-url")
	if _, connack, err := n.connectMQTT(token); err == nil || connack != nil {
		t.Errorf("CONNACK = %v with error %v, expected a close without one, which stock clients retry", connack, err)
	}
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	if _, err := n.connect(ctx, token); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %v, expected Connect to keep trying", err)
	}
	provider.SetKeys(0, 1)
	n.waitForText("/readyz", "ok")
	_, err = conn.Subscribe(n.ctx, "a")
	check(t, err)

	n.expectRevocation(token, auth.SignWithKey(t, 1), func() {
		// A token of the new key causes the fetch that would otherwise come within a minute.
		provider.SetKeys(1, 2)
		_, err := n.connect(n.ctx, auth.SignWithKey(t, 2))
		check(t, err)
	})
}

func TestStatusNamesEachNodeWithAnExpiringCertificate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	check(t, auth.Generate(directory, nil))
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Credentials: directory})
	status := []string{"status", "--wait", "--admin", cluster.Nodes[0].AdminAddress, "--tls-ca", filepath.Join(directory, auth.ClientCAPath)}
	expectCommand(t, 1, "admin token", status...)
	status = append(status, "--admin-token-file", filepath.Join(directory, auth.AdminTokenPath))
	if output := expectCommand(t, 0, "is healthy", status...); strings.Contains(output, "certificate") {
		t.Errorf("status reports a new certificate:\n%s", output)
	}

	expiresAt := time.Now().Add(time.Hour)
	auth.ReplacePeerCertificate(t, directory, expiresAt)
	for _, node := range cluster.Nodes {
		wrapNode(t, node, directory).waitForText("/metrics", fmt.Sprintf(`hivelane_certificate_expiry_timestamp_seconds{certificate="peer"} %g`, float64(expiresAt.Unix())))
	}
	expectCommand(t, 0, "Problem: broker-0, gateway-0: the peer certificate expires at", status...)
}
