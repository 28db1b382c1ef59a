package generator

import (
	"runtime"
	"runtime/debug"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// baseGarbageBytes covers what estimateGarbage leaves out, such as a log that outgrows its estimate.
	baseGarbageBytes   = 128 << 20
	payloadSampleCount = 1000
)

// estimateGarbage returns about how many bytes this process, and the average process, will allocate from the start to the drain.
func (g *Generator) estimateGarbage() (ownBytes, meanBytes float64) {
	cost, seconds := g.config.Target.EstimateGarbage(), (g.plan.End - g.plan.Begin).Seconds()
	var totalBytes float64
	publishBytes, groupBytes := make([]float64, len(g.plan.Classes)), make([]float64, len(g.plan.Groups))
	for _, class := range g.plan.Classes {
		publishBytes[class.Index] = cost.PublishBytes + cost.PublishCopyCount*g.estimatePayloadBytes(class)
		totalBytes += seconds * class.TotalRate * publishBytes[class.Index]
	}
	for _, group := range g.plan.Groups {
		deliveryBytes := cost.DeliveryBytes + cost.DeliveryCopyCount*g.estimatePayloadBytes(group.Class)
		groupBytes[group.Index] = seconds * (group.DeliveryRate*deliveryBytes + group.ChurnRate*cost.SubscribeBytes + group.ReconnectRate*cost.ConnectBytes)
		totalBytes += groupBytes[group.Index]
	}
	for _, p := range g.publishers {
		ownBytes += seconds * p.getRate() * publishBytes[p.class.Index]
	}
	for _, gr := range g.groups {
		ownBytes += groupBytes[gr.Index] * float64(len(gr.subscribers)+len(gr.members)) / float64(gr.ClientCount)
	}
	return baseGarbageBytes + ownBytes, baseGarbageBytes + totalBytes/float64(g.config.Layout.CountProcesses())
}

func (g *Generator) estimatePayloadBytes(class *workload.Class) float64 {
	random, totalBytes := g.plan.NewRandom(workload.PurposePayload, class.Index, 0), 0
	for range payloadSampleCount {
		totalBytes += class.PayloadBytes.DrawInteger(&random)
	}
	return float64(totalBytes) / payloadSampleCount
}

// suspendCollector keeps the garbage collector from running until the process has allocated limitBytes more.
// With one thread, a collection delays messages by tens of milliseconds, which would count against the
// product whose client library allocates most. expectedBytes are made resident in advance, since a page fault
// can stall a virtual machine for 5 ms.
func suspendCollector(expectedBytes, limitBytes uint64) {
	debug.SetGCPercent(-1)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	debug.SetMemoryLimit(int64(memory.Sys - memory.HeapReleased + limitBytes))
	// The runtime starts a cycle somewhat below the limit.
	host.TouchHugePages(make([]byte, min(expectedBytes, limitBytes/8*7)))
	// This frees the block. The runtime keeps as much memory as was in use when its last cycle ended.
	runtime.GC()
}

func countCollections() int64 {
	var collections debug.GCStats
	debug.ReadGCStats(&collections)
	return collections.NumGC
}
