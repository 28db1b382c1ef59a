package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// retainedScan reads the retained message of a topic whose SUBSCRIBE could not keep it. The topic's live
// messages wait meanwhile. A filter has no such scan: filterfeed reads its retained messages.
type retainedScan struct {
	target    *subscription
	isStarted bool
}

// queueRetained omits a message that follows the cursor, which arrives as a live one and so in order.
func (s *subscription) queueRetained(list *wire.RetainedList) {
	for _, message := range list.Messages {
		if o := s.set.outbox; s.cursors[0].Before(message.Position) {
			s.omittedRetained = new(message.Position)
		} else {
			next := delivery{
				origin: origin{subscription: s, kind: kindRetained}, topic: message.Topic, position: message.Position,
				content: message.Content,
			}
			next.acceptShardExpiry()
			// A SUBSCRIBE that awaits its activation brings a second copy besides that of this scan.
			awaitsSecondCopy := s.hasRetainedScan && s.lacksRetained
			needsRetainedCopy := next.needsRetainedCopy() && (!awaitsSecondCopy || next.countMissingCopies() > 2)
			if o.queueDelivery(o.copyDelivery(next)); needsRetainedCopy {
				next.queueRetainedCopy()
			}
		}
	}
	if list.MayLackMessages {
		s.queueLossNotice(s.filter)
	}
}

// acceptShardExpiry takes a retained message that its shard has just returned. The shard's clock omits outages, and
// decides for reads and conditions too. So the message is sent even if its interval has passed by this node's clock.
func (d *delivery) acceptShardExpiry() {
	clock := d.subscription.set.client.server.clock
	d.outlastsExpiry = wire.HasMessageExpired(d.content, clock.GetClusterTime(), clock.UnixMicro)
}

// isRetainedOmittedAfter reports whether the live copy of an omitted retained message follows cursors.
func (s *subscription) isRetainedOmittedAfter(cursors []wire.Position) bool {
	return s.omittedRetained != nil && cursors[0].Before(*s.omittedRetained)
}

// skipGap moves a topic's cursor to end, and reads its retained message again if the gap has taken the live copy.
func (s *subscription) skipGap(end wire.Position) {
	wasOmitted := s.isRetainedOmittedAfter(s.cursors)
	s.cursors[0] = end
	if wasOmitted && !s.isRetainedOmittedAfter(s.cursors) {
		s.addRetainedScan()
		s.set.client.server.schedule(0, s.set.outbox.resumeDeliveries)
	}
}

// addRetainedScan sends a subscription the retained messages that precede its cursors.
func (s *subscription) addRetainedScan() {
	hadScan := s.hasRetainedScan
	s.hasRetainedScan = true
	switch {
	case s.feed != nil:
		s.feed.Close()
		s.set.startSubscription(s)
	case !hadScan && !filter.HasWildcard(s.filter):
		s.holdCount++
		waiting := s.set.outbox.ensureBacklog()
		waiting.scans = append(waiting.scans, &retainedScan{target: s})
	}
}

func (s *subscription) cancelRetainedScan() {
	if waiting := s.set.outbox.backlog; waiting != nil && s.hasRetainedScan {
		waiting.scans = slices.DeleteFunc(waiting.scans, func(scan *retainedScan) bool { return scan.target == s })
	}
	s.hasRetainedScan = false
}

// continueRetainedScans reads more only while the backlog has room.
func (b *backlog) continueRetainedScans() {
	for _, scan := range b.scans[:min(len(b.scans), maxLookupCount)] {
		if !scan.isStarted && b.acceptsRetained() {
			scan.start()
		}
	}
}

func (r *retainedScan) start() {
	r.isStarted = true
	target, c, o := r.target, r.target.set.client, r.target.set.outbox
	command := wire.GetRetainedCommand{Topic: []byte(target.filter), Owner: c.getTopicOwner()}
	c.proposeUntilAnswered(c.server.gateway.Ingress.FindShard(command.Topic), command, func(answer result) {
		var list wire.RetainedList
		switch {
		case target.isRemoved || c.IsClosed():
		case !o.backlog.acceptsRetained() && len(answer.value) > 0:
			// Keeping every message in flight would multiply the limit by maxLookupCount.
			r.isStarted = false
		default:
			if list.Decode(answer.value) == nil {
				target.queueRetained(&list)
			}
			target.cancelRetainedScan()
			target.holdCount--
			if target.isSuspended() {
				target.set.startTopic(target, wire.Position{})
			}
			o.latest.find(target).resume()
			o.session.countCursorChange()
		}
		o.resumeDeliveries()
	})
}
