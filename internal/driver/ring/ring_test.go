package ring

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newEndpoints returns the two ends of a channel whose indexes start at startIndex.
func newEndpoints(startIndex uint64) (first, second *Endpoint) {
	memory := make([]byte, memoryBytes)
	ends := []Endpoint{newEndpoint(memory, 0), newEndpoint(memory, 1)}
	for side := range ends {
		e := &ends[side]
		e.writeIndex, e.readIndex, e.writeLimit = startIndex, startIndex, startIndex+Capacity
		e.own.writeIndex.Store(startIndex)
		e.own.readIndex.Store(startIndex)
	}
	return &ends[0], &ends[1]
}

func TestBytesArriveInOrderAcrossIndexOverflow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sent := make([]byte, 40*Capacity)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	writer, reader := newEndpoints(1<<64 - 10*Capacity - 7)
	var received []byte
	buffer := make([]byte, 2*Capacity)
	for writtenBytes := 0; len(received) < len(sent); {
		offered := sent[writtenBytes:min(writtenBytes+random.IntN(1<<random.IntN(21)), len(sent))]
		split := random.IntN(len(offered) + 1)
		byteCount, _, err := writer.Write([][]byte{offered[:split], offered[split:]})
		requireNoError(t, err)
		if expected := min(len(offered), Capacity-(writtenBytes-len(received))); byteCount != expected {
			t.Fatalf("Write(%d bytes) = %d, expected %d", len(offered), byteCount, expected)
		}
		writtenBytes += byteCount
		byteCount, _, err = reader.Read(buffer[:random.IntN(1<<random.IntN(21))])
		requireNoError(t, err)
		received = append(received, buffer[:byteCount]...)
		if unread := writer.CountUnreadBytes(); unread != writtenBytes-len(received) {
			t.Fatalf("CountUnreadBytes() = %d, expected %d", unread, writtenBytes-len(received))
		}
	}
	if !bytes.Equal(received, sent) {
		t.Error("the received bytes differ from the sent ones")
	}
}

func TestRingWhoseReaderKeepsUpTouchesLittleMemory(t *testing.T) {
	writer, reader := newEndpoints(0)
	message := bytes.Repeat([]byte{1}, 1000)
	for range 2 * Capacity / len(message) {
		_, _, writeErr := writer.Write([][]byte{message})
		_, _, readErr := reader.Read(message)
		requireNoError(t, errors.Join(writeErr, readErr))
	}
	if touchedBytes := bytes.Count(writer.output[:], []byte{1}); touchedBytes > rewindOffset+len(message) {
		t.Errorf("%d bytes were touched, expected at most %d", touchedBytes, rewindOffset+len(message))
	}
}

func TestOnlyASleepingEndIsWoken(t *testing.T) {
	writer, reader := newEndpoints(0)
	expectWrite := func(byteCount int, expected bool) {
		t.Helper()
		if _, mustWake, _ := writer.Write([][]byte{make([]byte, byteCount)}); mustWake != expected {
			t.Fatalf("Write(%d bytes): mustWake=%t, expected %t", byteCount, mustWake, expected)
		}
	}
	expectRead := func(expected bool) {
		t.Helper()
		if _, mustWake, _ := reader.Read(make([]byte, Capacity)); mustWake != expected {
			t.Fatalf("Read: mustWake=%t, expected %t", mustWake, expected)
		}
	}
	expectSleep := func(e *Endpoint, interest, expected Interest) {
		t.Helper()
		if ready := e.Sleep(interest); ready != expected {
			t.Fatalf("Sleep(%d) = %d, expected %d", interest, ready, expected)
		}
	}
	expectWrite(1, false)
	expectSleep(reader, Readable, Readable)
	reader.Resume()
	expectWrite(1, false)
	expectSleep(writer, Readable, 0)
	expectRead(false)

	expectSleep(reader, Readable, 0)
	expectWrite(1, true)
	expectWrite(Capacity, false)
	expectSleep(writer, Readable|Writable, 0)
	expectRead(true)
	expectSleep(writer, Readable|Writable, Writable)
}

// FuzzForeignIndexes lets the other end store anything between this end's calls.
func FuzzForeignIndexes(f *testing.F) {
	f.Add(uint64(0), uint64(Capacity), uint64(0), uint32(100))
	f.Add(uint64(5), uint64(Capacity+1), uint64(1), uint32(3*Capacity))
	f.Add(uint64(1<<64-1), uint64(1<<64-1), uint64(1<<63), uint32(Capacity+1))
	f.Add(uint64(9), uint64(7), uint64(1<<64-Capacity), uint32(Capacity+1))
	f.Fuzz(func(t *testing.T, startIndex, writeOffset, readOffset uint64, size uint32) {
		e, other := newEndpoints(startIndex)
		buffer := make([]byte, size%(4*Capacity))
		other.own.writeIndex.Store(startIndex + writeOffset)
		other.own.readIndex.Store(startIndex + readOffset)
		other.own.baseIndex.Store(readOffset ^ writeOffset)
		// An end never loads its own shared indexes.
		e.own.writeIndex.Store(readOffset)
		e.own.readIndex.Store(writeOffset)

		readBytes, _, err := e.Read(buffer)
		if isValid := writeOffset <= Capacity; isValid && readBytes != min(len(buffer), int(writeOffset)) || isValid == errors.Is(err, ErrCorrupt) {
			t.Errorf("Read(%d bytes) = %d, %v with %d bytes announced", len(buffer), readBytes, err, writeOffset)
		}
		writtenBytes, _, err := e.Write([][]byte{buffer})
		if isDetectable := -readOffset > Capacity && len(buffer) > Capacity; writtenBytes > Capacity || isDetectable != errors.Is(err, ErrCorrupt) {
			t.Errorf("Write(%d bytes) = %d, %v with readOffset=%d", len(buffer), writtenBytes, err, readOffset)
		}
		if unread := e.CountUnreadBytes(); unread < 0 || unread > Capacity {
			t.Errorf("CountUnreadBytes() = %d, expected 0 to %d", unread, Capacity)
		}
	})
}
