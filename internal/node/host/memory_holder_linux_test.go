//go:build amd64 || arm64

package host

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const holderParentVariable = "HIVELANE_TEST_HOLDER_PARENT"

// writtenValue changes after the holder's start, so a copy of the address space would not have it.
var writtenValue uint16

// runHolderParent is the process that the test kills. It prints its holder's ID and the address of a value.
func runHolderParent(t *testing.T) {
	holderID, err := StartMemoryHolder()
	if err != nil {
		t.Fatal(err)
	}
	writtenValue = 1
	fmt.Printf("%d %p\n", holderID, &writtenValue)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out until %s", description)
		}
	}
}

func TestMemoryOutlivesTheDescriptorsOfAKilledProcess(t *testing.T) {
	if os.Getenv(holderParentVariable) != "" {
		runHolderParent(t)
		return
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), holderParentVariable+"=1")
	_, inputErr := parent.StdinPipe()
	output, outputErr := parent.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, parent.Start()); err != nil {
		t.Fatal(err)
	}
	var holderID int
	var address int64
	if _, err := fmt.Fscanf(bufio.NewReader(output), "%d 0x%x\n", &holderID, &address); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the holder has closed its descriptors and set its name", func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", holderID))
		return string(name) == "hivelane-memory\n"
	})
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", holderID))
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	readValue := func() []byte {
		value := make([]byte, 2)
		count, _ := memory.ReadAt(value, address)
		return value[:count]
	}

	// The stop keeps the holder from exiting before the checks.
	if err := errors.Join(unix.Kill(holderID, unix.SIGSTOP), parent.Process.Kill()); err != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, output) // It ends only if the holder has no copy of the descriptor.
	_ = parent.Wait()
	if value := readValue(); !slices.Equal(value, []byte{1, 0}) {
		t.Errorf("the holder has %v after its parent's death, expected the parent's last write [1 0]", value)
	}
	if err := unix.Kill(holderID, unix.SIGCONT); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the memory is freed", func() bool { return len(readValue()) == 0 })
}
