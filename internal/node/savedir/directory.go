// Package savedir is the saved.Disk of a real node: one directory, and one goroutine for its system calls.
package savedir

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/driver/affinity"
)

const (
	// Name is that of the directory within a broker's data directory.
	Name = "saved"
	// ReservedBytes stay free for the catalog, which shares the file system.
	ReservedBytes = 64 << 20

	temporaryName = "incomplete"
	// writeBufferBytes take about 0.5 ms to write. Beside a busy event loop, one write per time slice of 3 ms still
	// exceeds the rate at which a broker copies its messages.
	writeBufferBytes = 512 << 10
)

// Directory implements saved.Disk. The first write creates it.
type Directory struct {
	path       string
	operations chan func()
	post       func(task func())
	// sealRequests receives the operation of Seal, which is the last one.
	sealRequests chan func()
	// writer serves one file at a time.
	writer *bufio.Writer
}

// New returns the Directory within dataDirectory. post runs a task on the event loop.
func New(dataDirectory string, post func(task func())) *Directory {
	return &Directory{
		path: filepath.Join(dataDirectory, Name), operations: make(chan func(), saved.MaxOperationCount), post: post,
		sealRequests: make(chan func(), 1), writer: bufio.NewWriterSize(nil, writeBufferBytes),
	}
}

// Serve runs the operations until ctx ends or Seal is called. With cpus, it runs them there instead of on the event
// loop's own.
func (d *Directory) Serve(ctx context.Context, cpus []int) {
	// The thread ends with this goroutine, so no other one inherits its CPUs.
	runtime.LockOSThread()
	_ = affinity.PinThread(cpus) // The choice of CPUs only lowers the loop's latency.
	for {
		select {
		case operation := <-d.operations:
			operation()
		case seal := <-d.sealRequests:
			seal()
			return
		case <-ctx.Done():
			return
		}
	}
}

// Run implements saved.Disk.
func (d *Directory) Run(operation, done func()) {
	d.operations <- func() {
		_ = raftstore.RunWithSecondProcessor(func() error {
			operation()
			return nil
		})
		d.post(done)
	}
}

func (d *Directory) String() string { return d.path }

// ListFiles implements saved.Disk.
func (d *Directory) ListFiles() (names []string, err error) {
	entries, err := os.ReadDir(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// ReadFile implements saved.Disk.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.path, name))
}

// ReadFileAt implements saved.Disk.
func (d *Directory) ReadFileAt(name string, buffer []byte, offset int64) (byteCount int, err error) {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	if offset == 0 {
		dropCachedPages(file)
	}
	if byteCount, err = file.ReadAt(buffer, offset); err != nil {
		dropCachedPages(file)
	}
	return byteCount, err
}

// MeasureSpace returns the bytes that files may still take, and the device of their file system.
func (d *Directory) MeasureSpace() (freeBytes int64, device string, err error) {
	path := d.path
	var status unix.Stat_t
	if err = unix.Stat(path, &status); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Dir(path)
		err = unix.Stat(path, &status)
	}
	var space unix.Statfs_t
	if err := errors.Join(err, unix.Statfs(path, &space)); err != nil {
		return 0, "", fmt.Errorf("measure the free space of %s: %w", path, err)
	}
	//nolint:unconvert // The type of Bsize depends on the platform.
	return int64(space.Bavail)*int64(space.Bsize) - ReservedBytes, fmt.Sprint(status.Dev), nil
}

// WriteFile implements saved.Disk.
func (d *Directory) WriteFile(name string, parts [][]byte) error {
	freeBytes, _, err := d.MeasureSpace()
	if err != nil {
		return err
	}
	for _, part := range parts {
		freeBytes -= int64(len(part))
	}
	if freeBytes < 0 {
		return fmt.Errorf("%w besides %d MiB for the catalog", saved.ErrNoSpace, ReservedBytes>>20)
	}
	// Unlike MkdirAll, this does not write to the parent file system of a volume that is gone.
	if err := os.Mkdir(d.path, 0o700); err == nil {
		if err := raftstore.SyncPath(filepath.Dir(d.path)); err != nil {
			return err
		}
	}
	temporaryPath, path := filepath.Join(d.path, temporaryName), filepath.Join(d.path, name)
	if err = d.writeDurably(temporaryPath, parts); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err == nil {
		err = raftstore.SyncPath(d.path)
	}
	if err != nil {
		// A file that the store does not know of would outlast every purge.
		_, _ = os.Remove(temporaryPath), os.Remove(path)
	}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return saved.ErrNoSpace
	}
	return err
}

func (d *Directory) writeDurably(path string, parts [][]byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := d.writer
	writer.Reset(yieldingWriter{file})
	for _, part := range parts {
		_, _ = writer.Write(part) // Flush returns the first error.
	}
	err = errors.Join(writer.Flush(), file.Sync())
	dropCachedPages(file)
	return errors.Join(err, file.Close())
}

// yieldingWriter gives up its CPU after each write. On a host with one node per CPU, it shares that with an event loop,
// which would otherwise wait for a whole time slice (journal/saved-state.md).
type yieldingWriter struct{ file *os.File }

func (w yieldingWriter) Write(data []byte) (int, error) {
	defer yieldCPU()
	return w.file.Write(data)
}

// RemoveFiles implements saved.Disk. It also removes what a crash has left of a write.
func (d *Directory) RemoveFiles(names []string) error {
	for _, name := range append([]string{temporaryName}, names...) {
		if err := os.Remove(filepath.Join(d.path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := raftstore.SyncPath(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
