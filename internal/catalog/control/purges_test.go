package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// listPurgeEntries returns an entry at index for each shard's current generation.
func (c *testCluster) listPurgeEntries(index uint64) (entries []assignment.PurgeEntry) {
	for id, shard := range c.state.Shards {
		entries = append(entries, assignment.PurgeEntry{Shard: wire.ShardID(id), Generation: shard.Generation, Index: index})
	}
	return entries
}

func (c *testCluster) checkPurgeFilters(expected ...string) {
	c.t.Helper()
	var filters []string
	for _, purge := range c.state.BuildTable().Purges {
		filters = append(filters, purge.Filter)
	}
	if !slices.Equal(filters, expected) {
		c.t.Fatalf("the table has the purges %q, expected %q", filters, expected)
	}
}

func TestPurgeIsKeptUntilEveryHolderHasAppliedIt(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	lagging := c.brokers[2]
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		if broker == lagging {
			report.PurgedVersion = 0
		}
	}
	c.commit(c.state.RecordPurge("trip/#", c.listPurgeEntries(10)))
	c.run(time.Minute)
	c.replaceController()
	c.run(time.Minute)
	c.checkPurgeFilters("trip/#")
	checkEqual(t, "unpurged brokers", fmt.Sprint(c.getView().ListUnpurgedBrokers(&c.state.Purges[0])), "[broker-2]")
	c.editReport = nil
	c.run(time.Second)
	c.checkPurgeFilters()
}

func TestPurgeIsKeptForAnUnreachableBrokerUntilItIsGone(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.kill(c.brokers[2])
	c.commit(c.state.RecordPurge("trip/#", c.listPurgeEntries(10)))
	c.run(time.Minute)
	c.checkPurgeFilters("trip/#")
	c.start(c.brokers[2])
	c.settle()
	c.checkPurgeFilters()
}

func TestPurgeOfAnEndedOrInheritingGenerationIsOutdated(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	entries, state := c.listPurgeEntries(10), *c.state
	state.Shards = slices.Clone(state.Shards)
	state.Shards[1].Fenced = true
	state.Shards[2].Generation++
	state.Shards[3].Inherits = true
	state.Shards[4].Inherits, state.Shards[4].HasInherited = true, true
	entries = append(entries, assignment.PurgeEntry{Shard: testShardCount})
	checkEqual(t, "outdated shards", fmt.Sprint(state.ListOutdatedShards(entries)), "[1 2 3 64]")
}

func TestRecordedPurgesAreBoundedAndReplacedByACoveringOne(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	for index := range min(maxPurgeCount, maxPurgeEntryCount/testShardCount) {
		c.commit(c.state.RecordPurge(fmt.Sprintf("trip/%d/#", index), c.listPurgeEntries(10)))
	}
	for name, uncovering := range map[string]assignment.Purge{
		"another filter": {Filter: "driver/#", Entries: c.listPurgeEntries(11)},
		"earlier entry":  {Filter: "trip/#", Entries: c.listPurgeEntries(9)},
		"fewer shards":   {Filter: "trip/#", Entries: c.listPurgeEntries(11)[1:]},
	} {
		if _, err := c.state.RecordPurge(uncovering.Filter, uncovering.Entries); err == nil {
			t.Errorf("%s: a purge beyond the limit was recorded", name)
		}
	}
	c.commit(c.state.RecordPurge("trip/#", c.listPurgeEntries(11)))
	c.checkPurgeFilters("trip/#")
}
