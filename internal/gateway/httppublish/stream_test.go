package httppublish

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func formatGet(target string, fields ...string) string {
	return "GET " + target + " HTTP/1.1\r\n" + strings.Join(append(fields, "Host: gateway"), "\r\n") + "\r\n\r\n"
}

type streamLine struct{ Type, Payload, Reason, Position string }

// describe returns the payload of a message, the reason of a gap, or else the type.
func (l streamLine) describe() string {
	if l.Type == "message" || l.Type == "gap" {
		return l.Payload + l.Reason
	}
	return l.Type
}

func (c *rawClient) publishTexts(topic string, texts ...string) (lastPosition string) {
	c.t.Helper()
	for _, text := range texts {
		statusCode, line := c.sendRequest(formatRequest(topic, text))
		if lastPosition = line.Position; statusCode != http.StatusOK {
			c.t.Fatalf("publish: status %d with %+v", statusCode, line)
		}
	}
	return lastPosition
}

func (c *rawClient) expectHistory(request, expected string) {
	c.t.Helper()
	_, body := c.expectStatus(request, http.StatusOK)
	var items []string
	for text := range strings.Lines(body) {
		var line streamLine
		requireNoError(c.t, json.Unmarshal([]byte(text), &line))
		items = append(items, line.describe())
	}
	if actual := strings.Join(items, " "); actual != expected {
		c.t.Errorf("%.100q: lines are %.100q, expected %.100q", request, actual, expected)
	}
}

// eventReader reads Server-Sent Events that have at most one line of data.
type eventReader struct {
	t      *testing.T
	body   *bufio.Reader
	lastID string
}

func (c *rawClient) openEvents(request string) *eventReader {
	c.t.Helper()
	_, _ = io.WriteString(c.conn, request)            // The read reports a broken connection.
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // The test closes the connection.
	requireNoError(c.t, err)
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != eventStreamType {
		c.t.Fatalf("%.100q: status %d with header %v, expected events", request, response.StatusCode, response.Header)
	}
	return &eventReader{t: c.t, body: bufio.NewReader(response.Body)}
}

// expectEvents takes "comment" for one, and "EOF" for the end.
func (r *eventReader) expectEvents(expected ...string) *eventReader {
	r.t.Helper()
	for len(expected) > 0 {
		text, err := r.body.ReadString('\n')
		var line streamLine
		switch name, value, _ := strings.Cut(strings.TrimSuffix(text, "\n"), ": "); {
		case err != nil:
			line.Type = err.Error()
		case name == ":" && expected[0] == "comment":
			line.Type = "comment"
		case name == "data":
			requireNoError(r.t, json.Unmarshal([]byte(value), &line))
		case name == "id":
			r.lastID = value
			continue
		default:
			continue
		}
		if line.describe() != expected[0] || (line.Position != "" && line.Position != r.lastID) {
			r.t.Fatalf("event %.100q with ID %q, expected %.100q", text, r.lastID, expected[0])
		}
		expected = expected[1:]
	}
	return r
}

func readMetric(t *testing.T, node *devcluster.Node, name string) float64 {
	t.Helper()
	metrics, err := node.FetchAdminPath(t.Context(), "/metrics")
	requireNoError(t, err)
	match := regexp.MustCompile(`(?m)^hivelane_` + name + `\S* (.*)`).FindSubmatch(metrics)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	requireNoError(t, err)
	return value
}

func waitForMetric(t *testing.T, node *devcluster.Node, name string, isExpected func(value float64) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		value := readMetric(t, node, name)
		if isExpected(value) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("metric %s is still %v", name, value)
		}
	}
}

func TestHistoryOverHTTP(t *testing.T) {
	t.Parallel()
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).Nodes[0]
	c := dialGateway(t, node, nil)
	second := c.publishTexts("trip", "a", "b")
	head := c.publishTexts("trip", "c\nd")
	for query, expected := range map[string]string{
		"trip": "a b c\nd end", "trip?after=&since=&limit=": "a b c\nd end", "trip?since=1h&limit=2": "a b end",
		"trip?after=" + second: "c\nd end", "trip?after=" + head: "end", "trip?since=2999-01-01T00:00:00%2B01:00": "end",
		"unknown": "end", "unknown?after=" + head: "expired end",
	} {
		c.expectHistory(formatGet("/messages/"+query), expected)
	}
	c.expectHistory(formatGet("/messages/trip?limit=1")+formatGet("/messages/trip?after="+second), "a end")
	c.expectHistory("", "c\nd end")
	for request, expectedStatusCode := range map[string]int{
		formatGet("/messages/trip?after=" + head + "0"):          400,
		formatGet("/messages/trip?after=1"):                      400,
		formatGet("/messages/trip?since=5"):                      400,
		formatGet("/messages/trip?limit=0"):                      400,
		formatGet("/messages/trip?limit=1&limit=2"):              400,
		formatGet("/messages/trip?access_token=a"):               400,
		formatGet("/messages/trip/+"):                            400,
		formatGet("/subscribe/trip?after="):                      400,
		formatGet("/subscribe/trip/%23"):                         400,
		formatGet("/subscribe/trip", "Last-Event-ID: x"):         400,
		formatGet("/subscribe/trip?after=" + head + "0"):         400,
		formatGet("/messages/trip", "Origin: https://a.example"): 403,
		formatGet("/subscribe/trip", "Origin: null"):             403,
		"GET /subscribe/a HTTP/1.1\r\nHost: a.example\r\n\r\n":   403,
		"POST /messages/trip HTTP/1.1\r\nHost: a\r\n\r\n":        405,
	} {
		dialGateway(t, node, nil).expectResponse(request, expectedStatusCode, 0)
	}
	waitForMetric(t, node, "subscribed_topics", func(count float64) bool { return count == 0 })
}

func TestLargeResponsesWaitForTheirClients(t *testing.T) {
	t.Parallel()
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).Nodes[0]
	var payloads []string
	for index := range 24 {
		payloads = append(payloads, strings.Repeat(string(rune('a'+index)), wire.MaxPayloadBytes))
	}
	dialGateway(t, node, nil).publishTexts("large?retain=true", payloads...)
	requests := []string{
		formatGet("/messages/large"), formatGet("/messages/large", "Connection: close"),
		"GET /messages/large HTTP/1.0\r\n\r\n", formatGet("/subscribe/large?after=earliest"),
		formatRead("large", "Connection: close"),
	}
	var clients []*rawClient
	for _, request := range requests {
		clients = append(clients, dialGateway(t, node, nil))
		_, err := io.WriteString(clients[len(clients)-1].conn, request)
		requireNoError(t, err)
	}
	waitForMetric(t, node, "deliveries_total", func(count float64) bool { return count >= 4 })
	time.Sleep(200 * time.Millisecond) // Without flow control, the gateway would queue all messages meanwhile.
	waitForMetric(t, node, "deliveries_total", func(count float64) bool { return count < 2*24 })
	for _, c := range clients[:3] {
		c.expectHistory("", strings.Join(payloads, " ")+" end")
	}
	clients[3].openEvents("").expectEvents("subscribed").expectEvents(payloads...)
	if _, body := clients[4].expectStatus("", http.StatusOK); body != payloads[23] {
		t.Errorf("the retained message has %d bytes, expected the last payload", len(body))
	}
}

func TestEventStream(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 2, Replicas: 1, Shards: 4})
	first, second := cluster.FindNode("gateway-0"), cluster.FindNode("gateway-1")
	publisher := dialGateway(t, second, nil)
	idle := dialGateway(t, second, nil).openEvents(formatGet("/subscribe/idle")).expectEvents("subscribed")
	publisher.publishTexts("trip", "before")
	events := dialGateway(t, first, nil).openEvents(formatGet("/subscribe/trip")).expectEvents("subscribed")
	requireNoError(t, first.Terminate(t.Context()))
	// Some libraries take the last ID from each event alone.
	events.lastID = ""
	events.expectEvents("error", "EOF")

	publisher.publishTexts("trip", "a\n\nid: 1:1\ndata: {}\r\n", "b")
	resumed := dialGateway(t, second, nil)
	resumed.openEvents(formatGet("/subscribe/trip?after=earliest", "Last-Event-ID: "+events.lastID)).
		expectEvents("subscribed", "a\n\nid: 1:1\ndata: {}\r\n", "b")
	requireNoError(t, resumed.conn.Close())
	waitForMetric(t, second, "subscriptions", func(count float64) bool { return count == 1 })
	waitForMetric(t, second, "event_streams_total", func(count float64) bool { return count == 2 })
	idle.expectEvents("comment")

	// An EventSource must get a 200 while the shard is unavailable, or it would not try again.
	requireNoError(t, cluster.FindNode("broker-0").Kill())
	plain := dialGateway(t, second, nil)
	_, _ = io.WriteString(plain.conn, formatGet("/subscribe/other")) // The read reports a broken connection.
	dialGateway(t, second, nil).openEvents(formatGet("/subscribe/other", "Accept: "+eventStreamType)).
		expectEvents("error", "EOF")
	plain.expectResponse("", http.StatusServiceUnavailable, 0)
	for _, start := range []string{"earliest", events.lastID} {
		failure := dialGateway(t, second, nil).openEvents(formatGet("/subscribe/a?after="+start, "Accept: "+eventStreamType))
		if failure.expectEvents("error", "EOF"); failure.lastID != start {
			t.Errorf("the error event has the ID %q, expected the request's %q", failure.lastID, start)
		}
	}
}

func TestLatestOnlyEventStream(t *testing.T) {
	t.Parallel()
	gateway := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}).Nodes[0]
	publisher, path := dialGateway(t, gateway, nil), "/subscribe/location?delivery=latest"
	publisher.publishTexts("location", "a", "b")
	reader := dialGateway(t, gateway, nil)
	events := reader.openEvents(formatGet(path)).expectEvents("subscribed", "b")
	publisher.publishTexts("location", "c")
	events.expectEvents("c")

	// These exceed the buffers of both sockets, and the client reads none of them.
	publisher.publishTexts("location", slices.Repeat([]string{strings.Repeat("x", 200<<10)}, 100)...)
	publisher.publishTexts("location", "d")
	dialGateway(t, gateway, nil).openEvents(formatGet(path, "Last-Event-ID: "+events.lastID)).
		expectEvents("subscribed", "d")
	go func() { _, _ = io.Copy(io.Discard, reader.conn) }() // It ends with the connection.
	waitForMetric(t, gateway, "skipped_messages_total", func(count float64) bool { return count > 150 })

	for _, query := range []string{"delivery=newest", "delivery=latest&after=earliest"} {
		dialGateway(t, gateway, nil).expectStatus(formatGet("/subscribe/location?"+query), http.StatusBadRequest)
	}
}

func TestStreamsPassProxiesWithoutDelay(t *testing.T) {
	t.Parallel()
	gateway := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}).Nodes[0]
	nginxArguments := []string{"nginx", "-e", "stderr", "-c"}
	for index, proxy := range []struct {
		config    string
		arguments []string
	}{
		{nginxConfig, nginxArguments},
		{strings.Replace(nginxConfig, "proxy_http_version 1.1", "proxy_http_version 1.0", 1), nginxArguments},
		{haproxyPoolConfig, []string{"haproxy", "-f"}},
	} {
		config, topic := strings.ReplaceAll(proxy.config, "GATEWAY", getWebAddress(gateway)), fmt.Sprint("trip/", index)
		dial := startProxy(t, config, proxy.arguments[0], proxy.arguments[1:]...)
		c := dial()
		c.publishTexts(topic, "a")
		events := dial().openEvents(formatGet("/subscribe/" + topic)).expectEvents("subscribed")
		for _, payload := range []string{"b", "c"} {
			c.publishTexts(topic, payload)
			events.expectEvents(payload)
			c.expectHistory(formatGet("/messages/"+topic+"?limit=2"), "a b end")
		}
	}
}
