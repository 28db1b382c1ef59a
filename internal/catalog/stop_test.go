package catalog

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// A supervisor asks while its brokers hang, but they can resume before or after the answer.
func TestStopReservedWithoutAnAgentExcludesOtherStops(t *testing.T) {
	c := startTestCluster(t, 3)
	stopping, other := c.brokers[1], c.brokers[2]
	config := stopping.config
	config.Self = wire.NodeInfo{ID: wire.NodeID(newID()), Name: "supervisor"}
	config.RPCListener, config.RaftListener = nil, nil
	waitUntil(t, func() error {
		return ReserveStopWithoutAgent(t.Context(), config, func(bool) {}, []string{stopping.config.Self.Name})
	})
	waitUntil(t, func() error {
		err := other.ReserveStop(t.Context())
		if err == nil {
			t.Fatal("ReserveStop of broker-2 succeeded, expected it to wait for broker-1")
		}
		if strings.Contains(err.Error(), `"broker-1" is stopping`) {
			return nil
		}
		return err
	})
	stopping.kill()
	stopping.start()
	waitUntil(t, func() error { return other.ReserveStop(t.Context()) })
}

// splitByLeadership returns the catalog's leader and the other brokers.
func (c *testCluster) splitByLeadership() (leader *testNode, others []*testNode) {
	status := c.brokers[0].waitForStatus(func(status *control.Status) bool { return status.Catalog.Available })
	index := slices.IndexFunc(c.brokers, func(n *testNode) bool { return n.config.Self.Name == status.Catalog.Leader })
	return c.brokers[index], slices.Delete(slices.Clone(c.brokers), index, index+1)
}

// forgetStopReservations has the effect of an election, or of the end of stopReservationLifetime.
func (c *testCluster) forgetStopReservations() {
	for _, broker := range c.brokers {
		broker.mutex.Lock()
		current := broker.leader
		broker.mutex.Unlock()
		if current != nil {
			current.mutex.Lock()
			current.stopReservation = stopReservation{}
			current.mutex.Unlock()
		}
	}
}

func TestAdmittedBrokerCountsAsStoppedUntilItsExit(t *testing.T) {
	c := startTestCluster(t, 3)
	_, others := c.splitByLeadership()
	stopping, other := others[0], others[1]
	waitUntil(t, func() error { return stopping.ReserveStop(t.Context()) })
	c.forgetStopReservations()
	waitUntil(t, func() error {
		var verdict control.StopVerdict
		err := other.queryLeader(t.Context(), query{Operation: operationSafeToStop, Names: []string{other.config.Self.Name}}, &verdict)
		refusal := other.ReserveStop(t.Context())
		if verdict.Safe || refusal == nil {
			t.Fatalf("safe-to-stop = %t and ReserveStop = %v, expected two refusals", verdict.Safe, refusal)
		}
		if err != nil {
			return err
		}
		return matchError(refusal, `"`+stopping.config.Self.Name+`" is stopping`)
	})
	stopping.kill()
	stopping.start()
	waitUntil(t, func() error { return other.ReserveStop(t.Context()) })
}

// The first broker's answer is delayed until another leader has admitted the second.
func TestOnlyOneOfTwoConcurrentStopsIsAdmitted(t *testing.T) {
	c := startTestCluster(t, 3)
	_, others := c.splitByLeadership()
	delayed, other := others[0], others[1]
	queryCount := 0
	queryWithDelay := func(ctx context.Context, q query, body any) error {
		if queryCount++; queryCount > 1 {
			return delayed.queryLeader(ctx, q, body)
		}
		waitUntil(t, func() error { return delayed.reserveStop(ctx, delayed.queryLeader, q.Names...) })
		c.forgetStopReservations()
		waitUntil(t, func() error { return other.ReserveStop(ctx) })
		c.forgetStopReservations()
		body.(*control.StopVerdict).Safe = true
		return nil
	}
	err := delayed.claimStop(t.Context(), queryWithDelay, delayed.hasStopClaim.Store, delayed.config.Self.Name)
	if err == nil || delayed.isStopping() {
		t.Fatalf("claimStop = %v and isStopping = %t, expected a refusal and no claim", err, delayed.isStopping())
	}
}

func TestDrainedFounderPassesTheCatalogToTheOnlyOtherBroker(t *testing.T) {
	c := newTestCluster(t, 1)
	founder := c.brokers[0]
	founder.config.Cluster.ReplicaCount = 1
	founder.start()
	other := c.newNode("other", wire.RoleBroker).start()
	other.waitUntilReady()
	other.runQuery(query{Operation: operationDrain, Names: []string{"broker-0"}})
	other.waitForVoters("other")
	founder.kill()
	other.runQuery(query{Operation: operationRemove, Names: []string{"broker-0"}})
}

// The poll of the query ends between the planning of a change and its commit.
func TestStopCheckIncludesAChangeThatIsBeingCommitted(t *testing.T) {
	c := startTestCluster(t, 3)
	leaderNode, others := c.splitByLeadership()
	stopping := others[0]
	waitUntil(t, func() error { return stopping.ConfirmStop(t.Context(), false) })
	leaderNode.mutex.Lock()
	l := leaderNode.leader
	leaderNode.mutex.Unlock()

	l.commitMutex.Lock()
	refusals := make(chan error, 1)
	go func() { refusals <- stopping.ConfirmStop(t.Context(), false) }()
	time.Sleep(pollTimeout)
	state := l.node.fsm.getState()
	lostBroker, _ := state.FindBroker(others[1].config.Self.Name)
	lostBroker.Lost = true
	err := l.replicate(&control.Change{
		Version: state.Version + 1, NextMemberID: state.NextMemberID, Brokers: []control.Broker{lostBroker},
	})
	l.commitMutex.Unlock()
	checkNoError(t, err)
	if <-refusals == nil {
		t.Fatal("ConfirmStop succeeded, expected a refusal that follows from the change")
	}
}
