package workload

import (
	"math"
	"math/rand/v2"
)

// Purpose separates the random streams that derive from one seed.
type Purpose uint64

// The purposes of random streams. Adding one at the end leaves existing schedules unchanged.
const (
	PurposeArrival Purpose = iota
	PurposePayload
	PurposeLifetime
	PurposeSubscriberCount
	PurposeChurn
	PurposeReconnect
	PurposeSubstitute
	PurposeFault
	PurposeFaultTarget
)

// Random is a seeded generator that is small enough to embed in each of a million publishers;
// a rand.Rand would add a pointer and an interface call to each.
type Random struct {
	source rand.PCG
}

// NewRandom returns the stream for one purpose, one table and one client or topic of that table.
func (p *Plan) NewRandom(purpose Purpose, table, index int) Random {
	// PCG streams with nearby seeds are correlated, so the seed is itself drawn from one.
	var seeder, source rand.PCG
	seeder.Seed(uint64(p.Seed), uint64(purpose)<<56^uint64(table)<<32^uint64(index))
	seeder.Uint64()
	source.Seed(seeder.Uint64(), seeder.Uint64())
	return Random{source: source}
}

// DrawFraction returns a uniform sample of [0, 1).
func (r *Random) DrawFraction() float64 {
	return float64(r.source.Uint64()>>11) / (1 << 53)
}

// DrawSource returns a new generator that is seeded with one sample.
func (r *Random) DrawSource() rand.PCG {
	seed := r.source.Uint64()
	return *rand.NewPCG(seed, seed)
}

// DrawIndex returns a uniform sample of [0, count).
func (r *Random) DrawIndex(count int) int {
	return int(r.DrawFraction() * float64(count))
}

// DrawExponential returns a sample of the exponential distribution with the given mean.
func (r *Random) DrawExponential(mean float64) float64 {
	return -mean * math.Log(1-r.DrawFraction())
}
