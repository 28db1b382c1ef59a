package raftstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// FuzzParseBolt overwrites a part of a valid file. The parser must return, and must not multiply its bytes.
func FuzzParseBolt(f *testing.F) {
	path := filepath.Join(f.TempDir(), "raft.db")
	store, err := raftboltdb.New(raftboltdb.Options{Path: path, NoSync: true})
	if err != nil {
		f.Fatal(err)
	}
	for index := range uint64(lastIndex) {
		err = errors.Join(err, store.StoreLog(newEntry(index+1)))
	}
	err = errors.Join(err, store.Close())
	valid, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		f.Fatal(err)
	}
	pageCount := len(valid) / os.Getpagesize()
	for page := range min(pageCount, 16) {
		f.Add(byte(page), uint16(8), []byte{branchPageFlag})
	}
	f.Fuzz(func(t *testing.T, page byte, offset uint16, patch []byte) {
		data := bytes.Clone(valid)
		copy(data[(int(page)*os.Getpagesize()+int(offset))%len(data):], patch)
		buckets, _, _ := parseBolt(data)
		valueBytes := 0
		for _, values := range buckets {
			for _, value := range values {
				valueBytes += len(value)
			}
		}
		if valueBytes > 2*len(data) {
			t.Errorf("a file of %d bytes gives %d bytes of values", len(data), valueBytes)
		}
	})
}
