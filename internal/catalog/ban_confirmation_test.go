package catalog

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *testCluster) waitForLeader() (current *leader) {
	waitUntil(c.t, func() error {
		node, _ := c.splitByLeadership()
		node.mutex.Lock()
		defer node.mutex.Unlock()
		if current = node.leader; current == nil {
			return errNoLeader
		}
		return nil
	})
	return current
}

// A heartbeat shows only the direction to the leader, so the gateway may not have received the ban.
func TestHeartbeatOfThePreviousReleaseConfirmsNoBan(t *testing.T) {
	l := startTestCluster(t, 3).waitForLeader()
	gateway := wire.NodeInfo{ID: 7, Name: "gateway", Roles: wire.RoleEgress}
	_, err := l.changeBan(query{Operation: operationBan, Subject: "eve"})
	checkNoError(t, err)
	// Each change of the state finalizes the agent again, which ends such a session. The ban can reach it late.
	startSession := func() {
		l.agent.finalizedVersion.Store(wire.MinPeerProtocolVersion)
		leaderEnd, gatewayEnd := net.Pipe()
		t.Cleanup(func() { gatewayEnd.Close() })
		sender := header{Node: gateway, MaxVersion: wire.MinPeerProtocolVersion}
		l.agent.goroutines.Go(func() { l.serveSession(leaderEnd, &request{Kind: kindSession, Sender: sender}) })
		go func() { _, _ = io.Copy(io.Discard, gatewayEnd) }()
		heartbeat := &nodeMessage{NodeReport: &control.NodeReport{Version: "previous"}}
		_ = newMessageStream(gatewayEnd, false).send(heartbeat) // A failure shows as a missing heartbeat.
	}
	waitUntil(t, func() error {
		l.mutex.Lock()
		hasHeartbeat := l.sessions[gateway.ID] != nil && l.sessions[gateway.ID].nodeReport != nil
		l.mutex.Unlock()
		names := l.listNodesWithoutBans(l.node.fsm.getState().Bans.Version)
		if !hasHeartbeat {
			startSession()
		}
		if !hasHeartbeat || !slices.Equal(names, []string{gateway.Name}) {
			return fmt.Errorf("hasHeartbeat=%t and unconfirmed nodes %q, expected only the gateway", hasHeartbeat, names)
		}
		return nil
	})
}

// The leader's monitor would forget the gateway later, after the grace period that follows an election.
func TestNewLeaderExpectsNoConfirmationFromAStoppedGateway(t *testing.T) {
	c := startTestCluster(t, 3)
	stopped := wire.NodeInfo{ID: 7, Name: "stopped", Roles: wire.RoleEgress}
	crashed := wire.NodeInfo{ID: 8, Name: "crashed", Roles: wire.RoleEgress}
	for _, broker := range c.brokers {
		broker.SetNodeReport(&control.NodeReport{StoppedGateways: []wire.NodeID{stopped.ID}})
	}
	var response *BanResponse
	waitUntil(t, func() (err error) {
		l := c.waitForLeader()
		l.mutex.Lock()
		l.history.SetGateway(control.GatewayRecord{Info: stopped})
		l.history.SetGateway(control.GatewayRecord{Info: crashed})
		l.mutex.Unlock()
		response, err = l.changeAndConfirmBan(query{Operation: operationBan, Subject: "eve"})
		return err
	})
	names := response.UnconfirmedNodes
	if slices.Contains(names, stopped.Name) || !slices.Contains(names, crashed.Name) {
		t.Errorf("the unconfirmed nodes are %q, expected %q and not %q", names, crashed.Name, stopped.Name)
	}
}

func TestBanIsNotConfirmedByALinkedGatewayWithoutASession(t *testing.T) {
	c := startTestCluster(t, 3)
	joining := wire.NodeInfo{ID: 7, Name: "joining", Roles: wire.RoleEgress}
	for _, broker := range c.brokers {
		broker.AttachGatewayLister(func(context.Context) ([]wire.NodeInfo, error) {
			return []wire.NodeInfo{joining}, nil
		})
	}
	if names := c.waitForLeader().listNodesWithoutBans(0); !slices.Contains(names, joining.Name) {
		t.Errorf("the unconfirmed nodes are %q, expected %q among them", names, joining.Name)
	}
}
