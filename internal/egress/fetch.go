package egress

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/link"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	maxPageBytes   = 128 << 10
	fetchesPerPoll = 256

	minFetchBackoff = 2 * time.Millisecond
	maxFetchBackoff = time.Second

	// A replica that is unreachable may hold the messages that the others lack, so no loss is reported
	// until it has been unreachable this long. After a generation reset it is most likely dead.
	replicaTimeout            = time.Minute
	earlierGenerationTimeout  = 5 * time.Second
	unreachableRecordDuration = time.Hour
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

	request   uint64
	peer      *link.Peer
	costBytes int
	sentAt    time.Duration

	replicas  []wire.NodeID
	nextIndex int
	// changeCount is the shard's count when replicas was copied.
	changeCount uint64
	// isBehind means that a message after the cursor is known to have been committed.
	isBehind       bool
	acceptsLoss    bool
	isInconclusive bool
	// fallback is the outcome unless a replica has more: an empty page, or the smallest loss.
	fallback *page
}

type fetchTable struct {
	byKey    map[fetchKey]*fetch
	deferred timer.Queue[*fetch]
	ready    fifo.Queue[*fetch]
	// outstanding has at most maxDivisor*windowBytes/minFetchCostBytes fetches, oldest first.
	outstanding      []*fetch
	window           fetchWindow
	lastRequest      uint64
	unreachableSince map[wire.NodeID]time.Duration
}

func newFetchTable() fetchTable {
	return fetchTable{
		byKey: make(map[fetchKey]*fetch), unreachableSince: make(map[wire.NodeID]time.Duration),
		window: fetchWindow{roundTrips: make(map[wire.NodeID]roundTrip)},
	}
}

func (table *fetchTable) canSend() bool {
	return table.ready.Len() > 0 && table.window.hasCapacity()
}

// noteUnreachable returns how long the node has been unreachable.
func (table *fetchTable) noteUnreachable(id wire.NodeID, now time.Duration) time.Duration {
	since, found := table.unreachableSince[id]
	if !found {
		maps.DeleteFunc(table.unreachableSince, func(_ wire.NodeID, since time.Duration) bool { return now-since > unreachableRecordDuration })
		since, table.unreachableSince[id] = now, now
	}
	return now - since
}

func (table *fetchTable) takeOutstanding(index int) *fetch {
	f := table.outstanding[index]
	table.outstanding = slices.Delete(table.outstanding, index, index+1)
	table.window.usedBytes -= f.costBytes
	return f
}

func (e *Egress) joinFetch(lag *lagState) {
	table, s := &e.fetches, lag.subscription
	key := fetchKey{topic: s.topic, after: s.cursor}
	f := table.byKey[key]
	if f == nil {
		f = &fetch{fetchKey: key}
		table.byKey[key] = f
		key.topic.referenceCount++
		if lag.failureCount == 0 {
			table.ready.Push(f)
		} else {
			table.deferred.Add(e.clock.Now+timer.ComputeBackoff(minFetchBackoff, maxFetchBackoff, lag.failureCount-1, e.random.Uint64()), f)
		}
	}
	f.waiters.pushBack(lag)
	lag.fetch = f
	if lag.failureCount == 0 {
		lag.costBytes = int32(estimateFetchBytes(s.topic, s.cursor))
		s.subscriber.fetchingBytes += lag.costBytes
	}
}

func (e *Egress) sendFetches() {
	table := &e.fetches
	for range fetchesPerPoll {
		f, found := table.deferred.TakeExpired(e.clock.Now)
		if !found {
			break
		}
		table.ready.Push(f)
	}
	for budget := fetchesPerPoll; budget > 0 && table.canSend(); budget-- {
		e.startFetch(table.ready.Pop())
	}
}

func (e *Egress) startFetch(f *fetch) {
	t := f.topic
	shard := &e.sources.shards[t.shard]
	f.changeCount, f.isBehind = shard.changeCount, !f.after.IsZero() && f.after.Before(t.head)
	if shard.source != nil {
		f.replicas = append(f.replicas, shard.source.Info.ID)
	}
	// The leader and the commit points come before the other replicas, which may be silent or slow.
	shardRoute := e.routes.GetRoute(t.shard)
	for _, ids := range [...][]wire.NodeID{shardRoute.CommitPoints, {shardRoute.Leader}, shardRoute.Replicas} {
		for _, id := range ids {
			if id != 0 && !slices.Contains(f.replicas, id) {
				f.replicas = append(f.replicas, id)
			}
		}
	}
	e.askNextReplica(f)
}

func (e *Egress) isOfEarlierGeneration(f *fetch) bool {
	return wire.GetGeneration(f.after) < e.routes.GetRoute(f.topic.shard).Generation
}

func (e *Egress) askNextReplica(f *fetch) {
	table := &e.fetches
	if f.waiters.first == nil {
		e.finishFetch(f, nil)
		return
	}
	for f.nextIndex < len(f.replicas) {
		id := f.replicas[f.nextIndex]
		f.nextIndex++
		if f.peer = e.links.GetPeer(id); f.peer == nil {
			timeout := replicaTimeout
			if e.isOfEarlierGeneration(f) {
				timeout = earlierGenerationTimeout
			}
			f.isInconclusive = table.noteUnreachable(id, e.clock.Now) < timeout || f.isInconclusive
			continue
		}
		// Just after a route change, a healthy replica will have the messages before a slow one answers.
		if shard := &e.sources.shards[f.topic.shard]; f.peer.IsSuspected() && f.peer != shard.source && shard.settleAt != stream.Never {
			f.isInconclusive = true
			continue
		}
		table.lastRequest++
		f.request, f.sentAt = table.lastRequest, e.clock.Now
		table.outstanding = append(table.outstanding, f)
		f.costBytes = table.window.reserve(id, estimateFetchBytes(f.topic, f.after))
		e.statistics.FetchCount++
		frame := wire.Fetch{Request: f.request, After: f.after, MaxBytes: maxPageBytes, AcceptLoss: f.acceptsLoss, Topic: e.borrowName(f.topic)}
		f.peer.Commit(frame.Append(f.peer.Buffer(len(frame.Topic))), stream.Immediate)
		return
	}
	e.finishRound(f)
}

func (e *Egress) finishRound(f *fetch) {
	switch {
	case f.fallback != nil && f.fallback.isEmpty():
		e.finishFetch(f, f.fallback)
	case f.isInconclusive || !f.isBehind || !f.topic.isOpen || f.changeCount != e.sources.shards[f.topic.shard].changeCount:
		// A loss is reported only by a working shard, all of whose current replicas have answered.
		e.finishFetch(f, nil)
	case !f.acceptsLoss:
		f.acceptsLoss, f.nextIndex = true, 0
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
		if outcome != nil && outcome.addresses.Len() > 0 {
			f.topic.ensureHistory().addPage(&e.cache, outcome)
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

func (e *Egress) handleFetchResult(_ *link.Peer, body []byte) error {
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
	reader := wire.NewReader(result.Messages)
	for reader.HasMore() {
		answer.addresses.Push(e.cache.store(reader.ReadBytes32(), e.clock.Now))
	}
	if err := reader.Finish("fetch result frame"); err != nil {
		return err
	}
	f := e.fetches.takeOutstanding(index)
	e.fetches.window.recordRoundTrip(f.peer.Info.ID, f.sentAt, e.clock.Now)
	if e.recordAnswer(f, result.Status, answer) {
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
		f.isInconclusive = true
	case answer.isEmpty() && f.isBehind:
		// The replica lags, unless the cursor is at the end of what it has of an earlier generation.
		f.isInconclusive = f.isInconclusive || !e.isOfEarlierGeneration(f)
	case answer.isEmpty():
		// Without a feed, another survivor may know of more.
		f.fallback = answer
		return f.topic.isOpen
	case f.acceptsLoss && answer.start != f.after:
		if f.fallback == nil || answer.start.Before(f.fallback.start) {
			f.fallback = answer
		}
	default:
		return true
	}
	return false
}
