package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestBackfillAsksAgainAfterTheMembersChange(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	added := f.addBroker()
	// A broker at its memory limit does not backfill, so the test runs the task itself.
	added.broker.config.MemoryLimitBytes = 1
	f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
	f.publishTable()
	task := &backfillTask{shard: added.broker.shards[0]}
	added.Call(func() { added.broker.advanceTask(task) })
	f.run(time.Second)
	// Members 1 and 2 answered before they had copied the range from member 3, which has left since.
	task.lacking = []wire.NodeID{1, 2}
	f.table.Shards[0].Members = makeMembers(1, 2, 4)
	f.publishTable()
	added.Call(func() { added.broker.advanceTask(task) })
	f.run(time.Second)
	if task.source == nil || added.broker.GetStatistics().MissingBytes == 0 {
		t.Fatal("the range was abandoned, expected another request")
	}
}
