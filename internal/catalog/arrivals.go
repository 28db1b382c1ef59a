package catalog

import (
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// arrivalTimeout exceeds the longest wait between two requests of a broker that is starting.
const arrivalTimeout = 2 * maxRetryDelay

// recordArrival notes a broker's request while the shards are not placed yet.
func (a *Agent) recordArrival(sender wire.NodeInfo) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if sender.Roles.Has(wire.RoleBroker) && (a.state == nil || len(a.state.Shards) == 0) {
		a.arrivals[sender.Name] = time.Now()
	}
}

// hasArrivingBroker reports whether a broker that state does not list has recently sent a request.
func (a *Agent) hasArrivingBroker(state *control.State) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for name, arrivedAt := range a.arrivals {
		if _, isListed := state.FindBroker(name); !isListed && time.Since(arrivedAt) < arrivalTimeout {
			return true
		}
	}
	return false
}
