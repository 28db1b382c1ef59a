package main

import (
	"context"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestConcurrentCallTimesOutFromItsOwnStart(t *testing.T) {
	t.Parallel()
	const timeout, slowCallDuration = 8 * time.Second, 5 * time.Second
	f := &groupFixture{cluster: devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 64})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	member, started := f.join(ctx, t, "job/+", client.WithConcurrency(2), client.WithGroupTimeout(timeout)), make(chan time.Time, 2)
	go func() {
		_ = member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
			started <- time.Now()
			if time.Sleep(slowCallDuration); string(message.Payload) == "hung" {
				<-ctx.Done()
			}
			return nil
		})
	}()
	f.publish(ctx, t, "job/1", "slow")
	slowEndsAt := (<-started).Add(slowCallDuration)
	f.publish(ctx, t, "job/2", "hung")
	hungAt := <-started
	err := f.join(ctx, t, "job/+", client.WithMessageLimit(1)).Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
		if string(message.Payload) != "hung" || message.Attempt != 2 || time.Since(slowEndsAt) >= timeout {
			t.Errorf("got attempt %d of %q after %s, expected the second of the hung call after %s", message.Attempt, message.Payload, time.Since(hungAt), timeout)
		}
		return nil
	})
	if err != nil || ctx.Err() != nil {
		t.Errorf("Consume() = %v with the context's error %v, expected one message", err, ctx.Err())
	}
}
