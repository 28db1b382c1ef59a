package egress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	fetchesPerPoll = 256

	minFetchBackoff = 2 * time.Millisecond
	maxFetchBackoff = time.Second

	// fetchWindowBytes limits the cost of the outstanding results. On overflow, fetches wait in order.
	fetchWindowBytes      = reader.WindowBytes
	estimatedMessageBytes = 512
	minFetchCostBytes     = 4 << 10
)

type fetchKey struct {
	topic *topic
	after wire.Position
}

// fetch finds the messages after one cursor for all subscriptions that are there. It asks the
// replicas in turn. If each lacks the next message, a second round finds the smallest loss.
type fetch struct {
	fetchKey
	waiters lagList
	// page is the outcome, or nil if no replica could tell.
	page *page
	// plan is for this page until its result has arrived, and then for the next.
	plan pagePlan
	// priority is that of the first waiter.
	priority priority

	request   uint64
	costBytes int
	sentAt    time.Duration

	round reader.Round
	// isBehind means that a message after the cursor is known to have been committed.
	isBehind    bool
	acceptsLoss bool
	// fallback is the outcome unless a replica has more: an empty page, or the smallest loss.
	fallback *page
}

type fetchTable struct {
	byKey    map[fetchKey]*fetch
	deferred timer.Queue[*fetch]
	ready    alternatingQueue[*fetch]
	// outstanding is oldest first, and usedBytes the sum of its costs.
	outstanding []*fetch
	usedBytes   int
	lastRequest uint64
}

func newFetchTable() fetchTable { return fetchTable{byKey: make(map[fetchKey]*fetch)} }

func (table *fetchTable) canSend() bool {
	return table.ready.countElements() > 0 && table.usedBytes < fetchWindowBytes
}

// estimateFetchBytes guesses the size of the page after cursor.
func estimateFetchBytes(t *topic, cursor wire.Position) int {
	if cursor.Epoch != t.head.Epoch || !cursor.Before(t.head) {
		return minFetchCostBytes
	}
	return max(int(min(t.head.Sequence-cursor.Sequence, maxPageBytes/estimatedMessageBytes))*estimatedMessageBytes, minFetchCostBytes)
}

func (table *fetchTable) takeOutstanding(index int) *fetch {
	f := table.outstanding[index]
	table.outstanding = slices.Delete(table.outstanding, index, index+1)
	table.usedBytes -= f.costBytes
	return f
}

func (e *Egress) joinFetch(lag *lagState) {
	table, s := &e.fetches, lag.subscription
	key := fetchKey{topic: e.getTopic(s), after: s.cursor}
	f := table.byKey[key]
	if f == nil {
		e.updatePriority(lag)
		f = &fetch{fetchKey: key, plan: lag.plan, priority: selectPriority(lag.isUrgent)}
		table.byKey[key] = f
		key.topic.referenceCount++
		if lag.failureCount == 0 {
			table.ready.pushElement(f, f.priority)
		} else {
			table.deferred.Add(e.clock.Now+timer.ComputeBackoff(minFetchBackoff, maxFetchBackoff, lag.failureCount-1, e.random.Uint64()), f)
		}
	}
	f.waiters.pushBack(lag)
	lag.fetch = f
	if lag.failureCount == 0 {
		lag.costBytes = int32(estimateFetchBytes(e.getTopic(s), s.cursor))
		lag.subscriber.fetchingBytes += lag.costBytes
	}
}

func (e *Egress) sendFetches() {
	table := &e.fetches
	for range fetchesPerPoll {
		f, found := table.deferred.TakeExpired(e.clock.Now)
		if !found {
			break
		}
		table.ready.pushElement(f, f.priority)
	}
	for budget := fetchesPerPoll; budget > 0 && table.canSend(); budget-- {
		f, _ := table.ready.popElement()
		e.startFetch(f)
	}
}

func (e *Egress) startFetch(f *fetch) {
	f.isBehind = !f.after.IsZero() && f.after.Before(f.topic.head)
	e.reader.StartRound(&f.round, f.topic.shard, wire.GetGeneration(f.after))
	if f.isBehind {
		e.reader.PostponeReplica(&f.round, f.plan.lateReplica)
	}
	e.askNextReplica(f)
}

func (e *Egress) askNextReplica(f *fetch) {
	if f.waiters.first == nil {
		e.finishFetch(f, nil)
		return
	}
	if !e.reader.SelectNextReplica(&f.round) {
		e.finishRound(f)
		return
	}
	e.sendFetch(f)
}

func (e *Egress) sendFetch(f *fetch) {
	table, peer := &e.fetches, f.round.Peer
	table.lastRequest++
	f.request, f.sentAt = table.lastRequest, e.clock.Now
	f.costBytes = e.reader.ScaleCost(peer, estimateFetchBytes(f.topic, f.after))
	table.outstanding = append(table.outstanding, f)
	table.usedBytes += f.costBytes
	e.statistics.FetchCount++
	frame := wire.Fetch{
		Request: f.request, After: f.after, MaxBytes: uint32(f.plan.limitBytes), AcceptLoss: f.acceptsLoss,
		Topic: e.topics.getName(f.topic),
	}
	peer.Commit(frame.Append(peer.Buffer(len(frame.Topic))), stream.Immediate)
}

func (e *Egress) finishRound(f *fetch) {
	switch {
	case f.fallback != nil && f.fallback.isEmpty():
		e.finishFetch(f, f.fallback)
	case !f.isBehind && !f.round.IsEarlierGeneration || f.after.IsZero() || !e.reader.ProvesLoss(&f.round, f.topic.isOpen):
		e.finishFetch(f, nil)
	case !f.acceptsLoss:
		f.acceptsLoss = true
		f.round.Repeat()
		e.askNextReplica(f)
	default:
		e.finishFetch(f, f.fallback)
	}
}

func (e *Egress) finishFetch(f *fetch, outcome *page) {
	f.page = outcome
	delete(e.fetches.byKey, f.fetchKey)
	if f.waiters.first != nil {
		e.bulk.finishedFetches.Push(f)
		e.network.Schedule(&e.bulk.catchUpJob)
		if outcome != nil && outcome.addresses.Len() > 0 {
			h := e.ensureHistory(f.topic)
			h.addPage(&e.pageCache, outcome)
			h.renewLease(outcome.start, outcome.start != outcome.after, outcome.fetchedAt)
		}
	}
	e.topics.releaseReference(f.topic)
}

// abandonFetches stops waiting for the results that may never come. Their waiters try again.
func (e *Egress) abandonFetches(isAbandoned func(*fetch) bool) {
	for index, f := range slices.Backward(e.fetches.outstanding) {
		if isAbandoned(f) {
			e.finishFetch(e.fetches.takeOutstanding(index), nil)
		}
	}
}

func (e *Egress) restartStalledFetches() {
	for index, f := range slices.Backward(e.fetches.outstanding) {
		if f.round.CheckStall() {
			// The losses that a part of the replicas offered may not be the smallest.
			f.acceptsLoss, f.fallback = false, nil
			e.fetches.ready.pushElement(e.fetches.takeOutstanding(index), f.priority)
		}
	}
}

func (e *Egress) handleFetchResult(_ link.Session, body []byte) error {
	var result wire.FetchResult
	if err := result.Decode(body); err != nil {
		return err
	}
	index := slices.IndexFunc(e.fetches.outstanding, func(f *fetch) bool { return f.request == result.Request })
	if index < 0 {
		return nil
	}
	answer := &page{after: e.fetches.outstanding[index].after, gapReason: max(result.Gap, wire.GapExpired), fetchedAt: e.clock.Now}
	answer.start = result.Cursor
	messages := wire.NewReader(result.Messages)
	for messages.HasMore() {
		answer.addresses.Push(e.pageCache.store(messages.ReadBytes32(), e.clock.Now))
	}
	if err := messages.Finish("fetch result frame"); err != nil {
		return err
	}
	f := e.fetches.takeOutstanding(index)
	answer.hasSkippedSurvivor = f.round.HasSkippedSurvivor
	if answer.hasSkippedSurvivor && result.Gap == wire.GapNone {
		answer.gapReason = wire.GapLost
	}
	e.reader.RecordRoundTrip(f.round.Peer, f.sentAt)
	if e.recordAnswer(f, result.Status, answer) {
		f.plan = f.plan.planNextPage(f.round.Peer.GetInfo().ID, e.clock.Now-f.sentAt, e.links.GetBaselineRoundTrip())
		e.finishFetch(f, answer)
	} else {
		e.askNextReplica(f)
	}
	return nil
}

// recordAnswer reports whether one replica's answer is final for the fetch, and otherwise records it.
func (e *Egress) recordAnswer(f *fetch, status wire.FetchStatus, answer *page) (isFinal bool) {
	switch {
	case status == wire.FetchNotHere:
	case status == wire.FetchBeyondHead && !f.isBehind:
		answer.isBeyondHead = true
		return true
	case status != wire.FetchServed || answer.start.Before(f.after) || answer.start.IsZero():
		f.round.IsInconclusive = true
	case answer.isEmpty() && f.isBehind:
		// The replica lags, unless the cursor is at the end of what it has of an earlier generation.
		f.round.IsInconclusive = f.round.IsInconclusive || !f.round.IsEarlierGeneration
	case answer.isEmpty():
		// Without a feed, another survivor may know of more.
		f.fallback = answer
		return f.topic.isOpen
	case f.acceptsLoss && answer.start != f.after:
		if f.fallback == nil || e.isBetterFallback(f, answer.start) {
			f.fallback = answer
		}
	default:
		return true
	}
	return false
}

// isBetterFallback reports whether a page after start is a smaller loss than f.fallback, or a newer archived message.
// A replica without an archived message answers with the current generation.
func (e *Egress) isBetterFallback(f *fetch, start wire.Position) bool {
	areBothArchived := max(wire.GetGeneration(start), wire.GetGeneration(f.fallback.start)) < e.routes.GetRoute(f.topic.shard).Generation
	if f.after == wire.BeforeLatestArchived && areBothArchived {
		return f.fallback.start.Before(start)
	}
	return start.Before(f.fallback.start)
}
