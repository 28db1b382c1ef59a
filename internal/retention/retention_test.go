package retention

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The tests of package topic cover reading, expiry and snapshots against a model.

func TestPoolReusesChunksAndReturnsSlabs(t *testing.T) {
	pool := NewPool(true)
	defer pool.Close()
	pool.SetOffload(func(work, _ func()) { work() })
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		ids := make([]ChunkID, 40*hugePageBytes/ChunkBytes)
		for index := range ids {
			ids[index] = pool.streams.allocate()
			wire.AppendUint32(pool.streams.getChunk(ids[index])[:0], uint32(ids[index]))
		}
		if expected := int64(40 * hugePageBytes); pool.MappedBytes() != expected {
			t.Errorf("MappedBytes() = %d with 40 slabs in use, expected %d", pool.MappedBytes(), expected)
		}
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids {
			if r := wire.NewReader(pool.streams.getChunk(id)); r.ReadUint32() != uint32(id) {
				t.Fatalf("chunk %d was overwritten", id)
			}
			pool.streams.free(id)
		}
		if expected := int64(minSpareSlabCount * hugePageBytes); pool.MappedBytes() != expected {
			t.Errorf("MappedBytes() = %d with nothing in use, expected %d", pool.MappedBytes(), expected)
		}
	}
}

func TestHolesMatchAByteModel(t *testing.T) {
	const (
		missing = iota
		abandoned
		held
	)
	random, pool := rand.New(rand.NewPCG(2, 2)), NewPool(false)
	source := NewStore(pool, time.Minute)
	source.Append(0, &Chain{}, 0, make([]byte, 96))
	for range 200 {
		store, r := NewStore(pool, time.Minute), wire.NewReader(source.AppendSnapshotHeader(nil))
		if _, err := store.ReadSnapshotHeader(&r); err != nil {
			t.Fatal(err)
		}
		states := make([]int, source.EndOffset())
		for range 20 {
			offset, length, state := random.IntN(110), random.IntN(20), abandoned+random.IntN(2)
			if state == held {
				store.WriteRaw(uint64(offset), make([]byte, length))
			} else {
				store.AbandonRange(uint64(offset), int64(length))
			}
			var missingBytes, expectedOffset, expectedLength int
			queryOffset, queryLength := random.IntN(110), random.IntN(50)
			for index := range states {
				if index >= offset && index < offset+length {
					states[index] = max(states[index], state)
				}
				if states[index] == missing {
					missingBytes++
				}
				if states[index] == held && index >= queryOffset && index < queryOffset+queryLength {
					if expectedOffset+expectedLength != index {
						expectedOffset, expectedLength = index, 0
					}
					expectedLength++
				}
			}
			heldOffset, heldLength := store.FindHeldRange(uint64(queryOffset), int64(queryLength))
			_, isHeld := store.AppendRaw(nil, uint64(queryOffset), queryLength)
			if int(heldOffset) != expectedOffset || int(heldLength) != expectedLength || isHeld != (expectedLength == queryLength) || int(store.MissingBytes()) != missingBytes {
				t.Fatalf("holes %v: FindHeldRange(%d, %d) = (%d, %d), expected (%d, %d); AppendRaw = %t; MissingBytes() = %d, expected %d",
					store.holes, queryOffset, queryLength, heldOffset, heldLength, expectedOffset, expectedLength, isHeld, store.MissingBytes(), missingBytes)
			}
		}
	}
}
