package httppublish

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func formatRead(topic string, fields ...string) string {
	return "GET /retained/" + topic + " HTTP/1.1\r\n" + strings.Join(append(fields, "Host: gateway"), "\r\n") + "\r\n\r\n"
}

// expectStatus returns the header and the body of the response.
func (c *rawClient) expectStatus(text string, expectedStatusCode int) (http.Header, string) {
	c.t.Helper()
	_, _ = io.WriteString(c.conn, text) // The read reports a broken connection.
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatalf("response to %.100q: %v", text, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatusCode {
		c.t.Fatalf("%.100q: status %d, body %q, error %v, expected status %d",
			text, response.StatusCode, body, err, expectedStatusCode)
	}
	return response.Header, string(body)
}

func TestConditionalPublishAndRead(t *testing.T) {
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).FindNodes(devcluster.RoleEgress)[0]
	c := dialGateway(t, node, nil)
	const target = "trip?retain=true&expiry=1h"
	c.expectStatus(formatRead("trip"), 404)
	c.expectStatus(formatRequest(target, "x", `If-Match: "1:1"`), 412)

	claim := formatRequest(target, "ann", "If-None-Match: *", "Idempotency-Key: ann", "Content-Type: text/html")
	lostClaim := formatRequest(target, "bob", "If-None-Match: *", "Idempotency-Key: bob")
	header, body := c.expectStatus(claim, 200)
	tag := header.Get("ETag")
	if !strings.Contains(body, `"position":`+tag+`,"sequence":1,"expected_retained":"none"`) {
		t.Errorf("body = %s, expected the position %s and the condition", body, tag)
	}
	if header, _ = c.expectStatus(lostClaim, 412); header.Get("ETag") != tag {
		t.Errorf("ETag of the conflict = %q, expected %q", header.Get("ETag"), tag)
	}
	header, body = c.expectStatus(formatRead("trip"), 200)
	isSandboxed := strings.HasPrefix(header.Get("Content-Security-Policy"), "sandbox")
	if body != "ann" || header.Get("ETag") != tag || header.Get("Content-Type") != "text/html" || !isSandboxed {
		t.Errorf("read %q with header %v, expected sandboxed text/html with ETag %s", body, header, tag)
	}
	message := expectPayloads(t, node, "trip", "ann")
	_, hasCondition := message.Headers.Get("$expected_retained")
	if expiry, _ := message.Headers.Get("$message_expiry"); expiry != "3600" || hasCondition {
		t.Errorf("expiry = %q, hasCondition = %t, expected 3600 and false", expiry, hasCondition)
	}

	// Each key keeps its outcome after the removal.
	c.expectResponse(formatRequest(target, "", "If-Match: "+tag), 200, 2)
	c.expectResponse(claim, 200, 1)
	c.expectResponse(lostClaim, 412, 0)
	c.expectResponse(formatRequest(target, "bob", "If-Match: "+tag, "Idempotency-Key: bob"), 422, 0)
	c.expectStatus(formatRead("trip"), 404)

	for request, expectedStatusCode := range map[string]int{
		formatRequest("trip", "x", "If-None-Match: *"):                   400,
		formatRequest(target, "x", "If-None-Match: *", "If-Match: "+tag): 400,
		formatRequest("trip?expiry=15", "x"):                             400,
		formatRequest("trip?expiry=0s", "x"):                             400,
		formatRead("trip/+"):                                             400,
		formatRead("trip?x"):                                             400,
		formatRead("trip", "Origin: https://app.example.com"):            403,
		"GET /retained/trip HTTP/1.1\r\nHost: example.com:7403\r\n\r\n":  403,
		"POST /retained/trip HTTP/1.1\r\nHost: gateway\r\n\r\n":          405,
	} {
		dialGateway(t, node, nil).expectResponse(request, expectedStatusCode, 0)
	}
}

func TestReadEvaluatesPreconditions(t *testing.T) {
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).FindNodes(devcluster.RoleEgress)[0]
	c := dialGateway(t, node, nil)
	header, _ := c.expectStatus(formatRequest("trip?retain=true", "ann"), 200)
	tag := header.Get("ETag")
	for field, expectedStatusCode := range map[string]int{
		"If-None-Match: " + tag: 304, `If-None-Match: "1:1", W/` + tag: 304, "If-None-Match: *": 304,
		`If-None-Match: "1:1"`: 200, "If-Modified-Since: Thu, 01 Jan 2026 00:00:00 GMT": 200,
		"If-Match: " + tag: 200, "If-Match: W/" + tag: 412,
	} {
		if header, _ = c.expectStatus(formatRead("trip", field), expectedStatusCode); header.Get("ETag") != tag {
			t.Errorf("the ETag for %q is %q, expected %q", field, header.Get("ETag"), tag)
		}
	}
	c.expectStatus(formatRead("absent", "If-None-Match: *"), 404)
	_, _ = io.WriteString(c.conn, strings.Replace(formatRead("trip"), "GET", "HEAD", 1))
	response, err := http.ReadResponse(c.reader, &http.Request{Method: http.MethodHead})
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK || response.ContentLength != 3 {
		t.Errorf("HEAD has status %d and %d bytes, expected 200 and 3", response.StatusCode, response.ContentLength)
	}
	c.expectStatus(formatRead("trip"), 200)
}
