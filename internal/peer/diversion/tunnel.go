package diversion

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// windowBytes is a tunnel's credit: the most that it sends ahead of the acknowledgments. It bounds what a
	// paused destination leaves in an owner's queue, and allows 100 MB/s at a round trip of 10 ms.
	windowBytes = 1 << 20
	// maxChunkBytes is far below one read, so that most chunks arrive whole and are not copied again.
	maxChunkBytes = 16 << 10
	// Each chunk acknowledges the other direction. An empty one is sent at once for prompt bytes,
	// and at the next check for more than one heartbeat's.
	promptAcknowledgmentBytes = 64 << 10
	heartbeatBytes            = 64
	// maxIdleBufferBytes is the largest buffer that a tunnel keeps while it is empty.
	maxIdleBufferBytes = 4 * promptAcknowledgmentBytes

	// probeInterval spaces the probes, and the requests for a session with the local owner.
	probeInterval = 200 * time.Millisecond
	// probeTimeout ends an offered tunnel through which no probe has arrived.
	probeTimeout = 2 * time.Second
)

type tunnelState uint8

const (
	// tunnelProbing is a tunnel whose session still sends on its own connection.
	tunnelProbing tunnelState = iota
	tunnelSending
	// tunnelEnded has sent TunnelEnd. It receives until the other end's TunnelEnd.
	tunnelEnded
)

// route names the owners of a tunnel's trunk. Each may be the tunnel's end on its host, but not both.
type route struct{ localOwner, remoteOwner wire.NodeID }

// tunnel is one end of a tunnel. While it is tunnelSending, it is the session's link.SendQueue.
// Offsets are modulo 2^32, which exceeds the link's limit of a send queue.
type tunnel struct {
	trunks *Trunks
	peer   *link.Peer
	// firstHop is the session with the local owner, or with the remote one if this node is the local owner.
	firstHop *link.Peer
	id       wire.TunnelID
	route    route
	state    tunnelState

	// output[outputStart:] holds the bytes from acknowledgedOffset on, of which inFlightBytes were sent.
	output                     []byte
	outputStart, inFlightBytes int
	acknowledgedOffset         uint32
	// deadline is the running time by which the other end must acknowledge more, or stream.Never.
	deadline time.Duration
	// sentHeartbeatAt identifies the session's last heartbeat that has left in a chunk.
	sentHeartbeatAt time.Duration
	// isUrgent is set if a delivery waits for unsent bytes, and mustSend if even an empty chunk is due.
	isUrgent, mustSend, isListed bool

	// input holds the received bytes of an incomplete frame, or all of them until hasPeerBegun: the
	// frames on the session's own connection come first.
	input        []byte
	hasPeerBegun bool
	// receivedOffset counts the received bytes, of which reportedOffset were acknowledged.
	receivedOffset, reportedOffset uint32

	// isOfferer is set at the end that has chosen the route. The other end has ownerAddress and sends the probes.
	isOfferer bool
	// isRerouted is set if the offerer has ended the tunnel for a better route.
	isRerouted             bool
	ownerAddress           string
	createdAt, nextProbeAt time.Duration
}

// Buffer implements link.SendQueue.
func (t *tunnel) Buffer(sizeHint int) []byte { return slices.Grow(t.output, sizeHint+256) }

// Commit implements link.SendQueue.
func (t *tunnel) Commit(buffer []byte, urgency stream.Urgency) {
	t.output = buffer
	t.isUrgent = t.isUrgent || urgency != stream.Deferred
	t.scheduleFlush()
}

// CountQueuedBytes implements link.SendQueue. Bytes in flight do not count, like those in a socket.
func (t *tunnel) CountQueuedBytes() int { return len(t.output) - t.outputStart - t.inFlightBytes }

func (t *tunnel) scheduleFlush() {
	if !t.isListed {
		t.isListed = true
		t.trunks.unflushed = append(t.trunks.unflushed, t)
	}
}

func (t *tunnel) scheduleEmptyChunk() {
	t.mustSend = true
	t.scheduleFlush()
}

// flush sends what the window allows.
func (t *tunnel) flush() {
	t.isListed = false
	if t.state != tunnelSending {
		return
	}
	for {
		byteCount := min(t.CountQueuedBytes(), windowBytes-t.inFlightBytes, maxChunkBytes)
		if byteCount == 0 && !t.mustSend {
			break
		}
		t.sendBytes(t.firstHop, byteCount)
	}
	t.isUrgent = t.isUrgent && t.CountQueuedBytes() > 0
	t.deadline = min(t.deadline, t.computeDeadline())
}

// sendBytes sends the next byteCount unsent bytes as one chunk.
func (t *tunnel) sendBytes(hop *link.Peer, byteCount int) {
	heartbeatAt := t.peer.GetLastHeartbeatTime()
	sendChunk(hop, &wire.DivertedChunk{
		Destination: t.peer.Info.ID, Owner: t.route.remoteOwner, Tunnel: t.id,
		Offset: t.acknowledgedOffset + uint32(t.inFlightBytes), Acknowledged: t.getDispatchableOffset(),
		IsDeferred: !t.isUrgent && !t.mustSend, HasHeartbeat: heartbeatAt != t.sentHeartbeatAt,
		Data: t.output[t.outputStart+t.inFlightBytes:][:byteCount],
	})
	t.inFlightBytes += byteCount
	if t.CountQueuedBytes() == 0 {
		t.sentHeartbeatAt = heartbeatAt
	}
	t.reportedOffset, t.mustSend = t.getDispatchableOffset(), false
}

// getDispatchableOffset withholds the credit for bytes that wait for TunnelBegin, which bounds input.
func (t *tunnel) getDispatchableOffset() uint32 {
	if !t.hasPeerBegun {
		return 0
	}
	return t.receivedOffset
}

// computeDeadline allows for the longest time that the other end holds an acknowledgment back.
func (t *tunnel) computeDeadline() time.Duration {
	allowance := t.trunks.clock.GetRunningTime() + failover.TunnelAllowance
	switch {
	case t.inFlightBytes == 0:
		return stream.Never
	case t.inFlightBytes <= heartbeatBytes:
		return allowance + t.peer.GetHeartbeatPeriod()
	}
	return allowance + t.peer.GetTickInterval()
}

func (t *tunnel) acknowledge(offset uint32) {
	// An older acknowledgment wraps around to a large count.
	byteCount := offset - t.acknowledgedOffset
	if byteCount == 0 || byteCount > uint32(t.inFlightBytes) {
		return
	}
	t.acknowledgedOffset = offset
	t.inFlightBytes -= int(byteCount)
	t.outputStart += int(byteCount)
	// Each byte is moved at most once on average.
	if 2*t.outputStart >= len(t.output) {
		t.output, t.outputStart = discardPrefix(t.output, t.outputStart), 0
	}
	t.deadline = t.computeDeadline()
	if t.CountQueuedBytes() > 0 {
		t.scheduleFlush()
	}
}

func discardPrefix(buffer []byte, byteCount int) []byte {
	rest := buffer[byteCount:]
	if cap(buffer) > max(maxIdleBufferBytes, 8*len(rest)) {
		return append([]byte(nil), rest...)
	}
	return append(buffer[:0], rest...)
}

// receive handles a chunk that came through the trunk, or else on the session's own connection.
func (t *tunnel) receive(chunk *wire.DivertedChunk, isFromTrunk bool) {
	if isFromTrunk && t.state == tunnelProbing {
		t.begin()
	}
	t.acknowledge(chunk.Acknowledged)
	duplicateBytes := int(int32(t.receivedOffset - chunk.Offset))
	switch {
	case duplicateBytes < 0:
		t.fallBack("an owner dropped a chunk")
	case !t.hasPeerBegun && len(t.input)+len(chunk.Data) > windowBytes:
		t.fallBack("the other end exceeded its credit")
	default:
		t.dispatch(chunk.Data[min(duplicateBytes, len(chunk.Data)):])
	}
}

// dispatch passes the frames that data completes to the session. A frame may be far larger than the
// window, so its bytes are acknowledged on arrival.
func (t *tunnel) dispatch(data []byte) {
	t.receivedOffset += uint32(len(data))
	if !t.hasPeerBegun {
		t.input = append(t.input, data...)
		return
	}
	t.trunks.isDispatching = true
	if len(t.input) == 0 {
		t.input = append(t.input, data[t.peer.HandleDivertedData(data, len(data)):]...)
	} else {
		t.input = append(t.input, data...)
		if consumedBytes := t.peer.HandleDivertedData(t.input, len(data)); consumedBytes > 0 {
			t.input = discardPrefix(t.input, consumedBytes)
		}
	}
	t.trunks.isDispatching = false
	if t.receivedOffset-t.reportedOffset >= promptAcknowledgmentBytes {
		t.scheduleEmptyChunk()
	}
}

// checkComplete returns an error unless the frames in all of the other end's sentOffset bytes were dispatched.
func (t *tunnel) checkComplete(sentOffset uint32) error {
	if t.receivedOffset != sentOffset || len(t.input) > 0 {
		return fmt.Errorf("a tunnel ended at offset %d, but receivedOffset=%d and %d bytes are undispatched", sentOffset, t.receivedOffset, len(t.input))
	}
	return nil
}

// findFirstHop returns nil while the session with the owner is missing, or is no ring where it should be one.
func (t *tunnel) findFirstHop() *link.Peer {
	isOwner := t.route.localOwner == t.trunks.self
	id := t.route.localOwner
	if isOwner {
		id = t.route.remoteOwner
	}
	hop := t.trunks.links.FindPeer(id)
	if hop == nil || hop == t.peer || hop.IsLocal() == isOwner {
		return nil
	}
	return hop
}

func (t *tunnel) begin() {
	t.firstHop = t.findFirstHop()
	if t.firstHop == nil {
		return
	}
	t.state = tunnelSending
	sendControlFrame(t.peer, func(buffer []byte) []byte { return wire.AppendEmptyFrame(buffer, wire.TypeTunnelBegin) })
	t.peer.Divert(t)
	t.scheduleEmptyChunk()
}

// check runs the tunnel's timers.
func (t *tunnel) check() {
	now := t.trunks.clock.GetRunningTime()
	if !t.isOfferer && t.state != tunnelEnded && now >= t.nextProbeAt {
		t.nextProbeAt = now + probeInterval
		t.probe()
	}
	switch {
	case t.state == tunnelProbing && now-t.createdAt > probeTimeout:
		t.end()
	case now-t.trunks.links.GetRoundTripMargin() > t.deadline:
		t.fallBack("no acknowledgment")
	case t.getDispatchableOffset()-t.reportedOffset > heartbeatBytes:
		t.scheduleEmptyChunk()
	}
}

func (t *tunnel) probe() {
	// Gateways link with each other only on demand.
	if t.ownerAddress != "" && t.route.localOwner != t.trunks.self {
		t.trunks.links.Connect(t.route.localOwner, t.ownerAddress)
	}
	if hop := t.findFirstHop(); hop != nil && t.state == tunnelProbing {
		t.mustSend = true
		t.sendBytes(hop, 0)
	}
}

// fallBack ends a tunnel that has failed.
func (t *tunnel) fallBack(cause string) {
	if t.state == tunnelSending {
		t.trunks.statistics.FallbackCount++
		t.trunks.config.Logger.Debug("tunnel failed", "peer", t.peer.Info.Name, "cause", cause, "in_flight_bytes", t.inFlightBytes)
	}
	t.end()
}

// end sends all unacknowledged bytes on the session's own connection, and returns the session to it.
func (t *tunnel) end() {
	if t.state == tunnelEnded {
		return
	}
	t.state, t.inFlightBytes, t.deadline = tunnelEnded, 0, stream.Never
	for t.CountQueuedBytes() > 0 {
		t.sendBytes(t.peer, min(t.CountQueuedBytes(), maxChunkBytes))
	}
	sendControlFrame(t.peer, (&wire.TunnelEnd{Offset: t.acknowledgedOffset + uint32(t.inFlightBytes)}).Append)
	t.output, t.outputStart, t.inFlightBytes = nil, 0, 0
	t.peer.Divert(nil)
}
