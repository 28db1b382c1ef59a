package link

import (
	"hash/fnv"
	"iter"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

// ChooseRelay places requester in the relay tree of a hot topic, so that the topic crosses the network once
// per host. children are the sessions that this node feeds. It returns the child to which requester is
// redirected, or nil if this node feeds it too.
//
// Only children on other hosts count toward fanOut. All nodes of one host take the same path down the
// tree, where the later ones find the first.
func (m *Manager) ChooseRelay(requester Session, children iter.Seq[Session], fanOut int) Session {
	info := requester.GetInfo()
	if info.SharesMachineWith(&m.config.Self) {
		return nil
	}
	var best Session
	var bestScore uint64
	remoteCount := 0
	for child := range children {
		if child.IsClosed() || child.GetInfo().SharesMachineWith(&m.config.Self) {
			continue
		}
		remoteCount++
		if info.SharesMachineWith(child.GetInfo()) {
			return child
		}
		if score := scoreRelay(info, child.GetInfo().ID); best == nil || score > bestScore {
			best, bestScore = child, score
		}
	}
	if remoteCount < fanOut {
		return nil
	}
	return best
}

// assessRelay runs once per tick. Only hosts with brokers are compared with each other, so a child holds any other
// relay to their limit, which rises if the child itself or the whole network is slow.
func (m *Manager) assessRelay(peer *Peer) {
	state := &peer.liveness
	if m.clock.Now >= peer.rate.watchedUntil || state.host != nil || peer.isLocal {
		state.slowRelayTime = 0
		return
	}
	wasSlow, isSlow := peer.isSlowRelay(), peer.EstimateRoundTrip()-state.delay.minRoundTrip > m.hostTable.slowRoundTrip
	state.slowRelayTime = accumulateEvidence(state.slowRelayTime, isSlow, m.tick.interval, failover.RelayLinkTimeout)
	if peer.isSlowRelay() && !wasSlow {
		m.hostTable.notifyObservers()
	}
}

// isSlowRelay needs a delay for as long as a silence would need to end the session.
func (p *Peer) isSlowRelay() bool { return p.liveness.slowRelayTime == failover.RelayLinkTimeout }

// scoreRelay is a rendezvous hash, so that another child changes the choice for few hosts.
func scoreRelay(requester *wire.NodeInfo, relay wire.NodeID) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(requester.Machine))
	return rendezvous.ComputeScore(hash.Sum64(), uint64(relay))
}
