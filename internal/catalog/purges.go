package catalog

import (
	"context"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// purgeConfirmationTimeout limits how long an unreachable broker delays a purge. The command then fails, so it
// leaves time for a busy broker.
const purgeConfirmationTimeout = 5 * time.Second

// PurgeConfirmation is the result of RecordPurge.
type PurgeConfirmation struct {
	// OutdatedShards are those of control.State.ListOutdatedShards. If there is one, nothing was recorded.
	OutdatedShards []wire.ShardID `json:"outdated_shards,omitempty"`
	// UnconfirmedBrokers have not reported the purge as applied. They get it with their next table.
	UnconfirmedBrokers []string `json:"unconfirmed_brokers,omitempty"`
}

// RecordPurge records the log entries of a purge of pattern, and waits for the brokers that hold those shards.
func (a *Agent) RecordPurge(
	ctx context.Context, pattern string, entries []assignment.PurgeEntry,
) (confirmation PurgeConfirmation, err error) {
	q := query{Operation: operationPurge, Purge: assignment.Purge{Filter: pattern, Entries: entries}}
	err = a.queryLeaderWithRetry(ctx, q, &confirmation)
	return confirmation, err
}

func (l *leader) recordPurge(request assignment.Purge) (confirmation PurgeConfirmation, err error) {
	var recorded *assignment.Purge
	_, err = l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		if confirmation.OutdatedShards = state.ListOutdatedShards(request.Entries); len(confirmation.OutdatedShards) > 0 {
			return nil, nil
		}
		change, err := state.RecordPurge(request.Filter, request.Entries)
		if err == nil {
			recorded = change.Purge
		}
		return change, err
	})
	if err != nil || recorded == nil {
		return confirmation, err
	}
	for deadline := time.Now().Add(purgeConfirmationTimeout); ; {
		confirmation.UnconfirmedBrokers = l.buildView(nil).ListUnpurgedBrokers(recorded)
		if len(confirmation.UnconfirmedBrokers) == 0 || time.Now().After(deadline) {
			return confirmation, nil
		}
		if !wakeup.Wait(l.ctx, minReportInterval, nil) {
			return confirmation, errNoLeader
		}
	}
}
