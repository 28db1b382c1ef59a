package raftstore

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitBehindOtherOperationsIsNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewDisk(5 * time.Second)
		var calls sync.WaitGroup
		for index := range 4 {
			calls.Go(func() {
				if err := disk.Run(func() error { time.Sleep(4 * time.Second); return nil }); err != nil {
					t.Errorf("operation %d of 4 s returned %v, expected nil", index, err)
				}
			})
		}
		calls.Wait()
	})
}

func TestOperationTimesOutAfterItsLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, release, startedAt := NewDisk(5*time.Second), make(chan error), time.Now()
		defer close(release)
		err := disk.Run(func() error {
			for range 3 {
				time.Sleep(4 * time.Second)
				disk.RecordProgress()
			}
			return <-release
		})
		if duration := time.Since(startedAt); !errors.Is(err, ErrTimeout) || duration/time.Second != 17 {
			t.Errorf("Run returned %v after %s, expected ErrTimeout 5 s after the progress at 12 s", err, duration)
		}
	})
}

// The test runs itself under strace, which adds 1 s to each fsync.
func TestAttachSucceedsWithAnFsyncOfOneSecond(t *testing.T) {
	const childVariable = "RAFTSTORE_TEST_HAS_SLOW_FSYNC"
	if os.Getenv(childVariable) != "" {
		store, directory := New(), t.TempDir()
		checkNoError(t, store.SetUint64([]byte("CurrentTerm"), 7), store.StoreLog(newEntry(1)))
		checkNoError(t, store.Attach(NewDisk(5*time.Second), directory, func(err error) { t.Error(err) }))
		defer store.Detach()
		_, err := Load(NewDisk(testTimeout), directory, func([]byte) error { return nil })
		checkNoError(t, err)
		return
	}
	t.Parallel()
	tracer := []string{"-f", "-o", os.DevNull, "-e", "inject=fsync,fdatasync:delay_enter=1000000"}
	if err := exec.CommandContext(t.Context(), "strace", append(tracer, "true")...).Run(); err != nil {
		t.Skipf("strace is unavailable: %v", err)
	}
	child := exec.CommandContext(t.Context(), "strace", append(tracer, os.Args[0], "-test.run=^"+t.Name()+"$")...)
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("the test under strace returned %v, expected nil:\n%s", err, output)
	}
}
