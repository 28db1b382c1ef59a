package trunk

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A chunk acknowledges the other direction once minAcknowledgedBytes are unreported. An empty chunk is sent
	// for promptAcknowledgmentBytes.
	minAcknowledgedBytes      = 2 << 10
	promptAcknowledgmentBytes = 32 << 10
	// maxChunkBytes lets the tunnels of a trunk alternate.
	maxChunkBytes = 16 << 10
	// maxIdleBufferBytes is the largest buffer that a tunnel keeps while it is nearly empty.
	maxIdleBufferBytes = 4 * promptAcknowledgmentBytes
)

// tunnel is one end of a tunnel. It implements link.Tunnel. This file has its output, and receive.go its input.
type tunnel struct {
	trunks *Trunks
	// path is nil while no trunk reaches the node, and after the tunnel's end.
	path    *path
	channel uint64
	// output[outputStart:] holds the bytes from acknowledgedOffset on, of which inFlightBytes were sent.
	output                     []byte
	outputStart, inFlightBytes int
	acknowledgedOffset         uint64
	// urgency is the highest among the unsent bytes.
	urgency            wire.ChunkUrgency
	isListed, isClosed bool

	input   tunnelInput
	session stream.Handler
	node    *remoteNode
	// remoteEnd is 0 until the first chunk arrives.
	ownEnd, remoteEnd wire.TunnelEndID
	attachCount       uint64
}

// openTunnel starts a session with a node that has a path. remoteEnd is 0 if this node dials.
func (t *Trunks) openTunnel(node *remoteNode, remoteEnd wire.TunnelEndID, accept link.TunnelAcceptor) *tunnel {
	t.lastEndID++
	opened := &tunnel{trunks: t, node: node, ownEnd: t.lastEndID, remoteEnd: remoteEnd}
	node.tunnels = append(node.tunnels, opened)
	t.statistics.TunnelCount++
	opened.setPath(t.selectPath(node))
	opened.session = accept(opened)
	return opened
}

func (t *tunnel) Buffer(sizeHint int) []byte { return slices.Grow(t.output, sizeHint+256) }

func (t *tunnel) Commit(buffer []byte, urgency stream.Urgency) {
	if urgency == stream.Deferred {
		t.queueOutput(buffer, wire.ChunkDeferred)
	} else {
		t.queueOutput(buffer, wire.ChunkImmediate)
	}
}

func (t *tunnel) CommitHeartbeat(buffer []byte) { t.queueOutput(buffer, wire.ChunkHeartbeat) }

// CountQueuedBytes leaves out the bytes in flight, like those in a socket.
func (t *tunnel) CountQueuedBytes() int { return len(t.output) - t.outputStart - t.inFlightBytes }

func (t *tunnel) GetRemoteAddress() string { return fmt.Sprintf("tunnel to node %d", t.node.id) }

func (t *tunnel) GetNetworkDelay() time.Duration { return t.input.networkDelay }

func (t *tunnel) GetDelayIncrease() time.Duration {
	if t.input.path == nil {
		return 0
	}
	return max(t.input.path.route.networkDelay-t.input.networkDelay, 0)
}

func (t *tunnel) isIdle() bool {
	session, isSession := t.session.(link.Session)
	return isSession && session.IsIdle()
}

// DescribeSocket implements stream.SocketDescriber.
func (t *tunnel) DescribeSocket() string {
	if t.path == nil {
		return ""
	}
	return fmt.Sprintf("remote_owner=%s in_flight_bytes=%d queued_bytes=%d", t.path.route.remoteOwner.Name, t.inFlightBytes, t.CountQueuedBytes())
}

func (t *tunnel) queueOutput(buffer []byte, urgency wire.ChunkUrgency) {
	if !t.isClosed {
		t.output = buffer
		t.scheduleFlush(urgency)
	}
}

func (t *tunnel) scheduleFlush(urgency wire.ChunkUrgency) {
	t.urgency = max(t.urgency, urgency)
	if !t.isListed {
		t.isListed = true
		t.trunks.unflushed = append(t.trunks.unflushed, t)
	}
}

// flush sends what the credit allows.
func (t *tunnel) flush() {
	if t.path == nil {
		return
	}
	byteCount := t.CountQueuedBytes()
	if t.inFlightBytes+byteCount > minTunnelCreditBytes {
		byteCount = min(byteCount, t.computeCredit())
	}
	if byteCount > 0 || t.input.countUnreportedBytes() >= promptAcknowledgmentBytes {
		t.sendData(t.output[t.outputStart+t.inFlightBytes:][:byteCount], t.urgency)
		t.addInFlightBytes(byteCount)
	}
	if t.CountQueuedBytes() == 0 {
		t.urgency = wire.ChunkDeferred
	}
}

// sendData sends at least one chunk.
func (t *tunnel) sendData(data []byte, urgency wire.ChunkUrgency) {
	for {
		chunk := wire.Chunk{Channel: t.channel, Data: data[:min(len(data), maxChunkBytes)]}
		if t.input.countUnreportedBytes() >= minAcknowledgedBytes {
			chunk.Kind, chunk.Acknowledged = wire.ChunkAcknowledgingData, t.input.reportOffset()
		}
		t.path.sendChunk(&chunk, urgency)
		data = data[len(chunk.Data):]
		if len(data) == 0 {
			return
		}
	}
}

func (t *tunnel) addInFlightBytes(byteCount int) {
	t.inFlightBytes += byteCount
	if t.path != nil {
		t.path.route.inFlightBytes += byteCount
	}
}

// setPath moves the output to next, which may be nil. The previous path may have lost any of the bytes in flight.
func (t *tunnel) setPath(next *path) {
	if next == t.path {
		return
	}
	if previous := t.path; previous != nil {
		previous.route.inFlightBytes -= t.inFlightBytes
		if previous.route.inFlightBytes < 0 {
			invariant.Panicf("trunk %016x has inFlightBytes=%d", previous.route.ID, previous.route.inFlightBytes)
		}
	}
	t.path = next
	if next == nil {
		return
	}
	next.route.inFlightBytes += t.inFlightBytes
	next.lastChannel++
	t.channel = next.lastChannel
	t.attachCount++
	next.sendChunk(&wire.Chunk{
		Kind: wire.ChunkAttach, Channel: t.channel, SenderEnd: t.ownEnd, ReceiverEnd: t.remoteEnd,
		AttachCount: t.attachCount, Offset: t.acknowledgedOffset, Acknowledged: t.input.reportOffset(),
	}, wire.ChunkImmediate)
	if t.inFlightBytes > 0 {
		t.sendData(t.output[t.outputStart:][:t.inFlightBytes], wire.ChunkImmediate)
	}
	t.scheduleFlush(t.urgency)
}

func (t *tunnel) acknowledge(offset uint64) error {
	if sentOffset := t.acknowledgedOffset + uint64(t.inFlightBytes); offset < t.acknowledgedOffset || offset > sentOffset {
		return fmt.Errorf("the other end acknowledged offset %d, expected %d to %d", offset, t.acknowledgedOffset, sentOffset)
	}
	byteCount := int(offset - t.acknowledgedOffset)
	t.acknowledgedOffset = offset
	t.addInFlightBytes(-byteCount)
	if t.path != nil {
		t.path.route.credit.RecordDelivery(t.trunks.clock.Now, int64(byteCount))
	}
	t.outputStart += byteCount
	// Each byte is moved at most once on average.
	if 2*t.outputStart >= len(t.output) {
		t.output, t.outputStart = discardPrefix(t.output, t.outputStart), 0
	}
	if t.CountQueuedBytes() > 0 {
		t.scheduleFlush(t.urgency)
	}
	return nil
}

func discardPrefix(buffer []byte, byteCount int) []byte {
	rest := buffer[byteCount:]
	if cap(buffer) > max(maxIdleBufferBytes, 8*len(rest)) {
		return append([]byte(nil), rest...)
	}
	return append(buffer[:0], rest...)
}

// ResetOnClose implements stream.Resetter, for a session that has timed out. Only the trunk's reset can overtake its bytes.
func (t *tunnel) ResetOnClose() {
	if t.path != nil && t.path.route.connection != nil {
		t.path.route.connection.hasSessionTimedOut = true
	}
}

// Close tells the other end if there is a path. Otherwise its session times out.
func (t *tunnel) Close() {
	if t.path != nil {
		t.flush()
		t.path.sendChunk(&wire.Chunk{Kind: wire.ChunkReset, SenderEnd: t.ownEnd, ReceiverEnd: t.remoteEnd}, wire.ChunkImmediate)
	}
	t.release()
}

func (t *tunnel) release() {
	if t.isClosed {
		return
	}
	t.isClosed = true
	t.setPath(nil)
	t.output = nil
	t.outputStart, t.inFlightBytes = 0, 0
	t.node.tunnels = slices.DeleteFunc(t.node.tunnels, func(other *tunnel) bool { return other == t })
	t.trunks.statistics.TunnelCount--
}

// fail ends the session, which closes the tunnel.
func (t *tunnel) fail(cause error) {
	t.session.HandleClose(cause)
	if !t.isClosed {
		invariant.Panicf("tunnel %d to node %d outlived its session, which ended with: %v", t.ownEnd, t.node.id, cause)
	}
}
