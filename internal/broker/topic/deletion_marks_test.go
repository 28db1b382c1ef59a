package topic_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFenceRefusesACreationOnlyAfterADeletion(t *testing.T) {
	const markCount = 512
	for _, test := range []struct {
		name string
		// deletionCount deletions of otherKeyCount keys follow that of the created key, if isDeleted.
		isDeleted                    bool
		deletionCount, otherKeyCount int
		expected                     wire.Status
	}{
		{"no deletion", false, 0, 0, wire.StatusAcknowledged},
		{"deletions of other keys", false, 4 * markCount, markCount, wire.StatusAcknowledged},
		{"deletion", true, 0, 0, wire.StatusConflict},
		{"deletion whose mark is dropped", true, 2 * markCount, 2 * markCount, wire.StatusConflict},
	} {
		for _, operation := range []wire.RecordOperation{wire.RecordSwap, wire.RecordPut} {
			t.Run(fmt.Sprint(test.name, "/", operation), func(t *testing.T) {
				f := newFixture(t, topic.Config{})
				fence, _ := f.operate(wire.RecordCommand{Operation: wire.RecordGetOrFence}, wire.StatusAcknowledged)
				if test.isDeleted {
					f.operate(wire.RecordCommand{Operation: wire.RecordDeleteFenced}, wire.StatusAcknowledged)
				}
				for index := range test.deletionCount {
					key := fmt.Append(nil, index%test.otherKeyCount)
					f.operate(wire.RecordCommand{Operation: wire.RecordDeleteFenced, Key: key}, wire.StatusAcknowledged)
				}
				checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
				current, _ := f.operate(wire.RecordCommand{Operation: wire.RecordGetOrFence, Expected: fence}, wire.StatusAcknowledged)
				checkEqual(t, "a read returns the earlier fence", current == fence, !test.isDeleted)
				f.operate(wire.RecordCommand{Operation: operation, Expected: fence}, test.expected)
				if test.isDeleted {
					f.operate(wire.RecordCommand{Operation: operation, Expected: current}, wire.StatusAcknowledged)
				}
				f.operate(wire.RecordCommand{Operation: wire.RecordSwap, Expected: current}, wire.StatusConflict)
				f.operate(wire.RecordCommand{Operation: wire.RecordDeleteFenced}, wire.StatusConflict)
			})
		}
	}
}
