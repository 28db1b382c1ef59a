package clientcore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestClientStaysAndDialsRarelyWhileAllGatewaysAreIsolated(t *testing.T) {
	for keepalive, maxDialCount := range map[time.Duration]int{DefaultKeepalive: 120, 30 * time.Second: 8} {
		core := New(Config{
			Servers: []string{"a", "b"}, Keepalive: keepalive, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2)),
		})
		first, dialCount := completeHandshake(core), 0
		for now := time.Duration(0); now < 2*time.Minute; now += 10 * time.Millisecond {
			isIsolated := now < time.Minute
			if core.Poll(now); now == 0 || len(first.AppendOutput(now, nil)) > 0 {
				first.HandleData(now, (&wire.Pong{IsIsolated: isIsolated}).Append(nil))
			}
			if core.Poll(now); len(core.connections) > 1 {
				dialCount++
				core.connections[1].HandleOpen()
				core.connections[1].HandleData(now, (&wire.Welcome{Roles: first.server.roles, ShardCount: 4, IsIsolated: isIsolated}).Append(nil))
			}
		}
		if core.egress != first || dialCount < maxDialCount/2 || dialCount > maxDialCount {
			t.Errorf("keepalive %v: hasMoved=%t after %d dials, expected false after %d to %d", keepalive, core.egress != first, dialCount, maxDialCount/2, maxDialCount)
		}
	}
}

func TestRunningCallDoesNotKeepAnIsolatedIngress(t *testing.T) {
	core := New(Config{Servers: []string{"a", "b", "c"}, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
	core.neededRoles = wire.RoleIngress
	member, _ := core.JoinGroup(wire.JoinGroup{Filter: "#", Name: "g"}, nil)
	acceptDial := func(now time.Duration, roles wire.Roles, isIsolated bool) *Connection {
		core.Poll(now)
		connection := core.connections[len(core.connections)-1]
		connection.HandleOpen()
		connection.HandleData(now, (&wire.Welcome{Roles: roles, ShardCount: 4, IsIsolated: isIsolated}).Append(nil))
		connection.AppendOutput(now, nil)
		return connection
	}
	egress := acceptDial(0, wire.RoleEgress, false)
	egress.HandleData(0, (&wire.GroupMessage{ID: member.id, Sequence: 1, Content: new(wire.Content).Append(nil)}).Append(nil))
	isRunning := core.TakeBatch(0, member, 1, new(GroupBatch))
	acceptDial(0, wire.RoleIngress, true).HandleData(time.Second, (&wire.Pong{IsIsolated: true}).Append(nil))
	if healthy := acceptDial(time.Second, wire.RoleIngress, false); !isRunning || core.ingress != healthy || core.egress != egress {
		t.Errorf("isRunning=%t, hasIngressMoved=%t, hasEgressMoved=%t; expected true, true, false", isRunning, core.ingress == healthy, core.egress != egress)
	}
}
