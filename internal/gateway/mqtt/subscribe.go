package mqtt

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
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
	after         wire.Position
	state         entryState
	// isDeferred is set once the entry is in deferredRequests.byFilter.
	isDeferred bool

	// head and retained are the answer of a topic's lookup. retained is nil if it was not kept.
	head     wire.Position
	retained *wire.RetainedList
	isPinned bool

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

// requestQueue answers a connection's requests in batches, so that pipelined requests share their round
// trips and one save. A batch looks up its topics, applies its entries in order, waits for the cursors of
// its filters, saves the session, and answers. A request with a topic of an unavailable shard is deferred.
type requestQueue struct {
	*connection
	waiting           []*request
	waitingEntryCount int

	batch []*request
	// lookups have not been proposed yet. pendingCount counts the proposals or filters that the batch awaits.
	lookups       []*entry
	pendingCount  int
	retainedBytes int
	// keptBytes is the part of retainedBytes that the batch's entries hold.
	keptBytes int
	// applied are the batch's entries that it has completed.
	applied []*entry
	// removedCursors has those of the topics that the batch has unsubscribed, which may have passed the heads of its lookups.
	removedCursors map[string]sessionCursor
}

func (c *connection) handleSubscribe(raw packet.Packet) (isHandled bool, err *packet.Error) {
	if c.requests != nil && c.requests.waitingEntryCount >= maxQueuedEntryCount || c.subscriptions.deferred.countEntries() >= maxQueuedEntryCount {
		return false, nil
	}
	var decoded packet.Subscribe
	if err := decoded.Decode(raw, c.version); err != nil {
		return true, err
	}
	next, identifier := &request{answerType: raw.Type + 1, packetID: decoded.PacketID}, decoded.Properties.GetInteger(packet.SubscriptionID, 0)
	for _, requested := range decoded.Filters {
		next.entries = append(next.entries, &entry{Filter: requested, identifier: identifier, isUnsubscribe: raw.Type == packet.TypeUnsubscribe})
	}
	if raw.Type == packet.TypeSubscribe {
		c.checkEntries(next.entries, decoded.Properties)
	}
	if state := &c.session.confirmation; state.isPending {
		state.entries = append(state.entries, next.entries...)
	}
	c.queueRequest(next)
	return true, nil
}

func (c *connection) queueRequest(next *request) {
	if c.requests == nil {
		c.requests = &requestQueue{connection: c}
		c.server.schedule(0, c.requests.startBatch)
	}
	c.requests.waiting = append(c.requests.waiting, next)
	c.requests.waitingEntryCount += len(next.entries)
}

// checkEntries refuses what is invalid or forbidden, and gives each entry its "after" property.
func (c *connection) checkEntries(entries []*entry, properties packet.Properties) {
	var afterTexts []string
	for property := range properties.All() {
		if property.ID == packet.UserProperty && string(property.Name) == propertyAfter {
			afterTexts = append(afterTexts, string(property.Value))
		}
	}
	for index, next := range entries {
		next.reason = packet.Reason(next.Options.GetQoS())
		switch {
		case next.Text == gapTopic:
		case len(afterTexts) > 0 && len(afterTexts) != len(entries):
			next.refuse(packet.NewError(packet.ReasonImplementationError, "there are %d \"after\" properties, expected one for each of the %d filters", len(afterTexts), len(entries)))
		default:
			if len(afterTexts) > 0 && afterTexts[index] != "" {
				next.refuse(next.parseAfter(afterTexts[index]))
			}
			next.refuse(c.checkFilter(next.Text))
			if isShared(next.Text) && !next.reason.IsFailure() {
				next.refuse(c.checkShared(next))
			}
		}
	}
}

func (e *entry) parseAfter(text string) *packet.Error {
	if readsAllShards(e.Text) {
		return packet.NewError(packet.ReasonImplementationError, "filter %.256q has a wildcard or is shared, so it resumes through a session and not after a position", e.Text)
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
	return !isShared(e.Text) && e.after.IsZero() && e.Options&packet.OptionNoRetained == 0 && (e.isNew || e.Options&packet.OptionRetainedIfNew == 0)
}

func (q *requestQueue) startBatch() {
	q.batch, q.applied, q.removedCursors, q.retainedBytes = nil, nil, nil, q.outbox.getBacklogBytes()
	for filterCount := 0; len(q.waiting) > 0 && filterCount < maxBatchFilterCount; q.waiting = q.waiting[1:] {
		q.batch, q.waitingEntryCount = append(q.batch, q.waiting[0]), q.waitingEntryCount-len(q.waiting[0].entries)
		for _, next := range q.waiting[0].entries {
			switch {
			case next.state == entryDone:
			case readsAllShards(next.Text):
				filterCount++
			case next.isSubscription():
				q.lookups = append(q.lookups, next)
			}
		}
	}
	if len(q.batch) == 0 {
		q.requests = nil
	} else {
		q.continueLookups()
	}
	q.UpdateUsage()
	q.ResumeProposals()
}

// continueLookups reads each topic's head together with its retained message, through the log. The
// subscription starts at that head, so the retained message is neither stale nor repeated.
func (q *requestQueue) continueLookups() {
	if q.IsClosed() {
		return
	}
	for ; len(q.lookups) > 0 && q.pendingCount < maxLookupCount; q.lookups = q.lookups[1:] {
		next, name := q.lookups[0], []byte(q.lookups[0].Text)
		q.pendingCount++
		command := wire.GetRetainedCommand{Topic: name, Owner: q.getTopicOwner(), PinLifetime: q.getPinLifetime()}
		next.isPinned = command.PinLifetime > 0
		q.server.propose(q.server.gateway.Ingress.FindShard(name), command.Append(nil), func(answer result) {
			q.pendingCount--
			q.completeLookup(next, answer)
			q.continueLookups()
		})
	}
	if q.pendingCount == 0 {
		q.applyBatch()
	}
}

func (q *requestQueue) completeLookup(next *entry, answer result) {
	var retained wire.RetainedList
	next.head, next.retained, next.state = answer.position, nil, entryPending
	switch {
	case answer.isTransient():
		next.state = entryUnavailable
	case !answer.isAcknowledged():
		next.refuse(packet.NewError(translateStatus(answer.status), "subscribe to topic %q: %s", next.Text, answer.describe()))
	case next.head.Before(next.after):
		next.refuse(packet.NewError(packet.ReasonImplementationError, "position %s is after the last message of topic %q", next.after, next.Text))
	case (len(answer.value) == 0 || q.retainedBytes < maxBacklogBytes && q.CanBuffer(len(answer.value))) && retained.Decode(answer.value) == nil:
		next.retained = &retained
		q.retainedBytes += len(answer.value)
		q.keptBytes += len(answer.value)
		q.UpdateUsage()
	}
}

func (q *requestQueue) applyBatch() {
	q.pendingCount = 1
	for _, next := range q.batch {
		// A client that tracks positions needs the SUBACK before the messages.
		isWholeDeferred := q.sendsPositions && next.hasEntry(entryUnavailable)
		for _, applied := range next.entries {
			switch {
			case applied.state == entryDone, q.IsClosed():
			case applied.state == entryUnavailable || isWholeDeferred:
				q.ensureDeferredRequests().addEntry(applied)
			default:
				q.applyEntry(applied)
			}
		}
	}
	if slices.ContainsFunc(q.applied, func(next *entry) bool { return next.isUnsubscribe }) {
		q.detachRemovedDeliveries()
	}
	q.awaitFilterPins()
	q.countConfirmation()
}

func (q *requestQueue) applyEntry(applied *entry) {
	if applied.isDeferred && applied.isSubscription() {
		// The token may have been replaced meanwhile.
		applied.refuse(q.checkFilter(applied.Text))
	}
	existing := q.subscriptions.findSubscription(applied.Text)
	switch {
	case applied.isSubscription():
		applied.refuse(q.grantEntry(applied, existing))
	case applied.isUnsubscribe && existing != nil:
		if !readsAllShards(existing.filter) {
			if q.removedCursors == nil {
				q.removedCursors = make(map[string]sessionCursor)
			}
			q.removedCursors[existing.filter] = existing.cursors[0]
		}
		q.removeSubscription(existing)
	case applied.isUnsubscribe:
		applied.reason = packet.ReasonNoSubscriptionExisted
	}
	q.subscriptions.deferred.completeEntry(applied)
	q.applied = append(q.applied, applied)
}

// grantEntry keeps the cursors of an existing subscription, unless the entry names a position.
func (q *requestQueue) grantEntry(granted *entry, existing *subscription) *packet.Error {
	if existing != nil && !granted.after.IsZero() {
		q.removeSubscription(existing)
		existing = nil
	}
	granted.isNew = existing == nil
	if granted.isNew {
		var refusal *packet.Error
		if existing, refusal = q.createSubscription(granted); refusal != nil {
			return refusal
		}
	}
	existing.options, existing.identifier = granted.Options, granted.identifier
	existing.holdCount++
	existing.isPinned = existing.isPinned || granted.isPinned
	// The save precedes the retained message, which a gateway's death must not lose.
	if granted.needsRetained() && (granted.retained == nil || len(granted.retained.Messages) > 0) {
		existing.lacksRetained, existing.hasRetainedRequest, existing.repeatsRetained, existing.omittedMessages = true, true, true, nil
		existing.resetRetainedProgress()
		if existing.feed != nil {
			existing.isInHashOrder = q.readsInHashOrder()
			existing.withholdDeliveries()
		}
	}
	q.subscriptions.usesNoLocal = q.subscriptions.usesNoLocal || granted.Options&packet.OptionNoLocal != 0
	granted.target = existing
	if !readsAllShards(granted.Text) {
		granted.start = wire.Position(existing.cursors[0])
	}
	return nil
}

func (q *requestQueue) createSubscription(granted *entry) (*subscription, *packet.Error) {
	set, isFilter := &q.subscriptions, readsAllShards(granted.Text)
	created := &subscription{filter: granted.Text}
	switch {
	case isShared(granted.Text):
	case isFilter:
		var isConfined bool
		if created.firstShard, isConfined = q.server.findFirstShard(granted.Text); isConfined {
			created.cursors = created.topicCursor[:]
		} else {
			created.cursors = make([]sessionCursor, q.server.gateway.Cluster.ShardCount)
		}
		created.hasRetainedScan, created.isInHashOrder = granted.needsRetained(), q.readsInHashOrder()
	default:
		start := sessionCursor(granted.head)
		if removed := q.removedCursors[granted.Text]; start.precedes(removed) {
			// The lookup's retained message may have been replaced since, so it is read again.
			start, granted.retained = removed, nil
		}
		created.cursors, created.idBase = append(created.topicCursor[:0], cmp.Or(sessionCursor(granted.after), start)), q.drawIDBase()
	}
	refusal := translateRefusal(q.CheckSubscriptionLimit(set.countSubscriptions()))
	if refusal == nil {
		refusal = q.checkSubscriptionUsage(created)
	}
	switch {
	case refusal != nil:
		return nil, refusal
	case isFilter && set.filterCount >= maxFilterCount:
		return nil, packet.NewError(packet.ReasonQuotaExceeded, "the connection is at its limit of %d filters with wildcards", maxFilterCount)
	case q.isPersistent() && set.savedBytes+countSavedBytes(created.filter, len(created.cursors)) > maxSavedSubscriptionBytes:
		return nil, packet.NewError(packet.ReasonQuotaExceeded, "the session's subscriptions are at their limit of %d bytes", maxSavedSubscriptionBytes)
	case isFilter:
		refusal = q.openFilter(created, wire.StartNext)
		if refusal != nil {
			return nil, refusal
		}
		if created.member != nil {
			created.member.startPatternCheck()
		}
		created.handleConfirmation = q.countConfirmation
		q.pendingCount++
	}
	q.addSubscription(created)
	return created, nil
}

// checkSubscriptionUsage closes the connection if other clients have filled the gateway. A retry on another one can succeed.
func (q *requestQueue) checkSubscriptionUsage(created *subscription) *packet.Error {
	usage := estimateUsage(created, q.server.gateway.Cluster.ShardCount)
	refusal := translateRefusal(q.CheckUsage(usage))
	if refusal != nil && !q.IsHeavy(usage) {
		q.disconnect(&packet.Error{Reason: packet.ReasonServerUnavailable, Detail: refusal.Detail})
	}
	return refusal
}

func (q *requestQueue) countConfirmation() {
	q.pendingCount--
	switch {
	case q.pendingCount > 0 || q.IsClosed():
	case len(q.applied) == 0:
		q.answerBatch()
	default:
		q.requireSavedSession(q.answerBatch)
	}
}

func (q *requestQueue) answerBatch() {
	if q.IsClosed() {
		return
	}
	for _, next := range q.batch {
		switch {
		case !next.isDone():
			q.deferRequest(next)
		case next.isResumed:
			q.completeResumedRequest(next)
		default:
			q.sendReasons(next)
		}
	}
	for _, granted := range q.applied {
		if granted.target != nil && !granted.target.isRemoved {
			q.activateEntry(granted)
		}
	}
	// The backlog has copied the messages.
	for _, answered := range q.batch {
		for _, next := range answered.entries {
			next.retained = nil
		}
	}
	q.applied, q.keptBytes = nil, 0
	q.UpdateUsage()
	q.resumeDeliveries()
	q.server.schedule(0, q.startBatch)
}

func (q *requestQueue) sendReasons(answered *request) {
	answer, detail := packet.Answer{Type: answered.answerType, PacketID: answered.packetID}, ""
	for _, next := range slices.Backward(answered.entries) {
		if next.detail != "" {
			detail = next.detail
		}
	}
	for _, next := range answered.entries {
		answer.Reasons = append(answer.Reasons, next.reason)
		if q.sendsPositions && !next.isUnsubscribe {
			answer.Properties = q.server.appendPosition(answer.Properties, q.findAnnouncedStart(next))
		}
	}
	q.sendAnswer(&answer, detail, stream.Normal)
}

func (q *requestQueue) activateEntry(granted *entry) {
	target := granted.target
	target.releaseTopicDeliveries()
	switch {
	case !granted.needsRetained(), granted.isNew && target.feed != nil:
	case granted.retained != nil && !granted.head.Before(granted.start) && !target.hasRetainedScan:
		q.queueRetained(target, granted.retained)
	default:
		// A repeated filter, a message that was not kept or is being read, or one that a delivery since the lookup may have replaced.
		q.addRetainedScan(target)
	}
	target.holdCount--
	if target.lacksRetained {
		target.lacksRetained = false
		q.countCursorChange()
	}
	q.pinSubscription(target)
	if granted.isNew && !readsAllShards(target.filter) {
		q.startSubscription(target)
	}
}
