package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// PurgePath answers a PurgeRequest with a PurgeReport once every shard has applied it.
	PurgePath = "/v1/purge"
	// PurgeRoundDuration is the time after which a broker starts on no further shard and answers.
	PurgeRoundDuration = storageCallTimeout / 2
	// A purge fails after purgeStallTimeout without progress, which outlasts two failovers.
	purgeStallTimeout = 5 * time.Second
	purgeRetryDelay   = 200 * time.Millisecond
	// purgeReplicationMargin covers a follower that applies the purge after its leader.
	purgeReplicationMargin = 250 * time.Millisecond
)

// PurgeRequest names the topics whose messages are removed.
type PurgeRequest struct {
	Filter string `json:"filter"`
	// DoneShards are left out.
	DoneShards []wire.ShardID `json:"done_shards,omitempty"`
	// deadline is zero for a request without a purgeTicket.
	deadline time.Time
}

// Validate checks the filter.
func (r PurgeRequest) Validate() error { return filter.Validate(r.Filter) }

// PurgeProgress is one broker's part of a round.
type PurgeProgress struct {
	DoneShards  []wire.ShardID `json:"done_shards"`
	PurgedBytes int64          `json:"purged_bytes"`
	// RecreatedShards are among DoneShards. HolderNames are the brokers that may have their earlier generations.
	RecreatedShards []RecreatedShard `json:"recreated_shards,omitempty"`
	HolderNames     []string         `json:"holder_names,omitempty"`
	// Refusal says why a shard cannot be purged now.
	Refusal string `json:"refusal,omitempty"`
}

// PurgeReport describes a complete purge.
type PurgeReport struct {
	Filter string `json:"filter"`
	// PurgedBytes is an estimate for one replica.
	PurgedBytes int64 `json:"purged_bytes"`
}

// waitForCaches returns once no gateway's cache serves a message that the shards have just removed.
func waitForCaches(ctx context.Context) error {
	select {
	case <-time.After(wire.CacheLease + purgeReplicationMargin):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Storage) purgeCluster(ctx context.Context, request PurgeRequest) (report *PurgeReport, err error) {
	if err := s.CheckPurge(); err != nil {
		return nil, err
	}
	report = &PurgeReport{Filter: request.Filter}
	request.DoneShards = nil
	archiveRequest := ArchivePurgeRequest{Filter: request.Filter}
	var holderNames []string
	var ticketsExpireAt time.Time
	defer func() {
		if !wakeup.Wait(ctx, time.Until(ticketsExpireAt), nil) {
			report, err = nil, context.Cause(ctx)
		}
	}()
	for progressAt := time.Now(); ; {
		round, err := s.runPurgeRound(ctx, request)
		if !round.ticketsExpireAt.IsZero() {
			ticketsExpireAt = round.ticketsExpireAt
		}
		for _, progress := range round.responses {
			if len(progress.DoneShards) > 0 {
				request.DoneShards, progressAt = append(request.DoneShards, progress.DoneShards...), time.Now()
			}
			report.PurgedBytes += progress.PurgedBytes
			archiveRequest.Shards, holderNames = append(archiveRequest.Shards, progress.RecreatedShards...), append(holderNames, progress.HolderNames...)
			if progress.Refusal != "" {
				err = errors.New(progress.Refusal)
			}
		}
		// A shard whose leader changed during the round can be reported twice.
		slices.Sort(request.DoneShards)
		request.DoneShards = slices.Compact(request.DoneShards)
		if err == nil && len(request.DoneShards) == round.shardCount {
			var archivedBytes int64
			if archivedBytes, err = s.purgeArchives(ctx, archiveRequest, holderNames); err == nil {
				report.PurgedBytes += archivedBytes
				return report, waitForCaches(ctx)
			}
		}
		if err == nil && time.Since(progressAt) > purgeStallTimeout {
			err = fmt.Errorf("%d shards have no leader that answers; repeat the command once they are available", round.shardCount-len(request.DoneShards))
		}
		if err != nil {
			return nil, fmt.Errorf("the purge of %q stopped after %d shards: %w", request.Filter, len(request.DoneShards), err)
		}
		select {
		case <-time.After(purgeRetryDelay):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
