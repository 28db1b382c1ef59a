package coordinator

const (
	// With these, a new group is taken for an evicted one with a probability of 0.001% after 1,000 forgotten evictions
	// on its home, and of 4% after 10,000.
	forgottenEvictionBytes     = 8 << 10
	forgottenEvictionHashCount = 4
)

// forgottenEvictions is a Bloom filter of the evicted groups whose tombstones were dropped. A false positive gives a
// new group the stored messages and a notice, whereas a miss would skip a backlog silently. It is nil while it is
// empty, which it is before wire.Version7.
type forgottenEvictions []byte

// findBit takes the next 16 bits of a tombstone's idHash for each hashIndex. Snapshots contain the bits.
func (f forgottenEvictions) findBit(idHash uint64, hashIndex int) (cell *byte, mask byte) {
	bitIndex := uint16(idHash >> (16 * hashIndex))
	return &f[bitIndex/8], 1 << (bitIndex % 8)
}

func (f *forgottenEvictions) add(idHash uint64) {
	if *f == nil {
		*f = make(forgottenEvictions, forgottenEvictionBytes)
	}
	for hashIndex := range forgottenEvictionHashCount {
		cell, mask := f.findBit(idHash, hashIndex)
		*cell |= mask
	}
}

func (f forgottenEvictions) mayContain(idHash uint64) bool {
	if f == nil {
		return false
	}
	for hashIndex := range forgottenEvictionHashCount {
		if cell, mask := f.findBit(idHash, hashIndex); *cell&mask == 0 {
			return false
		}
	}
	return true
}
