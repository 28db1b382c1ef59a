package node

import (
	"context"
	"encoding/hex"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// backlogMeasurement adds up one consumer's backlog, a shard at a time.
type backlogMeasurement struct {
	consumer *admin.Consumer
	// cursorKey names the record with the consumer's cursor.
	cursorKey string
	// redeliveryKey and deadLetterTopic are a group's.
	redeliveryKey   string
	deadLetterTopic []byte
	// progress replaces it for a group with a coordinator, and for the shards that it has of a checkpoint.
	progress admin.ProgressSummary
	// deadLetters counts those of peer protocol 5, which are messages. The shard stores the others.
	pending, deadLetters topic.BacklogQuery
}

func newBacklogMeasurement(consumer *admin.Consumer, queries *filter.Trie[*topic.BacklogQuery]) *backlogMeasurement {
	m := &backlogMeasurement{consumer: consumer, cursorKey: wire.GroupLeasePrefix + consumer.ID}
	queries.Add(consumer.Filter, &m.pending)
	if consumer.Type == admin.ConsumerCheckpoint {
		id, _ := hex.DecodeString(consumer.ID) // A malformed ID names no record.
		m.cursorKey = wire.CheckpointPrefix + string(id)
		return m
	}
	deadLetterTopic := wire.FormatDeadLetterTopic(consumer.Name)
	m.redeliveryKey, m.deadLetterTopic = wire.GroupRedeliveryPrefix+consumer.ID, []byte(deadLetterTopic)
	deadLetterFilter := deadLetterTopic + "/" + consumer.Filter
	queries.Add(deadLetterFilter, &m.deadLetters)
	if !filter.Match([]byte(deadLetterFilter), []byte(deadLetterTopic)) {
		queries.Add(deadLetterTopic, &m.deadLetters)
	}
	return m
}

// startShard reads the cursors in state, for a measurement of the messages of generation, which may be an archived one.
func (m *backlogMeasurement) startShard(id wire.ShardID, state *topic.Shard, generation wire.Generation) {
	convertToOffset := func(cursor wire.ShardCursor) uint64 {
		switch {
		case cursor.Generation < generation:
			return 0
		case cursor.Generation > generation:
			return math.MaxUint64
		}
		return cursor.Offset
	}
	if m.consumer.Type == admin.ConsumerCheckpoint {
		// A shard without a cursor has lost it, or belongs to a partition that the checkpoint's subscribers do not read.
		m.pending = topic.BacklogQuery{}
		if !state.IsRecreated() || !m.consumer.CursorShards.Contains(id) {
			m.pending.Offset = math.MaxUint64
		}
		for span := range wire.Spans(state.GetRecordValue(m.cursorKey)).All() {
			m.pending.Offset = convertToOffset(span.GetEnd())
		}
		if summary, found := m.progress.FindShard(id); found {
			m.pending.Offset = convertToOffset(summary.Cursor)
		}
		return
	}
	m.pending = topic.BacklogQuery{GroupID: m.consumer.ID, DeadLetterTopic: m.deadLetterTopic}
	if m.progress == nil {
		m.pending.Offset = convertToOffset(m.findLeaseCursor(state))
	} else {
		summary, _ := m.progress.FindShard(id)
		m.pending.Offset = convertToOffset(summary.Cursor)
		if len(summary.Topics) > 0 {
			m.pending.TopicOffsets = make(map[wire.TopicKey]uint64)
		}
		for key, cursor := range summary.Topics {
			m.pending.TopicOffsets[key] = convertToOffset(cursor)
		}
		if len(summary.Digests) > 0 {
			m.pending.FinishedDigests = make(map[uint64]bool, len(summary.Digests))
		}
		for _, digest := range summary.Digests {
			m.pending.FinishedDigests[digest] = true
		}
	}
	redelivered := wire.NewReader(state.GetRecordValue(m.redeliveryKey))
	offset := convertToOffset(wire.ConvertToShardCursor(redelivered.ReadPosition()))
	m.deadLetters = topic.BacklogQuery{Offset: offset, DeadLetterGroupID: m.consumer.ID}
}

// findLeaseCursor returns the cursor of a group without a coordinator.
func (m *backlogMeasurement) findLeaseCursor(state *topic.Shard) wire.ShardCursor {
	value := state.GetRecordValue(m.cursorKey)
	if offset, isEvicted := state.GetEvictedOffset(m.cursorKey); isEvicted && value == nil {
		return wire.ShardCursor{Generation: state.GetGeneration(), Offset: offset}
	}
	return group.DecodeLeaseCursor(value)
}

// finishShard takes false for an archive, whose dead letters the current generation has inherited.
func (m *backlogMeasurement) finishShard(state *topic.Shard, isCurrent bool) {
	lag, windowRatio := state.ComputeLag(&m.pending, time.Now().UnixMicro())
	if isCurrent {
		m.consumer.DeadLetterCount += uint64(len(state.GetDeadLetters().ListLetters(m.consumer.ID)))
	}
	m.consumer.Add(admin.Backlog{
		PendingCount: m.pending.MessageCount, DeadLetterCount: m.deadLetters.MessageCount, LagMillis: lag.Milliseconds(), WindowRatio: windowRatio,
	})
}

// listMeasuredShards returns a sorted list, never nil, of the led and archived shards whose cursors request has.
func (n *node) listMeasuredShards(ctx context.Context, request admin.BacklogRequest) ([]wire.ShardID, error) {
	ids := []wire.ShardID{}
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker != nil {
			ids = append(append(ids, e.Broker.ListLedShards()...), e.Broker.ListArchivedShards()...)
		}
	})
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id wire.ShardID) bool { return !request.HasCursors(id) }), err
}

func (n *node) measureBacklogs(ctx context.Context, request admin.BacklogRequest) (*admin.ConsumerList, error) {
	ids, err := n.listMeasuredShards(ctx, request)
	if err != nil {
		return nil, err
	}
	request.Shards = ids
	var queries filter.Trie[*topic.BacklogQuery]
	var measurements []*backlogMeasurement
	for index := range request.Consumers {
		m := newBacklogMeasurement(&request.Consumers[index], &queries)
		m.progress, m.consumer.Progress = admin.DecodeProgressOfShards(m.consumer.Progress, ids), ""
		measurements = append(measurements, m)
		runtime.Gosched() // Hundreds of groups would keep the event loop from its only processor.
	}
	nextSlot := 0
	// A replica or a leadership that has arrived since its listing has no cursors, so its shard counts as unanswered.
	skippedShards := make(map[wire.ShardID]bool)
	measureStep := func(id wire.ShardID, state, current *topic.Shard, generation wire.Generation, isFirst bool) bool {
		if !request.HasCursors(id) {
			skippedShards[id] = true
			return true
		}
		if isFirst {
			nextSlot = 0
			for _, m := range measurements {
				m.startShard(id, current, generation)
			}
		}
		nextSlot = state.MeasureBacklogs(&queries, nextSlot)
		if nextSlot >= 0 && len(measurements) > 0 {
			return false
		}
		for _, m := range measurements {
			m.finishShard(state, state == current)
		}
		return true
	}
	measureLedStep := func(id wire.ShardID, state *topic.Shard, generation wire.Generation, isFirst bool) bool {
		return measureStep(id, state, state, generation, isFirst)
	}
	ledShards, err := n.readLedShards(ctx, measureLedStep)
	if err == nil && len(measurements) > 0 {
		err = n.readArchives(ctx, measureStep)
	}
	shardCount := len(ledShards) - len(skippedShards)
	if err == nil && n.config.isBroker() {
		// The leaders have counted these shards as answered.
		err = n.callEngine(ctx, func(e *engine.Engine) {
			shardCount -= e.Broker.CountArchivesWithoutReplica() + e.Broker.CountShardsWithSilentSurvivor()
		})
	}
	if err != nil {
		return nil, err
	}
	return &admin.ConsumerList{Consumers: request.Consumers, AnsweredShardCount: shardCount, LedShards: ledShards}, nil
}
