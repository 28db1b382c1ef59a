package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The brokers start from snapshots of their volumes, whose directory is older than that of the running gateway.
func TestBrokerThatJoinsAfterARestoreIsDialed(t *testing.T) {
	f := newFixture()
	abandoned := makeDirectory(2)
	abandoned.Version += 20
	gateway := f.startNode(9, wire.RoleIngress, 1, abandoned)
	brokers := []*testNode{
		f.startNode(1, wire.RoleBroker, 1, makeDirectory(2)), f.startNode(2, wire.RoleBroker, 1, makeDirectory(2)),
	}
	f.run(10 * time.Second)
	if unlinked := gateway.manager.ListUnlinkedBrokers(); len(unlinked) > 0 {
		t.Fatalf("the gateway has no link to the restored brokers %v", unlinked)
	}

	// The restored catalog registers a third broker, and gives each broker the next directory.
	joined := f.startNode(3, wire.RoleBroker, 1, makeDirectory(3))
	for _, broker := range brokers {
		broker.Call(func() { broker.manager.SetDirectory(makeDirectory(3)) })
	}
	f.run(30 * time.Second)
	linkCount := 0
	for _, id := range []wire.NodeID{1, 2, 9} {
		if joined.manager.GetPeer(id) != nil {
			linkCount++
		}
	}
	knownbug.Expect(t, "LEAD-8", linkCount < 3, "the new broker has %d of its 3 links after 30 s", linkCount)
}
