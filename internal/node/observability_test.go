package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// hotTopic would reverse a terminal's line and run a script if it were not shown as text.
const hotTopic = "surge/<img src=x onerror=alert(1)>\u202e2J"

// startTraffic publishes to hotTopic, and a tenth as often to another topic, until the test ends.
func startTraffic(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	conn, err := client.Connect(newTestContext(t), cluster.GetClientAddresses(devcluster.RoleIngress), client.WithName("pricing"))
	requireSuccess(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Subscribe(t.Context(), hotTopic, client.WithHandler(func(client.Message, error) {}))
	requireSuccess(t, err)
	var publisher sync.WaitGroup
	t.Cleanup(publisher.Wait)
	publisher.Go(func() {
		for index, ticks := 0, time.Tick(2*time.Millisecond); t.Context().Err() == nil; index++ {
			<-ticks
			topic := hotTopic
			if index%10 == 0 {
				topic = "trip/42"
			}
			if _, err := conn.Publish(context.WithoutCancel(t.Context()), topic, []byte("payload")); err != nil {
				t.Errorf("publish: %v", err)
				return
			}
		}
	})
}

// readHostMetrics returns the metrics of a host with a consumer group.
func readHostMetrics(t *testing.T) string {
	cluster := devclustertest.Start(t, devcluster.Options{Hosts: 1, Replicas: 1})
	conn, err := client.Connect(newTestContext(t), cluster.GetClientAddresses(devcluster.RoleEgress))
	requireSuccess(t, err)
	defer conn.Close()
	_, err = conn.JoinGroup(newTestContext(t), "job/+", "workers")
	requireSuccess(t, err)
	var metrics string
	waitUntil(t, "the group's backlog is measured", func() bool {
		_, metrics = fetchURL(cluster.Nodes[0].GetAdminURL() + "/metrics")
		return strings.Contains(metrics, "hivelane_consumer_lag_seconds")
	})
	return metrics
}

func TestObservability(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2})
	startTraffic(t, cluster)
	broker, gateway := cluster.FindNode("broker-0"), cluster.FindNode("gateway-0")
	// A gateway is ready without the catalog, whose list of nodes top also takes from a cache.
	waitUntil(t, "top lists both gateways", func() bool {
		_, output := runCommand(t, "top", "--json", "--admin", broker.AdminAddress)
		return strings.Contains(output, `"name":"gateway-0"`) && strings.Contains(output, `"name":"gateway-1"`)
	})

	t.Run("top finds the load from any node", func(t *testing.T) {
		_, output := runCommand(t, "top", "--json", "--admin", broker.AdminAddress)
		var overview admin.Overview
		requireSuccess(t, json.Unmarshal([]byte(output), &overview))
		if len(overview.Nodes) != 5 || len(overview.PublishedTopics) != 2 || overview.PublishedTopics[0].Name != hotTopic ||
			len(overview.DeliveredTopics) != 1 || len(overview.Publishers) != 1 || !strings.Contains(overview.Publishers[0].Name, "pricing") ||
			overview.Total.LeaderCount != int64(overview.ShardCount) || overview.Total.DeliveriesPerSecond == 0 {
			t.Errorf("unexpected overview: %s", output)
		}
		if _, output := runCommand(t, "top", "--admin", gateway.AdminAddress); !strings.Contains(output, `alert(1)>\u202e2J`) {
			t.Errorf("top does not show the topic with its control character escaped: %q", output)
		}
	})

	t.Run("alerts, Grafana and docs use existing metrics", func(t *testing.T) {
		_, brokerMetrics := fetchURL(broker.GetAdminURL() + "/metrics")
		_, gatewayMetrics := fetchURL(gateway.GetAdminURL() + "/metrics")
		exposition := brokerMetrics + gatewayMetrics + readCredentialMetrics(t) + readHostMetrics(t)
		if strings.Contains(exposition, "surge") {
			t.Error("a metric has a topic name in a label")
		}
		for _, path := range []string{"deploy/monitoring/alerts.yml", "deploy/monitoring/grafana-dashboard.json", "docs/runbook.md"} {
			text, err := os.ReadFile("../../" + path)
			requireSuccess(t, err)
			for _, name := range regexp.MustCompile(`hivelane_[a-z_]+`).FindAllString(string(text), -1) {
				if !strings.Contains(exposition, " "+name+" ") && !strings.Contains(exposition, "\n"+name+"{") {
					t.Errorf("%s uses %s, which no node exports", path, name)
				}
			}
		}
	})

	t.Run("a resume adds no latency sample", func(t *testing.T) {
		const messageCount, series = 64, `hivelane_latency_seconds_count{stage="delivery"} `
		idle := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).Nodes[0]
		conn, err := client.Connect(newTestContext(t), []string{idle.ClientAddress})
		requireSuccess(t, err)
		defer conn.Close()
		first, err := conn.Publish(t.Context(), "trip/1", nil)
		requireSuccess(t, err)
		for range messageCount {
			_, err := conn.Publish(t.Context(), "trip/1", nil)
			requireSuccess(t, err)
		}
		expectOutput(t, 0, "", "sub", "trip/1", "--after", first.String(), fmt.Sprint("--count=", messageCount), "--server", idle.ClientAddress)
		_, metrics := fetchURL(idle.GetAdminURL() + "/metrics")
		if !strings.Contains(metrics, series+"0\n") || !strings.Contains(metrics, fmt.Sprintln("hivelane_deliveries_total", messageCount)) {
			t.Errorf("expected %d deliveries and no latency sample in:\n%s", messageCount, metrics)
		}
	})

	t.Run("the live page shows a failover", func(t *testing.T) {
		page := browsertest.OpenPage(t, gateway.GetAdminURL())
		page.WaitUntil(`document.querySelector("#delivered-topics").textContent.includes("<img src=x")`)
		requireSuccess(t, broker.Kill())
		page.WaitUntil(`document.querySelector(".card.failed strong")?.textContent === "broker-0"`)
		page.WaitUntil(`/leadership of \d+ shards? moved/.test(document.querySelector("#events").textContent)`)
		if page.Evaluate(`/NaN|undefined/.test(document.body.innerText)`) != "false" {
			t.Errorf("the page reads a field that the node does not send:\n%s", page.Evaluate("document.body.innerText"))
		}
	})
}

// readCredentialMetrics returns the metrics that only a node with credentials has.
func readCredentialMetrics(t *testing.T) string {
	directory := t.TempDir()
	requireSuccess(t, auth.Generate(directory, nil))
	credentials, err := auth.Load(t.Context(), auth.Config{Directory: filepath.Join(directory, auth.NodeDirectory)})
	requireSuccess(t, err)
	registry, response := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(credentialCollector{&node{credentials: *credentials}})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return response.Body.String()
}
