package broker

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

const archivedMessageBytes = 1 << 20

// newArchiveFixture re-creates a shard whose topics "old" and "new" have a message each, at the ages of 40 and 10 s.
// Broker 1 survives as a member, and broker 2 without a replica.
func newArchiveFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, Config{})
	f.addBroker()
	// Zeros would take no memory after an erasure.
	content := bytes.Repeat([]byte{1}, archivedMessageBytes)
	f.send(f.gateway, f.routes[0].Leader, f.makeProposal("old", content))
	f.run(30 * time.Second)
	f.send(f.gateway, f.routes[0].Leader, f.makeProposal("new", content))
	f.recreateShard([]wire.NodeID{1, 2}, 1, 3, 4)
	f.publishTable()
	return f
}

// checkArchives requires that both survivors serve and hold the messages of the expected topics only.
func (f *fixture) checkArchives(expected map[string]bool) {
	f.t.Helper()
	for index, n := range f.brokers[:2] {
		for _, name := range []string{"old", "new"} {
			result := n.broker.findState(0, 1).Read([]byte(name), wire.Position{}, 1, false, nil)
			if isServed := len(result.Contents) > 0; isServed != expected[name] || !isServed && result.Gap == wire.GapNone {
				f.t.Errorf("broker %d serves %d messages of %q with the gap %q, expected a message: %t", index+1, len(result.Contents), name, result.Gap, expected[name])
			}
		}
		if usedBytes := n.broker.pool.CountUsedBytes(); usedBytes/archivedMessageBytes != int64(len(expected)) {
			f.t.Errorf("broker %d uses %d bytes, expected %d messages", index+1, usedBytes, len(expected))
		}
	}
}

func TestArchivedMessagesExpireOneWindowAfterTheirPublish(t *testing.T) {
	f := newArchiveFixture(t)
	f.run(19 * time.Second)
	f.checkArchives(map[string]bool{"old": true, "new": true})
	f.run(15 * time.Second)
	f.checkArchives(map[string]bool{"new": true})
}

func TestRetentionRuleCoversArchives(t *testing.T) {
	f := newArchiveFixture(t)
	f.table.RetentionPolicy = wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "new", Retention: wire.MinRuleRetention}}}
	f.publishTable()
	f.run(2 * time.Second)
	f.checkArchives(map[string]bool{"old": true})
}

func TestPurgeAndUsageCoverArchives(t *testing.T) {
	f := newArchiveFixture(t)
	checkUsage := func(expectedCount int64) {
		t.Helper()
		var usedBytes int64
		for _, n := range f.brokers[:2] {
			n.broker.VisitArchiveUsage(0, func(sample topic.UsageSample) { usedBytes += sample.ByteCount })
		}
		if usedBytes/archivedMessageBytes != expectedCount {
			t.Errorf("the usage is %d bytes, expected one replica of %d messages", usedBytes, expectedCount)
		}
	}
	checkUsage(2)
	generation, holderNames := f.brokers[0].broker.DescribeRecreation(0)
	if generation != 2 || len(holderNames) != 2 {
		t.Fatalf("DescribeRecreation(0) = %d, %q, expected generation 2 and both survivors", generation, holderNames)
	}
	for _, n := range f.brokers[:2] {
		n.Call(func() { n.broker.PurgeArchives(0, generation, []byte("old")) })
	}
	f.run(time.Second)
	f.checkArchives(map[string]bool{"new": true})
	checkUsage(1)
}

func TestResumeReadsTheArchiveOfEachLaterGeneration(t *testing.T) {
	f := newFixture(t, 1, Config{})
	for range 2 {
		f.publish("trip", 10)
		f.recreateShard([]wire.NodeID{1}, 1, 2, 3)
		f.publishTable()
	}
	f.publish("trip", 10)
	f.publish("trip", 10)
	f.send(f.gateway, 1, &wire.Fetch{After: wire.Position{Epoch: wire.MakeEpoch(1, 1), Sequence: 1}, MaxBytes: 1000, AcceptLoss: true, Topic: []byte("trip")})
	f.expectEvents("fetched status=0 gap=lost after=0 count=1")

	survivor := f.brokers[0].broker
	end := wire.ShardCursor{Generation: 1, Offset: survivor.findState(0, 1).GetEndOffset()}
	result := survivor.scanShard(&scanRequest{Scan: wire.Scan{Cursor: end, AcceptLoss: true, Filter: []byte("#")}})
	if result.Range.Generation != 2 || result.Gap != wire.GapLost || len(result.Messages) == 0 {
		t.Fatalf("the scan has the range %+v and the gap %q, expected a loss and the message of generation 2", result.Range, result.Gap)
	}
}

func TestEarlierSurvivorIsInTheRouteAndMustAnswerAPurge(t *testing.T) {
	f := newArchiveFixture(t)
	f.recreateShard([]wire.NodeID{1}, 1, 3, 4)
	f.table.Shards[0].EarlierSurvivors = []wire.NodeID{2}
	f.publishTable()
	if _, holderNames := f.brokers[0].broker.DescribeRecreation(0); !slices.Contains(f.routes[0].Replicas, 2) || !slices.Contains(holderNames, "node-2") {
		t.Fatalf("the route has the replicas %v and the holders are %q, expected broker 2 in both", f.routes[0].Replicas, holderNames)
	}
}

func TestRestartedSurvivorLeavesTheRoute(t *testing.T) {
	f := newArchiveFixture(t)
	f.brokers[1].Kill()
	f.table.Directory = wire.Directory{Version: f.table.Directory.Version + 1, Brokers: slices.Delete(slices.Clone(f.table.Directory.Brokers), 1, 2)}
	f.publishTable()
	if replicas := f.routes[0].Replicas; !slices.Equal(replicas, []wire.NodeID{1, 3, 4}) {
		t.Fatalf("the route has the replicas %v, expected only the members", replicas)
	}
}

func TestLaggingSurvivorAdoptsAPurgeAndIsNotCounted(t *testing.T) {
	forEachVersion(t, testLaggingSurvivor)
}

func testLaggingSurvivor(t *testing.T, f *fixture) {
	advanced, lagging := f.brokers[0], f.brokers[2]
	f.publish("old", 10)
	f.run(time.Second)
	fenced := f.table.Shards[0]
	fenced.Fenced = true
	lagging.Call(func() { lagging.broker.applyRecord(0, &fenced) })
	f.purgeTopic("old")
	f.publish("new", 10)
	f.recreateShard([]wire.NodeID{3, 1}, 1, 2, 3)
	f.publishTable()
	if result := lagging.broker.findState(0, 1).Read([]byte("old"), wire.Position{}, 1, false, nil); len(result.Contents) > 0 {
		t.Error("the lagging survivor serves the purged message")
	}
	if len(lagging.broker.ListCountedArchives(0)) != 0 || len(advanced.broker.ListCountedArchives(0)) != 1 {
		t.Error("the advanced survivor is not the only one that counts its archive")
	}
}

func TestArchiveWithOnlyInternalMessagesIsNotReported(t *testing.T) {
	for name, expectedCount := range map[string]int{"$hivelane/group/g": 0, "trip": 1, "dead-letter/g/trip": 1} {
		f := newFixture(t, 1, Config{})
		f.publish(name, 10)
		f.recreateShard([]wire.NodeID{1}, 1, 2, 3)
		f.publishTable()
		if archives := f.brokers[0].broker.BuildReport().Archives; len(archives) != expectedCount {
			t.Errorf("a message on %q gives the archive reports %+v, expected %d", name, archives, expectedCount)
		}
	}
}
