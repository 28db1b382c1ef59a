// Package telemetry holds the measurements that the tiers take on the event loop: latency histograms
// and samples of the topics and clients that cause the load.
//
// Its types are sans-I/O, ready at their zero value and not safe for concurrent use.
package telemetry

import "time"

// BucketBounds are the inclusive upper bounds of a Histogram's buckets.
var BucketBounds = [...]time.Duration{
	50 * time.Microsecond, 100 * time.Microsecond, 200 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 10 * time.Second,
}

// Histogram counts durations. It holds no pointer, so a copy is a snapshot.
type Histogram struct {
	// Counts is not cumulative. Its last bucket has no upper bound.
	Counts [len(BucketBounds) + 1]uint64 `json:"counts"`
	Sum    time.Duration                 `json:"sum"`
}

// Observe counts one duration. A negative one, from the skew between two wall clocks, counts as 0.
func (h *Histogram) Observe(duration time.Duration) {
	index := 0
	for index < len(BucketBounds) && duration > BucketBounds[index] {
		index++
	}
	h.Counts[index]++
	h.Sum += max(duration, 0)
}

// Add adds other's observations.
func (h *Histogram) Add(other *Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.Sum += other.Sum
}

// Subtract removes the observations of an earlier snapshot.
func (h *Histogram) Subtract(earlier *Histogram) {
	for index, count := range earlier.Counts {
		h.Counts[index] -= count
	}
	h.Sum -= earlier.Sum
}

// CountObservations returns the number of observations.
func (h *Histogram) CountObservations() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// EstimateQuantile interpolates within a bucket, as Prometheus does. It returns 0 for an empty Histogram.
func (h *Histogram) EstimateQuantile(quantile float64) time.Duration {
	rank := quantile * float64(h.CountObservations())
	if rank == 0 {
		return 0
	}
	var lower time.Duration
	for index, upper := range BucketBounds {
		count := float64(h.Counts[index])
		if rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}
