package verify

import (
	"context"
	"errors"
	"net"
	"net/url"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

const (
	testShardCount = 8
	testTimeout    = 3 * time.Minute
)

// fixture is a cluster under a checked load. Pauses are not limited here, because the race detector and
// a shared machine stretch them; the simulator and `hivelane verify` enforce that limit.
type fixture struct {
	*Run
	t         *testing.T
	ctx       context.Context
	cluster   *devcluster.Cluster
	publisher *Publisher
	// groupWorkerCount is that of the Workload.
	groupWorkerCount int
	maxPause         time.Duration
	hasShardKeys     bool
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	return startFixtureWithGroup(t, options, 0)
}

func startFixtureWithGroup(t *testing.T, options devcluster.Options, groupWorkerCount int) *fixture {
	t.Helper()
	return startFixtureWithLimit(t, options, groupWorkerCount, 0)
}

// startFixtureWithLimit takes 0 to only measure the pauses.
func startFixtureWithLimit(
	t *testing.T, options devcluster.Options, groupWorkerCount int, maxPause time.Duration,
) *fixture {
	t.Helper()
	options.Shards = testShardCount
	f := &fixture{t: t, cluster: devclustertest.Start(t, options), groupWorkerCount: groupWorkerCount}
	f.maxPause = maxPause
	f.hasShardKeys = !options.ShardKeys.IsZero()
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f.startLoad()
	return f
}

func (f *fixture) startLoad() {
	f.t.Helper()
	config := Config{Limits: history.Limits{Retention: node.DefaultRetention, MaxPause: f.maxPause}}
	config.SetServers(f.cluster)
	f.Run = NewRun(config)
	f.t.Cleanup(f.Close)
	var err error
	f.publisher, err = f.ConnectPublisher(f.ctx, config.PublishServers)
	f.check(err)
	f.check(f.StartWorkload(f.ctx, Workload{
		TripCount: 32, PublishRate: 200, PayloadBytes: 200, RiderCount: 2, GroupWorkerCount: f.groupWorkerCount, Seed: 1,
		UsesNarrowFilters: f.hasShardKeys, ConditionalWriterCount: 3,
	}))
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// finish fails the test unless the record is clean.
func (f *fixture) finish() history.Report {
	f.t.Helper()
	report, err := f.Finish(f.ctx)
	f.check(errors.Join(err, report.Err()))
	f.t.Logf("%d acknowledged, %d delivered, faults %v", report.AcknowledgedCount, report.DeliveredCount, report.Faults)
	return report
}

// waitForService returns once a message has been published and delivered on every shard.
func (f *fixture) waitForService() {
	f.t.Helper()
	conn, err := f.Connect(f.ctx, f.config.SubscribeServers)
	f.check(err)
	defer f.disconnect(conn)
	for index, isServed := 0, map[wire.ShardID]bool{}; len(isServed) < testShardCount; index++ {
		topic := f.FormatTopic("probe", index)
		subscription, err := f.Subscribe(f.ctx, conn, SubscribeRequest{Topic: topic})
		f.check(err)
		if position, err := f.publisher.PublishAndWait(f.ctx, topic, 0); err == nil {
			f.check(subscription.WaitForPosition(f.ctx, position))
			isServed[wire.HashToShard([]byte(topic), testShardCount)] = true
		}
		subscription.Close()
	}
}

// surviveFault requires service while the fault lasts, and a repair after it.
func (f *fixture) surviveFault(fault devcluster.Fault, nodes ...*devcluster.Node) {
	f.t.Helper()
	f.check(f.holdFault(f.ctx, f.cluster, Fault{Fault: fault, Nodes: nodes}, func() error { f.waitForService(); return nil }))
}

// findReplicas returns the brokers of a topic, the leader first.
func (f *fixture) findReplicas(topic string) []*devcluster.Node {
	f.t.Helper()
	for {
		var status control.TopicStatus
		err := callAdmin(f.ctx, f.cluster.FindNode("gateway-0"), catalog.TopicPath+"?name="+url.QueryEscape(topic), &status)
		if err == nil && status.Available {
			replicas := []*devcluster.Node{f.cluster.FindNode(status.Leader)}
			for _, name := range status.Replicas {
				if name != status.Leader {
					replicas = append(replicas, f.cluster.FindNode(name))
				}
			}
			return replicas
		}
		f.check(Sleep(f.ctx, pollInterval))
	}
}

func TestLeaderAndGatewayFailTogetherUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{Brokers: 4, Gateways: 2, PeerProxy: runtime.GOOS == "linux"})
	for index, kind := range FaultKinds {
		if !kind.IsSlowdown() && (!kind.NeedsProxy() || runtime.GOOS == "linux") {
			f.surviveFault(devcluster.Fault{Kind: kind}, f.findReplicas(f.FormatTopic("trip", index))[0], f.cluster.FindNodes(devcluster.RoleEgress)[index%2])
		}
	}
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

func TestTwoOfFiveReplicasFailUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{Brokers: 5, Replicas: 5, Gateways: 1})
	for _, kind := range []devcluster.FaultKind{devcluster.FaultKill, devcluster.FaultPause} {
		f.surviveFault(devcluster.Fault{Kind: kind}, f.findReplicas(f.FormatTopic("trip", 0))[:2]...)
	}
	f.finish()
}

func TestEveryBrokerIsRestartedInTurnWithoutClosingAConnection(t *testing.T) {
	f := startFixture(t, devcluster.Options{Brokers: 3, Gateways: 1})
	var dialCount atomic.Int32
	conn, err := f.Connect(f.ctx, f.config.SubscribeServers, client.WithKeepalive(time.Minute), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	f.check(err)
	_, err = f.Subscribe(f.ctx, conn, SubscribeRequest{Topic: f.FormatTopic("surge", 0)})
	f.check(err)
	for _, broker := range f.cluster.FindNodes(devcluster.RoleBroker) {
		f.MarkFault("restart " + broker.Name)
		f.check(broker.Kill())
		f.check(broker.Start())
		// Only the restarted broker's own readiness precedes the next kill, as in a rolling restart.
		f.check(broker.WaitUntilReady(f.ctx))
	}
	f.waitForService()
	if f.finish(); dialCount.Load() != 1 {
		t.Errorf("the client dialed %d times, expected once", dialCount.Load())
	}
}

func TestLossOfAMajorityAndThenOfTheWholeCluster(t *testing.T) {
	f := startFixture(t, devcluster.Options{Brokers: 3, Gateways: 1})
	topic := f.FormatTopic("payment", 0)
	conn, err := f.Connect(f.ctx, f.config.SubscribeServers)
	f.check(err)
	subscription, err := f.Subscribe(f.ctx, conn, SubscribeRequest{Topic: topic})
	f.check(err)
	f.PermitLoss()
	brokers := f.cluster.FindNodes(devcluster.RoleBroker)
	for round, killed := range [][]*devcluster.Node{brokers[:2], brokers} {
		for _, broker := range killed {
			f.check(broker.Kill())
		}
		// A publish that was sent before the gateway noticed the crashes ends as unknown.
		for err = client.ErrUnknown; errors.Is(err, client.ErrUnknown); {
			_, err = f.publisher.PublishAndWait(f.ctx, topic, 0)
		}
		if !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a publish with %d of 3 brokers killed ended with %v, expected a refusal", len(killed), err)
		}
		for _, broker := range killed {
			f.check(broker.Start())
		}
		f.check(WaitUntilRepaired(f.ctx, f.cluster))
		f.waitForService()
		position, err := f.publisher.PublishAndWait(f.ctx, topic, 0)
		f.check(err)
		f.check(subscription.WaitForPosition(f.ctx, position))
		if _, gapCount := subscription.GetProgress(); gapCount != round+1 {
			t.Errorf("%d gap notices after %d losses, expected one each", gapCount, round+1)
		}
	}
	f.finish()
}
