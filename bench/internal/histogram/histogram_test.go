package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedQuantilesAreWithinOnePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [3]Histogram
	samples := make([]time.Duration, 10_000)
	for i := range samples {
		samples[i] = time.Duration(1e3 * math.Pow(10, 9*random.Float64()))
		parts[i%len(parts)].Record(samples[i])
	}
	slices.Sort(samples)
	var merged Histogram
	for i := range parts {
		merged.Merge(&parts[i])
	}
	for rank := 1; rank <= len(samples); rank += 7 {
		actual, expected := merged.GetQuantile((float64(rank)-0.5)/float64(len(samples))), samples[rank-1]
		if (actual - expected).Abs() > expected/100 {
			t.Fatalf("sample of rank %d = %v, expected %v", rank, actual, expected)
		}
	}
	if merged.Count != uint64(len(samples)) || merged.Max != samples[len(samples)-1] {
		t.Errorf("Count = %d, Max = %v, expected %d and %v", merged.Count, merged.Max, len(samples), samples[len(samples)-1])
	}
}

func TestSummaryOfEmptyAndNegative(t *testing.T) {
	var h Histogram
	if actual := h.Summarize(); actual != (Summary{}) {
		t.Errorf("empty summary = %+v, expected zeros", actual)
	}
	h.Record(-time.Second)
	if actual := h.Summarize(); actual != (Summary{SampleCount: 1}) {
		t.Errorf("summary of a negative sample = %+v, expected one sample of 0", actual)
	}
}
