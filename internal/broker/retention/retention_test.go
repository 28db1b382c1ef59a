package retention

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The tests of package topic cover reading, expiry and snapshots against a model.

func TestPoolReusesChunksAndReturnsSlabs(t *testing.T) {
	const usedSlabCount = 40
	for _, test := range []struct {
		name              string
		allocate          func(pool *Pool) (ChunkID, *Chunk)
		free              func(pool *Pool, id ChunkID)
		expectedUsedBytes int64
	}{
		{"table pages", (*Pool).AllocatePage, (*Pool).FreePage, 0},
		{"stream chunks", func(pool *Pool) (ChunkID, *Chunk) {
			id := pool.streams.allocate()
			return id, (*Chunk)(pool.streams.getChunk(id))
		}, func(pool *Pool, id ChunkID) { pool.streams.free(id) }, usedSlabCount * hugePageBytes},
	} {
		t.Run(test.name, func(t *testing.T) {
			pool := NewPool(true)
			defer pool.Close()
			pool.SetOffload(func(work, _ func()) { work() })
			random := rand.New(rand.NewPCG(1, 1))
			for range 2 {
				ids := make([]ChunkID, usedSlabCount*hugePageBytes/ChunkBytes)
				chunks := make([]*Chunk, len(ids))
				for index := range ids {
					ids[index], chunks[index] = test.allocate(pool)
					wire.AppendUint32(chunks[index][:0], uint32(index))
				}
				if expected := int64(usedSlabCount * hugePageBytes); pool.CountMappedBytes() != expected || pool.CountUsedBytes() != test.expectedUsedBytes {
					t.Errorf("CountMappedBytes() = %d and CountUsedBytes() = %d with %d slabs in use, expected %d and %d",
						pool.CountMappedBytes(), pool.CountUsedBytes(), usedSlabCount, expected, test.expectedUsedBytes)
				}
				for _, index := range random.Perm(len(ids)) {
					if r := wire.NewReader(chunks[index][:]); r.ReadUint32() != uint32(index) {
						t.Fatalf("chunk %d was overwritten", ids[index])
					}
					test.free(pool, ids[index])
				}
				if expected := int64(minSpareSlabCount * hugePageBytes); pool.CountMappedBytes() != expected {
					t.Errorf("CountMappedBytes() = %d with nothing in use, expected %d", pool.CountMappedBytes(), expected)
				}
			}
		})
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
	source.UpdateTimeMark(0)
	source.Append(&Chain{}, 0, make([]byte, 96))
	for range 200 {
		store, r := NewStore(pool, time.Minute), wire.NewReader(source.AppendSnapshotHeader(nil))
		if _, err := store.ReadSnapshotHeader(&r); err != nil {
			t.Fatal(err)
		}
		states := make([]int, source.GetEndOffset())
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
			if int(heldOffset) != expectedOffset || int(heldLength) != expectedLength || isHeld != (expectedLength == queryLength) || int(store.CountMissingBytes()) != missingBytes {
				t.Fatalf("holes %v: FindHeldRange(%d, %d) = (%d, %d), expected (%d, %d); AppendRaw = %t; CountMissingBytes() = %d, expected %d",
					store.holes, queryOffset, queryLength, heldOffset, heldLength, expectedOffset, expectedLength, isHeld, store.CountMissingBytes(), missingBytes)
			}
		}
	}
}
