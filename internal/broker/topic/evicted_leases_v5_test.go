package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestEvictedCursorEndsWithItsLifetimeOrGeneration(t *testing.T) {
	f, get := newFixture(t, topic.Config{}), wire.RecordCommand{Operation: wire.RecordGetOrStart}
	start, _ := f.operate(get, wire.StatusAcknowledged)
	f.publish("job/1", encodeContent("handled"))
	cursor := wire.Position{Epoch: start.Epoch, Sequence: f.GetEndOffset()}
	const holderAndRevisionBytes = 24
	write := wire.RecordCommand{Operation: wire.RecordPut, Value: wire.AppendPosition(make([]byte, holderAndRevisionBytes), cursor)}
	eviction := wire.RecordCommand{Operation: wire.RecordEvictLease, TimeToLiveMillis: 2000}
	version, _ := f.operate(write, wire.StatusAcknowledged)
	f.operate(eviction, wire.StatusConflict)
	eviction.Expected = version
	f.operate(eviction, wire.StatusAcknowledged)
	kept, value := f.operate(get, wire.StatusAcknowledged)
	checkEqual(t, "value after the eviction", value, "")
	checkEqual(t, "start after the eviction", wire.Position(kept), cursor)

	heir := newInheritingFixture(t)
	heir.applyAll(f.listInheritCommands(), wire.StatusAcknowledged)
	inherited, _ := heir.operate(get, wire.StatusUnknown)
	checkEqual(t, "offset in the next generation", inherited.Sequence, 0)

	f.advance(3 * time.Second)
	expired, _ := f.operate(get, wire.StatusAcknowledged)
	checkEqual(t, "start after the lifetime", expired, start)
}
