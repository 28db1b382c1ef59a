package control

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestNewBrokerOfADrainedHostIsDrained(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	registerBroker := func(name, machine, adminAddress string) (isDraining bool) {
		info := wire.NodeInfo{ID: wire.NodeID(c.allocateID()), Name: name, Roles: wire.RoleBroker, Machine: machine, AdminAddress: adminAddress}
		c.commit(c.controller.Register(c.now, c.state, Registration{Info: info, DirectoryID: c.allocateID(), StartCount: 1}))
		broker, _ := c.state.FindBroker(name)
		return broker.Draining
	}
	checkEqual(t, "the first broker drains", registerBroker("host-0", "host", "host:7403"), false)
	c.commit(c.state.SetDraining([]string{"host-0"}, true))
	checkEqual(t, "a separate node of the machine drains", registerBroker("separate", "host", "host:8403"), false)
	checkEqual(t, "another machine at that address drains", registerBroker("other-0", "other", "host:7403"), false)
	checkEqual(t, "the second broker, at a new address, drains", registerBroker("host-1", "host", "moved:7403"), true)
	checkEqual(t, "the third broker drains", registerBroker("host-2", "host", "host:7403"), true)
	c.commit(c.state.SetDraining([]string{"host-0"}, false))
	checkEqual(t, "a broker of a partly drained host drains", registerBroker("host-3", "host", "host:7403"), false)
}
