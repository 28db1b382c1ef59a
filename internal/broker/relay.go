package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// chooseRelay returns the egress node to which a new feed of the topic is redirected, or nil.
func (s *shard) chooseRelay(tag uint32, requester link.Session) link.Session {
	b, entry := s.broker, s.broker.feeds.get(tag)
	if !entry.isHot {
		if int(entry.count) < b.config.RelayFanOut {
			return nil
		}
		entry.isHot = true
		s.keepOneFeedPerHost(tag)
	}
	return b.links.ChooseRelay(requester, func(yield func(link.Session) bool) {
		for _, f := range b.feeds.list(tag) {
			if !yield(f.peer) {
				return
			}
		}
	}, b.config.RelayFanOut)
}

// keepOneFeedPerHost redirects the feeds that were opened before the topic became hot to the first one
// of their host. They lose nothing, since egress opens a feed from its cursor.
func (s *shard) keepOneFeedPerHost(tag uint32) {
	self := s.broker.links.GetSelf()
	var kept []link.Session
	s.removeFeeds(tag, func(f feed) bool {
		info := f.peer.GetInfo()
		index := slices.IndexFunc(kept, func(relay link.Session) bool {
			return info.SharesMachineWith(relay.GetInfo()) && !relay.IsClosed()
		})
		if index < 0 || info.SharesMachineWith(&self) {
			kept = append(kept, f.peer)
			return false
		}
		f.sendRedirection(kept[index])
		return true
	})
}

func (f feed) sendRedirection(relay link.Session) {
	f.peer.Send(&wire.FeedClosed{Feed: f.id, Relay: relay.GetInfo().ID, RelayAddress: relay.GetInfo().Address})
}
