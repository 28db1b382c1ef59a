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

func TestTryScaleTakesTheMajority(t *testing.T) {
	newReport := func(p99 float64) *report.Report {
		group := report.Group{P99LimitMilliseconds: 5}
		group.SteadyLatency.P99 = p99
		return &report.Report{Correct: true, Passed: p99 < 5, SubscriberGroups: map[string]report.Group{"g": group}}
	}
	fast, slower, failed, incorrect := newReport(2), newReport(4), newReport(6), &report.Report{}
	for _, test := range []struct {
		name     string
		runs     []*report.Report // nil is a failed setup
		expected *report.Report
	}{
		{"two passes", []*report.Report{slower, fast}, slower},
		{"two failures", []*report.Report{failed, failed}, failed},
		{"one failure", []*report.Report{failed, fast, slower}, slower},
		{"one pass", []*report.Report{fast, failed, failed}, failed},
		{"a pass between failures", []*report.Report{failed, fast, failed}, failed},
		{"a failure between passes", []*report.Report{fast, failed, fast}, fast},
		{"one failed setup", []*report.Report{nil, fast, fast}, fast},
		{"two failed setups", []*report.Report{nil, nil}, nil},
		{"incorrect after a pass", []*report.Report{fast, incorrect}, incorrect},
	} {
		runCount := 0
		result, err := tryScale(func(float64) (*report.Report, error) {
			runCount++
			if result := test.runs[min(runCount, len(test.runs))-1]; result != nil {
				return result, nil
			}
			return nil, ErrSetup
		}, 1)
		if err != nil || runCount != len(test.runs) || result != test.expected {
			t.Errorf("%s: tryScale() = %+v, %v after %d runs; expected %+v after %d", test.name, result, err, runCount, test.expected, len(test.runs))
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
