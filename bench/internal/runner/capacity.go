package runner

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/hivelane/hivelane/bench/internal/report"
)

const (
	// maxBracketStepCount bounds the doublings or halvings, and the attempts to confirm.
	maxBracketStepCount = 8
	maxRunsPerScale     = 3
	scaleDigitCount     = 3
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
// last report, if there is one. A failed setup counts as a run that does not pass.
func (s Search) FindCapacity() (*report.Report, error) {
	if s.Probe == nil {
		return s.bisect(s.Confirm)
	}
	probed, err := s.bisect(s.Probe)
	if err != nil {
		return probed, err
	}
	// A longer run meets more faults, more retained data and more noise, so it may need a lower scale.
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

// tryScale returns a report with the verdict of a scale, which is nil if the setup failed. A run that may have
// failed through the host's noise is outvoted if the next two pass. An incorrect run is never outvoted.
func tryScale(run func(float64) (*report.Report, error), scale float64) (*report.Report, error) {
	for runCount := 1; ; runCount++ {
		result, err := run(scale)
		switch {
		case errors.Is(err, ErrSetup):
			return nil, nil
		case err != nil:
			return nil, err
		case runCount == 1 && (result.Passed || !result.Correct || isOverloaded(result)),
			runCount > 1 && !result.Passed, runCount == maxRunsPerScale:
			return result, nil
		}
	}
}

// isOverloaded reports whether even the median of a group is above its limit, which no stall explains.
func isOverloaded(result *report.Report) bool {
	for _, group := range result.SubscriberGroups {
		if limit := group.P99LimitMilliseconds; limit > 0 && group.SteadyLatency.P50 >= limit {
			return true
		}
	}
	return false
}

func roundScale(scale float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(scale, 'g', scaleDigitCount, 64), 64) // It parses its own output.
	return rounded
}
