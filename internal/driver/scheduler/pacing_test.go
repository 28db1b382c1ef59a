package scheduler

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestDeliveryIntervalHoldsOnlyBusyClients(t *testing.T) {
	f := newFixture()
	f.SetDeliveryInterval(time.Hour)
	f.now = time.Second
	f.runRound(Load{})
	service := f.newSocket("service")
	service.flow.WrittenAt = f.now
	f.ScheduleWrite(&service.flow, stream.Normal)
	f.commit("publisher", stream.Deferred)
	f.commit("phone", stream.Normal)
	f.commit("peer", stream.Immediate)
	deadline := f.runRound(Load{})
	f.expectWrites(t, "peer", "phone")
	if expected := time.Second + maxDeliveryInterval; deadline != expected {
		t.Fatalf("deadline = %s, expected %s", deadline, expected)
	}

	// A backlog drains without further waits, and an empty scheduler needs no timer.
	f.now, service.partialWriteCount = deadline, 30
	for f.runRound(Load{}) == 0 {
	}
	if deadline := f.runRound(Load{}); len(f.written) != 32 || deadline != stream.Never {
		t.Errorf("%d writes and deadline %s, expected 32 and none", len(f.written), deadline)
	}
}
