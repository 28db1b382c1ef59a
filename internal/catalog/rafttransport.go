package catalog

import (
	"context"

	"github.com/hashicorp/raft"
)

// serialTransport passes every RPC to Raft's main goroutine. The library would handle heartbeats on each
// connection's goroutine, where they can lower the term and outlive the store.
type serialTransport struct {
	*raft.NetworkTransport
	// done is closed when the node stops.
	done            <-chan struct{}
	rpcs            chan raft.RPC
	electionTimeout electionTimeout
}

// newSerialTransport returns a transport that forwards RPCs until ctx ends.
func newSerialTransport(ctx context.Context, network *raft.NetworkTransport) *serialTransport {
	t := &serialTransport{NetworkTransport: network, done: ctx.Done(), rpcs: make(chan raft.RPC, 1)}
	go func() {
		for {
			select {
			case rpc := <-network.Consumer():
				t.enqueueRPC(t.filterPreVote(rpc))
			case <-t.done:
				return
			}
		}
	}()
	return t
}

// Consumer implements raft.Transport.
func (t *serialTransport) Consumer() <-chan raft.RPC { return t.rpcs }

// SetHeartbeatHandler implements raft.Transport, which allows ignoring the handler.
func (t *serialTransport) SetHeartbeatHandler(func(raft.RPC)) {}

// answerHeartbeats answers heartbeats of the current term without waiting for the main goroutine, so that
// a follower's slow log write does not end the leader's lease. Such an answer changes no state.
func (t *serialTransport) answerHeartbeats(getCurrentTerm func() uint64) {
	t.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) {
		term := getCurrentTerm()
		if request, isAppend := rpc.Command.(*raft.AppendEntriesRequest); !isAppend || request.Term != term {
			t.enqueueRPC(rpc)
			return
		}
		rpc.Respond(&raft.AppendEntriesResponse{Term: term, Success: true}, nil)
		// The copy resets the election timer. A log write does so too, when it ends.
		select {
		case t.rpcs <- raft.RPC{Command: rpc.Command, RespChan: make(chan raft.RPCResponse, 1)}:
		default:
		}
	})
}

func (t *serialTransport) enqueueRPC(rpc raft.RPC) {
	select {
	case t.rpcs <- rpc:
	case <-t.done:
	}
}
