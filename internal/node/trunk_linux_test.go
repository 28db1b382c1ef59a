package node

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/dev/verify"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// sumSeries adds up one series without labels.
func sumSeries(name string, nodes ...*devcluster.Node) (sum float64) {
	pattern := regexp.MustCompile(`\nhivelane_` + name + ` (\S+)\n`)
	for _, node := range nodes {
		_, body := fetchURL(node.GetAdminURL() + "/metrics")
		if match := pattern.FindStringSubmatch(body); match != nil {
			value, _ := strconv.ParseFloat(match[1], 64)
			sum += value
		}
	}
	return sum
}

func TestHungAndDeadTrunkOwnersLoseNothing(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 6, Gateways: 2, Machines: 3, NodeArguments: []string{"--trunks=1"}})
	ctx := newTestContext(t)
	servers := cluster.GetClientAddresses(devcluster.RoleIngress)
	run := verify.NewRun(verify.Config{
		PublishServers: servers, SubscribeServers: servers,
		Limits: history.Limits{Retention: DefaultRetention, MaxPause: 2 * time.Second},
	})
	defer run.Close()
	requireSuccess(t, run.StartWorkload(ctx, verify.Workload{TripCount: 50, PublishRate: 500, PayloadBytes: 200, RiderCount: 2, Seed: 1}))
	waitForDeliveries := func() {
		deliveredCount := run.GetReport().DeliveredCount
		waitUntil(t, "messages flow", func() bool { return run.GetReport().DeliveredCount > deliveredCount+500 })
	}

	// Two machines have three nodes, and one has two. They have 20 sessions between them.
	const ringEndCount, tunnelEndCount = 2 * (3 + 3 + 1), 2 * 20
	for _, kind := range []devcluster.FaultKind{devcluster.FaultPause, devcluster.FaultKill} {
		waitUntil(t, "every session uses a ring or one of three trunks", func() bool {
			return sumSeries("rings", cluster.Nodes...) == ringEndCount && sumSeries("tunnels", cluster.Nodes...) == tunnelEndCount &&
				sumSeries("trunks", cluster.Nodes...) == 2*3
		})
		waitForDeliveries()
		index := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return sumSeries("trunks", node) > 0 })
		owner, others := cluster.Nodes[index], slices.Delete(slices.Clone(cluster.Nodes), index, index+1)
		takeoverCount := sumSeries("trunk_takeovers_total", others...)
		run.MarkFault(string(kind) + " " + owner.Name)
		end, err := devcluster.Fault{Kind: kind}.Start(ctx, owner)
		requireSuccess(t, err)
		waitUntil(t, "a sibling has taken the trunk over", func() bool { return sumSeries("trunk_takeovers_total", others...) > takeoverCount })
		waitForDeliveries()
		requireSuccess(t, end())
		requireSuccess(t, owner.WaitUntilReady(ctx))
	}

	report, err := run.Finish(ctx)
	requireSuccess(t, errors.Join(err, report.Err()))
	if report.AcknowledgedCount != report.PublishedCount || report.GapCount != 0 {
		t.Errorf("%d of %d publishes were acknowledged, with %d gap notices; expected all and none", report.AcknowledgedCount, report.PublishedCount, report.GapCount)
	}
	for _, fault := range report.Faults {
		t.Logf("%s: the longest pause was %s", fault.Detail, fault.MaxPause)
	}
}
