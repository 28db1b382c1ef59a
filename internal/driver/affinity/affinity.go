// Package affinity reads and sets the CPUs of the calling thread, which the processes that it starts inherit.
package affinity

import "fmt"

// PinThread limits the calling thread to cpus, unless that is empty. The caller has called runtime.LockOSThread.
func PinThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	if err := setCPUs(cpus); err != nil {
		return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	return nil
}
