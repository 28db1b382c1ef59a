package broker

import (
	"math"
	"slices"
	"time"
)

const (
	// endSampleInterval is the resolution of the newest samples of an endHistory.
	endSampleInterval = 100 * time.Millisecond
	// A full endHistory is thinned to minEndSampleCount at once, so that few appends read all of its samples.
	minEndSampleCount = 56
	maxEndSampleCount = 64
)

type endSample struct {
	appliedAt time.Duration
	endOffset uint64
}

// endHistory maps local time to the end of a replica's stream. A subscription that could not reach a
// shard when it began finds its start there. Log time would not do, since it stops during an outage.
type endHistory struct {
	// latest joins samples with the first entry that is applied from nextSampleAt on.
	latest       endSample
	nextSampleAt time.Duration
	samples      []endSample
}

func (h *endHistory) recordEnd(now time.Duration, endOffset uint64) {
	if endOffset == h.latest.endOffset {
		return
	}
	if now >= h.nextSampleAt {
		h.appendSample(h.latest)
		h.nextSampleAt = now + endSampleInterval
	}
	h.latest = endSample{now, endOffset}
}

func (h *endHistory) appendSample(sample endSample) {
	if len(h.samples) == maxEndSampleCount {
		for len(h.samples) > minEndSampleCount {
			h.dropSample(sample.appliedAt)
		}
	}
	h.samples = append(h.samples, sample)
}

// dropSample drops the sample whose neighbors are closest relative to its age, so the error of a lookup stays
// proportional to how far back it looks.
func (h *endHistory) dropSample(now time.Duration) {
	droppedIndex, leastError := 1, math.Inf(1)
	for index := 1; index < len(h.samples)-1; index++ {
		next := h.samples[index+1].appliedAt
		if relativeError := float64(next-h.samples[index-1].appliedAt) / float64(now-next+1); relativeError < leastError {
			droppedIndex, leastError = index, relativeError
		}
	}
	h.samples = slices.Delete(h.samples, droppedIndex, droppedIndex+1)
}

// findEnd returns an offset that the stream had reached at a local time.
func (h *endHistory) findEnd(localTime time.Duration) uint64 {
	if h.latest.appliedAt <= localTime {
		return h.latest.endOffset
	}
	for _, sample := range slices.Backward(h.samples) {
		if sample.appliedAt <= localTime {
			return sample.endOffset
		}
	}
	return 0
}
