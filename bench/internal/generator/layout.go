package generator

import (
	"cmp"
	"math"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// MaxSocketsPerProcess leaves a twentieth of a 20,000-file limit for sockets that are closing.
	MaxSocketsPerProcess = 19_000
	// messagesPerProcess is the rate of deliveries to phones that keeps a process about half busy before any batching.
	// A publish and a subscribe count as several deliveries.
	messagesPerProcess = 60_000
	publishWeight      = 2
	subscribeWeight    = 10
	// serviceWeight is lower because the messages of a service share their system calls.
	serviceWeight = 0.25
	// memberWeight multiplies the deliveries to consumer groups, whose members have the whole SDK and its goroutines.
	memberWeight = 6
	// minBackgroundCoreShare of the cores must remain for background processes, or all processes share all cores.
	minBackgroundCoreShare = 0.4
)

// Layout assigns the connections of a plan to generator processes, foreground processes first.
//
// One message to a hot topic makes thousands of sockets readable at once, and a reconnect storm starts
// thousands of dials. A process that held those beside other clients would delay them by tens of
// milliseconds, and that would count as server latency. So the phones of hot topics have processes of their
// own, the background, and so have the services if there are enough cores.
type Layout struct {
	ForegroundCount int
	BackgroundCount int
	// ServiceCount is the number of foreground processes, from the first, that have the services and no
	// phones. If it is 0, every foreground process has both.
	ServiceCount int
}

// demand is the work of one kind of process.
type demand struct {
	socketCount int
	// load is in processes.
	load float64
}

func (d demand) add(other demand) demand {
	return demand{d.socketCount + other.socketCount, d.load + other.load}
}

// countProcesses returns enough processes for the sockets, and for the load as far as there are cores.
func (d demand) countProcesses(coreCount int) int {
	count := max(int(min(math.Ceil(d.load), float64(min(coreCount, d.socketCount)))), (d.socketCount+MaxSocketsPerProcess-1)/MaxSocketsPerProcess)
	if count > coreCount {
		return (count + coreCount - 1) / coreCount * coreCount // Every core gets the same load.
	}
	return count
}

func estimateDemands(plan *workload.Plan) (services, phones, background demand) {
	addClients := func(clients workload.Clients, messageRate, subscribeRate float64) {
		kind, weight := &services, serviceWeight
		if clients.ArePhones {
			kind, weight = &phones, 1
		}
		kind.socketCount += clients.ConnectionCount
		kind.load += (messageRate*weight + subscribeRate*subscribeWeight) / messagesPerProcess
	}
	for _, class := range plan.Classes {
		addClients(class.Clients, class.TotalRate*publishWeight, 0)
	}
	for _, group := range plan.Groups {
		if group.HasHotTopic() {
			background.socketCount += group.ConnectionCount
			background.load = max(background.load, 2*float64(group.MaxSubscribersPerTopic)/workload.HotFanOut)
			continue
		}
		deliveryRate := group.DeliveryRate
		if group.MembersPerPartition > 0 {
			deliveryRate *= memberWeight
		}
		addClients(group.Clients, deliveryRate, group.ChurnRate+group.ReconnectRate)
	}
	return services, phones, background
}

// NewLayout returns the layout for coreCount cores that all processes share.
func NewLayout(plan *workload.Plan, coreCount int) Layout {
	services, phones, background := estimateDemands(plan)
	return Layout{ForegroundCount: max(services.add(phones).countProcesses(coreCount), 1), BackgroundCount: background.countProcesses(coreCount)}
}

// NewDedicatedLayout returns a layout in which each foreground process has a core of its own, if coreCount
// allows one. A foregroundCount of 0 selects no more processes than the load needs: a few busy ones batch
// their system calls, and leave the other cores idle, whose sibling threads may be the servers'.
func NewDedicatedLayout(plan *workload.Plan, coreCount, foregroundCount int) (layout Layout, isPossible bool) {
	services, phones, background := estimateDemands(plan)
	serviceCount, phoneCount := services.countProcesses(coreCount), phones.countProcesses(coreCount)
	mixedCount := services.add(phones).countProcesses(coreCount)
	maxForegroundCount := coreCount - min(background.countProcesses(coreCount), int(math.Ceil(minBackgroundCoreShare*float64(coreCount))))
	layout.ForegroundCount = cmp.Or(foregroundCount, serviceCount+phoneCount, 1)
	if foregroundCount == 0 && layout.ForegroundCount > maxForegroundCount {
		layout.ForegroundCount = max(mixedCount, 1)
	}
	if layout.ForegroundCount > maxForegroundCount {
		return Layout{}, false
	}
	if phoneCount > 0 && layout.ForegroundCount >= serviceCount+phoneCount {
		layout.ServiceCount = layout.ForegroundCount * serviceCount / (serviceCount + phoneCount)
	}
	layout.BackgroundCount = background.countProcesses(coreCount - layout.ForegroundCount)
	return layout, true
}

// CountProcesses returns the total of both kinds.
func (l Layout) CountProcesses() int {
	return l.ForegroundCount + l.BackgroundCount
}

// share is the part of one table that a process owns: connections first, first + stride, and so on.
type share struct {
	first  int
	stride int
	count  int
	// offset is the number of connections in earlier tables, which rotates the choice of a server.
	offset int
}

// findLocalIndex returns the index of a connection among those of the share.
func (s share) findLocalIndex(connection int) (int, bool) {
	if s.count == 0 || connection%s.stride != s.first {
		return 0, false
	}
	return connection / s.stride, true
}

// connectionAssigner assigns the connections of consecutive tables round-robin, so no process gets two more than another.
type connectionAssigner struct {
	layout       Layout
	processIndex int
	offsets      [3]int // per kind of process
}

func (a *connectionAssigner) assignConnections(clients workload.Clients, isBackground bool) share {
	layout, connectionCount := a.layout, clients.ConnectionCount
	index, stride, offset := a.processIndex-layout.ServiceCount, layout.ForegroundCount-layout.ServiceCount, &a.offsets[0]
	if isBackground {
		index, stride, offset = a.processIndex-layout.ForegroundCount, layout.BackgroundCount, &a.offsets[1]
	} else if !clients.ArePhones && layout.ServiceCount > 0 {
		index, stride, offset = a.processIndex, layout.ServiceCount, &a.offsets[2]
	}
	result := share{offset: *offset}
	*offset += connectionCount
	if index >= 0 && index < stride {
		result.stride, result.first = stride, (index+stride-result.offset%stride)%stride
		result.count = (connectionCount + stride - 1 - result.first) / stride
	}
	return result
}
