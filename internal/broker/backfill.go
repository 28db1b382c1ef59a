package broker

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxBackfillRequestBytes take well under a millisecond at either end. One request of minBackfillRequestBytes is
	// always in flight, so it must be small beside the live traffic of a broker without spare capacity.
	minBackfillRequestBytes = 4 << 10
	maxBackfillRequestBytes = 128 << 10
	// minCongestedBackfillBytes stay in flight during a congestion, which closes the window and slows live replication.
	minCongestedBackfillBytes = 64 << 10
	// maxBackfillBytesPerSecond costs about 40% of the broker's core. A loop that runs late may catch up
	// with maxBackfillBurst of that rate.
	maxBackfillBytesPerSecond = 256e6
	maxBackfillBurst          = 2 * time.Millisecond
	// maxBackfillShardCount shards are copied at a time, so that many brokers serve as sources.
	maxBackfillShardCount = 8
	// backfillRetryDelay spaces the attempts while a possible source is unreachable or lagging.
	backfillRetryDelay = 100 * time.Millisecond
	// maxReplyHoldDuration ends the wait of a replica that has stopped following the log.
	maxReplyHoldDuration = 2 * time.Second
)

// backfill copies the stored messages that a snapshot left out.
type backfill struct {
	// shards may have missing bytes that belong to no task. The first maxBackfillShardCount get tasks in turn.
	shards        []*shard
	turnCount     int
	tasks         []*backfillTask
	nextRequestAt time.Duration
	window        backfillWindow
	backoffs      map[wire.NodeID]sourceBackoff
}

// backfillTask copies the missing bytes in [startOffset, endOffset) of a shard, with at most one request in flight.
type backfillTask struct {
	shard                  *shard
	startOffset, endOffset uint64
	// source is set while request awaits its reply.
	source  link.Session
	request wire.BackfillRequest
	sentAt  time.Duration
	isProbe bool
	// heldReply awaits this replica's application of its purges, until heldUntil.
	heldReply *wire.BackfillReply
	heldUntil time.Duration
	members   []wire.Member
	// The members that were asked for request: those that lack all of it, and those that cannot tell yet.
	lacking, deferred []wire.NodeID
}

func (f *backfill) isRunning() bool { return len(f.shards)+len(f.tasks) > 0 }

func (t *backfillTask) isIdle() bool { return t.source == nil || t.source.IsClosed() }

// findMissingRange returns the newest range that the task has yet to copy. Its Length is 0 if there is none.
func (t *backfillTask) findMissingRange() wire.RetentionRange {
	s := t.shard
	offset, length := s.findMissingRange(t.endOffset)
	startOffset, endOffset := max(offset, t.startOffset), offset+uint64(length)
	if startOffset >= endOffset {
		return wire.RetentionRange{}
	}
	return wire.RetentionRange{Shard: s.id, Generation: s.generation, Offset: startOffset, Length: uint32(endOffset - startOffset)}
}

// needsBackfill is false for a destroyed replica, and for an archive that no member of this broker needs.
func (s *shard) needsBackfill() bool {
	return s.broker.shards[s.id] == s || (s.archive != nil && s.archive.isBackfillTarget())
}

// findMissingRange returns the newest missing range before endOffset.
func (s *shard) findMissingRange(endOffset uint64) (offset uint64, length int64) {
	if !s.needsBackfill() {
		return 0, 0
	}
	return s.state.FindMissingRange(endOffset)
}

func (b *Broker) requestBackfill(s *shard) {
	if f := &b.backfill; !f.isRunning() {
		f.window, f.backoffs = newBackfillWindow(), map[wire.NodeID]sourceBackoff{}
	}
	b.backfill.addShard(s)
}

func (f *backfill) addShard(s *shard) {
	if _, length := s.findMissingRange(math.MaxUint64); length > 0 && !s.isBackfilling {
		s.isBackfilling = true
		f.shards = append(f.shards, s)
	}
}

func (f *backfill) removeShard(s *shard) {
	s.isBackfilling = false
	f.shards = slices.DeleteFunc(f.shards, func(other *shard) bool { return other == s })
}

// removeTask lists the task's shard again if that still has missing bytes, which may now belong to no task.
func (f *backfill) removeTask(task *backfillTask) {
	f.tasks = slices.DeleteFunc(f.tasks, func(other *backfillTask) bool { return other == task })
	f.addShard(task.shard)
}

// selectTask returns an idle task or a new one of up to requestBytes. It returns nil if all missing bytes are requested.
func (f *backfill) selectTask(requestBytes int64) *backfillTask {
	if index := slices.IndexFunc(f.tasks, (*backfillTask).isIdle); index >= 0 {
		return f.tasks[index]
	}
	for len(f.shards) > 0 {
		f.turnCount++
		s, endOffset := f.shards[f.turnCount%min(len(f.shards), maxBackfillShardCount)], uint64(math.MaxUint64)
		for _, task := range f.tasks {
			if task.shard == s {
				endOffset = min(endOffset, task.startOffset)
			}
		}
		if offset, length := s.findMissingRange(endOffset); length > 0 {
			task := &backfillTask{shard: s, endOffset: offset + uint64(length)}
			task.startOffset = task.endOffset - uint64(min(length, requestBytes))
			f.tasks = append(f.tasks, task)
			return task
		}
		f.removeShard(s)
	}
	return nil
}

func (f *backfill) countInFlightBytes() (inFlightBytes int64) {
	for _, task := range f.tasks {
		if !task.isIdle() {
			inFlightBytes += int64(task.request.Length)
		}
	}
	return inFlightBytes
}

// measureSourceLoad returns the total age of the requests that source has yet to answer. A slow source has old
// requests, and so gets few new ones.
func (f *backfill) measureSourceLoad(source link.Session, now time.Duration) (load time.Duration) {
	for _, task := range f.tasks {
		if task.source == source {
			load += max(now-task.sentAt, 1)
		}
	}
	return load
}

// continueBackfill sends the requests that the window and the rate limit allow, and returns the next deadline.
func (b *Broker) continueBackfill() time.Duration {
	f, now := &b.backfill, b.clock.Now
	for _, task := range f.tasks {
		if task.heldReply != nil {
			b.storeReply(task, task.heldReply)
		}
	}
	for f.isRunning() {
		if now < f.nextRequestAt {
			return f.nextRequestAt
		}
		inFlightBytes := f.countInFlightBytes()
		requestBytes := f.window.selectRequestBytes(now, inFlightBytes, isBackfillProbing(b.clock))
		if inFlightBytes < minCongestedBackfillBytes && b.links.IsCongested() {
			requestBytes = max(requestBytes, minBackfillRequestBytes)
		}
		if requestBytes == 0 {
			break
		}
		task := f.selectTask(requestBytes)
		if task == nil {
			break
		}
		switch missing := task.findMissingRange(); {
		case missing.Length == 0:
			f.removeTask(task)
		case b.hasBackfillMemory(inFlightBytes) && b.advanceTask(task, missing):
			interval := time.Duration(missing.Length) * time.Second / maxBackfillBytesPerSecond
			f.nextRequestAt = max(f.nextRequestAt, now-maxBackfillBurst) + interval
		default:
			if !b.hasBackfillMemory(inFlightBytes) {
				task.shard.state.StartSecondPass()
				task.shard.requestErasure()
			}
			// The shard gives way to the others, and each has its turn again within the retry delay.
			f.removeShard(task.shard)
			f.removeTask(task)
			f.nextRequestAt = now + backfillRetryDelay/time.Duration(len(f.shards))
		}
	}
	return stream.Never
}

// advanceTask asks the least loaded member that may have the missing range. It returns false if it must wait.
func (b *Broker) advanceTask(task *backfillTask, missing wire.RetentionRange) bool {
	s := task.shard
	// A member that lacked the range may have copied it from one that has since left the record.
	members, isLost := s.listBackfillSources(), true
	if missing != task.request.RetentionRange || !slices.Equal(members, task.members) {
		task.request.RetentionRange, task.members, task.lacking, task.deferred = missing, members, nil, nil
	}
	task.source, task.heldReply = nil, nil
	var source link.Session
	lowestLoad, start := stream.Never, b.random.IntN(max(len(members), 1))
	trusted := members
	if s.archive == nil {
		trusted = s.listTrustedSources(members, missing.Offset, task.lacking)
	}
	for step := range members {
		member := members[(start+step)%len(members)]
		node := member.Node
		if node == b.self || slices.Contains(task.lacking, node) {
			continue
		}
		isLost = false
		backoff := b.backfill.getRemainingBackoff(node, b.clock.Now)
		if (backoff > 0 || b.isSourceQueueing(node)) && !b.hasLeastShare(int64(missing.Length)) {
			continue
		}
		if peer := b.links.GetPeer(node); peer != nil && !slices.Contains(task.deferred, node) && slices.Contains(trusted, member) {
			if load := b.backfill.measureSourceLoad(peer, b.clock.Now) + backoff; load < lowestLoad {
				source, lowestLoad = peer, load
			}
		}
	}
	if source != nil {
		distance := b.links.FindPeer(source.GetInfo().ID).GetRecentMinRoundTrip()
		b.backfill.window.recordDistance(b.clock.Now, distance)
		b.sendBackfillRequest(task, source)
		return true
	}
	// The catalog deletes a member only once it is dead or no backfill needs it.
	if isLost {
		if !s.state.HasLostMessages() {
			b.logger.Error("stored messages are lost", "shard", s.id, "offset", missing.Offset, "missing_bytes", s.state.CountMissingBytes())
		}
		s.state.AbandonRange(missing.Offset, int64(missing.Length))
	}
	return isLost
}

// listBackfillSources needs needsBackfill. An archive's sources have no member ID.
func (s *shard) listBackfillSources() (sources []wire.Member) {
	if s.archive == nil {
		return s.group.GetRecord().Members
	}
	for _, node := range s.broker.findCopy(s.id, s.generation).sources {
		sources = append(sources, wire.Member{Node: node})
	}
	return sources
}

func (b *Broker) sendBackfillRequest(task *backfillTask, source link.Session) {
	task.source, task.sentAt, task.isProbe = source, b.clock.Now, isBackfillProbing(b.clock)
	b.backfill.window.recordRequest(int64(task.request.Length))
	s := task.shard
	if s.archive != nil {
		s.archive.requestRange(source, task.request.RetentionRange)
		return
	}
	task.request = wire.BackfillRequest{RetentionRange: task.request.RetentionRange, PurgeCount: s.state.CountRemovals()}
	task.request.CanHoldReply = s.isLive()
	isSnapshotSource := source.GetInfo().ID == s.comparison.snapshotSource.Node && slices.Contains(task.members, s.comparison.snapshotSource)
	if !isSnapshotSource {
		task.request.Digest, task.request.RequiresDigest = s.comparison.latest, s.isLive()
	}
	source.Send(&task.request)
}

func (b *Broker) handleBackfillRequest(peer link.Session, body []byte) error {
	var request wire.BackfillRequest
	if err := request.Decode(body); err != nil {
		return err
	}
	reply := wire.BackfillReply{RetentionRange: request.RetentionRange, IsLagging: true}
	var source *topic.Shard
	if s := b.findShard(request.Shard, request.Generation); s != nil && !s.mayDifferFrom(&request) {
		// An expired range is not lost: the requester has yet to apply the entry that expired it.
		isApplyPending := request.Offset < s.state.GetStartOffset() || s.state.GetEndOffset() < request.Offset+uint64(request.Length)
		// The requester would serve the erased contents of a purge that it has not applied.
		reply.PurgeCount = s.state.CountRemovals()
		isPurgePending := request.PurgeCount < reply.PurgeCount && !request.CanHoldReply
		reply.IsLagging = (isApplyPending || isPurgePending) && !s.group.GetRecord().Fenced
		if !isPurgePending {
			source = &s.state
		}
	}
	sendBackfillReply(peer, &reply, source)
	return nil
}

// sendBackfillReply adds what source holds of the reply's range. source may be nil.
func sendBackfillReply(peer link.Session, reply *wire.BackfillReply, source *topic.Shard) {
	heldBytes := int64(0)
	if source != nil {
		reply.DataOffset, heldBytes = source.FindHeldRange(reply.Offset, min(int64(reply.Length), maxBackfillRequestBytes))
	}
	if heldBytes > 0 {
		reply.ZeroBytesBefore, reply.ZeroBytesAfter = source.CountAdjoiningZeros(reply.DataOffset, heldBytes)
	}
	buffer, start := reply.Begin(peer.Buffer(int(heldBytes)))
	if heldBytes > 0 {
		buffer, _ = source.AppendRaw(buffer, reply.DataOffset, int(heldBytes))
	}
	peer.Commit(wire.EndFrame(buffer, start), stream.Immediate)
}

func (b *Broker) handleBackfillReply(peer link.Session, body []byte) error {
	var reply wire.BackfillReply
	if err := reply.Decode(body); err != nil {
		return err
	}
	for _, task := range b.backfill.tasks {
		if task.source != peer || task.heldReply != nil || task.request.RetentionRange != reply.RetentionRange {
			continue
		}
		switch {
		case len(reply.Data) > 0:
			b.backfill.window.recordReply(b.clock.Now, b.clock.Now-task.sentAt, int64(len(reply.Data)), task.isProbe)
			b.recordSourceReply(task)
			task.heldUntil = b.clock.Now + maxReplyHoldDuration
			b.storeReply(task, &reply)
		case reply.IsLagging:
			task.source, task.deferred = nil, append(task.deferred, peer.GetInfo().ID)
		default:
			task.source, task.lacking = nil, append(task.lacking, peer.GetInfo().ID)
		}
	}
	return nil
}

// storeReply completes a task's request, unless the source has erased for a purge that this replica has yet to apply.
// Retention rules can advance more often than once per round trip, so another request would find the same.
func (b *Broker) storeReply(task *backfillTask, reply *wire.BackfillReply) {
	switch s := task.shard; {
	case !s.needsBackfill():
	case reply.PurgeCount <= s.state.CountRemovals():
		s.state.WriteRaw(reply.DataOffset, reply.Data, reply.ZeroBytesBefore, reply.ZeroBytesAfter)
		b.statistics.BackfilledBytes += uint64(len(reply.Data))
		if s.archive != nil {
			s.markCopyUnsaved(reply.DataOffset - reply.ZeroBytesBefore)
		}
	case b.clock.Now < task.heldUntil:
		if task.heldReply == nil {
			held := *reply
			held.Data, task.heldReply = slices.Clone(reply.Data), &held
		}
		return
	}
	task.source, task.heldReply = nil, nil
}
