package ring

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestWakeUpModel(t *testing.T) {
	if _, err := exec.LookPath("spin"); err != nil && os.Getenv("CI") == "" {
		t.Skip("the Spin model checker is not installed")
	}
	model, err := filepath.Abs("testdata/wakeup.pml")
	requireNoError(t, err)
	for macro, expected := range map[string]string{
		"NO_FAULT": "errors: 0", "CRASH": "errors: 0",
		"FAULT_CLEAR_AFTER_SEND": "assertion violated", "FAULT_NO_DRAIN": "assertion violated", "FAULT_NO_RECHECK": "assertion violated",
		"FAULT_NO_WRITER_WAKE_UP": "assertion violated", "FAULT_NO_RESUME_WHEN_BLOCKED": "assertion violated",
	} {
		t.Run(macro, func(t *testing.T) {
			t.Parallel()
			// -E: a dead process is no error. -w20: a small hash table.
			command := exec.Command("spin", "-D"+macro, "-run", "-O0", "-DSAFETY", "-DNOREDUCE", "-E", "-w20", model)
			command.Dir = t.TempDir()
			output, err := command.CombinedOutput()
			if !strings.Contains(string(output), expected) || strings.Contains(string(output), "max search depth too small") {
				t.Errorf("spin: %v, expected a complete search with %q in:\n%s", err, expected, output)
			}
		})
	}
}
