package ingress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxLinkQueuedBytes limits a leader's link. On overflow, the proposers that use it wait.
	maxLinkQueuedBytes = 1 << 20
	// A link that stays full for stallTimeout is stalled. Its proposals are then held, because a
	// waiting proposer cannot publish to the other leaders either.
	stallTimeout            = 50 * time.Millisecond
	congestionCheckInterval = time.Millisecond
	// waitersPerPoll bounds the proposers that resume at once, each of which then reads its socket.
	waitersPerPoll = 64
)

// congestedLink is a leader's link that was found above maxLinkQueuedBytes.
type congestedLink struct {
	peer link.Session
	// fullSince is the last time that the link had room.
	fullSince time.Duration
	waiters   *fifo.Queue[Sink]
}

// admitProposal returns the leader to forward to. Otherwise sink must wait, or the proposal is held.
func (i *Ingress) admitProposal(sink Sink, shard wire.ShardID) (leader link.Session, mustWait bool) {
	leader = i.shards[shard].leader
	waiters := &i.pendingWaiters
	switch {
	case leader == nil:
		return nil, false
	case leader.CountQueuedBytes() > maxLinkQueuedBytes:
		congested := i.ensureCongestedLink(leader)
		if i.clock.Now-congested.fullSince >= stallTimeout {
			return nil, false
		}
		waiters = congested.waiters
	case i.pending.count >= maxPendingCount:
	case len(i.holding) > 0 && i.shards[shard].held != nil:
		return nil, false
	default:
		return leader, false
	}
	i.statistics.BackpressureCount++
	waiters.Push(sink)
	return nil, true
}

func (i *Ingress) ensureCongestedLink(peer link.Session) congestedLink {
	for _, congested := range i.congestedLinks {
		if congested.peer == peer {
			return congested
		}
	}
	congested := congestedLink{peer: peer, fullSince: i.clock.Now, waiters: new(fifo.Queue[Sink])}
	i.congestedLinks = append(i.congestedLinks, congested)
	return congested
}

func hasCapacity(peer link.Session) bool {
	return peer.IsClosed() || peer.CountQueuedBytes() <= maxLinkQueuedBytes
}

func (i *Ingress) canResumePendingWaiter() bool {
	return i.pendingWaiters.Len() > 0 && i.pending.count < maxPendingCount*7/8
}

// resumeWaiters resumes proposers in the order in which they began to wait, so that none starves.
func (i *Ingress) resumeWaiters() {
	for budget := waitersPerPoll; budget > 0 && i.canResumePendingWaiter(); budget-- {
		i.pendingWaiters.Pop().ResumeProposals()
	}
	for index := range len(i.congestedLinks) {
		congested := &i.congestedLinks[index]
		if hasCapacity(congested.peer) {
			congested.fullSince = i.clock.Now
		} else if i.clock.Now-congested.fullSince < stallTimeout {
			continue
		}
		// A sink may append to congestedLinks, which moves congested.
		waiters := congested.waiters
		for range min(waiters.Len(), waitersPerPoll) {
			waiters.Pop().ResumeProposals()
		}
	}
	i.congestedLinks = slices.DeleteFunc(i.congestedLinks, func(congested congestedLink) bool {
		return congested.waiters.Len() == 0 && hasCapacity(congested.peer)
	})
}
