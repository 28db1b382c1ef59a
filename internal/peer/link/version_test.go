package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// startUpgradingNode starts a node that does not know of a finalization.
func (f fixture) startUpgradingNode(id int, roles wire.Roles, directory wire.Directory) *testNode {
	n := f.startNode(id, roles, 1, directory)
	n.manager.finalizedVersion = wire.MinPeerProtocolVersion
	return n
}

// acceptPreviousRelease plays the handshake of a node that speaks only the previous version.
func (n *testNode) acceptPreviousRelease(id int) *recordingConn {
	conn := &recordingConn{}
	handshake := wire.Handshake{
		MinVersion: wire.MinPeerProtocolVersion, MaxVersion: wire.MinPeerProtocolVersion, ClusterID: 1, Node: describeNode(id, wire.RoleIngress),
	}
	n.manager.Accept(conn).HandleData(handshake.Append(nil))
	return conn
}

func TestFinalizingEndsAndRefusesSessionsWithThePreviousRelease(t *testing.T) {
	n := newFixture().startUpgradingNode(1, wire.RoleBroker, wire.Directory{})
	conn := n.acceptPreviousRelease(7)
	n.expectEvents(t, "up 7")
	if version := n.manager.GetPeer(7).GetVersion(); version != wire.MinPeerProtocolVersion {
		t.Fatalf("the session has version %d, expected %d", version, wire.MinPeerProtocolVersion)
	}
	n.manager.Finalize(wire.PeerProtocolVersion)
	if laterConn := n.acceptPreviousRelease(8); !conn.isClosed || !laterConn.isClosed {
		t.Errorf("isClosed is %t for the open session and %t for a later one, expected true", conn.isClosed, laterConn.isClosed)
	}
	n.expectEvents(t, "down 7")
}

func TestPeersLearnOfTheFinalizationBeforeTheNextFrame(t *testing.T) {
	f := newFixture()
	broker, gateway := f.startUpgradingNode(1, wire.RoleBroker, makeDirectory(1)), f.startUpgradingNode(8, wire.RoleIngress, wire.Directory{})
	f.run(time.Second)
	brokerVersion := 0
	broker.manager.Handle(wire.TypeFetch, func(Session, []byte) error {
		brokerVersion = broker.manager.GetFinalizedVersion()
		return nil
	})
	gateway.Call(func() {
		gateway.manager.Finalize(wire.PeerProtocolVersion)
		gateway.manager.GetPeer(1).Send(&wire.Fetch{})
	})
	laterGateway := f.startUpgradingNode(9, wire.RoleIngress, wire.Directory{})
	f.run(time.Second)
	if gatewayVersion := laterGateway.manager.GetFinalizedVersion(); min(brokerVersion, gatewayVersion) != wire.PeerProtocolVersion {
		t.Errorf("the finalized version was %d on the broker and is %d on a later gateway, expected %d",
			brokerVersion, gatewayVersion, wire.PeerProtocolVersion)
	}
	broker.expectEvents(t, "up 8", "up 9")
}
