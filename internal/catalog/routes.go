package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/wire"
)

// The route to a broker is either direct or through a relay: another broker that forwards the connection.
// Every catalog connection takes the current route. Routes are searched with kindDescribe requests only,
// so a request with an effect is never sent twice.
const (
	// routeStageDelay is the head start of the direct route over the current relay, and of that relay over the others.
	routeStageDelay = 200 * time.Millisecond
	// routeSearchInterval spaces the background searches for one address.
	routeSearchInterval = time.Second
	// relayRecheckInterval is the age at which the use of a relay starts a search for a direct route.
	relayRecheckInterval = 5 * time.Second
	// A search tries backgroundRelayCount relays, or sessionRelayCount if a session waits for it. A relay
	// uses its own route, so a route to a leader that few brokers reach spreads from node to node.
	backgroundRelayCount = 3
	sessionRelayCount    = 8
	// A relay that cannot reach a destination starts a search of its own, one level deeper. Without maxSearchDepth,
	// those for a dead broker would spread to every broker and never end.
	maxSearchDepth = 2
	// maxSearchCount limits a node's background searches. A leader can fail to reach hundreds of brokers at once.
	maxSearchCount = 8
	// directRoute is the relay address of a route without a relay.
	directRoute = ""
)

// routeTable holds the routes that are not direct. The Agent's mutex guards it.
type routeTable struct {
	// relays and searchedAt are keyed by the destination's address.
	relays     map[string]string
	searchedAt map[string]time.Time
	// searchCount is the number of running background searches.
	searchCount int
	// unlinkedBrokers is from the broker's latest report. They are the last choice as relays.
	unlinkedBrokers []wire.NodeID
}

// getRelay returns the relay for address, or directRoute.
func (a *Agent) getRelay(address string) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	relay := a.routes.relays[address]
	if relay != directRoute {
		a.startRouteSearch(address, relayRecheckInterval, 0)
	}
	return relay
}

// handleRouteFailure is called when the broker at address has not answered on the current route. depth is 0
// unless this broker was the relay of another node.
func (a *Agent) handleRouteFailure(address string, depth int) {
	if depth > maxSearchDepth {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.startRouteSearch(address, routeSearchInterval, depth)
}

// handleUnlinkedBrokers searches another route for the session as soon as the link to its first hop has
// failed. Links time out several times sooner than the session.
func (a *Agent) handleUnlinkedBrokers(current *session, unlinkedBrokers []wire.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.routes.unlinkedBrokers = unlinkedBrokers
	firstHop := current.relay
	if firstHop == directRoute {
		firstHop = current.leaderAddress
	}
	if !a.isUnlinked(firstHop) {
		return
	}
	interval := routeSearchInterval
	if a.getNow()-time.Duration(current.receivedAt.Load()) < 3*control.ReportInterval/2 {
		// The session works, so its route may only be slow. A search opens four connections, which make it slower.
		interval = relayRecheckInterval
	}
	a.startRouteSearch(current.leaderAddress, interval, 0)
}

// isUnlinked reports whether the latest report lacks the link to address. The caller holds mutex.
func (a *Agent) isUnlinked(address string) bool {
	return len(a.routes.unlinkedBrokers) > 0 && slices.ContainsFunc(a.directory.Brokers, func(broker wire.NodeInfo) bool {
		return broker.Address == address && slices.Contains(a.routes.unlinkedBrokers, broker.ID)
	})
}

// startRouteSearch searches in the background, unless a search began less than minInterval ago. The caller holds mutex.
func (a *Agent) startRouteSearch(address string, minInterval time.Duration, depth int) {
	if a.ctx.Err() != nil || a.identity.Cluster.ID == 0 || time.Since(a.routes.searchedAt[address]) < minInterval {
		return
	}
	if a.routes.searchCount == maxSearchCount {
		return
	}
	for other, searchedAt := range a.routes.searchedAt {
		if time.Since(searchedAt) > relayRecheckInterval {
			delete(a.routes.searchedAt, other)
		}
	}
	a.routes.searchedAt[address] = time.Now()
	a.routes.searchCount++
	a.goroutines.Go(func() {
		_, _ = a.searchRoute(a.ctx, address, backgroundRelayCount, depth) // The next failed request searches again.
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.routes.searchCount--
	})
}

// searchRoute adopts the first route on which the broker that advertises address answers. If there is
// none, the route becomes direct and the error says why that one failed. A session to that broker on another
// route is reopened.
func (a *Agent) searchRoute(ctx context.Context, address string, relayCount, depth int) (relay string, err error) {
	relay, err = a.probeRoutes(ctx, address, a.listRouteStages(address, relayCount), depth)
	if ctx.Err() != nil {
		return directRoute, ctx.Err()
	}
	isFound := err == nil
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isFound && relay != a.routes.relays[address] {
		a.logger.Info("catalog route changed", "address", address, "is_direct", relay == directRoute, "relay_address", relay)
	}
	if relay == directRoute {
		delete(a.routes.relays, address)
	} else {
		a.routes.relays[address] = relay
		a.routes.searchedAt[address] = time.Now()
	}
	if isFound && a.session != nil && a.session.leaderAddress == address && a.session.relay != relay {
		a.session.cancel()
	}
	return relay, err
}

// listRouteStages returns the routes to try, in groups of descending preference.
func (a *Agent) listRouteStages(address string, relayCount int) [][]string {
	stages := [][]string{{directRoute}}
	peers := a.listPeerAddresses()
	if !slices.Contains(peers, address) {
		return stages // A relay forwards only to the addresses that brokers advertise.
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	currentRelay := a.routes.relays[address]
	if currentRelay != directRoute {
		stages = append(stages, []string{currentRelay})
	}
	var linked, unlinked []string
	for _, peer := range sampleValues(peers, len(peers)) {
		switch {
		case peer == address || peer == currentRelay || peer == a.config.Self.Address || len(linked) == relayCount:
		case a.isUnlinked(peer):
			unlinked = append(unlinked, peer)
		default:
			linked = append(linked, peer)
		}
	}
	relays := slices.Concat(linked, unlinked)
	return append(stages, relays[:min(relayCount, len(relays))])
}

// probeRoutes starts each stage after routeStageDelay, or as soon as all earlier probes have failed.
func (a *Agent) probeRoutes(ctx context.Context, address string, stages [][]string, depth int) (relay string, directError error) {
	type probeResult struct {
		relay string
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(stages)-1)*routeStageDelay)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	results := make(chan probeResult, len(slices.Concat(stages...)))
	for pendingCount := 0; pendingCount > 0 || len(stages) > 0; {
		var nextStage <-chan time.Time
		if len(stages) > 0 {
			for _, candidate := range stages[0] {
				probes.Go(func() { results <- probeResult{candidate, a.probeRoute(ctx, address, candidate, depth)} })
			}
			pendingCount += len(stages[0])
			stages, nextStage = stages[1:], time.After(routeStageDelay)
		}
		for isStageOver := false; pendingCount > 0 && !isStageOver; {
			select {
			case result := <-results:
				isDirectRefusal := result.relay == directRoute && errors.Is(result.err, admission.ErrBusy)
				if result.err == nil || isDirectRefusal {
					return result.relay, nil
				}
				if result.relay == directRoute {
					directError = result.err
				}
				pendingCount--
			case <-nextStage:
				isStageOver = true
			}
		}
	}
	return directRoute, directError
}

// probeRoute returns nil if the broker that advertises address answers through relay. While a name
// resolves to a previous IP address on this node, it can be up to date on the relay.
func (a *Agent) probeRoute(ctx context.Context, address, relay string, depth int) error {
	message := request{Kind: kindDescribe, DirectoryVersion: math.MaxUint64}
	conn, sender, err := a.openOnRoute(ctx, a.config.DialRPC, relay, relayTarget{Address: address, SearchDepth: depth}, message, nil)
	if err != nil {
		return err
	}
	conn.Close()
	if sender.Node.Address != address {
		return fmt.Errorf("node %q, which advertises %s, answered at %s", sender.Node.Name, sender.Node.Address, address)
	}
	return nil
}

// openOnRoute is openConnection on the route through relay.
func (a *Agent) openOnRoute(
	ctx context.Context, dial DialFunc, relay string, target relayTarget, message request, body any,
) (_ net.Conn, _ header, err error) {
	defer func() { a.recordOverload(err) }()
	conn, err := a.dialRoute(ctx, dial, relay, target)
	if err != nil {
		return nil, header{}, err
	}
	sender, err := a.exchangeRequest(ctx, conn, target.Address, message, body)
	if err != nil {
		return nil, sender, err
	}
	return conn, sender, nil
}
