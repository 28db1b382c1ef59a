// Package fairshare divides a limited resource among the clients of a node, without a table of clients.
//
// Whatever a client causes is charged to a Pool and to a Principal. A Sketch estimates what each principal
// holds, and the pool's dynamic threshold says how much one may hold now. The threshold falls as the pool
// fills, so the heaviest principal is refused first and room remains for the light ones. Refusals
// remembers who was refused, for the log and the status.
//
// Amounts are in the pool's unit, such as bytes or filters. Nothing here is safe for concurrent use.
package fairshare

// thresholdFactor lets a lone principal hold 88% of a pool.
const thresholdFactor = 64

// Pool is a resource with a limit. Its owner keeps Used up to date.
type Pool struct {
	Capacity, Used int64
}

// ComputeThreshold returns what one principal may hold: a multiple of what is free, as in a switch's shared
// buffer. The multiple is thresholdFactor times the free fraction. With a constant one, each of a series of
// runaway clients would leave a constant fraction, and the third almost nothing (journal/fair-shares.md).
func (p Pool) ComputeThreshold() int64 {
	if p.Used >= p.Capacity {
		return 0
	}
	free := float64(p.Capacity - p.Used)
	return int64(min(thresholdFactor*free*free/float64(p.Capacity), float64(p.Capacity)))
}

// Admits reports whether a principal that holds held may take amount more.
func (p Pool) Admits(held, amount int64) bool {
	p.Used += amount
	return held+amount <= p.ComputeThreshold()
}

// AdmitsAnyone reports whether Admits holds for every principal, so that a hot path need not look one up.
func (p Pool) AdmitsAnyone(amount int64) bool {
	// With an eighth free, the threshold is the whole capacity.
	return p.Capacity-p.Used-amount > p.Capacity/8
}

// GetMaxShare returns about the most that Admits lets one principal hold.
func (p Pool) GetMaxShare() int64 { return p.Capacity - p.Capacity/8 }

// IsHeavy reports whether a refused principal that holds held is a cause of the shortage. If not, the pool
// is simply full.
func (p Pool) IsHeavy(held int64) bool { return held >= p.Capacity/thresholdFactor }
