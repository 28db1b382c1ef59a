package control

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/internal/fakegroups"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	testShardCount = 64
	testStep       = 100 * time.Millisecond
	testStartUnix  = 1_800_000_000
)

// testCluster runs a Controller against modeled groups on a virtual clock.
type testCluster struct {
	t          *testing.T
	now        time.Duration
	state      *State
	controller *Controller
	world      *fakegroups.World
	brokers    []*testBroker
	lastID     uint64
	// admitted records every member ID that has been issued.
	admitted map[wire.MemberID]wire.Member
	// editReport, if set, adds the fields that the modeled groups do not report.
	editReport func(*testBroker, *assignment.Report)
}

type testBroker struct {
	Registration
	isRunning, isPaused bool
}

// newTestCluster returns a settled cluster with one machine per broker.
func newTestCluster(t *testing.T, brokerCount, replicaCount int) *testCluster {
	t.Helper()
	c := newEmptyCluster(t, brokerCount, replicaCount)
	for range brokerCount {
		c.addBroker()
	}
	c.settle()
	return c
}

func newEmptyCluster(t *testing.T, founderCount, replicaCount int) *testCluster {
	c := &testCluster{t: t, world: fakegroups.NewWorld(), admitted: map[wire.MemberID]wire.Member{}}
	c.state = NewState(wire.Cluster{ID: 1, ShardCount: testShardCount, ReplicaCount: replicaCount}, founderCount)
	c.replaceController()
	return c
}

func (c *testCluster) getUnixSeconds() int64 { return testStartUnix + int64(c.now/time.Second) }

func (c *testCluster) replaceController() {
	c.controller = NewController(NewDefaultOptions(), c.now, c.getUnixSeconds())
}

func (c *testCluster) allocateID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *testCluster) addBroker() *testBroker {
	index := len(c.brokers)
	broker := &testBroker{Registration: Registration{DirectoryID: c.allocateID(), Info: wire.NodeInfo{
		Name: fmt.Sprint("broker-", index), Roles: wire.RoleBroker, Address: fmt.Sprint("address-", index), Machine: fmt.Sprint("machine-", index),
	}}}
	c.brokers = append(c.brokers, broker)
	c.start(broker)
	return broker
}

// start runs a new process in the broker's data directory. It registers in the next step.
func (c *testCluster) start(broker *testBroker) {
	broker.Info.ID = wire.NodeID(c.allocateID())
	broker.StartCount++
	broker.isRunning, broker.isPaused, broker.WasRegistered = true, false, false
}

func (c *testCluster) startEmpty(broker *testBroker) {
	broker.DirectoryID, broker.StartCount = c.allocateID(), 0
	c.start(broker)
}

func (c *testCluster) kill(brokers ...*testBroker) {
	for _, broker := range brokers {
		broker.isRunning = false
		c.world.SetStopped(broker.Info.ID, true)
		c.controller.HandleDisconnect(broker.Info.ID)
	}
}

func (c *testCluster) setPaused(isPaused bool, brokers ...*testBroker) {
	for _, broker := range brokers {
		broker.isPaused = isPaused
		c.world.SetStopped(broker.Info.ID, isPaused)
	}
}

// commit applies a change, if there is one, and checks the invariants of the record.
func (c *testCluster) commit(change *Change, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	if change == nil {
		return
	}
	previous := c.state
	if c.state, err = c.state.Apply(change); err != nil {
		c.t.Fatal(err)
	}
	for _, changed := range change.Shards {
		shard, nodes := changed.Shard, map[wire.NodeID]bool{}
		for _, member := range shard.Members {
			if _, isIssued := c.admitted[member.ID]; isIssued && !slices.Contains(previous.Shards[changed.ID].Members, member) {
				c.t.Fatalf("shard %d reuses member ID %d", changed.ID, member.ID)
			}
			if nodes[member.Node] {
				c.t.Fatalf("shard %d has two members on node %s", changed.ID, member.Node)
			}
			c.admitted[member.ID], nodes[member.Node] = member, true
		}
		if countMatches(shard.Target, func(member wire.Member) bool { return slices.Contains(shard.Members, member) }) != c.state.Cluster.ReplicaCount {
			c.t.Fatalf("shard %d has target %v and members %v", changed.ID, shard.Target, shard.Members)
		}
		if int64(shard.Generation) > c.getUnixSeconds() {
			c.t.Fatalf("shard %d has generation %d, ahead of the clock at %d", changed.ID, shard.Generation, c.getUnixSeconds())
		}
	}
}

func (c *testCluster) step() {
	c.t.Helper()
	c.now += testStep
	active := slices.DeleteFunc(slices.Clone(c.brokers), func(broker *testBroker) bool { return !broker.isRunning || broker.isPaused })
	for _, broker := range active {
		if !broker.WasRegistered {
			if change, err := c.controller.Register(c.now, c.state, broker.Registration); !errors.Is(err, ErrRetry) {
				c.commit(change, err)
				broker.WasRegistered = true
			}
		}
	}
	table := c.state.BuildTable()
	for _, broker := range active {
		c.world.ApplyTable(broker.Info.ID, table)
	}
	for _, broker := range active {
		if broker.WasRegistered {
			report := c.world.BuildReport(broker.Info.ID)
			if c.editReport != nil {
				c.editReport(broker, &report)
			}
			c.controller.HandleReport(c.now, report)
		}
	}
	for changeCount := 0; ; changeCount++ {
		change := c.controller.Plan(c.now, c.getUnixSeconds(), c.state)
		if change == nil {
			return
		}
		if changeCount == 20 {
			c.t.Fatalf("Plan keeps returning changes without new reports: %+v", change)
		}
		c.commit(change, nil)
	}
}

func (c *testCluster) run(duration time.Duration) {
	c.t.Helper()
	for range duration / testStep {
		c.step()
	}
}

func (c *testCluster) getStatus() *Status { return c.controller.BuildStatus(c.now, c.state) }

func (c *testCluster) getView() *View { return c.controller.NewView(c.now, c.state) }

// settle runs until the status is settled, and returns how long that took.
func (c *testCluster) settle() time.Duration {
	c.t.Helper()
	startedAt := c.now
	for c.step(); !c.getStatus().Settled; c.step() {
		if c.now-startedAt > time.Minute {
			c.t.Fatalf("the cluster has not settled in a minute: %+v", c.getStatus())
		}
	}
	return c.now - startedAt
}

func (c *testCluster) getNodeStatus(broker *testBroker) NodeStatus {
	index, _ := c.state.findBrokerIndex(broker.Info.Name)
	return c.getStatus().Nodes[index]
}

// countShardsOn returns the number of shards that have members on at least memberCount of the brokers.
func (c *testCluster) countShardsOn(memberCount int, brokers ...*testBroker) int {
	count := 0
	for _, shard := range c.state.Shards {
		count += countIf(countMatches(brokers, func(broker *testBroker) bool {
			return slices.ContainsFunc(shard.Members, func(member wire.Member) bool { return member.Node == broker.Info.ID })
		}) >= memberCount)
	}
	return count
}

func (c *testCluster) countRecreatedShards() int {
	count := 0
	for _, shard := range c.state.Shards {
		count += countIf(shard.Recreated || shard.Fenced)
	}
	return count
}

func (c *testCluster) checkBalance() {
	c.t.Helper()
	var replicaCounts, leaderCounts []int
	for _, node := range c.getStatus().Nodes {
		if node.State == NodeUp {
			replicaCounts, leaderCounts = append(replicaCounts, node.ReplicaCount), append(leaderCounts, node.LeaderCount)
		}
	}
	if slices.Max(replicaCounts)-slices.Min(replicaCounts) > 1 || slices.Max(leaderCounts)-slices.Min(leaderCounts) > 1 {
		c.t.Fatalf("replica counts %v and leader counts %v are not balanced", replicaCounts, leaderCounts)
	}
}

func checkEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}
