package httppublish

import (
	"errors"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestUnknownKeyIsReportedAsPossiblyLostAfterARecreation(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 1})
	publish := func(expected bool, fields ...string) (position string) {
		t.Helper()
		// The gateway closes the connections that it had during the outage.
		c := dialGateway(t, cluster.FindNode("gateway-0"), nil)
		statusCode, line := c.sendRequest(formatRequest("trip", "body", fields...))
		if statusCode != http.StatusOK || line.mayBeDuplicate != expected {
			t.Fatalf("%q: status %d with %+v, expected 200 and mayBeDuplicate=%t", fields, statusCode, line, expected)
		}
		return line.Position
	}
	first := publish(false, "Idempotency-Key: kept")
	survivor := cluster.FindNode("broker-0")
	waitUntilStored(t, survivor)
	for _, name := range []string{"broker-1", "broker-2"} {
		if err := cluster.FindNode(name).Kill(); err != nil {
			t.Fatal(err)
		}
	}
	err := errors.Join(cluster.FindNode("broker-1").Start(), cluster.FindNode("broker-2").Start())
	if err = errors.Join(err, cluster.WaitUntilReady(t.Context())); err != nil {
		t.Fatal(err)
	}
	if repeated := publish(false, "Idempotency-Key: kept"); repeated != first {
		t.Errorf("the repetition has the position %s, expected %s", repeated, first)
	}
	publish(true, "Idempotency-Key: unknown")
	publish(false)

	// The first copy of a conditional publish may have won before the loss, so its conflict proves nothing either.
	for _, fields := range [][]string{{"Idempotency-Key: conditional"}, nil} {
		c := dialGateway(t, cluster.FindNode("gateway-0"), nil)
		request := formatRequest("trip?retain=true", "body", append(fields, `If-Match: "`+first+`"`)...)
		statusCode, line := c.sendRequest(request)
		if expected := fields != nil; statusCode != http.StatusPreconditionFailed || line.mayBeDuplicate != expected {
			t.Errorf("%q: status %d with %+v, expected 412 and mayBeDuplicate=%t", fields, statusCode, line, expected)
		}
	}

	// The loss may have taken a retained message of any topic.
	c := dialGateway(t, cluster.FindNode("gateway-0"), nil)
	expectStaleness := func(request string, statusCode int, expected string) {
		t.Helper()
		if header, _ := c.expectStatus(request, statusCode); header.Get("Hivelane-Possibly-Stale") != expected {
			t.Errorf("%.40q has the header %v, expected Hivelane-Possibly-Stale: %s", request, header, expected)
		}
	}
	expectStaleness(formatRead("lease"), 404, "true")
	expectStaleness(formatRequest("lease?retain=true", "ann", "If-None-Match: *", "Idempotency-Key: ann"), 200, "true")
	expectStaleness(formatRead("lease"), 200, "")
}

// waitUntilStored returns once broker has applied a message.
func waitUntilStored(t *testing.T, broker *devcluster.Node) {
	hasMessage := regexp.MustCompile(`broker_retained_bytes\S* [1-9]`)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		metrics, err := broker.FetchAdminPath(t.Context(), "/metrics")
		if hasMessage.Match(metrics) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s has stored no message; the last error is %v", broker.Name, err)
		}
	}
}
