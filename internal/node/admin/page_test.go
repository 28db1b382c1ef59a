package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
)

const markupName = `<img src=x onerror="document.title='injected'">`

func buildTestOverview(brokerCount, gatewayCount, nodesPerMachine int) *Overview {
	random := rand.New(rand.NewPCG(1, 2))
	var nodes []NodeOverview
	var activities []Activity
	for index := range brokerCount + gatewayCount {
		node := NodeOverview{Name: fmt.Sprint("broker-", index), Roles: []string{"broker"}, State: "active"}
		activity := Activity{Traffic: Traffic{LeaderCount: 17, MemoryBytes: 3 << 30, MemoryLimitBytes: 12 << 30}}
		if index >= brokerCount {
			node.Name, node.Roles = fmt.Sprint("gateway-", index-brokerCount), []string{"ingress", "egress"}
			activity.Traffic = Traffic{PublishesPerSecond: 1500, DeliveriesPerSecond: 4000, ConnectionCount: 3000}
			activity.DeliveredTopics = []telemetry.Load{{Name: markupName, MessageCount: 900, ByteCount: 180_000}}
		}
		node.Machine, activity.CPUCores = fmt.Sprint("machine-", index/nodesPerMachine), random.Float64()
		nodes, activities = append(nodes, node), append(activities, activity)
	}
	return buildOverview(Health{Healthy: true, ShardCount: 1024}, nodes, activities)
}

func TestPageShowsFailover(t *testing.T) {
	tests := []struct {
		name                                       string
		brokerCount, gatewayCount, nodesPerMachine int
		nodeSelector                               string
	}{
		{"5 nodes", 3, 2, 1, ".card"},
		{"1000 nodes", 60, 940, 4, ".square"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var current atomic.Pointer[Overview]
			healthy := buildTestOverview(test.brokerCount, test.gatewayCount, test.nodesPerMachine)
			current.Store(healthy)
			config := newTestConfig()
			config.GetOverview = func(context.Context) (*Overview, error) {
				if overview := current.Load(); overview != nil {
					return overview, nil
				}
				return nil, errors.New("the node is shutting down")
			}
			server := httptest.NewServer(NewHandler(config))
			t.Cleanup(server.Close)
			page := browsertest.OpenPage(t, server.URL)

			page.WaitUntil(`document.querySelector("#health").textContent === "Healthy"`)
			for expression, expected := range map[string]string{
				`document.querySelectorAll("` + test.nodeSelector + `").length`: fmt.Sprint(len(healthy.Nodes)),
				`document.querySelector("#delivered-topics td").textContent`:    markupName,
				`document.querySelectorAll("img").length`:                       "0",
				`document.documentElement.scrollWidth <= innerWidth`:            "true",
				`document.documentElement.scrollHeight < 1.5 * innerHeight`:     "true",
			} {
				if actual := page.Evaluate(expression); actual != expected {
					t.Errorf("%s = %q, expected %q", expression, actual, expected)
				}
			}

			degraded := *healthy
			degraded.Health = Health{Problems: []string{"51 shards are under-replicated"}, ShardCount: 1024, UnderReplicatedShardCount: 51}
			degraded.Nodes = slices.Clone(healthy.Nodes)
			degraded.Nodes[1].Error, degraded.Nodes[1].Traffic = "no answer", Traffic{}
			degraded.Nodes[2].LeaderCount += 17
			current.Store(&degraded)
			page.WaitUntil(`document.querySelector(".card.failed strong")?.textContent === "broker-1"`)
			page.WaitUntil(`document.querySelector("#events").textContent.includes("Leadership of 17 shards moved to broker-2")`)
			page.SaveScreenshot("failover")

			current.Store(nil)
			page.WaitUntil(`document.body.classList.contains("stale") && document.body.innerText.includes("shutting down")`)
		})
	}
}

func TestPageAsksForTheAdminToken(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.CheckToken = func(token string) bool { return token == "secret" }
	config.GetOverview = func(context.Context) (*Overview, error) { return buildTestOverview(3, 2, 1), nil }
	server := httptest.NewServer(NewHandler(config))
	t.Cleanup(server.Close)
	page := browsertest.OpenPage(t, server.URL)
	submitToken := func(token string) {
		page.WaitUntil(`document.querySelector("#sign-in").checkVisibility()`)
		page.Evaluate(`(document.querySelector("#token").value = "` + token + `", document.querySelector("#sign-in").requestSubmit())`)
	}
	submitToken("wrong")
	page.WaitUntil(`document.body.innerText.includes("refused that token")`)
	page.SaveScreenshot("sign-in")
	submitToken(" secret ")
	page.WaitUntil(`document.querySelector("#health").textContent === "Healthy" && !document.querySelector("#sign-in").checkVisibility()`)
	page.SaveScreenshot("signed-in")
}
