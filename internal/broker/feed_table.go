package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/peer/link"
)

const (
	feedPageSize = 1024
	// feedEntryBytes is a topic's part of a feedPage and of the lists of tags. A page is never freed.
	feedEntryBytes = 96
)

// feed is one egress node's subscription to a topic.
type feed struct {
	peer link.Session
	id   uint64
}

// topicFeeds holds a topic's feeds. It fills one cache line, so that a delivery to one or two egress
// nodes costs one miss.
type topicFeeds struct {
	feeds  []feed
	inline [2]feed
	// listIndex is the topic's index in shard.feedTags.
	listIndex uint32
	// isHot is set once the topic has had Config.RelayFanOut feeds. Each host then gets one.
	isHot bool
}

// feedPage holds slices, since indexing through a pointer to an array reads the array's first line.
type feedPage struct {
	topics []topicFeeds
	names  []string
}

// feedTable finds a topic's feeds by the tag in its record, without a second hash lookup. Its pages
// never move, because topicFeeds.feeds points into them. Tag 0 is unused.
type feedTable struct {
	pages    []feedPage
	freeTags []uint32
	lastTag  uint32
}

func (t *feedTable) get(tag uint32) *topicFeeds {
	return &t.pages[tag/feedPageSize].topics[tag%feedPageSize]
}

func (t *feedTable) getName(tag uint32) string {
	return t.pages[tag/feedPageSize].names[tag%feedPageSize]
}

// addTopic tags the record of a topic that has no feeds yet.
func (s *shard) addTopic(name []byte) (tag uint32) {
	t := &s.broker.feeds
	if count := len(t.freeTags); count > 0 {
		tag, t.freeTags = t.freeTags[count-1], t.freeTags[:count-1]
	} else {
		t.lastTag++
		tag = t.lastTag
		if int(tag/feedPageSize) == len(t.pages) {
			t.pages = append(t.pages, feedPage{make([]topicFeeds, feedPageSize), make([]string, feedPageSize)})
			s.broker.memory.readerBytes += feedPageSize * feedEntryBytes
		}
	}
	t.pages[tag/feedPageSize].names[tag%feedPageSize] = string(name)
	s.broker.memory.readerBytes += int64(len(name))
	entry := t.get(tag)
	entry.feeds, entry.listIndex = entry.inline[:0], uint32(len(s.feedTags))
	s.feedTags = append(s.feedTags, tag)
	s.state.SetTag(name, tag)
	s.updateReaders()
	return tag
}

// removeFeeds drops the topic's feeds that satisfy predicate, and the tag with the last of them.
func (s *shard) removeFeeds(tag uint32, predicate func(feed) bool) (isTagRemoved bool) {
	t := &s.broker.feeds
	entry := t.get(tag)
	previousCount := len(entry.feeds)
	entry.feeds = slices.DeleteFunc(entry.feeds, predicate)
	s.broker.statistics.FeedCount -= previousCount - len(entry.feeds)
	if len(entry.feeds) > 0 {
		return false
	}
	if listedTag := s.feedTags[entry.listIndex]; listedTag != tag {
		invariant.Panicf("shard %d: feedTags[%d] is %d, expected %d", s.id, entry.listIndex, listedTag, tag)
	}
	movedTag := s.feedTags[len(s.feedTags)-1]
	s.feedTags[entry.listIndex], t.get(movedTag).listIndex = movedTag, entry.listIndex
	s.feedTags = s.feedTags[:len(s.feedTags)-1]
	s.state.SetTag([]byte(t.getName(tag)), 0)
	s.broker.memory.releaseReaderBytes(int64(len(t.getName(tag))))
	*entry, t.pages[tag/feedPageSize].names[tag%feedPageSize] = topicFeeds{}, ""
	t.freeTags = append(t.freeTags, tag)
	s.updateReaders()
	return true
}

func (s *shard) updateReaders() {
	s.group.SetHasReaders(len(s.feedTags) > 0 || len(s.awaited) > 0 || s.filterFeedCount > 0 || s.hasLocalProposers)
}
