package mqtt

import (
	"bytes"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A will fences only the session's own producer: a client may repeat the
// counters of its producer_id on its next connection. Any other attempt on the will's topic directly follows a read
// that has found the will pending.

// uncheckedAttempt waits for that read.
type uncheckedAttempt struct {
	tag     ingress.Tag
	publish ingress.Publish
	takenAt time.Duration
}

// needsWillCheck reports whether an attempt on topic has to wait for the read, or behind one that does.
func (p *publisher) needsWillCheck(topic []byte) bool {
	w := p.inbox.will
	if !bytes.Equal(topic, w.topic) {
		return false
	}
	// After the timeout, the will may have been published so long ago that its shard has forgotten the fence.
	mayHaveLapsed := w.hold != nil && p.inbox.client.server.clock.Now-w.hold.getConfirmedAt() >= wire.HolderTimeout
	isFenced := p == p.inbox.own && !mayHaveLapsed
	return len(p.unchecked) > 0 || (w.isDue() && !isFenced)
}

// forwardAfterWillCheck copies publish.
func (p *publisher) forwardAfterWillCheck(tag ingress.Tag, publish ingress.Publish) {
	publish.Topic = p.inbox.will.topic
	publish.Headers, publish.Payload = slices.Clone(publish.Headers), bytes.Clone(publish.Payload)
	p.unchecked = append(p.unchecked, uncheckedAttempt{tag, publish, p.inbox.client.server.clock.Now})
	if len(p.unchecked) == 1 {
		p.readWill(true)
	}
}

// readWill repeats a read whose answer may have waited through a pause, but only once, so that a starved gateway still
// publishes.
func (p *publisher) readWill(canRepeat bool) {
	s, w := p.inbox.client.server, p.inbox.will
	pausedTime := s.clock.PausedTime
	command := wire.RecordCommand{Operation: wire.RecordGet, Key: formatWillKey(p.inbox.client.token)}
	s.proposeRecord(w.shard, command, func(answer result) {
		switch {
		case answer.isAcknowledged() && len(answer.value) == 0 && !w.isDiscarded():
			p.unchecked = nil
			w.handleEnd()
			p.inbox.abandonPublishes()
		case answer.isAcknowledged() && s.clock.PausedTime > pausedTime && canRepeat:
			p.readWill(false)
		default:
			p.finishWillCheck(answer.status)
		}
	})
}

// finishWillCheck forwards the attempts, or fails them as the will's shard, which is their own, has failed the read.
func (p *publisher) finishWillCheck(status wire.Status) {
	attempts := p.unchecked
	// No new attempt may pass those that remain.
	p.unchecked, p.isSending = nil, true
	for _, next := range attempts {
		switch {
		case p.inbox.intake == intakeAbandoned || !p.hasUnresolved(p.inbox.will.topic):
		case status == wire.StatusAcknowledged:
			next.publish.TransitAge = p.inbox.client.server.clock.Now - next.takenAt
			p.forward(next.tag, &next.publish)
		case status == wire.StatusUnavailable:
			p.HandleResult(next.tag, status, wire.Position{}, nil)
		default:
			p.HandleResult(next.tag, wire.StatusBusy, wire.Position{}, nil)
		}
	}
	p.isSending = false
	p.inbox.sendAttempts()
}
