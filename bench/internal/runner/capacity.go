package runner

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/hivelane/hivelane/bench/internal/report"
)

const (
	// maxBracketStepCount bounds the doublings or halvings, and the attempts to confirm.
	maxBracketStepCount = 8
	// majorityRunCount runs with the same verdict decide a scale, so a scale takes at most three runs.
	majorityRunCount = 2
	scaleDigitCount  = 3
)

// Search finds the highest scale that passes.
type Search struct {
	StartScale float64
	// Precision ends the bisection once the lowest failing scale is within this fraction of the highest passing one.
	Precision float64
	// Probe is a shortened run. If it is nil, the search uses Confirm throughout.
	Probe func(scale float64) (*report.Report, error)
	// Confirm is the run whose report counts.
	Confirm func(scale float64) (*report.Report, error)
}

// FindCapacity returns the report of the highest scale that passed. If none did, it returns an error and the
// last report, if there is one.
func (s Search) FindCapacity() (*report.Report, error) {
	if s.Probe == nil {
		return s.bisect(s.Confirm)
	}
	probed, err := s.bisect(s.Probe)
	if err != nil {
		return probed, err
	}
	// A longer run meets more faults, more stored data and more noise, so it may need a lower scale.
	var last *report.Report
	scale, step := probed.Scale, 1+s.Precision
	for range maxBracketStepCount {
		if last, err = tryScale(s.Confirm, scale); err != nil || last != nil && last.Passed {
			return last, err
		}
		scale, step = roundScale(scale/step), min(step*step, 2)
	}
	return last, fmt.Errorf("scale %g passed a probe, but no full run passed down to scale %g", probed.Scale, scale)
}

func (s Search) bisect(run func(float64) (*report.Report, error)) (*report.Report, error) {
	var passed, last *report.Report
	passingScale, failingScale := 0.0, math.Inf(1)
	for scale, stepCount := s.StartScale, 0; ; stepCount++ {
		var err error
		if last, err = tryScale(run, scale); err != nil {
			return nil, err
		}
		if last != nil && last.Passed {
			passed, passingScale = last, scale
		} else {
			failingScale = scale
		}
		switch {
		case passed == nil && stepCount == maxBracketStepCount:
			return last, fmt.Errorf("no scale from %g down to %g passes", s.StartScale, scale)
		case passed == nil:
			scale = roundScale(scale / 2)
		case math.IsInf(failingScale, 1) && stepCount == maxBracketStepCount:
			return passed, nil
		case math.IsInf(failingScale, 1):
			scale = roundScale(scale * 2)
		default:
			scale = roundScale(math.Sqrt(passingScale * failingScale))
			if failingScale <= passingScale*(1+s.Precision) || scale <= passingScale || scale >= failingScale {
				return passed, nil
			}
		}
	}
}

// tryScale repeats a run until majorityRunCount have the same verdict, so that the host's noise counts alike
// for a pass and a failure. It returns the passing report with the highest p99, or the last failing one. A
// failed setup is a failure whose report is nil. An incorrect run is never outvoted.
func tryScale(run func(float64) (*report.Report, error), scale float64) (*report.Report, error) {
	var passes []*report.Report
	for failureCount := 0; len(passes) < majorityRunCount; {
		result, err := run(scale)
		if err != nil && !errors.Is(err, ErrSetup) {
			return nil, err
		}
		if result != nil && result.Passed {
			passes = append(passes, result)
			continue
		}
		failureCount++
		if failureCount == majorityRunCount || result != nil && !result.Correct {
			return result, nil
		}
	}
	return slices.MaxFunc(passes, func(a, b *report.Report) int {
		return cmp.Compare(a.GetWorstSteadyLatency().P99, b.GetWorstSteadyLatency().P99)
	}), nil
}

func roundScale(scale float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(scale, 'g', scaleDigitCount, 64), 64) // It parses its own output.
	return rounded
}
