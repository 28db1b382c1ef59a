package topic_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// checkSuccessorPage passes the state through a snapshot, and compares the sequences and gaps after afterKey. It returns their keys.
func (f *fixture) checkSuccessorPage(afterKey []byte, expected string) (keys [][]byte) {
	f.t.Helper()
	checkEqual(f.t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	command := wire.ListRetainedCommand{Filter: []byte("#"), AfterTopic: afterKey, Before: wire.ShardCursor{Generation: 1 << 31}, IncludesSuccessors: true}
	status, _, value := f.Apply(f.now, command.Append(nil))
	checkEqual(f.t, "status", status, wire.StatusAcknowledged)
	var list wire.RetainedList
	checkEqual(f.t, "Decode error", list.Decode(value), nil)
	var elements []any
	for _, message := range list.Messages {
		keys = append(keys, wire.MakeMessageKey(message.Topic, message.Position))
		if reason := message.GetGapReason(); reason != wire.GapNone {
			elements = append(elements, reason)
		} else {
			elements = append(elements, message.Position.Sequence)
		}
	}
	checkEqual(f.t, "page", fmt.Sprint(elements), expected)
	return keys
}

func TestForgottenSuccessorIsAGapUntilTheReplacement(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("state", "")
	f.publish("state", encodeContent("update"))
	f.advance(3 * testRetention)
	f.checkSuccessorPage(nil, "[1 expired]")
	f.publish("state", encodeContent("update of a new epoch"))
	keys := f.checkSuccessorPage(nil, "[1 expired 1]")
	f.checkSuccessorPage(keys[0], "[expired 1]")
	f.checkSuccessorPage(keys[1], "[1]")
	f.checkSuccessorPage(keys[2], "[]")
	f.retain("state", "")
	f.checkSuccessorPage(nil, "[2]")
	f.checkSuccessorPage(keys[0], "[expired 1 2]")
	f.advance(3 * testRetention)
	f.checkSuccessorPage(nil, "[2]")
}

func TestResumeBetweenForgottenSuccessorsIsAGap(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.retain("state", "")
	f.advance(3 * testRetention)
	f.checkSuccessorPage(nil, "[1]")
	f.publish("state", encodeContent("first"))
	f.publish("state", encodeContent("second"))
	keys := f.checkSuccessorPage(nil, "[1 1 2]")
	f.advance(3 * testRetention)
	f.checkSuccessorPage(keys[1], "[expired]")
}

func TestSuccessorOfAnEarlierGenerationStaysAGap(t *testing.T) {
	survivor := newFixture(t, topic.Config{})
	survivor.retain("followed", "")
	survivor.publish("followed", encodeContent("update"))
	survivor.retain("last", "")
	f := newFixture(t, topic.Config{Generation: testGeneration + 1, Recreated: true, Inherits: true})
	f.applyAll(append(survivor.listInheritCommands(), startArchivesCommand), wire.StatusAcknowledged)
	f.checkSuccessorPage(nil, "[1 lost 1]")
	f.advance(3 * testRetention)
	f.checkSuccessorPage(nil, "[1 expired 1]")
}
