package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestScansOfAShardPassOnTheirRemovalCheck(t *testing.T) {
	f := newFixture(t)
	f.publish(50)
	// The search takes three scans. Without a complete check, each scan has a gap for its first message.
	for _, broker := range f.brokers {
		broker.scanHandler = func(peer link.Session, request *wire.Scan) {
			start := request.Cursor.Offset
			result := wire.ScanResult{Check: wire.RemovalCheck{RuleDigest: 1, NextSlot: wire.NoRemainingSlot}}
			switch {
			case request.Check.IsComplete():
				result.Range = makeSpan(start, min(start+10, f.head))
			case request.Check.NextSlot < 2:
				result.Range, result.Check.NextSlot = makeSpan(start, start), request.Check.NextSlot+1
			default:
				result.Range, result.Gap = makeSpan(start+1, min(start+10, f.head)), wire.GapPurged
			}
			for number := result.Range.StartOffset + 1; number <= result.Range.EndOffset; number++ {
				result.Messages = makeMessage(0, number).Append(result.Messages)
			}
			peer.Send(&result)
		}
	}
	sink := f.subscribeAfter(0, 15)
	f.RunFor(time.Second)
	f.grantCredit(sink, -1)
	f.waitUntilCaughtUp(time.Second, sink)
	sink.expectEvents("purged until 1")
}
