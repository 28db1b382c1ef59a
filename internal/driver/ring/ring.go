// Package ring connects two processes of one host by a byte stream in shared memory.
//
// A Channel has one single-producer, single-consumer ring per direction, and a Unix socket. The socket
// carries no data: a byte on it wakes an end that has declared that it sleeps, and its end reports that
// the other process has closed the channel or died. testdata/wakeup.pml is a model of that protocol.
//
// Nothing shared has a lock, and bytes become visible by one atomic store, so a process that stops at
// any instruction leaves a valid ring. Each end keeps its own indexes in private memory, validates the
// other end's, and copies the bytes out before anything parses them.
//
// A Channel is used by one goroutine. Shared memory needs Linux; elsewhere Listen and Dial fail.
package ring

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"
)

const (
	// Capacity is the size of one ring. It limits what passes per loop iteration, and those of an overloaded node are long.
	Capacity = 512 << 10
	// rewindOffset is where an empty ring starts again at offset 0. A ring whose reader keeps up therefore
	// touches only that much memory and cache: 2 MiB per node on a host of 64.
	rewindOffset = 32 << 10

	headerBytes = 4 << 10
	memoryBytes = headerBytes + 2*Capacity
	// lineBytes separates fields with different writers. Processors fetch cache lines of 64 bytes in pairs.
	lineBytes = 128
)

// ErrCorrupt reports that the other end has stored an impossible index.
var ErrCorrupt = errors.New("ring is corrupt")

// Interest is a set of conditions for which an end waits.
type Interest uint32

const (
	// Readable means that the input ring has bytes.
	Readable Interest = 1 << iota
	// Writable means that the output ring has room.
	Writable
)

// sharedState is what one end publishes. The indexes count bytes since the start, modulo 2^64.
type sharedState struct {
	writeIndex atomic.Uint64
	// baseIndex is the index of a byte at offset 0 of the output ring. It changes only while that is empty.
	baseIndex atomic.Uint64
	_         [lineBytes - 16]byte
	readIndex atomic.Uint64
	_         [lineBytes - 8]byte
	// awaited is the Interest with which the end sleeps. The other end clears it when it sends a wake-up.
	awaited atomic.Uint32
	_       [lineBytes - 4]byte
}

// Endpoint is one end of a pair of rings.
type Endpoint struct {
	own, other    *sharedState
	input, output *[Capacity]byte
	// These are the private originals of the indexes in own.
	writeIndex, baseIndex, readIndex uint64
	// writeLimit is Capacity above the other end's last loaded readIndex. It spares most writes a cache miss.
	writeLimit uint64
}

// newEndpoint returns end 0 or 1 of memory, which has memoryBytes and was zero when the first end was created.
func newEndpoint(memory []byte, side int) Endpoint {
	states := (*[2]sharedState)(unsafe.Pointer(&memory[0]))
	rings := [2]*[Capacity]byte{(*[Capacity]byte)(memory[headerBytes:]), (*[Capacity]byte)(memory[headerBytes+Capacity:])}
	return Endpoint{own: &states[side], other: &states[1-side], output: rings[side], input: rings[1-side], writeLimit: Capacity}
}

// Write copies as much of vectors as fits. If mustWake is set, the caller must send a byte on the socket.
func (e *Endpoint) Write(vectors [][]byte) (byteCount int, mustWake bool, err error) {
	if e.getWriteOffset() >= rewindOffset && e.other.readIndex.Load() == e.writeIndex {
		e.baseIndex = e.writeIndex
		e.own.baseIndex.Store(e.baseIndex)
	}
	for _, vector := range vectors {
		if uint64(len(vector)) > e.writeLimit-e.writeIndex {
			if err := e.loadWriteLimit(); err != nil {
				return 0, false, err
			}
		}
		fitting := vector[:min(uint64(len(vector)), e.writeLimit-e.writeIndex)]
		copiedBytes := copy(e.output[e.getWriteOffset():], fitting)
		copy(e.output[:], fitting[copiedBytes:])
		e.writeIndex += uint64(len(fitting))
		byteCount += len(fitting)
		if len(fitting) < len(vector) {
			break
		}
	}
	if byteCount == 0 {
		return 0, false, nil
	}
	e.own.writeIndex.Swap(e.writeIndex)
	return byteCount, e.claimWakeUp(Readable), nil
}

func (e *Endpoint) getWriteOffset() uint64 { return (e.writeIndex - e.baseIndex) % Capacity }

func (e *Endpoint) loadWriteLimit() error {
	readIndex := e.other.readIndex.Load()
	if e.writeIndex-readIndex > Capacity {
		return fmt.Errorf("%w: readIndex=%d, writeIndex=%d, capacity=%d", ErrCorrupt, readIndex, e.writeIndex, Capacity)
	}
	e.writeLimit = readIndex + Capacity
	return nil
}

// Read copies bytes to buffer. If mustWake is set, the caller must send a byte on the socket.
func (e *Endpoint) Read(buffer []byte) (byteCount int, mustWake bool, err error) {
	writeIndex := e.other.writeIndex.Load()
	if writeIndex-e.readIndex > Capacity {
		return 0, false, fmt.Errorf("%w: writeIndex=%d, readIndex=%d, capacity=%d", ErrCorrupt, writeIndex, e.readIndex, Capacity)
	}
	buffer = buffer[:min(uint64(len(buffer)), writeIndex-e.readIndex)]
	if len(buffer) == 0 {
		return 0, false, nil
	}
	// The ring is not empty, so baseIndex is stable. Any value of it gives an offset inside the ring.
	copiedBytes := copy(buffer, e.input[(e.readIndex-e.other.baseIndex.Load())%Capacity:])
	copy(buffer[copiedBytes:], e.input[:])
	e.readIndex += uint64(len(buffer))
	e.own.readIndex.Swap(e.readIndex)
	return len(buffer), e.claimWakeUp(Writable), nil
}

// claimWakeUp follows the store of an index. Sleep stores awaited and then loads the indexes, and Go's
// atomics are sequentially consistent, so at least one of the two ends sees the other's store. Those
// stores are swaps, because with the race detector a Store outside the Go heap lets a later load pass it.
func (e *Endpoint) claimWakeUp(condition Interest) bool {
	if Interest(e.other.awaited.Load())&condition == 0 {
		return false
	}
	e.other.awaited.Store(0)
	return true
}

// Poll returns the conditions of interest that hold. A corrupt index counts, so that Read or Write reports it.
func (e *Endpoint) Poll(interest Interest) (ready Interest) {
	if interest&Readable != 0 && e.other.writeIndex.Load() != e.readIndex {
		ready |= Readable
	}
	if interest&Writable != 0 && e.writeIndex-e.other.readIndex.Load() != Capacity {
		ready |= Writable
	}
	return ready
}

// Sleep declares that this end stops polling, and returns the conditions of interest that hold already. If
// there is none, a byte arrives on the socket once there is one. The declaration is void after any byte.
func (e *Endpoint) Sleep(interest Interest) (ready Interest) {
	e.own.awaited.Swap(uint32(interest))
	return e.Poll(interest)
}

// Resume withdraws the declaration of Sleep, which spares the other end a system call.
func (e *Endpoint) Resume() {
	// A store would take the cache line from the other end, which loads it on each write.
	if e.own.awaited.Load() != 0 {
		e.own.awaited.Store(0)
	}
}

// CountUnreadBytes returns the number of written bytes that the other end has not read.
func (e *Endpoint) CountUnreadBytes() int {
	return int(min(e.writeIndex-e.other.readIndex.Load(), Capacity))
}

// Describe returns the indexes as key=value pairs, for logs.
func (e *Endpoint) Describe() string {
	return fmt.Sprintf("ring_written=%d ring_read=%d awaited=%d peer_written=%d peer_read=%d peer_awaited=%d",
		e.writeIndex, e.readIndex, e.own.awaited.Load(), e.other.writeIndex.Load(), e.other.readIndex.Load(), e.other.awaited.Load())
}
