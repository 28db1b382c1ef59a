package mqtt

import (
	"iter"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// maxConnectBytes admits the largest will and a token, and keeps a connection that has not
// authenticated from holding more.
const maxConnectBytes = 128 << 10

// packetHandler receives the packets of a decoder, which alias the driver's buffer. If a method returns false, the
// packet has to wait: reads pause, whatever ends the wait calls ResumeProposals, and the packet is offered again.
type packetHandler interface {
	handlePacket(request packet.Packet) (isHandled bool, err *packet.Error)
	handleOversizedPublish(oversized *oversizedPublish) (isHandled bool, err *packet.Error)
	// handleSkippedPacket takes the packets at inputSkipped.
	handleSkippedPacket(request packet.Packet)
	// checkDeferral follows the verification of expiredToken.successor.
	checkDeferral(state *expiredToken)
	// closeAfterOutcomes follows the last packet that arrived before the token expired.
	closeAfterOutcomes(cause *packet.Error)
}

// inputSorter may change the order of a decoder's packets.
type inputSorter interface {
	// sortInput precedes each packet. If that has to wait, reads continue.
	sortInput(data []byte) (mustWait bool)
	stopIfExpired()
}

// oversizedPublish is the start of a PUBLISH above the packet size limit, which is never buffered.
type oversizedPublish struct {
	request                packet.Publish
	packetBytes, bodyBytes int
	fault                  *packet.Error
}

type inputState uint8

const (
	inputFlowing inputState = iota
	// inputWaiting has a packet that waits, or reads that are paused.
	inputWaiting
	// inputSkipped follows a close by the gateway. A DISCONNECT may be behind a packet that waits, and the close would
	// drop both. So the socket stays open briefly, and is read only to find that DISCONNECT.
	inputSkipped
)

// decoder splits a connection's input into packets.
//
// Invariants:
//   - Packets take effect in order. Only a PINGREQ (throttle.go) and an overtaken publish (overtaking.go) pass a packet
//     that waits.
//   - It keeps no copy. Input that waits stays in the driver's buffer, which is charged to the client.
type decoder struct {
	client *client
	// throttle is nil until a publish has had to wait.
	throttle *throttle
	// sorter is nil except at the start of a connection.
	sorter inputSorter
	// pipelinedBytes is the unhandled part of the input that arrived before the CONNACK.
	pipelinedBytes int32
	// oversizedBytes is the rest of a refused PUBLISH that has yet to arrive.
	oversizedBytes int32
	state          inputState
	// hasUnhandledInput is set while a packet is incomplete or waits, and hasSkippedData by input since the last check.
	hasUnhandledInput, hasSkippedData bool
	// isWaitWatched is set while a checkWaitingInput is scheduled.
	isWaitWatched bool
}

// setState leaves inputSkipped as it is, since any packet can cause a close.
func (d *decoder) setState(next inputState) {
	if d.state != inputSkipped {
		d.state = next
	}
}

// decode passes the packets of data to handler.
func (d *decoder) decode(data []byte, handler packetHandler) (consumedBytes int) {
	d.setState(inputFlowing)
	if d.client.expiredToken == nil {
		consumedBytes = d.handlePackets(data, handler)
	} else {
		consumedBytes = d.handleArrivedInput(data, handler)
	}
	d.hasUnhandledInput = consumedBytes < len(data) || d.oversizedBytes > 0
	if d.sorter != nil && !d.hasUnhandledInput {
		d.sorter.stopIfExpired()
	}
	if !d.client.CanRead() {
		d.setState(inputWaiting)
	}
	return consumedBytes
}

// mayBePipelined reports whether the current packet may have been sent before the client could read its CONNACK.
func (d *decoder) mayBePipelined() bool { return d.pipelinedBytes > 0 }

// measurePipelinedInput runs before the CONNACK leaves the gateway. It adds what the socket has received while the
// handshake paused it. A gateway without spare memory reads only maxSearchedBytes of that.
func (d *decoder) measurePipelinedInput() {
	if d.mayBePipelined() {
		arrivedBytes := max(len(stream.ReadAhead(d.client.Conn, maxSearchedBytes)), len(d.readBacklog(true)))
		d.pipelinedBytes = max(d.pipelinedBytes, int32(arrivedBytes))
	}
}

// handlePackets stops at a packet that is incomplete or has to wait.
func (d *decoder) handlePackets(data []byte, handler packetHandler) (consumedBytes int) {
	consumedBytes = d.discardOversizedBytes(data)
	for d.client.CanRead() && consumedBytes < len(data) {
		if d.client.move >= moveAwaitsDisconnect && d.isSearchingDisconnect(data[consumedBytes:]) {
			d.setState(inputWaiting)
			break
		}
		if d.sorter != nil && d.sorter.sortInput(data[consumedBytes:]) {
			d.setState(inputWaiting)
			break
		}
		packetBytes, err := d.handleNextPacket(data[consumedBytes:], handler)
		if err != nil {
			d.client.disconnect(err)
		}
		if packetBytes == 0 {
			break
		}
		consumedBytes += packetBytes
		if d.throttle != nil {
			d.throttle.input.discardInput(packetBytes)
		}
		d.pipelinedBytes = max(d.pipelinedBytes-int32(packetBytes), 0)
	}
	return consumedBytes
}

// handleNextPacket returns packetBytes = 0 if the packet is incomplete or has to wait.
func (d *decoder) handleNextPacket(data []byte, handler packetHandler) (packetBytes int, err *packet.Error) {
	limitBytes := d.client.server.maxPacketBytes
	switch {
	case d.client.phase == phaseConnecting:
		d.pipelinedBytes = int32(len(data))
		d.client.PauseProposals()
		return 0, nil
	case d.client.phase != phaseNew:
	case packet.Type(data[0]>>4) != packet.TypeConnect:
		return 0, packet.NewError(packet.ReasonProtocolError,
			"the connection starts with %.16q, expected an MQTT CONNECT", data)
	default:
		limitBytes = maxConnectBytes
	}
	request, packetBytes, err := packet.Split(data, limitBytes)
	isHandled := true
	switch {
	case err != nil && err.Reason == packet.ReasonPacketTooLarge && request.Type == packet.TypePublish:
		oversized := &oversizedPublish{fault: err}
		if oversized.packetBytes, oversized.bodyBytes = oversized.request.DecodePrefix(data); oversized.packetBytes == 0 {
			return 0, nil
		}
		if isHandled, err = handler.handleOversizedPublish(oversized); isHandled && err == nil {
			d.oversizedBytes = int32(oversized.packetBytes)
			packetBytes = d.discardOversizedBytes(data)
		}
	case packetBytes > 0:
		if err = request.CheckFlags(d.client.version); err == nil {
			isHandled, err = handler.handlePacket(request)
		}
	}
	if !isHandled {
		if request.Type == packet.TypePublish {
			d.ensureThrottle().input.recordInput(d.client.server.clock.Now, len(data))
		}
		d.client.PauseProposals()
		return 0, nil
	}
	return packetBytes, err
}

// discardOversizedBytes returns how much of data belongs to an oversized PUBLISH that has been refused.
func (d *decoder) discardOversizedBytes(data []byte) (byteCount int) {
	byteCount = min(len(data), int(d.oversizedBytes))
	d.oversizedBytes -= int32(byteCount)
	return byteCount
}

// splitPackets yields the complete packets at the start of data. An error ends it, and decode reports that later.
func (s *Server) splitPackets(data []byte) iter.Seq[packet.Packet] {
	return func(yield func(packet.Packet) bool) {
		for rest := data; ; {
			request, packetBytes, _ := packet.Split(rest, s.maxPacketBytes)
			if packetBytes == 0 || !yield(request) {
				return
			}
			rest = rest[packetBytes:]
		}
	}
}

const (
	// skipIdleTimeout without input ends inputSkipped. It is within unlinkedReleaseTimeout.
	skipIdleTimeout = 5 * time.Millisecond
	maxSkipDuration = releaseTimeout / 4
	// maxSearchedBytes limits the input that a moving connection buffers behind a publish.
	maxSearchedBytes = 16 << 10
)

// isSearchingDisconnect reports whether a moving connection keeps reading behind a publish at the start of data.
// Its client repeats that publish on another gateway, unless a DISCONNECT follows. This gateway then accepts it.
func (d *decoder) isSearchingDisconnect(data []byte) bool {
	if d.client.phase != phaseConnected || d.client.move == moveFoundDisconnect ||
		packet.Type(data[0]>>4) != packet.TypePublish {
		return false
	}
	for request := range d.client.server.splitPackets(data) {
		if request.Type == packet.TypeDisconnect {
			d.client.move = moveFoundDisconnect
			return false
		}
	}
	return len(data) < maxSearchedBytes
}

// startSkipping takes over the close of the socket.
func (d *decoder) startSkipping(handler packetHandler) {
	d.state = inputSkipped
	d.client.Conn.SetReadPaused(false)
	// A drain waits for the search.
	d.client.server.statistics.ClosingCount++
	d.scheduleSkipCheck(d.client.server.clock.Now+maxSkipDuration, handler)
}

// scheduleSkipCheck closes the socket once no more input arrives, or at deadline.
func (d *decoder) scheduleSkipCheck(deadline time.Duration, handler packetHandler) {
	d.hasSkippedData = false
	d.client.server.schedule(skipIdleTimeout, func() {
		if d.hasSkippedData && d.client.server.clock.Now < deadline {
			d.scheduleSkipCheck(deadline, handler)
		} else {
			d.client.server.schedule(0, func() { d.finishSkipping(handler) })
		}
	})
}

// finishSkipping reads the rest of the input itself, since a busy driver may not have reached it before the timeout.
func (d *decoder) finishSkipping(handler packetHandler) {
	if d.state == inputSkipped {
		d.client.Conn.SetReadPaused(true)
		d.skipPackets(d.readBacklog(true), handler)
	}
	d.client.server.statistics.ClosingCount--
	d.client.Conn.Close()
}

// skipPackets is decode at inputSkipped.
func (d *decoder) skipPackets(data []byte, handler packetHandler) (consumedBytes int) {
	d.hasSkippedData = true
	consumedBytes = d.discardOversizedBytes(data)
	for consumedBytes < len(data) {
		request, packetBytes, err := packet.Split(data[consumedBytes:], d.client.server.maxPacketBytes)
		if packetBytes == 0 && err == nil {
			break
		}
		consumedBytes += packetBytes
		if err == nil {
			err = request.CheckFlags(d.client.version)
		}
		if err == nil {
			handler.handleSkippedPacket(request)
		}
		if err != nil || request.Type == packet.TypeDisconnect {
			d.state = inputFlowing
			return len(data)
		}
	}
	return consumedBytes
}
