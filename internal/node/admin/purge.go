package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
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
	// deadline is that of the request's purgeTicket.
	deadline time.Time
}

// Validate checks the filter.
func (r PurgeRequest) Validate() error { return filter.Validate(r.Filter) }

// PurgeProgress is one broker's part of a round.
type PurgeProgress struct {
	DoneShards  []wire.ShardID `json:"done_shards"`
	PurgedBytes int64          `json:"purged_bytes"`
	// Entries has one element for each of DoneShards that the filter can match.
	Entries []assignment.PurgeEntry `json:"entries,omitempty"`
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
	// UnconfirmedBrokers have not reported the purge as applied. The catalog keeps it for them.
	UnconfirmedBrokers []string `json:"unconfirmed_brokers,omitempty"`
	// RecordError is the reason why the catalog has not recorded the purge, if so. A replica that missed it can then
	// serve the messages.
	RecordError string `json:"record_error,omitempty"`
	// NotificationWarning is the reason why the notifications of the topics' dead letters are not purged, if so.
	NotificationWarning string `json:"notification_warning,omitempty"`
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

// clusterPurge is the progress of one command.
type clusterPurge struct {
	request        PurgeRequest
	archiveRequest ArchivePurgeRequest
	holderNames    []string
	entries        map[wire.ShardID]assignment.PurgeEntry
	report         PurgeReport
	// progressAt is the last time at which a shard was purged for the first time.
	progressAt time.Time
	isRepeated bool
}

// addRound returns the refusal of a shard, if there is one.
func (p *clusterPurge) addRound(responses []PurgeProgress) (refusal error) {
	for _, progress := range responses {
		if len(progress.DoneShards) > 0 && !p.isRepeated {
			p.progressAt = time.Now()
		}
		p.request.DoneShards = append(p.request.DoneShards, progress.DoneShards...)
		p.report.PurgedBytes += progress.PurgedBytes
		p.archiveRequest.Shards = append(p.archiveRequest.Shards, progress.RecreatedShards...)
		p.holderNames = append(p.holderNames, progress.HolderNames...)
		for _, entry := range progress.Entries {
			if known := p.entries[entry.Shard]; entry.Follows(known.Generation, known.Index) {
				p.entries[entry.Shard] = entry
			}
		}
		if progress.Refusal != "" {
			refusal = errors.New(progress.Refusal)
		}
	}
	// A shard whose leader changed during the round can be reported twice.
	slices.Sort(p.request.DoneShards)
	p.request.DoneShards = slices.Compact(p.request.DoneShards)
	return refusal
}

// completePurge follows the purge of the last shard. It purges the archives, and records the purge in the catalog.
// It returns false if the generations of some shards have ended meanwhile, so that those need another round.
func (s *Storage) completePurge(ctx context.Context, p *clusterPurge) (isComplete bool, err error) {
	archivedBytes, silentNames, err := s.purgeArchives(ctx, p.archiveRequest, p.holderNames)
	if err != nil {
		return false, err
	}
	p.report.PurgedBytes += archivedBytes
	confirmation, err := s.RecordPurge(ctx, p.request.Filter, slices.Collect(maps.Values(p.entries)))
	if err != nil && len(silentNames) > 0 {
		return false, fmt.Errorf("%s may still have earlier messages and did not answer, and the catalog has not "+
			"recorded the purge (%w); repeat the command later", problem.FormatNames(silentNames), err)
	}
	if err != nil {
		// The memory is free, which can be what lets the cluster recover.
		p.report.RecordError = err.Error()
	}
	p.report.UnconfirmedBrokers, p.isRepeated = confirmation.UnconfirmedBrokers, true
	p.request.DoneShards = slices.DeleteFunc(p.request.DoneShards, func(id wire.ShardID) bool {
		return slices.Contains(confirmation.OutdatedShards, id)
	})
	return len(confirmation.OutdatedShards) == 0, nil
}

// purgeCluster also purges the notifications of the topics' dead letters, which have the same payloads. They come
// second, since a group can publish one until it has learned of the first purge.
func (s *Storage) purgeCluster(ctx context.Context, request PurgeRequest) (*PurgeReport, error) {
	report, err := s.purgeFilter(ctx, request)
	notifications := PurgeRequest{Filter: wire.FormatDeadLetterTopic("+/" + request.Filter)}
	// A message below "dead-letter/" has no notification.
	if err != nil || strings.HasPrefix(request.Filter, wire.FormatDeadLetterTopic("")) ||
		filter.Match([]byte(request.Filter), []byte(notifications.Filter)) {
		return report, err
	}
	var second *PurgeReport
	status, err := s.Topology.getStatus(ctx)
	switch {
	case err != nil:
	case status.FinalizedVersion < wire.Version7:
		// Each shard would store a rule for that filter, which would make its limit one of the whole cluster.
		report.NotificationWarning = "the upgrade is not finalized"
		return report, nil
	case len(notifications.Filter) > wire.MaxTopicBytes:
		// A shorter filter would also delete the dead letters of other topics.
		report.NotificationWarning = fmt.Sprintf("their filter would exceed %d bytes", wire.MaxTopicBytes)
		return report, nil
	default:
		second, err = s.purgeFilter(ctx, notifications)
	}
	if err != nil {
		return nil, fmt.Errorf("%q is purged, but the notifications of its dead letters are not: %w",
			request.Filter, err)
	}
	report.PurgedBytes += second.PurgedBytes
	report.RecordError = cmp.Or(report.RecordError, second.RecordError)
	names := append(report.UnconfirmedBrokers, second.UnconfirmedBrokers...)
	slices.Sort(names)
	report.UnconfirmedBrokers = slices.Compact(names)
	return report, nil
}

func (s *Storage) purgeFilter(ctx context.Context, request PurgeRequest) (report *PurgeReport, err error) {
	p := &clusterPurge{
		request: PurgeRequest{Filter: request.Filter}, archiveRequest: ArchivePurgeRequest{Filter: request.Filter},
		entries: map[wire.ShardID]assignment.PurgeEntry{}, report: PurgeReport{Filter: request.Filter},
		progressAt: time.Now(),
	}
	var ticketsExpireAt time.Time
	defer func() {
		if !wakeup.Wait(ctx, time.Until(ticketsExpireAt), nil) {
			report, err = nil, context.Cause(ctx)
		}
	}()
	for {
		round, err := s.runPurgeRound(ctx, p.request)
		if !round.ticketsExpireAt.IsZero() {
			ticketsExpireAt = round.ticketsExpireAt
		}
		err = errors.Join(err, p.addRound(round.responses))
		if err == nil && len(p.request.DoneShards) == round.shardCount {
			var isComplete bool
			if isComplete, err = s.completePurge(ctx, p); isComplete {
				return &p.report, waitForCaches(ctx)
			}
		}
		doneCount := len(p.request.DoneShards)
		if err == nil && time.Since(p.progressAt) > purgeStallTimeout {
			err = fmt.Errorf("%d shards have no leader that answers; repeat the command once they are available",
				round.shardCount-doneCount)
		}
		if err != nil {
			return nil, fmt.Errorf("the purge of %q stopped after %d shards: %w", request.Filter, doneCount, err)
		}
		if !wakeup.Wait(ctx, purgeRetryDelay, nil) {
			return nil, context.Cause(ctx)
		}
	}
}
