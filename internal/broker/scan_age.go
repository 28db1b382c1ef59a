package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// computeStoredAge returns the wire.ScanResult.DeferredAge for a group's scan of one topic, which has a match. The
// group gives a failed message up by its age, and the timestamp includes downtime that the window does not count.
func (b *Broker) computeStoredAge(state *topic.Shard, matches *scanMatches) time.Duration {
	id, generation := matches.span.Shard, matches.span.Generation
	if archived := b.findStoppedArchive(id, generation); archived != nil {
		return state.ComputeArchivedAge(matches.firstOffset, archived.getAge()+archived.missedLogTime)
	}
	// The log time of a replica that is not live can be far behind.
	s := b.findShard(id, generation)
	if s == nil || !s.isLive() {
		return 0
	}
	var first wire.FilterMessage
	_, body, _, _ := wire.SplitFrame(matches.frames, wire.MaxPeerBodyBytes)
	_ = first.Decode(body) // This broker has encoded it.
	age, isKnown := state.ComputeWindowAge(first.Topic, matches.firstOffset, s.group.GetLogTime())
	if !isKnown || age.Microseconds() >= b.clock.UnixMicro-wire.ReadTimestamp(first.Content) {
		return 0
	}
	return age
}
