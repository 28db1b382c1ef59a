package broker

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxFetchBytes keeps one read short enough not to delay live messages.
const maxFetchBytes = 256 << 10

func checkTopicLength(name []byte) error {
	if len(name) == 0 || len(name) > wire.MaxTopicBytes {
		return fmt.Errorf("%w topic name: length is %d bytes, expected 1 to %d", wire.ErrMalformed, len(name), wire.MaxTopicBytes)
	}
	return nil
}

// readTopic returns contents that are valid until the next call on any shard's state.
func (b *Broker) readTopic(state *topic.Shard, name []byte, after wire.Position, maxBytes int, acceptLoss bool) topic.ReadResult {
	result := state.Read(name, after, maxBytes, acceptLoss, b.contents[:0])
	if cap(result.Contents) > cap(b.contents) {
		b.contents = result.Contents
	}
	return result
}

func (b *Broker) handleFetch(peer link.Session, body []byte) error {
	var request wire.Fetch
	if err := request.Decode(body); err != nil {
		return err
	}
	if err := checkTopicLength(request.Topic); err != nil {
		return err
	}
	b.statistics.FetchCount++
	b.answerFetch(peer, &request, false)
	return nil
}

// answerFetch serves a read. isConfirmed means that a quorum confirmed the head after the request.
func (b *Broker) answerFetch(peer link.Session, request *wire.Fetch, isConfirmed bool) {
	if peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes/readBacklogDivisor {
		sendFetchStatus(peer, request, wire.FetchUnavailable)
		return
	}
	id, generation := b.cluster.FindShard(request.Topic), wire.GetGeneration(request.After)
	s, maxBytes := b.shards[id], min(int(request.MaxBytes), maxFetchBytes)
	isOfEarlierGeneration := !request.After.IsZero() && (s == nil || generation < s.generation)
	// After a restart, the current generation knows whether the reader needs an archive.
	hasMissedNothing := isOfEarlierGeneration && s != nil && !s.state.IsInheriting() &&
		s.state.ExplainTopicGap(request.Topic, request.After) == wire.GapRestart
	isOfEarlierGeneration = isOfEarlierGeneration && !hasMissedNothing
	request.AcceptLoss = request.AcceptLoss || (isOfEarlierGeneration && b.hasAllArchives(id))
	if isOfEarlierGeneration && b.mayLoadMessages(id, generation) {
		sendFetchStatus(peer, request, wire.FetchUnavailable)
		return
	}
	if archived := b.findState(id, generation); archived != nil && isOfEarlierGeneration {
		result := b.readTopic(archived, request.Topic, request.After, maxBytes, request.AcceptLoss)
		if advancesReader(archived, &result) {
			b.sendFetchResult(peer, request, &result)
			return
		}
	}
	switch {
	case !isOfEarlierGeneration || !request.AcceptLoss:
	case request.After == wire.BeforeLatestArchived:
		if result := b.readLatestArchived(id, request.Topic); len(result.Contents) > 0 {
			b.sendFetchResult(peer, request, &result)
			return
		}
	default:
		for _, archived := range b.listLaterArchives(id, generation) {
			result := b.readTopic(&archived.state, request.Topic, request.After, maxBytes, true)
			if advancesReader(&archived.state, &result) && (len(result.Contents) > 0 || generation != wire.FirstGeneration) {
				b.sendFetchResult(peer, request, &result)
				return
			}
		}
	}
	if s == nil || !s.group.HasState() || isOfEarlierGeneration && !request.AcceptLoss {
		sendFetchStatus(peer, request, wire.FetchNotHere)
		return
	}
	// The gateway's route is older than the re-creation. With the current one, it starts in the archives.
	if request.After.IsZero() && s.hasArchives() {
		sendFetchStatus(peer, request, wire.FetchUnavailable)
		return
	}
	if s.lacksPurgeOf(request.Topic) || (isOfEarlierGeneration && s.state.AwaitsRestartHistory()) {
		sendFetchStatus(peer, request, wire.FetchUnavailable)
		return
	}
	// Only the backfill can declare a message lost: it asks members that the egress node cannot reach.
	acceptLoss := request.AcceptLoss && s.state.CountMissingBytes() == 0
	if endOffset := s.listOverdueRanges().findEndOffset(request.Topic); endOffset > 0 && s.state.StartsReadBefore(request.Topic, request.After, acceptLoss, endOffset) {
		sendFetchStatus(peer, request, wire.FetchUnavailable)
		return
	}
	result := b.readTopic(&s.state, request.Topic, request.After, maxBytes, acceptLoss)
	switch {
	case result.Status == topic.ReadMissing && request.AcceptLoss:
		sendFetchStatus(peer, request, wire.FetchUnavailable)
	case result.Status == topic.ReadServed:
		b.sendFetchResult(peer, request, &result)
	case result.Status == topic.ReadMissing:
		sendFetchStatus(peer, request, wire.FetchNotHere)
	case isConfirmed:
		sendFetchStatus(peer, request, wire.FetchBeyondHead)
	case s.group.GetLeader().ID == 0 || request.After.IsZero():
		sendFetchStatus(peer, request, wire.FetchUnavailable)
	default:
		s.confirmFetch(peer, request)
	}
}

// advancesReader reports whether the result of an archive is worth sending. A stopped one also reports its expired or
// purged messages, which the gap to the next generation would call lost.
func advancesReader(archived *topic.Shard, result *topic.ReadResult) bool {
	isRemoved := result.Gap == wire.GapExpired || result.Gap == wire.GapPurged
	return len(result.Contents) > 0 || (isRemoved && archived.IsStopped())
}

// readLatestArchived has no contents if the topic's newest archived message is no longer stored.
func (b *Broker) readLatestArchived(id wire.ShardID, name []byte) topic.ReadResult {
	for _, archived := range slices.Backward(b.archives[id]) {
		if info, found := archived.state.Lookup(name); found && info.Head.Sequence > 0 {
			info.Head.Sequence--
			return b.readTopic(&archived.state, name, info.Head, 1, false)
		}
	}
	return topic.ReadResult{}
}

func sendFetchStatus(peer link.Session, request *wire.Fetch, status wire.FetchStatus) {
	frame := wire.FetchResult{Request: request.Request, Status: status}
	peer.Commit(wire.EndFrame(frame.BeginWithType(peer.Buffer(0), request.GetResultType())), stream.Immediate)
}

func (b *Broker) sendFetchResult(peer link.Session, request *wire.Fetch, result *topic.ReadResult) {
	status := wire.FetchServed
	if request.End.Generation != 0 {
		state := b.findState(b.cluster.FindShard(request.Topic), wire.GetGeneration(result.Cursor))
		status = state.LimitToSuccessors(request, result)
	}
	size := 0
	for _, content := range result.Contents {
		size += 4 + len(content)
	}
	frame := wire.FetchResult{Request: request.Request, Status: status, Gap: result.Gap, Cursor: result.Cursor}
	buffer, start := frame.BeginWithType(peer.Buffer(size), request.GetResultType())
	for _, content := range result.Contents {
		buffer = wire.AppendBytes32(buffer, content)
	}
	peer.Commit(wire.EndFrame(buffer, start), stream.Immediate)
}
