package group

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// HandlePurged takes the body of a wire.Purged. Each strand that may hold a purged message drops its queue, recalls its
// deliveries and reads its topic again, which finds the gap. The results of running calls still count.
func (t *Groups) HandlePurged(_ link.Session, body []byte) error {
	var purged wire.Purged
	if err := purged.Decode(body); err != nil || int(purged.Shard) >= t.shardCount {
		return err
	}
	// The shard omits such a dead letter but acknowledges it, so the notification would follow.
	for o, message := range t.givenUpCopies {
		if isPurged(message, &purged) {
			o.finish(nil)
		}
	}
	// A purge has a frame for each replica of each shard, so the visits of the members are batched.
	if len(t.purges) == 0 {
		t.schedule(0, t.applyPurges)
	}
	purged.Filter = slices.Clone(purged.Filter)
	t.purges = append(t.purges, purged)
	return nil
}

func (t *Groups) applyPurges() {
	purges := t.purges
	t.purges = nil
	for _, m := range t.listMembers() {
		m.erasePurgedCopies(purges)
	}
	for _, id := range slices.Sorted(maps.Keys(t.links)) {
		for a := range t.links[id].listAttachments {
			for index := 0; index < len(purges) && a.member.topicStrandCount > 0; index++ {
				a.applyPurge(&purges[index])
			}
		}
	}
}

func (a *attachment) applyPurge(purged *wire.Purged) {
	o, m := a.shards[purged.Shard], a.member
	if o == nil || len(o.strands) == 0 || m.state >= memberClosed {
		return
	}
	if !filter.Overlap([]byte(m.request.Filter), purged.Filter) {
		return
	}
	for _, s := range slices.Clone(o.strands) {
		if s.state == strandActive && s.mayHoldPurged(purged) {
			s.setState(strandRewinding)
			s.continueIfIdle()
		}
	}
}

// mayHoldPurged knows the strand's topic only from its queue.
func (s *strand) mayHoldPurged(purged *wire.Purged) bool {
	if s.queue != nil {
		topic, _ := s.queue.getHeadData()
		if !filter.Match(purged.Filter, topic) {
			return false
		}
		if s.queue.getHead().end.Compare(purged.End) <= 0 {
			return true
		}
	}
	canRecall := s.inFlightCount > 0 && !s.member.request.LacksRecall
	return canRecall && s.member.getDelivery(s.oldestSequence).end.Compare(purged.End) <= 0
}
