package supervisor

import "time"

// starvationFactor is the ratio of CPU times that sets a runnable node apart from a sibling. A fair scheduler gives a
// runnable node at least as much as any sibling, however little the host has.
const starvationFactor = 10

// cpuUsage has a process's CPU time at the last ticks, the latest first. Its period excludes the work before a stall.
type cpuUsage [unexaminedTickCount + 1]time.Duration

func (u *cpuUsage) recordTick(cpuTime time.Duration) {
	copy(u[1:], u[:])
	u[0] = cpuTime
}

// getRecentTime returns 0 for a period with a restart that has lowered the CPU time.
func (u *cpuUsage) getRecentTime() time.Duration { return max(u[0]-u[len(u)-1], 0) }

// isStarvedAlone reports whether at least half of the running siblings of stalled make progress, and get
// starvationFactor times its CPU time. They can then take its clients.
func (s *supervisor) isStarvedAlone(stalled *supervisedNode) bool {
	siblingCount, unaffectedCount := 0, 0
	for _, n := range s.nodes {
		if n == stalled || n.progress.iterationCount == 0 {
			continue
		}
		siblingCount++
		if n.progress.stalledTickCount <= unexaminedTickCount &&
			n.cpuUsage.getRecentTime() > starvationFactor*stalled.cpuUsage.getRecentTime() {
			unaffectedCount++
		}
	}
	return unaffectedCount > 0 && 2*unaffectedCount >= siblingCount
}
