package mqtt

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// closingStage is the progress of a connection after HandleClose.
//
// Invariants:
//   - The will is settled after the last publish that is not late, so it follows the client's last message.
//   - The session is released after that, so the next connection finds in its record what has become of the will.
//   - Statistics.ClosingCount includes the connection until both are done, so a drain waits for them.
type closingStage uint8

const (
	closingNotStarted closingStage = iota
	// closingPublishes awaits the end of the handshake, of the accepted publishes, and of the will's cancellation.
	closingPublishes
	closingWill
	// closingSession is final. Each save from now on releases the record.
	closingSession
)

func (c *connection) handleDisconnect(body []byte) (isHandled bool, err *packet.Error) {
	reason, properties, err := packet.DecodeDisconnect(body, c.client.version)
	if err != nil {
		return true, err
	}
	expiry, hasExpiry := properties.Find(packet.SessionExpiry)
	if expiry.Integer > 0 && !c.session.wasPersistent {
		return true, packet.NewError(packet.ReasonProtocolError,
			"DISCONNECT has a session expiry of %d s, but that of the CONNECT was 0", expiry.Integer)
	}
	c.client.hasDisconnectedNormally = !reason.IsFailure()
	switch {
	case reason != packet.ReasonSuccess || c.will.verdict != willStands:
	case c.inbox.hasUnresolvedOnWillTopic():
		c.beginDiscardingWill()
	default:
		c.discardWill()
	}
	// The session must include the subscriptions that the client asked for before.
	if !c.requests.isIdle() && c.decoder.state != inputSkipped {
		return false, nil
	}
	if hasExpiry {
		c.session.setExpiry(expiry.Integer)
		if c.session.continuity != sessionEnded {
			c.pins.resetPins()
		}
		c.session.hasFinalExpiry = true
		// The release can wait for another shard, behind a publish or the will, and the next connection does not.
		c.client.server.schedule(slowCancellationDelay, func() {
			if c.client.closing != closingSession {
				c.saveDisconnect(func() {})
			}
		})
	}
	c.client.Release()
	if c.inbox.hasUnresolved() {
		// No takeover notice is awaited, since it can meet the same failover as these publishes.
		c.client.server.schedule(latePublishDelay, c.client.bindWeakly((*connection).saveLatePublishes))
	}
	// The close is the DISCONNECT's only acknowledgment, so a gateway's death after it must not publish the will.
	if c.will.isBeingDiscarded() {
		c.client.server.schedule(willLeaseSlack, c.client.bindWeakly(func(c *connection) { c.client.Conn.Close() }))
	} else {
		c.client.Conn.Close()
	}
	return true, nil
}

// handleSkippedPacket implements packetHandler. It keeps the will if a dropped publish may have been meant to replace
// it, as "offline" before a DISCONNECT is. After a takeover, the client's next connection publishes its state.
func (c *connection) handleSkippedPacket(raw packet.Packet) {
	var dropped packet.Publish
	switch {
	case raw.Type == packet.TypeDisconnect:
		_, _ = c.handleDisconnect(raw.Body) // An invalid one has no effect, and the connection is closed already.
	case raw.Type != packet.TypePublish || c.client.isTakenOver || dropped.Decode(raw, c.client.version) != nil:
	case c.client.resolveAlias(&dropped) == nil && bytes.Equal(dropped.Topic, c.will.topic):
		if c.will.verdict == willStands {
			c.will.verdict = willReplacesPublish
		}
	}
}

// closeAfterOutcomes implements packetHandler.
func (c *connection) closeAfterOutcomes(cause *packet.Error) { c.inbox.closeAfterOutcomes(cause) }

// DelayClose implements gateway.CloseDelayer.
func (c *connection) DelayClose() bool {
	isForced := c.client.isTakenOver || c.client.move >= moveAwaitsDisconnect
	needsDisconnect := c.mayHideDisconnect() || (c.will.isPending() && isForced)
	if c.client.phase != phaseConnected || !needsDisconnect {
		return false
	}
	stream.SetInputPostponable(c.client.Conn, false)
	c.decoder.startSkipping(c)
	return true
}

// closeReplacedConnection follows the claim of a session by another connection than that of token.
func (s *Server) closeReplacedConnection(token uint64) {
	c := s.connections[token]
	if c == nil || c.client.isTakenOver {
		return
	}
	c.client.isTakenOver = true
	stream.SetInputPostponable(c.client.Conn, false)
	closeAfterTakeover := func() {
		if !c.client.IsClosed() {
			s.statistics.TakeoverCount++
			c.client.disconnect(packet.NewError(packet.ReasonSessionTakenOver, "another connection uses the same client ID"))
		}
	}
	if c.will.isPending() {
		s.schedule(disconnectReadDelay, closeAfterTakeover)
	} else {
		closeAfterTakeover()
	}
	// Its accepted publishes go on meanwhile: a client that reconnects at once expects none to be dropped.
	s.schedule(latePublishDelay, c.limitPublishesAfterTakeover)
}

// saveLatePublishes admits the unresolved publishes as late ones if it can, and names them in the session's record.
func (c *connection) saveLatePublishes() {
	if c.inbox.late == nil && !c.inbox.admitLatePublishes() {
		return
	}
	if c.continueClosing(); c.client.closing != closingSession && !c.inbox.late.isInWrite {
		c.saveDisconnect(func() {}) // The release waits for the will's shard.
	}
}

// limitPublishesAfterTakeover abandons all but late publishes. Those outlast only a failover unless the next connection
// has their fence, without which the session's producer can expire before them.
func (c *connection) limitPublishesAfterTakeover() {
	if c.saveLatePublishes(); c.inbox.late == nil {
		c.inbox.abandonPublishes()
		return
	}
	c.client.server.schedule(proposalTimeout, func() {
		if late := c.inbox.late; late != nil && !late.isSaved {
			c.inbox.abandonPublishes()
		}
	})
}

// HandleClose implements stream.Handler.
func (c *connection) HandleClose(error) {
	c.client.Release()
	c.subscriptions.stopAll()
	c.session.dropUnconfirmedEntries()
	c.requests.dropRequests()
	c.outbox.releaseAllCopies()
	statistics := &c.client.server.statistics
	if c.client.phase == phaseConnected {
		statistics.ConnectionCount--
		if c.session.wasPersistent {
			statistics.PersistentSessionCount--
		}
		if !c.client.hasDisconnectedNormally && c.client.getAge() >= stormWindow {
			c.client.server.countConnectionLoss()
		}
	}
	statistics.ClosingCount++
	// A handshake may wait for its will's shard for longer than a takeover waits for the session's release.
	isStoringWill := c.client.phase == phaseConnecting && c.session.ownership == recordOwned && !c.will.replacesEarlier
	if isStoringWill || (c.client.token != 0 && c.client.IsBanned()) {
		c.discardWill()
	}
	c.client.closing = closingPublishes
	c.continueClosing()
}

// continueClosing implements publishCloser and handshakeOwner.
func (c *connection) continueClosing() {
	isWaiting := c.client.phase == phaseConnecting || c.inbox.delaysClose() || c.will.isBeingDiscarded()
	if c.client.closing != closingPublishes || isWaiting {
		return
	}
	c.client.closing = closingWill
	settleWill := func(bool) {
		c.will.settle(func() {
			c.will.hold.release()
			c.releaseSession()
		})
	}
	// Otherwise, the undecided wills have the rest of their verdictTimeout.
	if c.session.ownership != recordUnclaimed && (c.will.isDue() || c.client.phase == phaseRefused) {
		c.will.publishUndecidedWills(settleWill)
	} else {
		settleWill(false)
	}
}

// discardWill cancels the will at once. The gateway may die during the connection's last publishes.
func (c *connection) discardWill() {
	if c.will.isDue() {
		c.beginDiscardingWill()
	}
	if c.will.verdict == willAwaitsPublish {
		c.will.verdict = willCancelling
		c.will.cancel(c.client.server.clock.Now+outageTimeout, func() { c.endDiscardingWill(willDiscarded) })
	}
}

// beginDiscardingWill enters willAwaitsPublish.
func (c *connection) beginDiscardingWill() {
	s := c.client.server
	c.will.verdict = willAwaitsPublish
	// A drain waits for the cancellation, even while the connection is neither open nor closing.
	s.statistics.ClosingCount++
	s.schedule(slowCancellationDelay, func() {
		// The release waits for the will's shard, and the next connection would publish the will meanwhile.
		if c.will.isBeingDiscarded() {
			c.saveDisconnect(func() {})
		}
	})
}

// decideWill implements publishCloser. After a takeover, the client's next connection publishes its state.
func (c *connection) decideWill() {
	if c.will.isLastPublishLost && !c.client.isTakenOver {
		c.endDiscardingWill(willReplacesPublish)
	} else {
		c.discardWill()
	}
}

func (c *connection) endDiscardingWill(verdict willVerdict) {
	c.will.verdict = verdict
	c.client.server.statistics.ClosingCount--
	if c.client.IsClosed() {
		c.client.Conn.Close()
	}
	c.continueClosing()
}

// releaseSession saves the final state. If that fails, the record keeps its earlier one until its lease ends.
func (c *connection) releaseSession() {
	if c.client.closing != closingWill {
		invariant.Panicf("session %q is released at closing=%d", c.session.key, c.client.closing)
	}
	c.client.closing = closingSession
	if c.client.phase == phaseConnected && !c.client.isTakenOver {
		c.pins.writeMissingPins()
	}
	c.saveDisconnect(func() {
		c.session.hold.release()
		c.inbox.awaitLatePublishes(func() {
			delete(c.client.server.connections, c.client.token)
			c.client.server.statistics.ClosingCount--
			c.awaitOwnWill()
		})
	})
}

// saveDisconnect repeats its save through an outage while the record lacks what only a DISCONNECT has told: the expiry,
// or that the will is discarded. That needs no deadline, since an unavailable shard gets no new sessions.
func (c *connection) saveDisconnect(done func()) {
	c.session.save(func(bool) {
		switch {
		case c.session.ownership != recordOwned || !c.session.hasMetOutage:
		case c.session.hasFinalExpiry || (c.will.isDiscarded() && c.will.isPending()):
			c.client.server.schedule(maxRetryDelay, func() { c.saveDisconnect(done) })
			return
		case c.client.closing == closingSession:
			c.saveAfterOutage()
		}
		done()
	})
}

// leaderPollInterval lets a late save precede a takeover, which waits for releaseTimeout.
const leaderPollInterval = releaseTimeout / 5

// saveAfterOutage repeats a final save that has failed because its shard has no leader. The resume would otherwise
// repeat deliveries, as after a gateway's death. No drain waits for that, and an unavailable shard gets no new
// sessions.
func (c *connection) saveAfterOutage() {
	s, shard := c.client.server, c.session.shard
	hasCursors := c.session.isPersistent() && c.subscriptions.countSubscriptions() > 0
	if !hasCursors || c.client.phase != phaseConnected || s.gateway.Routes.GetLeader(shard) != nil {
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
		if closed.client.move < moveAwaitsDisconnect || closed.session.getRecordAge() < s.getSessionLease() {
			closed.saveDisconnect(func() {})
		}
	}
	delete(s.lateSaves, shard)
}
