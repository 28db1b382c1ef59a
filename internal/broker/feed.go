package broker

import (
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A feed starts with the backlog after the opener's cursor if that is within these limits.
	maxReplayCount = 1024
	maxReplayBytes = 128 << 10
)

// HandleMessage implements topic.Observer.
func (s *shard) HandleMessage(message *topic.Message) {
	b := s.broker
	b.statistics.MessageCount++
	b.backfill.window.liveBytes += int64(message.EndOffset - message.Offset)
	b.load.liveBytes += message.EndOffset - message.Offset
	if s.filterFeedCount > 0 {
		s.sendToFilters(message)
	}
	if message.Tag == 0 {
		return
	}
	feeds, hasSlowFeed := b.feeds.list(message.Tag), false
	for _, f := range feeds {
		f.send(message.Position.Sequence, message.Content)
		hasSlowFeed = hasSlowFeed || f.peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes
	}
	if hasSlowFeed {
		s.closeFeeds(message.Tag, func(f feed) bool { return f.peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes })
	}
}

// HandleTopicExpiry implements topic.Observer. It only happens if the refreshes could not commit.
func (s *shard) HandleTopicExpiry(tag uint32) { s.closeFeeds(tag, func(feed) bool { return true }) }

func (f feed) send(sequence uint64, content []byte) {
	frame := &wire.FeedMessage{Feed: f.id, Sequence: sequence, Content: content}
	f.peer.Commit(frame.Append(f.peer.Buffer(len(content))), stream.Immediate)
}

func (f feed) sendClosed() {
	frame := wire.FeedClosed{Feed: f.id}
	f.peer.Commit(frame.Append(f.peer.Buffer(0)), stream.Immediate)
}

// closeFeeds removes the topic's feeds that satisfy predicate and tells their egress nodes.
func (s *shard) closeFeeds(tag uint32, predicate func(feed) bool) {
	s.removeFeeds(tag, func(f feed) bool {
		isClosed := predicate(f)
		if isClosed {
			f.sendClosed()
		}
		return isClosed
	})
}

func (s *shard) closeAllFeeds() {
	s.closeFilterFeeds()
	for len(s.feedTags) > 0 {
		s.closeFeeds(s.feedTags[0], func(feed) bool { return true })
	}
}

func (b *Broker) handleOpenFeed(peer link.Session, body []byte) error {
	var request wire.OpenFeed
	if err := request.Decode(body); err != nil {
		return err
	}
	if err := checkTopicLength(request.Topic); err != nil {
		return err
	}
	s := b.dropFeed(peer, request.Topic)
	if s == nil || !s.canServeFeeds() || peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes/openBacklogDivisor {
		feed{peer: peer, id: request.Feed}.sendClosed()
		return nil
	}
	// This replica's head may be stale, which only starts the feed earlier. The record, however, must
	// outlive the retention window, in case the subscriber disconnects at once.
	info, found := s.state.Lookup(request.Topic)
	if found && s.getSpareLifetime(info) > b.sweep.refreshInterval {
		s.openFeed(peer, &request, info)
	} else {
		s.confirmFeed(peer, &request)
	}
	return nil
}

func (b *Broker) handleCloseFeed(peer link.Session, body []byte) error {
	var request wire.CloseFeed
	if err := request.Decode(body); err != nil {
		return err
	}
	b.dropFeed(peer, request.Topic)
	return nil
}

// dropFeed forgets a session's open or pending feed of a topic, and returns the topic's shard or nil.
func (b *Broker) dropFeed(peer link.Session, name []byte) *shard {
	s := b.shards[b.cluster.FindShard(name)]
	if s == nil {
		return nil
	}
	s.cancelConfirmation(peer, name)
	if info, _ := s.state.Lookup(name); info.Tag != 0 {
		s.removeFeeds(info.Tag, func(f feed) bool { return f.peer == peer || f.peer.IsClosed() })
	}
	return s
}

func (s *shard) openFeed(peer link.Session, request *wire.OpenFeed, info topic.Info) {
	b, tag := s.broker, info.Tag
	if tag == 0 {
		tag = s.addTopic(info.Slot)
	}
	opened := feed{peer: peer, id: request.Feed}
	if !request.Direct {
		if relay := s.chooseRelay(tag, peer); relay != nil {
			opened.sendRedirection(relay)
			return
		}
	}
	b.addFeed(tag, opened)

	backlog := s.readShortBacklog(request, info.Head)
	frame := wire.FeedOpened{Feed: request.Feed, Cursor: info.Head, Head: info.Head}
	frame.Cursor.Sequence -= uint64(len(backlog))
	peer.Commit(frame.Append(peer.Buffer(0)), stream.Immediate)
	for index, content := range backlog {
		opened.send(frame.Cursor.Sequence+uint64(index)+1, content)
	}
}

// readShortBacklog returns all messages from the request's cursor to head, or none.
func (s *shard) readShortBacklog(request *wire.OpenFeed, head wire.Position) [][]byte {
	count := head.Sequence - request.After.Sequence
	if request.After.Epoch != head.Epoch || !request.After.Before(head) || count > maxReplayCount {
		return nil
	}
	result := s.broker.readTopic(&s.state, request.Topic, request.After, maxReplayBytes, false)
	if result.Gap != wire.GapNone || uint64(len(result.Contents)) != count {
		return nil
	}
	return result.Contents
}
