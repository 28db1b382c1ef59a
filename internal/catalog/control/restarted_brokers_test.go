package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
	count := countCommits(time.Minute, 2)
	knownbug.Expect(t, "UNL-53", count > maxCommitCount, "%d restarted brokers took %d commits", brokerCount, count)
}
