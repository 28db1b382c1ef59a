package generator

import (
	"math"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	// MaxSocketsPerProcess leaves a quarter of a 20,000-file limit for sockets that are closing.
	MaxSocketsPerProcess = 15_000
	// backgroundFanOut is the number of phones on one topic whose reads take a process about a millisecond.
	backgroundFanOut = 200
	// messagesPerProcess is the rate of deliveries to phones that keeps a process about half busy before any batching.
	// A publish and a subscribe count as several deliveries.
	messagesPerProcess = 50_000
	publishWeight      = 2
	subscribeWeight    = 10
	// serviceWeight is lower because the messages of a service share their system calls.
	serviceWeight = 0.25
)

// Layout assigns the connections of a plan to generator processes, foreground processes first.
//
// One message to a hot topic makes thousands of sockets readable at once. A process that held those
// beside other clients would delay them by tens of milliseconds, and the servers would get the blame.
// So the phones of hot topics have processes of their own, which run at background priority.
type Layout struct {
	ForegroundCount int
	BackgroundCount int
}

func isBackground(group *workload.Group) bool {
	return group.ArePhones && group.MaxSubscribersPerTopic >= backgroundFanOut
}

func getClientWeight(clients workload.Clients) float64 {
	if clients.ArePhones {
		return 1
	}
	return serviceWeight
}

// NewLayout returns the layout for coreCount cores. It uses no more processes than the load needs: a few
// busy ones batch their system calls, and leave the other cores idle, whose sibling threads may be the servers'.
func NewLayout(plan *workload.Plan, coreCount int) Layout {
	var foregroundSockets, backgroundSockets, maxFanOut int
	var messageRate float64
	for _, class := range plan.Classes {
		foregroundSockets += class.ConnectionCount
		messageRate += class.TotalRate * publishWeight * getClientWeight(class.Clients)
	}
	for _, group := range plan.Groups {
		if isBackground(group) {
			backgroundSockets, maxFanOut = backgroundSockets+group.ConnectionCount, max(maxFanOut, group.MaxSubscribersPerTopic)
		} else {
			foregroundSockets += group.ConnectionCount
			messageRate += group.DeliveryRate*getClientWeight(group.Clients) + (group.ChurnRate+group.ReconnectRate)*subscribeWeight
		}
	}
	countProcesses := func(loadCount float64, socketCount int) int {
		count := max(int(min(math.Ceil(loadCount), float64(min(coreCount, socketCount)))), (socketCount+MaxSocketsPerProcess-1)/MaxSocketsPerProcess)
		if count > coreCount {
			return (count + coreCount - 1) / coreCount * coreCount // Every core gets the same load.
		}
		return count
	}
	return Layout{
		ForegroundCount: max(countProcesses(messageRate/messagesPerProcess, foregroundSockets), 1),
		BackgroundCount: countProcesses(2*float64(maxFanOut)/backgroundFanOut, backgroundSockets),
	}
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
	offsets      [2]int // foreground, background
}

func (a *connectionAssigner) assignConnections(connectionCount int, isBackground bool) share {
	index, stride, offset := a.processIndex, a.layout.ForegroundCount, &a.offsets[0]
	if isBackground {
		index, stride, offset = index-stride, a.layout.BackgroundCount, &a.offsets[1]
	}
	result := share{offset: *offset}
	*offset += connectionCount
	if index >= 0 && index < stride {
		result.stride, result.first = stride, (index+stride-result.offset%stride)%stride
		result.count = (connectionCount + stride - 1 - result.first) / stride
	}
	return result
}
