package host

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

// isChildProcess runs the test again in a new process, unless this is that process.
func isChildProcess(t *testing.T) bool {
	t.Helper()
	const childVariable = "HIVELANE_TEST_HEAP_CHILD"
	if os.Getenv(childVariable) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}

func TestOnlyALargeHeapWithPointersGetsMoreHeadroom(t *testing.T) {
	for name, test := range map[string]struct {
		scanBytes, liveBytes uint64
		expected             int
	}{
		"no collection yet": {1 << 20, 0, 100},
		"payloads":          {briefScanBytes, 4 << 30, 100},
		"connections":       {briefScanBytes + 100<<20, 200 << 20, 400},
	} {
		if percent := computeCollectorPercent(test.scanBytes, test.liveBytes); percent != test.expected {
			t.Errorf("%s: percent = %d, expected %d", name, percent, test.expected)
		}
	}
}

func TestHeadroomFollowsTheHeap(t *testing.T) {
	if !isChildProcess(t) {
		return
	}
	t.Setenv("GOGC", "")
	debug.SetGCPercent(defaultCollectorPercent)
	ScaleHeapHeadroom()
	collectUntil := func(isRaised bool) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
			runtime.GC()
			if metrics.Read(percent); (percent[0].Value.Uint64() > defaultCollectorPercent) == isRaised {
				return
			}
		}
		t.Fatalf("percent = %d, expected isRaised=%t", percent[0].Value.Uint64(), isRaised)
	}
	pointers := make([]*byte, 2*briefScanBytes/8)
	collectUntil(true)
	runtime.KeepAlive(pointers)
	collectUntil(false)
}
