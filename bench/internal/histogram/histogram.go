// Package histogram records durations in log-linear buckets that merge without loss.
// A Histogram is not safe for concurrent use.
package histogram

import (
	"math"
	"math/bits"
	"time"
)

const (
	// subBucketBits gives 64 buckets per power of two, so a bucket's midpoint is within 0.8% of its samples.
	subBucketBits = 6
	// unit is the width of the first 128 buckets. The relative bound holds from 1 µs on.
	unit = 16 * time.Nanosecond
)

// Histogram is a set of duration samples. The zero value is empty. Fields are exported for encoding only.
type Histogram struct {
	Buckets []uint64
	Count   uint64
	Max     time.Duration
}

// Summary is the JSON form of a histogram, in milliseconds.
type Summary struct {
	SampleCount uint64  `json:"sample_count"`
	P50         float64 `json:"p50"`
	P99         float64 `json:"p99"`
	P999        float64 `json:"p999"`
	Max         float64 `json:"max"`
}

// Record adds a sample. A negative one, which clock error between hosts can cause, counts as 0.
func (h *Histogram) Record(sample time.Duration) {
	units := uint64(max(sample, 0) / unit)
	shift := max(bits.Len64(units)-subBucketBits-1, 0)
	index := shift<<subBucketBits + int(units>>shift)
	h.grow(index + 1)
	h.Buckets[index]++
	h.Count++
	h.Max = max(h.Max, sample)
}

func (h *Histogram) grow(bucketCount int) {
	if bucketCount > len(h.Buckets) {
		h.Buckets = append(h.Buckets, make([]uint64, bucketCount-len(h.Buckets))...)
	}
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.Buckets))
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
}

// GetQuantile returns the smallest value that the given fraction of the samples do not exceed, or 0 if there are none.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	rank := max(uint64(math.Ceil(fraction*float64(h.Count))), 1)
	var cumulativeCount uint64
	for index, count := range h.Buckets {
		if cumulativeCount += count; cumulativeCount >= rank {
			shift := max(index>>subBucketBits-1, 0)
			width := unit << shift
			return min(time.Duration(index-shift<<subBucketBits)*width+width/2, h.Max)
		}
	}
	return 0
}

// Summarize returns the quantiles of the report.
func (h *Histogram) Summarize() Summary {
	return Summary{
		SampleCount: h.Count,
		P50:         ConvertToMilliseconds(h.GetQuantile(0.5)),
		P99:         ConvertToMilliseconds(h.GetQuantile(0.99)),
		P999:        ConvertToMilliseconds(h.GetQuantile(0.999)),
		Max:         ConvertToMilliseconds(h.Max),
	}
}

// ConvertToMilliseconds converts a duration without rounding.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
