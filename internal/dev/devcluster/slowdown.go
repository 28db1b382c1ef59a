package devcluster

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// capBurstBytes is the unit in which the connections share a cap: one Ethernet packet.
const capBurstBytes = 1500

// slowdown is an active FaultDelay, FaultCapInbound or FaultCapOutbound.
type slowdown struct {
	Fault
	nodes     []*Node
	startedAt time.Time
	// limiter is nil for a delay.
	limiter *rate.Limiter
	// lifetime ends with the fault, which releases the bytes that wait.
	lifetime context.Context
	end      context.CancelFunc
}

func (p *peerProxy) addSlowdown(fault Fault, nodes []*Node) *slowdown {
	s := &slowdown{Fault: fault, nodes: nodes, startedAt: time.Now()}
	if fault.Kind != FaultDelay {
		s.limiter = rate.NewLimiter(rate.Limit(fault.BitsPerSecond)/8, capBurstBytes)
	}
	s.lifetime, s.end = context.WithCancel(p.ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowdowns = append(p.slowdowns, s)
	return s
}

func (p *peerProxy) removeSlowdown(s *slowdown) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowdowns = slices.DeleteFunc(p.slowdowns, func(other *slowdown) bool { return other == s })
	s.end()
}

// findSlowdown returns the oldest slowdown of path, or nil.
func (p *peerProxy) findSlowdown(path direction) *slowdown {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.slowdowns {
		inside, outside := path.from, path.to
		if s.Kind == FaultCapInbound {
			inside, outside = outside, inside
		}
		if slices.Contains(s.nodes, inside) && !slices.Contains(s.nodes, outside) {
			return s
		}
	}
	return nil
}

// waitForDelivery returns when bytes that the proxy read at readAt may leave, with how many of them may.
func (s *slowdown) waitForDelivery(readAt time.Time, byteCount int) int {
	if s.limiter != nil {
		byteCount = min(byteCount, capBurstBytes)
		_ = s.limiter.WaitN(s.lifetime, byteCount) // It fails only when the fault ends.
		return byteCount
	}
	delay := min(s.Delay, readAt.Sub(s.startedAt))
	select {
	case <-time.After(time.Until(readAt.Add(delay))):
	case <-s.lifetime.Done():
	}
	return byteCount
}
