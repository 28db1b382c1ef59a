package wire

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// All nodes were down for a minute. The wall clock of the first to start is an hour ahead. Two correct ones follow.
func TestOneWrongWallClockAtAStartExpiresNoSavedMessage(t *testing.T) {
	const lifetime, downtime, startDelay = 10 * time.Minute, time.Minute, 2 * time.Second
	publishedAt := time.Unix(1_800_000_000, 0)
	content := Content{UnixMicro: publishedAt.UnixMicro(), Headers: Headers(nil).Add(MessageExpiryHeader, "600")}
	content.StartExpiry(clustertime.Time{Epoch: publishedAt.Add(-time.Hour).UnixMicro(), Elapsed: time.Hour})

	nodes := []struct {
		clock           clustertime.Clock
		startedAt, skew time.Duration
	}{{skew: time.Hour}, {startedAt: startDelay}, {startedAt: startDelay}}
	var now time.Duration
	for ; now < 10*time.Second; now += 100 * time.Millisecond {
		for index := range nodes {
			receiver := &nodes[index]
			if now < receiver.startedAt {
				continue
			}
			receiver.clock.Advance(now-receiver.startedAt, publishedAt.Add(downtime+now+receiver.skew).UnixMicro())
			for _, sender := range nodes {
				receiver.clock.Merge(now-receiver.startedAt, sender.clock.GetTime(now-sender.startedAt))
			}
		}
	}
	clusterTime := nodes[1].clock.GetTime(now - startDelay)
	age := content.ComputeExpiryAge(clusterTime, publishedAt.Add(downtime+now).UnixMicro())
	knownbug.Expect(t, "UNL-27", age >= lifetime, "a correct node computes the age %s, expected %s", age, downtime+now)
}
