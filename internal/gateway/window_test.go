package gateway

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
)

// clusterModel serves all gateways' unanswered publishes from one queue.
type clusterModel struct {
	capacity float64
	// roundTrip passes without any queue, while fixedTime is spent per batch, whatever its size.
	roundTrip, fixedTime time.Duration
}

func (m clusterModel) computeLatency(pendingCost float64) time.Duration {
	return max(m.roundTrip, m.fixedTime+time.Duration(pendingCost/m.capacity*float64(time.Second)))
}

// runModel returns the mean goodput and latency of the last 5 of 15 s, with clients that are always backlogged.
func runModel(model clusterModel, gatewayCount int) (goodput float64, latency time.Duration) {
	const initialCost, roundCount, measuredRoundCount = 50_000, int(15 * time.Second / roundDuration), int(5 * time.Second / roundDuration)
	windows, flights := make([]publishWindow, gatewayCount), make([]ingress.Flight, gatewayCount)
	var clock stream.Clock
	for round := range roundCount {
		clock.Now += roundDuration
		clock.UnixMicro = clock.Now.Microseconds()
		var pendingCost float64
		for index := range windows {
			flights[index].PendingCost = initialCost
			if windows[index].isOverloaded {
				flights[index].PendingCost = windows[index].getLimit()
			}
			pendingCost += float64(flights[index].PendingCost)
		}
		current := model.computeLatency(pendingCost)
		for index := range windows {
			flight := &flights[index]
			flight.AcknowledgedCost += flight.PendingCost * int64(roundDuration) / int64(current)
			flight.Latencies = append(flight.Latencies, current)
			windows[index].finishRound(&clock, flight, true)
		}
		if round >= roundCount-measuredRoundCount {
			goodput += pendingCost / current.Seconds() / float64(measuredRoundCount)
			latency += current / time.Duration(measuredRoundCount)
		}
	}
	return goodput, latency
}

func TestWindowKeepsTheGoodputWithAShortQueue(t *testing.T) {
	for _, test := range []struct {
		name            string
		model           clusterModel
		gatewayCount    int
		minGoodputShare float64
		maxLatency      time.Duration
	}{
		{"one gateway", clusterModel{capacity: 300_000, fixedTime: 400 * time.Microsecond}, 1, 0.9, 6 * time.Millisecond},
		{"gateways do not compete", clusterModel{capacity: 300_000, fixedTime: 400 * time.Microsecond}, 4, 0.9, 10 * time.Millisecond},
		{"batches need a longer queue", clusterModel{capacity: 300_000, fixedTime: 3 * time.Millisecond}, 2, 0.75, 20 * time.Millisecond},
		{"a slow network is no queue", clusterModel{capacity: 300_000, roundTrip: 100 * time.Millisecond}, 2, 0.7, 130 * time.Millisecond},
	} {
		goodput, latency := runModel(test.model, test.gatewayCount)
		t.Logf("%s: goodput=%.0f, latency=%s", test.name, goodput, latency)
		if goodput < test.minGoodputShare*test.model.capacity || latency > test.maxLatency {
			t.Errorf("%s: goodput=%.0f and latency=%s, expected at least %.0f and at most %s",
				test.name, goodput, latency, test.minGoodputShare*test.model.capacity, test.maxLatency)
		}
	}
}

func TestPublishesToAFailedShardAreNoOverload(t *testing.T) {
	var window publishWindow
	var clock stream.Clock
	var flight ingress.Flight
	for range time.Second / roundDuration {
		clock.Now += roundDuration
		flight.PendingCost += 1000
		flight.Latencies = append(flight.Latencies, time.Millisecond, time.Second, time.Millisecond)
		window.finishRound(&clock, &flight, false)
		if window.isOverloaded {
			t.Fatalf("overload began at %s, although most publishes take 1ms", clock.Now)
		}
	}
}
