package link

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// loopback is a node's session with itself. Its tiers exchange the same frames as remote ones, so
// that no tier has a second code path, but without a system call.
type loopback struct {
	peer *Peer
	// queued collects frames while those in spare are dispatched.
	queued, spare []byte
}

func (l *loopback) Buffer(sizeHint int) []byte { return growBuffer(l.queued, sizeHint) }

// growBuffer makes the room that stream.Conn.Buffer promises.
func growBuffer(buffer []byte, sizeHint int) []byte { return slices.Grow(buffer, sizeHint+256) }

func (l *loopback) Commit(buffer []byte, _ stream.Urgency) { l.queued = buffer }

func (l *loopback) CountQueuedBytes() int { return len(l.queued) }

func (m *Manager) openLoopback() {
	m.loopback.peer = &Peer{queue: &m.loopback, clock: m.clock, manager: m, Info: m.config.Self, version: wire.PeerProtocolVersion, isLocal: true}
	m.addPeer(m.loopback.peer)
}

// HasLocalFrames reports whether DeliverLocalFrames has work.
func (m *Manager) HasLocalFrames() bool { return len(m.loopback.queued) > 0 }

// DeliverLocalFrames dispatches the frames that this node's tiers have sent to each other.
func (m *Manager) DeliverLocalFrames() {
	l := &m.loopback
	l.queued, l.spare = l.spare[:0], l.queued
	for data, unprefetchedBytes := l.spare, len(l.spare); len(data) > 0; {
		if len(data) <= unprefetchedBytes {
			unprefetchedBytes = m.prefetchFrames(data)
		}
		frameType, body, frameBytes, err := wire.SplitFrame(data, wire.MaxPeerBodyBytes)
		if err == nil {
			err = l.peer.dispatchFrame(frameType, body)
		}
		if err != nil || frameBytes == 0 {
			invariant.Panicf("local frame of type %d with %d bytes: %v", frameType, frameBytes, err)
		}
		data = data[frameBytes:]
	}
}
