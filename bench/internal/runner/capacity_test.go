package runner

import (
	"errors"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/report"
)

// newFakeRun passes up to capacity, and fails its setup above twice that.
func newFakeRun(capacity float64, label string) func(float64) (*report.Report, error) {
	return func(scale float64) (*report.Report, error) {
		if scale > 2*capacity {
			return nil, ErrSetup
		}
		return &report.Report{Workload: label, Scale: scale, Passed: scale <= capacity}, nil
	}
}

func TestFindCapacity(t *testing.T) {
	for _, test := range []struct {
		name                        string
		probeCapacity, fullCapacity float64
		lowestExpected              float64
	}{
		{"above the start", 0.37, 0.37, 0.37 / 1.1},
		{"below the start", 0.003, 0.003, 0.003 / 1.1},
		{"without probes", 0, 0.37, 0.37 / 1.1},
		{"optimistic probes", 0.37, 0.3, 0.3 / 1.25},
	} {
		search := Search{StartScale: 0.02, Precision: 0.1, Confirm: newFakeRun(test.fullCapacity, "full")}
		if test.probeCapacity > 0 {
			search.Probe = newFakeRun(test.probeCapacity, "probe")
		}
		result, err := search.FindCapacity()
		if err != nil || !result.Passed || result.Workload != "full" || result.Scale < test.lowestExpected {
			t.Errorf("%s: FindCapacity() = %+v, %v; expected a passing full run at scale %v or more", test.name, result, err, test.lowestExpected)
		}
	}
}

func TestTryScaleOutvotesOnlyNoise(t *testing.T) {
	overloadedGroup := report.Group{P99LimitMilliseconds: 5}
	overloadedGroup.SteadyLatency.P50 = 6
	passed, noisy, incorrect := &report.Report{Correct: true, Passed: true}, &report.Report{Correct: true}, &report.Report{}
	overloaded := &report.Report{Correct: true, SubscriberGroups: map[string]report.Group{"g": overloadedGroup}}
	// The expected result is the last run.
	for name, runs := range map[string][]*report.Report{
		"pass":                    {passed},
		"one noisy run":           {noisy, passed, passed},
		"two failures":            {noisy, noisy},
		"a pass between failures": {noisy, passed, noisy},
		"incorrect":               {incorrect},
		"overloaded":              {overloaded},
	} {
		runCount := 0
		result, err := tryScale(func(float64) (*report.Report, error) {
			runCount++
			return runs[min(runCount, len(runs))-1], nil
		}, 1)
		if err != nil || runCount != len(runs) || result != runs[len(runs)-1] {
			t.Errorf("%s: tryScale() = %+v, %v after %d runs; expected the report of run %d", name, result, err, runCount, len(runs))
		}
	}
}

func TestFindCapacityFails(t *testing.T) {
	if _, err := (Search{StartScale: 1, Precision: 0.1, Probe: newFakeRun(1, ""), Confirm: newFakeRun(0, "")}).FindCapacity(); err == nil {
		t.Error("FindCapacity() succeeded although no full run passes")
	}
	expected := errors.New("no binary")
	_, err := Search{StartScale: 1, Precision: 0.1, Confirm: func(float64) (*report.Report, error) { return nil, expected }}.FindCapacity()
	if !errors.Is(err, expected) {
		t.Errorf("FindCapacity() returned %v, expected %v", err, expected)
	}
}
