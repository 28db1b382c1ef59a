package catalog

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestAdminAPI(t *testing.T) {
	c := newTestCluster(t, 4)
	for index, zone := range []string{"east", "east", "west", "west"} {
		c.brokers[index].config.Self.Zone = zone
	}
	c.startAll(c.brokers)
	gateway := c.newNode("gateway", wire.RoleEgress).start()
	gateway.waitUntilSettled()
	check := func(method, target, body string, expectedCode int, expectedText string) {
		t.Helper()
		recorder := httptest.NewRecorder()
		gateway.NewHandler().ServeHTTP(recorder, httptest.NewRequest(method, target, strings.NewReader(body)))
		if recorder.Code != expectedCode || !strings.Contains(recorder.Body.String(), expectedText) {
			t.Fatalf("%s %s %s = %d %s, expected %d with %s", method, target, body, recorder.Code, recorder.Body, expectedCode, expectedText)
		}
	}
	check(http.MethodGet, StatusPath, "", http.StatusOK, `"healthy":true`)
	check(http.MethodGet, TopicPath+"?name=trip/42", "", http.StatusOK, `"leader":"broker-`)
	check(http.MethodGet, TopicPath, "", http.StatusBadRequest, "topic")
	check(http.MethodGet, SafeToStopPath+"?node=broker-0&node=gateway", "", http.StatusOK, `"safe":true`)
	check(http.MethodGet, SafeToStopPath+"?zone=east", "", http.StatusOK, `"safe":false`)
	check(http.MethodGet, SafeToStopPath+"?zone=north", "", http.StatusNotFound, `zone "north"`)
	check(http.MethodGet, SafeToStopPath+"?node=absent", "", http.StatusNotFound, `named "absent"`)
	check(http.MethodGet, DrainPath, "", http.StatusMethodNotAllowed, "")
	check(http.MethodPost, DrainPath, `{}`, http.StatusBadRequest, "names no node")
	check(http.MethodPost, RecoverPath, `{"nodes":["broker-0"],"dryrun":true}`, http.StatusBadRequest, "dryrun")

	// The first founder leads the catalog, so draining it also moves that leadership.
	const first = `{"nodes":["broker-0"]}`
	check(http.MethodPost, DrainPath, first, http.StatusOK, "broker-0")
	gateway.waitForVoters("broker-1", "broker-2", "broker-3")
	check(http.MethodGet, StatusPath, "", http.StatusOK, `"state":"drained"`)
	check(http.MethodPost, RemovePath, first, http.StatusConflict, "stop it first")
	check(http.MethodPost, UndrainPath, first, http.StatusOK, "broker-0")
	gateway.waitUntilSettled()

	c.brokers[0].kill()
	check(http.MethodPost, RecoverPath, `{"nodes":["broker-0"],"dry_run":true}`, http.StatusOK, `"applied":false,"repaired_shard_count":24`)
	check(http.MethodPost, RecoverPath, first, http.StatusOK, `"applied":true`)
	gateway.waitUntilSettled()
	check(http.MethodPost, RemovePath, first, http.StatusOK, "broker-0")
	check(http.MethodPost, DrainPath, first, http.StatusNotFound, `named "broker-0"`)
}

func TestRemovalOfABrokerKeepsTheRunningGatewayWithItsName(t *testing.T) {
	c := startTestCluster(t, 4)
	observer, former := c.brokers[0], []string{"broker-3"}
	observer.waitUntilSettled()
	observer.runQuery(query{Operation: operationDrain, Names: former})
	observer.waitForStatus(func(status *control.Status) bool { return status.Nodes[3].State == control.NodeDrained })
	c.brokers[3].kill()
	gateway := c.newNode("gateway", wire.RoleEgress)
	gateway.config.Self.Name = former[0]
	gateway.start()
	observer.waitForStatus(func(status *control.Status) bool { return len(status.Nodes) == 5 })
	observer.runQuery(query{Operation: operationRemove, Names: former})
	status := observer.waitForStatus(func(status *control.Status) bool { return len(status.Nodes) == 4 })
	if kept := status.Nodes[3]; kept.HasRole(wire.RoleBroker) || !kept.Reachable {
		t.Errorf("the remaining node is %+v, expected the running gateway", kept)
	}
}

func TestInterruptedRebuildIsRepeatedWithoutNames(t *testing.T) {
	c := startTestCluster(t, 3)
	for _, broker := range c.brokers {
		checkNoError(t, broker.promiseEpoch(1))
	}
	waitUntil(t, func() error {
		recorder := httptest.NewRecorder()
		c.brokers[0].NewHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, RecoverPath, strings.NewReader(`{"catalog":true}`)))
		if recorder.Code != http.StatusOK {
			return errors.New(recorder.Body.String())
		}
		return nil
	})
	c.brokers[1].waitUntilSettled()
	if count := c.brokers[1].countRecreatedShards(); count != 0 {
		t.Errorf("%d shards were re-created, expected 0", count)
	}
}
