package client_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
)

// The calls continue until Close has returned, so Close must not wait for work that they start.
func TestEveryMethodIsSafeBesideClose(t *testing.T) {
	const connectionCount, flusherCount = 400, 4
	ctx := t.Context()
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	for range connectionCount {
		conn, err := newMockCluster("a:1").tryConnect(t, client.WithKeepalive(time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		subscription, err := conn.Subscribe(ctx, "t")
		if err != nil {
			t.Fatal(err)
		}
		calls := []func(){
			func() { _, _ = conn.Publish(ctx, "t", nil) },
			func() { _ = conn.RefreshToken("token") },
			func() { _, _ = conn.Subscribe(ctx, "t") },
			func() { _, _ = conn.JoinGroup(ctx, "t/#", "group") },
			func() { _, _ = conn.ReadRetained(ctx, "t/#") },
			func() { _ = conn.DeleteCheckpoint(ctx, "t/#", "checkpoint") },
			func() { _ = conn.Flush(canceled) },
			func() { _ = subscription.Close() },
		}
		for range flusherCount {
			calls = append(calls, func() {
				_ = conn.PublishAsync(ctx, "t", nil, func(client.Position, error) {})
				_ = conn.Flush(ctx)
			})
		}
		var started, callers sync.WaitGroup
		running, stop := context.WithCancel(ctx)
		started.Add(len(calls))
		for _, call := range calls {
			callers.Go(func() {
				started.Done()
				for running.Err() == nil {
					call()
					runtime.Gosched()
				}
			})
		}
		started.Wait()
		callers.Go(func() { conn.Close() })
		conn.Close()
		stop()
		callers.Wait()
		if _, err := conn.Publish(ctx, "t", nil); !errors.Is(err, client.ErrClosed) {
			t.Fatalf("Publish after Close = %v, expected ErrClosed", err)
		}
	}
}
