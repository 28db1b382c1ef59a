package broker

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) putRecord(key string, valueBytes int) wire.Status {
	f.lastCounter++
	command := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte(key), Value: make([]byte, valueBytes)}
	// Broker 1 is the preferred leader.
	f.send(f.gateway, 1, &wire.Propose{Generation: f.table.Shards[0].Generation, Cookie: f.lastCounter, Command: command.Append(nil)})
	return f.results[f.lastCounter]
}

// recreateShard fences the only shard, and prepares a table with its next generation on nodes.
func (f *fixture) recreateShard(survivors []wire.NodeID, nodes ...int) {
	f.table.Shards[0].Fenced = true
	f.publishTable()
	members := makeMembers(nodes...)
	f.table.Shards[0] = assignment.Shard{
		Generation: f.table.Shards[0].Generation + 1, Recreated: true, Inherits: true, Survivors: survivors, Founders: members, Members: members, Target: members,
	}
}

func (f *fixture) checkInheritedCount(expected int, nodes ...int) {
	f.t.Helper()
	var first []byte
	for _, node := range nodes {
		state := &f.brokers[node-1].broker.shards[0].state
		part, entryCount := state.BuildInheritance(0, math.MaxInt)
		if first == nil {
			first = part.Entries
		}
		if state.IsInheriting() || entryCount != expected || !bytes.Equal(part.Entries, first) {
			f.t.Fatalf("broker %d has %d entries and IsInheriting() = %t, expected %d equal entries on %v", node, entryCount, state.IsInheriting(), expected, nodes)
		}
	}
}

// newLaggingFixture returns brokers 1 and 2 with three records, and broker 3 with the first only.
func newLaggingFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, Config{})
	f.addBroker()
	f.putRecord("0", 1)
	f.run(time.Second)
	f.brokers[2].Call(func() {
		record := f.table.Shards[0]
		record.Fenced = true
		f.brokers[2].broker.applyRecord(0, &record)
	})
	f.run(time.Second)
	f.putRecord("1", 1)
	f.putRecord("2", 1)
	return f
}

func TestMostAdvancedSurvivorIsInheritedEvenWithoutAReplica(t *testing.T) {
	f := newLaggingFixture(t)
	f.addBroker()
	f.recreateShard([]wire.NodeID{3, 2}, 3, 4, 5)
	f.publishTable()
	f.checkInheritedCount(3, 3, 4, 5)
}

func TestShardRefusesWritesUntilAnUnreachableSurvivorIsDeclaredLost(t *testing.T) {
	f := newLaggingFixture(t)
	f.recreateShard([]wire.NodeID{2, 3}, 1, 3, 4)
	f.brokers[1].Kill()
	f.publishTable()
	if statuses := []wire.Status{f.putRecord("new", 1), f.publish("trip", 1)}; !slices.Equal(statuses, []wire.Status{wire.StatusBusy, wire.StatusBusy}) {
		t.Fatalf("statuses = %v during the inheritance, expected busy", statuses)
	}
	f.run(2 * survivorTimeout)
	if status := f.putRecord("new", 1); status != wire.StatusBusy {
		t.Fatalf("status = %v after survivorTimeout, expected busy", status)
	}
	f.table.LostBrokers = []wire.NodeID{2}
	f.publishTable()
	f.checkInheritedCount(1, 1, 3, 4)
}

func TestShardWaitsForAPartitionedSurvivorThatMayHaveTheLatestState(t *testing.T) {
	for _, test := range []struct {
		name          string
		survivors     []wire.NodeID
		isolatedNode  int
		members       []int
		expectedCount int
	}{
		{"only survivor", []wire.NodeID{2}, 2, []int{1, 3, 4}, 3},
		{"most advanced survivor", []wire.NodeID{2, 3}, 2, []int{1, 3, 4}, 3},
		{"the other survivor's archive outlasts its lifetime", []wire.NodeID{2, 3}, 3, []int{1, 4, 5}, 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newLaggingFixture(t)
			f.addBroker()
			f.recreateShard(test.survivors, test.members...)
			f.setIsolated(test.isolatedNode, true)
			f.publishTable()
			f.run(2 * f.brokers[0].broker.getMaxArchiveLifetime())
			f.setIsolated(test.isolatedNode, false)
			f.run(10 * time.Second)
			f.checkInheritedCount(test.expectedCount, test.members...)
		})
	}
}

func TestOnlyTheFinalStateOfAShutdownEndsTheWaitForASurvivor(t *testing.T) {
	for source, isFinal := range map[wire.NodeID]bool{1: true, 3: false} {
		f := newLaggingFixture(t)
		f.brokers[0].Call(func() {
			s := f.brokers[0].broker.shards[0]
			s.propose(s.broker.self, 0, []byte{byte(wire.CommandStop)}, true)
		})
		f.run(time.Second)
		stoppedGeneration := f.table.Shards[0].Generation
		f.recreateShard([]wire.NodeID{2, source}, 1, 3, 4)
		f.table.Shards[0].StoppedGeneration = stoppedGeneration
		f.brokers[1].Kill()
		f.publishTable()
		if f.run(time.Second); !isFinal {
			f.run(survivorTimeout)
		}
		if isInheriting := f.brokers[0].broker.shards[0].state.IsInheriting(); isInheriting == isFinal {
			t.Errorf("IsInheriting() = %t with the source %d, expected %t", isInheriting, source, !isFinal)
		}
	}
}

func TestReportShowsAnInheritanceWithoutTheFinalState(t *testing.T) {
	for _, test := range []struct {
		survivors []wire.NodeID
		expected  bool
	}{{[]wire.NodeID{2}, true}, {[]wire.NodeID{2, 3}, true}, {[]wire.NodeID{2, 1}, false}} {
		f := newLaggingFixture(t)
		leader := f.brokers[0]
		leader.Call(func() { leader.broker.shards[0].propose(1, 0, []byte{byte(wire.CommandStop)}, true) })
		f.run(time.Second)
		stoppedGeneration := f.table.Shards[0].Generation
		f.recreateShard(test.survivors, 1, 3, 4)
		f.table.Shards[0].StoppedGeneration = stoppedGeneration
		f.brokers[1].Kill()
		f.publishTable()
		if leader.broker.BuildReport().Replicas[0].HasMissedStop {
			t.Errorf("HasMissedStop = true with the survivors %v before the declaration, expected false", test.survivors)
		}
		f.table.LostBrokers = []wire.NodeID{2}
		f.publishTable()
		replica := leader.broker.BuildReport().Replicas[0]
		if replica.HasMissedStop != test.expected || replica.IsInheriting {
			t.Errorf("replica = %+v with the survivors %v, expected HasMissedStop=%t", replica, test.survivors, test.expected)
		}
	}
}

func TestWaitingLeaderRenewsTheArchiveOfThePreviousRelease(t *testing.T) {
	f := newFixture(t, 1, Config{}, func(f *fixture) {
		f.finalizedVersion = wire.MinPeerProtocolVersion
		f.maxVersions = map[int]int{2: wire.MinPeerProtocolVersion}
	})
	f.addBroker()
	f.addBroker()
	f.table.Version = f.table.Directory.Version
	f.putRecord("session", 1)
	f.recreateShard([]wire.NodeID{2, 3}, 1, 4, 5)
	f.brokers[2].Kill()
	f.publishTable()
	source := f.brokers[1].broker
	for range 2 * source.getMaxArchiveLifetime() / time.Second {
		// The previous release drops the archive at expiresAt, whatever the record says.
		if f.run(time.Second); source.archives[0][0].expiresAt <= source.clock.Now {
			t.Fatalf("expiresAt = %s at %s, expected a later time", source.archives[0][0].expiresAt, source.clock.Now)
		}
	}
	f.table.LostBrokers = []wire.NodeID{3}
	f.publishTable()
	f.checkInheritedCount(1, 1, 4, 5)
}

func TestGenerationThatEndsBeforeItHasInheritedIsSkipped(t *testing.T) {
	f := newLaggingFixture(t)
	f.recreateShard([]wire.NodeID{2, 3}, 1, 3, 4)
	f.brokers[1].Kill()
	f.publishTable()
	f.recreateShard([]wire.NodeID{4, 3}, 4, 3, 1)
	f.publishTable()
	f.checkInheritedCount(1, 1, 3, 4)
}

func TestInheritanceSurvivesTheDeathOfItsLeader(t *testing.T) {
	const recordCount = 100
	f := newFixture(t, 1, Config{})
	f.addBroker()
	for index := range recordCount {
		f.putRecord(fmt.Sprint(index), inheritancePartBytes/2)
	}
	f.recreateShard([]wire.NodeID{2}, 4, 2, 3)
	leader := f.brokers[3]
	var killMidway func()
	killMidway = func() {
		if s := leader.broker.shards[0]; s == nil || s.state.CountMemoryBytes() < 10*inheritancePartBytes {
			f.world.Schedule(100*time.Microsecond, killMidway)
		} else if leader.Kill(); !s.group.IsLeader() || !s.state.IsInheriting() {
			t.Error("broker 4 was not leading an inheritance when it was killed")
		}
	}
	killMidway()
	f.publishTable()
	f.checkInheritedCount(recordCount, 2, 3)
}

func TestReplicaReportsItsInheritance(t *testing.T) {
	f := newLaggingFixture(t)
	f.recreateShard([]wire.NodeID{2}, 1, 3, 4)
	f.brokers[1].Pause()
	f.publishTable()
	isInheriting := func() bool { return f.brokers[0].broker.BuildReport().Replicas[0].IsInheriting }
	if !isInheriting() {
		t.Fatal("IsInheriting = false while the survivor is paused")
	}
	f.brokers[1].Resume()
	if f.run(5 * time.Second); isInheriting() {
		t.Fatal("IsInheriting = true after the survivor has resumed")
	}
}

func TestInheritanceOutlastsShortPausesOfItsSourceBeyondTheArchivesLifetime(t *testing.T) {
	const recordCount = 100
	f := newFixture(t, 1, Config{})
	f.addBroker()
	for index := range recordCount {
		f.putRecord(fmt.Sprint(index), inheritancePartBytes/2)
	}
	f.recreateShard([]wire.NodeID{2}, 4, 1, 3)
	leader, source := f.brokers[3], f.brokers[1]
	var pausedAtBytes int64
	var pauseAfterSomeParts func()
	pauseAfterSomeParts = func() {
		s := leader.broker.shards[0]
		if s == nil || s.state.CountMemoryBytes() < pausedAtBytes+10*inheritancePartBytes {
			f.world.Schedule(100*time.Microsecond, pauseAfterSomeParts)
			return
		}
		pausedAtBytes = s.state.CountMemoryBytes()
		source.Pause()
		f.world.Schedule(20*time.Second, func() {
			source.Resume()
			if pausedAtBytes < 40*inheritancePartBytes {
				pauseAfterSomeParts()
			}
		})
	}
	pauseAfterSomeParts()
	f.publishTable()
	f.world.RunUntil(2*time.Minute, func() bool { return !leader.broker.shards[0].state.IsInheriting() })
	f.run(time.Second)
	f.checkInheritedCount(recordCount, 4, 1, 3)
}

func TestSurvivorHoldsTheInheritedStateOnce(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.putRecord("session", 100_000)
	ledger := &f.brokers[0].broker.memory.ledger
	f.run(time.Second)
	expected := ledger.TableBytes
	f.recreateShard([]wire.NodeID{1}, 1, 2, 3)
	f.publishTable()
	f.checkInheritedCount(1, 1, 2, 3)
	if ledger.TableBytes != expected {
		t.Fatalf("TableBytes = %d, expected %d as before the re-creation", ledger.TableBytes, expected)
	}
}

func TestSurvivorHoldsFewShardsTwiceAtATime(t *testing.T) {
	const shardCount, recordCount, valueBytes = 12, 20, 100_000
	f := newFixture(t, shardCount, Config{MemoryLimitBytes: 64 << 20})
	for id := range wire.ShardID(shardCount) {
		for index := range recordCount {
			command := wire.RecordCommand{Operation: wire.RecordPut, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}
			f.send(f.gateway, f.routes[id].Leader, &wire.Propose{Shard: id, Generation: 1, Command: command.Append(nil)})
		}
		f.table.Shards[id].Fenced = true
	}
	f.run(time.Second)
	f.publishTable()
	ledger := &f.brokers[0].broker.memory.ledger
	initialBytes, peakBytes := ledger.TableBytes, int64(0)
	for id := range f.table.Shards {
		members := makeMembers(1, 2, 3)
		f.table.Shards[id] = assignment.Shard{
			Generation: 2, Recreated: true, Inherits: true, Survivors: []wire.NodeID{1}, Founders: members, Members: members, Target: members,
		}
	}
	var measurePeak func()
	measurePeak = func() {
		peakBytes = max(peakBytes, ledger.TableBytes)
		f.world.Schedule(200*time.Microsecond, measurePeak)
	}
	measurePeak()
	f.publishTable()
	if initialBytes < shardCount*recordCount*valueBytes || peakBytes > initialBytes*5/4 || ledger.TableBytes != initialBytes {
		t.Fatalf("TableBytes went from %d through %d to %d, expected a peak of at most 125%%", initialBytes, peakBytes, ledger.TableBytes)
	}
}

func TestSurvivingLeaderPassesOnAcknowledgedRecordsThatItHasNotApplied(t *testing.T) {
	f := newFixture(t, 1, Config{})
	leader := f.brokers[0]
	will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("will"), WillTopic: []byte("will"), Value: new(wire.Content).Append(nil)}
	endOfWill := wire.RecordCommand{Operation: wire.RecordRenew, Key: will.Key, Expected: wire.RecordVersion{Epoch: wire.MakeEpoch(1, 0), Sequence: 1}}
	for index, command := range []wire.RecordCommand{will, endOfWill, {Operation: wire.RecordPut, Key: []byte("session")}} {
		f.gateway.Call(func() {
			f.gateway.links.GetPeer(1).Send(&wire.Propose{Generation: 1, Cookie: uint64(1 + index), Command: command.Append(nil)})
		})
	}
	f.world.RunUntil(time.Second, func() bool { return len(f.results) == 3 })
	if group := leader.broker.shards[0].group; group.GetLastIndex()-group.GetCommitIndex() < 3 || f.results[2] != wire.StatusAcknowledged {
		t.Fatalf("results = %v at commitIndex=%d, expected three acknowledgments before the leader's commit", f.results, group.GetCommitIndex())
	}
	f.recreateShard([]wire.NodeID{1}, 1, 2, 3)
	f.publishTable()
	f.checkInheritedCount(2, 1, 2, 3)
	if endOffset := leader.broker.findState(0, 1).GetEndOffset(); endOffset != 0 {
		t.Fatalf("the archive has %d bytes of messages, expected none from unproven entries", endOffset)
	}
}
