package main

import (
	"context"
	"io"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"
)

func TestLagIncludesTheMessagesInThePipeOfSub(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	if _, err := f.conn.Publish(ctx, "trip/1", []byte("x")); err != nil {
		t.Fatal(err)
	}
	root := newRootCommand()
	root.SetOut(writer)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"sub", "trip/1", "--earliest", "--server", f.servers[0]})
	var subscriber sync.WaitGroup
	defer subscriber.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	subscriber.Go(func() { _ = root.ExecuteContext(ctx) })

	waitForLag := func(expectsLag bool) {
		for regexp.MustCompile(`"lag_ms":\d{4}`).MatchString(f.runAdmin(t, 0, "clients --json")) != expectsLag {
			select {
			case <-time.After(50 * time.Millisecond):
			case <-ctx.Done():
				t.Fatalf("the listing has a lag of 1 s: %t, expected %t", !expectsLag, expectsLag)
			}
		}
	}
	waitForLag(true)
	if _, err := reader.Read(make([]byte, 16)); err != nil {
		t.Fatal(err)
	}
	waitForLag(false)
}
