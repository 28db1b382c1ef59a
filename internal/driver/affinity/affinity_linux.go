package affinity

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the CPUs that the calling thread may use, or nothing if threads cannot be pinned.
func ListCPUs() (cpus []int, err error) { return ListProcessCPUs(0) }

// ListProcessCPUs is ListCPUs for the main thread of another process.
func ListProcessCPUs(processID int) (cpus []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(processID, &set); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	for cpu := range 8 * int(unsafe.Sizeof(set)) {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

func setCPUs(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &set)
}
