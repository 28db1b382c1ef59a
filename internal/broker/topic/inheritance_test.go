package topic_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func newInheritingFixture(t *testing.T) *fixture {
	f := newFixture(t, topic.Config{Recreated: true, Inherits: true})
	return f
}

// listInheritCommands returns one command per entry.
func (f *fixture) listInheritCommands() (commands [][]byte) {
	for part, nextEntry := (wire.InheritCommand{}), 0; !part.IsLast; {
		part, nextEntry = f.BuildInheritance(nextEntry, 1)
		commands = append(commands, part.Append(nil))
	}
	return commands
}

func (f *fixture) applyAll(commands [][]byte, expected wire.Status) {
	f.t.Helper()
	for _, command := range commands {
		status, _, _ := f.Apply(f.now, command)
		checkEqual(f.t, "status of a part", status, expected)
	}
}

func TestInheritedEntriesKeepTheirRemainingLifetimes(t *testing.T) {
	source := newFixture(t, topic.Config{})
	source.now = time.Hour
	source.retain("permanent", "")
	source.retain("expiring", "100")
	source.operate(wire.RecordCommand{Operation: wire.RecordPut, Value: []byte("session"), TimeToLiveMillis: 100_000}, wire.StatusAcknowledged)
	source.operate(wire.RecordCommand{
		Operation: wire.RecordPut, Key: []byte("will"), TimeToLiveMillis: 41_000, WillTopic: []byte("status"), Value: encodeContent("offline"),
	}, wire.StatusAcknowledged)
	source.Apply(source.now+40*time.Second, tickCommand)
	commands := source.listInheritCommands()

	f := newInheritingFixture(t)
	f.applyAll(commands[:len(commands)-1], wire.StatusAcknowledged)
	f.advance(2 * time.Second)
	f.applyAll(commands[len(commands)-1:], wire.StatusAcknowledged)
	f.advance(4 * time.Second)
	checkEqual(t, "wills before a connection had time to renew them", len(f.messages), 0)
	f.advance(50 * time.Second)
	checkEqual(t, "wills", len(f.messages), 1)
	f.checkRetained("[expiring permanent]")
	version, value := f.operate(wire.RecordCommand{}, wire.StatusAcknowledged)
	checkEqual(t, "value", value, "session")
	checkEqual(t, "IsInherited()", version.IsInherited(), true)

	f.advance(10 * time.Second)
	f.checkRetained("[permanent]")
	_, value = f.operate(wire.RecordCommand{}, wire.StatusAcknowledged)
	checkEqual(t, "value after its time to live", value, "")
}

func TestInheritanceStartsOverAndEndsOnceOnEveryReplica(t *testing.T) {
	abandoned, source := newFixture(t, topic.Config{}), newFixture(t, topic.Config{})
	for index := range 3 {
		abandoned.retain(fmt.Sprint("abandoned/", index), "")
		source.retain(fmt.Sprint("kept/", index), "")
	}
	commands := source.listInheritCommands()
	f, learner := newInheritingFixture(t), newFixture(t, topic.Config{Recreated: true, Inherits: true})
	f.applyAll(abandoned.listInheritCommands()[:2], wire.StatusAcknowledged)
	f.applyAll(commands[:1], wire.StatusAcknowledged)
	checkEqual(t, "Restore error", learner.Restore(f.AppendSnapshot(nil)), nil)
	for _, replica := range []*fixture{f, learner} {
		replica.applyAll(commands[1:], wire.StatusAcknowledged)
		replica.counter = source.counter // The producer's record is inherited too.
		replica.tryPublish("kept/1", wire.PublishRetain, encodeContent(""))
		checkEqual(t, "Restore error", replica.Restore(replica.AppendSnapshot(nil)), nil)
		replica.applyAll(commands, wire.StatusConflict)
		replica.checkRetained("[kept/0 kept/2]")
	}
	checkEqual(t, "equal snapshots", bytes.Equal(f.AppendSnapshot(nil), learner.AppendSnapshot(nil)), true)
}

func TestRepeatedPublishGetsItsOriginalPositionAfterTwoRecreations(t *testing.T) {
	source := newFixture(t, topic.Config{})
	headers := []wire.PublishHeader{{Counter: 7, LowestCounter: 7, Flags: wire.PublishFingerprint}, {Counter: 1}, {Counter: 3}}
	names, positions := []string{"keyed", "counted", "counted"}, []wire.Position{}
	for index, header := range headers {
		_, position := source.send(names[index], header, nil)
		positions = append(positions, position)
	}
	for generation := range wire.Generation(2) {
		f := &fixture{t: t}
		f.Shard = topic.New(topic.Config{
			Generation: testGeneration + 1 + generation, Retention: testRetention, Pool: source.pool, Recreated: true, Inherits: true, Observer: f,
		})
		f.pool = source.pool
		f.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
		f.applyAll(source.listInheritCommands(), wire.StatusAcknowledged)
		checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
		for index, header := range headers {
			status, position := f.send(names[index], header, nil)
			checkEqual(t, "status", status, wire.StatusAcknowledged)
			checkEqual(t, "position", position, positions[index])
		}
		checkEqual(t, "stored messages", len(f.messages), 0)
		source = f
	}
	_, position := source.send("counted", wire.PublishHeader{Counter: 4}, nil)
	checkEqual(t, "generation of the next publish", wire.GetGeneration(position), testGeneration+2)
	source.Apply(source.now, startArchivesCommand)
	source.advance(time.Hour)
	checkEqual(t, "CountChargedTableBytes()", source.CountChargedTableBytes(), 0)
}

func TestFragmentsOfAPartContinueThroughASnapshotAndRestartWithTheFirst(t *testing.T) {
	source := newFixture(t, topic.Config{})
	value := bytes.Repeat([]byte("0123456"), 30_000)
	source.operate(wire.RecordCommand{Operation: wire.RecordPut, Value: value}, wire.StatusAcknowledged)
	whole, _ := source.BuildInheritance(0, 1)
	first := wire.InheritCommand{IsFirst: true, IsContinued: true, Entries: whole.Entries[:150_000]}
	last := wire.InheritCommand{IsLast: true, Entries: whole.Entries[150_000:]}

	leader, learner := newInheritingFixture(t), newInheritingFixture(t)
	leader.applyAll([][]byte{first.Append(nil), first.Append(nil)}, wire.StatusAcknowledged)
	checkEqual(t, "error of Restore", learner.Restore(leader.AppendSnapshot(nil)), nil)
	for _, f := range []*fixture{leader, learner} {
		f.applyAll([][]byte{last.Append(nil)}, wire.StatusAcknowledged)
		_, inherited := f.operate(wire.RecordCommand{}, wire.StatusAcknowledged)
		checkEqual(t, "the value is complete", inherited == string(value), true)
	}
}
