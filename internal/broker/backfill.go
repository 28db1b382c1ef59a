package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// backfillRequestBytes take well under a millisecond at either end.
	backfillRequestBytes = 128 << 10
	// maxBackfillTaskCount shards are copied at a time, each from a source of its own choice.
	maxBackfillTaskCount = 8
	// backfillRetryDelay spaces the attempts while a possible source is unreachable or lagging.
	backfillRetryDelay = 100 * time.Millisecond
)

// backfill copies the retained messages that a snapshot left out.
type backfill struct {
	waiting       []*shard
	tasks         []*backfillTask
	nextRequestAt time.Duration
	pace          backfillPace
	host          hostBackfills
}

// backfillTask has at most one request in flight.
type backfillTask struct {
	shard *shard
	// source is set while request awaits its reply.
	source  link.Session
	request wire.BackfillRequest
	sentAt  time.Duration
	members []wire.Member
	// The members that were asked for request: those that lack all of it, and those that cannot tell yet.
	lacking, deferred []wire.NodeID
}

func (b *Broker) requestBackfill(s *shard) {
	if !s.isBackfilling && s.state.MissingBytes() > 0 {
		if len(b.backfill.waiting)+len(b.backfill.tasks) == 0 {
			b.backfill.pace = newBackfillPace()
		}
		s.isBackfilling = true
		b.backfill.pace.totalBytes += s.state.MissingBytes()
		b.backfill.waiting = append(b.backfill.waiting, s)
	}
}

func (b *Broker) continueBackfill() time.Duration {
	f := &b.backfill
	b.setBackfillActivity(len(f.waiting)+len(f.tasks) > 0)
	if !f.host.isActive {
		return stream.Never
	}
	if b.clock.Now < f.nextRequestAt {
		return f.nextRequestAt
	}
	f.nextRequestAt = b.clock.Now + minBackfillInterval
	for len(f.tasks) < maxBackfillTaskCount && len(f.waiting) > 0 {
		f.tasks, f.waiting = append(f.tasks, &backfillTask{shard: f.waiting[0]}), f.waiting[1:]
	}
	index := slices.IndexFunc(f.tasks, func(task *backfillTask) bool { return task.source == nil || task.source.IsClosed() })
	if index < 0 {
		return f.nextRequestAt
	}
	task := f.tasks[index]
	f.tasks = slices.Delete(f.tasks, index, index+1)
	s := task.shard
	switch {
	case b.shards[s.id] != s || s.state.MissingBytes() == 0:
		s.isBackfilling = false
	case b.hasBackfillMemory() && b.advanceTask(task):
		f.tasks = append(f.tasks, task)
		if task.source != nil {
			f.nextRequestAt = b.clock.Now + f.host.stretchInterval(f.pace.getInterval(task.request.Length, b.pool.UsedBytes()))
		}
	default:
		// The shard gives way to the others, and each has its turn again within the retry delay.
		f.waiting = append(f.waiting, s)
		f.nextRequestAt += backfillRetryDelay / time.Duration(len(f.waiting)+len(f.tasks))
	}
	return f.nextRequestAt
}

// advanceTask asks the next member for the newest missing bytes. It returns false if it must wait.
func (b *Broker) advanceTask(task *backfillTask) bool {
	s := task.shard
	offset, length := s.state.NextMissingRange()
	requestBytes := min(length, backfillRequestBytes)
	missing := wire.RetentionRange{Shard: s.id, Generation: s.generation, Offset: offset + uint64(length-requestBytes), Length: uint32(requestBytes)}
	// A member that lacked the range may have copied it from one that has since left the record.
	members, isLost := s.group.GetRecord().Members, true
	if missing != task.request.RetentionRange || !slices.Equal(members, task.members) {
		task.request.RetentionRange, task.members, task.lacking, task.deferred = missing, members, nil, nil
	}
	task.source = nil
	start := b.random.IntN(len(members))
	for step := range members {
		node := members[(start+step)%len(members)].Node
		if node == b.self || slices.Contains(task.lacking, node) {
			continue
		}
		isLost = false
		if peer := b.links.GetPeer(node); peer != nil && !slices.Contains(task.deferred, node) {
			task.source, task.sentAt, task.request.PurgeCount = peer, b.clock.Now, s.state.CountPurges()
			peer.Send(&task.request)
			return true
		}
	}
	// The catalog deletes a member only once it is dead or no backfill needs it.
	if isLost {
		b.logger.Error("retained messages are lost", "shard", s.id, "offset", missing.Offset, "length_bytes", missing.Length)
		s.state.AbandonRange(missing.Offset, requestBytes)
	}
	return isLost
}

func (b *Broker) handleBackfillRequest(peer link.Session, body []byte) error {
	var request wire.BackfillRequest
	if err := request.Decode(body); err != nil {
		return err
	}
	reply := wire.BackfillReply{RetentionRange: request.RetentionRange, IsLagging: true}
	s, heldBytes := b.findShard(request.Shard, request.Generation), int64(0)
	if s != nil {
		// An expired range is not lost: the requester has yet to apply the entry that expired it.
		isApplyPending := request.Offset < s.state.StartOffset() || s.state.EndOffset() < request.Offset+uint64(request.Length)
		// The requester would serve the erased contents of a purge that it has not applied.
		isPurgePending := request.PurgeCount < s.state.CountPurges()
		reply.IsLagging = (isApplyPending || isPurgePending) && !s.group.GetRecord().Fenced
		if !isPurgePending {
			reply.DataOffset, heldBytes = s.state.FindHeldRange(request.Offset, min(int64(request.Length), backfillRequestBytes))
		}
	}
	buffer, start := reply.Begin(peer.Buffer(int(heldBytes)))
	if heldBytes > 0 {
		buffer, _ = s.state.AppendRaw(buffer, reply.DataOffset, int(heldBytes))
	}
	peer.Commit(wire.EndFrame(buffer, start), stream.Immediate)
	return nil
}

func (b *Broker) handleBackfillReply(peer link.Session, body []byte) error {
	var reply wire.BackfillReply
	if err := reply.Decode(body); err != nil {
		return err
	}
	for _, task := range b.backfill.tasks {
		if task.source != peer || task.request.RetentionRange != reply.RetentionRange {
			continue
		}
		task.source = nil
		b.backfill.pace.recordRoundTrip(peer.GetInfo().ID, len(reply.Data), b.clock.Now-task.sentAt)
		switch {
		case b.shards[task.shard.id] != task.shard:
		case len(reply.Data) > 0:
			task.shard.state.WriteRaw(reply.DataOffset, reply.Data)
			b.statistics.BackfilledBytes += uint64(len(reply.Data))
		case reply.IsLagging:
			task.deferred = append(task.deferred, peer.GetInfo().ID)
		default:
			task.lacking = append(task.lacking, peer.GetInfo().ID)
		}
	}
	return nil
}
