package httppublish

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func getWebAddress(node *devcluster.Node) string { return strings.Split(node.WebSocketURL, "/")[2] }

type outcomeLine struct {
	Outcome, Position, Error string
	Sequence                 uint64
	mayBeDuplicate           bool
}

// rawClient sends requests on exactly one connection.
type rawClient struct {
	t      *testing.T
	conn   net.Conn
	reader *bufio.Reader
}

func dialGateway(t *testing.T, node *devcluster.Node, config *tls.Config) *rawClient {
	conn, err := net.Dial("tcp", getWebAddress(node))
	if err != nil {
		t.Fatal(err)
	}
	if config != nil {
		conn = tls.Client(conn, config)
	}
	return newRawClient(t, conn)
}

func newRawClient(t *testing.T, conn net.Conn) *rawClient {
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return &rawClient{t, conn, bufio.NewReader(conn)}
}

func formatRequest(topic, body string, fields ...string) string {
	fields = append(fields, fmt.Sprint("Content-Length: ", len(body)))
	return "POST /publish/" + topic + " HTTP/1.1\r\nHost: gateway\r\n" + strings.Join(fields, "\r\n") + "\r\n\r\n" + body
}

func (c *rawClient) sendRequest(text string) (statusCode int, line outcomeLine) {
	c.t.Helper()
	if _, err := io.WriteString(c.conn, text); err != nil {
		c.t.Error(err)
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Errorf("response to %.100q: %v", text, err)
		return 0, line
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&line)
	line.mayBeDuplicate = response.Header.Get("Hivelane-Deduplication") == "incomplete"
	return response.StatusCode, line
}

func (c *rawClient) expectResponse(text string, expectedStatusCode int, expectedSequence uint64) {
	c.t.Helper()
	statusCode, line := c.sendRequest(text)
	isRefused := line.Outcome == "refused" && line.Error != ""
	if statusCode != expectedStatusCode || line.Sequence != expectedSequence || isRefused != (statusCode >= http.StatusBadRequest) {
		c.t.Errorf("%.100q: status %d with %+v, expected %d with sequence %d", text, statusCode, line, expectedStatusCode, expectedSequence)
	}
}

func expectPayloads(t *testing.T, node *devcluster.Node, topic string, expected ...string) (last client.Message) {
	t.Helper()
	conn, err := client.Connect(t.Context(), []string{node.ClientAddress})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	subscription, err := conn.Subscribe(t.Context(), topic, client.WithEarliest())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for message, err := range subscription.ReceiveMessages(ctx) {
		if err != nil || string(message.Payload) != expected[0] {
			t.Fatalf("received %.40q and error %v, expected %.40q", message.Payload, err, expected[0])
		}
		if expected = expected[1:]; len(expected) == 0 {
			return message
		}
	}
	t.Fatalf("the subscription ended before %.40q", expected[0])
	return last
}

func TestPublishOverHTTP(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, NodeArguments: []string{"--websocket-origin=https://app.example.com"}})
	first, second := cluster.FindNode("gateway-0"), cluster.FindNode("gateway-1")
	const chunked = "POST /publish/a/%C3%A9 HTTP/1.1\r\nHost: gateway\r\nTransfer-Encoding: chunked\r\n\r\n"
	largest := strings.Repeat("x", wire.MaxPayloadBytes)

	c := dialGateway(t, first, nil)
	c.expectResponse(formatRequest("a/é", "keyed", "Idempotency-Key: 1"), 200, 1)
	dialGateway(t, second, nil).expectResponse(formatRequest("a/é", "keyed", "Idempotency-Key: 1"), 200, 1)
	c.expectResponse(formatRequest("a/é", "keyed", "Idempotency-Key: 1", "Traceparent: retry"), 200, 1)
	c.expectResponse(formatRequest("a/é?retain=true", "keyed", "Idempotency-Key: 1"), 422, 0)
	for index := range 10 {
		c.expectResponse(formatRequest("a/é", fmt.Sprint(index), "Idempotency-Key: 1"), 422, 0)
	}
	c.expectResponse(formatRequest("a/é", "")+"\r\n"+formatRequest("a/é", "pipelined"), 200, 2)
	c.expectResponse("", 200, 3)
	c.expectResponse(chunked+"2;x=y\r\n\r\n\r\n3\r\nabc\r\n0\r\nTrailer-Field: 1\r\n\r\n", 200, 4)
	c.expectResponse(formatRequest("b/%C2%85?retain=true", ""), 200, 1)
	chunkedToInvalidName := strings.Replace(chunked, "a/%C3%A9", "b/%C2%85?retain=true", 1)
	c.expectResponse(chunkedToInvalidName+"0\r\n\r\n", 200, 2)
	dialGateway(t, first, nil).expectResponse(chunkedToInvalidName+"1\r\nx\r\n0\r\n\r\n", 400, 0)
	c.expectResponse(strings.TrimSuffix(formatRequest("a/é", largest, "Expect: 100-continue"), largest), 100, 0)
	c.expectResponse(largest, 200, 5)
	for request, expectedStatusCode := range map[string]int{
		formatRequest("a/é", "x", "Origin: https://other.example.com"): 403,
		formatRequest("a/é", "x", "Origin: http://localhost:8080"):     403,
		formatRequest("a/é", "x", "Origin: null"):                      403,
		formatRequest("a/é", "x", "Idempotency-Key:"):                  400,
		formatRequest("a/é", "x", "Content-Length: 2"):                 400,
		formatRequest("a/é", "x", "Name: "+largest[:maxHeaderBytes]):   431,
		formatRequest("a/é?b", "x"):                                    400,
		formatRequest("a/+", "x"):                                      400,
		formatRequest("$hivelane/gap", "x"):                            400,
		chunked + "z\r\n":                                              400,
		chunked + "1\r\nabc0\r\n\r\n":                                  400,
		chunked + "fffffff\r\n":                                        413,
		formatRequest("a/é", "x", "Content-Encoding: gzip"):            415,
		formatRequest("a/é", strings.Repeat(largest, 16)):              413,
		"POST /publish/a HTTP/1.1\n\nPOST /publish/a HTTP/1.1\r\n\r\n": 400,
		"\x16\x03\x01": 400,
		"POST /publish/a HTTP/1.1\r\nHost: a\r\nContent-Length: 9999999\r\n\r\n":            413,
		"PUT /publish/a HTTP/1.1\r\nHost: a\r\n\r\n":                                        405,
		"GET /publish/a HTTP/1.1\r\nHost: a\r\n\r\n":                                        405,
		"POST /a HTTP/1.1\r\nHost: a\r\n\r\n":                                               404,
		"OPTIONS /publish/a HTTP/1.1\r\nHost: a\r\nOrigin: https://app.example.com\r\n\r\n": 204,
	} {
		dialGateway(t, first, nil).expectResponse(request, expectedStatusCode, 0)
	}
	const date = "Sat, 29 Oct 1994 19:43:31 GMT"
	for _, condition := range []string{
		`If-Match: W/"1:1"`, `If-Match: "1:1", "1:2"`, "If-Match: 1:1", "If-Match: *", `if-none-match: "1:1"`,
		"If-Match:", "If-Unmodified-Since: " + date,
		"If-Modified-Since: " + date, `If-Range: "1:1"`, `If: (["1:1"])`,
	} {
		dialGateway(t, first, nil).expectResponse(formatRequest("a/é?retain=true", "x", condition), 400, 0)
	}
	c.expectResponse(formatRequest("a/é", "page", "Origin: https://app.example.com"), 200, 6)
	expectPayloads(t, second, "a/é", "keyed", "", "pipelined", "\r\nabc", largest, "page")

	c.expectResponse(formatRequest("traced", "{}", "Content-Type: text/json", "traceparent: 00-1", "Cookie: a"), 200, 1)
	headers := maps.Collect(expectPayloads(t, second, "traced", "{}").Headers.All())
	expected := map[string]string{"$content_type": "text/json", "traceparent": "00-1"}
	if !maps.Equal(headers, expected) {
		t.Errorf("headers = %q, expected %q", headers, expected)
	}

	// Each topic's sequences show that the failover loses and repeats nothing.
	var publishers sync.WaitGroup
	for index := range 16 {
		c := dialGateway(t, first, nil)
		publishers.Go(func() {
			for sequence := uint64(1); sequence <= 100; sequence++ {
				c.expectResponse(formatRequest(fmt.Sprint("failover/", index), "x"), 200, sequence)
				if index == 0 && sequence == 20 {
					_ = cluster.FindNode("broker-0").Kill()
				}
			}
		})
	}
	publishers.Wait()
}

func TestTokensApplyToEachRequest(t *testing.T) {
	directory := t.TempDir()
	if err := auth.Generate(directory, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Credentials: directory}).FindNode("gateway-0")
	authority, err := os.ReadFile(filepath.Join(directory, auth.ClientCAPath))
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AppendCertsFromPEM(authority)
	signField := func(subject string, limits auth.Limits) string {
		permissions := auth.Permissions{Publish: []string{"user/{sub}", "shared"}, Limits: limits}
		permissions.Subscribe = []string{"user/{sub}"}
		token, err := auth.SignToken(filepath.Join(directory, auth.SigningKeyPath), auth.TokenRequest{Subject: subject, ExpiresAt: time.Now().Add(time.Hour), Permissions: permissions})
		if err != nil {
			t.Fatal(err)
		}
		return "Authorization: Bearer " + token
	}
	ann, bob := signField("ann", auth.Limits{}), signField("bob", auth.Limits{})

	c := dialGateway(t, gateway, config)
	c.expectResponse(formatRequest("user/ann", "x", ann), 200, 1)
	c.expectResponse(formatRequest("user/bob", "x", ann), 403, 0)
	c.expectResponse(formatRequest("user/ann", "x", bob), 403, 0)
	c.expectResponse(formatRequest("shared", "x", ann, "Idempotency-Key: 1"), 200, 1)
	c.expectResponse(formatRequest("shared", "x", bob, "Idempotency-Key: 1"), 200, 2)
	c.expectResponse(formatRequest("shared", "x", ann, "Idempotency-Key: 1"), 200, 1)
	c.expectResponse(formatRequest("user/ann?retain=true", "x", ann, "If-None-Match: *"), 200, 2)
	c.expectResponse(formatRequest("user/ann?retain=true", "x", bob, "If-None-Match: *"), 403, 0)
	c.expectStatus(formatRead("user/ann", ann), 200)
	c.expectResponse(formatRead("user/ann", bob), 403, 0)
	c.expectResponse(formatRequest("user/ann", "x"), 401, 0)
	dialGateway(t, gateway, config).expectResponse(formatRead("user/ann"), 401, 0)

	c = dialGateway(t, gateway, config)
	limited := formatRequest("user/eve", strings.Repeat("x", 100_000), signField("eve", auth.Limits{BytesPerSecond: 10}))
	c.expectResponse(limited, 200, 1)
	c.expectResponse(formatRead("user/eve", signField("eve", auth.Limits{BytesPerSecond: 10})), 429, 0)
	c.expectResponse(limited, 429, 0)
	dialGateway(t, gateway, config).expectResponse(formatRequest("shared", strings.Repeat("x", wire.MaxPayloadBytes)), 401, 0)

	// Only a request in progress counts against the limit of connections.
	pooled := formatRequest("user/joe", "x", signField("joe", auth.Limits{Connections: 1}))
	first, second := dialGateway(t, gateway, config), dialGateway(t, gateway, config)
	first.expectResponse(pooled, 200, 1)
	second.expectResponse(pooled, 200, 2)
	first.expectResponse(strings.TrimSuffix(pooled, "\r\nx")+"Expect: 100-continue\r\n\r\n", 100, 0)
	second.expectResponse(pooled, 503, 0)
	first.expectResponse("x", 200, 3)

	c = dialGateway(t, gateway, config)
	c.expectResponse(formatRequest("user/bob", "x", bob), 200, 1)
	ban := exec.Command(devclustertest.BuildBinary(t), "ban", "bob", "--admin", gateway.AdminAddress,
		"--tls-ca", filepath.Join(directory, auth.ClientCAPath), "--admin-token-file", filepath.Join(directory, auth.AdminTokenPath))
	if output, err := ban.CombinedOutput(); err != nil {
		t.Fatalf("ban: %v: %s", err, output)
	}
	if rest, err := io.ReadAll(c.reader); err != nil || len(rest) > 0 {
		t.Errorf("the banned connection ended with %q and error %v, expected a plain close", rest, err)
	}
	dialGateway(t, gateway, config).expectResponse(formatRequest("user/bob", "x", bob), 401, 0)
}

// A request that waited for its shard would instead be refused for the lack of a majority.
func TestIsolatedGatewayRefusesRequestsWithoutWaiting(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 4})
	node := cluster.FindNode("gateway-0")
	requireNoError(t, cluster.FindNode("broker-0").Kill())
	isIsolated := func() bool { return strings.Contains(fmt.Sprint(node.CheckReadiness(t.Context())), "isolated") }
	for deadline := time.Now().Add(time.Minute); !isIsolated(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the gateway is not isolated a minute after its only broker's death")
		}
	}
	for _, request := range []string{formatRequest("trip", "a"), formatRead("trip"), formatGet("/messages/trip")} {
		statusCode, line := dialGateway(t, node, nil).sendRequest(request)
		isRefused := statusCode == http.StatusServiceUnavailable && line.Outcome == "refused"
		if !isRefused || !strings.Contains(line.Error, "isolated") {
			t.Errorf("%.40q: status %d with %+v, expected 503 from an isolated gateway", request, statusCode, line)
		}
	}
}
