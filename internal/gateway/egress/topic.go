package egress

import (
	"bytes"
	"hash/maphash"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// hotSubscriptionCount is the fan-out from which a topic is delivered by sweeps.
	hotSubscriptionCount = stream.MaxInlineFanOut + 1
	// A topic's record has room for the usual number of subscriptions on one node, and for the usual name.
	inlineSubscriptionCount = 3
	inlineNameBytes         = 104
)

// topic is the state of one feed. It has no pointer, so the time of a garbage collection does not grow with the
// number of topics. It fills four cache lines, of which a live message needs only the first two.
type topic struct {
	// feed names the latest OpenFeed: a serial number above the topic's slot. The serial number is 0 without a source.
	feed uint64
	// sourceSequence is the feed's last message. It is below head.Sequence while the source lags.
	sourceSequence uint64
	// head is the latest position that a feed has reached, or zero. It never moves back.
	head wire.Position
	// inlineSubscriptions lists the subscriptions while they fit, and spilledSubscriptions otherwise.
	inlineSubscriptions             [inlineSubscriptionCount]slot[Subscription]
	subscriptionCount, laggingCount int32
	// history is zero unless the topic is hot or has lagging subscriptions.
	history slot[*history]
	relay   slot[*relayState]
	isOpen  bool
	// isLeaderless is set while the topic has no feed and its shard no leader, so that only fetches help.
	isLeaderless bool
	isSweeping   bool
	// needsAnotherSweep is set if the head moved after the current sweep began.
	needsAnotherSweep bool
	// embeddedSubscription is used first, which saves a cache miss that would have to wait for the topic's.
	embeddedSubscription Subscription
	// announcedSequence is the source's head when the feed opened. A backlog leads up to it.
	announcedSequence    uint64
	spilledSubscriptions slot[[]slot[Subscription]]
	// source is zero without a feed.
	source slot[sourceSession]

	shardIndex int32
	// sweepCount is the number of subscriptions that the current sweep has not visited.
	sweepCount int32
	// referenceCount counts the name, the sweep, the fetches and the relay entry, which keep the slot in use.
	referenceCount int32
	// nextWithHash links the topics whose names have the same hash.
	nextWithHash slot[topic]
	// inlineName holds the name if it fits, and spilledName otherwise. nameBytes is 0 once the topic is closed.
	spilledName slot[[]byte]
	shard       wire.ShardID
	nameBytes   uint16
	inlineName  [inlineNameBytes]byte
}

func (t *topic) getSlot() slot[topic] { return slot[topic](t.feed) }

func (t *topic) isClosed() bool { return t.nameBytes == 0 }

func (t *topic) isHot() bool { return t.subscriptionCount >= hotSubscriptionCount }

// getNewestPosition returns the latest position that is known to be committed.
func (t *topic) getNewestPosition() wire.Position {
	return wire.Position{Epoch: t.head.Epoch, Sequence: max(t.head.Sequence, t.announcedSequence)}
}

// sourceSession is a session on which feedCount feeds were opened.
type sourceSession struct {
	link.Session
	feedCount int
}

// topicTable holds the topics and what their slots name. A feed's ID leads to its topic without a hash.
type topicTable struct {
	slab[topic]
	// byHash has the first topic for each hash of a name. openCount is the number of topics that are not closed.
	byHash     map[uint64]slot[topic]
	hashName   func(name []byte) uint64
	openCount  int
	feedSerial uint32

	spilledNames         slab[[]byte]
	spilledSubscriptions slab[[]slot[Subscription]]
	histories            slab[*history]
	relays               slab[*relayState]
	sources              slab[sourceSession]
	bySession            map[link.Session]slot[sourceSession]
}

func newTopicTable() topicTable {
	// The seed keeps clients from choosing colliding names. It affects no result.
	seed := maphash.MakeSeed()
	return topicTable{
		byHash: make(map[uint64]slot[topic]), bySession: make(map[link.Session]slot[sourceSession]),
		hashName: func(name []byte) uint64 { return maphash.Bytes(seed, name) },
	}
}

// getName returns bytes that are valid until the topic is closed.
func (table *topicTable) getName(t *topic) []byte {
	if t.spilledName != 0 {
		return table.spilledNames.load(t.spilledName)
	}
	return t.inlineName[:t.nameBytes:t.nameBytes]
}

// findName returns nil if no topic has the name.
func (table *topicTable) findName(name []byte) *topic {
	for index := table.byHash[table.hashName(name)]; index != 0; index = table.get(index).nextWithHash {
		if t := table.get(index); bytes.Equal(table.getName(t), name) {
			return t
		}
	}
	return nil
}

// findFeed returns nil if the feed has been closed or replaced.
func (table *topicTable) findFeed(feed uint64) *topic {
	if index := slot[topic](feed); table.contains(index) && table.get(index).feed == feed && feed != uint64(index) {
		return table.get(index)
	}
	return nil
}

// getSource returns the session on which the feed was opened, or nil.
func (table *topicTable) getSource(t *topic) link.Session {
	return table.sources.load(t.source).Session
}

// assignFeed names a new feed on source. The topic must have none.
func (table *topicTable) assignFeed(t *topic, source link.Session) {
	table.feedSerial = max(table.feedSerial+1, 1)
	t.feed = uint64(table.feedSerial)<<32 | uint64(t.getSlot())
	if t.source = table.bySession[source]; t.source == 0 {
		t.source = table.sources.allocate(sourceSession{Session: source})
		table.bySession[source] = t.source
	}
	table.sources.get(t.source).feedCount++
}

// unassignFeed reverses assignFeed, if the topic has a feed.
func (table *topicTable) unassignFeed(t *topic) {
	if t.source == 0 {
		return
	}
	source := table.sources.get(t.source)
	source.feedCount--
	if source.feedCount == 0 {
		delete(table.bySession, source.Session)
		table.sources.release(&t.source)
	}
	t.feed, t.source = uint64(t.getSlot()), 0
}

// listSubscriptions returns a slice that is valid until the topic gains or loses a subscription.
func (table *topicTable) listSubscriptions(t *topic) []slot[Subscription] {
	if t.subscriptionCount > inlineSubscriptionCount {
		return *table.spilledSubscriptions.get(t.spilledSubscriptions)
	}
	return t.inlineSubscriptions[:t.subscriptionCount]
}

// resizeSubscriptions stores a result of listSubscriptions that has gained or lost an element.
func (table *topicTable) resizeSubscriptions(t *topic, subscriptions []slot[Subscription]) {
	t.subscriptionCount = int32(len(subscriptions))
	switch {
	case len(subscriptions) <= inlineSubscriptionCount:
		copy(t.inlineSubscriptions[:], subscriptions)
		table.spilledSubscriptions.release(&t.spilledSubscriptions)
	case t.spilledSubscriptions == 0:
		t.spilledSubscriptions = table.spilledSubscriptions.allocate(subscriptions)
	default:
		*table.spilledSubscriptions.get(t.spilledSubscriptions) = subscriptions
	}
}

// addName returns a new topic. No other may have the name.
func (table *topicTable) addName(name []byte) *topic {
	hash := table.hashName(name)
	index := table.allocate(topic{referenceCount: 1, nextWithHash: table.byHash[hash], nameBytes: uint16(len(name))})
	t := table.get(index)
	t.feed, table.byHash[hash] = uint64(index), index
	if len(name) > inlineNameBytes {
		t.spilledName = table.spilledNames.allocate(bytes.Clone(name))
	} else {
		copy(t.inlineName[:], name)
	}
	table.openCount++
	return t
}

// removeName closes a topic.
func (table *topicTable) removeName(t *topic) {
	hash := table.hashName(table.getName(t))
	first := table.byHash[hash]
	reference := &first
	for *reference != t.getSlot() {
		reference = &table.get(*reference).nextWithHash
	}
	*reference = t.nextWithHash
	if first == 0 {
		delete(table.byHash, hash)
	} else {
		table.byHash[hash] = first
	}
	table.spilledNames.release(&t.spilledName)
	t.nameBytes = 0
	table.openCount--
	table.releaseReference(t)
}

func (table *topicTable) releaseReference(t *topic) {
	if t.referenceCount <= 0 {
		invariant.Panicf("topic %q is released with referenceCount=%d", table.getName(t), t.referenceCount)
	}
	t.referenceCount--
	if t.referenceCount == 0 {
		table.histories.release(&t.history)
		table.release(new(t.getSlot()))
	}
}

func (e *Egress) createTopic(name []byte) *topic {
	t := e.topics.addName(name)
	t.shard = e.routes.FindShard(name)
	shard := &e.sources.shards[t.shard]
	t.shardIndex, t.isLeaderless = int32(len(shard.topics)), shard.isLeaderless
	shard.topics = append(shard.topics, t.getSlot())
	return t
}

func (e *Egress) closeTopicIfUnused(t *topic) {
	if t.subscriptionCount > 0 || e.hasChildren(t) || t.isClosed() {
		return
	}
	e.closeFeed(t)
	shard := &e.sources.shards[t.shard]
	e.topics.get(shard.topics[len(shard.topics)-1]).shardIndex = t.shardIndex
	shard.topics = removeBySwap(shard.topics, t.shardIndex)
	if t.relay != 0 {
		e.relays.checkAt = e.clock.Now
	}
	e.topics.removeName(t)
}
