package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestForgottenEvictionsSurviveASnapshot(t *testing.T) {
	const evictionCount, tombstoneCount = 2048, 1024
	for _, version := range []int{wire.MinPeerProtocolVersion, wire.Version7} {
		store, restored := coordinator.NewStore(1, new(ledger)), coordinator.NewStore(1, new(ledger))
		for number := range evictionCount {
			creation := makeCreation(wire.Position{Epoch: 1})
			creation.GroupID = fmt.Sprint("evicted", number)
			store.Apply(0, version, &creation)
			store.Apply(0, version, &wire.GroupCommand{Operation: wire.GroupEvict, GroupID: creation.GroupID})
		}
		r := wire.NewReader(encodeStore(&store))
		if _, err := restored.ReadHeader(&r); err != nil || r.HasMore() || restored.CountBytes() != store.CountBytes() {
			t.Fatalf("version %d: error %v and %d bytes, expected %d",
				version, err, restored.CountBytes(), store.CountBytes())
		}
		countEvicted := func(prefix string) (count int) {
			for number := range evictionCount {
				inspection := wire.GroupCommand{Operation: wire.GroupInspect, GroupID: fmt.Sprint(prefix, number)}
				if _, _, value := restored.Apply(0, version, &inspection); value[0] == byte(wire.GroupWasEvicted) {
					count++
				}
			}
			return count
		}
		expectedCount := evictionCount
		if version < wire.Version7 {
			expectedCount = tombstoneCount
		}
		if count, newCount := countEvicted("evicted"), countEvicted("new"); count != expectedCount || newCount != 0 {
			t.Errorf("version %d: %d evicted and %d new groups count as evicted, expected %d and 0",
				version, count, newCount, expectedCount)
		}
	}
}
