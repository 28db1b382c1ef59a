package catalog

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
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
	streams := &raftStreams{accepted: make(chan net.Conn)}
	streams.ctx, streams.cancel = context.WithCancel(t.Context())
	return streams
}

// Each heartbeat has a new term, which the node must store. The library panics if it cannot.
func TestConcurrentHeartbeatsKeepTheTermAndEndBeforeTheStoreCloses(t *testing.T) {
	const senderCount, heartbeatCountBeforeClose = 16, 64
	path, logger := filepath.Join(t.TempDir(), "raft"), hclog.NewNullLogger()
	if err := createRaftStorage(path, 1, nil); err != nil {
		t.Fatal(err)
	}
	node := &raftNode{identity: identity{DirectoryID: 1}, fsm: &stateMachine{}, streams: newTestStreams(t)}
	if err := node.start(path, logger); err != nil {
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
				heartbeat := raft.AppendEntriesRequest{
					RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte("leader")}, Term: lastTerm.Add(1),
				}
				if heartbeat.Term > heartbeatCountBeforeClose {
					closeNode()
				}
				if leader.AppendEntries("node", "node", &heartbeat, new(raft.AppendEntriesResponse)) != nil {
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
