package broker

import (
	"testing"
	"time"
)

func TestEndHistoryIsNeverLateAndCloseForItsAge(t *testing.T) {
	const step, stepCount = 10 * time.Millisecond, 60_000
	var history endHistory
	for index := range uint64(stepCount) {
		history.recordEnd(time.Duration(index+1)*step, index+1)
	}
	for index := range uint64(stepCount + 1) {
		offset := history.findEnd(time.Duration(index) * step)
		if tolerance := uint64(2*endSampleInterval/step) + (stepCount-index)/3; offset > index || index-offset > tolerance {
			t.Fatalf("findEnd(%s) = %d, expected %d or up to %d less", time.Duration(index)*step, offset, index, tolerance)
		}
	}
	if len(history.samples) > maxEndSampleCount {
		t.Fatalf("history has %d samples, expected at most %d", len(history.samples), maxEndSampleCount)
	}
}

func TestNewReplicaFindsAnEndFromBeforeItsStart(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	expected := f.brokers[0].broker.shards[0].state.GetEndOffset()
	f.run(2 * time.Second)
	subscribedAt := f.world.Now()
	f.publish("trip", 10)
	added := f.addMemberWithoutBackfill()
	added.Call(func() {
		if actual := added.broker.shards[0].endHistory.findEnd(added.broker.clock.Now - (f.world.Now() - subscribedAt)); actual != expected || actual == 0 {
			t.Errorf("findEnd = %d, expected %d", actual, expected)
		}
	})
	f.run(time.Second)
}
