// Package reader holds the rules by which a gateway reads a shard from its replicas. Egress applies them to
// topics, and filterfeed to filters:
//
//   - The source is the replica that sends the shard's live messages (source.go).
//   - Older messages are requested in rounds, which ask one replica after the other. Only a conclusive
//     round permits a report of loss, which is promise P4 (round.go).
//   - A window limits the outstanding requests, and their cost falls with the round trip (window.go).
//
// The package sends nothing itself. It is sans-I/O and runs on the driver's goroutine.
package reader

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

// Reader is one tier's view of the replicas.
type Reader struct {
	clock  *stream.Clock
	links  *link.Manager
	routes *route.Table
	shards []shardState
	// unreachableSince has the brokers without a session, and windows only those with one.
	unreachableSince map[wire.NodeID]time.Duration
	windows          map[wire.NodeID]*flow.Window
	nextStallCheckAt time.Duration
}

// New returns a Reader. It observes links and routes, so the tier must add its own observers afterwards.
func New(clock *stream.Clock, links *link.Manager, routes *route.Table) *Reader {
	r := &Reader{
		clock: clock, links: links, routes: routes, shards: make([]shardState, routes.GetCluster().ShardCount),
		unreachableSince: make(map[wire.NodeID]time.Duration), windows: make(map[wire.NodeID]*flow.Window),
	}
	links.Observe(r)
	routes.Observe(r)
	return r
}

// HandlePeerUp implements link.Observer. An outage that peer has outlived may have been this gateway's own, so its
// duration does not count against the brokers that are still unreachable.
func (r *Reader) HandlePeerUp(peer link.Session) {
	outageStart, found := r.unreachableSince[peer.GetInfo().ID]
	if !found {
		return
	}
	delete(r.unreachableSince, peer.GetInfo().ID)
	for id, since := range r.unreachableSince {
		r.unreachableSince[id] = since + r.clock.Now - max(outageStart, since)
	}
}

// HandlePeerDown implements link.Observer.
func (r *Reader) HandlePeerDown(peer link.Session) {
	delete(r.windows, peer.GetInfo().ID)
	r.noteUnreachable(peer.GetInfo().ID)
}
