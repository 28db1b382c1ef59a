package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxQueuedEntryCount limits the filters in waiting requests. Beyond it, the connection is not read.
	maxQueuedEntryCount = 1024
	// maxBatchFilterCount ends a batch, because each wildcard costs work for every shard.
	maxBatchFilterCount = 16
	// maxLookupCount limits a connection's concurrent proposals for heads and retained messages.
	maxLookupCount = 64
)

// request is a SUBSCRIBE or an UNSUBSCRIBE.
type request struct {
	answerType packet.Type
	packetID   uint16
	entries    []*entry
	// deadline is set once the request is deferred.
	deadline time.Duration
	// pinDeadline is set once the request, or one that it waits behind, awaits pins.
	pinDeadline time.Duration
	// isResumed means that the entries are from the session's record, and get no answer.
	isResumed bool
}

// entry is one filter of a request.
type entry struct {
	packet.Filter
	identifier    uint32
	isUnsubscribe bool
	// isLatestRequested and after are from user properties.
	isLatestRequested bool
	after             wire.Position
	state             entryState
	// isDeferred is set once the entry is in deferredRequests.byFilter.
	isDeferred bool

	// head and retained are the answer of a topic's lookup. retained is nil if it was not kept. With afterEarliest, head
	// precedes the oldest stored message instead.
	head     wire.Position
	retained *wire.RetainedList
	isPinned bool
	// mayLackRetained is the wire.RetainedList.MayLackMessages of that answer.
	mayLackRetained bool

	reason packet.Reason
	detail string
	// target is set once the entry is granted, and start if that is a topic.
	target *subscription
	isNew  bool
	start  wire.Position
}

func (e *entry) refuse(refusal *packet.Error) {
	if refusal != nil {
		e.reason, e.detail = refusal.Reason, refusal.Detail
	}
}

// requestQueue answers a connection's SUBSCRIBE and UNSUBSCRIBE packets.
//
// Invariants:
//   - The entries of one filter take effect in the order of their packets.
//   - A persistent session is saved before each answer, and a new subscription's messages follow its SUBACK, unless
//     another entry of its request is deferred.
type requestQueue struct {
	set  *subscriptionSet
	pins *pinner
	// pipeline is nil unless a request is in progress, and deferred unless one waits for an unavailable shard.
	pipeline *requestPipeline
	deferred *deferredRequests
}

func (q *requestQueue) isIdle() bool { return q.pipeline == nil }

// dropRequests frees the requests of a closed connection, whose release can take as long as an outage.
func (q *requestQueue) dropRequests() {
	if p := q.pipeline; p != nil {
		p.waiting, p.batch, p.lookups, p.applied = nil, nil, nil, nil
	}
	if q.deferred != nil {
		*q.deferred = deferredRequests{}
	}
}

func (q *requestQueue) handleSubscribe(raw packet.Packet) (isHandled bool, err *packet.Error) {
	if (q.pipeline != nil && q.pipeline.waitingEntryCount >= maxQueuedEntryCount) ||
		q.deferred.countEntries() >= maxQueuedEntryCount {
		return false, nil
	}
	var decoded packet.Subscribe
	if err := decoded.Decode(raw, q.set.client.version); err != nil {
		return true, err
	}
	next := &request{answerType: raw.Type + 1, packetID: decoded.PacketID}
	identifier := decoded.Properties.GetInteger(packet.SubscriptionID, 0)
	for _, requested := range decoded.Filters {
		next.entries = append(next.entries, &entry{
			Filter: requested, identifier: identifier, isUnsubscribe: raw.Type == packet.TypeUnsubscribe,
		})
	}
	if raw.Type == packet.TypeSubscribe {
		q.checkEntries(next.entries, decoded.Properties)
	}
	if state := &q.set.session.confirmation; state.isPending() {
		state.entries = append(state.entries, next.entries...)
	}
	q.queueRequest(next)
	return true, nil
}

func (q *requestQueue) queueRequest(next *request) {
	if q.pipeline == nil {
		q.pipeline = &requestPipeline{client: q.set.client, set: q.set, queue: q}
		q.set.client.server.schedule(0, q.pipeline.startBatch)
	}
	q.pipeline.waiting = append(q.pipeline.waiting, next)
	q.pipeline.waitingEntryCount += len(next.entries)
}

// checkEntries refuses what is invalid or forbidden, and gives each entry its properties "after" and "delivery".
func (q *requestQueue) checkEntries(entries []*entry, properties packet.Properties) {
	var afterTexts, deliveryModes []string
	for property := range properties.All() {
		if property.ID == packet.UserProperty && string(property.Name) == propertyAfter {
			afterTexts = append(afterTexts, string(property.Value))
		}
		if property.ID == packet.UserProperty && string(property.Name) == propertyDelivery {
			deliveryModes = append(deliveryModes, string(property.Value))
		}
	}
	for index, next := range entries {
		next.reason = packet.Reason(next.Options.GetQoS())
		switch {
		case next.Text == gapTopic:
		case len(afterTexts) > 0 && len(afterTexts) != len(entries):
			next.refuse(packet.NewError(packet.ReasonImplementationError,
				"there are %d \"after\" properties, expected one for each of the %d filters", len(afterTexts), len(entries)))
		default:
			if len(afterTexts) > 0 && afterTexts[index] != "" {
				next.refuse(next.parseAfter(afterTexts[index]))
			}
			next.refuse(next.checkDelivery(q.set.client, deliveryModes, index, len(entries)))
			next.refuse(q.set.client.checkFilter(next.Text))
			if isShared(next.Text) && !next.reason.IsFailure() {
				next.refuse(q.checkShared(next))
			}
		}
	}
}

// checkShared refuses the options that a shared subscription cannot have. A message that another member
// may get after a failure cannot be delivered exactly once, so the QoS is 1 at most.
func (q *requestQueue) checkShared(requested *entry) *packet.Error {
	requested.Options = requested.Options.LimitQoS(1)
	requested.reason = packet.Reason(requested.Options.GetQoS())
	if requested.Options&packet.OptionNoLocal != 0 {
		return packet.NewError(packet.ReasonInvalidFilter, "shared subscription %.256q has the option No Local",
			requested.Text)
	}
	return nil
}

func (e *entry) parseAfter(text string) *packet.Error {
	if readsAllShards(e.Text) {
		return packet.NewError(packet.ReasonImplementationError,
			"filter %.256q has a wildcard or is shared, so it resumes through a session and not after a position", e.Text)
	}
	if text == "earliest" {
		e.after = afterEarliest
		return nil
	}
	var err error
	if e.after, err = wire.ParsePosition(text); err != nil {
		return &packet.Error{Reason: packet.ReasonImplementationError, Detail: err.Error()}
	}
	return nil
}

// isSubscription reports whether the entry is still to become a subscription. Gap notices need none.
func (e *entry) isSubscription() bool {
	return !e.isUnsubscribe && !e.reason.IsFailure() && e.Text != gapTopic
}

func (e *entry) needsRetained() bool {
	return !isShared(e.Text) && e.after.IsZero() && e.Options&packet.OptionNoRetained == 0 &&
		(e.isNew || e.Options&packet.OptionRetainedIfNew == 0)
}
