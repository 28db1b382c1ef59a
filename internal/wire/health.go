package wire

// HealthReport is the end of a Heartbeat: how its sender sees the cluster.
type HealthReport struct {
	// IsReceiverSlow is set if the sender's round trip to the receiver's machine stays above SlowRoundTripMillis,
	// and IsReceiverOutlier if it stays far above.
	IsReceiverSlow, IsReceiverOutlier bool
	// SlowMachineHash is 0, or the hash of the slowest machine that the sender finds slow. IsSlowMachineConfirmed is
	// set if no single pause explains that.
	SlowMachineHash        uint32
	IsSlowMachineConfirmed bool
	// CommonRoundTripMillis is the round trip that most of the sender's other machines reach.
	SlowRoundTripMillis, CommonRoundTripMillis uint16
	// Goodput is the sender's rate of acknowledged publishes per second. IsThrottled is set if its clients wait for
	// admission, and IsClusterOverloaded if the cause is the cluster's demand and not a fault.
	Goodput                          uint32
	IsThrottled, IsClusterOverloaded bool
	// PausedMillis and PreemptedMillis are decaying sums of the sender's long and short times without a CPU.
	PausedMillis, PreemptedMillis uint16
	// ExcusedSilenceMillis is the receiver's silence, if the sender tolerates it only because of congestion.
	ExcusedSilenceMillis uint16
	// ResponsiveBrokerCount is the number of brokers that are not silent for the sender, itself included.
	ResponsiveBrokerCount uint16
	// MedianRoundTripMillis is the median of the sender's current round trips to other machines.
	MedianRoundTripMillis uint16
	// IsLoopFull is set if the sender's event loop has little spare time. AreOtherGatewaysFull is set if that holds for
	// at least half of the gateways that the sender knows, apart from the receiver.
	IsLoopFull, AreOtherGatewaysFull bool
	// IsLoopBusy is set if the sender is a gateway without the spare time for further clients. AreOtherGatewaysUnderused
	// is set for a full gateway, if a quarter or more of the gateways that could take its clients are not busy.
	// All four flags need Version7. They are optional in the Heartbeat, so an idle cluster sends none.
	IsLoopBusy, AreOtherGatewaysUnderused bool
}

func (h *HealthReport) hasLoadFlags() bool {
	return h.IsLoopFull || h.AreOtherGatewaysFull || h.IsLoopBusy || h.AreOtherGatewaysUnderused
}

// appendLoadFlags appends one byte for the sender, and one for the other gateways.
func (h *HealthReport) appendLoadFlags(buffer []byte) []byte {
	return append(buffer,
		packFlags(h.IsLoopFull, h.IsLoopBusy), packFlags(h.AreOtherGatewaysFull, h.AreOtherGatewaysUnderused))
}

func (h *HealthReport) setLoadFlags(ownBits, otherBits uint8) {
	h.IsLoopFull, h.IsLoopBusy = ownBits&1 != 0, ownBits&2 != 0
	h.AreOtherGatewaysFull, h.AreOtherGatewaysUnderused = otherBits&1 != 0, otherBits&2 != 0
}

func packFlags(first, second bool) (bits uint8) {
	if first {
		bits |= 1
	}
	if second {
		bits |= 2
	}
	return bits
}

func (h *HealthReport) append(buffer []byte) []byte {
	buffer = AppendBool(AppendBool(AppendBool(buffer, h.IsReceiverSlow), h.IsReceiverOutlier), h.IsSlowMachineConfirmed)
	buffer = AppendUint16(AppendUint16(buffer, h.SlowRoundTripMillis), h.CommonRoundTripMillis)
	buffer = AppendBool(AppendBool(AppendUint32(buffer, h.Goodput), h.IsThrottled), h.IsClusterOverloaded)
	buffer = AppendUint16(AppendUint16(buffer, h.PausedMillis), h.PreemptedMillis)
	buffer = AppendUint16(AppendUint16(buffer, h.ExcusedSilenceMillis), h.ResponsiveBrokerCount)
	return AppendUint32(AppendUint16(buffer, h.MedianRoundTripMillis), h.SlowMachineHash)
}

func (h *HealthReport) read(r *Reader) {
	h.IsReceiverSlow, h.IsReceiverOutlier, h.IsSlowMachineConfirmed = r.ReadBool(), r.ReadBool(), r.ReadBool()
	h.SlowRoundTripMillis, h.CommonRoundTripMillis = r.ReadUint16(), r.ReadUint16()
	h.Goodput, h.IsThrottled, h.IsClusterOverloaded = r.ReadUint32(), r.ReadBool(), r.ReadBool()
	h.PausedMillis, h.PreemptedMillis = r.ReadUint16(), r.ReadUint16()
	h.ExcusedSilenceMillis, h.ResponsiveBrokerCount = r.ReadUint16(), r.ReadUint16()
	h.MedianRoundTripMillis, h.SlowMachineHash = r.ReadUint16(), r.ReadUint32()
}
