package broker

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// inheritedRunBytes is what one publish of newLargeProducerFixture adds to the inherited entry of its producer.
const inheritedRunBytes = 36

// newLargeProducerFixture returns four brokers. The shard on the first three has one inherited entry of entryBytes.
func newLargeProducerFixture(
	t *testing.T, entryBytes, finalizedVersion int, options ...func(*fixture),
) (f *fixture, expected []byte) {
	f = newFixture(t, 1, Config{}, append(options, func(f *fixture) { f.finalizedVersion = finalizedVersion })...)
	f.addBroker()
	// Counters that are not consecutive take one run each.
	for index := range uint64(entryBytes / inheritedRunBytes) {
		command := wire.PublishCommand{Producer: 1, Topic: []byte("meter")}
		command.Counter = 2 + 2*index
		f.gateway.Call(func() { f.gateway.links.GetPeer(1).Send(&wire.Propose{Generation: 1, Command: command.Append(nil)}) })
		if index%1000 == 0 {
			f.run(10 * time.Millisecond)
		}
	}
	f.run(time.Second)
	part, _ := f.brokers[1].broker.shards[0].state.BuildInheritance(0, math.MaxInt)
	if len(part.Entries) < entryBytes {
		t.Fatalf("the inheritance has %d bytes, expected at least %d", len(part.Entries), entryBytes)
	}
	return f, part.Entries
}

// checkInheritedProducer ignores the times of the runs, which are relative to each state's log time.
func (f *fixture) checkInheritedProducer(expected []byte, nodes ...int) {
	f.t.Helper()
	part, entryCount := f.brokers[nodes[0]-1].broker.shards[0].state.BuildInheritance(0, math.MaxInt)
	f.checkInheritedCount(entryCount, nodes...)
	if len(part.Entries) != len(expected) {
		f.t.Fatalf("the heir has %d bytes of entries, expected %d", len(part.Entries), len(expected))
	}
	const positionBytes = 20
	for offset := len(expected) - inheritedRunBytes; offset > 0; offset -= inheritedRunBytes {
		if !bytes.Equal(part.Entries[offset:offset+positionBytes], expected[offset:offset+positionBytes]) {
			f.t.Fatalf("the run at offset %d differs from the survivor's", offset)
		}
	}
	for index, n := range f.brokers {
		if count := n.links.GetStatistics().RejectionCount; count > 0 {
			f.t.Errorf("broker %d has rejected %d links, expected none", index+1, count)
		}
	}
}

func TestEntryAboveTheLimitOfAFrameIsInherited(t *testing.T) {
	tests := []struct {
		name       string
		entryBytes int
		heirs      []int
	}{
		{"the leader is its own source", wire.MaxPeerBodyBytes + 1<<10, []int{2, 3, 4}},
		{"the size exceeds 24 bits", wire.MaxEncodableBodyBytes + 1<<10, []int{4, 1, 3}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f, expected := newLargeProducerFixture(t, test.entryBytes, wire.Version7)
			f.recreateShard([]wire.NodeID{2}, test.heirs...)
			f.publishTable()
			f.checkInheritedProducer(expected, test.heirs...)
		})
	}
}

func TestInheritanceSurvivesTheDeathOfItsLeaderWithinAnEntry(t *testing.T) {
	f, expected := newLargeProducerFixture(t, 5*inheritanceFragmentBytes, wire.Version7)
	f.recreateShard([]wire.NodeID{2}, 4, 2, 3)
	leader := f.brokers[3]
	var killWithinEntry func()
	killWithinEntry = func() {
		if s := leader.broker.shards[0]; s == nil || s.state.CountMemoryBytes() < 2*inheritanceFragmentBytes {
			f.world.Schedule(100*time.Microsecond, killWithinEntry)
		} else if leader.Kill(); !s.state.IsInheriting() {
			t.Error("broker 4 had inherited the entry when it was killed")
		}
	}
	killWithinEntry()
	f.publishTable()
	f.checkInheritedProducer(expected, 2, 3)
}

func TestLargestWholeEntryIsInheritedBeforeFinalization(t *testing.T) {
	const entryBytes = wire.MaxInheritedFragmentBytes - 2*inheritedRunBytes
	f, expected := newLargeProducerFixture(t, entryBytes, wire.MinPeerProtocolVersion)
	f.recreateShard([]wire.NodeID{2}, 4, 1, 3)
	f.publishTable()
	f.checkInheritedProducer(expected, 4, 1, 3)
}

func TestOversizedEntryMakesOnlyItsShardWaitForFinalization(t *testing.T) {
	f, expected := newLargeProducerFixture(t, wire.MaxPeerBodyBytes+1<<10, wire.MinPeerProtocolVersion)
	f.recreateShard([]wire.NodeID{2}, 4, 1, 3)
	f.publishTable()
	f.run(3 * f.brokers[1].broker.getMaxArchiveLifetime())
	if status := f.publish("trip", 1); status != wire.StatusBusy {
		t.Fatalf("status = %v before the finalization, expected busy", status)
	}
	f.gateway.Call(func() { f.gateway.links.Finalize(wire.Version7) })
	f.run(oversizedPartRetryInterval + 5*time.Second)
	f.checkInheritedProducer(expected, 4, 1, 3)
}

func TestUpgradedSurvivorIsPreferredToAnEqualOneOfThePreviousRelease(t *testing.T) {
	f, _ := newLargeProducerFixture(t, wire.MaxPeerBodyBytes+1<<10, wire.MinPeerProtocolVersion, func(f *fixture) {
		f.maxVersions = map[int]int{2: wire.MinPeerProtocolVersion}
	})
	f.recreateShard([]wire.NodeID{2, 3}, 4, 1, 3)
	f.publishTable()
	if source := f.brokers[3].broker.inheritances.attempts[0].source; source != 3 {
		t.Fatalf("the source is broker %d, expected 3", source)
	}
}

// rawFrame is sent without the check of wire.EndFrame, as by the previous release.
type rawFrame wire.RawFrame

func (f *rawFrame) Append(buffer []byte) []byte {
	return append(wire.AppendUint32(buffer, uint32(len(f.Body))<<8|uint32(f.Type)), f.Body...)
}

func TestOversizedReplyOfThePreviousReleaseEndsNoLink(t *testing.T) {
	f := newFixture(t, 1, Config{}, func(f *fixture) {
		f.finalizedVersion = wire.MinPeerProtocolVersion
		f.maxVersions = map[int]int{2: wire.MinPeerProtocolVersion}
	})
	f.addBroker()
	f.putRecord("session", 1)
	f.recreateShard([]wire.NodeID{2}, 4, 1, 3)
	leader, source := f.brokers[3], f.brokers[1]
	// The source defers every request, so that the test can answer in its place.
	source.broker.loading.pending[0] = []*archive{{shard: &shard{}}}
	source.Machine = linksOnly{source}
	f.table.Version++
	for _, n := range []*testNode{f.brokers[0], f.brokers[2], leader} {
		n.Call(func() { n.broker.ApplyTable(&f.table) })
	}
	f.run(5 * time.Second)
	for _, entryBytes := range []int{0, 2 * wire.MaxPeerBodyBytes} {
		request := source.broker.inheritances.deferred[len(source.broker.inheritances.deferred)-1]
		reply := wire.InheritanceReply{ID: request.ID, Generation: 1, CommitIndex: 1}
		body := append(reply.Append(nil)[wire.HeaderBytes:], make([]byte, entryBytes)...)
		source.Call(func() { request.peer.Send(&rawFrame{wire.TypeInheritanceReply, body}) })
		f.run(time.Second)
	}
	source.broker.loading.pending[0] = nil
	attempt, rejectionCount := leader.broker.inheritances.attempts[0], leader.links.GetStatistics().RejectionCount
	if attempt.retryAt == 0 || rejectionCount > 0 {
		t.Fatalf("retryAt = %s after %d rejected links, expected a retry and no rejection", attempt.retryAt, rejectionCount)
	}
}

// linksOnly runs a node without its broker's timers.
type linksOnly struct{ node *testNode }

func (l linksOnly) Poll() time.Duration { return l.node.links.Poll() }

func TestOversizedFrameEndsNeitherALinkNorTheProcess(t *testing.T) {
	f := newFixture(t, 1, Config{})
	oversized := &wire.Propose{Generation: 1, Command: make([]byte, wire.MaxEncodableBodyBytes+1)}
	f.send(f.gateway, 1, oversized)
	f.send(f.brokers[0], 1, oversized)
	status, rejectionCount := f.publish("trip", 1), f.brokers[0].links.GetStatistics().RejectionCount
	if status != wire.StatusAcknowledged || rejectionCount > 0 {
		t.Fatalf("status = %v after %d rejected links, expected an acknowledgment and none", status, rejectionCount)
	}
}
