package httppublish

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The tests of this file run Debian's nginx and HAProxy.

const (
	proxyTimeout   = time.Minute
	upgradeRequest = "GET /mqtt HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: mqtt\r\n\r\n"

	nginxConfig = `daemon off; master_process off; pid DIRECTORY/pid; error_log stderr; events {}
http {
	access_log off;
	client_body_temp_path DIRECTORY; proxy_temp_path DIRECTORY; fastcgi_temp_path DIRECTORY;
	uwsgi_temp_path DIRECTORY; scgi_temp_path DIRECTORY;
	map $http_upgrade $connection_field { default upgrade; '' ''; }
	upstream gateways { server GATEWAY; keepalive 8; }
	server {
		listen unix:DIRECTORY/socket;
		location / {
			proxy_pass http://gateways; proxy_http_version 1.1; proxy_next_upstream off; proxy_set_header Host $host;
			proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $connection_field;
		}
	}
}
`
	haproxyDefaults = `global
	nbthread 1
defaults
	timeout connect 1m
	timeout client 1m
	timeout server 1m
listen gateways
	bind DIRECTORY/socket
`
	haproxyPoolConfig = haproxyDefaults + `	mode http
	http-reuse always
	server gateway GATEWAY
`
	// The interval is also the timeout of a check. The first one starts at once.
	haproxyCheckConfig = haproxyDefaults + `	mode http
	option httpchk GET /readyz
	stats uri /statistics
	server gateway GATEWAY ssl verify none send-proxy-v2 check check-ssl check-send-proxy port ADMIN_PORT inter 10s
`
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startProxy returns a function that dials the proxy. arguments are followed by the path of config.
func startProxy(t *testing.T, config string, program string, arguments ...string) (dial func() *rawClient) {
	proxy := devclustertest.StartProxy(t, config, program, arguments...)
	return func() *rawClient {
		conn, err := proxy.Dial("socket")
		requireNoError(t, err)
		return newRawClient(t, conn)
	}
}

// expectMQTT upgrades the connection, and exchanges a CONNECT of MQTT 3.1.1 for its CONNACK.
func (c *rawClient) expectMQTT(token string) {
	c.t.Helper()
	c.expectResponse(upgradeRequest, http.StatusSwitchingProtocols, 0)
	body := fmt.Sprintf("\x00\x04MQTT\x04\xc2\x00\x00\x00\x00\x00\x00%s%s",
		binary.BigEndian.AppendUint16(nil, uint16(len(token))), token)
	request := append(binary.AppendUvarint([]byte{0x10}, uint64(len(body))), body...)
	requireNoError(c.t, wsutil.WriteClientBinary(c.conn, request))
	const expected = "\x82\x04" + "\x20\x02\x00\x00" // A binary frame with a successful CONNACK.
	frame := make([]byte, len(expected))
	if _, err := io.ReadFull(c.reader, frame); err != nil || string(frame) != expected {
		c.t.Fatalf("answer to the CONNECT is %x with error %v, expected %x", frame, err, expected)
	}
}

func TestProxyUpgradesAPooledConnection(t *testing.T) {
	t.Parallel()
	gateway := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}).Nodes[0]
	for program, proxy := range map[string]struct {
		config    string
		arguments []string
	}{"nginx": {nginxConfig, []string{"-e", "stderr", "-c"}}, "haproxy": {haproxyPoolConfig, []string{"-f"}}} {
		t.Run(program, func(t *testing.T) {
			config := strings.ReplaceAll(proxy.config, "GATEWAY", getWebAddress(gateway))
			dial := startProxy(t, config, program, proxy.arguments...)
			for sequence := uint64(1); sequence <= 3; sequence++ {
				dial().expectResponse(formatRequest(program, "x"), http.StatusOK, sequence)
				dial().expectMQTT("")
			}
		})
	}
	refused := dialGateway(t, gateway, nil)
	refused.expectResponse(formatRequest("direct", "x"), http.StatusOK, 1)
	foreignRequest := strings.Replace(upgradeRequest, "\r\n", "\r\nOrigin: https://example.com\r\n", 1)
	if statusCode, _ := refused.sendRequest(foreignRequest); statusCode != http.StatusForbidden {
		t.Errorf("status for a foreign origin = %d, expected 403", statusCode)
	}
}

func TestLoadBalancerSendsItsPROXYHeaderOnHealthChecks(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "secrets")
	requireNoError(t, auth.Generate(directory, nil))
	token, err := os.ReadFile(filepath.Join(directory, "client", "token"))
	requireNoError(t, err)
	for name, options := range map[string]devcluster.Options{"node": {Combined: 1}, "host": {Hosts: 1, Cores: 1}} {
		t.Run(name, func(t *testing.T) {
			options.Replicas, options.Shards, options.Credentials = 1, 4, directory
			options.NodeArguments = []string{"--proxy-protocol"}
			gateway := devclustertest.Start(t, options).Nodes[0]
			_, adminPort, _ := net.SplitHostPort(gateway.AdminAddress)
			replacer := strings.NewReplacer("GATEWAY", getWebAddress(gateway), "ADMIN_PORT", adminPort)
			dial := startProxy(t, replacer.Replace(haproxyCheckConfig), "haproxy", "-f")
			for deadline := time.Now().Add(proxyTimeout); !dial().hasPassedHealthCheck(); {
				if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
					t.Fatalf("no health check has passed within %s", proxyTimeout)
				}
			}
			// HAProxy keeps one TLS connection to the gateway for both requests.
			c, bearer := dial(), strings.TrimSpace(string(token))
			c.expectResponse(formatRequest("trip", "x", "Authorization: Bearer "+bearer), http.StatusOK, 1)
			c.expectMQTT(bearer)
		})
	}
}

func (c *rawClient) hasPassedHealthCheck() bool {
	defer c.conn.Close()
	_, err := io.WriteString(c.conn, "GET /statistics;csv HTTP/1.1\r\nHost: proxy\r\n\r\n")
	requireNoError(c.t, err)
	response, err := http.ReadResponse(c.reader, nil)
	requireNoError(c.t, err)
	defer response.Body.Close()
	table, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	return strings.Contains(string(table), ",L7OK,")
}
