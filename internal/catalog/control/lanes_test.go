package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestGroupsOnTwoLanesAreRealigned(t *testing.T) {
	c := newEmptyCluster(t, 6, 3)
	for index := range 6 {
		c.addBroker().Info.Machine = fmt.Sprint("machine-", index%3)
	}
	c.settle()
	countSplitGroups := func() (count int) {
		for _, shard := range c.state.Shards {
			lanes := map[int]bool{}
			for _, member := range shard.Target {
				name := c.getView().getBrokerOf(member).Info.Name
				index, _ := c.state.findBrokerIndex(name)
				lanes[index/3] = true
			}
			count += len(lanes) - 1
		}
		return count
	}
	// Exchanging two brokers' names gives a placement without lanes.
	renamed := *c.state
	renamed.Brokers = slices.Clone(c.state.Brokers)
	exchangeNames := func(a, b *wire.NodeInfo) { a.Name, b.Name = b.Name, a.Name }
	exchangeNames(&c.brokers[0].Info, &c.brokers[3].Info)
	exchangeNames(&renamed.Brokers[0].Info, &renamed.Brokers[3].Info)
	renamed.Brokers[0], renamed.Brokers[3] = renamed.Brokers[3], renamed.Brokers[0]
	c.state = &renamed
	checkEqual(t, "groups on two lanes after the exchange", countSplitGroups(), testShardCount)

	c.settle()
	checkEqual(t, "groups on two lanes after the rebalancing", countSplitGroups(), 0)
}
