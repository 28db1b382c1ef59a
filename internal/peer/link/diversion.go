package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Package diversion moves the frames of a session off its connection and back. These methods are for it alone.

// FindPeer is GetPeer for package diversion.
func (m *Manager) FindPeer(id wire.NodeID) *Peer { return m.peers[id] }

// Divert makes queue receive the session's frames, heartbeats included. With nil, they use the connection again.
func (p *Peer) Divert(queue SendQueue) {
	p.diversion = queue
	p.selectQueue()
}

// selectQueue sets p.queue after a change of the diversion or of the flush interval.
func (p *Peer) selectQueue() {
	p.queue = p.diversion
	if p.diversion == nil {
		p.queue = p.GetConnQueue()
	}
	if p.queue != &p.paced {
		p.paced.Flush()
	}
}

// GetConnQueue returns the queue of the session's own connection, which is paced during congestion.
func (p *Peer) GetConnQueue() SendQueue {
	if p.manager.IsPacing() && p.hasSocket() {
		return &p.paced
	}
	return p.conn
}

// GetLastHeartbeatTime returns a value that changes when the session queues a heartbeat.
func (p *Peer) GetLastHeartbeatTime() time.Duration { return p.liveness.lastHeartbeatAt }

// FlushToConn passes any paced frames to the session's connection, and returns that for whole frames that follow them.
func (p *Peer) FlushToConn() SendQueue {
	p.paced.Flush()
	return p.conn
}

// HandleDivertedData is HandleData for the bytes that the other end has diverted. newBytes of them are new.
func (p *Peer) HandleDivertedData(data []byte, newBytes int) (consumedBytes int) {
	p.trafficBytes += newBytes
	return p.dispatchFrames(data)
}

// DiscountTraffic takes received bytes that belong to another session out of this one's traffic.
func (p *Peer) DiscountTraffic(byteCount int) { p.trafficBytes -= byteCount }

// GetHeartbeatPeriod returns the longest time for which the other end sends nothing.
func (p *Peer) GetHeartbeatPeriod() time.Duration { return p.manager.selectTiming(p).heartbeatPeriod }

// GetTickInterval returns the longest time between two calls of Poll on the other end.
func (p *Peer) GetTickInterval() time.Duration { return selectTickInterval(p.Info.Roles) }

func selectTickInterval(roles wire.Roles) time.Duration {
	if roles.Has(wire.RoleBroker) {
		return brokerTickInterval
	}
	return gatewayTickInterval
}
