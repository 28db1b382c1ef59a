package mqtt

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// requestPipeline answers a connection's requests in batches, so that pipelined requests share their round
// trips and one save. A batch looks up its topics, applies its entries in order, waits for the cursors of
// its filters, saves the session, and answers. A request with a topic of an unavailable shard is deferred.
type requestPipeline struct {
	client *client
	set    *subscriptionSet
	queue  *requestQueue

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
	// removedCursors has those of the topics that the batch has unsubscribed, which may have passed the heads of its
	// lookups.
	removedCursors map[string]wire.Position
}

func (q *requestPipeline) startBatch() {
	q.batch, q.applied, q.removedCursors, q.retainedBytes = nil, nil, nil, q.set.outbox.backlog.getByteCount()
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
		q.queue.pipeline = nil
	} else {
		q.continueLookups()
	}
	q.client.UpdateUsage()
	q.client.ResumeProposals()
}

// continueLookups reads each topic's head together with its retained message, through the log. The
// subscription starts at that head, so the retained message is neither stale nor repeated.
func (q *requestPipeline) continueLookups() {
	if q.client.IsClosed() {
		return
	}
	for ; len(q.lookups) > 0 && q.pendingCount < maxLookupCount; q.lookups = q.lookups[1:] {
		next, name := q.lookups[0], []byte(q.lookups[0].Text)
		q.pendingCount++
		command := wire.GetRetainedCommand{
			Topic: name, Owner: q.client.getTopicOwner(), PinLifetime: q.queue.pins.getPinLifetime(),
		}
		next.isPinned = command.PinLifetime > 0
		complete := func(answer result) {
			q.pendingCount--
			q.completeLookup(next, answer)
			q.continueLookups()
		}
		q.client.server.propose(q.client.server.gateway.Ingress.FindShard(name), command.Append(nil), func(answer result) {
			if answer.isAcknowledged() && next.after == afterEarliest {
				q.client.findEarliest(next.Text, complete)
			} else {
				complete(answer)
			}
		})
	}
	if q.pendingCount == 0 {
		q.applyBatch()
	}
}

func (q *requestPipeline) completeLookup(next *entry, answer result) {
	var retained wire.RetainedList
	isDecoded := retained.Decode(answer.value) == nil
	next.head, next.retained, next.state = answer.position, nil, entryPending
	next.mayLackRetained = retained.MayLackMessages
	switch {
	case answer.isTransient():
		next.state = entryUnavailable
	case !answer.isAcknowledged():
		next.refuse(packet.NewError(translateStatus(answer.status), "subscribe to topic %q: %s", next.Text,
			answer.describe()))
	case next.head.Before(next.after):
		next.refuse(packet.NewError(packet.ReasonImplementationError, "position %s is after the last message of topic %q",
			next.after, next.Text))
	case (len(answer.value) == 0 || (q.retainedBytes < maxBacklogBytes && q.client.CanBuffer(len(answer.value)))) &&
		isDecoded:
		next.retained = &retained
		q.retainedBytes += len(answer.value)
		q.keptBytes += len(answer.value)
		q.client.UpdateUsage()
	}
}

func (q *requestPipeline) applyBatch() {
	q.pendingCount = 1
	for _, next := range q.batch {
		// A client that tracks positions needs the SUBACK before the messages.
		isWholeDeferred := q.client.sendsPositions && next.hasEntry(entryUnavailable)
		for _, applied := range next.entries {
			switch {
			case applied.state == entryDone, q.client.IsClosed():
			case applied.state == entryUnavailable || isWholeDeferred:
				q.queue.ensureDeferredRequests().addEntry(applied)
			default:
				q.applyEntry(applied)
			}
		}
	}
	if slices.ContainsFunc(q.applied, func(next *entry) bool { return next.isUnsubscribe }) {
		q.set.outbox.window.detachRemovedDeliveries()
	}
	q.awaitFilterPins()
	q.countConfirmation()
}

func (q *requestPipeline) applyEntry(applied *entry) {
	if applied.isDeferred && applied.isSubscription() {
		// The token may have been replaced meanwhile.
		applied.refuse(q.client.checkFilter(applied.Text))
	}
	existing := q.set.find(applied.Text)
	switch {
	case applied.isSubscription():
		applied.refuse(q.grantEntry(applied, existing))
	case applied.isUnsubscribe && existing != nil:
		if !readsAllShards(existing.filter) {
			if q.removedCursors == nil {
				q.removedCursors = make(map[string]wire.Position)
			}
			q.removedCursors[existing.filter] = existing.cursors[0]
		}
		q.set.remove(existing)
	case applied.isUnsubscribe:
		applied.reason = packet.ReasonNoSubscriptionExisted
	}
	q.queue.deferred.completeEntry(applied)
	q.applied = append(q.applied, applied)
}

// grantEntry keeps the cursors of an existing subscription, unless the entry names a position.
func (q *requestPipeline) grantEntry(granted *entry, existing *subscription) *packet.Error {
	if existing != nil && !granted.after.IsZero() {
		q.set.remove(existing)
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
	existing.isLatestRequested = granted.isLatestRequested
	existing.holdCount++
	if granted.isPinned && existing.pin == pinMissing {
		existing.pin = pinWritten
	}
	// The save precedes the retained message, which a gateway's death must not lose.
	if granted.needsRetained() && (granted.retained == nil || len(granted.retained.Messages) > 0) {
		existing.lacksRetained, existing.retainedRequest, existing.omittedMessages = true, requestOwn, nil
		existing.resetRetainedProgress()
		existing.markUnreleasedDeliveries()
		if existing.feed != nil {
			existing.isInHashOrder = q.set.session.readsInHashOrder()
			q.set.outbox.backlog.withholdDeliveries(existing)
		}
	}
	q.client.usesNoLocal = q.client.usesNoLocal || granted.Options&packet.OptionNoLocal != 0
	granted.target = existing
	if !readsAllShards(granted.Text) {
		granted.start = existing.cursors[0]
	}
	return nil
}

func (q *requestPipeline) createSubscription(granted *entry) (*subscription, *packet.Error) {
	isFilter := readsAllShards(granted.Text)
	created := &subscription{filter: granted.Text}
	switch {
	case isShared(granted.Text):
	case isFilter:
		var isConfined bool
		if created.firstShard, isConfined = q.client.server.findFirstShard(granted.Text); isConfined {
			created.cursors = created.topicCursor[:]
		} else {
			created.cursors = make([]wire.Position, q.client.server.gateway.Cluster.ShardCount)
		}
		created.hasRetainedScan, created.isInHashOrder = granted.needsRetained(), q.set.session.readsInHashOrder()
	default:
		start := granted.head
		if removed := q.removedCursors[granted.Text]; start.Before(removed) {
			// The lookup's retained message may have been replaced since, so it is read again.
			start, granted.retained = removed, nil
		}
		if start = cmp.Or(granted.after, start); start == afterEarliest {
			start = granted.head
		}
		created.cursors, created.idBase = append(created.topicCursor[:0], start), q.set.drawIDBase()
	}
	refusal := translateRefusal(q.client.CheckSubscriptionLimit(q.set.countSubscriptions()))
	if refusal == nil {
		refusal = q.checkSubscriptionUsage(created)
	}
	switch {
	case refusal != nil:
		return nil, refusal
	case isFilter && q.set.filterCount >= maxFilterCount:
		return nil, packet.NewError(packet.ReasonQuotaExceeded,
			"the connection is at its limit of %d filters with wildcards", maxFilterCount)
	case q.set.session.isPersistent() &&
		q.set.savedBytes+countSavedBytes(created.filter, len(created.cursors)) > maxSavedSubscriptionBytes:
		return nil, packet.NewError(packet.ReasonQuotaExceeded, "the session's subscriptions are at their limit of %d bytes",
			maxSavedSubscriptionBytes)
	case isFilter:
		refusal = q.set.openFilter(created, wire.StartNext)
		if refusal != nil {
			return nil, refusal
		}
		if created.member != nil {
			created.member.startPatternCheck()
		}
		created.handleConfirmation = q.countConfirmation
		q.pendingCount++
	}
	q.set.add(created)
	return created, nil
}

// checkSubscriptionUsage closes the connection if other clients have filled the gateway. A retry on another one can
// succeed.
func (q *requestPipeline) checkSubscriptionUsage(created *subscription) *packet.Error {
	usage := estimateUsage(created, q.client.server.gateway.Cluster.ShardCount)
	refusal := translateRefusal(q.client.CheckUsage(usage))
	if refusal != nil && !q.client.IsHeavy(usage) {
		q.client.disconnect(&packet.Error{Reason: packet.ReasonServerUnavailable, Detail: refusal.Detail})
	}
	return refusal
}

func (q *requestPipeline) countConfirmation() {
	q.pendingCount--
	switch {
	case q.pendingCount > 0 || q.client.IsClosed():
	case len(q.applied) == 0:
		q.answerBatch()
	default:
		q.set.session.requireSave(q.answerBatch)
	}
}

func (q *requestPipeline) answerBatch() {
	if q.client.IsClosed() {
		return
	}
	for _, next := range q.batch {
		switch {
		case !next.isDone():
			q.queue.deferRequest(next)
		case next.isResumed:
			q.queue.completeResumedRequest(next)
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
	q.client.UpdateUsage()
	q.set.outbox.resumeDeliveries()
	q.client.server.schedule(0, q.startBatch)
}

func (q *requestPipeline) sendReasons(answered *request) {
	answer, detail := packet.Answer{Type: answered.answerType, PacketID: answered.packetID}, ""
	for _, next := range slices.Backward(answered.entries) {
		if next.detail != "" {
			detail = next.detail
		}
	}
	for _, next := range answered.entries {
		answer.Reasons = append(answer.Reasons, next.reason)
		if q.client.sendsPositions && !next.isUnsubscribe {
			answer.Properties = q.client.server.appendPosition(answer.Properties, next.start)
		}
	}
	// A client with positions gets a notice instead. One without details may get no user property (MQTT-3.1.2-29).
	acceptsMark := !q.client.sendsPositions && q.client.sendsDetails
	if acceptsMark && slices.ContainsFunc(answered.entries, (*entry).isPossiblyStale) {
		answer.Properties = addPossiblyStaleProperty(answer.Properties)
	}
	q.client.sendAnswer(&answer, detail, stream.Normal)
}

func (q *requestPipeline) activateEntry(granted *entry) {
	target := granted.target
	hasChangedMode := q.set.outbox.updateLatestSource(target)
	switch {
	case !granted.needsRetained(), granted.isNew && target.feed != nil:
	case granted.retained != nil && !granted.head.Before(granted.start) && !target.hasRetainedScan:
		target.queueRetained(granted.retained)
	default:
		// A repeated filter, a message that was not kept or is being read, or one that a delivery since the lookup may have
		// replaced.
		target.addRetainedScan()
	}
	target.holdCount--
	if target.lacksRetained {
		target.lacksRetained = false
		q.set.session.countCursorChange()
	}
	q.queue.pins.pinSubscription(target)
	switch {
	case !readsAllShards(target.filter) && (granted.isNew || hasChangedMode || target.isSuspended()):
		q.client.server.gateway.Egress.Unsubscribe(&q.client.subscriber, target.id)
		q.set.startTopic(target, granted.head)
		if hasChangedMode && !granted.isNew {
			q.set.outbox.resumeOtherTopics()
		}
	case readsAllShards(target.filter) || q.set.outbox.latest.find(target) != nil:
		q.set.outbox.requestTurn(target) // It may have been refused a message while it was held.
	}
}

// awaitFilterPins makes the batch wait for the pins of its new filters, which a gateway's death would otherwise omit.
// A topic's lookup has written its pin. A session that cannot outlast the window does not wait, since its new cursors
// are good until it is resumed.
func (q *requestPipeline) awaitFilterPins() {
	hasNewPin := false
	for _, granted := range q.applied {
		if granted.isNew && q.queue.pins.canOutlastWindow() && filter.HasWildcard(granted.Text) &&
			q.queue.pins.queuePin(granted.target) {
			hasNewPin = true
		}
	}
	if !hasNewPin {
		return
	}
	// Pipelined requests share one timeout, which would otherwise add up over their batches.
	now := q.client.server.clock.Now
	for _, next := range slices.Concat(q.batch, q.waiting) {
		next.pinDeadline = cmp.Or(next.pinDeadline, now+pinTimeout)
	}
	q.pendingCount++
	q.queue.pins.queue.handleCompletion = sync.OnceFunc(q.countConfirmation)
	q.client.server.schedule(max(q.batch[0].pinDeadline-now, 0), q.queue.pins.queue.handleCompletion)
	q.queue.pins.continuePins()
}

// limitGrantsToQoS1 lowers the QoS that the batch is about to grant (MQTT 3.8.4), and reports whether any entry had
// QoS 2. It accepts a nil receiver.
func (q *requestPipeline) limitGrantsToQoS1() (hasChanged bool) {
	if q == nil {
		return false
	}
	for _, granted := range q.applied {
		if granted.target != nil && granted.Options.GetQoS() == 2 {
			granted.Options, granted.reason = granted.Options.LimitQoS(1), 1
			granted.target.options, hasChanged = granted.target.options.LimitQoS(1), true
		}
	}
	return hasChanged
}
