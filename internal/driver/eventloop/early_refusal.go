package eventloop

import (
	"context"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
)

const (
	// earlyRefusalDelay lets the first clients wait for an ordinary start.
	earlyRefusalDelay    = time.Second
	earlyRefusalInterval = 50 * time.Millisecond
)

// RefuseClients closes the connections that wait for listeners, so that their clients try another host. It leaves them
// to any sibling that serves. It returns once ctx ends, which must precede the loop's Run.
func (l *Loop) RefuseClients(ctx context.Context, listeners []*Listener) {
	isServing := func(other sibling) bool { return other.state.load.Load() != 0 }
	for delay := earlyRefusalDelay; wakeup.Wait(ctx, delay, nil); delay = earlyRefusalInterval {
		for _, s := range listeners {
			for ctx.Err() == nil && !slices.ContainsFunc(l.siblings.siblings, isServing) {
				descriptor, _, err := acceptSocket(s.descriptor)
				if err != nil {
					break
				}
				closeSocket(descriptor)
			}
		}
	}
}
