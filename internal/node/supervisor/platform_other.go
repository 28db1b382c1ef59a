//go:build !linux

package supervisor

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

func newSelfCommand(arguments []string) (*exec.Cmd, error) {
	path, err := os.Executable()
	return exec.Command(path, arguments...), err
}

func restoreProcessName() {}

func resetConnections(*os.Process, []int, func() bool) (int, error) { return 0, errors.ErrUnsupported }

func (*child) hasRunnableThread() bool { return false }

func (*child) readCPUTime() time.Duration { return 0 }

func startOnThread(command *exec.Cmd) error { return command.Start() }
