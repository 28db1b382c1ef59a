package mqtt

import "github.com/hivelane/hivelane/internal/wire"

// leaderPollInterval lets a late save precede a takeover, which waits for releaseTimeout.
const leaderPollInterval = releaseTimeout / 5

// saveAfterOutage repeats a final save that has failed because its shard has no leader. The resume would otherwise repeat
// deliveries, as after a gateway's death. No drain waits for that, and an unavailable shard gets no new sessions.
func (c *connection) saveAfterOutage() {
	s, shard := c.server, c.session.shard
	hasCursors := c.isPersistent() && c.subscriptions.countSubscriptions() > 0
	if !hasCursors || c.phase != phaseConnected || s.gateway.Routes.GetLeader(shard) != nil {
		return
	}
	if s.lateSaves[shard] = append(s.lateSaves[shard], c); len(s.lateSaves[shard]) == 1 {
		s.continueLateSaves(shard)
	}
}

func (s *Server) continueLateSaves(shard wire.ShardID) {
	if s.gateway.Routes.GetLeader(shard) == nil {
		s.schedule(leaderPollInterval, func() { s.continueLateSaves(shard) })
		return
	}
	for _, closed := range s.lateSaves[shard] {
		// The shard's time has gone on if only this gateway was cut off, so a later save would prolong the session.
		if !closed.isMoving || closed.getRecordAge() < s.getSessionLease() {
			closed.saveDisconnect(func() {})
		}
	}
	delete(s.lateSaves, shard)
}
