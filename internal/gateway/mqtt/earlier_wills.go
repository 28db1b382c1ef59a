package mqtt

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A connection settles the wills of its client's earlier connections. It learns of them from the session's record, and
// from the shard of its own will, since the record may have lost its last writes.
//
//	The earlier will                           The connection
//	is discarded                               cancels it before the claim
//	has a delay, and the session continues     cancels it once its own will is stored, since the handshake may fail
//	is due, and its gateway has said so        publishes it before the claim
//	is due, and its gateway has exited         publishes it before the CONNACK
//	is due unless its gateway has a DISCONNECT leaves it undecided
//
// Only its own gateway knows how a connection has ended, and a silent one may only be paused. So that
// gateway may still cancel an undecided will, until verdictTimeout has passed or the new connection publishes.
//
// A client mostly keeps its will's topic. So the creation of its will also ends one earlier will of the same shard,
// which saves the handshake a round trip.
//
// Invariants:
//   - The session's record refers to each of these wills until it is settled.
//   - An earlier will precedes every publish of a later connection, on any topic, and that connection's own will.

const (
	// maxEarlierWillCount limits the references to delayed wills, to which each gateway that dies in a handshake adds one.
	maxEarlierWillCount = 4
	// verdictTimeout counts from the CONNACK, and outlasts each pause that a will's hold does.
	verdictTimeout = wire.HolderTimeout
	// undecidedWillFlag is isUndecided in the encoded shard of a willReference. It needs wire.Version7.
	undecidedWillFlag = 1 << 15
)

// willReference locates the will of a connection.
type willReference struct {
	token       uint64
	shard       wire.ShardID
	isUndecided bool
}

func (r willReference) append(buffer []byte) []byte {
	shard := uint16(r.shard)
	if r.isUndecided {
		shard |= undecidedWillFlag
	}
	return wire.AppendUint16(wire.AppendUint64(buffer, r.token), shard)
}

func readWillReference(reader *wire.Reader) willReference {
	token, shard := reader.ReadUint64(), reader.ReadUint16()
	return willReference{token, wire.ShardID(shard &^ undecidedWillFlag), shard&undecidedWillFlag != 0}
}

// splitWills keeps the order of wills.
func splitWills(wills []willReference) (undecided, delayed []willReference) {
	for _, next := range wills {
		if next.isUndecided {
			undecided = append(undecided, next)
		} else {
			delayed = append(delayed, next)
		}
	}
	return undecided, delayed
}

// earlierWillSet has the wills that a connection has yet to settle. After the CONNACK, all are undecided.
type earlierWillSet struct {
	references []willReference
	// isPublishing is set while a publish of the client waits for them.
	isPublishing bool
}

func (w *will) listEarlierWills() []willReference {
	if w.earlier == nil {
		return nil
	}
	return w.earlier.references
}

func (w *will) setEarlierWills(references []willReference) {
	if w.earlier = nil; len(references) > 0 {
		w.earlier = &earlierWillSet{references: references}
	}
}

func (s *Server) canLeaveWillsUndecided() bool {
	return s.gateway.Routes.GetFinalizedVersion() >= wire.Version7
}

// settleStoredWills ends the wills of stored, except those that it leaves in will.earlier, and then calls next.
// That precedes the claim, which overwrites the only reference to them.
func (h *handshake) settleStoredWills(stored *sessionRecord, isSessionEnding bool, next func()) {
	var undecided, cancelled []willReference
	h.dueWillToken = 0
	// A will stays undecided for only one further connection, so that no series of them postpones it.
	due, delayed := splitWills(stored.earlierWills)
	if isSessionEnding {
		// A delayed will is due when its session ends (MQTT-3.1.2-8).
		due, delayed = slices.Concat(due, delayed), nil
	}
	switch latest := (willReference{token: stored.willToken, shard: stored.willShard}); {
	case latest.token == 0:
	case !stored.isWillImmediate && !stored.isWillDelayed:
		cancelled = append(cancelled, latest)
	case stored.isWillDelayed && !isSessionEnding:
		delayed = append(delayed, latest)
	case stored.owner != 0 && h.client.server.canLeaveWillsUndecided() && !h.hasOwnerExited(stored):
		latest.isUndecided = true
		undecided = append(undecided, latest)
	case h.canReplaceWill(latest):
		// The claim keeps the reference, in case the handshake fails before storeWill.
		latest.isUndecided, h.dueWillToken = true, latest.token
		undecided = append(undecided, latest)
	default:
		due = append(due, latest)
	}
	excessCount := max(len(delayed)-maxEarlierWillCount, 0)
	h.will.replacesEarlier = h.will.replacesEarlier || excessCount > 0
	h.will.setEarlierWills(slices.Concat(delayed[excessCount:], undecided))
	h.endWills(due, true, func() { h.endWills(slices.Concat(cancelled, delayed[:excessCount]), false, next) })
}

func (h *handshake) canReplaceWill(earlier willReference) bool {
	return h.willContent != nil && earlier.shard == h.will.shard && h.client.server.canLeaveWillsUndecided()
}

// selectReplacedWill returns the earlier will that ends with the creation of this connection's, or the zero value. An
// undecided one is due. A delayed one must be the only one, and this will must have a delay too: a handshake that then
// fails leaves exactly one of the two, whether or not the creation has taken effect.
func (h *handshake) selectReplacedWill() willReference {
	undecided, delayed := splitWills(h.will.listEarlierWills())
	if last := len(undecided) - 1; last >= 0 && undecided[last].token == h.dueWillToken {
		return undecided[last]
	}
	if len(delayed) == 1 && h.will.getDelay() > 0 && h.canReplaceWill(delayed[0]) {
		return delayed[0]
	}
	return willReference{}
}

// adoptListedWills takes the result of the creation that has ended replaced, which is a list of wire.EarlierWill.
func (h *handshake) adoptListedWills(list []byte, replaced willReference) {
	var added []willReference
	known := slices.DeleteFunc(h.will.listEarlierWills(), func(next willReference) bool { return next == replaced })
	for r := wire.NewReader(list); r.HasMore(); {
		listed := r.ReadEarlierWill()
		key := wire.NewReader(bytes.TrimPrefix(listed.Key, []byte(willKeyPrefix)))
		reference := willReference{key.ReadUint64(), h.will.shard, !listed.HasDelay || h.client.hasCleanStart}
		if !slices.ContainsFunc(known, func(next willReference) bool { return next.token == reference.token }) {
			added = append(added, reference)
		}
	}
	h.will.setEarlierWills(slices.Concat(known, added))
}

// cancelEarlierWills is the last step before the CONNACK.
func (h *handshake) cancelEarlierWills(next func()) {
	undecided, delayed := splitWills(h.will.listEarlierWills())
	h.will.replacesEarlier = h.will.replacesEarlier || len(delayed) > 0
	h.endWills(delayed, false, func() {
		h.will.setEarlierWills(undecided)
		if w := h.will; len(undecided) > 0 {
			h.client.server.schedule(verdictTimeout, func() { w.publishUndecidedWills(func(bool) {}) })
		}
		next()
	})
}

// endWills is will.endWills for a handshake, which it aborts after a failure.
func (h *handshake) endWills(wills []willReference, isDue bool, next func()) {
	h.will.endWills(wills, isDue, func(status wire.Status) {
		if status == wire.StatusAcknowledged {
			next()
		} else {
			h.abort("settle the previous will", status)
		}
	})
}

// endWills publishes or cancels wills in order, up to the first failure.
func (w *will) endWills(wills []willReference, isDue bool, done func(status wire.Status)) {
	if len(wills) == 0 {
		done(wire.StatusAcknowledged)
		return
	}
	w.endWill(wills[0].shard, wills[0].token, isDue, func(status wire.Status) {
		if status == wire.StatusAcknowledged {
			w.endWills(wills[1:], isDue, done)
		} else {
			done(status)
		}
	})
}

// publishUndecidedWills has no effect on those that their gateways have cancelled.
func (w *will) publishUndecidedWills(done func(isSettled bool)) {
	undecided, delayed := splitWills(w.listEarlierWills())
	w.endWills(undecided, true, func(status wire.Status) {
		if status == wire.StatusAcknowledged {
			w.setEarlierWills(delayed)
		}
		done(status == wire.StatusAcknowledged)
	})
}

// awaitEarlierWills reports whether a publish of the client has to wait, and then resumes it later.
func (w *will) awaitEarlierWills() (isWaiting bool) {
	earlier, c := w.earlier, w.session.client
	if earlier != nil && !earlier.isPublishing {
		earlier.isPublishing = true
		w.publishUndecidedWills(func(isSettled bool) {
			if !isSettled {
				c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the previous will could not be settled"))
			}
			c.ResumeProposals()
		})
	}
	return earlier != nil
}
