package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestQueuedScansKeepTheirOrderAndLetOtherFramesPass(t *testing.T) {
	const shardCount = 3
	// Above the limit, the broker serves the oldest scans on arrival.
	for scanCount, expectedEarlyCount := range map[int]int{100: 0, maxQueuedScanCount + 7: 7} {
		f := newFixture(t, shardCount, Config{})
		var requested, answered []wire.ShardID
		earlyCount := -1
		f.gateway.links.Handle(wire.TypeScanResult, func(_ link.Session, body []byte) error {
			var result wire.ScanResult
			err := result.Decode(body)
			answered = append(answered, result.Range.Shard)
			return err
		})
		broker := f.brokers[0].broker
		f.brokers[0].Call(func() {
			gateway := broker.gateways[0]
			for range scanCount {
				request := wire.Scan{Shard: wire.ShardID(f.random.IntN(shardCount)), Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte("#")}
				requested = append(requested, request.Shard)
				if err := broker.handleScan(gateway, request.Append(nil)[wire.HeaderBytes:]); err != nil {
					t.Error(err)
				}
			}
			earlyCount = int(broker.statistics.FetchCount)
		})
		f.run(time.Second)
		if earlyCount != expectedEarlyCount {
			t.Errorf("%d of %d scans were served in their handler, expected %d", earlyCount, scanCount, expectedEarlyCount)
		}
		if !slices.Equal(answered, requested) {
			t.Errorf("the %d results are not those of the %d scans in order", len(answered), scanCount)
		}
	}
}
