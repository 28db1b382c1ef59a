// Package host describes the machine: its identity, its memory and the processes of its `hivelane serve`.
package host

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// memoryLimitPercent is the share of the available memory that a broker may fill with messages. The
// rest is for the Go heap, socket buffers and the operating system.
const memoryLimitPercent = 60

// GetDefaultMemoryLimit returns a share of the cgroup's memory limits or of the host's memory,
// whichever is least.
func GetDefaultMemoryLimit() (int64, error) {
	available, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the size of the host's memory: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, limit)
	}
	available = min(available, readThrottlingLimit(os.DirFS("/")))
	return int64(available / 100 * memoryLimitPercent), nil
}

// readThrottlingLimit returns the lowest memory.high of the process's cgroup and its ancestors, or math.MaxUint64.
// Above it the kernel delays the process's allocations. memlimit reads only memory.max.
func readThrottlingLimit(root fs.FS) uint64 {
	limitBytes := uint64(math.MaxUint64)
	membership, _ := fs.ReadFile(root, "proc/self/cgroup") // Without cgroup v2 there is no such limit.
	_, cgroup, _ := strings.Cut(string(membership), "0::")
	cgroup, _, _ = strings.Cut(cgroup, "\n")
	for ; path.IsAbs(cgroup); cgroup = path.Dir(cgroup) {
		text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", cgroup, "memory.high"))
		if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limitBytes = min(limitBytes, value)
		}
		if cgroup == "/" {
			break
		}
	}
	return limitBytes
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
	for _, marker := range []string{".dockerenv", "run/.containerenv", "run/systemd/container"} {
		if _, err := fs.Stat(root, marker); err == nil {
			return "/" + marker
		}
	}
	for _, variable := range []string{"KUBERNETES_SERVICE_HOST", "container"} {
		if getVariable(variable) != "" {
			return "$" + variable
		}
	}
	return ""
}
