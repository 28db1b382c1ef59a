package mqtt

import (
	"bytes"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A will fences only the session's own producer: a client may repeat the
// counters of its producer_id on its next connection. Any other attempt on the will's topic directly follows a read that
// has found the will pending.

// uncheckedAttempt waits for that read.
type uncheckedAttempt struct {
	tag     ingress.Tag
	publish ingress.Publish
	takenAt time.Duration
}

// needsWillCheck reports whether an attempt on topic has to wait for the read, or behind one that does.
func (p *publisher) needsWillCheck(topic []byte) bool {
	c := p.connection
	if !bytes.Equal(topic, c.will.topic) {
		return false
	}
	// After the timeout, the will may have been published so long ago that its shard has forgotten the fence.
	mayHaveLapsed := c.will.hold != nil && c.server.clock.Now-c.will.hold.getConfirmedAt() >= wire.HolderTimeout
	isFenced := p == c.inbox.own && !mayHaveLapsed
	return len(p.unchecked) > 0 || c.will.isPending && !c.will.isDiscarded && !isFenced
}

// forwardAfterWillCheck copies publish.
func (p *publisher) forwardAfterWillCheck(tag ingress.Tag, publish ingress.Publish) {
	c := p.connection
	publish.Topic, publish.Headers, publish.Payload = c.will.topic, slices.Clone(publish.Headers), bytes.Clone(publish.Payload)
	p.unchecked = append(p.unchecked, uncheckedAttempt{tag, publish, c.server.clock.Now})
	if len(p.unchecked) == 1 {
		p.readWill(true)
	}
}

// readWill repeats a read whose answer may have waited through a pause, but only once, so that a starved gateway still publishes.
func (p *publisher) readWill(canRepeat bool) {
	c, s := p.connection, p.connection.server
	pausedTime := s.clock.PausedTime
	s.proposeRecord(c.will.shard, wire.RecordCommand{Operation: wire.RecordGet, Key: formatWillKey(c.session.token)}, func(answer result) {
		switch {
		case answer.isAcknowledged() && len(answer.value) == 0 && !c.will.isDiscarded:
			p.unchecked = nil
			c.handleEndedWill()
			c.abandonPublishes()
		case answer.isAcknowledged() && s.clock.PausedTime > pausedTime && canRepeat:
			p.readWill(false)
		default:
			p.finishWillCheck(answer.status)
		}
	})
}

// finishWillCheck forwards the attempts, or fails them as the will's shard, which is their own, has failed the read.
func (p *publisher) finishWillCheck(status wire.Status) {
	c, attempts := p.connection, p.unchecked
	// No new attempt may pass those that remain.
	p.unchecked, p.isSending = nil, true
	for _, next := range attempts {
		switch {
		case c.inbox.isAbandoning || !p.hasUnresolved(c.will.topic):
		case status == wire.StatusAcknowledged:
			next.publish.TransitAge = c.server.clock.Now - next.takenAt
			p.forward(next.tag, &next.publish)
		case status == wire.StatusUnavailable:
			p.HandleResult(next.tag, status, wire.Position{}, nil)
		default:
			p.HandleResult(next.tag, wire.StatusBusy, wire.Position{}, nil)
		}
	}
	p.isSending = false
	c.sendAttempts()
}
