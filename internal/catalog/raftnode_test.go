package catalog

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/driver/handoff"
)

// pipeStreams is the raft.StreamLayer of a leader that dials only one node.
type pipeStreams struct {
	*raftStreams
	target *raftStreams
}

func (s pipeStreams) Dial(raft.ServerAddress, time.Duration) (net.Conn, error) {
	local, remote := net.Pipe()
	go s.target.serve(remote)
	return local, nil
}

func newTestStreams(t *testing.T) *raftStreams {
	return &raftStreams{Listener: handoff.NewListener(t.Context(), voterAddress(""))}
}

func newHeartbeat(term uint64) *raft.AppendEntriesRequest {
	return &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte("leader")}, Term: term}
}

// Nothing reads the transport's Consumer at first, as during a slow log write.
func TestOnlyHeartbeatsOfTheCurrentTermBypassTheMainGoroutine(t *testing.T) {
	const currentTerm = 5
	streams, logger := newTestStreams(t), hclog.NewNullLogger()
	follower := newSerialTransport(streams.GetLifetime(), raft.NewNetworkTransportWithLogger(streams, 1, testTimeout, logger))
	defer follower.Close()
	follower.answerHeartbeats(func() uint64 { return currentTerm })
	leader := raft.NewNetworkTransportWithLogger(pipeStreams{newTestStreams(t), streams}, 1, testTimeout, logger)
	defer leader.Close()
	checkAnswer := func(term uint64, expectedSuccess bool) {
		t.Helper()
		var response raft.AppendEntriesResponse
		if err := leader.AppendEntries("node", "node", newHeartbeat(term), &response); err != nil || response.Success != expectedSuccess {
			t.Fatalf("heartbeat of term %d: Success = %t with error %v, expected %t", term, response.Success, err, expectedSuccess)
		}
	}

	for range 3 {
		checkAnswer(currentTerm, true)
	}
	select {
	case <-follower.Consumer():
	case <-time.After(testTimeout):
		t.Fatal("the main goroutine received no heartbeat, expected one to reset its election timer")
	}
	for _, term := range []uint64{currentTerm - 1, currentTerm + 1} {
		go func() {
			for rpc := range follower.Consumer() {
				if rpc.Respond(&raft.AppendEntriesResponse{}, nil); rpc.Command.(*raft.AppendEntriesRequest).Term == term {
					return
				}
			}
		}()
		checkAnswer(term, false)
	}
}

// Each heartbeat has a new term, which the node must store.
func TestConcurrentHeartbeatsKeepTheTermAndEndBeforeTheStoreCloses(t *testing.T) {
	const senderCount, heartbeatCountBeforeClose = 16, 64
	store, logger := raftstore.New(), hclog.NewNullLogger()
	if err := store.Attach(raftstore.NewDisk(testTimeout), t.TempDir(), func(err error) { t.Error(err) }); err != nil {
		t.Fatal(err)
	}
	node := &raftNode{identity: identity{DirectoryID: 1}, store: store, fsm: &stateMachine{}, streams: newTestStreams(t)}
	if err := node.start(slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	leader := raft.NewNetworkTransportWithLogger(pipeStreams{newTestStreams(t), node.streams}, senderCount, testTimeout, logger)
	defer leader.Close()

	var lastTerm atomic.Uint64
	var senders sync.WaitGroup
	closeNode := sync.OnceFunc(node.close)
	for range senderCount {
		senders.Go(func() {
			for {
				heartbeat := newHeartbeat(lastTerm.Add(1))
				if heartbeat.Term > heartbeatCountBeforeClose {
					closeNode()
				}
				if leader.AppendEntries("node", "node", heartbeat, new(raft.AppendEntriesResponse)) != nil {
					return
				}
				if term := node.raft.CurrentTerm(); term < heartbeat.Term {
					t.Errorf("CurrentTerm() = %d after a heartbeat of term %d, expected at least that", term, heartbeat.Term)
				}
			}
		})
	}
	senders.Wait()
	if lastTerm.Load() <= heartbeatCountBeforeClose {
		t.Errorf("the node failed after %d heartbeats, expected it to answer until it was closed", lastTerm.Load())
	}
}

// The library's pipeline stops reading responses after a rejection. If it then sends two more requests, it blocks forever.
func TestReplicationContinuesAfterRejections(t *testing.T) {
	const expectedRejectionCount = 100
	followerStreams, logger := newTestStreams(t), hclog.NewNullLogger()
	follower := raft.NewNetworkTransportWithLogger(followerStreams, 1, testTimeout, logger)
	defer follower.Close()
	network := newNetworkTransport(pipeStreams{newTestStreams(t), followerStreams}, logger)
	defer network.Close()
	store, snapshots, config := raft.NewInmemStore(), raft.NewInmemSnapshotStore(), newRaftConfig(1, logger)
	servers := []raft.Server{{ID: config.LocalID, Address: "leader"}, {Suffrage: raft.Nonvoter, ID: "follower", Address: "follower"}}
	checkNoError(t, raft.BootstrapCluster(config, store, store, snapshots, network, raft.Configuration{Servers: servers}))
	leader, err := raft.NewRaft(config, new(raft.MockFSM), store, store, snapshots, network)
	checkNoError(t, err)
	// The result of Shutdown would wait for a blocked pipeline.
	defer leader.Shutdown()
	var proposer sync.WaitGroup
	defer proposer.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	proposer.Go(func() {
		for <-leader.LeaderCh(); wakeup.Wait(ctx, 10*time.Microsecond, nil); {
			leader.Apply(nil, time.Second)
		}
	})

	for appendCount, rejectionCount := 0, 0; rejectionCount < expectedRejectionCount; {
		select {
		case rpc := <-follower.Consumer():
			request := rpc.Command.(*raft.AppendEntriesRequest)
			response := &raft.AppendEntriesResponse{Term: request.Term, LastLog: request.PrevLogEntry, Success: true, NoRetryBackoff: true}
			if len(request.Entries) > 0 {
				appendCount++
			}
			if len(request.Entries) > 0 && appendCount%4 == 0 {
				response.Success = false
				rejectionCount++
			}
			rpc.Respond(response, nil)
		case <-ctx.Done():
			t.Fatalf("replication has stopped after %d rejections, expected %d", rejectionCount, expectedRejectionCount)
		}
	}
}
