package stream

// BufferOwner is a Handler that accounts for the memory of its connection's send queue and unconsumed bytes.
type BufferOwner interface {
	// ChargeBuffers reports a change of that memory, which is negative for a release. heldBytes counts a
	// shared payload for each connection that refers to it, and allocatedBytes only once among them all.
	//
	// The driver calls it from inside Conn methods too, so it must not call the driver. Everything is
	// released before HandleClose.
	ChargeBuffers(heldBytes, allocatedBytes int)
}

// MinSharedPayloadBytes is the size from which sharing a payload saves more than its bookkeeping costs.
const MinSharedPayloadBytes = 8 << 10

// PayloadSharer is a Conn whose driver keeps one copy of equal payloads for all its send queues.
type PayloadSharer interface {
	// CommitShared queues header and then payload, as Commit does. It retains neither slice.
	CommitShared(header, payload []byte, urgency Urgency)
}

// CountHandshakeBytes returns the memory that conn keeps until its close because its handshake was unusually large.
func CountHandshakeBytes(conn Conn) int {
	if reporter, canReport := conn.(interface{ CountHandshakeBytes() int }); canReport {
		return reporter.CountHandshakeBytes()
	}
	return 0
}
