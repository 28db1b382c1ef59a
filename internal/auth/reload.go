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
	"time"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

// reloadInterval is how often, at most, credential files are read again.
const reloadInterval = time.Second

// reloadable is a value parsed from files that may be replaced. They are checked on use, so an idle
// node reads nothing, and by content, so it does not matter how they were replaced.
type reloadable[T any] struct {
	paths  []string
	parse  func(contents [][]byte) (T, error)
	logger *slog.Logger

	mutex     sync.Mutex // Guards the remaining fields.
	value     T
	contents  [][]byte
	lastError string
	nextCheck time.Time
}

func loadReloadable[T any](logger *slog.Logger, parse func(contents [][]byte) (T, error), paths ...string) (*reloadable[T], error) {
	r := &reloadable[T]{paths: paths, parse: parse, logger: logger}
	_, err := r.reload()
	return r, err
}

// getValue returns the value of the latest valid files.
func (r *reloadable[T]) getValue() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().Before(r.nextCheck) {
		_ = r.reloadAndLog() // The previous value stays in use.
	}
	return r.value
}

// reloadNow reads the files whenever they were last read.
func (r *reloadable[T]) reloadNow() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reloadAndLog()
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
	r.nextCheck = time.Now().Add(reloadInterval)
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
	r.value, r.contents = value, contents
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
