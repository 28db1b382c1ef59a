package catalog

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/handoff"
)

// redialDelay spaces the connection attempts within one Dial.
const redialDelay = 200 * time.Millisecond

// A voter's Raft ID and Raft address are both its data directory's ID. The network address is looked
// up at each dial, so a broker can restart on another one without a configuration change.
func formatVoter(directoryID uint64) string { return fmt.Sprintf("%016x", directoryID) }

func parseVoter(text string) (uint64, error) { return strconv.ParseUint(text, 16, 64) }

// raftStreams is the raft.StreamLayer of one Raft node. Closing it closes all its connections.
type raftStreams struct {
	*handoff.Listener
	agent *Agent
	fsm   *stateMachine
}

type voterAddress string

func (voterAddress) Network() string  { return "catalog" }
func (v voterAddress) String() string { return string(v) }

// ownedConn is a connection that also closes with its raftStreams.
type ownedConn struct {
	net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (c *ownedConn) Close() error {
	c.cancel()
	return nil
}

func (s *raftStreams) trackConn(conn net.Conn) *ownedConn {
	ctx, cancel := context.WithCancel(s.GetLifetime())
	context.AfterFunc(ctx, func() { conn.Close() })
	return &ownedConn{Conn: conn, lifetime: ctx, cancel: cancel}
}

// serve passes an admitted connection to Raft and returns when it is closed.
func (s *raftStreams) serve(conn net.Conn) {
	owned := s.trackConn(conn)
	s.OfferConnection(owned.lifetime, owned)
	<-owned.lifetime.Done()
}

// Dial implements raft.StreamLayer. It retries until the timeout, because Raft answers each failure
// with a longer backoff, of up to 10 s, during which a restarted voter would stay behind.
func (s *raftStreams) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	directoryID, err := parseVoter(string(address))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.GetLifetime(), timeout)
	defer cancel()
	err = fmt.Errorf("the address of catalog voter %s is unknown", address)
	for {
		for _, peerAddress := range s.listAddresses(directoryID) {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, requestTimeout)
			var conn net.Conn
			conn, _, err = s.agent.openConnection(attemptContext, s.agent.config.DialRaft, peerAddress, request{Kind: kindRaft, VoterID: directoryID}, nil)
			cancelAttempt()
			if err == nil {
				return s.trackConn(conn), nil
			}
		}
		if !wakeup.Wait(ctx, redialDelay, nil) {
			return nil, err
		}
	}
}

// listAddresses returns the addresses at which a voter may be, the most recent first.
func (s *raftStreams) listAddresses(directoryID uint64) []string {
	states := []*control.State{s.fsm.getState()}
	var addresses []string
	s.agent.mutex.Lock()
	if address, exists := s.agent.peerAddresses[directoryID]; exists {
		addresses = append(addresses, address)
	}
	states = append(states, s.agent.state, s.agent.savedState)
	s.agent.mutex.Unlock()
	for _, state := range states {
		if state == nil {
			continue
		}
		if broker := state.FindBrokerByDirectory(directoryID); broker != nil && !slices.Contains(addresses, broker.Info.Address) {
			addresses = append(addresses, broker.Info.Address)
		}
	}
	return addresses
}
