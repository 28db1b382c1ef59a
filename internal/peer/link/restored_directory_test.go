package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The brokers start from snapshots of their volumes, as new processes at their previous addresses. The running
// gateway's directory has a version that the restored catalog has yet to reach, or has just issued again.
func TestBrokerThatJoinsAfterARestoreIsDialed(t *testing.T) {
	for _, abandonedVersion := range []uint64{2, 3, 22} {
		t.Run(fmt.Sprint(abandonedVersion), func(t *testing.T) {
			f := newFixture()
			abandoned := makeDirectory(2)
			abandoned.Version = abandonedVersion
			for index := range abandoned.Brokers {
				abandoned.Brokers[index].ID += 100
			}
			gateway := f.startNode(9, wire.RoleIngress, 1, abandoned)
			brokers := []*testNode{
				f.startNode(1, wire.RoleBroker, 1, makeDirectory(2)),
				f.startNode(2, wire.RoleBroker, 1, makeDirectory(2)),
			}
			f.run(10 * time.Second)

			// The restored catalog registers a third broker, and gives each broker the next directory.
			joined := f.startNode(3, wire.RoleBroker, 1, makeDirectory(3))
			for _, broker := range brokers {
				broker.Call(func() { broker.manager.SetDirectory(makeDirectory(3)) })
			}
			f.run(30 * time.Second)
			for _, id := range []wire.NodeID{1, 2, 9} {
				if joined.manager.GetPeer(id) == nil {
					t.Errorf("the new broker has no link to node %d after 30 s", id)
				}
			}
			for index, node := range append(brokers, joined, gateway) {
				if directory := node.manager.GetDirectory(); !slices.Equal(directory.Brokers, makeDirectory(3).Brokers) {
					t.Errorf("the node at index %d has the directory %v, expected the restored one", index, directory)
				}
			}
		})
	}
}

// A gateway that reaches only an outdated broker takes its directory, and must still find the others later.
func TestLowerDirectoryKeepsTheAddressesOfTheHigher(t *testing.T) {
	f := newFixture()
	current := wire.Directory{Version: 5, Brokers: []wire.NodeInfo{describeNode(2, wire.RoleBroker)}}
	gateway := f.startNode(9, wire.RoleIngress, 1, current)
	f.startNode(1, wire.RoleBroker, 1, makeDirectory(1))
	f.run(10 * time.Second)
	f.startNode(2, wire.RoleBroker, 1, current)
	f.run(30 * time.Second)
	if version := gateway.manager.GetDirectory().Version; version != 5 || gateway.manager.GetPeer(2) == nil {
		t.Errorf("the gateway has directory version %d, expected 5 and a link to its broker", version)
	}
}
