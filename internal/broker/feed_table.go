package broker

import (
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/peer/link"
)

const (
	feedPageSize = 1024
	// feedEntryBytes is a topic's part of a page and of the lists of tags. A page is never freed.
	feedEntryBytes  = 72
	inlineFeedCount = 4
)

// feed is one egress node's subscription to a topic.
type feed struct {
	peer link.Session
	id   uint64
}

// topicFeeds holds a topic's feeds. It fills one cache line, and has no pointer for the garbage collector to follow.
type topicFeeds struct {
	// These arrays have the feeds if count is at most inlineFeedCount. feedTable.longLists has them otherwise.
	ids         [inlineFeedCount]uint64
	peerIndexes [inlineFeedCount]uint32
	count       uint32
	// slot is that of the topic's record.
	slot uint32
	// listIndex is the topic's index in shard.feedTags.
	listIndex uint32
	// isHot is set once the topic has had Config.RelayFanOut feeds. Each host then gets one.
	isHot bool
}

var _ [64]byte = [unsafe.Sizeof(topicFeeds{})]byte{}

// feedTable finds a topic's feeds by the tag in its record, without a second hash lookup. Tag 0 is unused.
type feedTable struct {
	// pages holds slices, since indexing through a pointer to an array reads the array's first line.
	pages     [][]topicFeeds
	peers     sessionTable
	longLists map[uint32][]feed
	freeTags  []uint32
	lastTag   uint32
	// listed is the storage of list's result.
	listed [inlineFeedCount]feed
}

func (t *feedTable) get(tag uint32) *topicFeeds { return &t.pages[tag/feedPageSize][tag%feedPageSize] }

// list returns a topic's feeds until the next call. A caller that modifies them passes the result to store.
func (t *feedTable) list(tag uint32) []feed {
	entry := t.get(tag)
	if entry.count > inlineFeedCount {
		return t.longLists[tag]
	}
	feeds := t.listed[:entry.count]
	for index := range feeds {
		feeds[index].peer, feeds[index].id = t.peers.get(entry.peerIndexes[index]), entry.ids[index]
	}
	return feeds
}

// store replaces a topic's feeds.
func (t *feedTable) store(tag uint32, feeds []feed) {
	entry := t.get(tag)
	previous := *entry
	entry.count = uint32(len(feeds))
	if entry.count > inlineFeedCount {
		if t.longLists == nil {
			t.longLists = make(map[uint32][]feed)
		}
		t.longLists[tag] = feeds
	} else {
		for index, f := range feeds {
			entry.ids[index], entry.peerIndexes[index] = f.id, t.peers.acquire(f.peer)
		}
		delete(t.longLists, tag)
	}
	if previous.count <= inlineFeedCount {
		for _, index := range previous.peerIndexes[:previous.count] {
			t.peers.release(index)
		}
	}
}

// addTopic tags the record of a topic that has no feeds yet.
func (s *shard) addTopic(slot int) (tag uint32) {
	t := &s.broker.feeds
	if count := len(t.freeTags); count > 0 {
		tag, t.freeTags = t.freeTags[count-1], t.freeTags[:count-1]
	} else {
		t.lastTag++
		tag = t.lastTag
		if int(tag/feedPageSize) == len(t.pages) {
			t.pages = append(t.pages, make([]topicFeeds, feedPageSize))
			s.broker.memory.readerBytes += feedPageSize * feedEntryBytes
		}
	}
	*t.get(tag) = topicFeeds{slot: uint32(slot), listIndex: uint32(len(s.feedTags))}
	s.feedTags = append(s.feedTags, tag)
	s.state.SetTag(slot, tag)
	s.updateReaders()
	return tag
}

func (b *Broker) addFeed(tag uint32, added feed) {
	b.feeds.store(tag, append(b.feeds.list(tag), added))
	b.statistics.FeedCount++
}

// removeFeeds drops the topic's feeds that satisfy predicate, and the tag with the last of them.
func (s *shard) removeFeeds(tag uint32, predicate func(feed) bool) (isTagRemoved bool) {
	t := &s.broker.feeds
	entry, kept := t.get(tag), slices.DeleteFunc(t.list(tag), predicate)
	if removedCount := int(entry.count) - len(kept); removedCount > 0 {
		t.store(tag, kept)
		s.broker.statistics.FeedCount -= removedCount
	}
	if len(kept) > 0 {
		return false
	}
	if listedTag := s.feedTags[entry.listIndex]; listedTag != tag {
		invariant.Panicf("shard %d: feedTags[%d] is %d, expected %d", s.id, entry.listIndex, listedTag, tag)
	}
	movedTag := s.feedTags[len(s.feedTags)-1]
	s.feedTags[entry.listIndex], t.get(movedTag).listIndex = movedTag, entry.listIndex
	s.feedTags = s.feedTags[:len(s.feedTags)-1]
	s.state.SetTag(int(entry.slot), 0)
	t.freeTags = append(t.freeTags, tag)
	s.updateReaders()
	return true
}

func (s *shard) updateReaders() {
	s.group.SetHasReaders(len(s.feedTags) > 0 || len(s.awaited) > 0 || s.filterFeedCount > 0 || s.hasLocalProposers)
}
