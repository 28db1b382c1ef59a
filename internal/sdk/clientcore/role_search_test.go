package clientcore

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestServerThatLacksTheRoleIsDialedLast(t *testing.T) {
	lacking, unknown := &server{roles: wire.RoleEgress}, &server{}
	selector := serverSelector{servers: []*server{lacking, unknown}}
	if selected, _ := selector.takeServer(time.Minute, wire.RoleIngress, nil); selected != unknown {
		t.Errorf("takeServer() = %+v, expected the server whose roles are unknown", selected)
	}
	unknown.retryAt = time.Hour
	if selected, _ := selector.takeServer(time.Minute, wire.RoleIngress, nil); selected != lacking {
		t.Errorf("takeServer() = %+v, expected the only server that is due", selected)
	}
}

// Each wrong role is a rejection, and the phone finds 23 of them.
func TestPhoneBacksOffOnlyOnceItKnowsTheRolesOfAllServers(t *testing.T) {
	core, dialCount := newPhoneWithManyServers(), 0
	core.neededRoles = wire.RoleIngress
	ingress := core.selector.servers[len(core.selector.servers)-1]
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if core.Poll(now); len(core.connections) == 0 {
			continue
		}
		connection := core.connections[0]
		answer := (&wire.Welcome{ShardCount: 1, Roles: wire.RoleEgress}).Append(nil)
		if connection.server == ingress {
			if ingress.err == nil && now > 100*time.Millisecond {
				t.Fatalf("the last server is dialed after %s, expected no backoff before it", now)
			}
			answer = (&wire.Failure{Status: wire.StatusBusy}).Append(nil)
		}
		connection.HandleOpen()
		connection.HandleData(now, answer)
		dialCount++
	}
	if ingress.err == nil || dialCount > 90 {
		t.Errorf("%d dials in a minute, and err = %v; expected at most 90 and a rejection", dialCount, ingress.err)
	}
}
