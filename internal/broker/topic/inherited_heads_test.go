package topic_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// restart stops the shard and returns its next generation, which applies touchedNames before it inherits.
func (f *fixture) restart(touchedNames ...string) *fixture {
	f.Apply(f.now, []byte{byte(wire.CommandStop)})
	heir := newFixtureOfVersion(f.t, topic.Config{
		Generation: f.GetGeneration() + 1, StoppedGeneration: f.GetGeneration(), Recreated: true, Inherits: true,
	}, f.GetVersion())
	heir.counter = f.counter
	for _, name := range touchedNames {
		heir.Apply(0, wire.AppendTouchCommand(nil, []byte(name)))
	}
	inheritance, _ := f.BuildInheritance(0, math.MaxInt)
	heir.applyAll([][]byte{inheritance.Append(nil)}, wire.StatusAcknowledged)
	heir.Apply(0, startArchivesCommand)
	return heir
}

// runRestartHistory returns the answers to each position that a seeded history with restarts has produced.
func runRestartHistory(t *testing.T, seed uint64, version int) (answers []string) {
	type cursor struct {
		name     []byte
		position wire.Position
	}
	var cursors []cursor
	random, f := rand.New(rand.NewPCG(seed, 0)), newFixtureOfVersion(t, topic.Config{}, version)
	for range 60 {
		name := fmt.Sprint("trip/", random.IntN(6))
		switch random.IntN(8) {
		case 0, 1:
			cursors = append(cursors, cursor{[]byte(name), f.publish(name, encodeContent("x"))})
		case 2:
			_, head, _ := f.Apply(f.now, wire.AppendTouchCommand(nil, []byte(name)))
			cursors = append(cursors, cursor{[]byte(name), head})
		case 3:
			status, _, _ := f.Apply(f.now, wire.PinCommand{Filter: []byte(name), Lifetime: 35 * testTopicLifetime}.Append(nil))
			answers = append(answers, fmt.Sprint("pin of ", name, ": ", status))
		case 4:
			command := wire.FindHistoryCommand{Topic: []byte(name)}
			f.Apply(f.now, command.Append(nil))
			answers = append(answers, fmt.Sprint("history of ", name, " is empty: ", f.FindHistory(command, 0).Head.IsZero()))
		case 5:
			// No expiry is near the end of this step, since the times of the sweeps depend on the version.
			f.advance(10 * testTopicLifetime)
		case 6:
			checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
		default:
			f = f.restart(name)
		}
		for index, c := range cursors {
			if wire.GetGeneration(c.position) < f.GetGeneration() {
				answers = append(answers, fmt.Sprintf("cursor %d of %s: %s", index, c.name, f.ExplainTopicGap(c.name, c.position)))
			}
		}
	}
	return answers
}

func TestInheritedHeadsAnswerAsTheRecordsOfVersion6(t *testing.T) {
	for seed := range uint64(300) {
		expected := runRestartHistory(t, seed, wire.MinPeerProtocolVersion)
		actual := runRestartHistory(t, seed, wire.Version7)
		for index := range expected {
			checkEqual(t, fmt.Sprintf("answer %d of seed %d", index, seed), actual[index], expected[index])
		}
	}
}

func TestIdleTopicsNeedNoSecondRecordAfterARestart(t *testing.T) {
	const topicCount, maxHeadBytes = 100_000, 56
	f := newFixture(t, topic.Config{})
	for index := range topicCount {
		f.publish(fmt.Sprint("trip/", index), nil)
	}
	f.ReleaseInheritance() // This removes the producers.
	for range 2 {
		archived := f
		f = archived.restart()
		if byteCount := f.CountMemoryBytes(); f.CountTopics() > 0 || byteCount > topicCount*maxHeadBytes {
			t.Fatalf("the heir has %d records and %d bytes, expected none and at most %d bytes per topic",
				f.CountTopics(), byteCount, maxHeadBytes)
		}
	}
	f.ReleaseInheritance()
	checkEqual(t, "charged bytes of an archive with only heads", f.CountChargedTableBytes(), 0)
}

func TestTopicsWithSuccessorsOfARetainedMessageFitTheEstimateOfTheStart(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for index := range 20_000 {
		name := fmt.Sprint("trip/", index)
		f.retain(name, "")
		f.publish(name, nil)
	}
	tableBytes, headBytes := f.EstimateHeirBytes(wire.Version7)
	maxBytes := tableBytes + headBytes + f.CountInheritableBytes()
	for range 2 {
		f = f.restart()
		if byteCount := f.CountChargedTableBytes(); f.CountTopics() > 0 || byteCount > maxBytes {
			t.Fatalf("the heir has %d records and %d bytes, expected none and at most %d bytes",
				f.CountTopics(), byteCount, maxBytes)
		}
	}
}

func TestExpiryOfAnInheritedHeadMarksItsRetainedMessage(t *testing.T) {
	for restartCount := 1; restartCount <= 2; restartCount++ {
		f := newFixture(t, topic.Config{})
		f.retain("followed", "")
		f.publish("followed", encodeContent("update"))
		f.retain("last", "")
		for range restartCount {
			f = f.restart()
		}
		f.advance(10 * testTopicLifetime)
		f.checkSuccessorPage(nil, "[1 expired 1]")
	}
}

// The heir's predecessor is not the stopped generation, so the heir keeps none of that one's heads.
func TestDiscardedHeadMarksItsRetainedMessage(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("followed", "")
	f.publish("followed", encodeContent("update"))
	f.retain("last", "")
	f = f.restart()
	f.Apply(f.now, []byte{byte(wire.CommandStop)})
	heir := newFixture(t, topic.Config{Generation: f.GetGeneration() + 2, Recreated: true, Inherits: true})
	inheritance, _ := f.BuildInheritance(0, math.MaxInt)
	heir.applyAll([][]byte{inheritance.Append(nil), startArchivesCommand}, wire.StatusAcknowledged)
	heir.advance(10 * testTopicLifetime)
	heir.checkSuccessorPage(nil, "[1 expired 1]")
}

func TestExpiryOfAnInheritedHeadRemovesASupersededTombstone(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for _, name := range []string{"followed", "last"} {
		f.retain(name, "")
		status, _ := f.tryPublish(name, wire.PublishRetain, encodeContent(""))
		checkEqual(t, "status of the removal", status, wire.StatusAcknowledged)
	}
	f.publish("followed", encodeContent("update"))
	f = f.restart()
	f.advance(10 * testTopicLifetime)
	for name, expectedCount := range map[string]int{"followed": 0, "last": 1} {
		command := wire.LatestStateCommand{Topic: []byte(name), After: wire.Position{Epoch: 1}}
		_, _, value := f.Apply(f.now, command.Append(nil))
		var list wire.RetainedList
		checkEqual(t, "Decode error", list.Decode(value), nil)
		checkEqual(t, "state messages of "+name, len(list.Messages), expectedCount)
	}
}
