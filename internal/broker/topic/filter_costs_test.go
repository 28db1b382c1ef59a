package topic_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func TestOverlappingPinsOfOneOwnerAreLimitedAlsoAfterASnapshot(t *testing.T) {
	const levelCount = 256
	const shapeCount = filter.MaxCostLevelCount / levelCount
	f := newFixtureOfVersion(t, topic.Config{}, wire.MinPeerProtocolVersion)
	formatFilter := func(wildcardIndex int) []byte {
		return []byte(strings.Repeat("a/", wildcardIndex) + "+" + strings.Repeat("/a", levelCount-1-wildcardIndex))
	}
	pinFilter := func(owner string, wildcardIndex int) wire.Status {
		pin := wire.PinCommand{Filter: formatFilter(wildcardIndex), Owner: []byte(owner), Lifetime: time.Hour}
		status, _, _ := f.Apply(f.now, pin.Append(nil))
		return status
	}
	for index := range shapeCount {
		checkEqual(t, "status within the limit", pinFilter("mqtt/heavy", index), wire.StatusAcknowledged)
	}
	if err := f.Restore(f.AppendSnapshot(nil)); err != nil {
		t.Fatal(err)
	}
	checkEqual(t, "status above the limit", pinFilter("mqtt/heavy", shapeCount), wire.StatusSubjectQuota)
	checkEqual(t, "status of another owner", pinFilter("mqtt/light", shapeCount+1), wire.StatusAcknowledged)
	f.publish("other", nil)
	f.advance(50 * time.Minute)
	reason, _ := f.FindExpiredMatch(topic.Selector{Filter: formatFilter(shapeCount)}, 0, wire.RemovalCheck{})
	checkEqual(t, "gap of the filter above the limit", reason, wire.GapNone)
	f.advance(3 * time.Hour)
	checkEqual(t, "status after the expiry", pinFilter("mqtt/heavy", shapeCount), wire.StatusAcknowledged)
}
