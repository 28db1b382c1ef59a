package link

import "time"

// A detour is a path to a slow host through another broker. It avoids the delay of one link, but not that of the
// host's network interface or event loop, which all of its links share. There it would only add a copy of each frame to
// a second host's load (journal/detours.md). The slow host's own report of its median round trip tells the two apart.

// minDetourGain is the factor by which the direct round trip must exceed that median. TCP gives a shared
// queue's heaviest connection a few times the delay of the others.
const minDetourGain = 6

// HasFasterDetour reports whether the peer is suspected or quarantined, and another broker may reach it far sooner than
// this node does.
func (p *Peer) HasFasterDetour() bool {
	return p.isDown || p.isSlowRelay() || (p.liveness.host != nil && p.liveness.host.hasFasterDetour)
}

// updateDetour runs once per tick, after updateQuarantine. A link that a detour has relieved looks fast, so only a slow
// round trip changes the verdict on a suspected or quarantined host.
func (h *host) updateDetour(now time.Duration, isSlow bool) {
	switch {
	case isSlow:
		// A report is older than the round trip, and a shared queue varies, so the median's recent peak counts too.
		median := max(h.reportedMedian, min(h.reportedMedianPeak, maxRememberedPeak))
		h.hasFasterDetour = h.roundTrip > minDetourGain*median
	case !h.isQuarantined && now >= h.suspectedUntil:
		h.hasFasterDetour = false
	}
}
