package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func listMachineBrokers(machine string) (brokers []wire.NodeInfo) {
	for index := range 6 {
		brokers = append(brokers, wire.NodeInfo{Name: fmt.Sprint(machine, "-", index), Machine: machine, Address: machine})
	}
	return brokers
}

func TestOneBrokerOnEachOfThreeMachinesCallsAnUnlinkedMachine(t *testing.T) {
	unlinked := listMachineBrokers("unlinked")
	var linked []wire.NodeInfo
	for machineCount := 1; machineCount <= 10; machineCount++ {
		linked = append(linked, listMachineBrokers(fmt.Sprint("host", machineCount))...)
		var callers []string
		for _, self := range linked {
			if machines := selectMachinesToCall(self, slices.Concat(linked, unlinked), unlinked); len(machines) == 1 && slices.Equal(machines[0], unlinked) {
				callers = append(callers, self.Machine)
			}
		}
		if expected := min(machineCount, 3); len(callers) != expected || len(slices.Compact(slices.Clone(callers))) != expected {
			t.Errorf("the callers among %d machines are on %v, expected one on each of %d", machineCount, callers, expected)
		}
	}
}

func TestUnlinkedMachineThatAnswersGetsOneCallPerRequestTimeout(t *testing.T) {
	c := newTestCluster(t, 1)
	c.brokers[0].start()
	member := c.newNode("member", wire.RoleBroker)
	var dialCount atomic.Int64
	dial := member.config.DialRPC
	member.config.DialRPC = func(ctx context.Context, address string) (net.Conn, error) {
		if address == "unlinked" {
			dialCount.Add(1)
			address = c.founders[0]
		}
		return dial(ctx, address)
	}
	_, _, err := member.start().WaitForCluster(t.Context())
	checkNoError(t, err)
	startedAt := time.Now()
	member.AttachLinkReporter(func(context.Context) ([]wire.NodeInfo, error) { return listMachineBrokers("unlinked"), nil })
	waitUntil(t, func() error {
		if dialCount.Load() < 2 {
			return errors.New("the machine has had no second call")
		}
		return nil
	})
	if elapsed := time.Since(startedAt); elapsed < requestTimeout {
		t.Errorf("%d calls within %s, expected one per %s", dialCount.Load(), elapsed, requestTimeout)
	}
}
