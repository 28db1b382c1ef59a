package topic_test

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestUsageIncludesThePrefixIndex(t *testing.T) {
	f := newFixture(t, topic.Config{Ledger: new(topic.Ledger)})
	content := (&wire.Content{Payload: []byte("x")}).Append(nil)
	for index := range uint64(50_000) {
		f.Apply(0, (&wire.PublishCommand{
			Producer: 1, PublishHeader: wire.PublishHeader{Counter: index + 1, LowestCounter: index + 1},
			Topic: fmt.Appendf(nil, "trip/%d/rider/state", index), Content: content,
		}).Append(nil))
	}
	var sampledBytes int64
	f.VisitMemoryUsage(func(sample topic.UsageSample) { sampledBytes += sample.ByteCount })
	usedBytes := f.CountMemoryBytes() + f.pool.CountUsedBytes()
	if sampledBytes < usedBytes*9/10 || sampledBytes > usedBytes*11/10 {
		t.Errorf("sampledBytes=%d, expected within 10%% of usedBytes=%d", sampledBytes, usedBytes)
	}
}
