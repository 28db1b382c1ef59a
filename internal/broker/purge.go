package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// erasureInterval leaves most of the loop to messages, and erases about 1 GB/s.
const erasureInterval = time.Millisecond

// erasure frees the memory of removed messages, one shard at a time.
type erasure struct {
	waiting    []*shard
	nextStepAt time.Duration
}

// purgeRequest waits until its command is applied here.
type purgeRequest struct {
	cookie uint64
	done   func(status wire.Status, result wire.PurgeResult)
}

// CountShards returns the number of shards in the cluster.
func (b *Broker) CountShards() int { return len(b.shards) }

// ListLedShards returns the shards that this broker leads.
func (b *Broker) ListLedShards() (ids []wire.ShardID) {
	for _, s := range b.shards {
		if s != nil && s.group.IsLeader() {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// ListReplicaShards returns the shards of which this broker has a replica.
func (b *Broker) ListReplicaShards() (ids []wire.ShardID) {
	for _, s := range b.shards {
		if s != nil {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// VisitUsage passes samples of what this broker's replica of a shard stores. It returns false if there is none.
func (b *Broker) VisitUsage(id wire.ShardID, visit func(sample topic.UsageSample)) bool {
	if b.shards[id] == nil {
		return false
	}
	b.shards[id].state.VisitMemoryUsage(visit)
	return true
}

// ProposePurge appends command to a shard that this broker leads. It calls done at
// most once: not if the entry is lost with the leadership.
func (b *Broker) ProposePurge(id wire.ShardID, command *wire.PurgeCommand, done func(status wire.Status, result wire.PurgeResult)) {
	s, status := b.shards[id], wire.StatusNotLeader
	// An inheritance would bring the retained messages back.
	if s != nil && !s.state.IsInheriting() {
		cookie := b.confirmations.drawCookie(b.clock.Now)
		s.pendingPurges = append(s.pendingPurges, purgeRequest{cookie: cookie, done: done})
		if status = s.propose(b.self, cookie, command.Append(nil), true); status != wire.StatusAcknowledged {
			s.pendingPurges = s.pendingPurges[:len(s.pendingPurges)-1]
		}
	}
	if status != wire.StatusAcknowledged {
		done(status, wire.PurgeResult{})
	}
}

func (s *shard) completePurge(entry *wire.Entry, status wire.Status, position wire.Position) {
	s.requestErasure()
	index := slices.IndexFunc(s.pendingPurges, func(request purgeRequest) bool { return request.cookie == entry.Cookie })
	if index >= 0 && entry.Origin == s.broker.self {
		request := s.pendingPurges[index]
		// The entries of the earlier requests were lost with a leadership.
		s.pendingPurges = slices.Delete(s.pendingPurges, 0, index+1)
		result := wire.ConvertToPurgeResult(position)
		result.Generation, result.Index = s.generation, s.group.GetCommitIndex()
		request.done(status, result)
	}
}

func (s *shard) requestErasure() {
	if !s.isErasing && s.state.NeedsErasure() {
		s.isErasing = true
		s.broker.erasure.waiting = append(s.broker.erasure.waiting, s)
	}
}

// continueErasure returns the next deadline.
func (b *Broker) continueErasure() time.Duration {
	e := &b.erasure
	if len(e.waiting) == 0 {
		return stream.Never
	}
	if b.clock.Now < e.nextStepAt {
		return e.nextStepAt
	}
	e.nextStepAt = b.clock.Now + erasureInterval
	// Shards share a step, since a retention rule gives each of them little work at a time.
	for budgetBytes := topic.ErasureStepBytes; budgetBytes > 0 && len(e.waiting) > 0; {
		s := e.waiting[0]
		budgetBytes = s.state.ContinueErasure(budgetBytes)
		if !s.state.NeedsErasure() {
			s.isErasing, e.waiting = false, e.waiting[1:]
		}
	}
	return e.nextStepAt
}
