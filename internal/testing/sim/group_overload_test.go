package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// groupSequences checks that each group gets each topic's messages without a hole. Repetitions are permitted.
type groupSequences struct {
	sim *Simulation
	// lastSequences is indexed by topic, and then by group.
	lastSequences map[string]map[int]uint64
	repeatedCount int
}

func (c *groupSequences) recordMessage(groupIndex int, message *wire.GroupMessage) {
	topic, sequence := string(message.Topic), message.Position.Sequence
	if c.lastSequences[topic] == nil {
		c.lastSequences[topic] = make(map[int]uint64)
	}
	switch lastSequence := c.lastSequences[topic][groupIndex]; {
	case message.Gap != wire.GapNone:
		c.sim.failf("group %d got a notice of %v, expected none", groupIndex, message.Gap)
	case sequence > lastSequence+1:
		c.sim.failf("group %d got sequence %d of topic %q, expected %d", groupIndex, sequence, topic, lastSequence+1)
	case sequence <= lastSequence:
		c.repeatedCount++
	default:
		c.lastSequences[topic][groupIndex] = sequence
	}
}

// isComplete reports whether groupCount groups have each message that the topics' subscribers have.
func (c *groupSequences) isComplete(g *loadGenerator, groupCount int) bool {
	for cursor, topic := range g.subscribedTopics {
		completeCount := 0
		for _, sequence := range c.lastSequences[string(topic)] {
			if sequence >= cursor.Sequence {
				completeCount++
			}
		}
		if c.lastSequences[string(topic)] != nil && completeCount < groupCount {
			return false
		}
	}
	return true
}

// runOverloadedGroups kills and starts one of three hosts that lack CPU time, and then stalls some. Members time out
// and move meanwhile, and read their backlogs from replicas that are still being copied.
func runOverloadedGroups(t *testing.T, seed uint64) (repeatedCount int) {
	const publisherCount, groupsPerTopic, workerCount, stallCount = 8, 4, 3, 6
	configure := func(config *Config) {
		config.Seed, config.ShardCount = seed, 48
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 3, 3, 3, 0
	}
	profile := loadProfile{clientCount: publisherCount, topicsPerClient: 20, payloadBytes: 100, canMove: true}
	runLoad(t, configure, profile, func(g *loadGenerator) {
		s := g.sim
		checker := groupSequences{sim: s, lastSequences: make(map[string]map[int]uint64)}
		var filters []string
		for index := range publisherCount * groupsPerTopic {
			filters = append(filters, fmt.Sprint("load/", index%publisherCount, "/#"))
		}
		for range workerCount {
			s.startGroupWorker(manyGroupsWorker{
				filters: filters, gateways: s.selectNodes(wire.RoleEgress), batchSize: 500,
				handleMessage: checker.recordMessage,
			})
		}
		s.runFor(3 * time.Second)
		g.publishesPerSecond = 600
		for _, n := range s.nodes {
			s.world.SetBudget(n.info.Machine, simnet.Budget{
				KibibyteCost: time.Millisecond + s.world.DrawDuration(2500*time.Microsecond),
				MaxReadBytes: 8 << 10 << s.random.IntN(4),
			})
		}
		s.runFor(2 * time.Second)
		killed := chooseOne(s.random, s.nodes...)
		killed.crash(false)
		s.runFor(2*time.Second + s.world.DrawDuration(10*time.Second))
		killed.start()
		for range stallCount {
			s.runFor(500*time.Millisecond + s.world.DrawDuration(4*time.Second))
			if process := chooseOne(s.random, s.nodes...).process; s.random.IntN(2) == 0 {
				process.Call(func() { process.ChargeCPU(s.world.DrawDuration(4 * time.Second)) })
			}
		}
		s.setHostBudgets(simnet.Budget{})
		g.stopAndDrain()
		if !s.pollUntil(time.Minute, func() bool { return checker.isComplete(g, groupsPerTopic) }) {
			s.abortf("a group lacks the last messages of a topic, expected those that its subscriber has")
		}
		repeatedCount = checker.repeatedCount
	})
	return repeatedCount
}

func TestOverloadedGroupsSkipNoMessageWhenAHostReturns(t *testing.T) {
	t.Parallel()
	repeatedCount := 0
	for seed := uint64(1); seed <= maxLoadSeed; seed++ {
		repeatedCount += runOverloadedGroups(t, seed)
	}
	if repeatedCount == 0 {
		t.Error("no message was repeated in any seed, expected an overload that replaces members")
	}
}
