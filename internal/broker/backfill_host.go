package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// hostBackfills divides one backfill's rate among the brokers of a host that are backfilling, because
// they share its network interface. After the restart of a host, that is all of them.
type hostBackfills struct {
	// activeSiblings are the other brokers of this host that have announced a backfill.
	activeSiblings []link.Session
	// isActive is this broker's last announcement.
	isActive bool
}

func (h *hostBackfills) stretchInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(1+len(h.activeSiblings))
}

func (h *hostBackfills) removeSibling(sibling link.Session) {
	h.activeSiblings = slices.DeleteFunc(h.activeSiblings, func(peer link.Session) bool { return peer == sibling })
}

func (b *Broker) setBackfillActivity(isActive bool) {
	if b.backfill.host.isActive == isActive {
		return
	}
	b.backfill.host.isActive = isActive
	for _, peer := range b.brokers {
		b.sendBackfillActivity(peer)
	}
}

func (b *Broker) sendBackfillActivity(peer link.Session) {
	if self := b.links.Self(); peer.GetInfo().SharesMachineWith(&self) && peer.GetVersion() >= wire.PeerProtocolVersion {
		peer.Send(&wire.BackfillActivity{IsActive: b.backfill.host.isActive})
	}
}

func (b *Broker) handleBackfillActivity(sibling link.Session, body []byte) error {
	var activity wire.BackfillActivity
	if err := activity.Decode(body); err != nil {
		return err
	}
	host := &b.backfill.host
	host.removeSibling(sibling)
	if activity.IsActive {
		host.activeSiblings = append(host.activeSiblings, sibling)
	}
	return nil
}
