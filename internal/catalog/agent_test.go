package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func matchError(err error, expectedText string) error {
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		return errors.Join(fmt.Errorf("expected an error with %q", expectedText), err)
	}
	return nil
}

func checkError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if mismatch := matchError(err, expectedText); mismatch != nil {
		t.Fatal(mismatch)
	}
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// countRecreatedShards reads the table that the broker has applied.
func (n *testNode) countRecreatedShards() int {
	count := 0
	for _, shard := range n.cluster.world.GetTable(n.config.Self.ID).Shards {
		if shard.Recreated {
			count++
		}
	}
	return count
}

func TestClusterFormsOnlyWithEveryFounder(t *testing.T) {
	c := newTestCluster(t, 3)
	joiner := c.newNode("joiner", wire.RoleBroker).start()
	c.startAll(c.brokers[:2])
	c.brokers[0].waitForConnectError("broker-2:1 has not answered")
	joiner.waitForConnectError("belongs to a cluster yet")
	if c.brokers[0].getIdentity().Cluster.ID != 0 || joiner.getIdentity().Cluster.ID != 0 {
		t.Fatal("a cluster was created without its last founder")
	}
	c.brokers[2].start()
	joiner.waitUntilReady()
	gateway := c.newNode("gateway", wire.RoleIngress|wire.RoleEgress).start()
	cluster, directory, err := gateway.WaitForCluster(t.Context())
	if err != nil || cluster != c.brokers[0].getIdentity().Cluster || len(directory.Brokers) < 3 {
		t.Fatalf("WaitForCluster = %+v, %+v, %v", cluster, directory, err)
	}
	c.brokers[1].waitForStatus(func(status *control.Status) bool {
		return status.Settled && len(status.Nodes) == 5 && status.Nodes[4].Name == "gateway" && len(status.Catalog.Voters) == 3
	})
}

func TestGatewayThatFindsALeaderWithoutBrokersKeepsDiscovering(t *testing.T) {
	c := newTestCluster(t, 1)
	// The founder leads, but cannot register while its own dials fail.
	founder, dial := c.brokers[0], c.brokers[0].config.DialRPC
	var isReleased atomic.Bool
	var self atomic.Pointer[Agent]
	founder.config.DialRPC = func(ctx context.Context, address string) (net.Conn, error) {
		if agent := self.Load(); !isReleased.Load() && (agent == nil || agent.getIdentity().Cluster.ID != 0) {
			return nil, errors.New("blocked by the test")
		}
		return dial(ctx, address)
	}
	self.Store(founder.start().Agent)
	waitUntil(t, func() error {
		if founder.buildDescription(&request{}).LeaderAddress == "" {
			return errNoLeader
		}
		return nil
	})
	gateway := c.newNode("gateway", wire.RoleIngress).start()
	gateway.waitForConnectError("no broker has registered")
	isReleased.Store(true)
	if _, directory, err := gateway.WaitForCluster(t.Context()); err != nil || len(directory.Brokers) != 1 {
		t.Fatalf("WaitForCluster returned %+v and %v", directory, err)
	}
}

func TestFoundersMustAgreeOnTheSettings(t *testing.T) {
	c := newTestCluster(t, 3)
	c.brokers[2].config.Cluster.ReplicaCount = 5
	c.startAll(c.brokers)
	checkError(t, c.brokers[0].waitForFailure(), `founder "broker-2" has --shards 32 --replicas 5`)
}

func TestWrongClusterAndDuplicateNameAreFatal(t *testing.T) {
	c := startTestCluster(t, 3)
	foreign := c.newNode("foreign", wire.RoleBroker)
	foreign.config.Bootstrap, foreign.config.Join = []string{"foreign:1"}, nil
	_, _, err := foreign.start().WaitForCluster(t.Context())
	checkNoError(t, err)
	foreign.kill()
	foreign.config.Bootstrap, foreign.config.Join = nil, c.founders
	checkError(t, foreign.start().waitForFailure(), "belongs to cluster")

	duplicate := c.newNode("broker-1", wire.RoleBroker)
	duplicate.config.Self.Address = "elsewhere:1"
	checkError(t, duplicate.start().waitForFailure(), `the name "broker-1" is in use`)
	c.brokers[1].waitUntilReady()
}

func TestGatewayNameIsRefusedWhileItsHolderRuns(t *testing.T) {
	c := startTestCluster(t, 3)
	first := c.newNode("gateway", wire.RoleIngress).start()
	c.brokers[0].waitForStatus(func(status *control.Status) bool { return len(status.Nodes) == 4 })
	duplicate := c.newNode("gateway", wire.RoleIngress)
	duplicate.config.Self.Address = "elsewhere:1"
	checkError(t, duplicate.start().waitForFailure(), `the name "gateway" is in use by a running node at gateway:1`)
	first.kill()
	duplicate.kill()
	duplicate.start()
	c.brokers[0].waitForStatus(func(status *control.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return node.Address == "elsewhere:1" })
	})
}

func TestBrokerThatCannotBeDialedIsNotRegistered(t *testing.T) {
	c := startTestCluster(t, 3)
	joiner := c.newNode("joiner", wire.RoleBroker)
	dial := joiner.config.DialRPC
	joiner.config.DialRPC = func(ctx context.Context, address string) (net.Conn, error) {
		c.listeners.Delete("rpcjoiner:1")
		return dial(ctx, address)
	}
	joiner.start().waitForConnectError(`cannot reach broker "joiner" at its --advertise address joiner:1`)
	if _, exists := c.brokers[0].getState().FindBroker("joiner"); exists {
		t.Error("the broker was registered")
	}
}

func TestRollingReplacementOfEveryDataDirectory(t *testing.T) {
	c := startTestCluster(t, 3)
	clusterID := c.brokers[0].getIdentity().Cluster.ID
	for _, broker := range c.brokers {
		broker.kill()
		broker.eraseDirectory()
		broker.start().waitUntilReady()
	}
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	if id := c.brokers[0].getIdentity().Cluster.ID; id != clusterID || c.brokers[0].countRecreatedShards() > 0 {
		t.Errorf("cluster %x became %x, with %d re-created shards", clusterID, id, c.brokers[0].countRecreatedShards())
	}
}

func TestDeadLeaderIsReplacedAsVoterAndAsBroker(t *testing.T) {
	c := startTestCluster(t, 3)
	spare := c.newNode("spare", wire.RoleBroker).start()
	spare.waitUntilReady()
	c.brokers[0].kill()
	spare.waitForVoters("broker-1", "broker-2", "spare")
	// The removed voter returns with a log in which it still is one.
	c.brokers[0].start().waitUntilReady()
}

func TestWholeClusterRestartsOnNewAddresses(t *testing.T) {
	c := startTestCluster(t, 3)
	for _, broker := range c.brokers {
		broker.kill()
		broker.config.Self.Address += "0"
	}
	for _, broker := range c.brokers {
		broker.config.Bootstrap, broker.config.Join = nil, []string{c.brokers[2].config.Self.Address}
		broker.start()
	}
	c.brokers[0].waitUntilSettled()
	if count := c.brokers[0].countRecreatedShards(); count != 32 {
		t.Errorf("%d shards were re-created, expected 32", count)
	}
}

func TestOldCopyOfADataDirectoryIsANewVoter(t *testing.T) {
	c := startTestCluster(t, 3)
	broker, backup := c.brokers[1], filepath.Join(t.TempDir(), "backup")
	directoryID := broker.getIdentity().DirectoryID
	broker.kill()
	checkNoError(t, os.CopyFS(backup, os.DirFS(broker.config.DataDirectory)))
	if broker.start().waitUntilReady(); broker.HasOldDirectory() {
		t.Error("HasOldDirectory() = true after an ordinary restart, expected false")
	}
	broker.kill()
	broker.restoreSnapshot(backup)
	if broker.start().waitUntilReady(); !broker.HasOldDirectory() {
		t.Error("HasOldDirectory() = false for the old copy, expected true")
	}
	if broker.getIdentity().DirectoryID == directoryID {
		t.Error("the old copy kept its voter ID")
	}
}

func TestDiscoveryAndStatusWorkWithoutALeader(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].kill()
	c.brokers[1].kill()
	gateway := c.newNode("gateway", wire.RoleIngress).start()
	if _, directory, err := gateway.WaitForCluster(t.Context()); err != nil || len(directory.Brokers) != 3 {
		t.Fatalf("WaitForCluster returned %+v and %v", directory, err)
	}
	status := gateway.waitForStatus(func(status *control.Status) bool { return !status.Catalog.Available })
	if status.Healthy || status.UnavailableShardCount != 32 || status.Nodes[0].Reachable || !status.Nodes[2].Reachable {
		t.Errorf("status = %+v", status)
	}
	checkError(t, c.brokers[2].CheckReady(t.Context()), "no reachable leader")
}

func (n *testNode) rebuildCatalog(ctx context.Context, names ...string) error {
	_, err := n.recoverBrokers(ctx, RecoverRequest{Nodes: names, Catalog: true})
	return err
}

func TestRebuildAfterLossOfTheCatalogMajority(t *testing.T) {
	c := startTestCluster(t, 3)
	survivor := c.brokers[2]
	checkError(t, survivor.rebuildCatalog(t.Context(), "broker-0"), "has a leader")
	before := survivor.getState()
	for _, broker := range c.brokers[:2] {
		broker.kill()
		broker.eraseDirectory()
	}
	// The new processes answer at the voters' addresses, but must not vote for them.
	c.startAll(c.brokers[:2])
	for _, broker := range c.brokers[:2] {
		_, _, err := broker.WaitForCluster(t.Context())
		checkNoError(t, err)
	}
	checkError(t, survivor.rebuildCatalog(t.Context(), "broker-0"), "broker-1 are unreachable or have new data directories")
	checkError(t, survivor.rebuildCatalog(t.Context(), "broker-0", "broker-1", "broker-2"), `"broker-2" is running`)
	checkNoError(t, c.brokers[0].rebuildCatalog(t.Context(), "broker-0", "broker-1"))

	survivor.waitForVoters("broker-0", "broker-1", "broker-2")
	for id, shard := range survivor.getState().Shards {
		if shard.Generation <= before.Shards[id].Generation || shard.Founders[0].ID < before.NextMemberID || !slices.Equal(shard.Survivors, []wire.NodeID{survivor.config.Self.ID}) {
			t.Fatalf("shard %d = %+v after %+v", id, shard, before.Shards[id])
		}
	}
}

// Two brokers that search at the end of a partition can each choose the other as their relay.
func TestRebuildFindsABrokerBehindALoopOfRelays(t *testing.T) {
	c := startTestCluster(t, 5)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2", "broker-3", "broker-4")
	rebuilder, hidden := c.brokers[3], c.brokers[4]
	for _, broker := range c.brokers[:3] {
		broker.kill()
	}
	request := RecoverRequest{Nodes: []string{"broker-0", "broker-1", "broker-2"}, Catalog: true, DryRun: true}
	waitUntil(t, func() error {
		_, err := rebuilder.recoverBrokers(t.Context(), request)
		return err
	})
	// The shortest loop is a broker that is its own relay. searchedAt defers the search in the background.
	rebuilder.mutex.Lock()
	rebuilder.routes.relays[hidden.config.Self.Address] = rebuilder.config.Self.Address
	rebuilder.routes.searchedAt[hidden.config.Self.Address] = time.Now()
	rebuilder.mutex.Unlock()
	checkNoError(t, rebuilder.rebuildCatalog(t.Context(), request.Nodes...))
}

func TestRebuildSurvivesOrExplainsALostConnection(t *testing.T) {
	c := newTestCluster(t, 3)
	survivor, dial := c.brokers[2], c.brokers[2].config.DialRPC
	// Only the command's context has failureKey, so the broker's other connections work.
	type failureKey struct{}
	survivor.config.DialRPC = func(ctx context.Context, address string) (net.Conn, error) {
		if isPending, exists := ctx.Value(failureKey{}).(*bool); exists && *isPending {
			*isPending = false
			return nil, syscall.ECONNRESET
		}
		return dial(ctx, address)
	}
	c.startAll(c.brokers)
	survivor.waitForVoters("broker-0", "broker-1", "broker-2")
	c.brokers[0].kill()
	c.brokers[1].kill()
	request := RecoverRequest{Nodes: []string{"broker-0", "broker-1"}, Catalog: true, DryRun: true}
	waitUntil(t, func() error {
		_, err := survivor.recoverBrokers(t.Context(), request)
		return err
	})
	_, err := survivor.recoverBrokers(context.WithValue(t.Context(), failureKey{}, new(true)), request)
	checkNoError(t, err)
	err = survivor.rebuildCatalog(context.WithValue(t.Context(), failureKey{}, new(true)), request.Nodes...)
	checkError(t, err, "the outcome of the rebuild is unknown")
	checkNoError(t, survivor.rebuildCatalog(t.Context(), request.Nodes...))
}

func TestOldVotersFollowTheRebuiltCatalog(t *testing.T) {
	c := startTestCluster(t, 5)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2", "broker-3", "broker-4")
	for _, broker := range c.brokers[:3] {
		broker.kill()
	}
	checkNoError(t, c.brokers[4].rebuildCatalog(t.Context(), "broker-0", "broker-1", "broker-2"))
	c.startAll(c.brokers[:3])
	for _, broker := range c.brokers {
		broker.waitUntilReady()
		if epoch := broker.getIdentity().Epoch; epoch != 1 {
			t.Errorf("%s is in epoch %d, expected 1", broker.config.Self.Name, epoch)
		}
		if paths, _ := filepath.Glob(filepath.Join(broker.config.DataDirectory, raftDirectoryPrefix+"*")); len(paths) != 1 {
			t.Errorf("%s has the Raft directories %v, expected only that of epoch 1", broker.config.Self.Name, paths)
		}
	}
}

func TestRebuildFromTheSavedSummaryAfterEveryProcessHasStopped(t *testing.T) {
	c := startTestCluster(t, 3)
	survivor := c.brokers[2]
	waitUntil(t, func() error {
		if state, _, err := survivor.dataDirectory.loadState(); err != nil || state == nil || len(state.Shards) == 0 {
			return errors.Join(errors.New("the placement has not been saved"), err)
		}
		return nil
	})
	generation := survivor.getState().Shards[0].Generation
	for _, broker := range c.brokers {
		broker.kill()
	}
	c.brokers[0].eraseDirectory()
	c.brokers[1].eraseDirectory()
	checkNoError(t, survivor.start().rebuildCatalog(t.Context(), "broker-0", "broker-1"))
	c.startAll(c.brokers[:2])
	survivor.waitUntilSettled()
	if shard := survivor.getState().Shards[0]; shard.Generation <= generation || !shard.Recreated {
		t.Errorf("shard 0 = %+v, expected a generation after %d", shard, generation)
	}
}

func TestOnlyOneRebuildGetsAnEpoch(t *testing.T) {
	broker := startTestCluster(t, 3).brokers[1]
	checkNoError(t, broker.promiseEpoch(1))
	checkError(t, broker.promiseEpoch(1), "another recovery")
	checkError(t, broker.acceptState(&control.State{Version: 1000}), "epoch 0 in epoch 1")
}

func TestVoterLearnsOfALaterEpochFromItsRaftDial(t *testing.T) {
	c := startTestCluster(t, 3)
	// Without the RPC service, only Raft connections can carry the news.
	for _, address := range c.founders {
		c.listeners.Delete("rpc" + address)
	}
	checkNoError(t, c.brokers[1].promiseEpoch(1))
	waitUntil(t, func() error {
		if epoch := c.brokers[0].getIdentity().Epoch; epoch != 1 {
			return fmt.Errorf("the old leader is in epoch %d, expected 1", epoch)
		}
		return nil
	})
}

func TestDataDirectoryChecks(t *testing.T) {
	path := t.TempDir()
	directory, first, err := openDataDirectory(path, "broker-0", Restore{})
	checkNoError(t, err)
	_, _, err = openDataDirectory(path, "broker-0", Restore{})
	checkError(t, err, "in use by another process")
	directory.close()
	_, _, err = openDataDirectory(path, "broker-1", Restore{})
	checkError(t, err, `belongs to node "broker-0"`)

	directory, second, err := openDataDirectory(path, "broker-0", Restore{})
	checkNoError(t, err)
	if second.DirectoryID != first.DirectoryID || second.StartCount != first.StartCount+1 {
		t.Errorf("identity %+v follows %+v", second, first)
	}
	second.FormatVersion = maxDirectoryFormat + 1
	checkNoError(t, directory.saveIdentity(second))
	directory.close()
	_, _, err = openDataDirectory(path, "broker-0", Restore{})
	checkError(t, err, fmt.Sprint("format version ", maxDirectoryFormat+1))
}
