package clientcore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestCheckpointWriteDialsAServerWithTheEgressRole(t *testing.T) {
	for secondRole, expected := range map[wire.Roles]error{wire.RoleEgress: nil, wire.RoleIngress: &StatusError{Status: wire.StatusWrongRole}} {
		core := New(Config{Servers: []string{"a", "b"}, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
		var err error
		for index, role := range []wire.Roles{wire.RoleIngress, secondRole} {
			if core.Poll(0); len(core.GetConnections()) != index+1 {
				t.Fatalf("%d connections, expected %d", len(core.GetConnections()), index+1)
			}
			connection := core.GetConnections()[index]
			connection.HandleOpen()
			connection.HandleData(0, (&wire.Welcome{Roles: role, ShardCount: 4}).Append(nil))
			err = core.WriteCheckpoint("a/#", "name", wire.DeletionCursors, nil)
		}
		if !errors.Is(err, expected) {
			t.Errorf("second server has role %v: error = %v, expected %v", secondRole, err, expected)
		}
	}
}
