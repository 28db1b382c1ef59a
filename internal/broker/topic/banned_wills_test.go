package topic_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestWallClockCancelsDueWillsEquallyOnARestoredReplica(t *testing.T) {
	const willCount = 60
	f, restored := newFixture(t, topic.Config{}), newFixture(t, topic.Config{})
	for index := range willCount {
		content := wire.Content{Publisher: fmt.Append(nil, "subject", index%3)}
		f.operate(wire.RecordCommand{
			Operation: wire.RecordPut, Key: fmt.Append(nil, "will", index), WillTopic: []byte("status"),
			TimeToLiveMillis: uint64(1000 + index*37%willCount), Value: content.Append(nil),
		}, wire.StatusAcknowledged)
	}
	checkEqual(t, "Restore error", restored.Restore(f.AppendSnapshot(nil)), nil)
	subjects := f.SelectWillSubjects([]string{"other", "subject0", "subject2"}, willCount)
	checkEqual(t, "subjects", fmt.Sprint(subjects), "[subject0 subject2]")
	command := wire.AppendWallClockCommand(nil, 7_000_000, clustertime.Time{}, subjects...)
	f.Apply(f.now+2*time.Second, command)
	restored.Apply(f.now+2*time.Second, command)
	checkEqual(t, "published wills", len(f.messages), willCount/3)
	checkEqual(t, "snapshots are equal", bytes.Equal(f.AppendSnapshot(nil), restored.AppendSnapshot(nil)), true)
}
