package subscription

import (
	"bytes"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestProgressIsCutOnlyToFitAFrame(t *testing.T) {
	key := wire.MakeMessageKey(bytes.Repeat([]byte("a"), wire.MaxTopicBytes), wire.Position{Epoch: 1, Sequence: 1})
	for shardCount, expectsCut := range map[int]bool{1024: false, 2048: true, wire.MaxFilterShardCount: true} {
		cursor := make(RetainedCursor)
		request := wire.SubscribeFilter{Start: wire.StartRetained, Filter: key[:wire.MaxTopicBytes]}
		for shard := range shardCount {
			cursor.AdvanceToRetained(wire.ShardID(shard), key)
			request.Cursors = request.Cursors.Add(wire.Span{Shard: wire.ShardID(shard)})
		}
		request.Retained = cursor.EncodeProgress(request.CountSpareBytes())
		if bodyBytes := len(request.Append(nil)) - wire.HeaderBytes; bodyBytes > wire.MaxClientBodyBytes {
			t.Errorf("%d shards: the body has %d bytes, expected at most %d", shardCount, bodyBytes, wire.MaxClientBodyBytes)
		}
		for _, name := range request.Retained.All() {
			if isCut := !bytes.Equal(name, key); isCut != expectsCut || !bytes.HasPrefix(key, name) {
				t.Fatalf("%d shards: a name has %d of %d bytes, expected a prefix with isCut=%t", shardCount, len(name), len(key), expectsCut)
			}
		}
	}
}
