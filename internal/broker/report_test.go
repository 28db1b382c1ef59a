package broker

import (
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestReportInPartsHasEachReplicaOnce(t *testing.T) {
	const shardCount = 2*reportPartReplicaCount + 1
	f := newFixture(t, shardCount, Config{})
	var report assignment.Report
	partCount := 1
	for !f.brokers[0].broker.ContinueReport(&report) {
		partCount++
	}
	if partCount != 3 || len(report.Replicas) != shardCount || report.TableVersion != f.table.Version {
		t.Fatalf("%d parts have %d replicas of table %d, expected 3, %d and %d", partCount, len(report.Replicas), report.TableVersion, shardCount, f.table.Version)
	}
	for index, replica := range report.Replicas {
		if int(replica.Shard) != index {
			t.Fatalf("replica %d is of shard %d", index, replica.Shard)
		}
	}
}

// Each broker reports twice per second, and visits each replica as often.
func TestReportAndSweepAllocateNothingPerReplica(t *testing.T) {
	const shardCount = 2 * reportPartReplicaCount
	b := newFixture(t, shardCount, Config{}).brokers[0].broker
	if count := testing.AllocsPerRun(10, func() { b.BuildReport() }); count > 8 {
		t.Errorf("a report of %d replicas makes %.0f allocations, expected at most 8", shardCount, count)
	}
	count := testing.AllocsPerRun(10, func() {
		for _, s := range b.shards {
			s.maintain()
		}
	})
	if count > 0 {
		t.Errorf("a sweep of %d replicas makes %.0f allocations, expected none", shardCount, count)
	}
}
