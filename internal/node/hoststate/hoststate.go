// Package hoststate is what the processes of one `hivelane serve` share: a table in shared memory, and the
// descriptors that the supervisor's children inherit.
//
// What changes in the table are atomic integers, each with one writer at a time, so a process that is killed or
// paused at any instruction blocks no other. It is also all that the supervisor reads from its children.
package hoststate

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
)

// MaxNodeCount is the limit of --cores.
const MaxNodeCount = 512

// maxNameBytes exceeds the limit of --name.
const maxNameBytes = 256

// The descriptors of a child.
const (
	TableDescriptor = 3 + iota
	// ControlDescriptor is a pipe from the supervisor. Its end means that the supervisor has died, and each
	// byte is a request to a broker.
	ControlDescriptor
	// AdminDescriptor is the host's admin listener in the admin process, and a private loopback listener in a node.
	AdminDescriptor
	// The listeners that the nodes share. Each is open only if its address is set.
	ClientDescriptor
	MQTTDescriptor
	WebSocketDescriptor
)

// The requests on ControlDescriptor.
const (
	// RequestStopVerdict asks a broker to find out whether the host may stop.
	RequestStopVerdict = iota
	// RequestKillVerdict asks it the same for each sibling that has a Node.KillRequestTick.
	RequestKillVerdict
)

// The values of Node.Phase.
const (
	PhaseRestarting = iota
	PhaseRunning
	// PhaseDown follows too many crashes in a row.
	PhaseDown
)

// The values of Node.StopVerdict.
const (
	StopRefused = iota
	// StopWaitUnneeded says that a wait would save no message of this broker, and nothing about the others.
	StopWaitUnneeded
	// StopClaimed says that the broker has set the host's claim to stop, and awaits the catalog's second answer.
	StopClaimed
	// StopAdmitted says that the catalog has admitted the stop of the whole host.
	StopAdmitted
)

// Table is the shared memory of a host.
type Table struct {
	// Nodes is first, which aligns each element to a cache line.
	Nodes [MaxNodeCount]Node
	// The supervisor writes the other fields.
	NodeCount atomic.Uint32
	// ServesClients is set before the first child starts, if any node has a gateway's role.
	ServesClients atomic.Bool
	// TickCount grows while the supervisor works.
	TickCount  atomic.Uint64
	IsStopping atomic.Bool
	// HasStopClaim is the host's claim to stop while the supervisor itself asks the catalog.
	HasStopClaim atomic.Bool
	// IsShutDown is set by the nodes, when they exit with their cluster.
	IsShutDown atomic.Bool
	// AreNodesDrained is set once no node of a stopping host has clients left. MayExit then lets the brokers go. The
	// supervisor sets it, or the first broker for which the catalog confirms the stop.
	AreNodesDrained, MayExit atomic.Bool
	// names are padded with zero bytes, and are fixed before the first child starts.
	names [MaxNodeCount][maxNameBytes]byte
}

// Node is one node's entry.
type Node struct {
	// The node writes these, and the supervisor resets them after its exit.
	Loop        eventloop.SharedState
	WasReady    atomic.Bool
	IsDrained   atomic.Bool
	StopVerdict atomic.Uint32
	// HasJoined is set before the node loads its saved states, which precedes the start of its loop.
	HasJoined atomic.Bool
	// HasExitClaim is the host's claim to stop while this broker asks the catalog after the drain.
	HasExitClaim atomic.Bool
	// MemoryHolderPID is 0 unless the node has called host.StartMemoryHolder.
	MemoryHolderPID atomic.Uint32
	// The supervisor writes these. PID is 0 unless Phase is PhaseRunning.
	Phase, PID                      atomic.Uint32
	RestartCount, WatchdogKillCount atomic.Uint64
	// WatchdogResetCount counts the client connections that were reset because the node was hung.
	WatchdogResetCount atomic.Uint64
	// KillRequestTick, unless 0, is the Table.TickCount at which the supervisor asked whether it may kill this hung broker.
	KillRequestTick atomic.Uint64
	// AdmittedKillTick is the latest KillRequestTick that the catalog has admitted. The sibling that was asked writes it.
	AdmittedKillTick atomic.Uint64
}

// Create returns an empty table, and the file that children inherit as TableDescriptor.
func Create() (*Table, *os.File, error) {
	file, err := createAnonymousFile()
	if err != nil {
		return nil, nil, fmt.Errorf("create the host's shared memory: %w", err)
	}
	var table *Table
	if err = file.Truncate(int64(unsafe.Sizeof(*table))); err == nil {
		table, err = mapTable(int(file.Fd()))
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return table, file, nil
}

// Open maps the table that this process has inherited. It stays mapped until the process ends.
func Open() (*Table, error) { return mapTable(TableDescriptor) }

func mapTable(descriptor int) (*Table, error) {
	memory, err := unix.Mmap(descriptor, 0, int(unsafe.Sizeof(Table{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared memory of `hivelane serve`: %w", err)
	}
	return (*Table)(unsafe.Pointer(&memory[0])), nil
}

// AddNode must precede the start of the first child.
func (t *Table) AddNode(name string) *Node {
	index := t.NodeCount.Add(1) - 1
	copy(t.names[index][:], name)
	return &t.Nodes[index]
}

// GetName returns the name of the node at index.
func (t *Table) GetName(index uint32) string { return unix.ByteSliceToString(t.names[index][:]) }

// ListDownNodes returns the names of the nodes in PhaseDown.
func (t *Table) ListDownNodes() (names []string) {
	for index := range t.NodeCount.Load() {
		if t.Nodes[index].Phase.Load() == PhaseDown {
			names = append(names, t.GetName(index))
		}
	}
	return names
}

// IsNodeStopping reports whether the supervisor may end the node at index without another check by the catalog.
func (t *Table) IsNodeStopping(index int) bool {
	for other := range t.NodeCount.Load() {
		if verdict := t.Nodes[other].StopVerdict.Load(); verdict == StopClaimed || verdict == StopAdmitted {
			return true
		}
	}
	// IsStopping is read after the verdicts, because it is set before an exit resets them.
	return t.HasStopClaim.Load() || t.IsStopping.Load() || t.Nodes[index].KillRequestTick.Load() != 0
}

// IsNodeExiting replaces IsNodeStopping once the catalog has refused the stop of a drained host.
func (t *Table) IsNodeExiting(index int) bool {
	for other := range t.NodeCount.Load() {
		if t.Nodes[other].HasExitClaim.Load() {
			return true
		}
	}
	// MayExit is read after the claims, because it is set before an admitted claim ends.
	return t.HasStopClaim.Load() || t.MayExit.Load() || t.Nodes[index].KillRequestTick.Load() != 0
}

// ListSiblings returns the loops of all nodes but the one at index.
func (t *Table) ListSiblings(index int) (siblings []*eventloop.SharedState) {
	for other := range int(t.NodeCount.Load()) {
		if other != index {
			siblings = append(siblings, &t.Nodes[other].Loop)
		}
	}
	return siblings
}
