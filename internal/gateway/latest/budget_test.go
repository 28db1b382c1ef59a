package latest_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/latest"
)

// exchangeBatches fills a Budget repeatedly, acknowledges each batch at once, and returns the last round trip and size.
func exchangeBatches(latency time.Duration, bytesPerSecond int) (roundTrip time.Duration, batchBytes int) {
	clock := new(stream.Clock)
	budget, message := latest.NewBudget(clock), &latest.Message{Content: make([]byte, 200)}
	for range 30 {
		var charges []latest.Charge
		for batchBytes = 0; budget.CountFreeBytes() > 0; batchBytes += charges[len(charges)-1].ByteCount {
			charges = append(charges, budget.ChargeMessage(message))
		}
		roundTrip = latency + time.Duration(batchBytes)*time.Second/time.Duration(bytesPerSecond)
		clock.Now += roundTrip
		for _, charge := range charges {
			budget.ReleaseCharge(charge)
		}
	}
	return roundTrip, batchBytes
}

func TestBudgetFollowsALinkThatAcknowledgesInBatches(t *testing.T) {
	if roundTrip, _ := exchangeBatches(50*time.Millisecond, 8000); roundTrip > 800*time.Millisecond {
		t.Errorf("a batch takes %v at 64 kbit/s, expected at most 800ms", roundTrip)
	}
	if _, batchBytes := exchangeBatches(300*time.Millisecond, 10_000_000); batchBytes < 40_000 {
		t.Errorf("a batch has %d bytes at 80 Mbit/s, expected at least 40000", batchBytes)
	}
}
