package runner

import (
	"context"
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// releaseInterval is well under the 2 s after which Linux reports free pages to a hypervisor.
const releaseInterval = 100 * time.Millisecond

// memoryReserve covers a generous estimate of what the servers and the generators will use. It does not
// depend on the target.
type memoryReserve struct {
	*host.MemoryReserve
	// setupFraction is needed before the traffic starts, and the rest evenly over growthDuration.
	setupFraction  float64
	growthDuration time.Duration
}

// reserveMemory releases the setup's part at once.
func reserveMemory(plan *workload.Plan) (*memoryReserve, error) {
	const (
		serverBytesPerPublish, generatorBytesPerPublish = 1 << 10, 1 << 8
		baseBytes, bytesPerConnection, bytesPerClient   = 256 << 20, 64 << 10, 4 << 10
		// garbageRate is in bytes per connection and second.
		garbageRate, maxGarbageAge = 1 << 10, 2 * time.Minute
	)
	r := &memoryReserve{growthDuration: min(plan.End-plan.Begin, plan.Retention)}
	publisherCount, subscriberCount := plan.CountConnections()
	setupBytes, growthBytes := float64(baseBytes+(publisherCount+subscriberCount)*bytesPerConnection), 0.0
	for _, class := range plan.Classes {
		setupBytes += class.TotalRate*(plan.End-plan.Begin).Seconds()*generatorBytesPerPublish + float64(class.ClientCount*bytesPerClient)
		growthBytes += class.TotalRate * r.growthDuration.Seconds() * serverBytesPerPublish
	}
	// The heaps of the servers and generators grow by their garbage until their first collections.
	growthBytes += float64(publisherCount+subscriberCount) * min(r.growthDuration, maxGarbageAge).Seconds() * garbageRate
	// A repair copies retained messages, and the memory of a killed server is reported as free before that.
	if slices.ContainsFunc(plan.Faults, func(fault *workload.PlannedFault) bool { return fault.Action != workload.ActionDisconnect }) {
		growthBytes *= 2
	}
	for _, group := range plan.Groups {
		setupBytes += float64(group.ClientCount * bytesPerClient)
	}
	var err error
	if r.MemoryReserve, err = host.ReserveMemory(uint64(setupBytes + growthBytes)); err != nil {
		return nil, err
	}
	r.setupFraction = setupBytes / (setupBytes + growthBytes)
	r.Release(r.setupFraction)
	return r, nil
}

// releaseGradually returns once all is released, or when ctx ends. The traffic begins at start.
func (r *memoryReserve) releaseGradually(ctx context.Context, start time.Duration) {
	for elapsed := releaseInterval; elapsed <= r.growthDuration && host.SleepUntil(ctx, start+elapsed-2*releaseInterval) == nil; elapsed += releaseInterval {
		r.Release(r.setupFraction + (1-r.setupFraction)*float64(elapsed)/float64(r.growthDuration))
	}
}
