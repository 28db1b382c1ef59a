package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each join is answered with a grant for every shard, so the joins of many groups queue on a gateway with little spare
// CPU time.
func TestManyGroupsContinueOnABusyGatewayAfterAKill(t *testing.T) {
	t.Parallel()
	if pause := measureManyGroupsPause(t, 300, 64); pause > failover.MaxPause {
		t.Errorf("the last group has waited for %s, expected at most %s", pause, failover.MaxPause)
	}
}

func TestThousandGroupsContinueOnABusyGatewayAfterAKill(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "UNL-47", measureManyGroupsPause(t, 1000, 128))
}

func measureManyGroupsPause(t *testing.T, groupCount, shardCount int) (pause time.Duration) {
	configure := func(config *Config) { config.ShardCount, config.HostCount = shardCount, 6 }
	measurePause(t, *firstScenarioSeed, configure, func(s *Simulation) {
		worker, confirmedCount, receivers := s.newClient(s.getGateway(0)), 0, make(map[any]bool)
		worker.core = clientcore.New(clientcore.Config{
			Servers: listAddresses(s.getGateway(0), s.getGateway(1)), Driver: &worker.sockets,
			Random: rand.New(rand.NewPCG(1, 0)),
			HandleEvent: func(event clientcore.Event) {
				switch event.Kind {
				case clientcore.EventSubscribed:
					confirmedCount++
				case clientcore.EventGroupMessage:
					receivers[event.Context] = true
				default:
				}
			},
		})
		worker.process.Call(func() {
			for index := range groupCount {
				request := wire.JoinGroup{
					Filter: "job/+", Name: fmt.Sprint(index),
					TimeoutMillis: 60_000, MaxAttemptCount: wire.DefaultMaxAttemptCount,
				}
				if _, err := worker.core.JoinGroup(request, index); err != nil {
					s.failf("join group %d: %v", index, err)
				}
			}
		})
		if !s.pollUntil(time.Minute, func() bool { return confirmedCount == groupCount }) {
			s.abortf("%d joins are confirmed, expected %d", confirmedCount, groupCount)
		}
		s.runFor(time.Second)
		killed := s.findMembersGateway(nil)
		budget := simnet.Budget{KibibyteCost: 1500 * time.Microsecond, MaxReadBytes: 16 << 10}
		for _, n := range s.selectNodes(wire.RoleEgress) {
			s.world.SetBudget(n.info.Machine, budget)
		}
		killedAt := s.world.Now()
		killed.crash(false)
		s.mustPublish(s.clients[0], "job/1")
		if !s.pollUntil(time.Minute, func() bool { return len(receivers) == groupCount }) {
			s.abortf("%d groups have the message, expected %d", len(receivers), groupCount)
		}
		pause = s.world.Now() - killedAt
		s.setHostBudgets(simnet.Budget{})
	})
	return pause
}
