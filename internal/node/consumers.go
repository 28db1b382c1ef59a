package node

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

// consumerRecords lists the kinds of record that show a consumer's existence.
var consumerRecords = []struct {
	prefix       string
	consumerType admin.ConsumerType
	isName       bool
}{
	{wire.GroupLeasePrefix, admin.ConsumerGroup, false},
	{wire.GroupNamePrefix, admin.ConsumerGroup, true},
	{wire.CheckpointPrefix, admin.ConsumerCheckpoint, false},
	{wire.CheckpointNamePrefix, admin.ConsumerCheckpoint, true},
}

func (n *node) newConsumers(topology *admin.Topology) *admin.Consumers {
	return &admin.Consumers{
		Topology: topology, ListStored: n.listStoredConsumers, MeasureBacklogs: n.measureBacklogs, RunCommand: n.runGroupCommand,
	}
}

// readLedShards calls readStep on the event loop, for each shard that this node leads, until that returns true.
// Messages pass between the calls. isFirst is set in the first call for a shard.
func (n *node) readLedShards(
	ctx context.Context, readStep func(id wire.ShardID, state *topic.Shard, generation wire.Generation, isFirst bool) (isDone bool),
) (readShards []wire.ShardID, err error) {
	ids, _, err := n.listLedShards(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		for isFirst, isDone := true, false; !isDone; isFirst = false {
			err := n.callEngineInBackground(ctx, func(e *engine.Engine) {
				state, generation := e.Broker.FindLedState(id)
				isDone = state == nil || readStep(id, state, generation, isFirst)
				if isDone && state != nil {
					readShards = append(readShards, id)
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return readShards, nil
}

// readArchives is readLedShards for the archives that this node counts. current is its replica of the same shard.
func (n *node) readArchives(
	ctx context.Context, readStep func(id wire.ShardID, archived, current *topic.Shard, generation wire.Generation, isFirst bool) (isDone bool),
) error {
	var archives []wire.Span
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker == nil {
			return
		}
		for _, id := range e.Broker.ListArchivedShards() {
			for _, generation := range e.Broker.ListCountedArchives(id) {
				archives = append(archives, wire.Span{Shard: id, Generation: generation})
			}
		}
	})
	if err != nil {
		return err
	}
	for _, archive := range archives {
		for isFirst, isDone := true, false; !isDone; isFirst = false {
			err := n.callEngineInBackground(ctx, func(e *engine.Engine) {
				archived, current := e.Broker.FindArchive(archive.Shard, archive.Generation)
				isDone = archived == nil || current.IsInheriting() || readStep(archive.Shard, archived, current, archive.Generation, isFirst)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForAcknowledgedEntries lets a read of the led shards see what clients have had acknowledged. After its timeout, a
// shard without a majority is read as it is.
func (n *node) waitForAcknowledgedEntries(ctx context.Context) error {
	const timeout, pollInterval = 250 * time.Millisecond, 2 * time.Millisecond
	var checkBarrier func() bool
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		isPassed := true
		err := n.callEngine(ctx, func(e *engine.Engine) {
			if e.Broker == nil {
				return
			}
			if checkBarrier == nil {
				checkBarrier = e.Broker.CreateReadBarrier()
			}
			isPassed = checkBarrier()
		})
		if err != nil || isPassed || time.Now().After(deadline) {
			return err
		}
	}
}

// listStoredConsumers lists every consumer, since another broker may have the name that the request selects.
func (n *node) listStoredConsumers(ctx context.Context, _ admin.ConsumersRequest) (*admin.ConsumerList, error) {
	if err := n.waitForAcknowledgedEntries(ctx); err != nil {
		return nil, err
	}
	byKey := make(map[string]admin.Consumer)
	ledShards, err := n.readLedShards(ctx, func(id wire.ShardID, state *topic.Shard, _ wire.Generation, _ bool) bool {
		shard := admin.ShardProgression{HasMember: true, Member: id}
		for record := range state.ListRecords("") {
			addConsumerRecord(byKey, record, shard)
		}
		// Dead letters can outlast the other records of an evicted group.
		for stored := range state.GetDeadLetters().ListGroups() {
			byKey[stored.ID] = admin.Consumer{
				Type: admin.ConsumerGroup, ID: stored.ID, Name: stored.Name, Filter: stored.Filter,
				Progress: byKey[stored.ID].Progress,
			}
		}
		for groups, index := state.GetGroups(), 0; index < groups.CountGroups(); index++ {
			info := groups.DescribeGroup(index)
			byKey[info.ID] = admin.Consumer{
				Type: admin.ConsumerGroup, ID: info.ID, Name: info.Name, Filter: info.Filter,
				Progress: admin.EncodeProgressSummary(groups.ListProgress(info.ID), groups.CollectResults(info.ID)),
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	list := &admin.ConsumerList{
		Consumers: slices.Collect(maps.Values(byKey)), AnsweredShardCount: len(ledShards), LedShards: ledShards,
		ReplicaShards: []wire.ShardID{},
	}
	err = n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker != nil {
			list.ReplicaShards = append(list.ReplicaShards, e.Broker.ListReplicaShards()...)
		}
	})
	if err != nil {
		return nil, err
	}
	return list, nil
}

// addConsumerRecord adds what record says of a consumer, if anything. byKey is indexed by the keys without their prefixes.
func addConsumerRecord(byKey map[string]admin.Consumer, record topic.RecordInfo, shard admin.ShardProgression) {
	if key, found := strings.CutPrefix(record.Key, wire.CheckpointRecordPrefix); found {
		addCheckpointRecord(byKey, key, record.Value)
		return
	}
	for _, kind := range consumerRecords {
		key, found := strings.CutPrefix(record.Key, kind.prefix)
		if !found {
			continue
		}
		consumer, isListed := byKey[key]
		if !isListed {
			consumer = admin.Consumer{Type: kind.consumerType, ID: key}
			if kind.consumerType == admin.ConsumerCheckpoint {
				consumer.ID, consumer.LacksCursor = hex.EncodeToString([]byte(key)), true
			}
		}
		consumer.LacksCursor = consumer.LacksCursor && kind.isName
		if kind.prefix == wire.CheckpointPrefix {
			consumer.CursorShards = consumer.CursorShards.Merge(shard)
		}
		if name := new(wire.ConsumerName); kind.isName && name.Decode(record.Value) == nil {
			consumer.Name, consumer.Filter, consumer.Subject = name.Name, name.Filter, name.Subject
		}
		byKey[key] = consumer
	}
}

// addCheckpointRecord keeps the longest progress among a checkpoint's homes, since a re-created one lacks cursors.
func addCheckpointRecord(byKey map[string]admin.Consumer, key string, value []byte) {
	var record wire.CheckpointRecord
	if record.Decode(value) != nil {
		return
	}
	progress := admin.EncodeProgressSummary(func(yield func(wire.ShardID, wire.ShardProgress) bool) {
		for _, cursor := range record.Cursors {
			if !yield(cursor.Shard, wire.ShardProgress{Cursor: cursor.GetEnd()}) {
				return
			}
		}
	}, nil)
	if listed := byKey[key]; len(progress) > len(listed.Progress) {
		byKey[key] = admin.Consumer{
			Type: admin.ConsumerCheckpoint, ID: hex.EncodeToString([]byte(key)), Progress: progress,
			Name: record.Name.Name, Filter: record.Name.Filter, Subject: record.Name.Subject, CursorShards: listed.CursorShards,
		}
	}
}

func (n *node) runGroupCommand(ctx context.Context, command admin.GroupCommand) (*admin.GroupCommandResult, error) {
	result := &admin.GroupCommandResult{ID: command.GetGroupID(), Name: command.Name, Filter: command.Filter}
	outcome := make(chan error, 1)
	done := func(err error) { outcome <- err }
	err := n.callEngine(ctx, func(e *engine.Engine) {
		switch command, err := command.PrepareStart(); {
		case err != nil:
			done(err)
		case e.Groups == nil:
			done(errors.New("the node has no egress role"))
		case command.Action == admin.GroupDelete:
			e.Groups.Delete(result.ID, done)
		case command.Action == admin.GroupSeek:
			e.Groups.Seek(result.ID, time.Duration(command.AgeMillis)*time.Millisecond, done)
		case command.Action == admin.GroupListDeadLetters:
			e.Groups.ListDeadLetters(result.ID, command.Cursor, func(page group.DeadLetterPage, err error) {
				result.DeadLetterPage = &page
				done(err)
			})
		case command.Action == admin.GroupDiscard:
			e.Groups.Discard(command.Filter, command.Name, func(count int, err error) {
				result.DiscardedCount = &count
				done(err)
			})
		default:
			e.Groups.Redeliver(command.Filter, command.Name, func(count int, err error) {
				result.RedeliveredCount = &count
				done(err)
			})
		}
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-outcome:
		if err != nil {
			result.Error = err.Error()
		}
		return result, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
