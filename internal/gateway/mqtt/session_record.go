package mqtt

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// The first byte of a session record is its format. A record of an unknown format is no session.
	version6SessionFormat = 6
	// extendedSessionFormat lacks the fields that are marked as version 6 (session_record_v5.go).
	extendedSessionFormat = 5
	// sessionFormat is only read: a record from before the finalization at peer protocol 5 lasts until its session
	// expires. It lacks the fields that sessionRecord and receipt mark as extended.
	sessionFormat = 4
	// earlierSessionFormat is only read: a record that was written before the cluster was finalized at peer
	// protocol 3 lasts until its session expires. It has no isWillImmediate and the unused field after it,
	// subscription.arrivedUntil or QoS 2.
	earlierSessionFormat = 3
	// maxSavedSubscriptionBytes limits the subscriptions of a persistent session, which each save writes.
	maxSavedSubscriptionBytes = 512 << 10
)

// sessionRecord is the replicated state of a session.
type sessionRecord struct {
	// isExtended is false for a record that was read in an earlier format. isVersion6 selects version6SessionFormat.
	isExtended, isVersion6 bool
	// owner is the token of the connection on ownerNode, or 0 once that has closed.
	owner     uint64
	ownerNode wire.NodeID
	// lastCounter is in the range of counters of the latest connection.
	producer, lastCounter uint64
	// nextCounterKey (version 6) is for the counters that the client chooses (counter_sequence.go).
	nextCounterKey uint64
	// connectionAge (extended) is the age of that connection at the write. An earlier one may publish for
	// fenceDuration (extended) after the write.
	connectionAge, fenceDuration time.Duration
	// openedAt (extended) is an upper bound of a broker's clock at the start of that connection, or zero.
	openedAt clockReading
	// expiry (extended) is set if the session ends before its record: it counts from the write.
	expiry time.Duration
	// writtenAtUnixMicro (extended) is the writer's wall clock. With a provisional cursor, it is getCursorTime, and
	// clockReadings has lower bounds at the write.
	writtenAtUnixMicro int64
	clockReadings      []clockReading
	// timestampLeadMicro (version 6) is the window's value. It refers to the cluster time of clusterEpoch (version 6).
	timestampLeadMicro, clusterEpoch int64
	// earlierWills (extended) are the wills that the latest connection may not have settled.
	earlierWills []willReference
	// predecessors (version 6) are the late publishes that the next connection's must follow (late_order.go).
	predecessors []predecessor
	// willToken is 0 if no will is pending.
	willToken uint64
	willShard wire.ShardID
	// The next connection publishes the will if isWillImmediate, or if isWillDelayed and it ends the session.
	// Otherwise it cancels the will.
	isWillImmediate, isWillDelayed bool

	// isUnconfirmed and needsSubscribe (extended) are isPending and needsSubscribe of the session's confirmation.
	// With both and a subscription, the session has ended and has yet to deliver its backlog.
	isUnconfirmed, needsSubscribe bool
	receipts                      []*receipt

	// lastPooledID is in the latest connection's block of packet identifiers.
	lastPooledID uint16

	// The other fields are set only if isResumable.
	isResumable        bool
	packetIDs          []savedPacketID
	sentUntilUnixMicro int64
	// isSentUntilEstimated is in a field that is 0 in sessionFormat.
	isSentUntilEstimated bool
	subscriptions        []*subscription
	// pendingEntries (version 6) follow subscriptions.
	pendingEntries []*entry
	// paddingBytes is only written (session_capacity.go). Before version 6, that needs a subscription.
	paddingBytes int

	// These are terms of a write, and are not encoded. subscriptionBytes is subscriptionSet.savedBytes, and
	// exactlyOnceWindow is the client's limit of unreleased deliveries.
	timeToLive        time.Duration
	subscriptionBytes int32
	exactlyOnceWindow int
}

// hasSubscriptions includes those that are pending.
func (r *sessionRecord) hasSubscriptions() bool {
	return len(r.subscriptions)+len(r.pendingEntries) > 0
}

// countSavedBytes returns the encoded size of a subscription.
func countSavedBytes(filterText string, cursorCount int) int32 {
	return int32(14 + len(filterText) + 16*cursorCount)
}

// encodeIn overwrites buffer, or replaces it if it is too small.
func (r *sessionRecord) encodeIn(buffer []byte) []byte {
	listBytes := len(r.receipts)*savedReceiptBytes + len(r.packetIDs)*(savedPacketIDBytes+savedSourceBytes)
	buffer = slices.Grow(buffer[:0], 256+int(r.subscriptionBytes)+16*len(r.subscriptions)+listBytes+r.paddingBytes)
	if r.isVersion6 {
		buffer = appendPendingEntries(r.appendPadding(append(buffer, version6SessionFormat)), r.pendingEntries)
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(r.timestampLeadMicro)), uint64(r.clusterEpoch))
		buffer = wire.AppendUint64(buffer, r.nextCounterKey)
	} else {
		buffer = append(buffer, extendedSessionFormat)
	}
	buffer = r.appendExtension(buffer)
	buffer = wire.AppendBool(buffer, r.isWillImmediate)
	buffer = append(wire.AppendBool(buffer, r.isSentUntilEstimated), make([]byte, 7)...)
	for _, field := range [...]uint64{r.owner, uint64(r.ownerNode), r.producer, r.lastCounter, r.willToken} {
		buffer = wire.AppendUint64(buffer, field)
	}
	buffer = wire.AppendBool(wire.AppendUint16(buffer, uint16(r.willShard)), r.isWillDelayed)
	buffer = wire.AppendUint64(wire.AppendUint16(wire.AppendBool(buffer, r.isResumable), r.lastPooledID),
		uint64(r.sentUntilUnixMicro))
	buffer = wire.AppendUint16(buffer, uint16(len(r.packetIDs)))
	for _, saved := range r.packetIDs {
		buffer = wire.AppendUint16(wire.AppendUint64(buffer, uint64(saved.key)), saved.packetID)
		buffer = append(buffer, byte(saved.stage))
	}
	buffer = r.appendDeliveryExtension(buffer)
	buffer = wire.AppendUint32(buffer, uint32(len(r.subscriptions)))
	for _, saved := range r.subscriptions {
		buffer = wire.AppendUint32(append(wire.AppendBytes16(buffer, saved.filter), byte(saved.options)), saved.identifier)
		buffer = wire.AppendUint32(wire.AppendBool(wire.AppendUint16(buffer, saved.idBase), saved.lacksRetained),
			uint32(len(saved.cursors)))
		for _, cursor := range saved.cursors {
			buffer = wire.AppendPosition(buffer, cursor)
		}
		if r.isVersion6 {
			buffer = wire.AppendBool(wire.AppendBool(buffer, saved.isInHashOrder), saved.isLatestRequested)
		}
		buffer = wire.AppendBytes32(buffer, saved.retainedProgress.encodeLastTopics())
		arrivedTopics := saved.retainedProgress.encodeArrivedTopics()
		buffer = saved.appendOmittedMessages(wire.AppendBytes32(buffer, arrivedTopics))
		buffer = saved.gapReceipts.appendAsArrivals(wire.AppendUint32(buffer,
			uint32(len(saved.gapReceipts)+len(saved.acknowledgedEnds)+len(saved.arrivedUntil))))
		buffer = saved.appendAcknowledgedEnds(buffer)
		if len(saved.arrivedUntil) == 0 {
			continue // Sorting allocates even for no key.
		}
		for _, cursorIndex := range slices.Sorted(maps.Keys(saved.arrivedUntil)) {
			buffer = wire.AppendPosition(wire.AppendUint16(buffer, uint16(cursorIndex)), saved.arrivedUntil[cursorIndex])
		}
	}
	for _, saved := range r.receipts {
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint16(buffer, saved.packetID), saved.counter),
			uint64(saved.unixMicro))
		buffer = wire.AppendBool(buffer, saved.isPublished)
		buffer = wire.AppendPosition(wire.AppendUint64(buffer, saved.digest), saved.position)
		buffer = wire.AppendUint64(wire.AppendBool(append(buffer, byte(saved.refusal)), saved.isInherited), saved.topicHash)
		if r.isVersion6 {
			buffer = wire.AppendUint16(buffer, uint16(saved.shard))
		}
	}
	return buffer
}

// appendExtension appends the fields with which extendedSessionFormat starts.
func (r *sessionRecord) appendExtension(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(buffer, r.isUnconfirmed), r.needsSubscribe)
	for _, duration := range [...]time.Duration{r.connectionAge, r.fenceDuration, r.expiry} {
		buffer = wire.AppendUint64(buffer, uint64(duration))
	}
	buffer = append(wire.AppendUint64(buffer, uint64(r.writtenAtUnixMicro)), byte(len(r.earlierWills)))
	for _, earlier := range r.earlierWills {
		buffer = earlier.append(buffer)
	}
	buffer = append(buffer, byte(len(r.clockReadings)))
	for _, reading := range r.clockReadings {
		buffer = reading.append(buffer)
	}
	return r.openedAt.append(buffer)
}

func (r *sessionRecord) readExtension(reader *wire.Reader) {
	r.isExtended, r.isUnconfirmed, r.needsSubscribe = true, reader.ReadBool(), reader.ReadBool()
	r.connectionAge, r.fenceDuration = time.Duration(reader.ReadUint64()), time.Duration(reader.ReadUint64())
	r.expiry = time.Duration(reader.ReadUint64())
	r.writtenAtUnixMicro = int64(reader.ReadUint64())
	for range reader.ReadUint8() {
		r.earlierWills = append(r.earlierWills, readWillReference(reader))
	}
	for range reader.ReadUint8() {
		r.clockReadings = append(r.clockReadings, readClockReading(reader))
	}
	r.openedAt = readClockReading(reader)
}

func (r clockReading) append(buffer []byte) []byte {
	return wire.AppendUint64(wire.AppendUint64(buffer, uint64(r.node)), uint64(r.clock))
}

func readClockReading(reader *wire.Reader) clockReading {
	return clockReading{node: wire.NodeID(reader.ReadUint64()), clock: time.Duration(reader.ReadUint64())}
}

// flagPrecedesSubscribe shares the byte that says whether a savedPacketID has a source.
const flagPrecedesSubscribe = 2

// appendDeliveryExtension appends the fields that follow packetIDs in extendedSessionFormat.
func (r *sessionRecord) appendDeliveryExtension(buffer []byte) []byte {
	for _, saved := range r.packetIDs {
		buffer = wire.AppendBool(append(buffer, saved.repetitionCount), saved.source != nil)
		if saved.source != nil && saved.precedesSubscribe {
			buffer[len(buffer)-1] |= flagPrecedesSubscribe
		}
		if source := saved.source; source != nil {
			buffer = wire.AppendPosition(wire.AppendUint64(wire.AppendUint64(buffer, source.filterHash), source.topicHash),
				source.position)
		}
	}
	return buffer
}

func (r *sessionRecord) readDeliveryExtension(reader *wire.Reader) {
	for index := range r.packetIDs {
		r.packetIDs[index].repetitionCount = reader.ReadUint8()
		if flags := reader.ReadUint8(); flags != 0 {
			r.packetIDs[index].precedesSubscribe = flags&flagPrecedesSubscribe != 0
			r.packetIDs[index].source = &deliverySource{
				filterHash: reader.ReadUint64(), topicHash: reader.ReadUint64(), position: reader.ReadPosition(),
			}
		}
	}
}

// decodeSessionRecord returns nil unless value is a record of a known format.
func decodeSessionRecord(value []byte) *sessionRecord {
	r := wire.NewReader(value)
	record := new(sessionRecord)
	format := r.ReadUint8()
	switch format {
	case version6SessionFormat:
		record.predecessors = readPredecessors(r.ReadBytes32())
		record.isVersion6, record.pendingEntries = true, readPendingEntries(&r)
		record.timestampLeadMicro, record.clusterEpoch = int64(r.ReadUint64()), int64(r.ReadUint64())
		record.nextCounterKey = r.ReadUint64()
		fallthrough
	case extendedSessionFormat:
		record.readExtension(&r)
		fallthrough
	case sessionFormat:
		record.isWillImmediate, record.isSentUntilEstimated = r.ReadBool(), r.ReadUint64() != 0 && record.isExtended
	case earlierSessionFormat:
	default:
		return nil
	}
	record.owner, record.ownerNode = r.ReadUint64(), wire.NodeID(r.ReadUint64())
	record.producer, record.lastCounter = r.ReadUint64(), r.ReadUint64()
	record.willToken, record.willShard, record.isWillDelayed = r.ReadUint64(), wire.ShardID(r.ReadUint16()), r.ReadBool()
	record.isResumable, record.lastPooledID = r.ReadBool(), r.ReadUint16()
	record.sentUntilUnixMicro = int64(r.ReadUint64())
	for range r.ReadUint16() {
		saved := savedPacketID{key: deliveryKey(r.ReadUint64()), packetID: r.ReadUint16()}
		if format >= sessionFormat {
			saved.stage = deliveryStage(r.ReadUint8())
		}
		record.packetIDs = append(record.packetIDs, saved)
	}
	if record.isExtended {
		record.readDeliveryExtension(&r)
	}
	for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
		saved := &subscription{
			filter: r.ReadString(), options: packet.Options(r.ReadUint8()), identifier: r.ReadUint32(),
			idBase: r.ReadUint16(), lacksRetained: r.ReadBool(),
		}
		for cursorCount := r.ReadUint32(); cursorCount > 0 && r.HasMore(); cursorCount-- {
			saved.cursors = append(saved.cursors, r.ReadPosition())
		}
		if record.isVersion6 {
			saved.isInHashOrder, saved.isLatestRequested = r.ReadBool(), r.ReadBool()
		}
		if record.isExtended {
			saved.retainedProgress = decodeRetainedProgress(r.ReadBytes32(), r.ReadBytes32())
			saved.readOmittedMessages(&r)
		}
		if format >= sessionFormat {
			for arrivalCount := r.ReadUint32(); arrivalCount > 0 && r.HasMore(); arrivalCount-- {
				index, value := wire.ShardID(r.ReadUint16()), r.ReadPosition()
				if !saved.decodeAcknowledgedEnd(index, value) && !saved.gapReceipts.decodeArrival(index, value) {
					saved.setArrivedUntil(index, value)
				}
			}
		} else {
			saved.options = saved.options.LimitQoS(1) // This format has the requested QoS, and not the granted one.
		}
		record.subscriptions = append(record.subscriptions, saved)
	}
	for r.HasMore() {
		saved := &receipt{
			packetID: r.ReadUint16(), counter: r.ReadUint64(), unixMicro: int64(r.ReadUint64()), isPublished: r.ReadBool(),
		}
		if record.isExtended {
			saved.digest, saved.position, saved.refusal = r.ReadUint64(), r.ReadPosition(), packet.Reason(r.ReadUint8())
			saved.isInherited, saved.topicHash = r.ReadBool(), r.ReadUint64()
			saved.isOrphaned = saved.isInherited
		}
		if record.isVersion6 {
			saved.shard = wire.ShardID(r.ReadUint16())
		}
		record.receipts = append(record.receipts, saved)
	}
	if r.Finish("session record") != nil {
		return nil
	}
	return record
}
