package raftstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
)

// The layout of a Bolt file, whose integers have the host's byte order.
const (
	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16
	// metaBytes is the part of a meta page that its checksum covers.
	metaBytes      = 56
	branchPageFlag = 1
	leafPageFlag   = 2
)

var byteOrder = binary.NativeEndian

// boltParser reads a Bolt file from a copy in memory. The library cannot be given a damaged file: it
// follows page numbers and lengths unchecked, which can overflow the stack or exhaust the memory, and it
// silently undoes the last transaction if that one's meta page is damaged.
//
// An offset beyond the file panics with a bounds error, which parseBolt returns.
type boltParser struct {
	data      []byte
	pageBytes uint64
	// isVisited has the pages read so far. No page has two parents, so a second visit is damage.
	isVisited map[uint64]bool
}

// parseBolt returns the values in a file's top-level buckets, and the ID of its last transaction.
func parseBolt(data []byte) (buckets map[string]bucket, transactionID uint64, err error) {
	if len(data) < pageHeaderBytes+metaBytes {
		return nil, 0, fmt.Errorf("the file has only %d bytes", len(data))
	}
	p := &boltParser{data: slices.Clip(data), pageBytes: uint64(byteOrder.Uint32(data[pageHeaderBytes+8:])), isVisited: map[uint64]bool{}}
	buckets = map[string]bucket{}
	err = convertPanic(func() error {
		var rootPage uint64
		for id := range uint64(2) {
			meta := p.data[id*p.pageBytes+pageHeaderBytes:]
			checksum := fnv.New64a()
			checksum.Write(meta[:metaBytes])
			if checksum.Sum64() != byteOrder.Uint64(meta[metaBytes:]) {
				return fmt.Errorf("meta page %d has a wrong checksum", id)
			}
			if metaTransactionID := byteOrder.Uint64(meta[48:]); metaTransactionID >= transactionID {
				rootPage, transactionID = byteOrder.Uint64(meta[16:]), metaTransactionID
			}
		}
		return p.visitPage(rootPage, func(name, header []byte) error {
			values := bucket{}
			buckets[string(name)] = values
			return p.visitBucket(header, func(key, value []byte) error {
				values[string(key)] = bytes.Clone(value)
				return nil
			})
		})
	})
	return buckets, transactionID, err
}

func (p *boltParser) visitBucket(header []byte, visit func(key, value []byte) error) error {
	if rootPage := byteOrder.Uint64(header); rootPage != 0 {
		return p.visitPage(rootPage, visit)
	}
	// A small bucket's only page follows its header.
	return p.visitElements(header[bucketHeaderBytes:], visit)
}

func (p *boltParser) visitPage(id uint64, visit func(key, value []byte) error) error {
	page := p.data[id*p.pageBytes:]
	if p.isVisited[id] || byteOrder.Uint64(page) != id {
		return fmt.Errorf("page %d has another ID or a second parent", id)
	}
	p.isVisited[id] = true
	size := (1 + uint64(byteOrder.Uint32(page[12:]))) * p.pageBytes
	return p.visitElements(page[:size:size], visit)
}

func (p *boltParser) visitElements(page []byte, visit func(key, value []byte) error) error {
	flags, elementCount := byteOrder.Uint16(page[8:]), int(byteOrder.Uint16(page[10:]))
	if flags != branchPageFlag && flags != leafPageFlag {
		return fmt.Errorf("a page has the flags %#x, expected a branch or a leaf", flags)
	}
	// The keys and values follow the elements without overlap, which bounds the bytes that visit copies.
	remainingBytes := len(page)
	for index := range elementCount {
		element := page[pageHeaderBytes+index*elementBytes:]
		var err error
		if flags == branchPageFlag {
			err = p.visitPage(byteOrder.Uint64(element[8:]), visit)
		} else {
			pair, keyBytes, valueBytes := element[byteOrder.Uint32(element[4:]):], byteOrder.Uint32(element[8:]), byteOrder.Uint32(element[12:])
			remainingBytes -= int(keyBytes) + int(valueBytes)
			if remainingBytes < 0 {
				return errors.New("a page's values exceed its size")
			}
			err = visit(pair[:keyBytes], pair[keyBytes:][:valueBytes:valueBytes])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
