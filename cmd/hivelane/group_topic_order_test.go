package main

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestListingCountsOnlyTheMessagesOfAWaitingTopic(t *testing.T) {
	t.Parallel()
	ctx, f := startGroupFixture(t, devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 1})
	f.publish(ctx, t, "job/waiting", "first", "second")
	f.publish(ctx, t, "job/other", "a", "b", "c")
	member := f.join(ctx, t, "job/+", client.WithMessageLimit(3))
	err := member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
		if message.Topic == "job/waiting" {
			return client.RetryAfter(time.Hour)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	f.waitUntilListed(ctx, t, "", "group workers 2 0")
}

func TestAssignmentHandlerReportsGainedAndLostShards(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	var workers errgroup.Group
	startWorker := func() (shardCount *atomic.Int64, stop func()) {
		shardCount = new(atomic.Int64)
		member := f.join(ctx, t, "job/+", client.WithAssignmentHandler(func(gained, lost []int) {
			shardCount.Add(int64(len(gained) - len(lost)))
		}))
		consumeContext, stop := context.WithCancel(ctx)
		workers.Go(func() error {
			return member.Consume(consumeContext, func(client.GroupMessage, *client.GapError) error { return nil })
		})
		return shardCount, stop
	}
	waitUntilAssigned := func(shardCount *atomic.Int64, expected int64) {
		t.Helper()
		for ticks := time.Tick(10 * time.Millisecond); shardCount.Load() != expected; <-ticks {
			if ctx.Err() != nil {
				t.Fatalf("the worker knows of %d shards, expected %d", shardCount.Load(), expected)
			}
		}
	}
	firstCount, stopFirst := startWorker()
	waitUntilAssigned(firstCount, administeredShardCount)
	secondCount, stopSecond := startWorker()
	waitUntilAssigned(firstCount, administeredShardCount/2)
	waitUntilAssigned(secondCount, administeredShardCount/2)
	stopFirst()
	waitUntilAssigned(secondCount, administeredShardCount)
	stopSecond()
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}
