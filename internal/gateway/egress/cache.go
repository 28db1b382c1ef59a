package egress

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxCacheBytes limits the sum of the two caches. On overflow the larger one drops its oldest chunk, and readers
	// fetch instead. So pages cannot displace the live messages with which a subscription returns to its feed.
	maxCacheBytes   = 32 << 20
	cacheChunkBytes = 128 << 10
	// maxCacheAge lets most phones that reconnect to a hot topic resume with few fetches.
	maxCacheAge = 2 * time.Minute
	// maxRecentCount bounds a topic's index of live messages to 64 KiB.
	maxRecentCount = 8192
	// Fetched pages are offered to a topic's other subscriptions for wire.CacheLease.
	sharedPageCount = 4
)

// cacheAddress is a chunk's serial number above an offset.
type cacheAddress uint64

const cacheOffsetBits = 20

type cacheChunk struct {
	data      []byte
	expiresAt time.Duration
}

// cache is one log of message contents for all topics. Eviction drops a chunk and visits no topic:
// an address that points into it simply stops resolving.
type cache struct {
	chunks fifo.Queue[*cacheChunk]
	// firstSerial is the serial number of the oldest chunk.
	firstSerial uint64
	byteCount   int
	maxAge      time.Duration
	// sibling shares maxCacheBytes with this cache.
	sibling *cache
}

func newCache(retention time.Duration) cache { return cache{maxAge: min(retention, maxCacheAge)} }

func (c *cache) store(content []byte, now time.Duration) cacheAddress {
	entryBytes := 8 + 4 + len(content)
	var chunk *cacheChunk
	if c.chunks.Len() > 0 {
		chunk = c.chunks.Get(c.chunks.Len() - 1)
	}
	if chunk == nil || len(chunk.data)+entryBytes > cacheChunkBytes || chunk.expiresAt-now < c.maxAge/2 {
		chunk = c.addChunk(max(entryBytes, cacheChunkBytes), now)
	}
	address := (c.firstSerial+uint64(c.chunks.Len()-1))<<cacheOffsetBits | uint64(len(chunk.data))
	chunk.data = wire.AppendBytes32(wire.AppendUint64(chunk.data, uint64(now)), content)
	return cacheAddress(address)
}

func (c *cache) addChunk(capacity int, now time.Duration) *cacheChunk {
	var chunk *cacheChunk
	for c.byteCount+c.sibling.byteCount+capacity > maxCacheBytes {
		larger := c
		if c.sibling.byteCount > c.byteCount {
			larger = c.sibling
		}
		chunk = larger.evictChunk()
	}
	if chunk == nil || cap(chunk.data) != capacity {
		chunk = &cacheChunk{data: make([]byte, 0, capacity)}
	}
	chunk.data, chunk.expiresAt = chunk.data[:0], now+c.maxAge
	c.chunks.Push(chunk)
	c.byteCount += capacity
	return chunk
}

func (c *cache) evictChunk() *cacheChunk {
	chunk := c.chunks.Pop()
	c.firstSerial++
	c.byteCount -= cap(chunk.data)
	return chunk
}

func (c *cache) contains(address cacheAddress) bool {
	return uint64(address)>>cacheOffsetBits >= c.firstSerial
}

// load returns content that is valid until the next store in either cache. The cache must contain address.
func (c *cache) load(address cacheAddress) (content []byte, storedAt time.Duration) {
	chunk := c.chunks.Get(int(uint64(address)>>cacheOffsetBits - c.firstSerial))
	reader := wire.NewReader(chunk.data[address&(1<<cacheOffsetBits-1):])
	storedAt = time.Duration(reader.ReadUint64())
	return reader.ReadBytes32(), storedAt
}

func (c *cache) expire(now time.Duration) {
	for c.getDeadline() <= now {
		c.evictChunk()
	}
}

func (c *cache) getDeadline() time.Duration {
	if c.chunks.Len() == 0 {
		return stream.Never
	}
	return c.chunks.Get(0).expiresAt
}

// messageRun indexes consecutive messages of one topic in the cache.
type messageRun struct {
	// start is the position before the first message.
	start     wire.Position
	addresses fifo.Queue[cacheAddress]
}

// findMessage returns the message after cursor, unless it was stored at or before staleAt.
func (r *messageRun) findMessage(c *cache, cursor wire.Position, staleAt time.Duration) (content []byte, found bool) {
	index := cursor.Sequence - r.start.Sequence
	if cursor.Epoch != r.start.Epoch || index >= uint64(r.addresses.Len()) {
		return nil, false
	}
	if address := r.addresses.Get(int(index)); c.contains(address) {
		content, storedAt := c.load(address)
		return content, storedAt > staleAt
	}
	return nil, false
}

// page is the answer to a fetch.
type page struct {
	messageRun
	// after is the fetch's cursor. If it differs from start, the messages in between are gone for gapReason.
	after     wire.Position
	gapReason wire.GapReason
	// isBeyondHead means that the topic has never reached after.
	isBeyondHead bool
	// hasSkippedSurvivor means that stored messages may precede start.
	hasSkippedSurvivor bool
	fetchedAt          time.Duration
}

// isEmpty reports whether the replicas have nothing after the fetch's cursor.
func (p *page) isEmpty() bool { return p.start == p.after && p.addresses.Len() == 0 }

// history is what the cache holds of one topic.
type history struct {
	// recent has live messages, so that a subscription that has fetched the older ones joins the feed.
	recent        messageRun
	pages         [sharedPageCount]*page
	nextPageIndex int
	// Until leaseEndsAt, the messages of leaseStart's epoch that follow it count as stored.
	leaseStart  wire.Position
	leaseEndsAt time.Duration
}

// neverStale is the staleAt that accepts any message.
const neverStale = time.Duration(math.MinInt64)

// renewLease takes a replica's proof that it stores the messages after start. Egress learns of no purge or expiry, but
// those remove a topic's oldest messages first. So a fetch renews the wire.CacheLease of all later ones.
func (h *history) renewLease(start wire.Position, hasGap bool, now time.Duration) {
	if hasGap || !h.isLeased(start, now) || start == h.leaseStart {
		h.leaseStart, h.leaseEndsAt = start, now+wire.CacheLease
	}
}

func (h *history) isLeased(cursor wire.Position, now time.Duration) bool {
	return now < h.leaseEndsAt && cursor.Epoch == h.leaseStart.Epoch && cursor.Sequence >= h.leaseStart.Sequence
}

func (e *Egress) ensureHistory(t *topic) *history {
	if t.history == 0 {
		t.history = e.topics.histories.allocate(new(history))
	}
	return e.topics.histories.load(t.history)
}

// findPage returns a shared page that has the message after cursor, or nil.
func (h *history) findPage(c *cache, cursor wire.Position, now time.Duration) *page {
	for _, shared := range h.pages {
		if shared != nil && now-shared.fetchedAt < wire.CacheLease {
			if _, found := shared.findMessage(c, cursor, neverStale); found {
				return shared
			}
		}
	}
	return nil
}

// addPage shares p, unless a shared page has its first message and so makes it mostly redundant.
func (h *history) addPage(c *cache, p *page) {
	if h.findPage(c, p.start, p.fetchedAt) != nil {
		return
	}
	h.pages[h.nextPageIndex] = p
	h.nextPageIndex = (h.nextPageIndex + 1) % sharedPageCount
}

// recordMessage caches the live message after previousHead.
func (e *Egress) recordMessage(t *topic, previousHead wire.Position, content []byte) {
	recent := &e.ensureHistory(t).recent
	if recent.start.Epoch != previousHead.Epoch || recent.start.Sequence+uint64(recent.addresses.Len()) != previousHead.Sequence {
		*recent = messageRun{start: previousHead}
	}
	for recent.addresses.Len() >= maxRecentCount ||
		(recent.addresses.Len() > 0 && !e.liveCache.contains(recent.addresses.Get(0))) {
		recent.addresses.Pop()
		recent.start.Sequence++
	}
	recent.addresses.Push(e.liveCache.store(content, e.clock.Now))
}

// findMessage returns the message after a subscription's cursor, if the cache has it.
func (e *Egress) findMessage(s *Subscription) (content []byte, found bool) {
	h, lag := e.topics.histories.load(e.getTopic(s).history), e.lags.load(s.lag)
	staleAt := e.clock.Now - wire.CacheLease
	if h != nil && h.isLeased(s.cursor, e.clock.Now) {
		staleAt = neverStale
	}
	if lag != nil && lag.page != nil {
		// A page that has waited only for its turn is used at any age, or an overloaded node would deliver none.
		pageStaleAt := staleAt
		if e.getSubscriber(s).resumedAt <= lag.page.fetchedAt {
			pageStaleAt = neverStale
		}
		if content, found = lag.page.findMessage(&e.pageCache, s.cursor, pageStaleAt); found {
			return content, true
		}
		lag.page = nil
	}
	if h == nil {
		return nil, false
	}
	if content, found = h.recent.findMessage(&e.liveCache, s.cursor, staleAt); found || lag == nil {
		return content, found
	}
	lag.page = h.findPage(&e.pageCache, s.cursor, e.clock.Now)
	if lag.page == nil {
		return nil, false
	}
	return lag.page.findMessage(&e.pageCache, s.cursor, neverStale)
}
