package trunk

import (
	"maps"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file has the backoff after a refused dial. A process refuses while it starts or has too many handshakes. A
// rejection is a TCP reset instead: the process has died, or a firewall is in the way.

const (
	// The more nodes dial one machine, the rarer each must. So the backoff after refusals grows until a node dials the
	// machine once in refusalDelayPerBroker times the cluster's brokers, and each broker once in maxRefusalDelay at least.
	refusalDelayPerBroker = 25 * time.Millisecond
	maxRefusalDelay       = 20 * time.Second
	// A rejection costs its target nothing, but the dials of many dead brokers add up. So each rejected broker counts as
	// rejectionWeight brokers of that formula, which gives the loss of one of three zones the whole backoff.
	rejectionWeight = 3
	// minRejectionDelay is the limit while few brokers are rejected. The first answer ends the backoff of all.
	minRejectionDelay = failover.MaxPause * 5 / 4
)

// refusalBackoff follows the consecutive refused dials of one process. A restarted broker has a new ID, so it is dialed
// at once when the directory lists it.
type refusalBackoff struct {
	refusalCount int
	nextDialAt   time.Duration
	isRejected   bool
}

func (t *Trunks) recordRefusal(node wire.NodeInfo, isRejected bool) {
	f, id, delayPerBroker := t.getFleet(), node.ID, refusalDelayPerBroker
	if m := f.machines[node.Machine]; m != nil {
		delayPerBroker *= time.Duration(m.countOwners())
	}
	limit := min(time.Duration(len(f.brokers))*delayPerBroker, maxRefusalDelay)
	if isRejected {
		limit = min(limit, max(time.Duration(rejectionWeight*t.countRejectedBrokers())*delayPerBroker, minRejectionDelay))
	}
	refusalCount := t.planner.refusals[id].refusalCount + 1
	delay := timer.ComputeBackoff(dialInterval, limit, refusalCount, uint64(t.self.ID^id)+uint64(t.clock.Now))
	t.planner.refusals[id] = refusalBackoff{
		refusalCount: refusalCount, nextDialAt: t.clock.Now + delay, isRejected: isRejected,
	}
}

func (t *Trunks) countRejectedBrokers() (count int) {
	for _, backoff := range t.planner.refusals {
		if backoff.isRejected {
			count++
		}
	}
	return count
}

// endBackoff takes a node that has become reachable. If that was rejected, the cause was a firewall and not its death,
// so the other rejections have probably ended too.
func (t *Trunks) endBackoff(id wire.NodeID) {
	if t.planner.refusals[id].isRejected {
		maps.DeleteFunc(t.planner.refusals, func(_ wire.NodeID, backoff refusalBackoff) bool { return backoff.isRejected })
	}
	delete(t.planner.refusals, id)
}
