package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// idleSink is that of a member whose filter has no messages.
type idleSink struct {
	group.Sink
	confirmedCount *int
}

func (k idleSink) ConfirmJoin() { *k.confirmedCount++ }

// The leaves report 5 MB, which takes the link 1 s, and a tick must not repeat those that are still queued.
func TestLeavesOfManyGroupsSendEachReportOnce(t *testing.T) {
	const groupCount, bytesPerSecond, maxLeaveDuration = 400, 5_000_000, 2 * time.Second
	config := NewDefaultConfig(1)
	config.ShardCount = 256
	runOnRepairedCluster(t, config, func(s *Simulation) {
		gateway, confirmedCount := s.getGateway(0), 0
		var members []*group.Member
		gateway.process.Call(func() {
			for index := range groupCount {
				member, _ := gateway.engine.Groups.Join(idleSink{confirmedCount: &confirmedCount}, group.JoinRequest{
					Filter: "idle/+", Name: fmt.Sprint(index), StartsAtEnd: true,
					Timeout: wire.DefaultGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
				})
				members = append(members, member)
			}
		})
		if !s.pollUntil(time.Minute, func() bool { return confirmedCount == groupCount }) {
			s.abortf("%d joins are confirmed, expected %d", confirmedCount, groupCount)
		}
		s.runFor(time.Second)
		gateway.process.Output = simnet.Bottleneck{BytesPerSecond: bytesPerSecond}
		gateway.process.Call(func() {
			for _, member := range members {
				member.Drain(nil)
			}
		})
		startedAt := s.world.Now()
		s.pollUntil(time.Minute, func() bool { return !gateway.engine.Groups.HasGroups() })
		if duration := s.world.Now() - startedAt; duration > maxLeaveDuration {
			s.abortf("the leaves took %s, expected at most %s", duration, maxLeaveDuration)
		}
	})
}
