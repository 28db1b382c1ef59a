package mqtt

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A client with positions is told of messages that passed their Message Expiry Interval. With a notice for each, a
// client that is behind would never catch up. So a subscription's consecutive expired messages form a run, which has
// one notice. That precedes the subscription's next delivery, or follows the run's start by expiredRunDelay.
//
// The saved cursors precede a run until the client has its notice, so that the next connection repeats it. A group
// keeps the run's messages pending until then (group.Withheld).

// expiredRunDelay outlasts the reads with which a subscription catches up.
const expiredRunDelay = 100 * time.Millisecond

type expiredRun struct {
	// first is the origin of the first message, and origins has that of each cursor's first one.
	first   origin
	origins map[wire.ShardID]origin
	// topic and position are those of the last message. If the run has several topics, they are the filter and zero.
	topic    string
	position wire.Position
	// firstSequence and lastSequence are those of a group's deliveries, or 0.
	firstSequence, lastSequence uint64
}

// expiredRuns holds a connection's runs. Its methods accept a nil receiver.
type expiredRuns struct {
	// open has the runs without a notice.
	open map[*subscription]*expiredRun
	// announced is indexed by the delivery whose completion shows that the client has the run's notice.
	announced map[origin]*expiredRun
}

func (r *expiredRuns) findOpenRun(source *subscription) *expiredRun {
	if r == nil {
		return nil
	}
	return r.open[source]
}

func (r *expiredRuns) findAnnouncedRun(proof *origin) *expiredRun {
	if r == nil {
		return nil
	}
	return r.announced[*proof]
}

func (r *expiredRuns) completeRun(completed *origin) {
	if r != nil {
		delete(r.announced, *completed)
	}
}

// listOrigins is an iterator over the origins of all runs, in no order.
func (r *expiredRuns) listOrigins(yield func(*origin) bool) {
	if r == nil {
		return
	}
	for _, run := range slices.AppendSeq(slices.Collect(maps.Values(r.open)), maps.Values(r.announced)) {
		for _, next := range run.origins {
			if !yield(&next) {
				return
			}
		}
	}
}

// extendExpiredRun drops a live message, or one of a group.
func (o *outbox) extendExpiredRun(expired *delivery) {
	source := expired.subscription
	var sequence uint64
	if expired.kind == kindShared {
		// The notice is no delivery of the group, so it has no Sequence. Epoch makes its origin unique in announced.
		sequence = expired.cursorBefore.Sequence
		expired.cursorBefore = wire.Position{Epoch: sequence}
	}
	if o.expiredRuns == nil {
		o.expiredRuns = &expiredRuns{open: map[*subscription]*expiredRun{}, announced: map[origin]*expiredRun{}}
	}
	run := o.expiredRuns.open[source]
	if run == nil {
		run = &expiredRun{first: expired.origin, origins: map[wire.ShardID]origin{}, topic: string(expired.topic)}
		run.firstSequence = sequence
		o.expiredRuns.open[source] = run
		o.scheduleExpiryNotice(run, expiredRunDelay)
	}
	run.lastSequence = sequence
	if _, found := run.origins[expired.cursorIndex]; !found {
		run.origins[expired.cursorIndex] = expired.origin
	}
	if run.topic == string(expired.topic) {
		run.position = expired.position
	} else {
		run.topic, run.position = source.filter, wire.Position{}
	}
}

func (o *outbox) scheduleExpiryNotice(run *expiredRun, delay time.Duration) {
	o.client.server.schedule(delay, func() {
		switch source := run.first.subscription; {
		case o.client.IsClosed() || o.expiredRuns.findOpenRun(source) != run:
		case source.isRemoved:
			delete(o.expiredRuns.open, source)
			o.scheduleRunResult(run, wire.GroupReturned)
		case !o.sendExpiryNotice(run, nil, 0):
			o.scheduleExpiryNotice(run, expiredRunDelay)
		}
	})
}

// sendExpiryNotice returns false if the client has no room for it. Otherwise the caller must send successor, if
// there is one, at successorQoS.
func (o *outbox) sendExpiryNotice(run *expiredRun, successor *delivery, successorQoS uint8) bool {
	runs, source := o.expiredRuns, run.first.subscription
	notice, proof := makeGapNotice(run.first, run.topic, wire.GapExpired.String(), run.position), run.first
	if successorQoS > 0 && o.window.countFreeSlots() == 1 {
		// A successor that waited for the next slot could expire too, and so on. Its acknowledgment covers the notice.
		notice.isAtMostOnce, proof = true, successor.origin
	}
	delete(runs.open, source)
	runs.announced[proof] = run
	if o.sendDelivery(&notice) {
		if source.options.GetQoS() == 0 {
			o.scheduleRunResult(run, wire.GroupAcknowledged) // No PUBACK follows.
		}
		return true
	}
	delete(runs.announced, proof)
	runs.open[source] = run
	return false
}

// scheduleRunResult uses a task, since the group may be in a call of its sink.
func (o *outbox) scheduleRunResult(run *expiredRun, outcome wire.GroupOutcome) {
	if run.first.kind != kindShared {
		return
	}
	member := run.first.subscription.member
	o.client.server.schedule(0, func() {
		if !o.client.IsClosed() {
			member.resolveExpiredRun(run, outcome)
			member.resumeInTurn()
			o.resumeDeliveries()
		}
	})
}
