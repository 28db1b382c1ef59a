package eventloop

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// maxIdleCount limits the idle connections of one port.
	maxIdleCount = 256
	// minIdleTime is the time for a handshake and a first request while the port is full. It also limits
	// the accepts to 2,560 per second, if the closed clients reconnect at once.
	minIdleTime = 100 * time.Millisecond
)

// IdleSet bounds the connections of a port that have not said what they want. A new connection replaces the
// oldest one, so idle connections cannot keep others out. The zero IdleSet is empty and safe for concurrent use.
type IdleSet struct {
	mutex sync.Mutex // Guards the other fields.
	// order has an idleConn for each key of elements, oldest first.
	order    list.List
	elements map[net.Conn]*list.Element
}

type idleConn struct {
	conn      net.Conn
	idleSince time.Time
}

// admit adds a new connection. If the set is full, it first closes the oldest, and may wait minIdleTime for that.
func (s *IdleSet) admit(conn net.Conn) {
	for {
		oldest, isFull := s.findOldest()
		if !isFull {
			break
		}
		if remaining := minIdleTime - time.Since(oldest.idleSince); remaining > 0 {
			time.Sleep(remaining)
			continue
		}
		s.remove(oldest.conn)
		socket := oldest.conn
		if secured, isTLS := socket.(*tls.Conn); isTLS {
			socket = secured.NetConn() // The TLS close would wait for the client to read.
		}
		_ = socket.Close()
	}
	s.add(conn)
}

// computeIdleLimit leaves half of the reserved descriptors to links and files, also under a low file limit.
func computeIdleLimit() int {
	_, reserved, err := divideFileLimit(0)
	if err != nil {
		return maxIdleCount
	}
	return min(max(reserved/4, 1), maxIdleCount)
}

func (s *IdleSet) findOldest() (oldest idleConn, isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.order.Len() < computeIdleLimit() {
		return idleConn{}, false
	}
	return s.order.Front().Value.(idleConn), true
}

func (s *IdleSet) add(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elements == nil {
		s.elements = make(map[net.Conn]*list.Element)
	}
	s.elements[conn] = s.order.PushBack(idleConn{conn: conn, idleSince: time.Now()})
}

func (s *IdleSet) remove(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elements[conn]; element != nil {
		s.order.Remove(element)
		delete(s.elements, conn)
	}
}

// TrackHTTPState is an http.Server's ConnState hook. A connection is idle until a request's header is complete.
func (s *IdleSet) TrackHTTPState(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.admit(conn)
	case http.StateIdle:
		s.add(conn)
	default:
		s.remove(conn)
	}
}
