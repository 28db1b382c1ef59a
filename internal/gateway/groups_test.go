package gateway_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/native"
)

// fillBuffersWithUploads exceeds smallMemoryBytes with incomplete publishes of the subject "eve".
func (f *fixture) fillBuffersWithUploads(first *testClient) {
	upload := f.newPublish(1, "photo", 1<<20).Append(nil)
	first.send(rawFrame(upload[:len(upload)-1]))
	for range 30 {
		f.connect(newHello("eve #")).send(rawFrame(upload[:len(upload)-1]))
		f.RunFor(50 * time.Millisecond)
	}
}

func TestOnlyAClientsFaultClosesItsMembersAsFailed(t *testing.T) {
	for _, test := range []struct {
		name            string
		closeConnection func(f *fixture, c *testClient)
		expected        group.CloseReason
	}{
		{"close by the client", func(f *fixture, c *testClient) { f.RunOn(f.clients, c.conn.Close) }, group.Failed},
		{"invalid request", func(_ *fixture, c *testClient) { c.send(newHello("eve #")) }, group.Failed},
		{"close by an operator", func(f *fixture, _ *testClient) {
			f.RunOn(f.node.Process, func() { f.gateway.DisconnectSubject("eve") })
		}, group.ClosedByGateway},
		{"token expiry", func(f *fixture, _ *testClient) { f.RunFor(time.Minute) }, group.TokenExpired},
		{"eviction of a client that reads", (*fixture).fillBuffersWithUploads, group.Evicted},
		{"eviction of a client that does not read", func(f *fixture, c *testClient) {
			c.subscribe(1, "map")
			c.setReadPaused(true)
			publisher := f.connect(newHello("ann #"))
			for counter := range uint64(120) {
				publisher.send(f.newPublish(counter+1, "map", 8000))
				f.RunFor(10 * time.Millisecond)
			}
			f.fillBuffersWithUploads(c)
		}, group.Failed},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, gateway.Config{MemoryLimitBytes: smallMemoryBytes})
			f.gateway.SetVerifier(f)
			var handlers []stream.Handler
			f.node.AcceptClient = func(conn stream.Conn) stream.Handler {
				handlers = append(handlers, native.Accept(f.gateway, conn))
				return handlers[len(handlers)-1]
			}
			test.closeConnection(f, f.connect(newHello("eve #")))
			client := handlers[0].(interface {
				IsClosed() bool
				GetMemberCloseReason() group.CloseReason
			})
			f.WaitUntil(2*time.Second, "the close", client.IsClosed)
			if reason := client.GetMemberCloseReason(); reason != test.expected {
				t.Errorf("GetMemberCloseReason() = %d, expected %d", reason, test.expected)
			}
		})
	}
}
