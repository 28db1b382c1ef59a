package catalog

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func (n *testNode) waitForBans(expected ...string) {
	n.cluster.t.Helper()
	var latest atomic.Pointer[[]string]
	n.AttachBanListener(func(subjects []string, confirm func()) {
		latest.Store(&subjects)
		confirm()
	})
	waitUntil(n.cluster.t, func() error {
		if subjects := *latest.Load(); !slices.Equal(subjects, expected) {
			return fmt.Errorf("%s has the bans %q, expected %q", n.config.Self.Name, subjects, expected)
		}
		return nil
	})
}

func TestBansReachEveryNodeAndSurviveRestartsWithoutALeader(t *testing.T) {
	c := startTestCluster(t, 3)
	gateway := c.newNode("gateway", wire.RoleEgress).start()
	gateway.waitUntilSettled()
	check := func(method, query string, expectedCode int, expectedText string) {
		t.Helper()
		recorder := httptest.NewRecorder()
		gateway.NewHandler().ServeHTTP(recorder, httptest.NewRequest(method, BansPath+query, nil))
		if recorder.Code != expectedCode || !strings.Contains(recorder.Body.String(), expectedText) {
			t.Fatalf("%s %s = %d %s, expected %d with %s", method, query, recorder.Code, recorder.Body, expectedCode, expectedText)
		}
	}
	check(http.MethodGet, "", http.StatusOK, `"subjects":[]`)
	check(http.MethodPut, "?subject=", http.StatusBadRequest, "must be 1 to 255 bytes")
	for _, subject := range []string{"eve", "ann", "bob"} {
		check(http.MethodPut, "?subject="+subject, http.StatusOK, `"changed":true`)
	}
	check(http.MethodPut, "?subject=eve", http.StatusOK, `"changed":false`)
	check(http.MethodDelete, "?subject=bob", http.StatusOK, `"changed":true`)
	check(http.MethodGet, "", http.StatusOK, `"subjects":["ann","eve"]`)
	for _, node := range append(c.brokers, gateway) {
		node.waitForBans("ann", "eve")
	}

	survivor := c.brokers[1]
	waitUntil(t, func() error {
		saved, _, err := survivor.dataDirectory.loadState()
		if err != nil || saved == nil || !slices.Equal(saved.Bans.Subjects, []string{"ann", "eve"}) {
			return fmt.Errorf("the saved state is %+v: %w", saved, err)
		}
		return nil
	})
	for _, node := range append(c.brokers, gateway) {
		node.kill()
	}
	survivor.start()
	if _, _, err := gateway.start().WaitForCluster(t.Context()); err != nil {
		t.Fatal(err)
	}
	// The gateway starts to serve clients now.
	gateway.AttachBanListener(func(subjects []string, _ func()) {
		if !slices.Equal(subjects, []string{"ann", "eve"}) {
			t.Errorf("the restarted gateway has the bans %q, expected ann and eve", subjects)
		}
	})
}

func TestNewLeaderWaitsForTheGatewaysBeforeItConfirmsABan(t *testing.T) {
	c := startTestCluster(t, 3)
	gateway := c.newNode("gateway", wire.RoleEgress)
	network := newTestNetwork(gateway)
	gateway.start().waitForVoters("broker-0", "broker-1", "broker-2")
	leader, others := c.splitByLeadership()
	for _, other := range others {
		waitUntil(t, func() error {
			if len(other.copyHistory().Gateways) == 0 {
				return fmt.Errorf("%s has no record of the gateway", other.config.Self.Name)
			}
			return nil
		})
		network.breakDirection(gateway, other)
	}
	killedAt := time.Now()
	leader.kill()
	others[0].runQuery(query{Operation: operationBan, Subject: "eve"})
	if elapsed := time.Since(killedAt); elapsed < gatewayMoveTimeout {
		t.Errorf("the ban was confirmed after %s without the gateway, expected at least %s", elapsed, gatewayMoveTimeout)
	}
}

func TestBanNamesTheNodesThatLackIt(t *testing.T) {
	c := startTestCluster(t, 3)
	gateway := c.newNode("gateway", wire.RoleEgress)
	network := newTestNetwork(gateway)
	// The catalog forgets a gateway whose session ends without any report.
	gateway.start().SetNodeReport(&control.NodeReport{Version: "test"})
	gateway.waitForVoters("broker-0", "broker-1", "broker-2")
	waitForUnconfirmedNodes := func(subject string, expected ...string) {
		t.Helper()
		waitUntil(t, func() error {
			var response struct {
				Names       []string `json:"unconfirmed_nodes"`
				IsConfirmed bool     `json:"confirmed"`
			}
			err := c.brokers[0].queryLeader(t.Context(), query{Operation: operationBan, Subject: subject}, &response)
			if err == nil && (!slices.Equal(response.Names, expected) || response.IsConfirmed != (len(expected) == 0)) {
				err = fmt.Errorf("the ban of %s gave %+v, expected no confirmation by %q", subject, response, expected)
			}
			return err
		})
	}
	waitUntil(t, func() error {
		if len(c.brokers[0].copyHistory().Gateways) == 0 {
			return errors.New("the catalog has no record of the gateway")
		}
		return nil
	})
	waitForUnconfirmedNodes("ann")
	for _, node := range append(c.brokers, gateway) {
		if !node.IsBanned("ann") {
			t.Errorf("%s lacks a confirmed ban", node.config.Self.Name)
		}
	}
	// The gateway has the next list, but its event loop has yet to apply it.
	gateway.AttachBanListener(func([]string, func()) {})
	waitForUnconfirmedNodes("bob", "gateway")
	gateway.waitForBans("ann", "bob")
	waitForUnconfirmedNodes("bob")
	for _, broker := range c.brokers {
		network.breakDirection(gateway, broker)
	}
	waitForUnconfirmedNodes("eve", "gateway")
}
