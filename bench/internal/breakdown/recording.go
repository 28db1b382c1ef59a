// Package breakdown shows where the time of a run on several machines went. Record samples the kernel's counters on
// each machine, and WriteTables compares those recordings with the run's report, by the machines' wall clocks.
package breakdown

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Machine is the first line of a recording. Each further line is a Sample.
type Machine struct {
	// Name is the host part of the machine's address in --workers, if it is a worker.
	Name string `json:"name"`
	// Role groups the machines in the tables.
	Role      string `json:"role"`
	CoreCount int    `json:"core_count"`
	// CalibrationMilliseconds is the result of host.TimeCalibrationLoop.
	CalibrationMilliseconds float64 `json:"calibration_ms"`
}

// The indexes of Counters. Times are in seconds of one core.
const (
	// ownUserTime and ownSystemTime belong to the programs whose names start with ownProgramPrefix.
	ownUserTime = iota
	ownSystemTime
	// busyTime is that of all programs and interrupts.
	busyTime
	diskWaitTime
	stealTime
	sentPackets
	sentBytes
	retransmittedSegments
	counterCount
)

// Counters only grow.
type Counters [counterCount]float64

// Sample is the state of a machine at one time.
type Sample struct {
	UnixSeconds float64  `json:"unix_s"`
	Counters    Counters `json:"counters"`
	// ConnectionCount counts the established TCP connections.
	ConnectionCount float64 `json:"connections"`
	OwnRSSBytes     float64 `json:"rss_bytes"`
	// IsReady is true if the latest request for the readiness URL succeeded.
	IsReady bool `json:"ready"`
}

// Recording has at least one sample.
type Recording struct {
	Machine
	Samples []Sample
}

// ReadRecording parses the output of Record. It ignores a partial last line, since Record may still be writing.
func ReadRecording(input io.Reader) (*Recording, error) {
	recording, decoder := &Recording{}, json.NewDecoder(input)
	if err := decoder.Decode(&recording.Machine); err != nil {
		return nil, fmt.Errorf("parse the first line: %w", err)
	}
	for {
		var sample Sample
		if err := decoder.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("parse sample %d: %w", len(recording.Samples), err)
		}
		recording.Samples = append(recording.Samples, sample)
	}
	if len(recording.Samples) == 0 || recording.CoreCount < 1 {
		return nil, fmt.Errorf("sample count=%d and core_count=%d, expected at least 1 each",
			len(recording.Samples), recording.CoreCount)
	}
	return recording, nil
}

// interval is in Unix seconds.
type interval struct{ start, end float64 }

// findSample returns the index of the first sample at or after unixSeconds, or else that of the last sample.
func (r *Recording) findSample(unixSeconds float64) int {
	index, _ := slices.BinarySearchFunc(r.Samples, unixSeconds, func(sample Sample, target float64) int {
		return cmp.Compare(sample.UnixSeconds, target)
	})
	return min(index, len(r.Samples)-1)
}

func (r *Recording) listSamples(during interval) []Sample {
	return r.Samples[r.findSample(during.start) : r.findSample(during.end)+1]
}

// measureRates returns each counter's growth per second, over the samples that enclose the interval.
func (r *Recording) measureRates(during interval) (rates Counters) {
	first, last := r.Samples[max(r.findSample(during.start)-1, 0)], r.Samples[r.findSample(during.end)]
	if seconds := last.UnixSeconds - first.UnixSeconds; seconds > 0 {
		for i := range rates {
			rates[i] = (last.Counters[i] - first.Counters[i]) / seconds
		}
	}
	return rates
}

// findReadyTime returns the time from which the machine was ready until the interval's end, and false if it was not
// ready at that end.
func (r *Recording) findReadyTime(during interval) (float64, bool) {
	samples := r.Samples[r.findSample(during.start):r.findSample(during.end)]
	for i, sample := range slices.Backward(samples) {
		if !sample.IsReady {
			return samples[min(i+1, len(samples)-1)].UnixSeconds, i < len(samples)-1
		}
	}
	return during.start, true
}
