package mqtt

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// The session and the will of an open connection are held records (wire/hold.go), which cost no log entry while
// nothing changes. The gateway sends each of their shards a keepalive, and the answer is a digest of the holds that the
// shard has. If that differs from the gateway's own, a wire.CommandReclaim makes them equal again. The cause does not
// matter: a timeout, a takeover without a notice, a re-creation, or a release that has failed.
//
// Invariants:
//   - A hold is in its holdSet from before its first write until the gateway no longer needs the record. So a reclaim
//     never ends a hold that is in use, and it ends any other.
//   - A hold's record lasts for its time to live beyond getConfirmedAt.
//   - A keepalive is due at fixed times, and is repeated until a leader answers it or the next one is due. So an
//     interruption adds only its own duration to the wire.HolderKeepaliveInterval for which a leader hears nothing.

type holdState uint8

const (
	// holdRequested lasts until a write with the hold is acknowledged, and returns if the shard lacks the hold.
	holdRequested holdState = iota
	holdStored
	holdReleased
)

// hold is the gateway's side of a wire.Hold. Its methods accept a nil receiver, which is no hold.
type hold struct {
	set    *holdSet
	serial uint64
	// token is that of the connection, which the hold can outlive.
	token uint64
	state holdState
	// confirmedAt is the start of the last write, or what getConfirmedAt returned when holdStored ended.
	confirmedAt time.Duration
}

// agreement is the result of comparing a holdSet with its shard.
type agreement uint8

const (
	agreementFull agreement = iota
	// agreementInDoubt follows one different digest, which a write in flight can explain.
	agreementInDoubt
	// agreementReclaiming follows a second one, until the reclaim has an answer.
	agreementReclaiming
)

// holdSet has the gateway's holds on one shard.
type holdSet struct {
	server    *Server
	shard     wire.ShardID
	agreement agreement
	bySerial  map[uint64]*hold
	digest    wire.HoldDigest
	// confirmedAt is the start of the last request whose answer proved that the shard has every stored hold.
	confirmedAt time.Duration
	// sentAt is the time of the last keepalive, and failureCount the number of repetitions since the last answer.
	sentAt       time.Duration
	failureCount int
}

// holdTable has all holds of a gateway.
type holdTable struct {
	// sets is indexed by shard. It is nil until the first hold, which starts the keepalives.
	sets       []holdSet
	lastSerial uint64
}

const (
	// keepaliveStepCount steps cover all shards. The keepalives of a step share packets, and delay no delivery for long.
	keepaliveStepCount    = 8
	keepaliveStepInterval = wire.HolderKeepaliveInterval / keepaliveStepCount
)

var keepaliveCommand = []byte{byte(wire.CommandHolderKeepalive)}

// requestHold returns a new hold on shard.
func (c *client) requestHold(shard wire.ShardID) *hold {
	s, table := c.server, &c.server.holds
	if table.sets == nil {
		table.sets = make([]holdSet, s.gateway.Cluster.ShardCount)
		s.scheduleKeepalives()
	}
	set := &table.sets[shard]
	if set.bySerial == nil {
		set.server, set.shard, set.bySerial = s, shard, make(map[uint64]*hold)
	}
	table.lastSerial++
	requested := &hold{set: set, serial: table.lastSerial, token: c.token}
	set.bySerial[requested.serial] = requested
	set.digest.Toggle(requested.serial)
	return requested
}

// getID returns the value for a write.
func (h *hold) getID() wire.Hold {
	if h == nil {
		return wire.Hold{}
	}
	return wire.Hold{Node: h.set.server.gateway.Self.ID, Serial: h.serial}
}

func (h *hold) isStored() bool { return h != nil && h.state == holdStored }

// recordWrite follows the acknowledgment of a write with the hold.
func (h *hold) recordWrite(startedAt time.Duration) {
	if h != nil && h.state != holdReleased {
		h.state, h.confirmedAt = holdStored, startedAt
	}
}

// getConfirmedAt returns the last time at which the shard is known to have had the hold, or 0.
func (h *hold) getConfirmedAt() time.Duration {
	switch {
	case h == nil:
		return 0
	case h.state == holdStored:
		return max(h.confirmedAt, h.set.confirmedAt)
	}
	return h.confirmedAt
}

// release needs no write. If the record still has the hold, a reclaim or the end of the keepalives starts its time to
// live.
func (h *hold) release() {
	if h == nil || h.state == holdReleased {
		return
	}
	h.confirmedAt, h.state = h.getConfirmedAt(), holdReleased
	h.set.digest.Toggle(h.serial)
	if delete(h.set.bySerial, h.serial); len(h.set.bySerial) == 0 {
		h.set.bySerial = nil
	}
}

// scheduleKeepalives derives the steps from the clock, so that a late timer runs all that have become due.
func (s *Server) scheduleKeepalives() {
	nextStep := s.clock.Now/keepaliveStepInterval + 1
	s.schedule(nextStep*keepaliveStepInterval-s.clock.Now, func() {
		lastStep := min(s.clock.Now/keepaliveStepInterval, nextStep+keepaliveStepCount-1)
		for step := nextStep; step <= lastStep; step++ {
			for shard := int(step % keepaliveStepCount); shard < len(s.holds.sets); shard += keepaliveStepCount {
				s.holds.sets[shard].sendKeepalive()
			}
		}
		s.scheduleKeepalives()
	})
}

func (s *holdSet) sendKeepalive() {
	if len(s.bySerial) > 0 {
		s.sentAt = s.server.clock.Now
		s.server.gateway.Ingress.Propose(s, ingress.Tag{Counter: uint64(s.sentAt)}, s.shard, keepaliveCommand)
	}
}

// repeatKeepalive follows the failure of the keepalive from sentAt. A later keepalive replaces the repetition, so an
// outage does not multiply them.
func (s *holdSet) repeatKeepalive(sentAt time.Duration) {
	delay := timer.ComputeBackoff(minRetryDelay, maxRetryDelay, s.failureCount, s.server.random.Uint64())
	s.server.schedule(delay, func() {
		if s.sentAt == sentAt {
			s.failureCount++
			s.sendKeepalive()
		}
	})
}

// ResumeProposals implements ingress.Sink.
func (s *holdSet) ResumeProposals() { s.sendKeepalive() }

// HandleResult implements ingress.Sink. tag has the time of the keepalive. Ingress fails one whose answer is lost.
func (s *holdSet) HandleResult(tag ingress.Tag, status wire.Status, _ wire.Position, value []byte) {
	sentAt := time.Duration(tag.Counter)
	if status != wire.StatusUnlogged {
		s.repeatKeepalive(sentAt)
		return
	}
	s.failureCount = 0
	reader := wire.NewReader(value)
	switch {
	case s.agreement == agreementReclaiming:
	case wire.HoldDigest(reader.ReadUint64()) == s.digest:
		s.agreement, s.confirmedAt = agreementFull, max(s.confirmedAt, sentAt)
	case s.agreement == agreementFull:
		s.agreement = agreementInDoubt
	default:
		s.reclaim()
	}
}

func (s *holdSet) reclaim() {
	server := s.server
	listed := wire.HoldList{
		Kind: wire.CommandReclaim, Node: server.gateway.Self.ID, LastSerial: server.holds.lastSerial,
		Serials: slices.Sorted(maps.Keys(s.bySerial)),
	}
	if len(listed.Serials) > wire.MaxHoldListCount {
		listed.Serials = listed.Serials[:wire.MaxHoldListCount]
		listed.LastSerial = slices.Max(listed.Serials)
	}
	// The write of any other hold may follow the reclaim in the log.
	var stored []*hold
	for _, serial := range listed.Serials {
		if next := s.bySerial[serial]; next.isStored() {
			stored = append(stored, next)
		}
	}
	s.agreement = agreementReclaiming
	startedAt := server.clock.Now
	server.propose(s.shard, listed.Append(nil), func(answer result) {
		var missing wire.HoldList
		if !answer.isAcknowledged() || missing.Decode(answer.value) != nil {
			s.agreement = agreementInDoubt
			return
		}
		for _, next := range stored {
			if next.isStored() && missing.Contains(next.serial) {
				next.confirmedAt, next.state = next.getConfirmedAt(), holdRequested
				server.schedule(0, next.reportLoss)
			}
		}
		s.agreement, s.confirmedAt = agreementFull, max(s.confirmedAt, startedAt)
	})
}

// reportLoss tells the connection that its record is gone or has another holder.
func (h *hold) reportLoss() {
	switch c := h.set.server.connections[h.token]; {
	case c == nil || c.client.IsClosed():
	case h == c.will.hold:
		c.will.handleEnd()
	case c.client.phase == phaseConnected:
		c.session.saveLazily() // The conflict tells a takeover from a loss.
	}
}
