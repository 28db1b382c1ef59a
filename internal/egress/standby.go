package egress

import (
	"slices"

	"github.com/hivelane/hivelane/internal/link"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// standbyFeed is a topic's second feed, on another commit point. The first copy of a message is
// delivered. It is only a shortcut: the first feed still accounts for every message.
type standbyFeed struct {
	source *link.Peer
	feed   uint64
	// epoch is 0 until the feed has opened.
	epoch uint64
}

func (e *Egress) closeStandby(t *topic) {
	if source := t.standby.source; source != nil && source != t.source {
		source.Send(&wire.CloseFeed{Topic: e.borrowName(t)})
	}
	t.standby = standbyFeed{}
}

func (e *Egress) repairStandby(t *topic) {
	commitPoints := e.routes.GetRoute(t.shard).CommitPoints
	if source := t.standby.source; source != nil && source != t.source && !source.IsClosed() && slices.Contains(commitPoints, source.Info.ID) {
		return
	}
	e.closeStandby(t)
	for _, id := range commitPoints {
		if source := e.links.GetPeer(id); source != nil && t.source != nil && source != t.source && t.relay == nil {
			e.topics.feedSerial++
			t.standby = standbyFeed{source: source, feed: uint64(e.topics.feedSerial)<<32 | uint64(t.getSlot())}
			frame := wire.OpenFeed{Feed: t.standby.feed, Direct: true, Topic: e.borrowName(t)}
			source.Commit(frame.Append(source.Buffer(len(t.name))), stream.Immediate)
			return
		}
	}
}

func (table *topicTable) findStandby(feed uint64) *topic {
	slot := uint32(feed)
	if block := int(slot / topicsPerBlock); block < len(table.blocks) && feed != 0 {
		if t := &table.blocks[block][slot%topicsPerBlock]; t.standby.feed == feed {
			return t
		}
	}
	return nil
}

func (e *Egress) handleStandbyMessage(message *wire.FeedMessage) {
	if t := e.topics.findStandby(message.Feed); t != nil && t.isOpen && t.standby.epoch == t.head.Epoch && message.Sequence == t.head.Sequence+1 {
		e.sampleMessage(t, message.Content)
		e.distributeMessage(t, message.Content)
	}
}
