package catalog

import (
	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

// callerMachineCount is the number of machines that call an unlinked one. A connection from every broker in each round
// would keep a host with a saturated network from ever restoring its links.
const callerMachineCount = 3

// selectMachinesToCall returns the unlinked brokers that self calls, grouped by machine. brokers has all on record.
func selectMachinesToCall(self wire.NodeInfo, brokers, unlinked []wire.NodeInfo) (machines [][]wire.NodeInfo) {
	if len(unlinked) == 0 {
		return nil
	}
	byMachine, isUnlinked := map[string][]wire.NodeInfo{}, map[string]bool{}
	for _, broker := range unlinked {
		byMachine[broker.Machine] = append(byMachine[broker.Machine], broker)
		isUnlinked[broker.Name] = true
	}
	var linked []wire.NodeInfo
	for _, broker := range brokers {
		if !isUnlinked[broker.Name] && broker.Name != self.Name {
			linked = append(linked, broker)
		}
	}
	for machine, members := range byMachine {
		if isCallerOf(machine, self, linked) {
			machines = append(machines, members)
		}
	}
	return machines
}

// isCallerOf ranks self only among the brokers to which it has a link, so each part of a partitioned cluster has callers.
func isCallerOf(machine string, self wire.NodeInfo, linked []wire.NodeInfo) bool {
	machineHash := xxhash.Sum64String(machine)
	computeScore := func(label string) uint64 { return rendezvous.ComputeScore(machineHash, xxhash.Sum64String(label)) }
	preferredMachines := map[string]bool{}
	for _, broker := range linked {
		if broker.Machine == self.Machine && computeScore(broker.Name) > computeScore(self.Name) {
			return false
		}
		if computeScore(broker.Machine) > computeScore(self.Machine) {
			preferredMachines[broker.Machine] = true
		}
		if len(preferredMachines) == callerMachineCount {
			return false
		}
	}
	return true
}
