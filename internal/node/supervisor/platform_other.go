//go:build !linux

package supervisor

import (
	"os"
	"os/exec"
)

func newSelfCommand(arguments []string) (*exec.Cmd, error) {
	path, err := os.Executable()
	return exec.Command(path, arguments...), err
}

func restoreProcessName() {}

// ListCPUs returns nothing, because only Linux pins processes.
func ListCPUs() ([]int, error) { return nil, nil }

func startPinned(command *exec.Cmd, _ []int) error { return command.Start() }
