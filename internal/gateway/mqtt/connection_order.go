package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// A CONNECT can wait in the network, in a paused gateway or for its shard, while its client gives up and connects
// elsewhere. It must not take the session from that later connection, whose publishes its own would then follow. So
// a handshake compares its age with that of the record's latest connection. Ages need no synchronized clocks.

const (
	// orderTolerance covers the time between the measurements of two ages. A client that replaces a connection
	// sooner than that has closed it.
	orderTolerance = 50 * time.Millisecond
	// ageResolution is twice the longest tick of the kernel's clock.
	ageResolution = 20 * time.Millisecond
	// maxUncomparedAge applies to a closed connection if the record has no age.
	maxUncomparedAge = 500 * time.Millisecond
	// Beyond maxConnectAge, the record of a later connection may have expired, since it stays only for leaseMargin.
	maxConnectAge = leaseMargin - 3*time.Second
	// abandonedCloseDelay is the assumed time from the arrival of an abandoned CONNECT to that of its FIN.
	abandonedCloseDelay = 500 * time.Millisecond
	// maxCookieAge is the time for which Linux accepts a SYN cookie.
	maxCookieAge = 2 * time.Minute
)

// connectionID identifies one of a session's connections, also after its release.
type connectionID struct{ producer, counterRange uint64 }

func (r *sessionRecord) getConnectionID() connectionID {
	return connectionID{r.producer, r.lastCounter / countersPerConnection}
}

// readOpeningClock returns sessionRecord.openedAt. A record's age omits the time of a failover, so the connection's age
// is also measured by the clock of a follower of its shard, which outlives the leader.
func (s *session) readOpeningClock() (reading clockReading) {
	host := s.client.server.gateway
	route := host.Routes.GetRoute(s.shard)
	for _, node := range route.Replicas {
		if _, upper, found := host.Links.GetClockBounds(node); found && (reading.node == 0 || reading.node == route.Leader) {
			reading = clockReading{node, upper - s.client.getAge()}
		}
	}
	return reading
}

// awaitAbandonedClose sets mayBeAbandoned, and then calls next.
func (h *handshake) awaitAbandonedClose(next func()) {
	if !stream.IsHandshakeAgeUnknown(h.client.Conn) {
		next()
		return
	}
	h.client.server.schedule(abandonedCloseDelay, func() {
		h.mayBeAbandoned = h.client.IsClosed() || stream.HasPeerClosed(h.client.Conn)
		next()
	})
}

// mayBeSuperseded reports whether the latest connection of stored may be later than this one. recordAge is a
// lower bound of the time since stored was written.
func (h *handshake) mayBeSuperseded(stored *sessionRecord, recordAge time.Duration) bool {
	if stored.getConnectionID() == h.predecessor {
		return false
	}
	age, hasPeerClosed := h.client.getAge(), stream.HasPeerClosed(h.client.Conn)
	storedAge := stored.connectionAge + recordAge
	if lower, _, found := h.client.server.gateway.Links.GetClockBounds(stored.openedAt.node); found {
		storedAge = max(storedAge, lower-stored.openedAt.clock)
	}
	switch {
	case h.mayBeAbandoned:
		return storedAge < age+maxCookieAge
	case !stored.isExtended:
		return hasPeerClosed && age > maxUncomparedAge
	case hasPeerClosed && age > orderTolerance:
		return storedAge < age+ageResolution
	default:
		return storedAge < age-orderTolerance
	}
}

// inheritFence keeps the record, and with it the producer, for as long as an earlier connection may publish. One
// without a final save may be in a paused gateway, and stops only when its lease ends.
func (h *handshake) inheritFence(stored *sessionRecord) {
	h.session.fencedUntil = h.client.server.clock.Now + stored.fenceDuration
	if stored.owner != 0 {
		h.session.fencedUntil = h.client.server.clock.Now + h.client.server.getSessionLease()
	}
}
