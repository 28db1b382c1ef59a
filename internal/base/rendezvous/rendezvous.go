// Package rendezvous has the hash with which nodes make the same choice without communicating: each scores every
// candidate for a key and selects the highest score, so another candidate changes the choice for few keys.
//
// The results are a format. Nodes of different releases must agree on them, and logs and snapshots contain some.
package rendezvous

// Multiplier is 2^64 divided by the golden ratio. It is odd, so a multiplication by it is a bijection.
const Multiplier = 0x9e3779b97f4a7c15

// MixBits is a bijection in which the upper bits of the result depend on every bit of value.
func MixBits(value uint64) uint64 {
	value *= Multiplier
	return (value ^ value>>32) * Multiplier
}

// ComputeScore returns the score of a key and a candidate, of which one is a hash and the other any number.
func ComputeScore(hash, number uint64) uint64 { return MixBits(hash ^ number*Multiplier) }
