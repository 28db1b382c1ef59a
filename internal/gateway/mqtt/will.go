package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// willLeaseSlack lets a write of a will outlast a failover.
	willLeaseSlack = proposalTimeout
	// slowCancellationDelay is well within releaseTimeout, and spares a normal DISCONNECT a second save.
	slowCancellationDelay = 10 * time.Millisecond
	// A CONNECT waits for its will's rate for half of the default handshake timeout.
	maxWillWait = 5 * time.Second
)

// willRecord is what the will's shard may have.
type willRecord uint8

const (
	// willAbsent is a connection without a will, or one whose will has been published, cancelled or refused.
	willAbsent willRecord = iota
	// willPending may exist, and be published when the gateway no longer holds it.
	willPending
	// willDelayed only waits for its delay.
	willDelayed
)

// willVerdict is what the client's last packets mean for its will. It only increases, except from willAwaitsPublish to
// willReplacesPublish.
type willVerdict uint8

const (
	willStands willVerdict = iota
	// willReplacesPublish stands even if a DISCONNECT follows, since a publish to its topic has been dropped.
	willReplacesPublish
	// willAwaitsPublish follows a DISCONNECT while a publish to its topic, such as "offline", is unresolved. It counts as
	// discarded, but stays on its shard until that publish is stored.
	willAwaitsPublish
	// willCancelling must not be published. It becomes willDiscarded once the shard knows that, or after outageTimeout.
	willCancelling
	willDiscarded
)

// will is a connection's side of its will record. The shard publishes it when its time to live ends, so the
// gateway keeps only the topic, to check it against a refreshed token.
//
// Invariants:
//   - The session's record refers to the will unless it is willAbsent, so the next connection can settle it.
//   - A connection settles its will only if no later one has claimed the session.
//   - A cancellation leaves an empty record unless isCreatedOnce, so no late copy of the creation revives the will.
type will struct {
	session *session
	topic   []byte
	shard   wire.ShardID
	record  willRecord
	verdict willVerdict
	// isLastPublishLost is the latest outcome on topic during willAwaitsPublish.
	isLastPublishLost bool
	// isCreatedOnce means that no copy of the creation is on its way.
	isCreatedOnce bool
	// isUnsettled means that an outage has kept the closed connection from ending or scheduling the will.
	isUnsettled bool
	// replacesEarlier is set once the handshake cancels a delayed will. This one then stands even without a CONNACK.
	replacesEarlier bool
	// earlier is nil unless a will of an earlier connection has yet to be settled (earlier_wills.go).
	earlier *earlierWillSet
	version wire.RecordVersion
	delay   time.Duration
	// hold is nil before the first write.
	hold *hold
}

func (w *will) isPending() bool { return w.record != willAbsent }

func (w *will) isDiscarded() bool { return w.verdict >= willAwaitsPublish }

// isBeingDiscarded reports whether the will is discarded, and its shard does not know that yet.
func (w *will) isBeingDiscarded() bool { return w.isDiscarded() && w.verdict != willDiscarded }

// isDue reports whether the end of the connection publishes the will, at once or after its delay.
func (w *will) isDue() bool { return w.isPending() && !w.isDiscarded() }

// addToRecord tells the session's next connection what to do with the will.
func (w *will) addToRecord(record *sessionRecord) {
	record.earlierWills = w.listEarlierWills()
	if w.isPending() {
		record.willToken, record.willShard = w.session.client.token, w.shard
	}
	if w.isDue() && !w.isRefused() {
		record.isWillImmediate, record.isWillDelayed = w.getDelay() == 0, w.getDelay() > 0
	}
}

// getReleasedTimeToLive returns how long the session's released record must refer to the will.
func (w *will) getReleasedTimeToLive() (timeToLive time.Duration) {
	if w.isPending() {
		// The will's shard counts no time while it has no leader.
		timeToLive = w.getDelay() + leaseMargin
	}
	if c := w.session.client; w.isUnsettled && c.phase == phaseConnected {
		timeToLive = max(timeToLive, c.server.gateway.GetConfig().MaxSessionExpiry)
	}
	if undecided, _ := splitWills(w.listEarlierWills()); len(undecided) > 0 {
		// The record of a dead gateway, which this one has replaced, would have lasted as long.
		timeToLive = max(timeToLive, w.session.client.server.getSessionLease())
	}
	if w.record == willPending {
		timeToLive = max(timeToLive, w.getLease())
	}
	return timeToLive
}

const willKeyPrefix = "mqtt/will/"

func formatWillKey(token uint64) []byte { return wire.AppendUint64([]byte(willKeyPrefix), token) }

// isRefused reports whether the will must be cancelled because its handshake has failed.
func (w *will) isRefused() bool { return w.session.client.phase == phaseRefused && !w.replacesEarlier }

// getPostponedDelay is getDelay in a storm. The will is still due when its session ends.
func (w *will) getPostponedDelay() time.Duration {
	if w.getDelay() == 0 {
		return 0
	}
	return min(w.delay+willPostponement, w.session.getStateLifetime())
}

func (w *will) parseWill(request *packet.Publish) (*wire.Content, *packet.Error) {
	if err := validateTopic(request); err != nil {
		return nil, err
	}
	if _, hasCondition := request.Properties.FindUser(propertyExpectedRetained); hasCondition {
		return nil, packet.NewError(packet.ReasonImplementationError, "a will cannot have %s", propertyExpectedRetained)
	}
	headers, err := appendHeaders(nil, request.Properties)
	if err != nil {
		return nil, err
	}
	w.record, w.topic = willPending, bytes.Clone(request.Topic)
	w.shard = w.session.client.server.gateway.Ingress.FindShard(request.Topic)
	w.delay = time.Duration(request.Properties.GetInteger(packet.WillDelay, 0)) * time.Second
	return &wire.Content{Flags: getPublishFlags(request), Headers: headers, Payload: bytes.Clone(request.Payload)}, nil
}

// checkPermission returns nil unless the connection has a will that its current token does not permit.
func (w *will) checkPermission() *packet.Error {
	if !w.isPending() || w.session.client.CanPublish(w.topic) {
		return nil
	}
	return packet.NewError(packet.ReasonNotAuthorized, "the token does not permit the will on topic %.256q", w.topic)
}

// getDelay returns the time from the end of the connection to the will, which is due when the session expires.
// A session that the gateway has ended keeps its delay, since its client is expected to reconnect at once.
func (w *will) getDelay() time.Duration { return min(w.delay, w.session.getStateLifetime()) }

// getLease returns the time after which a will is published if the gateway does nothing more for it.
func (w *will) getLease() time.Duration {
	return wire.MaxHolderSilence + willLeaseSlack + w.getPostponedDelay()
}

// handleEnd closes a connection whose will is no longer pending on its shard.
func (w *will) handleEnd() {
	if !w.isDiscarded() {
		w.session.client.disconnect(packet.NewError(packet.ReasonUnspecified,
			"the will was published or cancelled while the connection was open"))
	}
}

// willRenewal sets the remaining time of a will.
type willRenewal struct {
	server     *Server
	shard      wire.ShardID
	token      uint64
	timeToLive time.Duration
	hold       wire.Hold
	// isObsolete, if set, reports that a later renewal must not be overwritten.
	isObsolete func() bool
}

// send follows changes of the version. It ends with a conflict if the will is no longer pending.
func (r willRenewal) send(version wire.RecordVersion, done func(answer result)) {
	command := wire.RecordCommand{
		Operation: wire.RecordRenew, Key: formatWillKey(r.token), Expected: version,
		TimeToLiveMillis: uint64(r.timeToLive.Milliseconds()), Hold: r.hold,
	}
	r.server.proposeRecord(r.shard, command, func(answer result) {
		if answer.status == wire.StatusConflict && len(answer.value) > 0 && (r.isObsolete == nil || !r.isObsolete()) {
			r.send(answer.getVersion(), done)
		} else {
			done(answer)
		}
	})
}

// endWill publishes or cancels a will now. A will that has ended already counts as acknowledged.
func (w *will) endWill(shard wire.ShardID, token uint64, isDue bool, done func(status wire.Status)) {
	s := w.session.client.server
	finish := func(answer result) {
		if answer.status == wire.StatusConflict {
			answer.status = wire.StatusAcknowledged
		}
		done(answer.status)
	}
	if isDue {
		willRenewal{server: s, shard: shard, token: token}.send(wire.RecordVersion{}, func(answer result) {
			if answer.status == wire.StatusConflict && answer.position.IsZero() {
				w.endWill(shard, token, false, done) // The will has not been created yet.
			} else {
				finish(answer)
			}
		})
		return
	}
	s.proposeRecord(shard, w.buildWillCancellation(token), finish)
}

// buildWillCancellation writes an empty record which, unlike a deletion, also stops a creation that is still on its
// way.
func (w *will) buildWillCancellation(token uint64) wire.RecordCommand {
	return wire.RecordCommand{
		Operation: wire.RecordPut, Key: formatWillKey(token), Owner: w.session.client.getRecordOwner(),
		TimeToLiveMillis: uint64(wire.CancelledWillLifetime.Milliseconds()),
	}
}

// buildWillDeletion needs will.isCreatedOnce. Clients that share a will topic would otherwise fill its shard with the
// empty records of short connections.
func (w *will) buildWillDeletion() wire.RecordCommand {
	return wire.RecordCommand{Operation: wire.RecordDelete, Key: formatWillKey(w.session.client.token)}
}

// settle ends or schedules the will of a closed connection.
func (w *will) settle(done func()) {
	c, s := w.session.client, w.session.client.server
	switch {
	case !w.isDue() || w.session.ownership == recordUnclaimed || w.session.ownership == recordTaken:
		done()
	case w.isRefused():
		w.cancel(s.clock.Now+w.getLease(), done)
	default:
		scheduled := scheduledWill{
			willReference: willReference{token: c.token, shard: w.shard},
			scheduledAt:   s.clock.Now, maxDelay: min(w.delay+maxWillPostponement, w.session.getStateLifetime()),
		}
		isPostponed := s.isInStorm()
		if isPostponed {
			w.delay = w.getPostponedDelay()
		}
		renewal := willRenewal{server: s, shard: w.shard, token: c.token, timeToLive: w.getDelay()}
		renewal.send(w.version, func(answer result) {
			if renewal.timeToLive > 0 {
				w.record = willDelayed
			} else if answer.isAcknowledged() {
				w.record = willAbsent
			}
			w.isUnsettled = answer.isOutage()
			if answer.isAcknowledged() && renewal.timeToLive > 0 && scheduled.maxDelay > renewal.timeToLive {
				scheduled.version, scheduled.delay = answer.getVersion(), renewal.timeToLive
				s.watchScheduledWill(scheduled, isPostponed)
			}
			if !w.isPending() && w.isCreatedOnce {
				// The published will has left an empty record, which only a late copy of its creation needs.
				s.proposeRecord(w.shard, w.buildWillDeletion(), func(result) {})
			}
			done()
		})
	}
}

// cancel calls done once the will is cancelled, or at deadline.
func (w *will) cancel(deadline time.Duration, done func()) {
	s, command := w.session.client.server, w.buildWillCancellation(w.session.client.token)
	if w.isCreatedOnce {
		command = w.buildWillDeletion()
	}
	s.proposeRecord(w.shard, command, func(answer result) {
		if w.record = willPending; answer.isAcknowledged() {
			w.record = willAbsent
		}
		if w.isPending() && s.clock.Now < deadline {
			s.schedule(maxRetryDelay, func() { w.cancel(deadline, done) })
			return
		}
		if w.isUnsettled = answer.isOutage(); w.isUnsettled {
			s.repeatWillCancellation(w.shard, command, w.hold)
			w.hold = nil
		}
		done()
	})
}

// repeatWillCancellation has no deadline, and takes over the will's hold, whose end would publish the will.
// It keeps no connection, and an unavailable shard gets no new wills.
func (s *Server) repeatWillCancellation(shard wire.ShardID, command wire.RecordCommand, held *hold) {
	s.schedule(willLeaseSlack/5, func() {
		s.proposeRecord(shard, command, func(answer result) {
			if answer.isOutage() {
				s.repeatWillCancellation(shard, command, held)
			} else {
				held.release()
			}
		})
	})
}
