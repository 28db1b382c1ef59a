// Package host describes the machine: its identity, its memory and the processes of its `hivelane serve`.
package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// memoryLimitPercent is the share of the available memory that a broker may fill with messages. The
// rest is for the Go heap, socket buffers and the operating system.
const memoryLimitPercent = 60

// GetDefaultMemoryLimit returns a share of the cgroup's memory limit or of the host's memory,
// whichever is less.
func GetDefaultMemoryLimit() (int64, error) {
	available, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the size of the host's memory: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, limit)
	}
	return int64(available / 100 * memoryLimitPercent), nil
}

// ErrContainer means that the process sees a container's identity and not the host's. Containers on one
// host would pass for distinct machines, and one power failure could take a majority of a group.
var ErrContainer = errors.New("the host's identity is not visible in a container")

// GetMachineName returns the host name, or an error that wraps ErrContainer.
func GetMachineName() (string, error) {
	if marker := findContainerMarker(os.DirFS("/"), os.Getenv); marker != "" {
		return "", fmt.Errorf("%w (found %s)", ErrContainer, marker)
	}
	return os.Hostname()
}

// findContainerMarker returns the file or variable that a container runtime has left, or "".
func findContainerMarker(root fs.FS, getVariable func(string) string) string {
	for _, path := range []string{".dockerenv", "run/.containerenv", "run/systemd/container"} {
		if _, err := fs.Stat(root, path); err == nil {
			return "/" + path
		}
	}
	for _, variable := range []string{"KUBERNETES_SERVICE_HOST", "container"} {
		if getVariable(variable) != "" {
			return "$" + variable
		}
	}
	return ""
}
