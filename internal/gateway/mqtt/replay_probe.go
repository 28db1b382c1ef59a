package mqtt

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// An idle client looks like one whose link has stalled before the last answer of its replay (late_retry.go). A probe
// tells them apart: it is a PUBREL for an unused identifier, which a client answers in order (MQTT-4.3.3-11).
//
// The first probe follows the answers to all publishes. Its PUBCOMP can precede the client's queue within one turn of
// its event loop, so a second probe follows that PUBCOMP. The identifiers derive from memberLimits.answerCount, so a
// further answer makes both obsolete. They are outside the pool, but a topic's range has them, so a probe waits while a
// delivery has its identifier.
// Nothing waits for a probe, and the replay of a client that ignores it ends at a later packet.

// replayState is replayNone unless the client's last publish belongs to an earlier connection.
type replayState uint8

const (
	replayNone replayState = iota
	// replayWithoutDuplicate gets no probe: rumqttc never sets the DUP flag, and closes its connection at one.
	replayWithoutDuplicate
	replayWithDuplicate
	// replayConfirmed follows the PUBCOMP of the second probe, and a close then gives up no message. If the library's
	// store was only slow, its next publish continues the same replay.
	replayConfirmed
)

func (l *memberLimits) computeFirstProbeID() uint16 {
	return pooledIDCount + 1 + 2*uint16(l.answerCount)
}

// probeReplay implements publishCloser.
func (c *connection) probeReplay() {
	for member := range c.subscriptions.listSharedMembers {
		if member.replayCount > 0 {
			c.outbox.sendProbe(c.client.memberLimits.computeFirstProbeID())
			return
		}
	}
}

func (o *outbox) sendProbe(packetID uint16) {
	if !o.window.isInFlight(packetID) {
		o.client.sendAnswer(&packet.Answer{Type: packet.TypePubrel, PacketID: packetID}, "", stream.Normal)
	}
}

// restartSkippedProbes follows the last answer to a delivery with freedID, for which sendProbe may have skipped one.
func (o *outbox) restartSkippedProbes(freedID uint16) {
	if firstID := o.client.memberLimits.computeFirstProbeID(); freedID == firstID || freedID == firstID+1 {
		o.sendProbe(firstID)
	}
}

// handleProbeAnswer takes a PUBCOMP that no delivery awaits, while no publish of the client awaits its answer.
func (o *outbox) handleProbeAnswer(packetID uint16) {
	limits := &o.client.memberLimits
	switch firstID := limits.computeFirstProbeID(); {
	case limits.replay != replayWithDuplicate:
	case packetID == firstID:
		o.sendProbe(firstID + 1)
	case packetID == firstID+1:
		limits.replay = replayConfirmed
	}
}
