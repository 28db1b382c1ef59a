package raftstore

import (
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// timeoutStepCount divides a timeout, so that a pause of this process uses up only one step of it.
const timeoutStepCount = 10

// ErrTimeout means that the disk has not completed an operation in time.
var ErrTimeout = errors.New("the disk does not respond")

// IsDescriptorShortage reports whether err is from a limit on open files, and so says nothing about the disk. It reads
// the text, because the Raft library does not wrap its errors. The text of ENFILE starts with that of EMFILE.
func IsDescriptorShortage(err error) bool {
	return err != nil && strings.Contains(err.Error(), syscall.EMFILE.Error())
}

// Disk runs the operations on one directory, one at a time. Its callers survive an operation that hangs,
// panics or faults in a memory mapping. It is safe for concurrent use.
type Disk struct {
	timeout time.Duration
	// turn has an element while an operation runs, so a late write never overtakes a newer one.
	turn chan struct{}
	// isHung is set from an operation's timeout until the operation ends.
	isHung atomic.Bool
}

// NewDisk returns a Disk that abandons an operation after timeout.
func NewDisk(timeout time.Duration) *Disk {
	return &Disk{timeout: timeout, turn: make(chan struct{}, 1)}
}

// Run returns the operation's error, or ErrTimeout. After ErrTimeout the operation may still be running,
// so the caller must not touch what it writes. Until it ends, every call fails at once.
func (d *Disk) Run(operation func() error) error {
	if d.isHung.Load() && len(d.turn) > 0 {
		return fmt.Errorf("%w: an operation has been running for more than %s", ErrTimeout, d.timeout)
	}
	result, turn := make(chan error, 1), d.turn
	ticker := time.NewTicker(d.timeout / timeoutStepCount)
	defer ticker.Stop()
	for stepCount := 0; stepCount < timeoutStepCount; {
		select {
		case turn <- struct{}{}:
			turn = nil
			d.isHung.Store(false)
			go func() {
				err := RunWithSecondProcessor(func() error { return convertPanic(operation) })
				<-d.turn
				result <- err
			}()
		case err := <-result:
			return err
		case <-ticker.C:
			stepCount++
		}
	}
	d.isHung.Store(true)
	return fmt.Errorf("%w: an operation has been running for more than %s", ErrTimeout, d.timeout)
}

// convertPanic calls operation and returns a panic, or a SIGBUS from a memory mapping, as an error.
func convertPanic(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("unusable file content: %v", value)
		}
	}()
	return operation()
}
