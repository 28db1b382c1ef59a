package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A provisional cursor needs an upper bound of its age on any gateway. Wall clocks differ and step, and log time omits
// outages. So the record also has the monotonic clocks of its shard's brokers, which the next gateway compares with
// their heartbeats. If it has a link to none of them, it uses the cluster time, whose error it can only estimate.

const (
	// maxClockReadingCount covers the replicas of a shard at f = 2.
	maxClockReadingCount = 5
	// clockReadingTimeout covers a redial and an echo, and is below the usual timeouts of a client's CONNECT.
	clockReadingTimeout = 3 * time.Second
	// clockDeadlineLifetime outlasts the reconnect delays of stock clients.
	clockDeadlineLifetime = 5 * time.Minute
	// clusterClockNode marks the reading of the cluster time. No node has that ID, so the previous release ignores it.
	clusterClockNode wire.NodeID = 0
)

// clockReading is a bound of a broker's monotonic clock.
type clockReading struct {
	node  wire.NodeID
	clock time.Duration
}

// getCursorTime returns the wall clock without its steps since the connection's first call.
func (s *session) getCursorTime() time.Time {
	clock := s.client.server.clock
	if s.startUnixMicro == 0 {
		s.startUnixMicro = clock.UnixMicro - clock.Now.Microseconds()
	}
	return time.UnixMicro(s.startUnixMicro).Add(clock.Now)
}

// recordClocks sets the clocks of a record that has a provisional cursor.
func (s *session) recordClocks(record *sessionRecord) {
	if !record.hasProvisionalCursor() {
		return
	}
	record.writtenAtUnixMicro = s.getCursorTime().UnixMicro()
	for _, node := range s.client.server.gateway.Routes.GetRoute(s.shard).Replicas {
		lower, _, found := s.client.server.gateway.Links.GetClockBounds(node)
		if found && len(record.clockReadings) < maxClockReadingCount {
			record.clockReadings = append(record.clockReadings, clockReading{node, lower})
		}
	}
	elapsed := s.client.server.clock.GetClusterTime().Elapsed
	record.clockReadings = append(record.clockReadings, clockReading{clusterClockNode, elapsed})
}

// measureClockLag returns an upper bound of how far this connection's getCursorTime is behind that of the writer of
// stored. It returns stream.Never if it can read none of the record's clocks, as after a stop of all nodes.
func (s *session) measureClockLag(stored *sessionRecord) time.Duration {
	clockLag := stream.Never
	for _, reading := range stored.clockReadings {
		_, upper, found := s.client.server.gateway.Links.GetClockBounds(reading.node)
		// The cluster time is the last reading.
		if reading.node == clusterClockNode && clockLag == stream.Never {
			upper, found = s.findClusterTimeBound(stored.clusterEpoch)
		}
		if found {
			writerTime := time.UnixMicro(stored.writtenAtUnixMicro).Add(upper - reading.clock)
			clockLag = min(clockLag, writerTime.Sub(s.getCursorTime()))
		}
	}
	return clockLag
}

// findClusterTimeBound returns an upper bound of the time since epoch on a broker of the session's shard. This node's
// copy is behind that broker's by at most a heartbeat's delay, which the bounds of the broker's clock enclose.
func (s *session) findClusterTimeBound(epoch int64) (elapsed time.Duration, found bool) {
	server := s.client.server
	now, maxDelay := server.clock.GetClusterTime(), stream.Never
	for _, node := range server.gateway.Routes.GetRoute(s.shard).Replicas {
		if lower, upper, isLinked := server.gateway.Links.GetClockBounds(node); isLinked {
			maxDelay = min(maxDelay, upper-lower)
		}
	}
	if now.Epoch != epoch || maxDelay == stream.Never {
		return 0, false
	}
	return now.Elapsed + maxDelay, true
}

// awaitsClockReading reports whether measureClockLag would overstate the lag for want of a link or a heartbeat that
// may still come.
func (h *handshake) awaitsClockReading(stored *sessionRecord) bool {
	links, now := h.client.server.gateway.Links, h.client.server.clock.Now
	mayBeRunning := func(reading clockReading) bool {
		return links.GetPeer(reading.node) != nil || h.client.server.gateway.Routes.IsBrokerUnlinked(reading.node)
	}
	// Until a link's first echo, the upper bound includes the time since its dial.
	isPrecise := func(reading clockReading) bool {
		lower, upper, found := links.GetClockBounds(reading.node)
		return found && upper-lower < maxClockOffset
	}
	if !slices.ContainsFunc(stored.clockReadings, mayBeRunning) || slices.ContainsFunc(stored.clockReadings, isPrecise) {
		return false
	}
	// The session's attempts share the wait. A client with a shorter timeout would otherwise never get its CONNACK.
	s, key := h.client.server, string(h.session.key)
	if _, isWaiting := s.clockDeadlines[key]; !isWaiting {
		s.clockDeadlines[key] = now + clockReadingTimeout
		s.schedule(clockDeadlineLifetime, func() { delete(s.clockDeadlines, key) })
	}
	return now < s.clockDeadlines[key]
}

// shiftProvisionalCursors translates those of stored to this connection's getCursorTime. It only moves them back,
// since an earlier start loses nothing.
func (s *session) shiftProvisionalCursors(stored *sessionRecord) {
	if !stored.isExtended || !stored.hasProvisionalCursor() {
		return
	}
	clockLag := s.measureClockLag(stored)
	if clockLag < maxClockOffset {
		return
	}
	for _, saved := range stored.subscriptions {
		if !saved.hasProvisionalCursor() {
			continue
		}
		for index, cursor := range saved.cursors {
			// Without its time, a provisional cursor starts at the oldest message. Any other cursor has no time.
			saved.cursors[index].Epoch -= min(uint64(clockLag/time.Second)+1,
				cursor.Epoch>>provisionalTimeShift) << provisionalTimeShift
		}
	}
}
