package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestAbsentBrokerSharesItsReplicasWithItsAbsentSiblings(t *testing.T) {
	for siblingMachine, expectedIsScarce := range map[string]bool{"host": false, "other": true} {
		f := newFixture(t, 1, Config{})
		directory := &f.table.Directory
		directory.Version++
		directory.Brokers = append(directory.Brokers[:3:3], wire.NodeInfo{ID: 4, Address: "node-4", Roles: wire.RoleBroker, Machine: siblingMachine})
		directory.Brokers[2].Machine = "host"
		f.publishTable()
		f.publish("trip", 1<<20)
		f.brokers[2].Kill()
		f.run(time.Second)
		leader := f.brokers[0].broker
		leader.setCredit(3, wire.Credit{LimitBytes: 1 << 20})
		f.run(time.Second)
		if credit := leader.memory.credits[3]; isScarce(credit) != expectedIsScarce {
			t.Errorf("credit = %+v with broker 4 on the machine %q, expected isScarce=%t", credit, siblingMachine, expectedIsScarce)
		}
	}
}
