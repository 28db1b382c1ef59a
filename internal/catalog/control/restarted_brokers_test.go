package control

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Each commit waits for the voters' disks, so their number decides how soon a restarted zone gets replicas.
func TestRestartedBrokersRegisterInFewCommits(t *testing.T) {
	const brokerCount, maxCommitCount = 24, 2
	state := NewState(wire.Cluster{ID: 1, ShardCount: 1, ReplicaCount: 3}, 3)
	controller := NewController(NewDefaultOptions(), 0, 0)
	// countCommits registers all brokers as the leader does for those that wait together.
	countCommits := func(now time.Duration, startCount uint64) (commitCount int) {
		var waiting []Registration
		for index := range uint64(brokerCount) {
			name, id := fmt.Sprint("broker-", index), wire.NodeID(startCount*brokerCount+index)
			info := wire.NodeInfo{ID: id, Name: name, Address: name + ":1"}
			waiting = append(waiting, Registration{Info: info, DirectoryID: index + 1, StartCount: startCount})
		}
		for index, registration := range waiting {
			change, err := controller.Register(now, state, registration)
			if change != nil {
				controller.AddNewBrokers(now, state, change, waiting[index:])
				state, err = state.Apply(change)
				commitCount++
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		return commitCount
	}
	if count := countCommits(0, 1); count > maxCommitCount {
		t.Errorf("%d new brokers took %d commits, expected at most %d", brokerCount, count, maxCommitCount)
	}
	for now := time.Duration(0); now < time.Minute; now += ReportInterval / 2 {
		controller.advanceUptime(now)
	}
	if count := countCommits(time.Minute, 2); count > maxCommitCount {
		t.Errorf("%d restarted brokers took %d commits, expected at most %d", brokerCount, count, maxCommitCount)
	}
}

func TestRestartsInOneCommitGiveTheSameRecordAsSingleOnes(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	restarted := c.brokers[:4]
	for id := range c.state.Shards {
		c.state.Shards[id].Generation = wire.Generation(c.getUnixSeconds())
		c.state.Shards[id].Survivors = []wire.NodeID{restarted[1].Info.ID, restarted[2].Info.ID}
	}
	c.state.Cluster.Retention = time.Hour
	c.kill(restarted...)
	var waiting []Registration
	for _, broker := range restarted {
		c.start(broker)
		waiting = append(waiting, broker.Registration)
	}
	initial := c.state
	for _, registration := range waiting {
		c.commit(c.controller.Register(c.now, c.state, registration))
	}
	expected := c.state
	checkEqual(t, "last survivor", expected.Shards[0].Survivors[1], restarted[2].Info.ID)

	c.state = initial
	change, err := c.controller.Register(c.now, initial, waiting[0])
	c.controller.AddNewBrokers(c.now, initial, change, waiting)
	c.commit(change, err)
	checkEqual(t, "LossVersion", c.state.LossVersion, c.state.Version)
	checkEqual(t, "equal brokers", slices.Equal(c.state.Brokers, expected.Brokers), true)
	checkEqual(t, "equal shards", reflect.DeepEqual(c.state.Shards, expected.Shards), true)
	slices.Reverse(expected.Predecessors)
	checkEqual(t, "equal predecessors", slices.Equal(c.state.Predecessors, expected.Predecessors), true)
}
