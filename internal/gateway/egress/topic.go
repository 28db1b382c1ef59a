package egress

import (
	"unique"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// hotSubscriptionCount is the fan-out from which a topic is delivered by sweeps.
	hotSubscriptionCount = stream.MaxInlineFanOut + 1
	topicsPerBlock       = 256
)

// topic is the state of one feed. It fills four cache lines, in the order in which a message needs them.
type topic struct {
	// feed names the latest OpenFeed: a serial number above the topic's slot. The serial number is 0 without a source.
	feed uint64
	// sourceSequence is the feed's last message. It is below head.Sequence while the source lags.
	sourceSequence uint64
	// head is the latest position that a feed has reached, or zero. It never moves back.
	head          wire.Position
	subscriptions []*Subscription
	laggingCount  int32
	isOpen        bool
	// isLeaderless is set while the topic has no feed and its shard no leader, so that only fetches help.
	isLeaderless bool
	isSweeping   bool
	// needsAnotherSweep is set if the head moved after the current sweep began.
	needsAnotherSweep bool
	// inlinePointers backs subscriptions in the usual case of a driver and a rider.
	inlinePointers [2]*Subscription
	// history is nil unless the topic is hot or has lagging subscriptions.
	history *history
	relay   *relayState
	// source is a handle, which has half the size of the interface. It is zero without a feed.
	source unique.Handle[link.Session]

	// announcedSequence is the source's head when the feed opened. A backlog leads up to it.
	announcedSequence uint64
	shard             wire.ShardID
	shardIndex        int32
	// sweepCount is the number of subscriptions that the current sweep has not visited.
	sweepCount int32
	// referenceCount counts the name, the sweep, the fetches and the relay entry, which keep the slot in use.
	referenceCount int32

	// inlineSubscriptions holds the first subscriptions, which saves a cache miss and a page walk for each.
	inlineSubscriptions [2]Subscription
	// name is empty once the topic is closed.
	name string
}

func (t *topic) getSlot() uint32 { return uint32(t.feed) }

// getSource returns the session on which the feed was opened, or nil.
func (t *topic) getSource() link.Session {
	if t.source == (unique.Handle[link.Session]{}) {
		return nil
	}
	return t.source.Value()
}

func (t *topic) isHot() bool { return len(t.subscriptions) >= hotSubscriptionCount }

func (t *topic) allocateSubscription() *Subscription {
	for index := range t.inlineSubscriptions {
		if t.inlineSubscriptions[index].subscriber == nil {
			return &t.inlineSubscriptions[index]
		}
	}
	return new(Subscription)
}

// getNewestPosition returns the latest position that is known to be committed.
func (t *topic) getNewestPosition() wire.Position {
	return wire.Position{Epoch: t.head.Epoch, Sequence: max(t.head.Sequence, t.announcedSequence)}
}

// topicTable allocates topics in blocks, so that a feed's ID leads to its topic with one cache miss
// and no hash, and so that the garbage collector sees few objects.
type topicTable struct {
	// blocks holds slices, since indexing through a pointer to an array reads the array's first line.
	blocks     [][]topic
	freeSlots  []uint32
	byName     map[string]*topic
	feedSerial uint32
}

func newTopicTable() topicTable { return topicTable{byName: make(map[string]*topic)} }

// findSlot returns nil for a slot that was never allocated. It does not read the topic.
func (table *topicTable) findSlot(slot uint32) *topic {
	if block := int(slot / topicsPerBlock); block < len(table.blocks) {
		return &table.blocks[block][slot%topicsPerBlock]
	}
	return nil
}

// findFeed returns nil if the feed has been closed or replaced.
func (table *topicTable) findFeed(feed uint64) *topic {
	if t := table.findSlot(uint32(feed)); t != nil && t.feed == feed && feed != uint64(uint32(feed)) {
		return t
	}
	return nil
}

func (table *topicTable) assignFeed(t *topic) {
	table.feedSerial = max(table.feedSerial+1, 1)
	t.feed = uint64(table.feedSerial)<<32 | uint64(t.getSlot())
}

func (table *topicTable) allocate(name string) *topic {
	if len(table.freeSlots) == 0 {
		table.blocks = append(table.blocks, make([]topic, topicsPerBlock))
		for index := range topicsPerBlock {
			table.freeSlots = append(table.freeSlots, uint32(len(table.blocks)*topicsPerBlock-1-index))
		}
	}
	slot := table.freeSlots[len(table.freeSlots)-1]
	table.freeSlots = table.freeSlots[:len(table.freeSlots)-1]
	t := &table.blocks[slot/topicsPerBlock][slot%topicsPerBlock]
	t.name, t.feed, t.subscriptions, t.referenceCount = name, uint64(slot), t.inlinePointers[:0], 1
	table.byName[name] = t
	return t
}

func (table *topicTable) releaseReference(t *topic) {
	if t.referenceCount <= 0 {
		invariant.Panicf("topic %q is released with referenceCount=%d", t.name, t.referenceCount)
	}
	t.referenceCount--
	if t.referenceCount == 0 {
		table.freeSlots = append(table.freeSlots, t.getSlot())
		*t = topic{}
	}
}

func (e *Egress) createTopic(name []byte) *topic {
	t := e.topics.allocate(string(name))
	t.shard = e.routes.FindShard(name)
	shard := &e.sources.shards[t.shard]
	t.shardIndex, t.isLeaderless = int32(len(shard.topics)), shard.isLeaderless
	shard.topics = append(shard.topics, t)
	return t
}

func (e *Egress) closeTopicIfUnused(t *topic) {
	if len(t.subscriptions) > 0 || t.hasChildren() || t.name == "" {
		return
	}
	e.closeFeed(t)
	shard := &e.sources.shards[t.shard]
	shard.topics[len(shard.topics)-1].shardIndex = t.shardIndex
	shard.topics = removeBySwap(shard.topics, t.shardIndex)
	delete(e.topics.byName, t.name)
	t.name = ""
	if t.relay != nil {
		e.relays.checkAt = e.clock.Now
	}
	e.topics.releaseReference(t)
}
