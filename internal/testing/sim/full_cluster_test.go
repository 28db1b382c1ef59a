package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// The survivors' share of a full cluster exceeds their limit, so the repair cannot finish before
// messages expire.
func TestFullClusterLosesABroker(t *testing.T) {
	const limitBytes = 16 << 20
	testScenario(t, func(config *Config) {
		config.Broker.MemoryLimitBytes, config.ShardCount, config.Retention = limitBytes, 16, time.Minute
	}, func(s *Simulation) {
		var firstPosition wire.Position
		publisher := s.clients[0]
		for index, refusalCount := 0, 0; refusalCount < 1000; index++ {
			position, err := publisher.publishAndWait(fmt.Sprint("load/", index%256), 32<<10)
			switch {
			case errors.Is(err, &clientcore.StatusError{Status: wire.StatusSubjectQuota}):
				// One connection cannot fill a cluster.
				publisher = s.newClient(s.selectNodes(wire.RoleIngress)...)
			case errors.Is(err, clientcore.ErrRefused):
				refusalCount++
				s.runFor(5 * time.Millisecond) // The logs release their capacity meanwhile.
			case index == 0:
				firstPosition = position
			}
		}
		s.findLeader(0).crash(false)
		s.runFor(10 * time.Second)
		resumed := s.clients[1].subscribe(subscribeRequest{topic: "load/0", start: wire.StartAfter, after: wire.Position{Epoch: firstPosition.Epoch}})
		s.waitForCursor(resumed, firstPosition, time.Second)
		created := s.clients[1].subscribe(subscribeRequest{topic: "new"})
		if !s.runUntil(time.Second, func() bool { return created.isConfirmed }) {
			s.abortf("a subscription to a new topic is not confirmed after 1 s")
		}
		for _, n := range slices.DeleteFunc(s.selectNodes(wire.RoleBroker), (*node).isDead) {
			statistics := n.engine.Broker.GetStatistics()
			if statistics.MemoryBytes > limitBytes {
				s.abortf("%s uses %d bytes, above its limit of %d bytes", n.info.Name, statistics.MemoryBytes, limitBytes)
			}
		}
		if s.getStatus().NoRoomShardCount == 0 {
			s.abortf("the repair has finished, expected it to wait for memory")
		}
	})
}
