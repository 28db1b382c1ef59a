package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A wide filter, which no shard key confines, costs work for each shard whenever its source or its gateway dies. These
// limits keep that work within a failover's pause (journal/wildcards.md). The broker only announces them: a gateway
// knows whether a subscription is new, and a resume is never refused.
const (
	// maxWideFeedCost limits the shards of a broker's wide feeds. Each feed counts wideFeedCost more, for its frames.
	maxWideFeedCost = 5 << 20
	wideFeedCost    = 64
	// maxWideSessionBytes is the size of 16,384 saved wildcards with 1,024 shards. They could all be resumed at once.
	maxWideSessionBytes = 256 << 20
	// gatewayLossDuration covers the keepalive and the backoff after which the clients of a lost gateway subscribe again.
	gatewayLossDuration = 5 * time.Minute
)

// updateWideCost follows a change of the feed's number of entries.
func (t *filterTable) updateWideCost(f *filterFeed) {
	cost := 0
	if f.isWide && len(f.shards) > 0 {
		cost = wideFeedCost + len(f.shards)
	}
	t.wideCost += cost - f.wideCost
	f.wideCost = cost
}

// announceWideFilterLimit runs in each step of the sweep.
func (b *Broker) announceWideFilterLimit() {
	limit := wire.WideFilterLimit{
		HasMaxFeeds:    b.filters.wideCost >= maxWideFeedCost,
		HasMaxSessions: b.memory.ledger.WideSessionBytes >= maxWideSessionBytes,
		HasLostGateway: b.clock.Now < b.filters.gatewayLossEndsAt,
	}
	if limit == b.filters.announcedLimit {
		return
	}
	b.filters.announcedLimit = limit
	for _, peer := range b.gateways {
		b.sendWideFilterLimit(peer)
	}
}

// announceLostGateway follows the end of a session. Only a broker has a session with every gateway.
func (b *Broker) announceLostGateway(peer link.Session) {
	if peer.GetInfo().Roles.Has(wire.RoleEgress) {
		b.filters.gatewayLossEndsAt = b.clock.Now + gatewayLossDuration
		b.announceWideFilterLimit()
	}
}

// handleGatewayDrain makes room for the gateway's clients, which move before its session ends.
func (b *Broker) handleGatewayDrain(peer link.Session, body []byte) error {
	b.announceLostGateway(peer)
	return new(wire.GatewayDrain).Decode(body)
}

func (b *Broker) sendWideFilterLimit(peer link.Session) {
	if peer.GetInfo().Roles.Has(wire.RoleEgress) {
		peer.Send(&b.filters.announcedLimit)
	}
}

// sendReachedFilterLimit tells a new session of a limit that is reached.
func (b *Broker) sendReachedFilterLimit(peer link.Session) {
	if b.filters.announcedLimit != (wire.WideFilterLimit{}) {
		b.sendWideFilterLimit(peer)
	}
}
