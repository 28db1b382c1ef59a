package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// The first member starts at the end, and its connection or its gateway ends at each step of the creation.
func TestInterruptedCreationSkipsNoMessage(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		for _, leaseCount := range []int{0, 1, shardCount} {
			t.Run(fmt.Sprint("isKilled=", isKilled, "/leaseCount=", leaseCount), func(t *testing.T) {
				h := newHarness(t, 0, wire.MinPeerProtocolVersion)
				first := h.addGateway()
				for shard := range shardCount {
					h.publish(shard, "before")
				}
				var member *group.Member
				first.process.Call(func() {
					member, _ = first.gateway.Groups.Join(&worker{harness: first}, group.JoinRequest{
						Filter: "job/+", Name: "work", Principal: "service", StartsAtEnd: true,
						Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
					})
				})
				h.world.RunUntil(time.Second, func() bool {
					return h.countRecords(wire.GroupMembersPrefix) > 0 && h.countRecords(wire.GroupLeasePrefix) >= leaseCount
				})
				if isKilled {
					first.process.Kill()
				} else {
					first.process.Call(func() { member.Close(group.Left, nil) })
				}
				for shard := range shardCount {
					h.publish(shard, "after")
				}
				w := h.startWorker()
				w.isValid = func(string) bool { return true }
				w.finishBatch(wire.GroupAcknowledged, w.received...)
				h.runFor(10 * time.Second)
				h.checkEqual("deliveries", fmt.Sprint(len(w.received)), 2*shardCount)
			})
		}
	}
}
