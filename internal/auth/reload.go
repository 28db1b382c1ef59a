package auth

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

const (
	// reloadInterval is how often, at most, credential files are read again.
	reloadInterval = time.Second
	// reloadWaitTimeout is how long after the start of a read its users wait for it. They then use the previous
	// value, so that a hung disk or mount stops no handshake.
	reloadWaitTimeout = 50 * time.Millisecond
	// A read that has lasted for hungReadTimeout has failed, for those who need the files' current contents.
	hungReadTimeout = 2 * time.Second
)

// reloadable is a value parsed from files that may be replaced. They are checked on use, so an idle
// node reads nothing, and by content, so it does not matter how they were replaced.
type reloadable[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)
	// check, if set, replaces the reading and parsing of paths. There is then no value.
	check  func() error
	logger *slog.Logger
	value  atomic.Pointer[T]
	// contents and lastError belong to the running read. There is at most one.
	contents  [][]byte
	lastError string

	mutex  sync.Mutex // Guards latest.
	latest *fileRead
}

// fileRead is one read of a reloadable's files. Its goroutine cannot be interrupted, and nothing joins it.
type fileRead struct {
	startedAt time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
	// previousErr is the err of the read before this one.
	previousErr error
}

func (f *fileRead) isDone() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// waitUntilDone returns false if the read is still running timeout after its start.
func (f *fileRead) waitUntilDone(timeout time.Duration) bool {
	if !f.isDone() {
		select {
		case <-f.done:
		case <-time.After(time.Until(f.startedAt.Add(timeout))):
		}
	}
	return f.isDone()
}

func loadReloadable[T any](logger *slog.Logger, parse func(contents [][]byte) (T, error), paths ...string) (*reloadable[T], error) {
	return (&reloadable[T]{paths: paths, parse: parse, logger: logger}).load()
}

// loadCheck returns a reloadable whose checkRead repeats check, which examines path.
func loadCheck(logger *slog.Logger, path string, check func() error) (*reloadable[struct{}], error) {
	return (&reloadable[struct{}]{paths: []string{path}, check: check, logger: logger}).load()
}

func (r *reloadable[T]) load() (*reloadable[T], error) {
	r.latest = &fileRead{startedAt: time.Now(), done: make(chan struct{})}
	_, err := r.reload()
	close(r.latest.done)
	return r, err
}

// startRead returns the running read, or one that started less than maxAge ago, or else starts one.
func (r *reloadable[T]) startRead(maxAge time.Duration) (read *fileRead, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.latest.isDone() || time.Since(r.latest.startedAt) < maxAge {
		return r.latest, false
	}
	read = &fileRead{startedAt: time.Now(), done: make(chan struct{}), previousErr: r.latest.err}
	r.latest = read
	go func() {
		read.err = r.reloadAndLog()
		close(read.done)
	}()
	return read, true
}

// getValue returns the value of the latest valid files.
func (r *reloadable[T]) getValue() T {
	read, _ := r.startRead(reloadInterval)
	read.waitUntilDone(reloadWaitTimeout)
	return *r.value.Load()
}

// reloadNow returns the result of a read that starts after the call.
func (r *reloadable[T]) reloadNow() error {
	read, isNew := r.startRead(0)
	if !isNew && read.waitUntilDone(hungReadTimeout) {
		read, _ = r.startRead(0)
	}
	if !read.waitUntilDone(hungReadTimeout) {
		return r.newHungReadError()
	}
	return read.err
}

// checkRead reads the files, and returns an error while they are invalid or their read is hung.
func (r *reloadable[T]) checkRead() error {
	read, _ := r.startRead(0)
	err := read.previousErr
	if read.waitUntilDone(reloadWaitTimeout) {
		err = read.err
	} else if time.Since(read.startedAt) >= hungReadTimeout {
		return r.newHungReadError()
	}
	if err != nil {
		return fmt.Errorf("the previous credentials stay in use until a restart, which needs valid files: %w", err)
	}
	return nil
}

func (r *reloadable[T]) newHungReadError() error {
	return fmt.Errorf("reading %s hangs, so the previous credentials stay in use", strings.Join(r.paths, " or "))
}

func (r *reloadable[T]) reloadAndLog() error {
	changed, err := r.reload()
	switch {
	case err == nil:
		r.lastError = ""
		if changed {
			r.logger.Info("credentials reloaded", "paths", r.paths)
		}
	case err.Error() != r.lastError:
		r.lastError = err.Error()
		r.logger.Error("credentials not reloaded, the previous ones stay in use", "error", err)
	}
	return err
}

func (r *reloadable[T]) reload() (changed bool, err error) {
	if r.check != nil {
		return false, r.check()
	}
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		contents[index], err = textfile.Read(path)
		if isOptional := filepath.Base(path) == viewerTokenFile; err != nil && (!isOptional || !errors.Is(err, fs.ErrNotExist)) {
			return false, err
		}
		if err := checkPEMBlocks(contents[index]); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return false, nil
	}
	value, err := r.parse(contents)
	if err != nil {
		return false, fmt.Errorf("%s: %w", strings.Join(r.paths, ", "), err)
	}
	r.contents = contents
	r.value.Store(&value)
	return true, nil
}

// checkPEMBlocks refuses a file that is still being written or was truncated. PEM parsers skip an incomplete
// block, which would pass for the removal of that key or certificate.
func checkPEMBlocks(content []byte) error {
	completeCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		completeCount++
	}
	if count := bytes.Count(append([]byte("\n"), content...), []byte("\n-----BEGIN")); count > completeCount {
		return fmt.Errorf("only %d of %d PEM blocks are complete", completeCount, count)
	}
	return nil
}
