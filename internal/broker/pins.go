package broker

import (
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// The pins of filters may take 1/pinMemoryDivisor of the memory limit, in equal parts per replica.
	pinMemoryDivisor = 8
	// While the clients' part of the memory is nearly full, they grow only up to 1/scarcePinMemoryDivisor. That fits into
	// the reserve, so a pin is never refused.
	scarcePinMemoryDivisor = 64
)

// limitPins lets the leader decide by its local memory, although every replica must add the same pins.
func (s *shard) limitPins(command wire.PinFiltersCommand) {
	b, divisor := s.broker, int64(pinMemoryDivisor)
	if !s.findFullestPool().AdmitsAnyone(0) {
		divisor = scarcePinMemoryDivisor
	}
	command.SetLimit(int(s.findSmallestMemoryLimit() / divisor / int64(b.statistics.ReplicaCount) / topic.PinBytes))
}
