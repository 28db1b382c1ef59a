package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A resume cancels the delayed will of the previous connection. If its handshake fails, the client is still offline,
// so that will is cancelled only once the new one is stored. Until then, the record refers to both.

// maxEarlierWillCount limits those references, to which each gateway that dies in a handshake adds one.
const maxEarlierWillCount = 4

// willReference locates the will of a connection.
type willReference struct {
	token uint64
	shard wire.ShardID
}

// settleStoredWills ends the wills of stored, except those that it leaves in will.earlier, and then calls next.
// That precedes the claim, which overwrites the only reference to them.
func (h *handshake) settleStoredWills(stored *sessionRecord, isSessionEnding bool, next func()) {
	var due, cancelled []willReference
	delayed := slices.Clone(stored.earlierWills)
	switch latest := (willReference{stored.willToken, stored.willShard}); {
	case latest.token == 0:
	case stored.isWillImmediate:
		due = append(due, latest)
	case stored.isWillDelayed:
		delayed = append(delayed, latest)
	default:
		cancelled = append(cancelled, latest)
	}
	if isSessionEnding {
		// A delayed will is due when its session ends (MQTT-3.1.2-8).
		due, delayed = slices.Concat(delayed, due), nil
	}
	keptCount := min(len(delayed), maxEarlierWillCount)
	h.will.earlier, h.will.replacesEarlier = delayed[len(delayed)-keptCount:], h.will.replacesEarlier || keptCount < len(delayed)
	h.endWills(due, true, func() { h.endWills(slices.Concat(cancelled, delayed[:len(delayed)-keptCount]), false, next) })
}

// cancelEarlierWills is the last step before the CONNACK.
func (h *handshake) cancelEarlierWills(next func()) {
	h.will.replacesEarlier = h.will.replacesEarlier || len(h.will.earlier) > 0
	h.endWills(h.will.earlier, false, func() {
		h.will.earlier = nil
		next()
	})
}

// endWills publishes or cancels wills in order, and then calls next. It aborts the handshake instead if one fails.
func (h *handshake) endWills(wills []willReference, isDue bool, next func()) {
	if len(wills) == 0 {
		next()
		return
	}
	h.endWill(wills[0].shard, wills[0].token, isDue, func(status wire.Status) {
		if status == wire.StatusAcknowledged {
			h.endWills(wills[1:], isDue, next)
		} else {
			h.abort("settle the previous will", status)
		}
	})
}

// isWillRefused reports whether the will must be cancelled because its handshake has failed.
func (c *connection) isWillRefused() bool { return c.phase == phaseRefused && !c.will.replacesEarlier }
