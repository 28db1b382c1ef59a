package catalog

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/driver/admission"
)

// A broker's peer port refuses the requests that the broker could not answer in time (admission.ErrBusy). That makes a
// node back off. So does admission.ErrNoAnswer, but only before its first session: later it usually means a paused
// leader, whose failover must stay fast, and retryDelayPerBroker already spaces the attempts.
// A refusal also proves that the route works, so it starts no search through relays, each of which would dial too.

const (
	// minBusyDelay is the wait after a first refusal. Each further one doubles it.
	minBusyDelay = 250 * time.Millisecond
	// A broker's limit is lower, because its shards wait for its session, and a gateway's clients do not.
	maxBrokerBusyDelay  = 2 * time.Second
	maxGatewayBusyDelay = 16 * time.Second
	// requestDelayDivisor gives the limit between the attempts of one request, so that several fit into its timeout.
	requestDelayDivisor = 4
)

// busyBackoff spaces a node's attempts to open a session. An attempt without a refusal only halves the delay: if it
// reset it, the nodes that wait for an election would at once overload the broker again.
type busyBackoff struct {
	limit, delay time.Duration
	// refusalCount is Agent.refusalCount after the previous attempt.
	refusalCount uint64
}

func (a *Agent) getMaxBusyDelay() time.Duration {
	if a.isBroker {
		return maxBrokerBusyDelay
	}
	return maxGatewayBusyDelay
}

// computeDelay returns the least wait after an attempt.
func (b *busyBackoff) computeDelay(refusalCount uint64, wasOpen bool) time.Duration {
	switch {
	case wasOpen:
		b.delay = 0
	case refusalCount > b.refusalCount:
		b.delay = min(max(2*b.delay, minBusyDelay), b.limit)
	default:
		b.delay /= 2
	}
	b.refusalCount = refusalCount
	return timer.AddJitter(b.delay, rand.Uint64())
}

// recordOverload counts err if it is a reason to back off.
func (a *Agent) recordOverload(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if errors.Is(err, admission.ErrBusy) || (errors.Is(err, admission.ErrNoAnswer) && !a.wasRegistered) {
		a.refusalCount.Add(1)
	}
}

// refusalPolicy says what follows the refusal of a request.
type refusalPolicy int

const (
	// retryWithBackoff repeats it until its timeout. The broker has not read it, so that is safe even if it has an effect.
	retryWithBackoff refusalPolicy = iota
	// returnRefusal is for discovery, which repeats its round with other brokers, after busyBackoff.
	returnRefusal
	// bypassAdmission repeats it once on the Raft service, which needs no slot. It is for a running broker's
	// kindSession, and for the few kindDescribe calls that create a cluster, complete an admitted registration, or
	// prevent a second cluster or a copy of a broker.
	bypassAdmission
)

// openWhenAdmitted is openOnRoute, followed by message.onRefusal.
func (a *Agent) openWhenAdmitted(
	ctx context.Context, dial DialFunc, relay string, target relayTarget, message request, body any,
) (net.Conn, header, error) {
	for refusalCount := 0; ; refusalCount++ {
		conn, sender, err := a.openOnRoute(ctx, dial, relay, target, message, body)
		if !errors.Is(err, admission.ErrBusy) {
			return conn, sender, err
		}
		if message.onRefusal == bypassAdmission {
			target.IsRaft = true
			return a.openOnRoute(ctx, a.config.DialRaft, relay, target, message, body)
		}
		delay := timer.ComputeBackoff(minBusyDelay, a.getMaxBusyDelay()/requestDelayDivisor, refusalCount, rand.Uint64())
		if message.onRefusal != retryWithBackoff || !wakeup.Wait(ctx, delay, nil) {
			return nil, sender, err
		}
	}
}
