package clientcore

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxResolvedAddressCount bounds the servers that one listed address stands for. The rest are ignored.
const maxResolvedAddressCount = 64

// server is a listed address or, if its host is a name, one of the addresses that it resolves to.
type server struct {
	listedAddress string
	// resolvedAddress is empty until the Driver has resolved listedAddress.
	resolvedAddress string
	retryAt         time.Duration
	failureCount    int
	// err is the latest failure since the last handshake.
	err error
	// roles are from the last handshake, or zero.
	roles wire.Roles
	// clusterID is from the last handshake with any server of listedAddress, or zero.
	clusterID uint64
	// isRefusing is set while the latest handshake had the current token and was refused permanently.
	isRefusing bool
}

func (s *server) String() string {
	if s.resolvedAddress == "" || s.resolvedAddress == s.listedAddress {
		return s.listedAddress
	}
	return s.listedAddress + " (" + s.resolvedAddress + ")"
}

// serverSelector takes the servers in a cycle, in an order that is random per client.
type serverSelector struct {
	// servers starts with the next one to dial.
	servers    []*server
	hedgeDelay time.Duration
	// hedgeCount is the number of dials since the last answer that followed a dial without one.
	hedgeCount int
	hedgeAt    time.Duration
	// raceCount is the number of racing dials since the last answer. hedgeCount leaves them out.
	raceCount int
	// rejectionCount is the number of accepted connections that have failed since the last answer. No dial precedes retryAt.
	rejectionCount int
	retryAt        time.Duration
	lastErr        error
	// discoveredAt is the time of the latest first welcome of a server without the missing roles.
	discoveredAt time.Duration
	// isIsolationDialDue permits one dial for the replacement of an isolated gateway.
	isIsolationDialDue bool
}

func newServerSelector(addresses []string, random *rand.Rand) serverSelector {
	servers := make([]*server, len(addresses))
	for index, shuffledIndex := range random.Perm(len(addresses)) {
		servers[index] = &server{listedAddress: addresses[shuffledIndex]}
	}
	return serverSelector{servers: servers, hedgeDelay: initialHedgeDelay}
}

func (s *serverSelector) resetBackoff() { s.hedgeCount, s.raceCount, s.rejectionCount = 0, 0, 0 }

// takeServer returns the next server that can be dialed now, or else the time when there will be one.
// A server whose connection is suspected can be dialed, since it may be a load balancer.
func (s *serverSelector) takeServer(now time.Duration, missingRoles wire.Roles, connections []*Connection) (selected *server, retryAt time.Duration) {
	retryAt = stream.Never
	for _, candidate := range s.servers {
		if slices.ContainsFunc(connections, func(connection *Connection) bool { return connection.server == candidate && connection.isUsable() }) {
			continue
		}
		dueAt := max(candidate.retryAt, s.retryAt)
		// A server that lacks the roles helps only if it was restarted with others, so it is the last choice.
		lacksRoles := candidate.roles != 0 && !candidate.roles.Has(missingRoles)
		if lacksRoles {
			dueAt += maxRedialDelay
		}
		if dueAt > now {
			retryAt = min(retryAt, dueAt)
			continue
		}
		if !lacksRoles {
			selected = candidate
			break
		}
		selected = cmp.Or(selected, candidate)
	}
	if selected == nil {
		return nil, retryAt
	}
	s.moveToEnd(selected)
	return selected, now
}

// moveToEnd makes all other servers precede last.
func (s *serverSelector) moveToEnd(last *server) {
	if index := slices.Index(s.servers, last); index >= 0 {
		s.servers = append(slices.Delete(s.servers, index, index+1), last)
	}
}

// matchAll reports whether predicate holds for every server. An address that has only ever failed, such as
// the IPv6 address of a server that listens on IPv4, is judged by the other addresses of its name.
func (s *serverSelector) matchAll(predicate func(candidate *server) bool) bool {
	return !slices.ContainsFunc(s.servers, func(candidate *server) bool {
		_, hasAnswered := errors.AsType[*StatusError](candidate.err)
		if candidate.roles != 0 || candidate.err == nil || hasAnswered {
			return !predicate(candidate)
		}
		return !slices.ContainsFunc(s.servers, func(other *server) bool { return other.listedAddress == candidate.listedAddress && predicate(other) })
	})
}

func (s *serverSelector) joinErrors() error {
	failures := make([]error, len(s.servers))
	for index, candidate := range s.servers {
		failures[index] = candidate.err
	}
	return errors.Join(failures...)
}

func (s *serverSelector) setClusterID(listedAddress string, clusterID uint64) {
	for _, candidate := range s.servers {
		if candidate.listedAddress == listedAddress {
			candidate.clusterID = clusterID
		}
	}
}

// GetResolvedAddress returns the address that an earlier HandleResolution assigned to the connection's
// server, or "". A Driver dials it if the name cannot be resolved.
func (c *Connection) GetResolvedAddress() string { return c.server.resolvedAddress }

// HasPreviousDialFailed reports whether the server's previous connection failed to open or was short-lived.
func (c *Connection) HasPreviousDialFailed() bool { return c.server.failureCount > 0 }

// HandleResolution reports the addresses, at least one, that Address resolves to, and returns the one to
// dial. Each becomes a server of its own, and the servers of the name's other addresses are removed.
func (c *Connection) HandleResolution(addresses []string) (selected string) {
	selector, dialed := &c.core.selector, c.server
	if c.isStandby && slices.Contains(addresses, dialed.resolvedAddress) {
		return dialed.resolvedAddress
	}
	if c.state == stateClosed || !slices.Contains(selector.servers, dialed) {
		return addresses[0]
	}
	// The rotation spreads the clients over the addresses, whatever the resolver's order.
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	firstIndex := int(c.core.producerID >> 1 % uint64(len(addresses)))
	addresses = slices.Concat(addresses[firstIndex:], addresses[:firstIndex])[:min(len(addresses), maxResolvedAddressCount)]

	selector.servers = slices.DeleteFunc(selector.servers, func(other *server) bool {
		return other.listedAddress == dialed.listedAddress && !slices.Contains(addresses, other.resolvedAddress)
	})
	var added []*server
	for _, address := range addresses {
		if !slices.ContainsFunc(selector.servers, func(other *server) bool {
			return other.listedAddress == dialed.listedAddress && other.resolvedAddress == address
		}) {
			added = append(added, &server{listedAddress: dialed.listedAddress, resolvedAddress: address, clusterID: dialed.clusterID})
		}
	}
	selector.servers = append(added, selector.servers...)
	// A new address is preferred, since the client may be dialing because a known one has failed.
	if len(added) > 0 || !slices.Contains(addresses, dialed.resolvedAddress) {
		c.server = selector.servers[slices.IndexFunc(selector.servers, func(other *server) bool { return other.listedAddress == dialed.listedAddress })]
	}
	selector.moveToEnd(c.server)
	return c.server.resolvedAddress
}
