package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// The buckets logsBucket and stableBucket are those of hashicorp/raft-boltdb, which earlier releases use.
const (
	logsBucket   = "logs"
	stableBucket = "conf"
	// checksumBucket has one key, the ID of a transaction. Its value is the sum of hashPair over the other
	// buckets after that transaction. An earlier release does not update it, so only the last ID counts.
	checksumBucket = "checksum"
)

// bucket maps keys to values. A value is never modified.
type bucket map[string][]byte

// change sets a key, or deletes it if value is nil.
type change struct {
	bucket, key string
	value       []byte
}

func hashPair(bucketName, key string, value []byte) uint64 {
	hash := xxhash.NewWithSeed(xxhash.Sum64String(bucketName + key))
	_, _ = hash.Write(value) // It cannot fail.
	return hash.Sum64()
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// readBuckets returns logsBucket and stableBucket of the file at path.
func readBuckets(path string) (map[string]bucket, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	parsed, transactionID, err := parseBolt(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	buckets, sum := map[string]bucket{logsBucket: parsed[logsBucket], stableBucket: parsed[stableBucket]}, uint64(0)
	for name, values := range buckets {
		if values == nil {
			return nil, fmt.Errorf("%w: %s has no bucket %q", ErrDamaged, path, name)
		}
		for key, value := range values {
			sum += hashPair(name, key, value)
		}
	}
	if stored, exists := parsed[checksumBucket][string(encodeUint64(transactionID))]; exists && string(stored) != string(encodeUint64(sum)) {
		return nil, fmt.Errorf("%w: %s has the checksum %016x, expected %x", ErrDamaged, path, sum, stored)
	}
	return buckets, nil
}

// boltFile is a Bolt file that this process has created. It is only written, never queried.
type boltFile struct {
	path string
	// mutex guards the fields below. Only close waits for it, behind an operation that has timed out.
	mutex sync.Mutex
	db    *bbolt.DB
	// file belongs to db. Reading it needs no further descriptor, so a process that has none left can still vote.
	file *os.File
	// contentSum is the value in checksumBucket.
	contentSum uint64
	// info and fileHash describe the file after the last transaction.
	info     fs.FileInfo
	fileHash uint64
}

// create atomically replaces the file with one that holds changes.
func (f *boltFile) create(disk *Disk, changes []change) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	temporaryPath := f.path + ".new"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	options := *bbolt.DefaultOptions
	options.OpenFile = func(path string, flags int, mode fs.FileMode) (_ *os.File, err error) {
		f.file, err = os.OpenFile(path, flags, mode)
		return f.file, err
	}
	if f.db, err = bbolt.Open(temporaryPath, 0o600, &options); err != nil {
		return err
	}
	disk.RecordProgress()
	// Nothing reads the file before the rename, so one fsync replaces the two of a transaction.
	f.db.NoSync = true
	if err := f.commit(changes); err != nil {
		return err
	}
	f.db.NoSync = false
	disk.RecordProgress()
	if err := f.db.Sync(); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, f.path); err != nil {
		return err
	}
	f.info, f.fileHash, err = f.inspectFile()
	return errors.Join(err, disk.SyncPath(filepath.Dir(f.path)))
}

// write makes changes durable in one transaction.
//
// It reads the file first, so that Bolt never sees a page that it has not written, and finds each page in
// the page cache: a goroutine that waited for the disk in a page fault would block the garbage collector,
// and with it the whole process.
func (f *boltFile) write(changes []change) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, fileHash, err := f.inspectFile()
	if err != nil {
		return err
	}
	if !os.SameFile(info, f.info) || fileHash != f.fileHash {
		return fmt.Errorf("%s has changed since this process wrote it", f.path)
	}
	if err := f.commit(changes); err != nil {
		return fmt.Errorf("commit to %s: %w", f.path, err)
	}
	f.info, f.fileHash, err = f.inspectFile()
	return err
}

func (f *boltFile) commit(changes []change) error {
	return f.db.Update(func(transaction *bbolt.Tx) error {
		err := transaction.DeleteBucket([]byte(checksumBucket))
		if err != nil && !errors.Is(err, bolterrors.ErrBucketNotFound) {
			return err
		}
		for _, name := range []string{logsBucket, stableBucket, checksumBucket} {
			if _, err := transaction.CreateBucketIfNotExists([]byte(name)); err != nil {
				return err
			}
		}
		for _, c := range changes {
			if err := f.applyChange(transaction.Bucket([]byte(c.bucket)), c); err != nil {
				return err
			}
		}
		return transaction.Bucket([]byte(checksumBucket)).Put(encodeUint64(uint64(transaction.ID())), encodeUint64(f.contentSum))
	})
}

func (f *boltFile) applyChange(values *bbolt.Bucket, c change) error {
	if previous := values.Get([]byte(c.key)); previous != nil {
		f.contentSum -= hashPair(c.bucket, c.key, previous)
	}
	if c.value == nil {
		return values.Delete([]byte(c.key))
	}
	f.contentSum += hashPair(c.bucket, c.key, c.value)
	return values.Put([]byte(c.key), c.value)
}

// close does not wait, because Bolt's locks stay held during a hung operation and after a panic. Every
// transaction is already durable, and the file is never opened again.
func (f *boltFile) close() {
	go func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.db != nil {
			_ = convertPanic(f.db.Close)
		}
	}()
}

// inspectFile describes the file that is now at the path, and hashes the open one.
func (f *boltFile) inspectFile() (fs.FileInfo, uint64, error) {
	hash := xxhash.New()
	if _, err := io.Copy(hash, io.NewSectionReader(f.file, 0, math.MaxInt64)); err != nil {
		return nil, 0, err
	}
	info, err := os.Stat(f.path)
	return info, hash.Sum64(), err
}

// SyncPath makes a file, or the entries of a directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
