package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// startupRetryDelay paces the reads of a shard that has no leader or has refused one.
	startupRetryDelay = 50 * time.Millisecond
	// A read that is unanswered for slotTimeout, beyond twice the usual time, leaves the window, so that it delays no
	// other shard.
	slotTimeout = 50 * time.Millisecond
	// That usual time is a moving average. maxReadLatency keeps the reads that have waited for an outage from ruling it.
	readLatencySampleCount = 256
	maxReadLatency         = 500 * time.Millisecond
	// startupWindowBytes bounds the expected size of the pages in flight, and also of those that wait for the
	// sink. A page that arrives while twice as much waits is dropped and read again.
	startupWindowBytes = 512 << 10
	// The subscriptions that read several shards divide nodeWindowBytes, though each may have one read in flight. Brokers
	// build a page while they apply their logs, so these windows bound the time for which publishes wait behind pages.
	nodeWindowBytes = 1 << 20
	// A read in transit delays no publish. So that window is multiplied by the hosts' distance in units of nearDistance.
	nearDistance    = 2 * time.Millisecond
	maxWindowFactor = 16
	// A topic that a page has skipped counts as skippedTopicBytes, since it has taken about as long as copying those.
	skippedTopicBytes = 64
	// maxNodePageBytes limits the waiting pages of all subscriptions. Above it, each reads one page at a time while
	// its sink has room, and drops what the sink refuses, so that stalled clients neither hold more nor stop others.
	maxNodePageBytes = 32 << 20
	// The first read is expected to return initialPageBytes, and later ones at least minPageBytes.
	initialPageBytes = 16 << 10
	minPageBytes     = 2 << 10
)

// startup does what must precede the live messages of a subscription's shards: it finds the start of a
// shard whose feed is not open (past_end.go), and reads the retained messages (retained.go). Each shard
// is held until its own part is done, through any outage, and waits for no other.
type startup struct {
	subscription *Subscription
	// shards is indexed as Subscription.cursors is.
	shards    []shardStartup
	heldCount int
	// waiting shards have a read to propose, parked ones wait for the retry timer, and answered ones for the sink.
	waiting, parked, answered fifo.Queue[*shardStartup]
	// continued shards have a further page to read. They precede waiting, so that few shards need a name in a wire.RetainedProgress.
	continued fifo.Queue[*shardStartup]
	// fetching shards have a page that continues with a range of successors.
	fetching fifo.Queue[*shardStartup]
	// unstartedParkedCount is the part of parked that has delivered nothing.
	unstartedParkedCount int
	slotCount            int
	answeredBytes        int
	// pageBytes is a moving average, and includes the skipped topics.
	pageBytes int
	// previewer is nil until a shard needs an archivePreview.
	previewer *Subscription
	// hasReportedLack is set by reportLackingMessages.
	hasReportedLack bool

	readsRetained, readsSuccessors, readsCurrentValues, readsInHashOrder, sendsShardEnds, isScheduled bool
}

// shardStartup has one read at a time.
type shardStartup struct {
	startup    *startup
	shardIndex int
	// readCount identifies the read that hasSlot refers to.
	readCount int
	hasSlot   bool
	sentAt    time.Duration
	pastEnd   pastEndSearch
	retained  retainedRead
}

func newStartup(s *Subscription, readsRetained bool) *startup {
	return &startup{subscription: s, shards: make([]shardStartup, len(s.cursors)), pageBytes: initialPageBytes, readsRetained: readsRetained}
}

// holdShard stops a shard's cursor until its reads are done.
func (u *startup) holdShard(index int) *shardStartup {
	if cursor := &u.subscription.cursors[index]; !cursor.isHeld {
		cursor.isHeld = true
		u.heldCount++
		u.shards[index] = shardStartup{startup: u, shardIndex: index}
		u.waiting.Push(&u.shards[index])
		u.scheduleAdvance()
	}
	return &u.shards[index]
}

func (u *startup) releaseShard(index int) {
	if !u.subscription.cursors[index].isHeld || u.heldCount == 0 {
		invariant.Panicf("filter %q: cursor %d is released without a hold; heldCount=%d", u.subscription.feed.filter, index, u.heldCount)
	}
	u.subscription.cursors[index].isHeld = u.readsCurrentValues
	u.shards[index].retained.preview = archivePreview{}
	u.heldCount--
	u.subscription.releaseListedState(index)
	u.subscription.catchUp(index)
}

// scheduleAdvance keeps the sink and ingress from being called by their own calls.
func (u *startup) scheduleAdvance() {
	if !u.isScheduled && u.subscription.startup == u {
		u.isScheduled = true
		u.subscription.feed.tier.schedule(0, u.advance)
	}
}

func (u *startup) advance() {
	u.isScheduled = false
	s := u.subscription
	for u.answered.Len() > 0 && s.canDeliver() && u.answered.Get(0).deliverAnswer() {
		u.answered.Pop()
	}
	if s.startup != u {
		return
	}
	// The pages of the fetching shards can fill the window, and only their fetches empty it.
	for u.fetching.Len() > 0 && u.hasFreeSlot() && (u.answered.Len() == 0 || u.canBuffer(startupWindowBytes)) {
		u.fetching.Pop().proposeRead()
	}
	for u.continued.Len() > 0 && u.hasFreeSlot() && u.canBuffer(startupWindowBytes) {
		u.continued.Pop().proposeRead()
	}
	for u.waiting.Len() > 0 && u.hasFreeSlot() && u.canBuffer(startupWindowBytes) && u.canStartShard() {
		u.waiting.Pop().proposeRead()
	}
	switch {
	case !s.isConfirmed && s.feed.unknownHeadCount == 0:
		s.confirm()
	case s.isConfirmed && u.heldCount == 0 && (!u.readsRetained || u.deliverRetainedEnd()):
		u.closePreviewer()
		s.startup = nil
	}
}

// canStartShard reports whether a resume could still name the progress of every unfinished shard. With a cut name, it
// would skip the remaining successors of a retained message that has been replaced.
func (u *startup) canStartShard() bool {
	startedCount := u.heldCount - u.waiting.Len() - u.unstartedParkedCount
	return !u.readsSuccessors || startedCount < wire.CountResumableShards(len(u.shards))
}

func (u *startup) recordPageBytes(byteCount int) {
	u.pageBytes = max(u.pageBytes+(byteCount-u.pageBytes)/8, minPageBytes)
}

func (u *startup) isNodeFull() bool { return u.subscription.feed.tier.pageBytes >= maxNodePageBytes }

func (u *startup) hasFreeSlot() bool {
	t := u.subscription.feed.tier
	factor := int(min(max(t.links.GetMedianDistance()/nearDistance, 1), maxWindowFactor))
	windowBytes := min(startupWindowBytes, factor*nodeWindowBytes/max(t.wideReaderCount, 1))
	return u.slotCount == 0 || (!u.isNodeFull() && u.slotCount*u.pageBytes < windowBytes)
}

// addSlots keeps Feeds.wideReaderCount equal to the number of startups that have several shards and a slot.
func (u *startup) addSlots(count int) {
	if len(u.shards) > 1 {
		u.subscription.feed.tier.wideReaderCount += min(u.slotCount+count, 1) - min(u.slotCount, 1)
	}
	u.slotCount += count
}

// canBuffer reports whether another page may wait for the sink.
func (u *startup) canBuffer(limitBytes int) bool {
	if u.isNodeFull() {
		return u.answeredBytes == 0 && u.subscription.canDeliver()
	}
	return u.answeredBytes < limitBytes
}

func (u *startup) chargePage(byteCount int) {
	u.answeredBytes += byteCount
	u.subscription.feed.tier.pageBytes += byteCount
}

// deliverAnswer returns false if a part of it still waits for the sink.
func (p *shardStartup) deliverAnswer() bool {
	u := p.startup
	isComplete := !u.readsRetained
	if p.pastEnd.isPending {
		if !p.deliverPastEnd() {
			return false
		}
	} else {
		if !p.deliverPage() {
			return false
		}
		isComplete = p.retained.isLastPage && !p.retained.awaitsSuccessors()
		if isComplete && !p.deliverShardEnd() {
			return false
		}
	}
	if isComplete {
		u.releaseShard(p.shardIndex)
	} else {
		u.queueRead(p)
	}
	return true
}

func (u *startup) queueRead(p *shardStartup) {
	switch {
	case p.retained.awaitsSuccessors():
		u.fetching.Push(p)
	case len(p.retained.afterTopic) > 0:
		u.continued.Push(p)
	default:
		u.waiting.Push(p)
	}
}

func (p *shardStartup) getShard() wire.ShardID {
	return p.startup.subscription.feed.partition.GetShard(p.shardIndex)
}

func (p *shardStartup) proposeRead() {
	u, t := p.startup, p.startup.subscription.feed.tier
	isFetch := p.retained.awaitsSuccessors()
	if !isFetch && (t.routes.GetLeader(p.getShard()) == nil || (!p.pastEnd.isPending && !p.canReadPage())) {
		p.park()
		return
	}
	p.readCount++
	p.hasSlot, p.sentAt = true, t.clock.Now
	u.addSlots(1)
	readCount := p.readCount
	t.schedule(slotTimeout+2*t.readLatency+t.links.GetRoundTripMargin(), func() {
		if p.readCount == readCount {
			p.releaseSlot()
		}
	})
	switch {
	case isFetch:
		p.fetchSuccessors()
	case p.pastEnd.isPending:
		t.proposeRecord(p, p.getShard(), p.preparePastEndCommand())
	default:
		t.proposeRecord(p, p.getShard(), p.preparePageCommand())
	}
}

func (p *shardStartup) releaseSlot() {
	if p.hasSlot && !p.startup.subscription.isClosed {
		p.hasSlot = false
		p.startup.addSlots(-1)
		p.startup.scheduleAdvance()
	}
}

func (p *shardStartup) park() {
	u := p.startup
	u.parked.Push(p)
	if len(p.retained.afterTopic) == 0 {
		u.unstartedParkedCount++
	}
	if u.parked.Len() > 1 {
		return
	}
	u.subscription.feed.tier.schedule(startupRetryDelay, func() {
		for u.unstartedParkedCount = 0; u.parked.Len() > 0; {
			u.queueRead(u.parked.Pop())
		}
		u.scheduleAdvance()
	})
}

// HandleResult implements ingress.Sink.
func (p *shardStartup) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	u := p.startup
	if u.subscription.isClosed {
		return
	}
	if t := u.subscription.feed.tier; status == wire.StatusAcknowledged {
		t.readLatency += (min(t.clock.Now-p.sentAt, maxReadLatency) - t.readLatency) / readLatencySampleCount
	}
	p.releaseSlot()
	u.scheduleAdvance()
	switch cursor := wire.ConvertToShardCursor(position); {
	case status != wire.StatusAcknowledged:
		p.park()
	case p.pastEnd.isPending && p.acceptPastEnd(cursor), !p.pastEnd.isPending && p.acceptPage(cursor, value):
		u.answered.Push(p)
	default:
		u.queueRead(p)
	}
}

// ResumeProposals implements ingress.Sink.
func (p *shardStartup) ResumeProposals() {}
