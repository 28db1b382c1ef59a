package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// concurrentPurgeCount shards wait for their commit at a time. Each command can take a millisecond to apply.
const concurrentPurgeCount = 8

func (n *node) newStorage(topology *admin.Topology) *admin.Storage {
	return &admin.Storage{
		Topology: topology, ReadUsage: n.readUsage, Purge: n.purgeShards, PurgeArchives: n.purgeArchives, DescribeKey: n.describePrincipalKey,
		RecordPurge: n.agent.RecordPurge,
	}
}

func (n *node) describePrincipalKey(key uint32) string {
	if n.credentials.Verifier != nil && key != 0 {
		return fmt.Sprintf("subject with the hash %08x", key)
	}
	return fairshare.Principal{Key: fairshare.Key(key)}.String()
}

func (n *node) listLedShards(ctx context.Context) (ids []wire.ShardID, shardCount int, err error) {
	err = n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker != nil {
			ids, shardCount = e.Broker.ListLedShards(), e.Broker.CountShards()
		}
	})
	if err != nil {
		return nil, 0, err
	}
	return ids, shardCount, nil
}

// readUsage enters the event loop once per shard, so that messages pass in between.
func (n *node) readUsage(ctx context.Context, request admin.UsageRequest) (*admin.Usage, error) {
	ids, _, err := n.listLedShards(ctx)
	if err != nil {
		return nil, err
	}
	ledCount := len(ids)
	err = n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker != nil {
			ids = append(ids, e.Broker.ListArchivedShards()...)
		}
	})
	if err != nil {
		return nil, err
	}
	usage, prefixes, principals := new(admin.Usage), admin.UsageTable[string]{}, admin.UsageTable[fairshare.Key]{}
	for index, id := range ids {
		var samples []topic.UsageSample
		addSample := func(sample topic.UsageSample) {
			sample.Topic, sample.Principal.Subject = slices.Clone(sample.Topic), slices.Clone(sample.Principal.Subject)
			samples = append(samples, sample)
		}
		var isHeld bool
		err := n.callEngine(ctx, func(e *engine.Engine) {
			if index < ledCount {
				isHeld = e.Broker.VisitUsage(id, addSample)
			} else {
				e.Broker.VisitArchiveUsage(id, addSample)
			}
		})
		if err != nil {
			return nil, err
		}
		if isHeld {
			usage.SampledShardCount++
			usage.LedShards = append(usage.LedShards, id)
		}
		for _, sample := range samples {
			if request.Filter != "" && (sample.Topic == nil || !filter.Match([]byte(request.Filter), sample.Topic)) {
				continue
			}
			row := convertToUsageRow(sample)
			usage.Total.Add(row)
			if sample.Topic != nil {
				prefixRow := row
				prefixRow.Name = formatPrefix(sample.Topic, request.Depth)
				prefixes.Add(prefixRow.Name, prefixRow)
			}
			row.Key = uint32(sample.Principal.Key)
			if len(sample.Principal.Subject) > 0 {
				row.Name = sample.Principal.String()
			}
			principals.Add(sample.Principal.Key, row)
		}
	}
	usage.Prefixes, usage.Principals = prefixes.ListLargest(), principals.ListLargest()
	return usage, nil
}

// formatPrefix returns a topic's first levelCount levels, as a filter if it has more.
func formatPrefix(name []byte, levelCount int) string {
	for index, character := range name {
		if character != '/' {
			continue
		}
		levelCount--
		if levelCount == 0 {
			return string(name[:index]) + "/#"
		}
	}
	return string(name)
}

func convertToUsageRow(sample topic.UsageSample) admin.UsageRow {
	row := admin.UsageRow{Bytes: sample.ByteCount}
	switch sample.Kind {
	case topic.UsageMessages:
		row.MessageBytes = sample.ByteCount
	case topic.UsageRetained:
		row.RetainedBytes = sample.ByteCount
	case topic.UsageTopics:
		row.TopicBytes = sample.ByteCount
	case topic.UsageDeduplication:
		row.DeduplicationBytes = sample.ByteCount
	case topic.UsageRecords:
		row.RecordBytes = sample.ByteCount
	}
	return row
}

// purgeShards leaves out the shards that fail or do not finish within the round. The caller asks again.
func (n *node) purgeShards(ctx context.Context, request admin.PurgeRequest) (*admin.PurgeProgress, error) {
	ids, _, err := n.listLedShards(ctx)
	if err != nil {
		return nil, err
	}
	n.logger.Info("purging topics", "filter", request.Filter)
	progress, endAt := new(admin.PurgeProgress), time.Now().Add(admin.PurgeRoundDuration)
	var mutex sync.Mutex
	var purges errgroup.Group
	purges.SetLimit(concurrentPurgeCount)
	for _, id := range ids {
		if slices.Contains(request.DoneShards, id) || time.Now().After(endAt) {
			continue
		}
		purges.Go(func() error {
			outcome := shardPurge{status: wire.StatusAcknowledged}
			// A dead letter is stored on its message's shard, and not on that of its own name.
			isOfDeadLetters := strings.HasPrefix(request.Filter, wire.FormatDeadLetterTopic(""))
			if isOfDeadLetters || filter.CanMatchShard(request.Filter, id, &n.cluster) {
				outcome = n.purgeShard(ctx, id, request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch outcome.status {
			case wire.StatusAcknowledged:
				outcome.addTo(progress, id)
			case wire.StatusTopicQuota:
				progress.Refusal = fmt.Sprintf("shard %d has had too many purges within the retention window; use a filter that covers earlier ones", id)
			default:
			}
			return nil
		})
	}
	_ = purges.Wait() // No task returns an error.
	slices.Sort(progress.HolderNames)
	progress.HolderNames = slices.Compact(progress.HolderNames)
	if progress.PurgedBytes > 0 {
		// Retained messages are on the heap, which an idle broker would collect only minutes later.
		debug.FreeOSMemory()
	}
	return progress, nil
}

// purgeArchives enters the event loop once per shard, so that messages pass in between.
func (n *node) purgeArchives(ctx context.Context, request admin.ArchivePurgeRequest) (*admin.ArchivePurgeResult, error) {
	result := &admin.ArchivePurgeResult{PurgedBytes: map[wire.ShardID]int64{}}
	for _, recreated := range request.Shards {
		var purgedBytes int64
		err := n.callEngine(ctx, func(e *engine.Engine) {
			if e.Broker != nil {
				purgedBytes = e.Broker.PurgeArchives(recreated.Shard, recreated.Generation, []byte(request.Filter))
			}
		})
		if err != nil {
			return nil, err
		}
		if purgedBytes > 0 {
			result.PurgedBytes[recreated.Shard] += purgedBytes
		}
	}
	return result, nil
}

// shardPurge is the outcome of a purge in one shard. It has no Index if the filter cannot match the shard.
type shardPurge struct {
	status wire.Status
	wire.PurgeResult
	// recreatedGeneration and holderNames are the results of broker.Broker.DescribeRecreation.
	recreatedGeneration wire.Generation
	holderNames         []string
}

func (n *node) purgeShard(ctx context.Context, id wire.ShardID, request admin.PurgeRequest) shardPurge {
	outcomes, failure := make(chan shardPurge, 1), shardPurge{status: wire.StatusRetry}
	err := n.callEngine(ctx, func(e *engine.Engine) {
		// The process can have been paused since the request arrived.
		if request.HasExpired(time.Now()) {
			outcomes <- failure
			return
		}
		generation, holderNames := e.Broker.DescribeRecreation(id)
		command := wire.PurgeCommand{Filter: []byte(request.Filter)}
		e.Broker.ProposePurge(id, &command, func(status wire.Status, result wire.PurgeResult) {
			outcomes <- shardPurge{status, result, generation, holderNames}
		})
	})
	if err != nil {
		return failure
	}
	select {
	case outcome := <-outcomes:
		return outcome
	case <-time.After(failover.MaxPause):
		return failure
	}
}

// addTo adds an acknowledged purge to progress.
func (p *shardPurge) addTo(progress *admin.PurgeProgress, id wire.ShardID) {
	progress.DoneShards, progress.PurgedBytes = append(progress.DoneShards, id), progress.PurgedBytes+p.PurgedBytes
	if p.Index != 0 {
		entry := assignment.PurgeEntry{Shard: id, Generation: p.Generation, Index: p.Index}
		progress.Entries = append(progress.Entries, entry)
	}
	if p.recreatedGeneration != 0 {
		recreated := admin.RecreatedShard{Shard: id, Generation: p.recreatedGeneration}
		progress.RecreatedShards = append(progress.RecreatedShards, recreated)
		progress.HolderNames = append(progress.HolderNames, p.holderNames...)
	}
}
