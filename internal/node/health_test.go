package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/browsertest"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// waitForHealth waits until the status from node has the health, and a problem with each of reasons.
func waitForHealth(t *testing.T, node *devcluster.Node, health string, reasons ...problem.Reason) (status control.Status) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the cluster is %s with %q", health, reasons), func() bool {
		status = control.Status{}
		body, err := node.FetchAdminPath(t.Context(), catalog.StatusPath)
		if err != nil || json.Unmarshal(body, &status) != nil || status.Health != health {
			return false
		}
		return !slices.ContainsFunc(reasons, func(reason problem.Reason) bool {
			return !slices.ContainsFunc(status.ProblemDetails, func(found problem.Problem) bool { return found.Reason == reason })
		})
	})
	return status
}

// waitForNodeReports precedes the kill of a gateway, which the catalog forgets if it exits before its first report.
func waitForNodeReports(t *testing.T, nodes []*devcluster.Node) {
	t.Helper()
	waitUntil(t, "every node has reported to the catalog", func() bool {
		listed := waitForHealth(t, nodes[0], "healthy").Nodes
		lacksReport := func(node control.NodeStatus) bool { return node.StartedAt.IsZero() }
		return len(listed) == len(nodes) && !slices.ContainsFunc(listed, lacksReport)
	})
}

func waitForOutput(t *testing.T, pattern string, readOutput func() string) {
	t.Helper()
	waitUntil(t, "the output matches "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(readOutput()) })
}

func TestHealthFollowsGatewaysAndLosses(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, Shards: 16})
	brokers, gateways := cluster.FindNodes(devcluster.RoleBroker), cluster.FindNodes(devcluster.RoleEgress)
	waitForNodeReports(t, cluster.Nodes)
	requireSuccess(t, gateways[0].Terminate(newTestContext(t)))
	requireSuccess(t, gateways[1].Kill())
	status := waitForHealth(t, brokers[0], "critical", problem.NoGateway, problem.GatewayDown)
	if listed := status.Nodes[len(brokers):]; len(listed) != 1 || listed[0].Name != "gateway-1" || listed[0].State != control.NodeDown {
		t.Errorf("the gateways are %+v, expected only the killed one, as down", listed)
	}
	waitForOutput(t, `hivelane_cluster_problems.effect="critical",reason="no_gateway". 1`, func() string {
		_, metrics := fetchURL(brokers[1].GetAdminURL() + "/metrics")
		return metrics
	})
	readEvents := func() string {
		_, output := runCommand(t, "events", "--admin", brokers[0].AdminAddress)
		return output
	}
	waitForOutput(t, "gateway-1 is down", readEvents)
	expectOutput(t, 0, "removed", "remove", "gateway-1", "--admin", brokers[0].AdminAddress)
	requireSuccess(t, gateways[0].Start())
	if status := waitForHealth(t, gateways[0], "healthy"); len(status.Nodes) != len(brokers)+1 {
		t.Errorf("the nodes are %+v, expected none that was removed", status.Nodes)
	}
	requireSuccess(t, gateways[0].WaitUntilReady(newTestContext(t)))

	requireSuccess(t, errors.Join(brokers[1].Kill(), brokers[2].Kill()))
	status = waitForHealth(t, brokers[0], "critical", problem.CatalogUnavailable, problem.ShardsUnavailable)
	if listed := status.Nodes[len(brokers):]; len(listed) == 0 || listed[0].Name != "gateway-0" || !listed[0].Reachable {
		t.Errorf("without a catalog the gateways are %+v, expected the running one", listed)
	}
	requireSuccess(t, errors.Join(brokers[1].Start(), brokers[2].Start()))
	waitForHealth(t, brokers[0], "healthy", problem.MessagesLost)
	waitForOutput(t, "16 shards lost", readEvents)
}

func TestNewCatalogLeaderDoesNotTakeDeadGatewaysForRunningOnes(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, Shards: 16})
	brokers, gateways := cluster.FindNodes(devcluster.RoleBroker), cluster.FindNodes(devcluster.RoleEgress)
	waitForNodeReports(t, cluster.Nodes)
	// The event shows that the leader has begun to share its history, which lists both gateways.
	requireSuccess(t, gateways[1].Kill())
	waitForOutput(t, "gateway-1 is down", func() string {
		_, output := runCommand(t, "events", "--admin", gateways[0].AdminAddress)
		return output
	})
	leaderName := waitForHealth(t, gateways[0], "healthy").Catalog.Leader
	requireSuccess(t, errors.Join(gateways[0].Kill(), cluster.FindNode(leaderName).Kill()))
	survivor := brokers[slices.IndexFunc(brokers, func(node *devcluster.Node) bool { return node.Name != leaderName })]
	var status control.Status
	waitUntil(t, "the catalog has another leader", func() bool {
		status = control.Status{}
		body, err := survivor.FetchAdminPath(t.Context(), catalog.StatusPath)
		return err == nil && json.Unmarshal(body, &status) == nil && status.Catalog.Available &&
			status.Catalog.Leader != leaderName && slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool {
			return node.Name == leaderName && node.State == control.NodeDown
		})
	})
	isNoGateway := func(found problem.Problem) bool { return found.Reason == problem.NoGateway }
	if !slices.ContainsFunc(status.ProblemDetails, isNoGateway) {
		t.Errorf("the problems are %q, expected that no gateway runs", status.Problems)
	}
}

func TestGatewayThatStopsWithoutACatalogLeaderIsNotListedAsDown(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 3, Shards: 16})
	gateways := cluster.FindNodes(devcluster.RoleEgress)
	waitForNodeReports(t, cluster.Nodes)
	// The event shows that the leader has begun to share its history, which lists all three gateways.
	requireSuccess(t, gateways[2].Kill())
	waitForOutput(t, "gateway-2 is down", func() string {
		_, output := runCommand(t, "events", "--admin", gateways[0].AdminAddress)
		return output
	})
	leaderName := waitForHealth(t, gateways[0], "healthy").Catalog.Leader
	brokers := cluster.FindNodes(devcluster.RoleBroker)
	leader := brokers[slices.IndexFunc(brokers, func(node *devcluster.Node) bool { return node.Name == leaderName })]
	requireSuccess(t, leader.Kill())
	requireSuccess(t, errors.Join(gateways[0].Terminate(newTestContext(t)), gateways[1].Kill(), leader.Start()))

	status := waitForHealth(t, leader, "critical", problem.NoGateway, problem.GatewayDown)
	if listed := status.Nodes[len(brokers):]; len(listed) != 2 || listed[0].Name != "gateway-1" {
		t.Errorf("the gateways are %+v, expected only the two killed ones", listed)
	}
}

func TestLagOfOneUnhandledMessageIsComparedWithItsRule(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), newTestContext(t)
	c.runAdminCommand("retention", "set", "trip/+/location", "5s")
	conn := c.connect("stuck")
	subscription, err := conn.Subscribe(ctx, "trip/#")
	requireSuccess(t, err)
	_, err = conn.Publish(ctx, "trip/9/location", nil)
	requireSuccess(t, err)
	readMetrics := func() string {
		metrics, _ := c.gateway.FetchAdminPath(ctx, "/metrics") // An error gives no match.
		return string(metrics)
	}
	for _, err := range subscription.ReceiveMessages(ctx) {
		requireSuccess(t, err)
		waitForOutput(t, `(?m)^hivelane_subscriber_lag_window_ratio (0\.[5-9]|[1-9])`, readMetrics)
		waitForHealth(t, c.gateway, "healthy", problem.SubscriberLagging)
		break
	}
	waitForOutput(t, `(?m)^hivelane_subscriber_lag_seconds 0$`, readMetrics)

	finishBatch := subscription.ReportBatch(time.Now().Add(-100*time.Second), 7)
	waitForOutput(t, `(?m)^hivelane_subscriber_lag_seconds 1\d\d`, readMetrics)
	finishBatch()
	waitForOutput(t, `(?m)^hivelane_subscriber_lag_seconds 0$`, readMetrics)
}

func TestOperatorFindsASlowFilterAndARefusedToken(t *testing.T) {
	t.Parallel()
	const messageCount = 50
	c, ctx := startSecuredCluster(t), newTestContext(t)
	_, err := c.connect("worker").Subscribe(ctx, "trip/+/request")
	requireSuccess(t, err)
	_, err = c.connect("stuck").Subscribe(ctx, "trip/9/request", client.WithHandler(func(client.Message, error) { <-t.Context().Done() }))
	requireSuccess(t, err)
	rider := c.connect("rider")
	for index := range messageCount {
		_, err := rider.Publish(ctx, "trip/9/request", fmt.Append(nil, "private-", index))
		requireSuccess(t, err)
	}
	waitForOutput(t, `(?s)50\+ +"worker".*"trip/\+/request"`, func() string { return c.runAdminCommand("clients", "--sort", "lag") })
	waitForOutput(t, `"lag_ms":\d{4}`, func() string { return c.runAdminCommand("clients", "stuck", "--json") })

	output := c.runAdminCommand("topic", "trip/9/request")
	for _, expected := range []string{"50 messages", `"rider"`, `"worker"`, "a token is required"} {
		if !strings.Contains(output, expected) || strings.Contains(output, "private") {
			t.Errorf("without a client's token, expected %s and no payload in:\n%s", expected, output)
		}
	}
	token := c.signToken("reader")
	if output := c.runAdminCommand("topic", "trip/9/request", "--token", token); strings.Count(output, "private-4") != 5 {
		t.Errorf("expected the last five messages in:\n%s", output)
	}
	signToken := func(validFor time.Duration, pattern string) string {
		token, err := auth.SignToken(filepath.Join(c.credentials, auth.SigningKeyPath), auth.TokenRequest{
			Subject: "driver", ExpiresAt: time.Now().Add(validFor), Permissions: auth.Permissions{Subscribe: []string{pattern}},
		})
		requireSuccess(t, err)
		return token
	}
	if output := c.runAdminCommand("topic", "trip/9/request", "--token", signToken(time.Hour, "trip/8/#")); strings.Contains(output, "private") {
		t.Errorf("a token for another topic reads the messages:\n%s", output)
	}

	authority := "--tls-ca=" + filepath.Join(c.credentials, auth.ClientCAPath)
	expectOutput(t, 1, "expired", "sub", "a", authority, "--server", c.gateway.ClientAddress, "--token", signToken(-time.Hour, "#"))
	asViewer := []string{authority, "--admin", c.gateway.AdminAddress, "--admin-token-file", filepath.Join(c.credentials, auth.ViewerTokenPath)}
	expectOutput(t, 0, "expired", append([]string{"clients", "driver"}, asViewer...)...)
	expectOutput(t, 0, `"32MiB"`, append([]string{"settings"}, asViewer...)...)
	expectOutput(t, 1, "viewer token", append([]string{"ban", "driver"}, asViewer...)...)
	checkDashboardViews(t, c, token)
}

// checkDashboardViews follows the same causes in a browser, as a viewer.
func checkDashboardViews(t *testing.T, c *securedCluster, clientToken string) {
	viewerToken, err := os.ReadFile(filepath.Join(c.credentials, auth.ViewerTokenPath))
	requireSuccess(t, err)
	trustedKey := browsertest.TrustServerKey(t, c.gateway.AdminAddress, filepath.Join(c.credentials, auth.ClientCAPath))
	page := browsertest.OpenPage(t, c.gateway.GetAdminURL(), trustedKey)
	page.SetViewport(390, 844)
	submitInput := func(id, value string) {
		page.WaitUntil(fmt.Sprintf(`document.getElementById(%q).checkVisibility()`, id))
		page.Evaluate(fmt.Sprintf(`Object.assign(document.getElementById(%q), { value: %q }).form.requestSubmit()`, id, value))
	}
	waitForText := func(text string) {
		page.WaitUntil(fmt.Sprintf(`document.querySelector("#detail-content").innerText.includes(%q)`, text))
		page.ExpectValues(map[string]string{
			`/NaN|undefined/.test(document.body.innerText)`: "false", `document.documentElement.scrollWidth <= innerWidth`: "true",
		})
	}
	submitInput("token", string(viewerToken))
	submitInput("search-text", "trip/9/request")
	waitForText("a token is required")
	submitInput("client-token", clientToken)
	waitForText("private-49")
	for fragment, text := range map[string]string{
		"client=driver": "No subscription", "clients": "trip/+/request", "groups": "Consumer groups", "storage": "trip/#",
		"nodes": "machine-3", "settings=broker-0": "data-dir",
	} {
		page.Evaluate(fmt.Sprintf("location.hash = %q", fragment))
		waitForText(text)
	}
}
