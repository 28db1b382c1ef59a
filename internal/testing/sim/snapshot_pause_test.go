package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The snapshot has 50 MB, and takes 100 ms to encode. A pause of that length exceeds 2 s for a shard of 1 GB.
func TestSnapshotOfALargeShardPausesNoDelivery(t *testing.T) {
	const topicCount, maxLatency = 50_000, 50 * time.Millisecond
	configure := func(config *Config) {
		config.BrokerCount, config.GatewayCount, config.HostCount, config.ShardCount = 3, 3, 3, 1
		config.Retention = time.Hour
	}
	testLoad(t, configure, loadProfile{clientCount: 3, topicsPerClient: 1, payloadBytes: 16}, func(g *loadGenerator) {
		s := g.sim
		filler := s.newUncheckedClient(func(clientcore.Event) {}, s.getGateway(0))
		for index := range topicCount {
			filler.publishUnchecked(fmt.Sprintf("%0*d", wire.MaxTopicBytes, index), 1, 0)
			s.runFor(100 * time.Microsecond)
		}
		g.publishesPerSecond = 1000
		leader, follower := s.findLeader(0), s.listMembers()[1]
		follower.crash(false)
		s.runFor(2 * time.Second)
		if longest := slices.Max(g.measureFor(time.Second).deliveryLatencies); longest > maxLatency {
			s.abortf("a delivery took %s before the restart, expected at most %s", longest, maxLatency)
		}
		follower.start()
		s.waitUntilRepaired()
		longest := slices.Max(g.sample.deliveryLatencies)
		if leader.engine.Broker.GetStatistics().SnapshotCount == 0 {
			s.abortf("%s has sent no snapshot", leader.info.Name)
		}
		knownbug.Expect(t, "TOP-5", longest > maxLatency, "a delivery took %s during the snapshot", longest)
	})
}
