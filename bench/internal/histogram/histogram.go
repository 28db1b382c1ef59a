// Package histogram records durations in HdrHistograms that cross process boundaries and merge without loss.
// A Histogram is not safe for concurrent use.
package histogram

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// With significantDigitCount and unit, a quantile is at most 1% above its sample, from 1 µs on.
	significantDigitCount = 2
	unit                  = 8 * time.Nanosecond
	maxSample             = time.Hour
)

// Histogram is a set of duration samples. The zero value is empty.
type Histogram struct {
	// samples is nil until the first one, since a process has no samples for most seconds of most groups.
	samples *hdrhistogram.Histogram
}

// Summary is the JSON form of a histogram, in milliseconds.
type Summary struct {
	SampleCount int64   `json:"sample_count"`
	P50         float64 `json:"p50"`
	P99         float64 `json:"p99"`
	P999        float64 `json:"p999"`
	Max         float64 `json:"max"`
}

func (h *Histogram) getSamples() *hdrhistogram.Histogram {
	if h.samples == nil {
		h.samples = hdrhistogram.New(1, int64(maxSample/unit), significantDigitCount)
	}
	return h.samples
}

// Record adds a sample. A negative one, which clock error between hosts can cause, counts as 0.
func (h *Histogram) Record(sample time.Duration) {
	_ = h.getSamples().RecordValue(int64(min(max(sample, 0), maxSample) / unit)) // It fails only outside that range.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	if other.samples != nil {
		h.getSamples().Merge(other.samples)
	}
}

// CountSamples returns the number of samples.
func (h *Histogram) CountSamples() int64 {
	if h.samples == nil {
		return 0
	}
	return h.samples.TotalCount()
}

// getPercentile returns milliseconds.
func (h *Histogram) getPercentile(percent float64) float64 {
	return ConvertToMilliseconds(time.Duration(h.getSamples().ValueAtPercentile(percent)) * unit)
}

// GetMax returns the longest sample in milliseconds, or 0. It allocates nothing for an empty histogram.
func (h *Histogram) GetMax() float64 {
	if h.samples == nil {
		return 0
	}
	return h.getPercentile(100)
}

// Summarize returns the quantiles of the report.
func (h *Histogram) Summarize() Summary {
	return Summary{SampleCount: h.CountSamples(), P50: h.getPercentile(50), P99: h.getPercentile(99), P999: h.getPercentile(99.9), Max: h.getPercentile(100)}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (h *Histogram) MarshalBinary() ([]byte, error) {
	if h.samples == nil {
		return nil, nil
	}
	return h.samples.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Histogram) UnmarshalBinary(data []byte) (err error) {
	h.samples = nil
	if len(data) > 0 {
		h.samples, err = hdrhistogram.Decode(data)
	}
	return err
}

// ConvertToMilliseconds converts a duration without rounding.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
