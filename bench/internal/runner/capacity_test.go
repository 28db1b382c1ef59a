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
