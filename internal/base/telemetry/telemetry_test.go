package telemetry

import (
	"strconv"
	"testing"
	"time"
)

func TestHistogramQuantiles(t *testing.T) {
	var histogram Histogram
	if actual := histogram.EstimateQuantile(0.99); actual != 0 {
		t.Errorf("EstimateQuantile(0.99) of an empty histogram = %s, expected 0", actual)
	}
	histogram.Observe(-time.Second)
	earlier := histogram
	for range 90 {
		histogram.Observe(time.Millisecond)
	}
	for range 10 {
		histogram.Observe(time.Minute)
	}
	histogram.Subtract(&earlier)
	for quantile, expected := range map[float64]time.Duration{0.45: 750 * time.Microsecond, 0.9: time.Millisecond, 0.99: 10 * time.Second} {
		if actual := histogram.EstimateQuantile(quantile); actual != expected {
			t.Errorf("EstimateQuantile(%g) = %s, expected %s", quantile, actual, expected)
		}
	}
	if expected := 90*time.Millisecond + 10*time.Minute; histogram.Sum != expected {
		t.Errorf("Sum = %s, expected %s", histogram.Sum, expected)
	}
}

func TestLoadSamplerFindsHeavyNamesInBoundedMemory(t *testing.T) {
	var sampler LoadSampler
	if weight := sampler.Sample(1000); weight != 0 {
		t.Fatalf("Sample(1000) outside a window = %d, expected 0", weight)
	}
	record := func(name string, messageCount int) {
		if weight := sampler.Sample(messageCount); weight > 0 {
			sampler.Add(name, weight, 200)
		}
	}
	sampler.StartWindow()
	for index := range 1_000_000 {
		record("trip/"+strconv.Itoa(index), 1)
		if index%4 == 0 {
			record("frequent", 1)
		}
		if index%100_000 == 0 {
			record("fan-out", 50_000)
		}
	}
	loads := sampler.FinishWindow()
	if len(loads) > 12*samplesPerStride {
		t.Errorf("the window holds %d names, expected at most %d", len(loads), 12*samplesPerStride)
	}
	ranked := RankLoads(loads, 2)
	if expected := (Load{"fan-out", 500_000, 100_000_000}); ranked[0] != expected {
		t.Errorf("first load = %v, expected %v", ranked[0], expected)
	}
	if second := ranked[1]; second.Name != "frequent" || second.MessageCount < 210_000 || second.MessageCount > 290_000 {
		t.Errorf("second load = %v, expected about 250000 messages of frequent", second)
	}
}
