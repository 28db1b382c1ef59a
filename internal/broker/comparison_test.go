package broker

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func withVersion(version int) func(*fixture) {
	return func(f *fixture) { f.finalizedVersion = version }
}

func forEachVersion(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { test(t, newFixture(t, 1, Config{}, withVersion(version))) })
	}
}

// proposeCommand sends command to the leader of the only shard, and lets interval pass.
func (f *fixture) proposeCommand(command []byte, interval time.Duration) {
	proposal := &wire.Propose{Generation: f.routes[0].Generation, Command: command}
	f.gateway.Call(func() { f.gateway.links.GetPeer(f.routes[0].Leader).Send(proposal) })
	f.run(interval)
}

func (n *testNode) readStream() []byte {
	state := &n.broker.shards[0].state
	stream, _ := state.AppendRaw(nil, state.GetStartOffset(), int(state.CountStreamBytes()))
	return stream
}

// diverge makes the node's replica store a message that is in no log.
func (n *testNode) diverge() {
	command := wire.PublishCommand{Producer: 2, PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("will"), Content: []byte("offline")}
	n.broker.shards[0].state.Apply(0, command.Append(nil))
}

func (f *fixture) listDivergedBrokers() (nodes []int) {
	for index, n := range f.brokers {
		if replicas := n.broker.BuildReport().Replicas; len(replicas) > 0 && replicas[0].IsDiverged {
			nodes = append(nodes, index+1)
		}
	}
	return nodes
}

// compareWillOffsets reports whether the streams of the leader and of a learner are equal after a series of wills. The first
// expiry of the retained message stays a deadline on the founders, and is not in the learner's snapshot.
func (f *fixture) compareWillOffsets() (isEqual bool) {
	publishLocation := func(lifetimeSeconds string, interval time.Duration) {
		content := wire.Content{Headers: wire.Headers{}.Add(wire.MessageExpiryHeader, lifetimeSeconds), Payload: []byte("x")}
		f.lastCounter++
		header := wire.PublishHeader{Counter: f.lastCounter, LowestCounter: f.lastCounter, Flags: wire.PublishRetain}
		f.proposeCommand((&wire.PublishCommand{PublishHeader: header, Topic: []byte("location"), Content: content.Append(nil)}).Append(nil), interval)
	}
	publishLocation("7", time.Millisecond)
	publishLocation("8", time.Millisecond)
	added := f.addBroker()
	f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
	f.publishTable()
	for index := range 200 {
		will := wire.RecordCommand{
			Operation: wire.RecordPut, Key: fmt.Append(nil, index), TimeToLiveMillis: 75, WillTopic: []byte("will"), Value: new(wire.Content).Append(nil),
		}
		f.proposeCommand(will.Append(nil), time.Millisecond)
		publishLocation("2", 76*time.Millisecond)
	}
	f.run(time.Second)
	expected := f.brokers[0].readStream()
	if len(expected) == 0 || len(added.readStream()) != len(expected) {
		f.t.Fatalf("the stream of broker 4 has %d bytes, expected the leader's %d and more than 0", len(added.readStream()), len(expected))
	}
	return bytes.Equal(added.readStream(), expected)
}

func TestWillsHaveTheSameOffsetsOnAReplicaFromASnapshot(t *testing.T) {
	forEachVersion(t, func(t *testing.T, f *fixture) {
		if !f.compareWillOffsets() {
			t.Fatal("the stream of broker 4 differs from the leader's")
		}
	})
}

func TestOnlyTheDivergedReplicaReportsADifference(t *testing.T) {
	forEachVersion(t, func(t *testing.T, f *fixture) {
		f.brokers[1].diverge()
		f.publish("trip", 10)
		f.run(3 * comparisonInterval)
		if diverged := f.listDivergedBrokers(); !slices.Equal(diverged, []int{2}) {
			t.Fatalf("diverged brokers = %v, expected broker 2", diverged)
		}
	})
}

func TestBackfillCopiesNothingFromADivergedReplica(t *testing.T) {
	forEachVersion(t, func(t *testing.T, f *fixture) {
		f.publish("trip", 10)
		f.run(time.Second)
		f.brokers[1].diverge()
		for range 40 {
			f.publish("trip", 50_000)
		}
		added := f.addMemberWithoutBackfill()
		added.broker.config.MemoryLimitBytes = f.brokers[0].broker.config.MemoryLimitBytes
		f.run(5 * time.Second)
		if !bytes.Equal(added.readStream(), f.brokers[0].readStream()) {
			t.Fatalf("the stream of broker 4 differs from its snapshot's source, with %d missing bytes", added.broker.GetStatistics().MissingBytes)
		}
	})
}

func TestBackfillContinuesFromAnEqualReplicaAfterItsSourceDies(t *testing.T) {
	forEachVersion(t, func(t *testing.T, f *fixture) {
		for range 40 {
			f.publish("trip", 50_000)
		}
		added := f.addMemberWithoutBackfill()
		f.brokers[0].Kill()
		added.broker.config.MemoryLimitBytes = f.brokers[1].broker.config.MemoryLimitBytes
		f.run(2 * time.Second)
		if !bytes.Equal(added.readStream(), f.brokers[1].readStream()) {
			t.Fatalf("broker 4 lacks %d bytes, expected 0", added.broker.GetStatistics().MissingBytes)
		}
	})
}

func TestSnapshotDiscardsTheMessagesOfADivergedReplica(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	f.run(time.Second)
	leader, follower := f.brokers[0].broker.shards[0], f.brokers[1].broker.shards[0]
	f.brokers[1].diverge()
	f.publish("location", 10)
	f.run(time.Second)
	// The follower has missed this message.
	command := wire.PublishCommand{Producer: 3, PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("trip"), Content: make([]byte, 100)}
	leader.state.Apply(0, command.Append(nil))
	snapshot, _ := leader.NewSnapshotWriter().AppendPart(nil, 1<<20)
	reader := follower.NewSnapshotReader()
	if err := reader.ReadPart(snapshot); err != nil || reader.Install() != nil {
		t.Fatalf("the snapshot is refused: %v", err)
	}
	if missingBytes := follower.state.CountMissingBytes(); missingBytes != leader.state.CountStreamBytes() {
		t.Fatalf("CountMissingBytes() = %d, expected all %d", missingBytes, leader.state.CountStreamBytes())
	}
}
