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
	// progressCount counts the calls of RecordProgress.
	progressCount atomic.Uint64
}

// NewDisk returns a Disk that abandons an operation after timeout without progress.
func NewDisk(timeout time.Duration) *Disk {
	return &Disk{timeout: timeout, turn: make(chan struct{}, 1)}
}

// RecordProgress restarts the timeouts of the running operation and of those that wait for it. An operation calls it
// between two durable writes, so that the timeout limits one write, and not the sum of many on a slow disk.
func (d *Disk) RecordProgress() { d.progressCount.Add(1) }

// SyncPath is the function SyncPath as a separate write of the running operation.
func (d *Disk) SyncPath(path string) error {
	d.RecordProgress()
	defer d.RecordProgress()
	return SyncPath(path)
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
	progressCount := d.progressCount.Load()
	for stepCount := 0; stepCount < timeoutStepCount; {
		select {
		case turn <- struct{}{}:
			turn = nil
			d.isHung.Store(false)
			d.RecordProgress()
			stepCount, progressCount = 0, d.progressCount.Load()
			ticker.Reset(d.timeout / timeoutStepCount)
			go func() {
				err := RunWithSecondProcessor(func() error { return convertPanic(operation) })
				<-d.turn
				result <- err
			}()
		case err := <-result:
			return err
		case <-ticker.C:
			if latest := d.progressCount.Load(); latest != progressCount {
				stepCount, progressCount = 0, latest
			} else {
				stepCount++
			}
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
