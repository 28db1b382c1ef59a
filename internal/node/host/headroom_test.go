package host

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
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

func TestOnlyALongMarkingAddsHeadroom(t *testing.T) {
	for name, test := range map[string]struct {
		markTime            time.Duration
		liveBytes, expected uint64
	}{
		"payloads":              {briefMarkTime, 4 << 30, 100},
		"connections":           {briefMarkTime + 40*time.Millisecond, 200 << 20, 300},
		"a pause":               {time.Hour, 1 << 30, 200},
		"a pause of a new node": {time.Hour, 4 << 20, maxCollectorPercent},
	} {
		if percent := computeCollectorPercent(test.markTime, test.liveBytes); percent != test.expected {
			t.Errorf("%s: percent = %d, expected %d", name, percent, test.expected)
		}
	}
}

func TestHeadroomFollowsTheHeap(t *testing.T) {
	if !isChildProcess(t) {
		return
	}
	t.Setenv("GOGC", "")
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(defaultCollectorPercent)
	ScaleHeapHeadroom()
	var list *linkedNode
	for readHeapSample().percent == defaultCollectorPercent {
		if readHeapSample().liveBytes > 1<<30 {
			t.Fatal("a list of 1 GiB has added no headroom")
		}
		for range 1 << 20 {
			list = &linkedNode{next: list}
		}
		runtime.GC()
	}
	runtime.KeepAlive(list)
	for deadline := time.Now().Add(time.Minute); readHeapSample().percent != defaultCollectorPercent; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("percent = %d with an empty heap, expected %d", readHeapSample().percent, defaultCollectorPercent)
		}
	}
}

type linkedNode struct{ next *linkedNode }
