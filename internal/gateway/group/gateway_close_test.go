package group_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestGatewaysCloseCountsAnAttemptOnlyForAnOverdueCall(t *testing.T) {
	const timeout = time.Minute
	for _, test := range []struct {
		name                       string
		reason                     group.CloseReason
		idleDuration, callDuration time.Duration
		expected                   string
	}{
		{"call within its timeout", group.ClosedByGateway, 0, timeout / 2, "job#1"},
		{"short call at a token's expiry", group.TokenExpired, timeout / 2, time.Second, "job#1"},
		{"call for a token's whole lifetime", group.TokenExpired, 0, timeout / 2, "job#2"},
		{"short call at an eviction", group.Evicted, timeout / 2, time.Second, "job#2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			w := &worker{harness: h}
			h.runOnGateway(func() {
				w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
					Filter: "job/+", Name: "work", Principal: "service", Client: 1, LacksRecall: true,
					Timeout: timeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
				})
			})
			h.runFor(time.Second + test.idleDuration)
			h.publish(0, "job")
			w.expectBatch("job#1")
			h.runFor(test.callDuration)
			w.closeMember(test.reason)
			next := h.startWorker()
			h.runFor(time.Second)
			next.expectBatch(test.expected)
		})
	}
}
