package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// addMemberWithoutBackfill adds broker 4 to the shard, at its memory limit, where it starts no backfill.
func (f *fixture) addMemberWithoutBackfill() *testNode {
	added := f.addBroker()
	added.broker.config.MemoryLimitBytes = 1
	f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
	f.publishTable()
	return added
}

func TestBackfillAsksAgainAfterTheMembersChange(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	added := f.addMemberWithoutBackfill()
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

func TestBackfillWaitsForItsOwnExpiryOfARangeThatExpiredOnTheSources(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	added := f.addMemberWithoutBackfill()
	applyExpiry := func(n *testNode) {
		n.Call(func() { n.broker.shards[0].state.Apply(2*f.cluster.Retention, []byte{byte(wire.CommandTick)}) })
	}
	for _, source := range f.brokers[:3] {
		applyExpiry(source)
	}
	added.broker.config.MemoryLimitBytes = f.brokers[0].broker.config.MemoryLimitBytes
	if f.run(time.Second); added.broker.GetStatistics().MissingBytes == 0 {
		t.Fatal("the range was abandoned as lost, expected a wait")
	}
	applyExpiry(added)
	if f.run(time.Second); added.broker.shards[0].isBackfilling {
		t.Fatal("the backfill continues after the range has expired")
	}
}

func TestBackfillRateFollowsTheMissingShare(t *testing.T) {
	const heldBytes = 10 << 30
	for _, test := range []struct {
		name       string
		totalBytes int64
		expected   time.Duration
	}{
		{"restarted broker", heldBytes, minBackfillInterval},
		{"one of five survivors", heldBytes / 5, 5 * fullShareInterval},
		{"one of sixty survivors", heldBytes / 60, maxShareInterval},
	} {
		pace := backfillPace{totalBytes: test.totalBytes}
		if actual := pace.getInterval(backfillRequestBytes, heldBytes); actual != test.expected {
			t.Errorf("%s: interval = %s, expected %s", test.name, actual, test.expected)
		}
	}
}

func TestBackfillSlowsDownWithQueueingDelayButNotWithDistance(t *testing.T) {
	for _, test := range []struct {
		name                      string
		shortest, usual, expected time.Duration
	}{
		{"idle", 200 * time.Microsecond, 250 * time.Microsecond, minBackfillInterval},
		{"idle and distant", 20 * time.Millisecond, 20 * time.Millisecond, minBackfillInterval},
		{"loaded", 200 * time.Microsecond, 1200 * time.Microsecond, 4 * time.Millisecond},
		{"overloaded", 200 * time.Microsecond, time.Second, maxBackfillInterval},
	} {
		pace := newBackfillPace()
		pace.recordRoundTrip(1, backfillRequestBytes, test.shortest)
		for range 100 {
			pace.recordRoundTrip(1, backfillRequestBytes, test.usual)
		}
		if actual := pace.getInterval(backfillRequestBytes, 0).Round(10 * time.Microsecond); actual != test.expected {
			t.Errorf("%s: interval = %s, expected %s", test.name, actual, test.expected)
		}
	}
}
