package group

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFailureEncodingExtendsThatOfPeerProtocol6(t *testing.T) {
	history := failure{retryEnd: wire.ShardCursor{Generation: 1, Offset: 7}, count: 3, crashCount: 3}
	for _, call := range []interruptedCall{{}, {token: wire.Position{Epoch: 1, Sequence: 2}, digestSum: 5}} {
		history.interrupted = call
		for _, batchLimit := range []uint32{0, 1, maxBatchLimit} {
			original := history
			original.batchLimit, original.hasFailedInSeries, original.isIsolated = batchLimit, true, batchLimit == 1
			original.attemptDuration, original.suspectedDuration = 9*time.Minute, 3*time.Second
			encoded := original.encode()
			if decoded := *decodeFailure(encoded); decoded != original {
				t.Errorf("decodeFailure() = %+v, expected %+v", decoded, original)
			}

			// A gateway of protocol 6 reads all the bytes as the history.
			r := wire.NewReader(encoded)
			previous := failure{retryEnd: wire.ConvertToShardCursor(r.ReadPosition())}
			if previous.readHistory(&r); previous != history {
				t.Errorf("the history is %+v, expected %+v", previous, history)
			}

			expected := history
			expected.isIsolated = true
			if decoded := *decodeFailure(encoded[:len(encoded)-restrictionBytes]); decoded != expected {
				t.Errorf("decodeFailure() of protocol 6 = %+v, expected %+v", decoded, expected)
			}
		}
	}
}
