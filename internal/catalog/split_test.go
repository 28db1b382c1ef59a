package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// startClusterWithOneFounder returns the founder and three brokers that have joined. While isCut is set, they cannot dial it.
func startClusterWithOneFounder(t *testing.T, isCut *atomic.Bool) (founder *testNode, members []*testNode) {
	c := newTestCluster(t, 1)
	founder = c.brokers[0].start()
	addCut := func(dial DialFunc) DialFunc {
		return func(ctx context.Context, address string) (net.Conn, error) {
			if isCut.Load() && address == c.founders[0] {
				return nil, errors.New("blocked by the test")
			}
			return dial(ctx, address)
		}
	}
	for _, name := range []string{"member-0", "member-1", "member-2"} {
		member := c.newNode(name, wire.RoleBroker)
		member.config.DialRPC, member.config.DialRaft = addCut(member.config.DialRPC), addCut(member.config.DialRaft)
		members = append(members, member.start())
	}
	for _, member := range members {
		member.waitUntilReady()
	}
	return founder, members
}

func TestEmptyFounderJoinsTheExistingCluster(t *testing.T) {
	founder, members := startClusterWithOneFounder(t, new(atomic.Bool))
	founder.kill()
	founder.eraseDirectory()
	cluster, _, err := founder.start().WaitForCluster(t.Context())
	checkNoError(t, err)
	if expected := members[0].getIdentity().Cluster.ID; cluster.ID != expected {
		t.Fatalf("the founder is in cluster %x, expected %x", cluster.ID, expected)
	}
	founder.waitUntilReady()
}

func TestRemovedFounderJoinsTheExistingClusterOrIsReported(t *testing.T) {
	var isCut atomic.Bool
	founder, members := startClusterWithOneFounder(t, &isCut)
	for _, isReachable := range []bool{true, false} {
		founder.kill()
		founder.eraseDirectory()
		members[0].runQuery(query{Operation: operationRemove, Names: []string{founder.config.Self.Name}})
		for _, member := range members {
			waitUntil(t, func() error {
				if _, exists := member.getState().FindBroker(founder.config.Self.Name); exists {
					return errors.New("the founder is still on record")
				}
				return nil
			})
		}
		isCut.Store(!isReachable)
		cluster, _, err := founder.start().WaitForCluster(t.Context())
		checkNoError(t, err)
		if hasJoined := cluster.ID == members[0].getIdentity().Cluster.ID; hasJoined != isReachable {
			t.Fatalf("hasJoined = %t, expected %t", hasJoined, isReachable)
		}
		if isReachable {
			founder.waitUntilReady()
		}
	}
	isCut.Store(false)
	waitUntil(t, func() error {
		if len(members[0].ListProblems()) == 0 {
			return errors.New("the member lists no problem")
		}
		return nil
	})
}

func TestSecondClusterIsReportedOnBothSides(t *testing.T) {
	var isCut atomic.Bool
	founder, members := startClusterWithOneFounder(t, &isCut)
	gateway := founder.cluster.newNode("gateway", wire.RoleIngress).start()
	_, _, err := gateway.WaitForCluster(t.Context())
	checkNoError(t, err)
	isCut.Store(true)
	founder.kill()
	founder.eraseDirectory()
	_, _, err = founder.start().WaitForCluster(t.Context())
	checkNoError(t, err)
	isCut.Store(false)
	waitUntil(t, func() error {
		if len(founder.ListProblems()) == 0 || len(members[0].ListProblems()) == 0 {
			return errors.New("a side lists no problem")
		}
		return matchError(founder.CheckReady(t.Context()), "has this broker on record")
	})
	members[0].waitUntilReady()
	waitUntil(t, func() error {
		select {
		case err := <-gateway.Failed():
			t.Fatalf("the gateway has left its cluster: %v", err)
		default:
		}
		return gateway.queryLeader(t.Context(), query{Operation: operationListBans}, nil)
	})
}

func TestBrokerCallsNoOtherUntilItIsOnRecord(t *testing.T) {
	t.Parallel()
	for _, isOnRecord := range []bool{false, true} {
		t.Run(fmt.Sprint("isOnRecord=", isOnRecord), func(t *testing.T) {
			var callCount atomic.Int32
			self := wire.NodeInfo{ID: 1, Name: "joiner", Machine: "joiner", Address: "joiner:1", Roles: wire.RoleBroker}
			dial := func(context.Context, string) (net.Conn, error) {
				callCount.Add(1)
				return nil, errors.New("blocked by the test")
			}
			agent := newAgent(Config{Self: self, Join: []string{"founder:1"}, DialRPC: dial})
			agent.hasEnteredCluster.Store(true)
			if isOnRecord {
				agent.directory.Brokers = []wire.NodeInfo{self}
			}
			agent.goroutines.Go(agent.runCalls)
			defer agent.Close()
			time.Sleep(2 * callInterval)
			waitUntil(t, func() error {
				if hasCalled := callCount.Load() > 0; hasCalled != isOnRecord {
					return fmt.Errorf("hasCalled = %t, expected %t", hasCalled, isOnRecord)
				}
				return nil
			})
		})
	}
}
