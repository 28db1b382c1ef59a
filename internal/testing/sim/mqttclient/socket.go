package mqttclient

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// Break is a way in which a client loses its connection.
type Break string

// The breaks.
const (
	// BreakClose sends a FIN after all written bytes.
	BreakClose Break = "close"
	// BreakReset loses some bytes in transit, and resets the connection.
	BreakReset Break = "reset"
	// BreakVanish sends nothing more, not even TCP's acknowledgments, as a phone without a network does.
	BreakVanish Break = "vanish"
	// BreakAbandon keeps the connection alive and ignores it, as a second device with the same client ID would.
	BreakAbandon Break = "abandon"
	// BreakStallOutput and BreakStallInput hold one direction's bytes for seconds. The client gives up and closes.
	BreakStallOutput Break = "stall-output"
	BreakStallInput  Break = "stall-input"
)

// AllBreaks lists each Break.
var AllBreaks = []Break{BreakClose, BreakReset, BreakVanish, BreakAbandon, BreakStallOutput, BreakStallInput}

const (
	maxStallDuration = 3 * time.Second
	// lingerTimeout is how long a client waits for the server to close a connection. A gateway may take 5 s.
	lingerTimeout = 6 * time.Second
	// stallRecoveryDelay bounds the time that simnet takes to retransmit after a stall.
	stallRecoveryDelay = 50 * time.Millisecond
	// noLimit is the value of an inactive byte limit.
	noLimit = 1 << 62
)

// socket is one connection, in a process of its own so that a break affects no other. It writes the connection's
// record, and reads all that arrives so that the record has it.
type socket struct {
	client  *Client
	record  *mqttmodel.Connection
	process *simnet.Process
	codec   codec
	// conn is nil during the dial.
	conn stream.Conn
	// output and end wait for the process's next iteration. end is nil until the socket is to be closed.
	output []byte
	end    func()
	// pendingBreak strikes once sendLimit more bytes are sent, or receiveLimit more are received.
	pendingBreak            Break
	sendLimit, receiveLimit int
	// hasPartialPacket means that the output ends within a packet.
	hasPartialPacket bool
}

func (c *Client) dial(gateway string) *socket {
	address := fmt.Sprintf("%s/%d", c.ID, len(c.record.Connections))
	s := &socket{
		client: c, record: mqttmodel.NewConnection(gateway, c.World.Now()), process: c.World.StartProcess(address),
		codec: codec{Options: &c.Options, receivedAliases: map[uint16]string{}}, sendLimit: noLimit, receiveLimit: noLimit,
	}
	c.record.Connections = append(c.record.Connections, s.record)
	s.process.Machine = s
	s.process.DialMQTT(gateway, func(conn stream.Conn) stream.Handler {
		if s.conn = conn; s.isCurrent() {
			c.handleOpen()
		}
		return s
	}, s.HandleClose)
	return s
}

// isCurrent reports whether the client still uses the socket.
func (s *socket) isCurrent() bool { return s.client.socket == s }

func (s *socket) isOpen() bool {
	return s.record.ClosedAt == mqttmodel.Never && s.record.ClosedByServerAt == mqttmodel.Never
}

func (s *socket) log(format string, arguments ...any) {
	if log := s.client.Log; log != nil {
		log(s.process.Address, fmt.Sprintf(format, arguments...))
	}
}

func (s *socket) addTransfer(direction mqttmodel.Direction, packet *mqttmodel.Packet) {
	transfer := mqttmodel.Transfer{Time: s.client.World.Now(), Direction: direction, Packet: packet}
	s.record.Transfers = append(s.record.Transfers, transfer)
	s.log("%s %v", direction, packet)
}

// send may break the connection within the packet.
func (s *socket) send(packet *mqttmodel.Packet) {
	if !s.isOpen() || s.hasPartialPacket {
		return
	}
	encoded, err := s.codec.encode(*packet)
	if err != nil {
		invariant.Panicf("%s cannot encode %v: %v", s.process.Address, packet, err)
	}
	s.sendLimit -= len(encoded)
	isStall := s.pendingBreak == BreakStallOutput || s.pendingBreak == BreakStallInput
	if s.hasPartialPacket = s.sendLimit < 0 && !isStall; s.hasPartialPacket {
		encoded = encoded[:len(encoded)+s.sendLimit]
	} else {
		s.addTransfer(mqttmodel.Sent, packet)
	}
	s.output = append(s.output, encoded...)
	s.process.Call(func() {})
	if s.sendLimit <= 0 {
		s.applyBreak(s.pendingBreak)
	}
}

// Poll implements stream.Machine.
func (s *socket) Poll() time.Duration {
	if s.conn == nil {
		return stream.Never
	}
	if len(s.output) > 0 {
		s.conn.Commit(append(s.conn.Buffer(len(s.output)), s.output...), stream.Immediate)
		s.output = nil
	}
	if s.end != nil {
		// That follows the writes of this iteration, and precedes the arrival of further bytes.
		s.client.World.Schedule(0, s.end)
		s.end = nil
	}
	return stream.Never
}

// HandleData implements stream.Handler.
func (s *socket) HandleData(data []byte) (consumedBytes int) {
	for {
		packetBytes := countPacketBytes(data[consumedBytes:])
		if packetBytes == 0 {
			return consumedBytes
		}
		packet, err := s.codec.decode(data[consumedBytes : consumedBytes+packetBytes])
		if err != nil {
			invariant.Panicf("%s has received an invalid packet: %v", s.process.Address, err)
		}
		consumedBytes += packetBytes
		if s.receiveLimit -= packetBytes; s.receiveLimit < 0 {
			s.applyBreak(s.pendingBreak)
		}
		if s.isCurrent() {
			s.addTransfer(mqttmodel.Received, packet)
			s.client.handlePacket(packet)
		} else {
			s.addTransfer(mqttmodel.Discarded, packet)
		}
	}
}

// HandleDrain implements stream.Handler.
func (s *socket) HandleDrain() {}

// HandleClose implements stream.Handler.
func (s *socket) HandleClose(err error) {
	if err != nil {
		s.log("closed by %s: %v", s.record.Gateway, err)
		s.record.ClosedByServerAt = s.client.World.Now()
		s.client.leave(s)
	}
}

// applyBreak has no effect on a socket that the client has left.
func (s *socket) applyBreak(kind Break) {
	s.sendLimit, s.receiveLimit = noLimit, noLimit
	if !s.isCurrent() {
		return
	}
	s.log("break %s", kind)
	if kind != BreakClose {
		s.record.BrokenAt = min(s.record.BrokenAt, s.client.World.Now())
	}
	switch kind {
	case BreakStallOutput:
		s.stall(s.process.Address, s.record.Gateway)
		return
	case BreakStallInput:
		s.stall(s.record.Gateway, s.process.Address)
		return
	case BreakClose:
		s.finish(true, func() { s.conn.Close() })
	case BreakReset:
		s.finish(true, s.process.Kill)
	case BreakVanish:
		s.finish(false, s.process.PowerOff)
	case BreakAbandon:
		// A packet would claim that the CONNACK has been read.
		s.keepAlive(s.client.World.Now()+lingerTimeout, s.client.phase == phaseConnected)
	}
	s.client.leave(s)
}

// finish ends the socket with end, which sends a FIN or a reset if sendsEnd.
func (s *socket) finish(sendsEnd bool, end func()) {
	s.record.ClosedAt, s.record.HasSentEnd = s.client.World.Now(), sendsEnd
	s.end = end
	s.process.Call(func() {})
}

func (s *socket) stall(from, to string) {
	world := s.client.World
	duration := world.DrawDuration(maxStallDuration)
	world.Block(from, to)
	world.Schedule(duration, func() { world.Unblock(from, to) })
	world.Schedule(world.DrawDuration(duration), func() { s.applyBreak(BreakClose) })
	s.record.StalledUntil = max(s.record.StalledUntil, world.Now()+duration+stallRecoveryDelay)
}

// keepAlive closes an abandoned socket at deadline.
func (s *socket) keepAlive(deadline time.Duration, sendsPings bool) {
	s.client.World.Schedule(min(s.client.KeepAlive/2, lingerTimeout), func() {
		switch {
		case !s.isOpen():
		case s.client.World.Now() >= deadline:
			s.finish(true, func() { s.conn.Close() })
		default:
			if sendsPings {
				s.send(&mqttmodel.Packet{Type: mqttmodel.Pingreq})
			}
			s.keepAlive(deadline, sendsPings)
		}
	})
}
