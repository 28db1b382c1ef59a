package histogram

import (
	"bytes"
	"encoding/gob"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestEncodedHistogramsMergeWithinOnePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// The last part stays empty.
	parts, samples := make([]Histogram, 4), make([]time.Duration, 10_000)
	for i := range samples {
		samples[i] = time.Duration(1e3 * math.Pow(10, 9*random.Float64()))
		parts[i%3].Record(samples[i])
	}
	slices.Sort(samples)
	var encoded bytes.Buffer
	var decoded []Histogram
	if err := errors.Join(gob.NewEncoder(&encoded).Encode(parts), gob.NewDecoder(&encoded).Decode(&decoded)); err != nil {
		t.Fatal(err)
	}
	var merged Histogram
	for i := range decoded {
		merged.Merge(&decoded[i])
	}
	summary := merged.Summarize()
	actualByRank := map[int]float64{5000: summary.P50, 9900: summary.P99, 9990: summary.P999, 10_000: summary.Max}
	for rank := 1; rank <= len(samples); rank += 7 {
		actualByRank[rank] = merged.getPercentile(100 * float64(rank) / float64(len(samples)))
	}
	for rank, actual := range actualByRank {
		if expected := ConvertToMilliseconds(samples[rank-1]); math.Abs(actual-expected) > expected/100 {
			t.Errorf("sample of rank %d = %v ms, expected %v", rank, actual, expected)
		}
	}
	if summary.SampleCount != int64(len(samples)) {
		t.Errorf("SampleCount = %d, expected %d", summary.SampleCount, len(samples))
	}
}

func BenchmarkRecord(b *testing.B) {
	var h Histogram
	for sample := time.Duration(0); b.Loop(); sample += 7919 {
		h.Record(sample % (4 * time.Millisecond))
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
