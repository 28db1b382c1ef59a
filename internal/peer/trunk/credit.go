package trunk

import (
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/flow"
)

// Credit is what may be sent ahead of the acknowledgments. It bounds the owners' queues, so they drop no chunk, and
// with them the time that bulk data can delay another session. The rest waits in its tunnel, where the tiers see it
// and send less, and where the end of the session discards it.
const (
	// trunkCreditBytes is divided among the nodes of a host. With 8 nodes, one session can carry 50 MB/s at a round
	// trip of 10 ms, and the trunk 800 MB/s.
	trunkCreditBytes   = 8 << 20
	minNodeCreditBytes = 512 << 10
	// On a slower trunk, a node's credit is what the trunk has delivered for it in about creditDuration. At a shorter
	// round trip than that, the credit nearly doubles with each one.
	creditDuration = failover.MaxPause / 4
	// minTunnelCreditBytes is always available, so that a paused destination stops no other tunnel.
	minTunnelCreditBytes = 2 * promptAcknowledgmentBytes
)

// creditPolicy needs no round trip, since creditDuration is far longer than one.
var creditPolicy = flow.Policy{BaseSize: minTunnelCreditBytes, MaxSize: trunkCreditBytes, QueueDelay: creditDuration}

// computeCredit returns how many more bytes may be sent. One tunnel may use half of its node's share.
func (t *tunnel) computeCredit() int {
	r := t.path.route
	shareBytes := max(trunkCreditBytes/(len(t.trunks.owner.siblings)+1), minNodeCreditBytes)
	nodeBytes := min(int(r.credit.ComputeSize(t.trunks.clock.Now)), shareBytes)
	sharedBytes := min(nodeBytes-r.inFlightBytes, shareBytes/2-t.inFlightBytes)
	return max(sharedBytes, minTunnelCreditBytes-t.inFlightBytes, 0)
}
