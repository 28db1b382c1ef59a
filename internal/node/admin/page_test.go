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
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/wire"
)

const markupName = `<img src=x onerror="document.title='injected'">`

// isReadable holds if the page neither scrolls sideways nor cuts off any text.
const isReadable = `document.documentElement.scrollWidth <= innerWidth && ` +
	`[...document.querySelectorAll("td, li, .card > *, .machine > *")].every((element) => element.scrollWidth <= element.clientWidth + 1)`

func buildTestOverview(brokerCount, gatewayCount, nodesPerMachine int) *Overview {
	random := rand.New(rand.NewPCG(1, 2))
	status := &control.Status{Summary: problem.NewSummary(), ShardCount: 1024}
	for index := range brokerCount + gatewayCount {
		info := wire.NodeInfo{Name: fmt.Sprint("broker-", index), Roles: wire.RoleBroker, Machine: fmt.Sprint("machine-", index/nodesPerMachine)}
		if index >= brokerCount {
			info.Name, info.Roles = fmt.Sprint("gateway-", index-brokerCount), wire.RoleIngress|wire.RoleEgress
		}
		status.Nodes = append(status.Nodes, control.NewNodeStatus(info))
	}
	return buildOverview(status, func(node *control.NodeStatus, activity *Activity) error {
		activity.Traffic = Traffic{LeaderCount: 17, MemoryBytes: 3 << 30, MemoryLimitBytes: 12 << 30}
		if !node.HasRole(wire.RoleBroker) {
			activity.Traffic = Traffic{PublishesPerSecond: 1500, DeliveriesPerSecond: 4000, ConnectionCount: 3000}
			activity.DeliveredTopics = []telemetry.Load{
				{Name: markupName, MessageCount: 900, ByteCount: 180_000},
				{Name: "city/san-francisco/driver/0123456789abcdef0123456789abcdef/location", MessageCount: 9, ByteCount: 1800},
			}
		}
		activity.CPUCores = random.Float64()
		return nil
	})
}

// openTestPage serves the overview in current. While that is nil, requests hang.
func openTestPage(t *testing.T, current *atomic.Pointer[Overview]) *browsertest.Page {
	config := newTestConfig()
	config.GetOverview = func(ctx context.Context) (*Overview, error) {
		for ticks := time.Tick(20 * time.Millisecond); ; <-ticks {
			if overview := current.Load(); overview != nil || ctx.Err() != nil {
				return overview, ctx.Err()
			}
		}
	}
	config.GetHealth = func(context.Context) (*problem.Summary, error) { return &current.Load().Summary, nil }
	server := httptest.NewServer(NewHandler(config))
	t.Cleanup(server.Close)
	page := browsertest.OpenPage(t, server.URL)
	page.WaitUntil(`document.querySelector("#health").textContent === "Healthy"`)
	return page
}

func TestPageShowsFailover(t *testing.T) {
	tests := []struct {
		name                                       string
		brokerCount, gatewayCount, nodesPerMachine int
		nodeSelector                               string
	}{
		{"5 nodes", 3, 2, 1, ".card"},
		{"60 hosts with 1020 nodes", 68, 952, 17, ".square"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var current atomic.Pointer[Overview]
			healthy := buildTestOverview(test.brokerCount, test.gatewayCount, test.nodesPerMachine)
			current.Store(healthy)
			page := openTestPage(t, &current)
			page.ExpectValues(map[string]string{
				`document.querySelectorAll("` + test.nodeSelector + `").length`: fmt.Sprint(len(healthy.Nodes)),
				`document.querySelector("#delivered-topics td").textContent`:    markupName,
				`document.querySelectorAll("img").length`:                       "0",
				isReadable: "true",
				`document.documentElement.scrollHeight < 1.5 * innerHeight`: "true",
			})

			failed := *healthy
			failed.Summary = problem.NewSummary(problem.New(problem.ShardsUnavailable,
				"19 shards are unavailable and have unreachable replicas on broker-1; restore those processes, "+
					"restart them with their data directories, or give up their replicas with `hivelane recover broker-1`"))
			failed.Events = []control.Event{{Time: time.Now(), Severity: problem.Warning, Text: markupName}}
			failed.Nodes = slices.Clone(healthy.Nodes)
			failed.Nodes[1].Error, failed.Nodes[1].Traffic = "no answer", Traffic{}
			current.Store(&failed)
			page.WaitUntil(`document.querySelector(".card.failed strong")?.textContent === "broker-1"`)
			page.SaveScreenshot("failover")
			page.SetViewport(390, 844)
			page.ExpectValues(map[string]string{
				`document.title`: "Critical – Hivelane",
				`document.querySelector("#events bdi").textContent`:                                       markupName,
				`document.querySelector("#problems li").getBoundingClientRect().bottom < innerHeight / 2`: "true",
				`document.querySelector("#events").getBoundingClientRect().bottom < innerHeight`:          "true",
				isReadable: "true",
			})
			page.SaveScreenshot("phone")
		})
	}
}

func TestPageKeepsASelectionAndShowsMissingData(t *testing.T) {
	t.Parallel()
	var current atomic.Pointer[Overview]
	first := buildTestOverview(3, 2, 1)
	current.Store(first)
	page := openTestPage(t, &current)
	page.Evaluate(`getSelection().selectAllChildren(document.querySelector("#delivered-topics td"))`)

	current.Store(nil)
	page.WaitUntil(`document.querySelector("#health").textContent === "No data" && document.body.innerText.includes("out of date")`)
	second := *first
	second.DeliveredTopics = []telemetry.Load{{Name: "another", MessageCount: 1}}
	current.Store(&second)
	page.WaitUntil(`!document.body.classList.contains("stale")`)
	page.ExpectValues(map[string]string{
		`getSelection()`: markupName,
		`document.querySelector("#throughput-chart path.series-0").getAttribute("d").match(/M/g).length >= 2`: "true",
		`document.querySelector("#throughput-chart .y-axis").textContent`:                                     "8K/s4K/s0/s",
	})
	page.Evaluate(`getSelection().empty()`)
	page.WaitUntil(`document.querySelector("#delivered-topics td").textContent === "another"`)

	page.Evaluate(`Object.defineProperty(document, "hidden", { value: true })`)
	page.WaitUntil(`document.body.classList.contains("stale")`)
	current.Store(&Overview{Summary: problem.NewSummary(problem.New(problem.ShardsUnderReplicated, "a replica is missing"))})
	page.WaitUntil(`document.title === "Degraded – Hivelane"`)
}

func TestPageRepeatsARequestThatHangs(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	config := newTestConfig()
	config.GetOverview = func(ctx context.Context) (*Overview, error) {
		overview := buildTestOverview(3, 2, 1)
		overview.Nodes[0].AdminAddress = "10.0.0.1:7401"
		if requestCount.Add(1) == 2 {
			// A host has passed this request to a node that is paused for 10 s.
			select {
			case <-ctx.Done():
			case <-time.After(10 * time.Second):
			}
			overview.Total.DeliveriesPerSecond = 1e6
		}
		return overview, nil
	}
	server := httptest.NewServer(NewHandler(config))
	t.Cleanup(server.Close)
	page := browsertest.OpenPage(t, server.URL)
	page.WaitUntil(`document.querySelector("#stale-notice a")?.href === "http://10.0.0.1:7401/"`)
	page.SaveScreenshot("stale")
	page.WaitUntil(`!document.body.classList.contains("stale")`)
	page.ExpectValues(map[string]string{`document.querySelector("#throughput-chart .y-axis").textContent`: "8K/s4K/s0/s"})
}

func TestPageShowsTheNodesError(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.GetOverview = func(context.Context) (*Overview, error) { return nil, errors.New("the node is shutting down") }
	server := httptest.NewServer(NewHandler(config))
	t.Cleanup(server.Close)
	browsertest.OpenPage(t, server.URL).WaitUntil(`document.body.classList.contains("stale") && document.body.innerText.includes("shutting down")`)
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

func TestRepeatedSearchLoadsTheViewAgain(t *testing.T) {
	t.Parallel()
	var current atomic.Pointer[Overview]
	current.Store(buildTestOverview(3, 2, 1))
	page := openTestPage(t, &current)
	for range 2 {
		page.Evaluate(`(document.querySelector("#detail-state").textContent = "", ` +
			`document.querySelector("#search-text").value = "trip/42", ` +
			`document.querySelector("#search").requestSubmit())`)
		page.WaitUntil(`document.querySelector("#detail-state").textContent.startsWith("As of")`)
	}
}
