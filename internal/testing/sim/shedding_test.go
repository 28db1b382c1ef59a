package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// unevenWorkers describes the loss and the return of the last of three gateways. Each of the others has two workers.
// The lost gateway's worker reconnects to the first, which lacks the capacity for it.
type unevenWorkers struct {
	// groupCounts has those of the lost gateway's worker, of the first gateway's two and of the second's two.
	// A gateway can carry about 245 groups.
	groupCounts [5]int
	// isPinned lets the first gateway's workers reach no other.
	isPinned bool
	// duration is the time from the return to the end of the measurement.
	duration time.Duration
}

// heavyWorkerCounts loads the first gateway to 118%, and to 65% once its heaviest worker has moved.
var heavyWorkerCounts = [5]int{100, 130, 60, 100, 100}

// measureReturn returns the longest delivery to a group in the last 5 s, and the number of moves.
func (u unevenWorkers) measureReturn(t *testing.T, seed uint64) (longest time.Duration, moveCount uint64) {
	const kibibyteCost = 1200 * time.Microsecond
	configure := func(config *Config) { config.Seed, config.ShardCount, config.GatewayCount = seed, 4, 3 }
	runLoad(t, configure, loadProfile{clientCount: 2, topicsPerClient: 10, payloadBytes: 200}, func(g *loadGenerator) {
		s, gateways := g.sim, g.sim.selectNodes(wire.RoleIngress)
		// The only publisher stays on the second gateway.
		g.clients = g.clients[1:]
		recordDelivery := func(_ int, message *wire.GroupMessage) {
			var content wire.Content
			if err := content.Decode(message.Content); err != nil {
				s.abortf("decode a group's message: %v", err)
			}
			longest = max(longest, s.world.Now()-time.Duration(binary.LittleEndian.Uint64(content.Payload)))
		}
		var filters []string
		for index := range slices.Max(u.groupCounts[:]) {
			filters = append(filters, string(g.clients[0].topics[index%len(g.clients[0].topics)]))
		}
		var workers []*client
		// blockOtherGateways makes workers[index] reach only gateways[gatewayIndex], until the result is called.
		blockOtherGateways := func(index, gatewayIndex int) (release func()) {
			from, first := workers[index].process.Address, gateways[(gatewayIndex+1)%3].process.Address
			second := gateways[(gatewayIndex+2)%3].process.Address
			s.world.Block(from, first)
			s.world.Block(from, second)
			return func() {
				s.world.Unblock(from, first)
				s.world.Unblock(from, second)
			}
		}
		for index, gatewayIndex := range []int{2, 0, 0, 1, 1} {
			servers := gateways
			if u.isPinned && gatewayIndex == 0 {
				servers = gateways[:1]
			}
			workers = append(workers, s.startGroupWorker(manyGroupsWorker{
				namePrefix: fmt.Sprint(index, "-"), filters: filters[:u.groupCounts[index]], gateways: servers,
				batchSize: 500, handleMessage: recordDelivery,
			}))
			release := blockOtherGateways(index, gatewayIndex)
			s.runFor(2 * time.Second)
			release()
		}
		for _, n := range gateways {
			s.world.SetHost(n.process.Address, n.info.Machine)
		}
		s.setCPUBudgets(kibibyteCost, gateways...)
		defer s.setHostBudgets(simnet.Budget{})
		g.publishesPerSecond = 100
		s.runFor(4 * time.Second)
		release := blockOtherGateways(0, 0)
		gateways[2].crash(false)
		s.runFor(8 * time.Second)
		if !u.isPinned {
			release()
		}
		gateways[2].start()
		s.runFor(u.duration - 5*time.Second)
		longest = 0
		s.runFor(5 * time.Second)
		moveCount = countMoves(gateways)
	})
	return longest, moveCount
}

func TestOverloadedGatewayMovesSingleWorkersToAHostThatReturns(t *testing.T) {
	t.Parallel()
	// The waits of 10 and 20 s permit three moves. That of all the gateway's clients would be seven.
	const maxMoveCount = 3
	var totalMoveCount uint64
	for seed := uint64(1); seed <= maxLoadSeed; seed++ {
		scenario := unevenWorkers{groupCounts: heavyWorkerCounts, duration: 45 * time.Second}
		longest, moveCount := scenario.measureReturn(t, seed)
		if longest == 0 || longest > failover.MaxPause {
			t.Errorf("seed %d: the longest delivery took %s, expected one within %s", seed, longest, failover.MaxPause)
		}
		if totalMoveCount += moveCount; moveCount > maxMoveCount {
			t.Errorf("seed %d: %d clients were asked to move, expected at most %d", seed, moveCount, maxMoveCount)
		}
	}
	if totalMoveCount == 0 {
		t.Error("no client was asked to move in any seed, expected an overload that needs it")
	}
}

// One move takes the gateway from 118% to 82%, which leaves it little time for its backlog.
func TestOverloadedGatewayReadsItsBacklogAfterAMove(t *testing.T) {
	t.Parallel()
	scenario := unevenWorkers{groupCounts: [5]int{90, 100, 100, 100, 100}, duration: 25 * time.Second}
	for seed := uint64(1); seed <= maxLoadSeed; seed++ {
		longest, moveCount := scenario.measureReturn(t, seed)
		if longest == 0 || longest > failover.MaxPause {
			t.Errorf("seed %d: the longest delivery took %s, expected one within %s", seed, longest, failover.MaxPause)
		}
		if moveCount == 0 || moveCount > 2 {
			t.Errorf("seed %d: %d clients were asked to move, expected 1 or 2", seed, moveCount)
		}
	}
}

func TestOverloadedGatewayRarelyMovesWorkersThatComeBack(t *testing.T) {
	t.Parallel()
	// The waits are at least 10, 20 and 40 s.
	const maxMoveCount = 3
	scenario := unevenWorkers{groupCounts: heavyWorkerCounts, isPinned: true, duration: 40 * time.Second}
	_, moveCount := scenario.measureReturn(t, 1)
	if moveCount == 0 || moveCount > maxMoveCount {
		t.Errorf("%d clients were asked to move, expected 1 to %d", moveCount, maxMoveCount)
	}
}
