package broker

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The stale deadline and the will's expiry both fall between the snapshot and the first command of the reset.
func TestLearnerGetsAnotherSnapshotIfItsDeadlineResetIsTooLate(t *testing.T) {
	f := newFixture(t, 1, Config{}, withVersion(wire.MinPeerProtocolVersion))
	leader, added := f.brokers[0].broker.shards[0], f.addBroker()
	leader.group.SetTickAlignment(0)
	f.publishTable()
	for _, headers := range []wire.Headers{wire.Headers{}.Add(wire.MessageExpiryHeader, "1"), nil} {
		f.lastCounter++
		header, content := wire.PublishHeader{Counter: f.lastCounter, Flags: wire.PublishRetain}, wire.Content{Headers: headers, Payload: []byte("x")}
		f.proposeCommand((&wire.PublishCommand{PublishHeader: header, Topic: []byte("location"), Content: content.Append(nil)}).Append(nil), 50*time.Millisecond)
	}
	// The sweep would append a tick for the stale deadline.
	leader.broker.sweep.nextStepAt += 3 * time.Second
	f.run(leader.state.GetNextDeadline() - leader.group.GetLogTime() - 90*time.Millisecond)
	will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("k"), TimeToLiveMillis: 100, WillTopic: []byte("will"), Value: new(wire.Content).Append(nil)}
	f.proposeCommand(will.Append(nil), 110*time.Millisecond)

	f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
	f.table.Version++
	for _, n := range []*testNode{added, f.brokers[0]} {
		n.Call(func() { n.broker.ApplyTable(&f.table) })
	}
	f.world.RunUntil(time.Second, func() bool { return leader.broker.GetStatistics().SnapshotCount > 0 })
	f.brokers[0].Call(func() { leader.proposeControl(0, f.makeProposal("will", []byte("online")).Command) })
	f.run(2 * time.Second)
	if snapshotCount := leader.broker.GetStatistics().SnapshotCount; snapshotCount != 2 || !bytes.Equal(added.readStream(), f.brokers[0].readStream()) {
		t.Fatalf("broker 4 has the stream %q after %d snapshots, expected %q after 2", added.readStream(), snapshotCount, f.brokers[0].readStream())
	}
}

func TestDeadlineResetsEndUnlessTheLeaderIsOutdated(t *testing.T) {
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.PeerProtocolVersion} {
		f := newFixture(t, 1, Config{}, withVersion(wire.MinPeerProtocolVersion), func(f *fixture) {
			f.maxVersions = map[int]int{1: version, 2: version, 3: version}
		})
		f.proposeCommand((&wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("k"), TimeToLiveMillis: 60_000}).Append(nil), time.Second)
		f.publish("trip", 10)
		added := f.addBroker()
		f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
		f.publishTable()
		f.run(5 * time.Second)
		if isRepeated := added.broker.shards[0].deadlineReset.nextAt > added.Clock.Now-time.Second; isRepeated != (version == wire.MinPeerProtocolVersion) {
			t.Errorf("isRepeated=%t under a leader of version %d", isRepeated, version)
		}
	}
}
