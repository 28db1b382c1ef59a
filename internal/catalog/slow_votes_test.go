package catalog

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/wire"
)

// delayDisk makes each further operation on the broker's disk wait for about delay.
func (n *testNode) delayDisk(delay time.Duration) {
	ctx, disk := n.ctx, n.dataDirectory.disk
	go func() {
		for ctx.Err() == nil {
			_ = disk.Run(func() error {
				wakeup.Wait(ctx, delay, nil)
				return nil
			})
		}
	}()
}

func TestVotersWithSlowDisksElectALeader(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	for _, broker := range c.brokers {
		broker.waitUntilReady()
	}
	leader, others := c.splitByLeadership()
	for _, other := range others {
		other.delayDisk(800 * time.Millisecond)
	}
	leader.kill()
	others[0].waitForStatus(func(status *control.Status) bool {
		return status.Catalog.Available && status.Catalog.Leader != leader.config.Self.Name
	})
}

func TestVoterWithASlowDiskIsNamedAndReplaced(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	c.brokers[2].delayDisk(2 * raftstore.SlowWriteDuration)
	c.brokers[0].waitForStatus(func(status *control.Status) bool {
		return slices.ContainsFunc(status.ProblemDetails, func(listed problem.Problem) bool {
			return listed.Reason == problem.DiskSlow && strings.Contains(listed.Text, "broker-2")
		})
	})
	c.newNode("broker-3", wire.RoleBroker).start()
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-3")
}

func TestCatalogIsRebuiltOnASlowDisk(t *testing.T) {
	c := startTestCluster(t, 3)
	survivor := c.brokers[2]
	for _, broker := range c.brokers[:2] {
		broker.kill()
	}
	survivor.delayDisk(500 * time.Millisecond)
	waitUntil(t, func() error { return survivor.rebuildCatalog(t.Context(), "broker-0", "broker-1") })
	survivor.waitForStatus(func(status *control.Status) bool { return status.Catalog.Available })
}

func TestElectionWaitsForTheSlowVoteOfASupporter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstTerm, voteDuration = 2, 5 * raftTimeout / 2
		candidateStreams, voterStreams, logger := newTestStreams(t), newTestStreams(t), hclog.NewNullLogger()
		candidate := newSerialTransport(candidateStreams.GetLifetime(), newNetworkTransport(pipeStreams{candidateStreams, voterStreams}, logger))
		voter := newNetworkTransport(pipeStreams{voterStreams, candidateStreams}, logger)
		defer voter.Close()
		store, config := raftstore.New(), newRaftConfig(1, logger)
		voters := raft.Configuration{Servers: []raft.Server{{ID: config.LocalID, Address: "candidate"}, {ID: "voter", Address: "voter"}}}
		checkNoError(t, raft.BootstrapCluster(config, store, store, store, nil, voters))
		instance, err := raft.NewRaft(config, &stateMachine{}, store, store, store, candidate)
		checkNoError(t, err)
		defer func() { checkNoError(t, instance.Shutdown().Error()) }()
		candidate.electionTimeout.store = store
		candidate.electionTimeout.raft.Store(instance)

		preVote := <-voter.Consumer()
		preVote.Respond(&raft.RequestPreVoteResponse{Term: firstTerm, Granted: true}, nil)
		vote := <-voter.Consumer()
		time.Sleep(voteDuration)
		header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte("voter"), Addr: []byte("voter")}
		var response raft.RequestPreVoteResponse
		checkNoError(t, voter.RequestPreVote(config.LocalID, "candidate", &raft.RequestPreVoteRequest{RPCHeader: header, Term: firstTerm + 1, LastLogIndex: 1, LastLogTerm: 1}, &response))
		if response.Granted {
			t.Error("the candidate lets its supporter start a later term")
		}
		vote.Respond(&raft.RequestVoteResponse{Term: firstTerm, Granted: true}, nil)
		synctest.Wait()
		if instance.State() != raft.Leader || instance.CurrentTerm() != firstTerm {
			t.Errorf("the candidate is a %s in term %d, expected the leader of term %d", instance.State(), instance.CurrentTerm(), firstTerm)
		}
	})
}

func TestNewLeaderNeedsABarrierOnlyForAnUnappliedChange(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	leader, _ := c.splitByLeadership()
	leader.mutex.Lock()
	node := leader.raftNode
	leader.mutex.Unlock()
	isLastEntryABarrier := func(node *raftNode) bool {
		checkNoError(t, node.applyEarlierTerms(t.Context()))
		var entry raft.Log
		checkNoError(t, node.store.GetLog(node.raft.LastIndex(), &entry))
		return entry.Type == raft.LogBarrier
	}
	if isLastEntryABarrier(node) {
		t.Error("a barrier was appended although every change had been applied")
	}
	if !isLastEntryABarrier(&raftNode{raft: node.raft, store: node.store, fsm: &stateMachine{}}) {
		t.Error("no barrier was appended for a state machine that has applied nothing")
	}
}
