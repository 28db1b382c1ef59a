package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
)

const (
	// finalSaveTimeout outlasts a failover.
	finalSaveTimeout = 5 * time.Second
	// saveStallTimeout outlasts the time for which a gateway holds a save that has no leader, also twice in a row.
	saveStallTimeout = 10 * time.Second
	// concurrentSaveCount is the number of saves that the SDK sends at a time.
	concurrentSaveCount = 8
	// The delay between rounds doubles, since each attempt writes to every available shard.
	minSaveBackoff = 50 * time.Millisecond
	maxSaveBackoff = 500 * time.Millisecond
)

// saveFinalCheckpoints gives each unsaved source one attempt per round, which stores its cursors on the available
// shards. A source that repeated its own save would use the others' time for as long as one shard is unavailable.
// The last round starts finalSaveTimeout after the end of the first, however long a round takes.
func saveFinalCheckpoints(ctx context.Context, sources []*execSource) error {
	ctx = subscription.WithSingleAttempt(ctx)
	var lastRoundAt time.Time
	var permanentErr error
	for round := 0; ; round++ {
		isLastRound := round > 0 && time.Now().After(lastRoundAt)
		var unsaved []*execSource
		var transientErr error
		for index, err := range attemptSaves(ctx, sources) {
			if clientcore.IsTransientSaveError(err) {
				unsaved, transientErr = append(unsaved, sources[index]), cmp.Or(transientErr, err)
			} else {
				permanentErr = cmp.Or(permanentErr, err)
			}
		}
		if sources = unsaved; len(sources) == 0 || isLastRound {
			return cmp.Or(permanentErr, transientErr)
		}
		if round == 0 {
			lastRoundAt = time.Now().Add(finalSaveTimeout)
		}
		time.Sleep(timer.ComputeBackoff(minSaveBackoff, maxSaveBackoff, round, rand.Uint64()))
	}
}

// attemptSaves returns the result of each source. The remaining attempts fail once none has ended for saveStallTimeout.
func attemptSaves(ctx context.Context, sources []*execSource) []error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(saveStallTimeout, func() { cancel(fmt.Errorf("no answer within %s", saveStallTimeout)) })
	defer stall.Stop()
	errs := make([]error, len(sources))
	var saves errgroup.Group
	saves.SetLimit(concurrentSaveCount)
	for index, source := range sources {
		saves.Go(func() error {
			errs[index] = source.saveCheckpoint(ctx)
			stall.Reset(saveStallTimeout)
			return nil
		})
	}
	_ = saves.Wait() // errs has the results.
	return errs
}
