package control

import (
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestOneChangeAdmitsOnlyTheNewBrokersWithoutAConflict(t *testing.T) {
	state := NewState(wire.Cluster{ID: 1, ShardCount: 1, ReplicaCount: 3}, 3)
	controller := NewController(NewDefaultOptions(), 0, 0)
	makeRegistration := func(id wire.NodeID, name, address string) Registration {
		return Registration{Info: wire.NodeInfo{ID: id, Name: name, Address: address}, DirectoryID: uint64(id), StartCount: 1}
	}
	register := func(waiting ...Registration) {
		change, err := controller.Register(0, state, waiting[0])
		if err == nil {
			controller.AddNewBrokers(0, state, change, waiting)
			state, err = state.Apply(change)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	register(makeRegistration(1, "a", "a:1"))
	removed := makeRegistration(8, "f", "f:1")
	removed.WasRegistered, removed.HasReplicas = true, true
	register(makeRegistration(2, "b", "b:1"), makeRegistration(3, "c", "c:1"), makeRegistration(4, "a", "d:1"),
		makeRegistration(5, "c", "d:1"), makeRegistration(6, "d", "a:1"), makeRegistration(7, "e", "c:1"), removed)
	var ids []wire.NodeID
	for _, broker := range state.Brokers {
		ids = append(ids, broker.Info.ID)
	}
	if expected := []wire.NodeID{1, 2, 3}; !slices.Equal(ids, expected) {
		t.Errorf("the brokers on record are %v, expected %v", ids, expected)
	}
}
